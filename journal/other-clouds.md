# Google's and Azure's stores, and tables by name

## The problem

Only S3 could be read or written. Reading another store is a matter of credentials. Exporting is not: `_SUCCESS` must mean one whole table even if a publisher
freezes with a request on its way, and [in S3](export.md#the-steps-of-publishing-a-table) that rests on two things that the others lack. A file is copied *into an upload*, and whoever ends the turn *aborts* that.

| | abort an upload | copy into an upload | condition on what a copy replaces | condition on a removal |
|---|---|---|---|---|
| S3 | yes | yes | not used | on most servers |
| Google's XML API | yes | no | generation | generation |
| Azure's Blob API | no | needs a signed source | entity tag | entity tag |

## Options for making a file visible

| option | what it costs, or why it fails |
|---|---|
| A plain copy out of the turn | A copy that has read its source ends whatever happens, and adds a file to a later table. It is S3's fallback, and a known issue there |
| A copy on condition that the name is free | The first guess. It fails: the later table does not have that name, so the name is free |
| Stream each file through the publisher, into an upload | Sound at Google. Every byte of an export would pass through one machine twice |
| In Azure, have whoever ends a turn *commit* its blocks, since a block can be committed only once | A record that lands after its turn has ended would be committed by a third publisher. Mending that needs all records in one object under compare-and-swap, which is another protocol |
| Rename, in an account with a hierarchical namespace | It would be the disk's fence, and the best. No emulator has it, and flat accounts would be left out |
| **Claim the name with a few bytes, and copy over the claim on condition** | Chosen. The large copy is stopped by the store however late it is. It takes 6 more requests a file than a plain copy in Azure, and 8 at Google (counted) |

That leaves the small writes to a free name: claims, tombstones and the marker. At Google they are uploads, which are aborted as in S3. In Azure nothing can stop them, so each is a copy out of the turn with
`timeout=20`. A request that is late on the network then finds no source. One that is late inside the server is waited out, for 35 s, and only after a publisher has died during such a write.
**That is the one step that rests on time.** No test shows that Azure keeps to it.

Emulators and look-alikes ignore conditions, so the scheme of a URL proves nothing. Each process tries them on a bucket before its first write, and refuses a server that fails.

## What the library does not do

`object_store` reads, lists and uploads for all three. Copies and removals are Phantom's own requests, signed by the library:

- it has no condition on either, and the trick of default headers, which serves for S3, would be left out of Azure's signature;
- it takes Azure's `x-ms-copy-status: pending` for success, which would put `_SUCCESS` beside an empty file;
- it removes from Azure only in batches.

With half a service principal, or with variables that it does not know, it silently acts as the machine. So the settings are checked before it sees them.

## What was tried for tests

| | outcome |
|---|---|
| Azurite 3.35 | Everything runs, with signatures checked |
| fake-gcs-server 1.56 | Lists and reads. Its XML API has no plain write, copy or upload, so it is the test of a refusal. Exports to Google run against a model in `tests/sandboxed/rigs/google.py`, which can only repeat our reading of the API |
| SeaweedFS 4.18's REST catalogue | It has no endpoint for tokens |
| Apache Iceberg's own test server | Used, with PyIceberg as the writer |

## Who asks the catalogue

If the leader did, the cluster would hold credentials with which any user could look up any table, and would send requests where users tell it to. The client asks instead, and passes on a path, which meets the load roots like any other.
The cost is that the HTTP API takes no names. Three requests are needed, so no client library was added for them.

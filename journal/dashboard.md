# A dashboard that an analyst can work in

The page showed one queue and a panel. It could not list or compare nights, hand out a result, or show a path. All times below are of a
debug build, with 8 nodes on 4 cores of a host whose load was about 90, so only their ratios mean much. Bytes are exact.

## What is polled

The page fetched every job, with its text and its holders, every 1.5 s. With 26 nights kept (5,203 jobs):

| request | bytes | ms, three runs |
|---|---|---|
| all jobs, as before | 3,191,207 | 23, 26, 27 |
| all batches as summaries | 6,539 | 3.1, 4.0, 3.6 |
| summaries of the latest batches only | 502 | 1.3, 1.1, 0.8 |
| one night's jobs in brief | 71,579 | 8.7, 5.7, 3.4 |

A poll is now the third line, and every tenth is the second. The fourth is added only while a batch is open or when its summary has changed.
`status` (6 kB here) and `graphs` (20 kB) are still fetched whole, as before. The metrics use the summaries too, and no longer build a status for each job.
A version for each job would have spared the fourth line, but it is new state that would have to be right across leaders. It was not built.

## What a night is

| idea | why not |
|---|---|
| the last 24 hours, as the page had it | With a daily schedule, last night ended less than a day before tonight began. So the page counted two nights as one, which no test had covered |
| all jobs on one snapshot | One mistyped question at noon makes the night bad, and twelve hours long |
| any batch | Each call from Python is a batch, so any question would reset the age of the last good night |
| a snapshot's largest batch | Built first. A night that was run twice on one snapshot was listed once, and could not be compared with itself |

So it is a batch with more than half as many jobs as the largest on its snapshot. A user's own small snapshot has nights too, which is why the
example alert goes by snapshots' names.

## Downloads

A browser cannot decode blobs. Doing that in JavaScript would write the format twice, and needs a Parquet writer. A node could
make the file, but a browser checks host names, which the cluster's certificate has only for coordinators. So the coordinator runs the client's own code, within
a bound, on *cut* blobs, which are as small as the result however large the snapshot is.

| result | through the coordinator, s | `phantom result`, s |
|---|---|---|
| 1,990,000 ranks, 19 MB, just under the bound | 0.26, 0.30, 0.23 | 0.46, 0.51, 0.41 |
| 110 rows of that snapshot | 0.064, 0.021, 0.022 | 0.15, 0.12, 0.087 |

The command also starts a process and syncs its file. The coordinator's memory peaked at 135 MB. The first version kept one client of the nodes, whose cache would have
grown for as long as the coordinator lived, and counted a blob's bytes after reading them. Each download now has its own, and counts by `Content-Length`.

## Rings

The search for a ring's steps was in the Rust client. It moved to the server, so that the page needs no second copy. A ring of six took
0.37 to 0.54 s from the old client and takes 0.27 to 0.34 s, in six runs each. The first version held a turn for picking rows while it
waited for the search, so four users could have held all turns for a minute.

A wrong guess: that a row of `cycles` starts a ring. Analysts ask for `members`, and in time order only one member does, so most clicks would have ended
in "no cycle". The page now walks back through the payers that are in the result. That costs one small search for each step back. A `cycles` that
named a source for each member would make it one.

## A change of leader

The page could have followed by itself, but it would then send the token to an address that the user never gave, and behind a proxy to one that
she cannot reach. A standby may also still name the dead leader. So it takes a click.

## What a footer may say

A snapshot's source is its loader's. Going by who asks would have let the operator's export carry it into every analyst's folder, and would have
given one result two different files. So it goes by whose result it is. Two mistakes: judging all tables of an export together hid the source from all if
one was a grantee's; and keeping the source after `rm --graph` let a user fill the catalogue, at 64 KiB a snapshot, until it was counted with the names of columns.

## Failed loads

The leader remembers a failed load for ten minutes, and not at all if it failed while it was planned, as with a missing path. The receipts of commands already
hold every such outcome for a day, durably, so the list and the metric read those. They lack the snapshot's name, unless the message has it.

## A batch as one frame

Python first started two processes for each job. With `result --batch`, one process fetches all, and the snapshot's ids only twice. Saving 200 results
of 35,000 vertices, in a release build on 2 cores and in turn: 6.1, 7.2 and 6.4 s before, and 2.0, 2.7 and 2.1 s after. The joined frame takes 3.6 to 4.4 s in all.

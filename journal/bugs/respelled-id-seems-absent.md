# An account seemed idle if its UUID was asked for in capitals

**State:** mended.

**Found by** an independent test of the clients, as a fraud analyst uses them.

**How it showed.** `edges`, `--ids` and a job that used another snapshot's result all came back empty, where a filter with the same spelling failed and said why. So did `--among "a, b"` for `b`, and `starts_with`.
`sources` took `1.0` for 1, and `--ids` did not.

**Cause.** Only comparisons in filters knew that a UUID has several spellings. Everything else compared bytes, and passed over what it did not find.

**Fix.** `phantom_format::uuids` knows the spellings, for the load, the filters, the lookups and the join. A lookup that finds nothing for an id asks for its other spellings, and fails with the one that the snapshot has.
In the join the spellings of one UUID have neighbouring keys, so a miss is seen at no further cost. An exact match always wins, so two spellings that are both vertices stay apart.
Commands and traces read whole floats with the function that reads a job's.

| not chosen | why |
|---|---|
| finding the vertex | An answer would have other ids than its request, and filters, which compare text, could not follow |
| noting at the load how a snapshot spells its UUIDs | Earlier snapshots have no such note, and one graph may have accounts in one spelling and devices in another |

**Still so.** A source in another spelling is unknown: it fails its job, or with `"missing_sources": "skip"` is listed in the report. A filter's literal in small letters does not match text in capitals, as in SQL.

**Test.** `python/tests/test_names_and_ids.py`.

**Cost.** One more round of lookups, with five further spellings each, for the UUIDs that a request has not found. It was not timed.

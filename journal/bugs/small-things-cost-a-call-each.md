# Each small file and each small part of a result still has a fixed cost

**State:** open. **Found by** measuring [the fixes for many files](many-files-many-objects.md). Each cost is linear. The figures are of a debug build on a busy host.

| what | costs | cause | the fix to try |
|---|---|---|---|
| Repairing tiny results | 0.75 core-ms a part. Of 128,000 parts, 6,500 were left after 100 s on three shared cores | `Replicas::copy` lists, reads and writes each part with calls of its own | One call for all the small blobs that a task wants of a holder |
| The first use of a column | 0.5 core-ms for each vertex file | `Scatter::add_split` fetches a split's index and bundle again for every column | Decode all the columns that are wanted from one fetch |
| Planning a load | 1.5 KB of the coordinator for each file, so 134 MiB for 87,600, where the route declares 128 | The listing, the surveys, the plan and the encoded orders each describe every file | Turn listings into surveys in place, and charge the request by its files |
| A change of the ring | A step for each stored object, in one event | `Inventory::unsettle_all` and `split_replicas` | Place splits a few thousand at a time |

**These have no tests.** The first two show only in time, and the third takes tens of thousands of files.

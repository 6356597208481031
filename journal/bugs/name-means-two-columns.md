# `src` meant one column in a load and another in a job

**State:** mended.

**Found by** an independent test of the clients, as a fraud analyst uses them.

| how it showed | cause | fix |
|---|---|---|
| Under `--src payer`, a job's `src <> 'internal'` compared the payer, and kept every row | Only a second `id` was recorded | The snapshot records a second `src` or `dst` too. Jobs and `edges` that name it are refused, unless the load had a `--type` for it |
| A NetworkX node's attribute `id` was taken for its key | Python overwrote it before the load | The keys get another column, so the load sees both. An attribute that equals the key is no second column |
| `dst = 2` was refused because the vertex table had an `id` | The check saw `other.id`, which Phantom had put in its place | `Snapshot::refuse_doubtful` is the one check, and sees only names as they were written. A trace's own `src` is exempt |

A snapshot that an earlier release loaded does not record a second `src`, so its jobs are not refused.

**Test.** `python/tests/test_names_and_ids.py`.

**Cost.** A load that swaps `--src` and `--dst` has this doubt too, so it needs the `--type` before its jobs can name them.

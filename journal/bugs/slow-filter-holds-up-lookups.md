# A filter that spelled out one long id for every row held up other users' jobs

**State:** mended.

**How it showed.** In the attempt to break [the reading of used results in stretches](uses-fails-others-jobs.md), with no fault. All of 100,000 vertices had a `component` of 2 MB, and a filter read it under 16 aliases.
Another user's job in the same pass had not ended after 70 s, nor 40 s after the slow job was cancelled. With `--groups 3`, that user's jobs on another snapshot stood still too.

**Cause.** Such a filter used to fail at the memory limit. Now it ran, and had 3 TB to copy. A pass begins when all its filters have been evaluated, and a node answers two lookups of other nodes at a time.

**Fix.** The ids that keys stand for are counted before they are spelled out. If those of one shard pass 4 KiB a vertex and 1 GiB, or the node's memory limit if that is more, the filter fails. That is among its
verdicts, so it fails only its own job.

**Test.** `tests/cluster/uses.rs`, `a_filter_whose_ids_would_take_hours_to_spell_out_fails_alone`.

**Cost.** One more search for each key. On a node with a limit, a filter that is refused did not fit before. One just within the bound still makes the others wait while it copies that much for each shard, and
cancelling its job does not end that while its pass has other jobs.

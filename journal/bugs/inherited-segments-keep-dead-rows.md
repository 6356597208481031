# A load `--like` another kept that one's dead rows, past quotas and estimates

**State:** mended. **Found by** independent tests of shared segments and of upgrades.

**How it showed.** In three ways, with no fault and no wrong answer.

- A user with a quota of 4 MiB loaded one day `--like` the month. It would take 0.3 MiB alone, but succeeded with 10.7, and all her batches were then refused.
- On one day of forty, `cc` failed in the 54 MiB that `estimate` gave, and asked for 56. The snapshot kept 208 MB on the disks, against 6.
- A window of ten days that slides each night grew to 1.6 times its size. With a quota of 2.2 snapshots, which was enough at d6836233, the fifth night was refused, and so was every later one.

**Cause.** `choose_segments` judged a segment by how much of it was alive in the earlier snapshot. Quotas charge whole segments, but a load's allowance counted only what it wrote.
`allow_load` also added the estimate of the whole input, though most of it would be inherited.

**Fix.** A segment is inherited only if half of its rows are alive in the new snapshot. A user's load is accepted at what it adds: the estimate of the rows that it reads, and the segments that are not hers already.
Its allowance counts those too. If merging small segments would pass the quota it does not merge, and if inheriting would, it reads the files.

**Wrong guess.** The first two rules seemed enough. The window was still refused on its eighth night, when seven small segments were to be merged beside the dead rows of the last.

**Cost.** A load of under half of an earlier snapshot's rows reads them again. Up to half of a segment may still be dead, and `estimate` counts only the live rows.

**Tests.** `test_a_narrow_load_like_a_wide_one_keeps_to_its_quota` and `test_a_sliding_window_needs_no_more_quota_than_two_of_its_nights` in `python/tests/test_known_access.py`.

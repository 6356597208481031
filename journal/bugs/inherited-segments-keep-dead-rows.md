# A load `--like` another keeps that one's dead rows, past quotas and estimates

**State:** open. **Found by** independent tests of shared segments and of upgrades.

**How it shows.** In three ways, with no fault and no wrong answer.

- A user with a quota of 4 MiB loads one day `--like` the month. It would take 0.3 MiB alone, but succeeds with 10.7, and all her batches are then refused.
- On one day of forty, `cc` fails in the 54 MiB that `estimate` gives, and asks for 56. Twice the memory does. The snapshot keeps 208 MB on the disks, against 6.
- A window of ten days that slides each night grows to 1.6 times its size. With a quota of 2.2 snapshots, which was enough at d6836233, the fifth night is refused, and so is every later one.

**Cause.** `choose_segments` in `crates/ingest/src/inherit/choice.rs` judges a segment by how much of it was alive in the earlier snapshot, and keeps it until half is dead. `stored_bytes` charges whole segments, and nodes read them whole.
But a load's allowance counts only what it writes, and `estimate` only live edges. `allow_load` also adds the estimate of the whole input, though most of it would be inherited.

**The fix to try.** Judge a segment by its rows that are alive in the new snapshot, and hold what a load inherits against the quota. Until then, load a much narrower window without `--like`.

**Test.** `test_a_narrow_load_like_a_wide_one_keeps_to_its_quota` in `python/tests/test_known_access.py` is expected to fail.

# PageRank missed its tolerance where rounding errors of one sign met

**State:** mended. **Found by** an attempt to break the bound of [random rounding](../random-rounding.md).

**How it showed.** A personalised PageRank sent tiny shares down 200,000 paths. A first run showed which of them had been rounded up, and a second graph let only those meet at one
vertex. Its rank was off by 4.4e-6 × max(x, 1/n), where 1e-6 is promised. With all the paths it was off by 3e-9.

**Cause.** Message slots rounded small values coarsely, at random, so that the errors would cancel. The seeds were fixed. So the proof held only for graphs that were chosen with no regard to them, and not for
one that is made or filtered from an earlier result.

**Fix.** Slots round to the nearest again, relatively, and by no more than all steps together can afford (`crates/engine/src/walk/precision.rs`). The bound is certain. The grids, the dice and
the counts of each copy's readers are gone. Guessing a value from its trend stays.

**Test.** `tests/sandboxed/test_random_rounding_misses_tolerance.py`, and `the_same_error_in_every_step_stays_within_the_tolerance` in `precision.rs`.

**Cost.** One PageRank of 20 iterations on 2e6 edges and four nodes sent 12% more on Chung-Lu, and 13% more on the rough graph. By the earlier counts, a night's may send up to a fifth more.
`a_rank_takes_few_bits_on_the_wire` finds 18.5 bits a value, and now allows 19 in place of 18. The nodes' protocol has changed, and `Walk::reading` and `Walk::step` each take one argument less.

**Attempt to break it.** None yet.

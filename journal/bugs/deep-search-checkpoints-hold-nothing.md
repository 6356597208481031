# The checkpoints of a deep betweenness search held nothing

**State:** mended.

**How it showed.** A job of 62,962 supersteps resumed from 45,000, and took 62,671 more.

**Cause.** A search that is very deep, or has too many paths, goes on as a tail, and checkpoints left tails out.

**Fix.** A checkpoint holds each tail's stage, visits and queue (`crates/engine/src/paths/saved_tails.rs`). Letters are read in the superstep that brings them, so none is in flight.
The one count that depends on the layout is made again after a resume, by receipts along every edge. If the attempt that resumes has too little room for all the tails that
were saved, the nodes agree to keep the first, and the others begin again.

**Test.** `crates/algorithms/tests/passes/betweenness.rs`, `a_tail_goes_on_from_its_checkpoint_and_does_not_begin_again`, which took too many supersteps without the fix, and
`tails_resume_from_every_stage_on_any_layout_and_with_less_room`, which checks the answers from every superstep. The reproduction says `held`.

**Cost.** 33 bytes before compression for each vertex that a tail has reached, in each checkpoint. The effect on the speed of tails was not measured.

**Attempt to break it.** Nothing was found. On 1,222 random graphs, with the thresholds of tails lowered at random, betweenness was resumed once and
twice in a row from random supersteps, on other layouts, with lanes withdrawn and with no spare memory. About 8,000 resumes restored tails, in all
four stages, and hundreds of those had to give some up for lack of room. All 49,934 answers equalled the reference.

# A sound rack got no copy while it was quarantined

**State:** mended. **Found by** an independent check of clients' records against the promises.

**How it showed.** The only machine of the second rack restarted three times under a job, or the rack's disks were full for a moment. For 15 s to 16 minutes afterwards
jobs were `done` in the first rack alone, and its loss destroyed them.

**Cause.** One ring said both who computes and who stores, and a commit needed only the ring's spread. A quarantine ends by the clock, however brief its cause.

**Fix.** Copies go to a storing ring, which has the quarantined nodes of other racks if the ring has one rack. Taking them back to compute would have let a node that keeps restarting end every run.
A failure to take a copy rests the node for 2 s, doubling for each setback of the same work, and never counts against that work. A load reaches such nodes by its completion.

**Test.** The first three in `crates/coordinator/src/cluster/tests/quarantine.rs`, and the simulation's `--faltering`.
The full disk of `sitting_out.rs` refused one write and took all later ones, so it now rightly got its copy. It now also says that it has no room.

**Cost.** While a whole rack has broken disks or links, commits try it first and then store again. A load copies to a quarantined rack at its end, and the jobs that had begun on it start again.

**A commit during a rest.** That fix still confirmed work in one rack while the other rested, which was 2 s, or about as long as some work had been set back without committing.
Now a refusal excuses a commit only if it came after the work was first ready to commit. Otherwise the commit ends the rest, and stores again. Three designs were weighed, and only the last was built:

| design | verdict |
|---|---|
| No rest at all, and each piece of work avoids the nodes that have refused it | Repair has no commit. It would aim at the broken rack for ever, and never make a second copy in the sound one |
| The commit waits for the rest to end | A suspended pass can keep a rest at 17 minutes, and every commit would wait for that |
| The commit ends the rest, unless work that the node has set back is storing elsewhere | Without that exception, a stream of small commits would keep a large answer from ever being stored |

So the timer only paces repair and gives set-back work time to store. While a rack stays broken, a commit stores up to twice more. A checkpoint does not try the rack, since it can be computed again.
`a_result_is_stored_in_a_rack_that_has_become_sound_during_a_long_rest` and the two tests after it cover this. Two older tests had a job end after one store during a rest. One now demands
that job's copy in the second rack, and the other lets the rack refuse the commit's try.

**A rest that began late.** Repair reports a fault at the end of its task, so on long links a rest began up to 5 s after the disk was sound. In 9 seeds of 100, among them 7, a batch that was
submitted 6 s after that was `done` in one rack. A node whose disk has refused one copy and then taken another now tries the failed ones again, and reports only what still fails.
The scenario has its first timing back: it submits after 6 s, and each new result must be in both racks with its ids.

**What stays open.** As first written, the scenario also demanded that all *earlier* results were in both racks by then. That fails with seed 3, and is kept as an expected failure,
`all_earlier_results_are_in_both_racks_six_seconds_after_that`. A rest takes 2 s, and each copy two round trips, four at a time, on links with a latency of up to 60 ms.
`under_replicated` counts those results meanwhile, and no time is promised for repair.

**Attempt to break it.** None yet by anyone else.

# Checkpoints by replay

**Problem.** Every algorithm must resume in any phase, on a different set of nodes. It should also read like its paper:
betweenness is a forward loop, then a backward loop, inside a loop over sources. A checkpoint seems to need the
program counter, which ordinary code does not give up.

**Options.** Only the last was built. The choice was about code, so there was nothing to time.

- *A state machine*, as in Pregel: `superstep(phase) -> phase`, with the phase saved. Components would have nine phases,
  and each local variable would become a field.
- *A `resume` argument*: each algorithm saves a progress record and jumps back into its loops. Every algorithm then
  holds recovery code that only fault tests run.
- *Replay.* Nodes must agree on control flow anyway, so it can depend only on what barriers return. Save those values
  with the vertex state. To resume, run the program from the top with closures skipped and barriers answered from the
  record, and refill the containers at the point where the record ends.

Replay leaves no word about recovery in any algorithm. The record is 8 bytes a superstep plus each reduction's value.
`every_checkpoint_resumes_to_the_right_answer_on_another_layout` saves after every superstep of every algorithm on four
nodes, and resumes each checkpoint on three with another mirroring mode.

**What we got wrong.**

- Outputs were at first allowed only after the last superstep, since replay cannot remake them. That stopped
  component jobs from sharing a pass. They are now containers too (706afa0).
- The first rule for the interval was "5 s, then a multiple of the measured cost". A 16-lane PageRank pass holds 1.9 GB
  of state on the standard night's graph and lasts longer than 5 s when it shares the cores, so compression showed up in
  its profile, for a checkpoint that could save a few seconds at most. The first interval now grows with the state
  (1 s for each 2 MiB on a node, and at least 2 s). Later ones are 50 times the stall or 20 times the write.
- The state was measured when a superstep ended, so at the first barrier it was 0, and the interval 2 s. That went unseen until
  [a node had 4e8 edges](real-size.md), where the first superstep ends later than that. Nearly every large pass then stopped for 1 to 17 s
  to save a state that had cost it one superstep, and by the rule for later ones never saved again. No checkpoint is now due in the first two supersteps.

That rule means that **on the standard night the wide passes end before their first checkpoint**, and a failure costs
the passes that were running. That is the intended trade: Young's formula puts the best interval at minutes for any
believable failure rate. `--checkpoint-every` overrides it.

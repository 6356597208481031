# A cut between two racks sent jobs back to superstep 0

**State:** mended.

**Found by** an independent test that recorded clients' requests. It showed in about one cut of three.

**How it showed.** One rack sat out, and the jobs went on and saved in the other. A failure timeout later the racks changed places, and the jobs began anew, though every machine was up.

**Cause.** The smaller side of a cut sits out, and late probes can change which that is. The leader keeps the side that open work needs, but counted only snapshots and results as needs.
The scheduler also dropped a checkpoint at once if its holders sat out, before that choice had been reviewed.

**Fix.** Checkpoints and the outputs of pieces count as needs, after those of jobs and exports. One that a cut has just put out of reach is kept for two seconds, in which the sides are reviewed.

**Rejected.** To keep the first choice of sides for good. It rests on the first few probes, and could leave most of the cluster idle for as long as the cut lasts, with nothing saved to show for it.

**Test.** `a_late_probe_does_not_cost_the_checkpoint_that_the_working_side_has_made`, in the coordinator.

**Cost.** A pass whose checkpoint stays out of reach starts again two seconds later. The sides may change places and back, which restarts passes from their checkpoints.

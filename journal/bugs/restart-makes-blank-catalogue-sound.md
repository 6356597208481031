# A restart during a recovery made the blank catalogue sound

**State:** mended. **Found by** an independent attempt to break [the keeping of the embedded catalogue](embedded-catalogue-single-copy.md).

**How it showed.** The new coordinator was restarted in its first 5 s. It said that there was no job 1, and confirmed a write (P12, P15).

**Cause.** A catalogue with nodes and no voters was taken for one of an earlier format, so its one blank node became its voter.

**Fix.** Only a catalogue that has been used gets voters in that way.

**Test.** `a_node_that_was_lost_with_the_catalogue_makes_no_cluster_before_running_nodes_can_have_called`.

**Cost.** The wait lasts a failure timeout and a second. If no old node has called by then, the catalogue passes for a new cluster until one does.

**Attempt to break it.** An independent test of the operator's tools tried kills during a recovery, and found nothing.

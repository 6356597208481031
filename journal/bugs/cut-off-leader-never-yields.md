# A leader that was cut off from its nodes kept the lead

**State:** mended.

**How it showed.** One head lost its links to two of four working machines, and still reached etcd. It called the snapshot lost and failed
its jobs, which either standby could have run.

**Cause.** Leadership depended on the catalogue alone.

**Fix.** A node without a leader calls every coordinator, and standbys now tell the leader who is calling them. If a node that is down has
called a standby for two failure timeouts and never the leader, or the leader has for as long heard no standby and under half of the
machines, and a snapshot lacks a shard or too few machines are up, the leader leaves out its heartbeats for a failure timeout and a second.
If no standby takes over, its term goes on. A leader that lacks only memory keeps the lead.

**Test.** `testing/simulation/tests/links.rs`, `a_leader_that_is_cut_off_from_both_copies_of_a_shard_gives_way` and
`a_leader_that_reaches_only_the_catalogue_gives_way`. With the offer switched off, the cluster was stuck in both.
`the_lead_is_offered_only_for_nodes_that_are_needed_and_that_call_a_standby_but_not_the_leader`, in
`crates/coordinator/src/cluster/tests/absences.rs`, holds it to those cases. The reproduction says `held`.

**Cost.** The protocol has a new report. A leader whose nodes and standbys are all down answers clients up to 9 s late, during offers that
come 24 s apart at first and ten minutes apart in the end.

**Attempt to break it.** A leader that was only cut from its standbys kept the lead, as it should. When it was then cut from two machines of
four as well, it still kept it and failed the job. It now offers the lead if it hears no standby and has itself lost two machines, and the
same job went on. A successor that has never heard those machines does not pass the lead on for that, so dead machines cannot send it round
for ever. `a_leader_that_hears_no_standby_offers_the_lead_for_a_shard_and_its_successor_only_for_most_machines` shows both.

# The rules of recovery and scheduling, with every threshold

The manual says what an operator can act on. This is the full account as it stood at `2c3c7b0a`, for someone who changes these rules. It is not kept up to date.

## Failures and recovery

A fault may cost time, but never a right answer or an acknowledged output. This page says what Phantom
does after each kind, and why that is safe. The code is in `crates/coordinator`, and the last section is a map of it.

### Four rules

1. **A name always means the same bytes.** Every attempt at a load, a pass or a sum is a *run* with a number that
   is never used again: the leader's term, then a count from a random start. The number names the run's messages and all that
   it stores. Two attempts cannot mix, and an old disk can lack a blob but cannot hold a wrong one.
2. **Nothing exists until one write commits it.** A snapshot, checkpoint or output is committed when every
   member of one run has reported its parts fsynced on both of their machines. The commit is one atomic
   write to the catalogue, fenced by compare-and-swap. Clients are told only what is durable, and nothing
   is deleted until the write that frees it is.
3. **A failure ends every run that the node was computing for.** The coordinator forgets those runs, so their late
   reports commit nothing. Other groups go on, and store elsewhere what they had stored on that node. The
   epoch ends at once if no run is left, and otherwise when the last has ended. Nodes refuse writes and messages of an older epoch, and remember the highest
   across restarts. A node whose session ends drops all that it was doing.
4. **The disks are the truth about copies.** The catalogue does not say where anything is. Each node lists
   what it has when it joins, after each repair, and every 20 s. It is credited with that and no more.

Recovery is then no special path. The scheduler finds passes without a run and starts them from their last
committed checkpoint. Repair finds shards without two copies and makes them.

### Jobs, pieces and moves

**A job is committed when it ends,** while the rest of its pass goes on. Its lane is then *withdrawn*, as that of a cancelled job is, and costs
nothing more. A checkpoint is committed only after the answers that came before it, since a pass that resumes from it would not give those
again. It holds what the jobs' filters came to, so resuming reads no column and no other job's result.

**A checkpoint says what it is of.** Each part names its build, snapshot and width, what each job asks, and which jobs had ended. The leader commits the width with
the checkpoint, from the attempt that made it, and resumes at that width. A node refuses a checkpoint that differs from its order in any of these, and the pass then starts again from superstep 0.

**A job that is a sum over sources,** as betweenness is, may be split into up to 64 *pieces* that run in different groups. Each has its own
checkpoints and its own output on two machines. The pieces in a job's record always have each source once between them, and each has at most
one output. When all have one, a *sum* adds them up, and the job is done when that is on two machines. `jobs` gives the number of `pieces`, and the
supersteps of the least advanced.

**A pass may be moved** to another group. It saves a checkpoint, is stopped, and resumes there. Some of its lanes may also be *taken back*. If the pass has
a checkpoint they resume from it as a second pass, and otherwise they are queued again. `moves` counts both, and their restarts are in `resumed_from`.

**A pass is divided** in the same way if it no longer fits, if a node has stopped it at the memory limit, or to find the job that crashes its nodes.
A pass that resumes holds nothing of its closed lanes, so each part needs only the memory of its own jobs, and the parts take turns. The checkpoint
stays until the last of them has a later one or has ended. A single job that no longer fits runs fewer of its lanes at once, which is its *breadth*.
Betweenness then keeps its sums and as many of the searches under way as fit. It makes the others again, and adds only what they had not yet added.

### How often a pass saves

By itself a pass saves so seldom that it costs about a fiftieth of the time. Once a fault has interrupted work, the leader also asks for a checkpoint every √(2 × C × M), which is
Young's interval. C is how long the pass's last one took, and M is the time between the last two faults, or since the last if that is longer, times the number of groups. It waits at most M ÷ 3, and at least a second.
A new leader takes M from how often faults have restarted the open jobs. `--checkpoint-every` replaces all of this.

A pass stops only while its threads compress its state. That is stored while it goes on, as far as the node has memory to spare, and beyond that the pass waits for the disks.
If other work comes to need that memory, the checkpoint is given up. Betweenness saves between two rounds of sources where it can, since it then holds only its sums.

A node that gets `SIGTERM` has the passes that it computes for save, and stops when they have, or after 5 s. A leader does the same for all passes.

### Where copies are

The nodes that take work are the *ring*. Each shard has two *replicas* in it, on ordinary machines, and in different racks
whenever two are up. A shard's part of every checkpoint and output goes to the same two nodes. A machine shares copies with two *partners* after a load, and about four after repairs.
Losing two machines at once loses nothing unless they are partners.

Without labels, partners are nearly half the cluster apart by name, since consecutive names often share a rack. Among an even number of machines, from eight up,
the distance is odd, which also suits two or four zones that were dealt in turn. Copies that an earlier release
put on neighbours stay there until the machines are given labels.

When one rack of 20 was lost from 300 nodes in the middle of a batch, everything had two copies again after 5.3 s, and all 12 answers were right. That is one run of
`python3 -m benchmarks.lose_rack --edges 2e6 --jobs 12`, on four shared cores. So it times the coordination, and not the copying of much data.

Each shard is assigned to one node, which computes on it. After a failure the dead machine's partners take its shards and pass some
of their own on to their partners, until no node has more than ⌈shards ÷ nodes⌉. They nearly always read from their own disks.
A new node with an empty disk reads from the holders until its copies have arrived.

### What happens after each fault

Times are for the default `--failure-timeout` of 8 s.

| fault | noticed | then |
|---|---|---|
| A node is killed | at once, by its closed connection | The layout is rebuilt on the rest. Passes resume, and `resumed_from` shows where. Lost copies are rebuilt in the background, outputs first, until `under_replicated` is 0 |
| A node loses power, is cut off, or pauses | after 8 s of silence | The same, but the others have usually begun without it long before. A shorter pause only delays |
| A host is starved, or the network choked | by late heartbeats | Everyone waits three times as long, and nobody is evicted for less |
| A machine is slow in processor, link or disk | in a few seconds, by measuring it beside its peers | It stays `up` and keeps its copies, but gets no work and no new copy until it recovers |
| Two nodes cannot reach each other, either way | after 8 s of silence, and a probe that meets 8 s more | One end sits out and shows as `down` with the reason, with its whole machine if enough others remain. Its copies still count. Clients still read them, and so does repair if one is the last. It returns when a probe gets through |
| Two nodes have the same name | when the second joins | It is turned away for as long as the first is up, even if it advertises the same address |
| A link loses large packets, a node has no descriptor for a connection, or its address leads to another node | by the same probe, which opens a new connection and sends 16 KiB each way. A node refuses a connection that was meant for another address | The same |
| Probes get through, but work does not | when one node's connections have interrupted the same work three times, with no progress of that work between | It is given no work or copies for 15 s, doubling each time, and `status` says why in `left_out`. Nothing is counted while the cluster is strained |
| A connection is reset | at once | A new epoch, on the same layout |
| A node returns, with any disk | when it joins | It is credited with what it shows. Garbage and spare copies are deleted, missing ones fetched. It computes again as soon as the snapshot has no pass running |
| A node fails again and again | by its third failure with no commit in between, or under the same work whatever else commits | It is given no work or copies for 15 s, doubling each time, so that the others can finish |
| A job crashes its nodes | when they return and say so | It is run alone, and then fails with the reason |
| Bit rot | by checksum, on a read or by the scrub (8 MiB/s a node) | The read turns to the other copy, and the piece is fetched again. If both copies of a shard have rotted, in different pieces, its jobs wait while the two are joined. The rotten bytes are kept until the piece has been written again or is dropped. A rotten table that is still in memory is written again, and if the disk refuses that, its copies are made elsewhere. Otherwise the pack cannot say what it holds, so it is kept until new listings of all disks show that nothing lacks a copy, and for as long as data is kept that the catalogue does not list |
| A read returns wrong bytes, and the disk has the right ones | by checksum | As for rot, so nothing is deleted. The piece is read again past the page cache, and counts again once it is right. A job that lacks a copy waits for five such tries, about 30 s. Later tries come every 20 s, or less often if they would take a tenth of the time |
| A disk is full, or an fsync fails | by the write, also of a scratch file | Nothing is acknowledged. The node is given no work or copies for 15 s, doubling each time, and `status` says why. If no two machines can store, work waits |
| A disk goes read-only | by the next write | The same. Its copies can still be read, and count |
| A disk fails to read, or a file is not there | by a read or by the scrub | Those copies stop counting and are rebuilt. Their files are kept, and are tried again every 1 to 20 s. What can be read again counts again, and a job that lacks a copy waits 90 s for that |
| A disk hangs | when a call misses its deadline, after 32 s | The node fails, and `status` says why. It returns when the disk does |
| A node starts before its disk is mounted | at the mount | It copies to the disk what it has stored meanwhile, and starts again on it. The disk must hold a node's folder of this cluster. A blank disk gets the copy, and is used from the next restart |
| A process is stopped before its disk is mounted | at its next start | It makes no folder where `/etc/fstab` or a mount unit has yet to mount a disk, but waits 90 s and exits. If it stored data under another mount point, and has `CAP_SYS_ADMIN`, it copies that from beneath the mount. A catalogue that was copied, or lies beneath a disk with one of its own, is not used again without its disk, unless the file `copied` in it is removed |
| A blank disk is mounted over a running embedded catalogue | within a second | The disk and the folder beneath both get every write, until the coordinator is restarted |
| The embedded catalogue's disk is full | by the write | Removals go on in a reserve, or by compacting each copy where it lies. If a copy is lost and there is no room for it, only removals are taken, on the other, until there is |
| A node's folder is renamed, or something else is mounted over it | by the next write | The node goes on reading the folder that it opened, and touches no other but a blank disk. It acknowledges nothing, and no copy is dropped on the strength of its own, until that folder is back in its place, or the node is restarted |
| The leader dies or pauses | by a standby, after 4 s | It takes over from the catalogue. Nodes join it, and passes resume. Clients repeat their requests, whose keys make them count once. See etcd.md |
| The leader reaches the catalogue, but not the nodes that work needs | when a standby has been called by one of them for 16 s, or for as long the leader has heard no standby, and has lost two machines or hears under half | It leaves out its heartbeats for 9 s, so that a standby takes over. Meanwhile it calls nothing lost. If none does it carries on, and tries again later |
| The leader's own link keeps resetting connections | when nodes of several machines, and most of those that run, have each joined again five times in 64 s, with no restart | The same. If the lead comes back to it and nothing is better, it waits twice as long each time before it offers again |
| The leader alone is refused by a bucket or a mount that a load or an export names, gets no answer there, or lacks the mount | at once, or after 15 s if it hangs | A node surveys the input and publishes the folders in its place. The lead stays where it is |
| The only coordinator restarts | | The same, once it is back. If it only pauses, for up to 28 s, the nodes carry on |
| The catalogue comes back blank, or from an old disk | when a node joins | Nothing is deleted. A blank one gets no nodes, and an old one stops its coordinator |
| A record of the catalogue cannot be read | by the next leader | It is set aside, and the rest is served |
| Any of these during a load | | Another attempt goes on from the edges that the other nodes have read, and from the placement. Nothing that the first one stored is kept |

A node whose session has ended may only be reconnecting. So for 8 s nothing is called lost, and `stored_on` still names
its machine unless the copies have been rebuilt. A new leader answers clients once it has heard from all machines, from
all but one and then nothing for 2 s, or after 8 s, which is 16 s if there are other coordinators and several machines are unheard. A node that it has not heard may still follow the last leader, or be booting.
So while there is one, nothing is called lost in the leader's first 64 s, nor ever before it has heard any node. No job fails for want
of a copy until it has heard half of the machines, and no load is refused for want of machines until it has heard more than half.

Repair asks last for what it has sought in vain, so what cannot be mended holds up nothing else. A round of it looks at a fixed number of
objects and shards, and the next goes on from there.

#### Slow or dead

A process blames nobody for its own silence: timeouts are counted in eight short steps, so one that was paused or
starved still gives its peers seven eighths of the timeout after it wakes.

A node is *late* after 3 s of silence. The cluster is *strained* while most nodes are late, and for 64 s after two have
been late and then heard. The leader and all nodes then bear silence for 24 s instead of 8.

A silent member stalls every pass, so the leader *hedges*. When one machine, the machines of one rack, or spot machines have been silent for 1.5 s, the others lay the
snapshot out among themselves and start the same passes again, which `resumed_from` shows. The stalled attempts are kept, unless spot machines stalled them.
If the machine speaks, they go on and the new ones stop; if it is evicted, only they stop, and the epoch goes on.
Whichever attempt commits first counts. There is no hedge beyond what `--memory` has room for, nor for 64 s after any
heartbeat came that late, nor before the silence has lasted about as long as a layout takes, nor if only one other rack is left.
A load is not kept but stopped, once the silence is as long as the work before it, and its next attempt leaves the machine out.

#### A disk that hangs

Every call to a node's disk has a deadline of four failure timeouts, and at least 30 s. A node with a call that is overdue says so in
its heartbeats, and fails: it shows as `down` with the reason in `slow`, its copies are rebuilt, and those who wait for it are refused.
It is turned away until its calls have returned. A disk that hangs on writes has usually been shunned as slow before that.

A sound disk is not blamed for its host. Time in which the process did not run is not counted, and the deadline is three times as long
while the cluster is strained. A call also has a second for each 10 MiB that was waiting to be written, up to ten minutes. From a disk's
third hang within an hour its deadline doubles each time, so one that is merely very slow gets its work done.

No node fails while the disks of most machines stall. One whose disk hangs then stays `up`, but gets no work, and its copies count for
nothing: not in `under_replicated` or `stored_on`, nor for a job to be done, a drain to end or a spare copy to be dropped. Jobs that need it
wait, and none fails. Repair makes new copies on whatever sound machines are left. It and clients try to read the last ones from the disks that hang, which
works if those only take no writes.

#### Work that crashes its nodes

Machines that lose power or are killed count against no job, however often. A *crash* is a process that aborted, or
that the kernel killed for its memory. The node finds that out when it is started again, and tells the leader. The host's count of such kills
must have risen, and something must point at the node: the kernel's log, if the node may read it; or else its control group's own count, if the group
has outlasted it; or else that when last seen it held as much memory as was left on the host or under its groups' limits.

After two crashes with no checkpoint between them, each job that was running runs alone. It fails at the third crash
under it alone, once those have struck two machines or the cluster has no machine to spare. A load fails likewise. Jobs that
share a checkpoint stay together and keep it. They go on from it one by one only after eight crashes under their pass alone,
on two machines, none of which came at a later superstep than the first.

#### Records that cannot be read

A job is accepted only if its line reads back unchanged from what would be stored. If a record is unreadable all the same,
the leader sets it aside, with any records that depend on it, and names it in `status` and the log. The record stays in
the catalogue, with a copy under `set-aside/`, and is served again once a build can read it or a backup is restored.
Until then no output or snapshot from before that time is deleted as garbage, and `rm` frees no result of that age. What
only such a record refers to is kept, and is copied again when a machine is lost or drained. `--abandon-term` gives it up.

The root record is what shows that the catalogue is up to date. If it is unreadable, the leader keeps a copy, writes a new one,
and carries on as after a restore: new ids go on from the clock, and older data that the catalogue
does not list is kept until `--abandon-term`. The cluster's id is in the record's name.

### Every wait ends

Waiting work runs in the order that ends it soonest. `jobs` says in `waiting` why a job has not started. Beyond that order, Phantom promises:

1. **A batch never suspends its own work** while that keeps to its forecast. Nor is a load suspended for the jobs that wait for it.
2. **Other work is suspended only if it is *long*:** it is expected to go on for a minute, and for 20 times as long as saving and restoring it would take.
3. **Saving and restoring for turns take at most 5% of the time** for which the cluster works. That wins over any turn.
4. **Within that, every wait ends.** Work that has waited for the time below is *overdue*, and goes before all else, the earliest deadline first.
   Each user has one deadline at a time for jobs, one for loads and one for exports. So a user delays you by one turn, however much they submit.
5. **A short search starts at once.**

| what waits | is overdue after |
|---|---|
| a job, a load or an export of a user who has none running, while long work runs | 30 s |
| a suspended or interrupted pass, likewise | 2 minutes |
| anything else | 5 minutes |

A job on a snapshot that is still being loaded waits from the load's end. A new leader goes on from the times in the catalogue.

A pass keeps to its forecast until it has taken eight times that, and five minutes. One with a job of over a thousand sweeps and a forecast of over an hour is taken to have no
end, and is long from its start. Any other that outlasts its forecast is expected to go on for as long again as it is late, and a load or an export for as long again as it has run.

#### Making room

While work lacks memory, smaller work starts around it for as long as earlier work is in its way anyhow. Then nothing more starts. If it is overdue and long work
is in its way, as little as possible is suspended, beginning with the passes of the user who has most. So a turn lasts 30 s at least, a minute if the forecast was far
too short, and longer if the 5% are spent. Up to 30 s of unused budget are carried forward. A suspension that costs more than was expected delays the next.

| in the way | is stopped | and keeps |
|---|---|---|
| a pass | at its next checkpoint, which it is asked for whatever its `--checkpoint-every` | that checkpoint |
| an export | once it has staged a file | the files that it has staged |
| a load that is reading edges | at once | what it keeps after a fault. It goes on in half of the memory, or in all of it if it has not fitted |
| a user's load that has read its edges, and a pass on its snapshot | after two minutes, as below | the edges that it has read |
| the same of the operator's, and the building of a layout | never | |

Work that has kept nothing two minutes after it was asked, or four if it is storing a checkpoint, is stopped anyway. It has twice as long the next time, so it ends.
A user's load takes at most half of the memory, and starts beside another user's only when it is overdue. `report` gives a batch's `suspensions` and `checkpoint_bytes`.

### When too much is lost

| what is left | jobs | what to do |
|---|---|---|
| One machine | wait, with the reason in `error` | Start another, if need be a new one. Results that it holds stay readable. If the others were lost all at once, the leader may wait for them |
| No two machines that can store | wait, with the disk's error, and try again every 2 to 32 s. Full disks fail a job after 8 such attempts in which its pass is the first to meet them, since it may be what fills them, and any bad disks fail a load likewise. But neither fails while a disk stands in for a machine that is cut off, hangs, or went down in the last 64 s, and whose return would make two | Mend the disk or the link, free space, or add a machine |
| Too little memory | run in thinner passes, or with mirrors that hold no values. Those that have a checkpoint go on from it, some lanes at a time. If fewer than half fit at once, they first wait up to 64 s for a node to return. A job that does not fit even in one lane waits as long, and then fails with the figure, unless it has fitted before and nearly does | Raise `--memory` or add nodes, then `phantom rerun` |
| No copy of a part of a checkpoint | start again from superstep 0, at once | Nothing |
| No copy of a part of a piece's output | compute that piece again, at once | Nothing |
| No copy of a part of an output | stay `done`, with the loss in `error` after 8 s. `result` fails and writes nothing | Start either holder, or `phantom rerun` |
| No copy of a shard, or of a result that they use | stay `queued` with their checkpoints, name the machines that may have it, and go on when one returns. See below | Start either holder, give them up, or `load` the snapshot again under its name, which only the operator or its owner may. Jobs that wait then start again on it, if the input is unchanged, and otherwise fail. The lost results that they use are then rerun unasked. `rerun` accepts it only if the input is unchanged: the same generator, or the same files with the same sizes and times, read in the same way. Jobs that have their results stay on the old snapshot. To `--join` them with the others, or to use them, submit them again |

A cluster of one machine keeps one copy of everything. `up` warns of that, and none of this page protects it
from the loss of that machine's disk.

#### Waiting for machines

A job waits for as long as every shard that it lacks may be on a node that is down. The wait for a node ends:

- when it returns. If all the holders are back with blank disks, the job fails and names them;
- when the operator gives it up. `phantom give-up [NAME…]` says which snapshots, results and jobs would be lost without those nodes, machines or racks, by default all that
  are down. With `--yes` the cluster forgets them. Nothing is deleted, so what one of them brings back later is of use again;
- after the coordinator's `--wait-for-machines`, six hours by default, unless the node still calls a coordinator. A new leader counts afresh, and takes any node that it has not heard for a possible holder.

While any node is down, no job fails for this within 64 s of a change in the ring. Downloads and exports do not wait: `graphs` calls the snapshot `lost` after 8 s, and `result` fails.
`rm` of such a snapshot fails its jobs.

### Limits

- A load that loses a machine sends its edges and rows to their shards again. One that loses its leader starts again.
- A node that fails ends all the passes of its group. With one group, that is all of them. Their jobs and pieces that had ended are kept.
- A pass of components saves no checkpoint while it joins its pieces across nodes, whatever `--checkpoint-every` says. That takes about log n
  supersteps, or many times that if its search has missed most of the graph, and a resume does them again.
- Reading a checkpoint takes up to a quarter of the memory of the state that was saved. A job that just fits what is left in one lane is tried
  all the same, and starts again only if a node must stop it at the memory limit.
- Shards may be dealt otherwise after a fault, which changes what a job needs by a few percent. So a job that has fitted before is tried
  alone in the room that there is, from its checkpoint, if its footprint is at most a quarter more. It fails only if a node must stop it twice. A queued job
  counts as having fitted if another of its batch and algorithm has started, or if it fits the layout that its load built.
- The jobs of a divided pass start again if their algorithm cannot be narrowed. All of Phantom's that share a pass can.
- A checkpoint that would be no progress is put off: for two supersteps after a search has resumed, and while a deep betweenness search counts its receipts.
- A sum has no checkpoint. If a node fails it starts again from the same pieces.
- A hedge can double the memory in use for a few seconds, and is never made with layouts over 800 MB a node.
- Finding out whom to leave out can take two rounds when one node is cut off from all others but not from the
  coordinator.
- With two machines, a slow one is waited for, however slow.
- Crashes are counted only if something starts the nodes again, and a new leader counts afresh.
- If the catalogue is gone for good, empty the nodes' folders and load again. Ids then start from 1. A command that still waits, or a
  `Job` or `Batch` in Python, knows its own by the time of submission, and fails with `not_found`.

`testing/simulation` runs this code against seeded faults. The decisions and their measurements are in
[recovery](recovery.md), [placement](placement-of-copies.md),
[early commits](early-commits.md), [pieces and moves](pieces-and-moves.md),
[spread or spare](spread-or-spare.md), [slow or dead](slow-or-dead.md),
[crashes](crashes.md) and [an old catalogue](old-catalogue.md).

## Groups

Spreading every job over every machine cuts the most edges and waits at the most barriers. A snapshot's properties need
many machines, but its topology is far smaller. So where memory allows, Phantom divides the nodes into *groups* that
each hold the whole topology, and each group runs passes of its own. Inside a group it is the same partial-mirroring engine.

You need not do anything to get this. `phantom report` says how many groups a batch ran in, and its `sent` includes the
topology that was copied to form them.

```sh
phantom submit payments jobs.jsonl --wait                # the scheduler chooses
phantom submit payments jobs.jsonl --wait --groups 1     # one layout over all nodes: the least memory
```

Groups buy speed with memory, since each holds a copy of the graph and the state of its own passes. `--memory` still
limits every node, and lowering it gives fewer and larger groups. [The journal](earlier-scaling.md#groups-and-memory) has the curve.

### What is copied

| | where it is |
|---|---|
| Topology and keys | Each member of a group fetches one run of shards from the nodes that store them, and lays them out. Nothing is written to its disk |
| Properties | They stay on the two machines that store them. A member sends a pass's filters there, and one bit for each vertex and filter comes back |
| Checkpoints and outputs | They go to the two machines that store each shard, as without groups. So any group can resume any pass |

### What the scheduler knows

A pass takes time to walk edges, to send bytes and to wait at barriers. Each is a count times a rate. The message slots are counted in the
snapshot's latest layout, so the first is always over all nodes. The rates start as round figures, and the night replaces them: each filter's share of the vertices as soon as it is evaluated, each
algorithm's cost when one of its passes ends, the links' speed from the health check before a large batch, the barrier from
the passes' own waits, and the time to form a group from the last one. A leader keeps them for as long as it has the snapshot.
The *expected finish* in `status --json` and on the dashboard comes from the same figures. It is early until the first passes
have ended, because nothing tells beforehand how many supersteps a graph's depth will take.

### How it divides the nodes

Groups that take work from one queue end after the time to form them, plus the work over their number, plus their longest
turn. The scheduler works that out for each division that fits in memory, and again every two seconds while jobs wait.
Of the divisions that are within 15% of the soonest, it takes the one that has the fewest groups to form. So a short
batch runs on the layout that the load left, unless that layout cuts so many edges that the links would hold the batch up. So does any batch on one host,
where groups would only share the same cores. If an interrupted pass has a checkpoint, one group at least must have room to resume it.

Groups need memory to spare. At 4e8 edges and 24 GiB a machine they would have to run few and narrow passes, and [one group is quicker](planning-a-real-night.md#groups).

A group holds whole machines. Groups are kept after a batch, for the next one, until their memory is needed or two other idle snapshots have been used since.

`--groups N` overrides the choice. You get fewer if there are not that many nodes, or if groups so small could not hold
the largest job. If two batches on one snapshot ask for different numbers, the later one waits until the earlier one's
jobs have started. Within a minute it runs in the groups that there are. So it does if running work leaves no room to form its own, and other jobs do not wait for that. When a machine returns, a pass that had begun without it ends in its old group, beside the new ones. `--no-sharing` forms no groups, and a snapshot with `--mirroring full-records` always has one.

### How work is dealt

Nothing is assigned ahead of time. The least busy group takes the next pass when it has a slot.

- **How much.** A job takes one *lane* of a pass, and betweenness one for each source. A pass runs as many lanes at once as
  its *width*, and more than that in *turns*. It takes nearly full turns, for about a quarter of its group's share of the work that is left, so passes
  get shorter as the night goes on. A turn is cut only for groups that would otherwise be idle. In one group, passes are
  cut only if they wait for links and two fit in memory.
- **Pieces.** A betweenness job with more sources than such a pass may have is split into at most 64 pieces, which are
  added up once. A job of more than 256 KiB has fewer. `jobs --json` gives their number.
- **In what order.** Batches that users submit within 30 s of each other are planned as one. Long passes start first, and so do algorithms that have not been tried.
  Each of those algorithms gets one pass before any gets another, beginning with any that needs over a third of the memory. Otherwise users take turns.
- **How many at once.** Three passes compute at once in a group, and up to six while its cores are less than 80% busy. One that has run for 3 s takes no slot from a user with
  nothing running, up to twelve on a node. On one host a batch's passes keep to the memory of about one wide pass, unless the cores are idle.
- **Whose jobs.** Any users' jobs share a pass, unless one of over a thousand sweeps would keep the lane or the slot that another user waits for.
  Whatever these rules hold back gets a turn in the end.
- **With little memory.** A pass runs at a smaller width before its mirrors give up their values. On several machines, one that needs over a third of the memory runs at half
  its width while much work of other algorithms waits. If the next pass does not fit beside those that run, it waits, and others that fit start meanwhile. If the cores are idle,
  it may start at half the width that it would have. A thinner one starts only beside long work, and beside its own night's only if it is overdue.
- **At the end.** When nothing waits, a pass with several turns of betweenness to go gives half of them to an idle group or to idle
  cores. Any pass is moved to an idle group, or to all nodes, if it would end a third sooner there although its checkpoint must
  travel. A job is moved or taken back at most three times, and `jobs --json` counts that in `moves`.
- **When nodes join.** A layout that takes them in is built beside the old one, if the waiting work wins its time back. New passes start on it, and running ones move as above.
  If the cluster has grown by half or more, the running passes save and all go on in the new layout, which needs no memory for both.
- **Expresses.** An *express* starts at once, and ahead of the queue. That is a job as light as a search of three hops, in a batch
  of at most four jobs. Other passes leave room for one, unless that would be over an eighth of their memory. Two passes of them run at a time, and never two of one user's. Those that wait for a slot share the next.
  While groups form, an express runs on the load's layout.

The journal has the runs behind [these rules](dealing.md), and behind [the choice of groups](batch-on-machines.md).

### Failures

A lost machine stops only the passes of its own group. They resume from their checkpoints in the least busy group that has
room for them. The group's other nodes form a smaller one, or join another if they are too few to hold the graph.

The other groups were storing on the lost machine too. Their passes are *rerouted*: the leader names other replicas, and
the members store again whatever has not been committed, which they have kept in memory. Reports carry the version of
their routes, so nothing that was stored on the lost machine can count towards a commit.

If a job turns out not to fit in a group, the groups are made larger. It fails only if it does not fit on all nodes.

## The catalogue

### Why a leader waits

If two members lose their disks, or the rule above is broken, etcd serves an older catalogue. So does the embedded store when its
folder is put back from an old copy. A leader on it would give out ids again, and delete the outputs that it does not know.

So the nodes vouch for the catalogue. Each write that matters draws a *stamp*, which they keep on their disks. A client is answered, and
data is deleted, only once a majority of the *voters* has the stamp. A new leader answers only `status` until it has heard
enough voters to be sure that one of them has every such stamp.

The voters are the nodes, except spot nodes and those that are draining. Each machine has one vote, and no rack has more than half of the
votes. A node that is away loses its vote after a failure timeout, if those that remain have half of the votes. It does so at the first write that it misses if they would have no majority without one more rack or machine, though five machines or more first allow 2 s for a restart if no write waits for it. It
regains the vote when it has caught up. So a cluster can lose its machines one after another, down to the last.

| what happens, with etcd | reads | writes, and new work |
|---|---|---|
| under half of the voters are lost, with or without the leader | go on | go on |
| half are lost at once, such as one machine or one rack of two | go on, unless they would show a write that waits | the first waits for a failure timeout and 8 s more |
| the same, with the leader | wait as long, if a standby takes over within 13 s; otherwise as in the next row | the same |
| more than half are lost at once, with the leader | wait until a majority is back | the same |
| more than half are lost at once, and the leader lives | go on, unless they would show a write that waits | wait until half are back |
| every process restarts, as after a power cut | wait for a majority and one machine more, or for all: 3 of 3, 4 of 5, 6 of 8 | the same |

A write that waits holds up `jobs`, but not `graphs` or the results of other jobs. The extra machine is needed because one that has restarted may have an old disk. An empty disk vouches for nothing. If the voters were just changing, both the old and the new ones must vouch. Give all coordinators the same `--failure-timeout`.

With the embedded catalogue no write waits for the nodes, and a new leader needs half of those that were last up, or most of all machines.
With either store, a new cluster answers only `status` until its first node has joined.

**`status` says what is awaited,** in `waiting`, and lists the `voters`. Other commands try for two minutes, and then fail with the same words. Start the nodes that are
named. If they are gone for good, run `phantom catalogue accept-loss`, or `cluster.accept_catalogue_loss()` in Python. The leader then goes on with the nodes that are up. That loses nothing unless the catalogue really
has gone back, in which case what only the missing machines know is lost. Ids go on from the clock, so none is used twice.

### The catalogue has gone back

**The nodes give back what etcd has forgotten.** A node on each of three machines is a *keeper*. It has a copy of the catalogue and the writes since, its *tail*, in
`data/tail*`. A stamp goes out only once two keepers have its write, in two racks if there are two. A leader that meets a stamp which its catalogue never drew changes nothing, fetches a
tail, logs `have been written again`, and goes on. No operator is needed, however far etcd has gone back. The coordinator that led last also has the catalogue
in memory, and writes it back if it is still running.

- A keeper that fails or is silent for 2 s is replaced. One must have the write however slow they all are. If no node's disk has room for it, as
  when `rm` must free them all, the write has only its stamp. Its loss would be noticed, but not mended.
- A tail takes 128 MiB and up to three times the catalogue, compressed. Neither the copy nor the writes may take over a quarter of the disk's free space. A keeper that logs
  `cannot keep a copy of the catalogue` has another appointed beside it.
- A tail holds what the catalogue does, such as jobs' text and tokens' hashes, even after a removal.
- Whenever a coordinator gives up a state of the catalogue for another, it first saves that as `term-N.backup` in its folder. That happens when etcd has forgotten a restore, which is
  then made again, and when etcd ends with writes of which no client was told. It also happens when the last leader finds etcd empty, or led by another. If the cluster has gone on, the file is not needed.

The coordinators log `the catalogue has gone back`, and try again, for as long as a voter that may have a tail is down. If all have been asked in vain they exit with those words, and have deleted nothing. The embedded store has no
keepers, so its coordinator exits at once. A leader also exits if a machine returns with a write that the cluster has gone on without: after `accept-loss`, if two disks were old, or if no client was told of that write.

- **If nodes are down,** start them.
- **If a newer catalogue survives,** restore it and start the coordinators. For etcd, rebuild from the third member's disk
  (`--force-new-cluster`, then add learners). If nodes of the embedded store log `turned away`, the leader's term is below
  theirs: each restart raises it by one.
- **If you have a backup,** or the last leader has saved one, restore it. That deletes nothing.
- **Otherwise** start them, or `phantom up`, with the `--abandon-term` that the message names. Whatever was loaded,
  submitted or finished since is deleted and must be done again, and ids go on from the clock, as after a restore. The flag covers no
  later loss, so it does no harm to leave it.

[The journal](voters.md) has the argument that this is safe, and what it costs.

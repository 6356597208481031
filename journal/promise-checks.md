# Checks of the promises

Each check was made by someone who wrote none of the code. It records what clients send and get back while machines fail under load, and holds the
record against [the promises](../docs/promises.md). The oldest comes first. Each quotes the promises as they were then worded.

The audit's own findings are elsewhere: [first](audit.md), [under attacks](audit-attacks.md), [in groups](audit-groups.md), [in shared passes](audit-shared-passes.md),
[in young loads](audit-young-loads.md), and [which excuses were taken out](audit-without-excuses.md).

## The check of `91237a7`

The 64 promises below were listed at `9fc7536`, and the list is frozen: a promise may be kept or shown to be broken, but not reworded.
They were checked on a release build by someone who wrote none of the code, with tools that are not in this repository. Every
node was its own process, and answers were compared with SciPy's and igraph's. The host had 32 cores and a load of 130 to 450, so no time here is a measurement.

| what was run | how much |
|---|---|
| Six clusters of 3 to 8 nodes, 3 coordinators and 3 members of etcd, each machine a network namespace, with TLS off. Every command's outcome was recorded | 259 faults of 55 kinds; 596 loads; 9,147 jobs, of which 460 resumed from a checkpoint |
| Compared with the oracle there | 9,186 downloads, 2,146 later downloads, 3,086 exported tables and 1,357 queries of rows |
| Exports and downloads that raced for one folder, 5 times under a leader that froze in an export | 1,043 writes, and 2,754 reads of what `_SUCCESS` marked |
| Parts of done jobs, asked of the nodes themselves | 998. Two machines had 978, and for the rest a machine was sick, silent or lately emptied |
| Requests for what was another's; revoked tokens; batches exported beside an endless job | 574; 30; 60 |
| Random graphs and batches: under 197 faults; of up to 3e6 edges; across 17 upgrades from `9fc7536` | 2,710, 1,221 and 1,141 jobs |
| The exact algorithms in crowded passes: under 26 kills; in tight memory with moves | 3,373 and 2,306 jobs done |
| The reproductions of the bugs that were known at `9fc7536`, all but the catalogue of 4 GiB | 84, of which 9 still showed a bug |

The faults were kills, pauses, cuts and power cuts; disks that were emptied, old, full, read-only, hung, rotted, renamed or mounted late; a stale address and a wrong MTU;
clocks that were a day off; members of etcd with old or empty disks; drains; a hung export folder; and another user's endless jobs.

**No answer was wrong, and no marker stood beside less or more than one table.** Nothing acknowledged was lost, except where etcd and the leader were lost together on purpose. These were found:

- A leader whose port for members was blocked called sound results lost for about 16 s before it gave way, and 8 of 25 downloads failed. `60753fc` mends that.
- Of three machines, one had a read-only disk while another had a stale address. Twelve jobs and a load failed with the disk's error within 12 s. [Recovery](../docs/recovery.md) allows that when no two machines can store.
- With 5,000 kept results, a node's death deposed one leader at a load of about 300. In a second run, at about 150, it deposed none. The cause was not found.
- Seven jobs in tight memory were refused for want of 1 to 3 MiB. `9fc7536` refuses the same seven.
- A stranger's flood took a job from 4.7 s to over 60 s. Its reproduction ran out of time and called that held; it is counted above as a bug.

Later commits were not checked in full. At `7cd2f79` only these were run: the blocked port, the reproductions for AVX2, a standby's `/metrics` and `verify --subgraph`, which all held,
and one more cluster, in which 23 faults and 1,786 jobs broke nothing.

At `09327ee`, 78 of the 84 reproductions held, and so did all 35 of earlier bugs. One more, with many kept results, held once the host was quiet. The other five are among
the [known issues](../README.md#known-issues). Random graphs and batches on fresh seeds, 4,563 jobs and 2,132 of the exact algorithms, found nothing.

"Held" means that these runs did not break it.

| | promise | verdict |
|---|---|---|
| P1 | BFS, components and k-core equal a single-machine reference exactly, on any number of nodes. | held |
| P2 | PageRank is within 1e-6 × max(rank, 1/n); betweenness and `lcc` within 1e-6 × max(value, 1); the other algorithms are exact. | held |
| P3 | Mirroring mode, groups, sharing, placement, memory and the kind of id change no answer. | held |
| P4 | No update is applied twice, and each source of a split job is added once. | held; no message was replayed |
| P5 | No kill, pause, cut or restart gives a wrong, partial or mixed-superstep result. | held |
| P6 | No job's answer, checkpoint or completion depends on who shares its pass. | **broken**, seen here: [crashes cost shared checkpoint](bugs/crashes-cost-shared-checkpoint.md). Answers and completion held |
| P7 | A job that uses others waits for them, equals the reference, and fails only if one of them does. | held |
| P8 | A bad job fails alone and names its mistake. No other job fails while two machines and enough memory remain. | **broken**, known and not tried here: [oom after sigkill blames job](bugs/oom-after-sigkill-blames-job.md). The runs held |
| P9 | An interrupted load gives the same snapshot as an undisturbed one. | held |
| P10 | `--top`, `--ids` and `--path-to` give rows of the same result, through faults too. | held |
| P11 | A job is `done` only when every part is fsynced on two machines, which `stored_on` names. | held |
| P12 | Acknowledged output survives the loss of any one machine, and the removal of its snapshot, unchanged. | **broken**, known and not tried here: [stop before mount hides data](bugs/stop-before-mount-hides-data.md). The runs held |
| P13 | `load` returns only when the snapshot is on two machines, and no job is done nor checkpoint counted before. | held, in that no fault cost a loaded snapshot; the order of events was not watched |
| P14 | Accepted batches, snapshots, endings and removals survive any change of leader and any restart. | **broken**, seen here: [etcd and leader lost together](bugs/etcd-and-leader-lost-together.md). Otherwise held |
| P15 | A deposed leader commits nothing and tells clients nothing that is not durable. | held |
| P16 | `under_replicated` is 0 only when every part has two copies, and returns to 0 unaided. | **broken**, known and not tried here: [most disks hang and count](bugs/most-disks-hang-and-count.md). The runs held |
| P17 | A node that returns with an old or empty disk is credited only with what it has, and serves nothing stale. | held |
| P18 | An etcd member with an old or empty disk catches up before it votes. The documents leave this to the operator. | **broken**, seen here: [etcd and leader lost together](bugs/etcd-and-leader-lost-together.md). The member votes; if the leader lives, nothing is lost |
| P19 | Two machines out at once lose nothing if either returns with its disk; unless they are partners, nothing is even unreadable. | held |
| P20 | A catalogue that is blank, old or restored deletes nothing unasked, and no id is used twice. | held |
| P21 | Rot is never served, and is repaired. A full disk or a failed fsync acknowledges nothing. | held; fsync failed only on read-only disks |
| P22 | When `drain --wait` returns, the node holds nothing that is needed. | held, in 3 drains |
| P23 | When both copies are gone Phantom says so, answers nothing from the rest, and allows a rerun. | **broken** at `91237a7` by the leader whose port is blocked; held at `7cd2f79` |
| P24 | Data of another version is opened, or refused untouched. | held, in 17 upgrades; newer data was not tried |
| P25 | A backup holds all that was acknowledged when it began, and a restore is atomic. | held, in 4 restores; none was interrupted |
| P26 | After a crash, pause or partition a job resumes from its last committed checkpoint, also in tight memory and with two machines away. | **broken**, seen here: [lost machine costs checkpoint](bugs/lost-machine-costs-checkpoint.md) |
| P27 | A lost checkpoint or piece is recomputed at once: nothing waits for data that can be made again. | not checked |
| P28 | With one machine dead, silent or cut off for good, jobs, loads, exports and downloads all complete with no operator. | held |
| P29 | When two nodes cannot reach each other, either way, one end sits out, work goes on, and it returns once the link does. | held |
| P30 | A leader that dies, pauses or loses etcd is replaced in seconds, and comes back as a standby. | held; but see the kept results above |
| P31 | Any one etcd member and all but one coordinator can be lost. Without a majority nothing is committed, and work goes on when it returns. | held |
| P32 | A silent node is evicted within 30 s. A shorter pause only delays, and restarts no load for ever. | held for pauses; evictions were not timed |
| P33 | A node that fails again and again is left out, so that the others finish. | held |
| P34 | A lost machine stops only the passes of its own group. | not checked |
| P35 | Kills and power cuts count against no job. One that crashes its nodes fails alone. | **broken**, known and not tried here: [oom after sigkill blames job](bugs/oom-after-sigkill-blames-job.md). The runs held |
| P36 | With one machine left jobs wait and say why, and go on when another returns. One that lacks memory or a shard waits 64 s for a node before it fails. | held for nodes that boot late; but see the read-only disk above. The 64 s were not timed |
| P37 | A batch that was submitted during its load survives the loss of a machine or the leader, and fails only if the load does. | held |
| P38 | A slow machine is named, stays `up` and is taken back. No sound one is blamed. | held |
| P39 | No fault and no input crashes or hangs a process. | **broken**, known and not tried here: [no reserve and no byte left](bugs/no-reserve-and-no-byte-left.md), [two hung mounts stall exports](bugs/two-hung-mounts-stall-exports.md). No process panicked or exited unasked in the runs |
| P40 | A new machine gets copies and work unasked. | not checked |
| P41 | Once a cluster has answered, a command rides out two minutes without a leader, and what it repeats takes effect once. The audit repeats commands itself. | **broken** at `91237a7` by the leader whose port is blocked; held at `7cd2f79` |
| P42 | A key runs its batch or load once, and is refused for any other. `rerun` is safe to repeat. | held for batches and reruns |
| P43 | `submit --wait` returns when all jobs have ended, with 0 only if all are done. | held |
| P44 | A download is whole or absent, writes `_SUCCESS` last, and leaves nothing stale under a job's name. | **broken**, known and not tried here: [late removal takes marker](bugs/late-removal-takes-marker.md). On a disk it held |
| P45 | `result` turns at once to the other copy when a holder is down, and goes on where it was. | held; not timed |
| P46 | An export's `_SUCCESS` means whole. It survives faults, can be repeated, and deletes nothing of the user's. | **broken**, known and not tried here: [late removal takes marker](bugs/late-removal-takes-marker.md). On a disk it held |
| P47 | An export writes each job as it ends, while other jobs still run. | held |
| P48 | `jobs` shows the checkpoint, each restart, and why a queued job waits. | held |
| P49 | A load can be seen and cancelled, and a cancelled job stays cancelled. | held for jobs; no load was cancelled |
| P50 | No user can take every slot, or all memory or the queue: others' jobs start beside endless ones. The audit allows five minutes. | **broken**, known and not tried here: [loads and exports never yield](bugs/loads-and-exports-never-yield.md), [pass that does not save holds on](bugs/pass-that-does-not-save-holds-on.md). Beside endless jobs it held |
| P51 | A light search in a small batch starts at once, ahead of the queue. | not checked |
| P52 | A job that waits for memory holds a reservation, and is not starved. | held beside endless jobs; see P50 |
| P53 | `--groups N` gives at most N groups. | held |
| P54 | No node passes `--memory`. The documents allow it "briefly". | held |
| P55 | A node has at most 3T + 8 threads. Its descriptors and files do not grow with the nights. | held for threads; growth was not checked |
| P56 | No request or flood of connections deposes a leader or evicts a node. Quotas and the limits on a request hold. | **broken**, seen here: [stranger slows supersteps](bugs/stranger-slows-supersteps.md). Also known: [long headers swell coordinator](bugs/long-headers-swell-coordinator.md) |
| P57 | A user reaches only their own jobs, and loads and exports only inside the allowed roots. A stranger reaches nothing. | held |
| P58 | TLS is on beyond loopback, a revoked token ends at once, and data folders are private. | held for tokens and folders; TLS was not checked |
| P59 | Partial mirroring takes less memory, buffers included, and less network than full mirroring. | not checked |
| P60 | It runs 3e9 vertices and 6e10 edges on 300 machines, and 1,000 small nodes. The README admits a tenth of that. | not checked |
| P61 | A snapshot has the ids and values that its files hold, from one version of each. A valid file loads, and a guess that could change answers is warned of. | **broken**, known and not tried here: [copies differ in the middle](bugs/copies-differ-in-the-middle.md), [long field of rows fails load](bugs/long-field-of-rows-fails-load.md). The earlier reproductions held |
| P62 | A command that could not do what it was asked exits non-zero and says why. | **broken** at `91237a7` by [no avx2 dies unexplained](bugs/no-avx2-dies-unexplained.md); held at `7cd2f79` |
| P63 | `estimate` gives a `--memory` that admits the job, and `verify` accepts a right answer. | **broken**, seen here: [estimate does not admit](bugs/estimate-does-not-admit.md) |
| P64 | A cluster that Python started runs until it is closed, and on Ray a process that dies is started again. The documented alerts can fire. | **broken**, seen here: [ray host never returns](bugs/ray-host-never-returns.md) |

## The check of `803a803d`

A second check, of `faf19f1`, was cut off before it was written up, and its record is lost. It found [two waits lose earlier table](bugs/two-waits-lose-earlier-table.md),
[rerun leaves dependant failed](bugs/rerun-leaves-dependant-failed.md) and [rerun during load and new leader](bugs/rerun-during-load-and-new-leader.md).

This third one used the same list and a release build, again with tools that are not in this repository, and was made by someone who wrote none of the code.
Every node was its own process, and answers were compared with SciPy's, igraph's and DuckDB's. It had six cores of a host whose load reached 270, so no time here is a measurement.

| what was run | how much |
|---|---|
| Four clusters of 6 to 8 nodes, 3 coordinators and 3 members of etcd, with TLS on. Each machine was a network namespace, and the nodes' disks were ext4 on loop devices. Every command's outcome was recorded | 179 faults of 48 kinds; 2,570 commands; 135 loads, 53 of them from S3; 2,404 jobs, of which 280 resumed from a checkpoint |
| Compared with the oracle there | 2,436 downloads, 716 later downloads, 684 tables exported to a disk and 43 to S3, and 467 queries of rows |
| Requests for another's jobs | 840, none of which succeeded |
| Cases aimed at single promises, on such clusters: divided checkpoints, suspended loads and exports, writes that etcd forgets, exact decimals, renamed snapshots, and the three bugs of the second check | 22, of which 5 showed a bug |
| Random graphs and batches: under 38 faults; across 10 upgrades; of the exact algorithms in tight memory | 469, 990 and 937 jobs |
| The reproductions of earlier bugs, which all held | 83 |

The faults were kills, pauses, cuts and power cuts; disks that were emptied, old, full, read-only, hung, rotted or mounted late; members of etcd with old or empty
disks, with and without the leader's death; drains; and another user's endless jobs. The S3 server was a small stand-in that checks no signature.
The cases for forgotten writes, decimals and the two reruns were seen to fail on `faf19f1`. Five reproductions were too large to run, among them that with many kept results, and of the 35 of still earlier bugs only three were run.

**No answer was wrong.** The three bugs of the second check did not show. Three others were found:

- A load that was stopped while S3 was slow held up every later job on its nodes. `eb28aeaf` mends that, and both of its cases held at `62c7ba09`.
- When etcd forgot 6 MB of batches and the leader died too, the nodes could not give them back. The coordinators stopped, and deleted nothing. At `2d7d1cba` that case held, and one of 40 MB did not: [tail too short](bugs/tail-too-short.md) was open at this check, and has since been mended.
- Betweenness started again from superstep 0 when its nodes returned with the memory for one of its 16 lanes. `a8a5d1fd` mends that, and the case held at `ca6d5ab6`.

Later commits were not checked in full. At `62c7ba09` one more cluster had 24 faults and 471 jobs, whose answers were right. In it two machines of four lost power for under a second,
while the rest had every shard, and five jobs started again from superstep 0 at once. Both copies of their checkpoints seem to have been on those two. P27 asks for that, and P26 as worded forbids it.
At `ca6d5ab6` the cases for forgotten writes and for the tightest memory held again, and so did 92 jobs in tight memory under 8 faults.

The verdicts are for `803a803d`. "Held" means that these runs did not break it.

| | promise | verdict |
|---|---|---|
| P1 | BFS, components and k-core equal a single-machine reference exactly, on any number of nodes. | held |
| P2 | PageRank is within 1e-6 × max(rank, 1/n); betweenness and `lcc` within 1e-6 × max(value, 1); the other algorithms are exact. | held |
| P3 | Mirroring mode, groups, sharing, placement, memory and the kind of id change no answer. | held |
| P4 | No update is applied twice, and each source of a split job is added once. | held; no message was replayed |
| P5 | No kill, pause, cut or restart gives a wrong, partial or mixed-superstep result. | held |
| P6 | No job's answer, checkpoint or completion depends on who shares its pass. | held, beside an endless, a cancelled and a failing job, and through ten crashes |
| P7 | A job that uses others waits for them, equals the reference, and fails only if one of them does. | held |
| P8 | A bad job fails alone and names its mistake. No other job fails while two machines and enough memory remain. | held |
| P9 | An interrupted load gives the same snapshot as an undisturbed one. | held |
| P10 | `--top`, `--ids` and `--path-to` give rows of the same result, through faults too. | held |
| P11 | A job is `done` only when every part is fsynced on two machines, which `stored_on` names. | held. Of 285 parts that were asked of the nodes, two machines had 278, and for the rest a machine was sick, silent or lately emptied |
| P12 | Acknowledged output survives the loss of any one machine, and the removal of its snapshot, unchanged. | **broken**, as was known: [unannounced mount hides data](bugs/unannounced-mount-hides-data.md). The result was back once the mounts were gone. Otherwise held |
| P13 | `load` returns only when the snapshot is on two machines, and no job is done nor checkpoint counted before. | held, in that no fault cost a loaded snapshot; the order of events was not watched |
| P14 | Accepted batches, snapshots, endings and removals survive any change of leader and any restart. | **broken**: [tail too short](bugs/tail-too-short.md). It held in 17 trials with fewer writes to forget |
| P15 | A deposed leader commits nothing and tells clients nothing that is not durable. | held |
| P16 | `under_replicated` is 0 only when every part has two copies, and returns to 0 unaided. | held |
| P17 | A node that returns with an old or empty disk is credited only with what it has, and serves nothing stale. | held |
| P18 | An etcd member with an old or empty disk catches up before it votes. The documents leave this to the operator. | **broken** as worded: the member votes, and etcd forgets writes. The nodes gave those back, except as under P14 |
| P19 | Two machines out at once lose nothing if either returns with its disk; unless they are partners, nothing is even unreadable. | held. With four machines, results were unreadable twice while two were away, and were whole afterwards |
| P20 | A catalogue that is blank, old or restored deletes nothing unasked, and no id is used twice. | held |
| P21 | Rot is never served, and is repaired. A full disk or a failed fsync acknowledges nothing. | held, with 64 flipped bits; fsync failed only on full and read-only disks |
| P22 | When `drain --wait` returns, the node holds nothing that is needed. | held, in 2 drains of a machine whose disk was then emptied |
| P23 | When both copies are gone Phantom says so, answers nothing from the rest, and allows a rerun. | held |
| P24 | Data of another version is opened, or refused untouched. | held, in 10 upgrades from `9fc7536` and `faf19f1`, and for packs of an unknown format |
| P25 | A backup holds all that was acknowledged when it began, and a restore is atomic. | held, in one whole restore into etcd and six that were killed, of which none is known to have begun writing |
| P26 | After a crash, pause or partition a job resumes from its last committed checkpoint, also in tight memory and with two machines away. | **broken** if the nodes return with the memory for only one lane of a wide checkpoint. See also the two machines above. It held when machines were lost in tight memory |
| P27 | A lost checkpoint or piece is recomputed at once: nothing waits for data that can be made again. | held, for a checkpoint and for the pieces of two jobs |
| P28 | With one machine dead, silent or cut off for good, jobs, loads, exports and downloads all complete with no operator. | held |
| P29 | When two nodes cannot reach each other, either way, one end sits out, work goes on, and it returns once the link does. | held |
| P30 | A leader that dies, pauses or loses etcd is replaced in seconds, and comes back as a standby. | held, in 5 s |
| P31 | Any one etcd member and all but one coordinator can be lost. Without a majority nothing is committed, and work goes on when it returns. | held |
| P32 | A silent node is evicted within 30 s. A shorter pause only delays, and restarts no load for ever. | held; an eviction took 8 s |
| P33 | A node that fails again and again is left out, so that the others finish. | held |
| P34 | A lost machine stops only the passes of its own group. | held, in one trial with two groups |
| P35 | Kills and power cuts count against no job. One that crashes its nodes fails alone. | held for kills, power cuts and crashes by signal; no job that itself crashes its nodes was run |
| P36 | With one machine left jobs wait and say why, and go on when another returns. One that lacks memory or a shard waits 64 s for a node before it fails. | held for one machine left and for nodes that boot late; the 64 s were not timed |
| P37 | A batch that was submitted during its load survives the loss of a machine or the leader, and fails only if the load does. | held |
| P38 | A slow machine is named, stays `up` and is taken back. No sound one is blamed. | held |
| P39 | No fault and no input crashes or hangs a process. | **broken**, as was known: [two hung mounts stall exports](bugs/two-hung-mounts-stall-exports.md). See P50 too. No process panicked |
| P40 | A new machine gets copies and work unasked. | held, in one trial |
| P41 | Once a cluster has answered, a command rides out two minutes without a leader, and what it repeats takes effect once. The audit repeats commands itself. | held; no cluster was without a leader for the full two minutes |
| P42 | A key runs its batch or load once, and is refused for any other. `rerun` is safe to repeat. | held |
| P43 | `submit --wait` returns when all jobs have ended, with 0 only if all are done. | held |
| P44 | A download is whole or absent, writes `_SUCCESS` last, and leaves nothing stale under a job's name. | held |
| P45 | `result` turns at once to the other copy when a holder is down, and goes on where it was. | held, in under a second; a download that was already under way was not watched |
| P46 | An export's `_SUCCESS` means whole. It survives faults, can be repeated, and deletes nothing of the user's. | held, on a disk and in S3 |
| P47 | An export writes each job as it ends, while other jobs still run. | held, in one trial |
| P48 | `jobs` shows the checkpoint, each restart, and why a queued job waits. | held |
| P49 | A load can be seen and cancelled, and a cancelled job stays cancelled. | held |
| P50 | No user can take every slot, or all memory or the queue: others' jobs start beside endless ones. The audit allows five minutes. | **broken**: [stopped load stalls jobs](bugs/stopped-load-stalls-jobs.md). Beside endless jobs it held. The known [turns that no minute holds](bugs/turns-that-no-minute-holds.md) was not tried |
| P51 | A light search in a small batch starts at once, ahead of the queue. | held, in 0.3 s ahead of 83 queued jobs |
| P52 | A job that waits for memory holds a reservation, and is not starved. | held beside endless jobs; see P50 |
| P53 | `--groups N` gives at most N groups. | held |
| P54 | No node passes `--memory`. The documents allow it "briefly". | held |
| P55 | A node has at most 3T + 8 threads. Its descriptors and files do not grow with the nights. | held, with the 4 threads that [limits](../docs/limits.md#threads) adds for S3; descriptors and files were level from night 5 to night 30 |
| P56 | No request or flood of connections deposes a leader or evicts a node. Quotas and the limits on a request hold. | held. Crafted headers took 71 MiB of the leader in one load, and its peak had grown by 140 MiB after two |
| P57 | A user reaches only their own jobs, and loads and exports only inside the allowed roots. A stranger reaches nothing. | held |
| P58 | TLS is on beyond loopback, a revoked token ends at once, and data folders are private. | held |
| P59 | Partial mirroring takes less memory, buffers included, and less network than full mirroring. | held, on 8 nodes and 1e7 edges: 29% fewer bytes on the links, but under 2% less memory |
| P60 | It runs 3e9 vertices and 6e10 edges on 300 machines, and 1,000 small nodes. The README admits a tenth of that. | not checked. The most were 64 nodes, on a small graph |
| P61 | A snapshot has the ids and values that its files hold, from one version of each. A valid file loads, and a guess that could change answers is warned of. | held |
| P62 | A command that could not do what it was asked exits non-zero and says why. | held |
| P63 | `estimate` gives a `--memory` that admits the job, and `verify` accepts a right answer. | held, for 20 jobs of all algorithms but `scc`, and on a graph without hubs |
| P64 | A cluster that Python started runs until it is closed, and on Ray a process that dies is started again. The documented alerts can fire. | held; of the alerts, only a standby's `phantom_leader` was read |

## The check of `bac17277`

The same list was checked at `9338a301` and again at `0cb29c9d`, with about 335 faults and 2,700 jobs each. No answer was wrong. Those two runs found
[leader without nodes forks catalogue](bugs/leader-without-nodes-forks-catalogue.md), [S3 outage fails export](bugs/s3-outage-fails-export.md),
[full disks fail jobs in seconds](bugs/full-disks-fail-jobs-in-seconds.md) and [short S3 outage fails load](bugs/short-s3-outage-fails-load.md), and confirmed
[one machine attests old catalogue](bugs/one-machine-attests-old-catalogue.md). At `0cb29c9d` a reproduction once counted an evicted node, on a host with a load of 186. Its logs were not kept, and the cause was not found.

This check came after those were mended. It used a release build, and was made by someone who wrote none of the code. Every node was its own process, and answers were compared
with SciPy's, igraph's and DuckDB's. It had 16 cores of a host whose load passed 150, so no time here is a measurement.

| what was run | how much |
|---|---|
| Clusters whose machines were network namespaces, with ext4 on loop devices. Most had 3 coordinators and 3 members of etcd, and 71 had TLS on. Every command's outcome was recorded | 75 clusters; 372 faults; 8,495 commands; 226 loads; 3,008 jobs, of which 324 resumed from a checkpoint |
| Of those, four under random faults, and the rest aimed at single promises and at the latest mends | 136 of the faults and 2,511 of the jobs were in the four |
| Compared with the oracle there | 3,174 downloads, 888 later downloads, 661 tables exported to a disk and 306 to S3, and 485 queries of rows |
| Times that etcd forgot writes; requests that S3 answered with an error | 83; 7,509 |
| Requests for another's jobs | 274, none of which succeeded |
| Random graphs and batches: under 30 faults; across 2 upgrades; of the exact algorithms in tight memory | 292, 60 and 368 jobs |
| The reproductions of earlier bugs, which all held | 116 |

The faults were those of the check before, and also nodes that booted late, empty or stale after etcd had forgotten, and an S3 that was silent, was busy, or reported errors for writes that it had made.
The S3 server was a small stand-in that checks no signature. Three reproductions were too large to run.

**No answer was wrong, and no process panicked.** The cases of the mended bugs held. All six known issues showed, and these were found:

- A valid file with many long ids cannot be loaded. With 3e6 edges between distinct ids of 121 bytes, a node of 16 GiB refuses it and says to raise `--memory`, which changes nothing: a load gets at most 1 GiB and 256 bytes a row.
  Four nodes loaded that file, and one node loaded 6e6 edges with ids of 65 bytes. `9fc7536` has the same fault.
- One machine of four that stayed cut from S3 alone failed a load after 129 s, although the others could have read its share.
- [Only witness is away](bugs/only-witness-is-away.md) needs no old disk on four machines. Two were down for a batch that etcd forgot, and booted 40 s before the others. Its job's id was given out again, and the coordinators stopped when the others came.

The verdicts are for `bac17277`. "Held" means that these runs did not break it.

| | promise | verdict |
|---|---|---|
| P1 | BFS, components and k-core equal a single-machine reference exactly, on any number of nodes. | held, in 3,409 tables, on up to 64 nodes |
| P2 | PageRank is within 1e-6 × max(rank, 1/n); betweenness and `lcc` within 1e-6 × max(value, 1); the other algorithms are exact. | held, in 1,620 tables |
| P3 | Mirroring mode, groups, sharing, placement, memory and the kind of id change no answer. | held |
| P4 | No update is applied twice, and each source of a split job is added once. | held, for 49 split and 511 restarted jobs; no message was replayed |
| P5 | No kill, pause, cut or restart gives a wrong, partial or mixed-superstep result. | held |
| P6 | No job's answer, checkpoint or completion depends on who shares its pass. | held, beside endless, cancelled and failing jobs |
| P7 | A job that uses others waits for them, equals the reference, and fails only if one of them does. | held, for 165 jobs |
| P8 | A bad job fails alone and names its mistake. No other job fails while two machines and enough memory remain. | held, also when two or all of three disks were full for 12 to 18 s |
| P9 | An interrupted load gives the same snapshot as an undisturbed one. | held |
| P10 | `--top`, `--ids` and `--path-to` give rows of the same result, through faults too. | held |
| P11 | A job is `done` only when every part is fsynced on two machines, which `stored_on` names. | held: two machines gave the parts that were asked of the nodes, also after a power cut and before any leader |
| P12 | Acknowledged output survives the loss of any one machine, and the removal of its snapshot, unchanged. | **broken**, as was known: [unannounced mount hides data](bugs/unannounced-mount-hides-data.md). The result was back once the mounts were gone. Otherwise held |
| P13 | `load` returns only when the snapshot is on two machines, and no job is done nor checkpoint counted before. | held, with all power cut as `load` returned or a job was done, and one machine left off; the order of events was not watched |
| P14 | Accepted batches, snapshots, endings and removals survive any change of leader and any restart. | **broken**, as was known: [only witness is away](bugs/only-witness-is-away.md), with an old disk on three machines and with none on four. Otherwise held, with up to 180 MB of batches or 36 leaders forgotten |
| P15 | A deposed leader commits nothing and tells clients nothing that is not durable. | **broken**, as was known: [old catalogue is listed](bugs/old-catalogue-is-listed.md), with etcd and without. See P14 too. No deposed leader accepted anything |
| P16 | `under_replicated` is 0 only when every part has two copies, and returns to 0 unaided. | held |
| P17 | A node that returns with an old or empty disk is credited only with what it has, and serves nothing stale. | held |
| P18 | An etcd member with an old or empty disk catches up before it votes. The documents leave this to the operator. | **broken** as worded: the member votes, and etcd forgets writes. The nodes gave those back, except as under P14 |
| P19 | Two machines out at once lose nothing if either returns with its disk; unless they are partners, nothing is even unreadable. | held |
| P20 | A catalogue that is blank, old or restored deletes nothing unasked, and no id is used twice. | **broken**, as was known: in [only witness is away](bugs/only-witness-is-away.md) a job's id was given out twice. No blank, old or restored catalogue deleted anything |
| P21 | Rot is never served, and is repaired. A full disk or a failed fsync acknowledges nothing. | held, with 81 flipped bits; fsync failed only on full and read-only disks |
| P22 | When `drain --wait` returns, the node holds nothing that is needed. | held, in 3 drains |
| P23 | When both copies are gone Phantom says so, answers nothing from the rest, and allows a rerun. | held |
| P24 | Data of another version is opened, or refused untouched. | held, for six fixtures and 2 upgrades from `9fc7536`, and for packs of an unknown format |
| P25 | A backup holds all that was acknowledged when it began, and a restore is atomic. | held, with three restores killed after 1 to 21 writes, all of which left the catalogue as it was |
| P26 | After a crash, pause or partition a job resumes from its last committed checkpoint, also in tight memory and with two machines away. | held, in 581 resumes, for four algorithms in the least memory, and with two machines away. Two that had both copies of a checkpoint were away only where they had those of a shard too |
| P27 | A lost checkpoint or piece is recomputed at once: nothing waits for data that can be made again. | held, for checkpoints; no lost piece is known to have been met |
| P28 | With one machine dead, silent or cut off for good, jobs, loads, exports and downloads all complete with no operator. | **broken** by a machine that stays cut from S3 alone, which fails a load: [node cut from S3 for good](bugs/node-cut-from-s3-for-good.md). It held for machines that were dead, silent or cut off from all others |
| P29 | When two nodes cannot reach each other, either way, one end sits out, work goes on, and it returns once the link does. | held |
| P30 | A leader that dies, pauses or loses etcd is replaced in seconds, and comes back as a standby. | held, in 4 to 5 s |
| P31 | Any one etcd member and all but one coordinator can be lost. Without a majority nothing is committed, and work goes on when it returns. | held |
| P32 | A silent node is evicted within 30 s. A shorter pause only delays, and restarts no load for ever. | held; an eviction took up to 8 s |
| P33 | A node that fails again and again is left out, so that the others finish. | held |
| P34 | A lost machine stops only the passes of its own group. | held, in one trial with two groups |
| P35 | Kills and power cuts count against no job. One that crashes its nodes fails alone. | held; the crashes were signals from outside, not a job's own |
| P36 | With one machine left jobs wait and say why, and go on when another returns. One that lacks memory or a shard waits 64 s for a node before it fails. | held; jobs waited 75 s on one machine, and one without a shard failed after 64 s. The wait for memory was not timed |
| P37 | A batch that was submitted during its load survives the loss of a machine or the leader, and fails only if the load does. | held, for 106 batches |
| P38 | A slow machine is named, stays `up` and is taken back. No sound one is blamed. | held, for a processor that stutters and a disk that hangs; no slow link was tried |
| P39 | No fault and no input crashes or hangs a process. | **broken**, as was known: [two hung mounts stall exports](bugs/two-hung-mounts-stall-exports.md), which now takes three on nodes of one thread. No process panicked, and coordinators exited only when the catalogue had gone back |
| P40 | A new machine gets copies and work unasked. | held, in one trial |
| P41 | Once a cluster has answered, a command rides out two minutes without a leader, and what it repeats takes effect once. The audit repeats commands itself. | held, through 105 s without a leader |
| P42 | A key runs its batch or load once, and is refused for any other. `rerun` is safe to repeat. | held |
| P43 | `submit --wait` returns when all jobs have ended, with 0 only if all are done. | held |
| P44 | A download is whole or absent, writes `_SUCCESS` last, and leaves nothing stale under a job's name. | held |
| P45 | `result` turns at once to the other copy when a holder is down, and goes on where it was. | held, also with a holder killed or paused under a download; whether bytes were fetched twice was not measured |
| P46 | An export's `_SUCCESS` means whole. It survives faults, can be repeated, and deletes nothing of the user's. | held, on a disk and through outages of S3. Exports that hung as under P39 were whole afterwards |
| P47 | An export writes each job as it ends, while other jobs still run. | held, in one trial |
| P48 | `jobs` shows the checkpoint, each restart, and why a queued job waits. | held |
| P49 | A load can be seen and cancelled, and a cancelled job stays cancelled. | held |
| P50 | No user can take every slot, or all memory or the queue: others' jobs start beside endless ones. The audit allows five minutes. | held within five minutes, beside endless jobs and hung loads. The documents' minute is **broken**, as was known: [turns that no minute holds](bugs/turns-that-no-minute-holds.md). The last of 100 users had a turn after 115 s |
| P51 | A light search in a small batch starts at once, ahead of the queue. | held, in 1.4 s ahead of 86 queued jobs |
| P52 | A job that waits for memory holds a reservation, and is not starved. | held: nobody starved. See P50 for the minute |
| P53 | `--groups N` gives at most N groups. | held |
| P54 | No node passes `--memory`. The documents allow it "briefly". | **broken**, as was known: [one blob outgrows idle node](bugs/one-blob-outgrows-idle-node.md), with 36 MiB of 24. Otherwise the highest peak was 97% of the limit |
| P55 | A node has at most 3T + 8 threads. Its descriptors and files do not grow with the nights. | held, with the 4 threads that [limits](../docs/limits.md#threads) adds for S3; descriptors and files were level from night 4 to night 20 |
| P56 | No request or flood of connections deposes a leader or evicts a node. Quotas and the limits on a request hold. | held |
| P57 | A user reaches only their own jobs, and loads and exports only inside the allowed roots. A stranger reaches nothing. | held |
| P58 | TLS is on beyond loopback, a revoked token ends at once, and data folders are private. | held |
| P59 | Partial mirroring takes less memory, buffers included, and less network than full mirroring. | held, for PageRank on 8 nodes and 1e7 edges: 29% fewer bytes on the links, and 5% less memory |
| P60 | It runs 3e9 vertices and 6e10 edges on 300 machines, and 1,000 small nodes. The README admits a tenth of that. | not checked. The most were 64 nodes, on a small graph |
| P61 | A snapshot has the ids and values that its files hold, from one version of each. A valid file loads, and a guess that could change answers is warned of. | **broken** by a valid file with many long ids, as above, and mended in `87f49ce2`, where that file loads: [long ids load in no memory](bugs/long-ids-load-in-no-memory.md). No snapshot was wrong, and a busy S3 hid no Delta log |
| P62 | A command that could not do what it was asked exits non-zero and says why. | held, but the refusal under P61 gave a remedy that did not help. It helps since `87f49ce2`: [long ids load in no memory](bugs/long-ids-load-in-no-memory.md) |
| P63 | `estimate` gives a `--memory` that admits the job, and `verify` accepts a right answer. | held, for four algorithms in the least memory, and by the reproductions |
| P64 | A cluster that Python started runs until it is closed, and on Ray a process that dies is started again. The documented alerts can fire. | held: Python and Ray by their reproductions only, and six alerts fired |

**The check was repeated at `87f49ce2`**, which mends the load of long ids, with another seed: 68 clusters, 347 faults, 8,470 commands, 220 loads and 2,858 jobs, of which 255 resumed
from a checkpoint. It compared 3,023 downloads, 940 later downloads, 867 exported tables and 455 queries of rows, and etcd forgot writes 79 times. No answer was wrong, no process panicked, and the highest
peak was 93% of `--memory`. Of 116 reproductions 115 held. The other, and the case of hung exports (P39), missed their moment and say nothing. The cases of a machine that stays cut from S3 (P28),
of two that boot first (P14, P20) and of a blob that outgrows its node (P54) were not repeated. The other four known issues showed again. Apart from P61 and P62, the verdicts differ in one case:
**P8 and P26 were broken with [no memory to spare](bugs/rebuilt-layout-leaves-no-room.md).** A betweenness job had resumed in 65 MiB, the least that admitted it. After the leader and then a node were killed and came back, it failed, saying that it
needed 66 MiB. The new leader had built the layout again, but the cause was not established, and the case was not run again. The two runs of it before had 3 MiB to spare, and held. `estimate` gave 133 MiB for this job.

## The check of `e2cd9a19`

The same list was checked at `bd6c5044` and again at `750db95d`, with about 600 faults and 6,300 jobs each, and in part at `007a5367`. No job's answer was wrong. The first run lost confirmed data in two ways:
[repeated `rm` deletes new snapshot](bugs/repeated-rm-deletes-new-snapshot.md) and [bad read deletes last copy](bugs/bad-read-deletes-last-copy.md).
It also found [S3 passing errors fail commands](bugs/s3-passing-errors-fail-commands.md), [forgotten token is called wrong](bugs/forgotten-token-is-called-wrong.md),
[export never starts in small nodes](bugs/export-never-starts-in-small-nodes.md), [leader cut from input](bugs/leader-cut-from-input.md),
and further cases of [node cut from S3 for good](bugs/node-cut-from-s3-for-good.md) and [one blob outgrows idle node](bugs/one-blob-outgrows-idle-node.md).
The second found [no descriptors fail export](bugs/no-descriptors-fail-export.md) and [hung mounts add threads](bugs/hung-mounts-add-threads.md). In both of those runs, two damaged inputs
lost rows in silence: [empty gzip part loads](bugs/empty-gzip-part-loads.md) and [joined Parquet drops rows](bugs/joined-parquet-drops-rows.md).
The third was stopped when a shard was lost in [stray pack replaces sound copy](bugs/stray-pack-replaces-sound-copy.md). It also saw [smallest node passes limit](bugs/smallest-node-passes-limit.md).

This check came after the mends, and had the third's seed. It used a release build, and was made by someone who wrote none of the code. Every node was its own process, and answers were compared
with SciPy's, igraph's and DuckDB's. It had 20 cores of a host whose load passed 170, so no time here is a measurement.

| what was run | how much |
|---|---|
| Clusters whose machines were network namespaces, with ext4 on loop devices. Every command's outcome was recorded | 58 clusters; 665 faults; 14,929 commands; 875 loads; 11,668 jobs, of which 463 resumed from a checkpoint |
| Of those, six under random faults, and the rest aimed at single promises and at the latest mends | 381 of the faults and 10,856 of the jobs were in the six |
| Compared with the oracle there | 12,313 downloads, 3,004 later downloads, 4,454 exported tables, 520 that a reader saw during races, and 1,389 queries of rows |
| Times that etcd's forgotten writes were given back; packs that were harmed; odd answers of S3 | 70; 166; 2,013 |
| Mistakes that were planted in tables, all of which the comparison saw | 6 |
| Random graphs and batches: under 121 faults; on large graphs; across 26 upgrades from `9fc7536`; of the exact algorithms, some in tight memory | 1,774, 981, 1,949 and 2,595 jobs |
| The reproductions of earlier bugs, which all held | 118 |

The faults were kills, pauses, cuts, power cuts and empty or old disks, and also requests that arrived late or twice, disks that were swapped, cloned or half old, calls on files that failed or flipped bits, and mounts that hung on one machine.
The S3 server was a small stand-in. No message between nodes was replayed, and no cluster with etcd had TLS on. Two reproductions were not run: one needs a quiet host, and the other a catalogue of over 4 GiB.

**No answer was wrong, no confirmed output was lost, and no process panicked.** The stray pack was met again, and the node kept the sound copy. Four of the ten known issues showed. The other six count as broken all the same:
five were not run, and the smallest nodes stayed within their limit. These cases failed too, and are now [a known issue](bugs/hung-mount-costs-minutes.md):

- While a shared folder hung on one machine of three, an export had no answer in the case's 360 s. It had waited 50 s behind a load that hung there too. At `750db95d` the export had started first, and took 300 s.
  The case was run once more, with the load ahead and twice the time, to tell a delay from a hang. The export then ended by itself after 371 s, which is more than the five minutes that the mend of
  [node cut from S3 for good](bugs/node-cut-from-s3-for-good.md) is said to cost.
- While six loads hung on their mounts, a sound load had no answer in the case's 100 s. At `750db95d` it ended after 311 s when it was given the time. That is a cost of the mend of
  [two hung mounts stall exports](bugs/two-hung-mounts-stall-exports.md): each load that is ahead in line is given a minute.

The verdicts are for `e2cd9a19`. "Held" means that these runs did not break it.

| | promise | verdict |
|---|---|---|
| P1 | BFS, components and k-core equal a single-machine reference exactly, on any number of nodes. | held, in 12,909 tables, on up to 40 nodes |
| P2 | PageRank is within 1e-6 × max(rank, 1/n); betweenness and `lcc` within 1e-6 × max(value, 1); the other algorithms are exact. | held, in 6,856 tables |
| P3 | Mirroring mode, groups, sharing, placement, memory and the kind of id change no answer. | held |
| P4 | No update is applied twice, and each source of a split job is added once. | held, for 95 split and 904 restarted jobs; no message between nodes was replayed |
| P5 | No kill, pause, cut or restart gives a wrong, partial or mixed-superstep result. | held |
| P6 | No job's answer, checkpoint or completion depends on who shares its pass. | held, beside endless, cancelled and failing jobs |
| P7 | A job that uses others waits for them, equals the reference, and fails only if one of them does. | held, for 609 jobs |
| P8 | A bad job fails alone and names its mistake. No other job fails while two machines and enough memory remain. | held, also for two algorithms in the least memory that admitted them, through a failover and a lost machine |
| P9 | An interrupted load gives the same snapshot as an undisturbed one. | held |
| P10 | `--top`, `--ids` and `--path-to` give rows of the same result, through faults too. | held, in 1,389 queries |
| P11 | A job is `done` only when every part is fsynced on two machines, which `stored_on` names. | held: two machines gave each of the 960 blobs that were asked of the nodes, and results outlived a power cut and an emptied machine |
| P12 | Acknowledged output survives the loss of any one machine, and the removal of its snapshot, unchanged. | **broken**, as is known: [unannounced mount hides data](bugs/unannounced-mount-hides-data.md), which was not run. Otherwise held, also when reads of the last copy were wrong and beside a damaged duplicate of a pack |
| P13 | `load` returns only when the snapshot is on two machines, and no job is done nor checkpoint counted before. | held, with all power cut as `load` returned, and one machine emptied; the order of events was not watched |
| P14 | Accepted batches, snapshots, endings and removals survive any change of leader and any restart. | **broken**, as is known: [only witness is away](bugs/only-witness-is-away.md), which showed. In [late try outlives receipt](bugs/late-try-outlives-receipt.md), which was not run, a removed batch comes back. Otherwise held |
| P15 | A deposed leader commits nothing and tells clients nothing that is not durable. | **broken**, as is known: [old catalogue is listed](bugs/old-catalogue-is-listed.md), which showed with 2 jobs of 6. No deposed leader accepted anything |
| P16 | `under_replicated` is 0 only when every part has two copies, and returns to 0 unaided. | held |
| P17 | A node that returns with an old or empty disk is credited only with what it has, and serves nothing stale. | held, also for disks that were swapped, cloned or half old |
| P18 | An etcd member with an old or empty disk catches up before it votes. The documents leave this to the operator. | **broken** as worded, as is known: the member votes, and etcd forgets writes. The nodes gave those back, except in [only witness is away](bugs/only-witness-is-away.md) |
| P19 | Two machines out at once lose nothing if either returns with its disk; unless they are partners, nothing is even unreadable. | held, with partners out and one back first; see P14 for writes that etcd forgets meanwhile |
| P20 | A catalogue that is blank, old or restored deletes nothing unasked, and no id is used twice. | **broken**, as is known: in [only witness is away](bugs/only-witness-is-away.md) a job's id was given out twice. No blank, old or restored catalogue deleted anything |
| P21 | Rot is never served, and is repaired. A full disk or a failed fsync acknowledges nothing. | held, with 166 harmed packs, 1,315 calls with a flipped bit, and fsyncs that failed |
| P22 | When `drain --wait` returns, the node holds nothing that is needed. | held, in 34 drains |
| P23 | When both copies are gone Phantom says so, answers nothing from the rest, and allows a rerun. | held |
| P24 | Data of another version is opened, or refused untouched. | held, for 26 upgrades from `9fc7536` and one through `bd6c5044`; `9fc7536` refused this build's data and harmed nothing |
| P25 | A backup holds all that was acknowledged when it began, and a restore is atomic. | held, also for restores that were killed |
| P26 | After a crash, pause or partition a job resumes from its last committed checkpoint, also in tight memory and with two machines away. | held, in 892 resumes, for two algorithms in the least memory, and with two machines away |
| P27 | A lost checkpoint or piece is recomputed at once: nothing waits for data that can be made again. | held, for a checkpoint in one trial; no lost piece is known to have been met |
| P28 | With one machine dead, silent or cut off for good, jobs, loads, exports and downloads all complete with no operator. | **broken** by the case's limit: an export had no answer in 360 s beside a mount that hung on one machine, as above. So it is, as is known, by [leader cut from input](bugs/leader-cut-from-input.md), which was run only with a standby, and held there. It held for machines that were dead, silent, or cut off from all others or from S3 |
| P29 | When two nodes cannot reach each other, either way, one end sits out, work goes on, and it returns once the link does. | held |
| P30 | A leader that dies, pauses or loses etcd is replaced in seconds, and comes back as a standby. | held, in 4 to 5 s |
| P31 | Any one etcd member and all but one coordinator can be lost. Without a majority nothing is committed, and work goes on when it returns. | held |
| P32 | A silent node is evicted within 30 s. A shorter pause only delays, and restarts no load for ever. | held; an eviction took up to 8 s |
| P33 | A node that fails again and again is left out, so that the others finish. | held |
| P34 | A lost machine stops only the passes of its own group. | held, in one trial with two groups |
| P35 | Kills and power cuts count against no job. One that crashes its nodes fails alone. | held for kills and power cuts; no job crashed its nodes |
| P36 | With one machine left jobs wait and say why, and go on when another returns. One that lacks memory or a shard waits 64 s for a node before it fails. | held; jobs waited 75 s on one machine. The 64 s were not timed |
| P37 | A batch that was submitted during its load survives the loss of a machine or the leader, and fails only if the load does. | held, for 423 batches |
| P38 | A slow machine is named, stays `up` and is taken back. No sound one is blamed. | held, for a processor that stutters and a slow link |
| P39 | No fault and no input crashes or hangs a process. | **broken** by the case's limit: a sound load behind six that hung had no answer in 100 s, as above. No process panicked |
| P40 | A new machine gets copies and work unasked. | held, in one trial |
| P41 | Once a cluster has answered, a command rides out two minutes without a leader, and what it repeats takes effect once. The audit repeats commands itself. | **broken**, as is known: [late try outlives receipt](bugs/late-try-outlives-receipt.md), which was not run. Otherwise held, for lost replies, for late requests of seven kinds and through about 90 s without a leader |
| P42 | A key runs its batch or load once, and is refused for any other. `rerun` is safe to repeat. | **broken**, as is known: in [late try outlives receipt](bugs/late-try-outlives-receipt.md), which was not run, a removed batch runs once more. Otherwise held |
| P43 | `submit --wait` returns when all jobs have ended, with 0 only if all are done. | held |
| P44 | A download is whole or absent, writes `_SUCCESS` last, and leaves nothing stale under a job's name. | held, also in races for one folder and on a destination that was full or failed to fsync |
| P45 | `result` turns at once to the other copy when a holder is down, and goes on where it was. | held, also with a holder killed or paused under a download; whether bytes were fetched twice was not measured |
| P46 | An export's `_SUCCESS` means whole. It survives faults, can be repeated, and deletes nothing of the user's. | **broken**, as is known, only in that an export fails in [leader cut from input](bugs/leader-cut-from-input.md), which was not run. See P28 too. Every `_SUCCESS` meant whole, and no file of a user's was deleted |
| P47 | An export writes each job as it ends, while other jobs still run. | held, in one trial |
| P48 | `jobs` shows the checkpoint, each restart, and why a queued job waits. | held |
| P49 | A load can be seen and cancelled, and a cancelled job stays cancelled. | held |
| P50 | No user can take every slot, or all memory or the queue: others' jobs start beside endless ones. The audit allows five minutes. | held within five minutes. The documents' minute is **broken**, as is known: in [turns that no minute holds](bugs/turns-that-no-minute-holds.md) the last of 40 users had a turn after 90 s, and [overdue passes delay first turn](bugs/overdue-passes-delay-first-turn.md) was not run |
| P51 | A light search in a small batch starts at once, ahead of the queue. | held, in one trial beside 39 queued jobs |
| P52 | A job that waits for memory holds a reservation, and is not starved. | held: nobody starved. See P50 for the minute |
| P53 | `--groups N` gives at most N groups. | held, in one trial |
| P54 | No node passes `--memory`. The documents allow it "briefly". | **broken**, as is known: [smallest node passes limit](bugs/smallest-node-passes-limit.md), with 24.1 MiB of 24 at `007a5367`. It did not show this time, when the highest peak was 98% of the limit |
| P55 | A node has at most 3T + 8 threads. Its descriptors and files do not grow with the nights. | **broken**, as is known: [hung mounts add threads](bugs/hung-mounts-add-threads.md). Beside seven, each node passed its 11. Descriptors and files were level from night 10 to night 30 |
| P56 | No request or flood of connections deposes a leader or evicts a node. Quotas and the limits on a request hold. | held, also under 21,967 connections of strangers |
| P57 | A user reaches only their own jobs, and loads and exports only inside the allowed roots. A stranger reaches nothing. | held, for 32 requests for what is another's, and by the reproductions |
| P58 | TLS is on beyond loopback, a revoked token ends at once, and data folders are private. | held; only clusters without etcd had TLS on |
| P59 | Partial mirroring takes less memory, buffers included, and less network than full mirroring. | held, in one trial of PageRank on 8 nodes and 3e6 edges: 24% fewer bytes on the links, and 16% less memory by Phantom's own report |
| P60 | It runs 3e9 vertices and 6e10 edges on 300 machines, and 1,000 small nodes. The README admits a tenth of that. | not checked. The most were 40 nodes, and 3e6 edges outside the fuzzers and reproductions |
| P61 | A snapshot has the ids and values that its files hold, from one version of each. A valid file loads, and a guess that could change answers is warned of. | **broken**, as is known: [joined Parquet with gap loads](bugs/joined-parquet-with-gap-loads.md), which was not run. Otherwise held: each of 20 odd inputs loaded right or was refused |
| P62 | A command that could not do what it was asked exits non-zero and says why. | held |
| P63 | `estimate` gives a `--memory` that admits the job, and `verify` accepts a right answer. | held, for two algorithms in the least memory, and by the reproductions |
| P64 | A cluster that Python started runs until it is closed, and on Ray a process that dies is started again. The documented alerts can fire. | held, by the reproductions only; no alert was made to fire |

## The checks of `ee368ef7` and `8bf3f83e`

The same list was checked at `5903285b`, with about 2,100 faults and 12,400 jobs. No job computed a wrong answer, but new cases found
[backup of blank catalogue](bugs/backup-of-blank-catalogue.md), [export deletes own table](bugs/export-deletes-own-table.md),
[waiting client takes another batch](bugs/waiting-client-takes-another-batch.md), [rerun under `submit --out`](bugs/rerun-under-submit-out.md),
[member reborn alone](bugs/member-reborn-alone.md), [rerun on reloaded snapshot splits batch](bugs/rerun-on-reloaded-snapshot-splits-batch.md),
[drain believes blank catalogue](bugs/drain-believes-blank-catalogue.md), [same input is other after upgrade](bugs/same-input-is-other-after-upgrade.md),
[restore with clock ahead](bugs/restore-with-clock-ahead.md), [copied `up` folder aims at the original](bugs/copied-up-folder-aims-at-the-original.md)
and [start deletes others' drafts](bugs/start-deletes-others-drafts.md). Two further searches found faults of input, filters and quotas, such as
[stray quotes swallow rows](bugs/stray-quotes-swallow-rows.md), [filter differs from SQL](bugs/filter-differs-from-sql.md) and [packed load fills disks past quota](bugs/packed-load-fills-disks-past-quota.md).
[The journal](README.md) lists them all. A developer ran the cases again at `a251724e`, with 1,816 faults and 9,744 jobs, and they showed what they show below.

The check of `ee368ef7` came after the mends, with a new seed. It used a release build, and was made by someone who wrote none of the code. Every node was its own process, and answers were compared
with SciPy's, igraph's and DuckDB's. The host had 32 cores and a load of up to 360, so no time here is a measurement.

| what was run | how much |
|---|---|
| Clusters whose machines were network namespaces, under random faults or aimed at single promises. Every command's outcome was recorded | 99 clusters; 1,889 faults, about a third of them blows to a client; 18,119 commands; 854 loads; 11,401 jobs, of which 653 resumed from a checkpoint |
| Compared with the oracle there | 12,107 downloads, 2,884 later downloads, 4,007 exported tables, 2,059 seen during races or after a blow, and 1,148 queries of rows |
| Times that etcd's forgotten writes were given back; packs that were harmed; odd answers of S3 | 49; 170; 1,086 |
| Connections that were delayed; that were replayed; pieces of a connection that arrived twice | 179; 109; 3,243 |
| Mistakes that were planted in tables, all of which the comparison saw | 6 |
| Random graphs and batches: under 99 faults; on large graphs; across 10 upgrades from `9fc7536`; of the exact algorithms, some in tight memory | 844, 459, 636 and 1,382 jobs |
| The reproductions of earlier bugs | 119, of which 118 held |

The S3 server was a small stand-in, and no cluster with etcd had TLS on. The reproduction that needs a catalogue of over 4 GiB was not run. Two events were excused because two machines were struck
with no repair between: a checkpoint was lost, and results were called lost while both machines were off.

**No answer was wrong.** Five of the ten known issues showed, and the other five count as broken all the same. Two more things failed:

- **[Repeated frames spoilt the results of done jobs](bugs/repeated-frames-spoil-result.md).** This was not a known issue. A middlebox delivered pieces of the cluster's own connections twice, which TCP itself never does, and TLS was off.
  `result` then refused a done job's table as `lost`, because a part did not match its shard or its manifest. That showed in one of four runs of the case, and at `a251724e`.
  With more repeats it showed in both of two further runs, in one of which a node panicked on a column of the wrong kind. So one blob was taken for another, and a wrong table could not be ruled out.
  The frames of calls, unlike those of supersteps, carried no number. `5903285b` fails in the same way.
- In the reproduction of [kept results depose leaders](bugs/kept-results-depose-leaders.md), which starves the leader and asks for a quiet host, one leader fell at a load of 200 to 300.
  Its log showed no heavy event. It was run once more, at a load of about 130, and held.

`8bf3f83e` numbers those frames, and is the last change to the product. The check was repeated on it with a new seed, and with the same limits and workloads: 99 clusters, 1,856 faults, 17,276 commands,
836 loads, 9,855 jobs and 18,438 tables compared, with 3,311 pieces of connections that arrived twice. The case with more repeats ran three times besides, with 26,186 such pieces.
No answer was wrong, no result was spoilt, no process panicked, and nothing was excused. The same five known issues showed, and nothing else failed.
Only 38 of the reproductions and 944 jobs of the random graphs were part of this repeat, and they held. **The other 81 reproductions, among them the one with the starved leader, and the longer runs of random graphs were run only at `ee368ef7`.**

The verdicts and their counts are for `8bf3f83e`. "Held" means that these runs did not break it.

| | promise | verdict |
|---|---|---|
| P1 | BFS, components and k-core equal a single-machine reference exactly, on any number of nodes. | held, in 8,272 tables |
| P2 | PageRank is within 1e-6 × max(rank, 1/n); betweenness and `lcc` within 1e-6 × max(value, 1); the other algorithms are exact. | held, in 4,765 tables |
| P3 | Mirroring mode, groups, sharing, placement, memory and the kind of id change no answer. | held |
| P4 | No update is applied twice, and each source of a split job is added once. | held, for 100 split and 1,137 restarted jobs, for connections that were delayed or replayed, and for frames that arrived twice |
| P5 | No kill, pause, cut or restart gives a wrong, partial or mixed-superstep result. | held |
| P6 | No job's answer, checkpoint or completion depends on who shares its pass. | held |
| P7 | A job that uses others waits for them, equals the reference, and fails only if one of them does. | **broken**, as is known: [rerun strands dependant](bugs/rerun-strands-dependant.md), which showed. Otherwise held, for 467 jobs |
| P8 | A bad job fails alone and names its mistake. No other job fails while two machines and enough memory remain. | held, also for two algorithms in the least memory that admitted them |
| P9 | An interrupted load gives the same snapshot as an undisturbed one. | held |
| P10 | `--top`, `--ids` and `--path-to` give rows of the same result, through faults too. | held, in 989 queries |
| P11 | A job is `done` only when every part is fsynced on two machines, which `stored_on` names. | held, also when frames arrived twice. Two machines gave each of the 2,280 blobs that were asked of the nodes |
| P12 | Acknowledged output survives the loss of any one machine, and the removal of its snapshot, unchanged. | **broken**, as is known: [unannounced mount hides data](bugs/unannounced-mount-hides-data.md), which was not run. Otherwise held, in 2,579 later downloads |
| P13 | `load` returns only when the snapshot is on two machines, and no job is done nor checkpoint counted before. | held, with all power cut as `load` returned, and one machine emptied |
| P14 | Accepted batches, snapshots, endings and removals survive any change of leader and any restart. | **broken**, as is known: [only witness is away](bugs/only-witness-is-away.md), which showed. Otherwise held |
| P15 | A deposed leader commits nothing and tells clients nothing that is not durable. | **broken**, as is known: [old catalogue is listed](bugs/old-catalogue-is-listed.md), which showed with 2 jobs of 5. No deposed leader accepted anything |
| P16 | `under_replicated` is 0 only when every part has two copies, and returns to 0 unaided. | held |
| P17 | A node that returns with an old or empty disk is credited only with what it has, and serves nothing stale. | held |
| P18 | An etcd member with an old or empty disk catches up before it votes. The documents leave this to the operator. | **broken** as worded, as is known: the member votes, and etcd forgets writes. The nodes gave those back, except in [only witness is away](bugs/only-witness-is-away.md) |
| P19 | Two machines out at once lose nothing if either returns with its disk; unless they are partners, nothing is even unreadable. | held |
| P20 | A catalogue that is blank, old or restored deletes nothing unasked, and no id is used twice. | **broken**, as is known: in [only witness is away](bugs/only-witness-is-away.md) an id was given out twice |
| P21 | Rot is never served, and is repaired. A full disk or a failed fsync acknowledges nothing. | held, with 163 harmed packs, flipped bits and fsyncs that failed |
| P22 | When `drain --wait` returns, the node holds nothing that is needed. | held |
| P23 | When both copies are gone Phantom says so, answers nothing from the rest, and allows a rerun. | **broken**, as is known: a rerun fails in [rerun strands dependant](bugs/rerun-strands-dependant.md) and is refused in [upgrade strands waiting batch](bugs/upgrade-strands-waiting-batch.md). Both showed |
| P24 | Data of another version is opened, or refused untouched. | **broken**, as is known: [upgrade strands waiting batch](bugs/upgrade-strands-waiting-batch.md), which showed. Other upgrades held |
| P25 | A backup holds all that was acknowledged when it began, and a restore is atomic. | held, also amid faults and with a wrong clock |
| P26 | After a crash, pause or partition a job resumes from its last committed checkpoint, also in tight memory and with two machines away. | held, in 1,024 resumes |
| P27 | A lost checkpoint or piece is recomputed at once: nothing waits for data that can be made again. | held, for a checkpoint in one trial |
| P28 | With one machine dead, silent or cut off for good, jobs, loads, exports and downloads all complete with no operator. | **broken**, as is known: [leader cut from input](bugs/leader-cut-from-input.md), which was run only with a standby, and held there. It held for machines that were dead, silent or cut off, and for a mount that hung on one |
| P29 | When two nodes cannot reach each other, either way, one end sits out, work goes on, and it returns once the link does. | held |
| P30 | A leader that dies, pauses or loses etcd is replaced in seconds, and comes back as a standby. | held in the clusters. The reproduction that once deposed a starved leader at `ee368ef7` was not run again |
| P31 | Any one etcd member and all but one coordinator can be lost. Without a majority nothing is committed, and work goes on when it returns. | held |
| P32 | A silent node is evicted within 30 s. A shorter pause only delays, and restarts no load for ever. | held; an eviction took 8 s |
| P33 | A node that fails again and again is left out, so that the others finish. | held |
| P34 | A lost machine stops only the passes of its own group. | held, in one trial with two groups |
| P35 | Kills and power cuts count against no job. One that crashes its nodes fails alone. | held for kills and power cuts; no job that crashes its nodes was tried |
| P36 | With one machine left jobs wait and say why, and go on when another returns. One that lacks memory or a shard waits 64 s for a node before it fails. | held; jobs waited 75 s on one machine. The wait for memory was not timed |
| P37 | A batch that was submitted during its load survives the loss of a machine or the leader, and fails only if the load does. | **broken**, as is known: [upgrade strands waiting batch](bugs/upgrade-strands-waiting-batch.md), which showed. Without an upgrade it held |
| P38 | A slow machine is named, stays `up` and is taken back. No sound one is blamed. | held |
| P39 | No fault and no input crashes or hangs a process. | held, also when frames arrived twice, and beside mounts that hung; see P50 for those |
| P40 | A new machine gets copies and work unasked. | held, in one trial |
| P41 | Once a cluster has answered, a command rides out two minutes without a leader, and what it repeats takes effect once. The audit repeats commands itself. | held, also through about 90 s without a leader |
| P42 | A key runs its batch or load once, and is refused for any other. `rerun` is safe to repeat. | held |
| P43 | `submit --wait` returns when all jobs have ended, with 0 only if all are done. | held |
| P44 | A download is whole or absent, writes `_SUCCESS` last, and leaves nothing stale under a job's name. | held, also when the client was killed or frozen, or lost power, at each of its calls |
| P45 | `result` turns at once to the other copy when a holder is down, and goes on where it was. | held |
| P46 | An export's `_SUCCESS` means whole. It survives faults, can be repeated, and deletes nothing of the user's. | **broken**, as is known, only in that an export fails in [leader cut from input](bugs/leader-cut-from-input.md). See P28. Every `_SUCCESS` meant whole |
| P47 | An export writes each job as it ends, while other jobs still run. | held, in one trial |
| P48 | `jobs` shows the checkpoint, each restart, and why a queued job waits. | held |
| P49 | A load can be seen and cancelled, and a cancelled job stays cancelled. | held |
| P50 | No user can take every slot, or all memory or the queue: others' jobs start beside endless ones. The audit allows five minutes. | held within five minutes, and the last of 40 users had a turn after 56 s. The documents' minute is **broken**, as is known, by [turns that no minute holds](bugs/turns-that-no-minute-holds.md) and [hung mount costs minutes](bugs/hung-mount-costs-minutes.md), which did not show |
| P51 | A light search in a small batch starts at once, ahead of the queue. | held, in one trial beside 39 queued jobs |
| P52 | A job that waits for memory holds a reservation, and is not starved. | held: nobody starved. See P50 for the minute |
| P53 | `--groups N` gives at most N groups. | held, in one trial |
| P54 | No node passes `--memory`. The documents allow it "briefly". | held; the highest peak in the clusters was 86% of the limit |
| P55 | A node has at most 3T + 8 threads. Its descriptors and files do not grow with the nights. | **broken**, as is known: [hung mounts add threads](bugs/hung-mounts-add-threads.md), which showed with 12 threads for 11, under exports and under loads |
| P56 | No request or flood of connections deposes a leader or evicts a node. Quotas and the limits on a request hold. | **broken**, as is known: [scratch passes a tight quota](bugs/scratch-passes-a-tight-quota.md), which was not run. Otherwise held |
| P57 | A user reaches only their own jobs, and loads and exports only inside the allowed roots. A stranger reaches nothing. | held |
| P58 | TLS is on beyond loopback, a revoked token ends at once, and data folders are private. | held; only clusters without etcd had TLS on |
| P59 | Partial mirroring takes less memory, buffers included, and less network than full mirroring. | held, in one trial: 25% fewer bytes on the links, and 18% less memory by Phantom's own report |
| P60 | It runs 3e9 vertices and 6e10 edges on 300 machines, and 1,000 small nodes. The README admits a tenth of that. | not checked. The most were 40 nodes |
| P61 | A snapshot has the ids and values that its files hold, from one version of each. A valid file loads, and a guess that could change answers is warned of. | held, for 20 odd inputs, for input that was replaced under a load, and by the reproductions |
| P62 | A command that could not do what it was asked exits non-zero and says why. | held |
| P63 | `estimate` gives a `--memory` that admits the job, and `verify` accepts a right answer. | held |
| P64 | A cluster that Python started runs until it is closed, and on Ray a process that dies is started again. The documented alerts can fire. | held, by the reproductions only |

## The check of `36c6de6c`

Since the last check Phantom had gained voters, racks, spot machines, waiting for machines, a new scheduler, grants, repeated loads, edge columns, aggregates and `--like`.
P65 to P71 were added for those, and P2, P7, P14, P15, P18, P31, P36, P50, P52 and P61 were reworded with the product. Release builds were checked while the changes
landed (`3b0fdf4e`, `edd2fdd9`, `9e96611f`), and then `36c6de6c` with new seeds. Answers were compared with DuckDB's, SciPy's and igraph's, by tools that are not in this repository.
The host had 32 cores and a load of 100 to 400, so no time here is a measurement.

| what was run | on the earlier builds | on `36c6de6c` |
|---|---|---|
| Clusters of 4 to 8 machines in network namespaces, 3 coordinators and 3 members of etcd, some with racks and spot machines. Kills, `SIGTERM`, pauses, cuts, empty and old disks, whole racks, etcd put back | 200 faults; 5,677 commands; 2,179 jobs | 142 faults; 5,112 commands; 2,869 jobs |
| Of those jobs: restarted; resumed from a checkpoint; aggregates and summaries; using another snapshot's result | 363; 143; 709; 252 | 570; 283; 755; 285 |
| Compared with the oracle: downloads; later downloads; exported tables; answers of `edges` | 2,218; 279; 737; 806 | 2,892; 464; 802; 644 |
| Loads of Hive partitions with integer or string ids; with `--like`; that kept the placement | 448; 57; 23 | 497; 183; 72 |
| Grants and revocations; requests that had to be refused | 333; 1,175 | 236; 1,013 |
| Half of the machines away under a batch, which then return, return blank or are given up, or the snapshot is loaded again | 7 | 5 |
| Writes while machines come and go. Then the coordinators or all processes stop, etcd usually goes back, and one disk may be old or empty | 72 rounds; 228 confirmed writes | 34 rounds; 110 confirmed writes |
| The audit, with real power cuts | 20 faults; 2,021 jobs done | 5 faults; 402 jobs done |
| Random graphs and batches under faults | 88 faults; 570 jobs | 54 faults; 348 jobs on large graphs |
| The exact algorithms in crowded passes | 14 kills; 1,035 jobs | 2,120 jobs in tight memory |
| The simulation, in eight modes | 160 seeds | 200 seeds |

**No answer was wrong, nothing confirmed was lost, nothing leaked, and no process panicked.** These were seen:

- `edge_where: "src < dst"` is refused, with its reason, on a snapshot with string ids.
- A write can be confirmed just before the voters that missed it have lost their votes. If more machines die within that second, they count as lost at once with the first,
  and the leader waits, as `status` says. On `36c6de6c` that held up 6 of 116 writes.
- Loading a lost snapshot again does not end the wait of jobs that also use a lost result. They wait for its machines, and say so.
- Results were called lost while two machines or all nodes were away, which is documented. Machines were called slow while their links were being cut.

`leiden` landed last, and had one minute on `5fe74e36`: 171 jobs through 16 faults, of which 79 restarted. Every community was connected, modularity was at most 0.012 below
that of one run of igraph's Leiden, and the same job on the same snapshot always gave the same answer. Weights and other clusters were not tried.

etcd itself was twice damaged by putting its three members back to copies from slightly different moments. Once a member never rejoined, so pausing another left no majority, and commands failed
until that pause ended. The first driver has since copied all members at one moment. The other time, to judge by the terms in the logs, the members served different states. One coordinator got the writes back from the nodes and led.
Another led the other state and answered no read, so the cluster was never whole again in that run. No confirmed write was missing from any answer.

The checker made three mistakes of its own. Its first PageRank in `both` directions counted a pair with an edge each way twice, so 18 tables differed; all later ones agreed with the corrected oracle.
It called a checkpoint lost that was only the last of a job that had ended. And it sent `SIGTERM` to a process that it had paused.

**Not checked:** S3 and the delegation of a store's calls to nodes, odd input files, the embedded catalogue put back, backups, upgrades, hostile users, quotas, the 5% for turns, hung disks and mounts,
the six hours' limit, Python and Ray, and any scale beyond nine nodes. The fuzzers' graphs had at most 3e6 edges, and the audit's 5e6.

## The check of `4b1e8c14`

New since the last check were carried rows and shared splits (P9, P13, P61, P71), vertex columns in their own pages (P61, P70), weights, times and edge filters (P2, P5, P10),
PageRank's tighter code (P2), cheaper checkpoints (P26), hedges for racks (P28, P67), new formats (P24), and Delta, Iceberg and `--spec` (P57, P61, P69).
A debug build, `6116b384` and `4293b544` were checked while the changes landed, and then `4b1e8c14` with new seeds. Answers were compared with those of DuckDB, SciPy, igraph, Spark and
plain searches in Python, by tools that are not in this repository. All clusters shared four cores, so no time here is a measurement.

| what was run | on the earlier builds | on `4b1e8c14` |
|---|---|---|
| 4 or 8 machines in network namespaces, 3 coordinators and etcd. Whole racks are paused, cut off, killed, emptied or put back; spot machines vanish; leaders fail | 93 faults; 2,377 jobs | 45 faults; 916 jobs |
| Chains of `--like`. Windows slide; up to about 300 files are rewritten, moved, swapped, added or removed; flags and types change; either snapshot is removed, also in mid-load | 159 faults; 404 loads, of which 246 skipped files | 144 faults; 268 loads, of which 154 did |
| Odd files and flags, loaded with and without `--like`. This alone compares Phantom with itself | 652 pairs, of which 485 were both refused | 503 pairs, of which 414 were |
| 27 kinds of vertex column from Arrow, DuckDB and Polars, in random encodings, codecs and page sizes, in 64 MiB and up. A granted user first reads them after the input has gone | 179 faults; 1,513 tables | 114 faults; 1,014 tables; 540 requests that had to be refused |
| Weights, times and up to 80 edge filters in a batch, with ties, NULLs and the limits of int64 and of floats | 151 faults; 4,341 jobs; 499 rings by `--path-to` | 132 faults; 1,465 jobs; 156 rings |
| 44 versions of two Delta and two Iceberg tables that Spark wrote, with deletion vectors, deletes by position, and swapped, widened and re-added columns; through `--like` and `--spec` | 75 loads | 67 faults; 66 loads |
| Of the clusters above, those that `4da87425` or `8f6c7d99` had made and loaded | 73 | 58 |
| PageRank alone, on five random graphs | 56 faults; 753 jobs | |

Below the first row, clusters had one coordinator. A node was killed, stopped, paused or emptied, or the coordinator or every process was killed, mostly during the command under test.

**No fault changed an answer, nothing confirmed was lost, nothing leaked, and no process panicked.** In the row of weights and times, PageRank's worst error was 28% of its bound.
Odd input showed these, none of which needs a fault:

- A weighted PageRank was silently wrong if the rows of one pair added up to more than a float holds. On `4b1e8c14` that job fails and says why.
- `--spec` accepts a column that is a duration in milliseconds in one entry and in microseconds in another, and keeps both numbers. It still did on `4b1e8c14`.
- `--like` can accept a load that is refused without it. The value that a fresh load refuses is in an unchanged file, in a column that only `--edge-where` names, and the file's partition
  decides the filter without it. The snapshot has the right rows.
- `--path-to` of `cycles` says that the snapshot has been removed and should be loaded again, also after a `revoke`, and when other input has been loaded under that name.
- With `RUST_BACKTRACE` set, the message for a torn Delta commit includes a backtrace.

These alarms were no breaches:

- A snapshot and results were called lost while two machines were away at once. Jobs on a `full-records` snapshot that needed 78 MiB were refused under 64 MiB.
- A batch outlasted the checker's 200 s. Its `sssp` on a ring was advancing, and ended with the right answer after 3,623 supersteps and 36 restarts. That run of larger graphs was not repeated on `4b1e8c14`.
- DuckDB's delta encoding of 32-bit integers that span their whole range is called damaged. Arrow cannot read it either. `8f6c7d99` refused the load, and now the column's first use fails.
  The checker stopped writing such files, and that run is not counted.
- After an upgrade from `4da87425` a user read a closed column, by the documented grant of `*` to those who have a token. The last run revoked that first, and all were refused.
- The checker at first expected no repeated edges where rows are kept, and named the operator in `--loaded-by`. Those two runs are not counted. The second mistake was in the last check's driver too,
  where a batch without a grant would have been refused for that reason alone. It is now refused without the flag.

**Not checked:** S3, also for lakes; Iceberg's equality deletes; `edge_where` on `communities`; the same `leiden` on different clusters; power cuts, rot and full disks; etcd put back; backups; quotas; Python and Ray;
the audit and the simulation; and anything beyond nine nodes or a few million rows. So paths that only large loads take were not reached.

## The checks of `db2525db` and `43a6a850`

New since the last check were PageRank's random rounding, betweenness's hubs and tails, and rewritten `leiden`, `triangles`, `sssp`, `cycles` and `aggregate` (P2, P5, P26, P65); loads with second readers
and loads that outlive their leader (P9, P61, P71); Iceberg's commits and equality deletes (P61); new routes and footers (P10, P57, P70); and voters that keep their vote through a restart (P14, P18, P31).
No promise was added. `fed8c89b` and `141a13fc` were checked while the changes landed, and then `db2525db` with new seeds. Answers were compared with those of DuckDB, SciPy, igraph, deltalake, pyiceberg
and plain searches, by tools that are not in this repository. The host had 32 cores and a load of 50 to 450, so no time here is a measurement.

Most jobs ran on three graphs: 1.9e6 rows with a hub of 160,000 equal leaves and ids at the limits of int64, 2e6 rows in communities, and a grid with string ids.

| what was run | on the earlier builds | on `db2525db` |
|---|---|---|
| 5 machines, or 6 in three racks, in network namespaces with 3 coordinators and etcd. 41 kinds of fault: kills, pauses, cuts, empty and old disks, whole racks, leaders, etcd put back | 105 faults; 698 jobs, of which 131 resumed from a checkpoint | 112 faults; 627 jobs, of which 116 did |
| In those runs: tables from `download`; traces; requests that had to be refused or empty | 198; 148; 882 | 203; 126; 750 |
| A job loses a node just after a checkpoint, and ends on the others | 185 resumed: 35 of `triangles`, 18 of `leiden` | 72 resumed: 9 of each |
| Loads of 1.4e7 to 2.3e7 rows of Parquet and text, with a throttled node. Each vertex's rows and sums are compared | 52 loads; 71 faults, 46 in mid-read | 28 loads; 43 faults, 31 in mid-read |
| Loads of files, S3, Delta and Iceberg that lose their leader or machines; of those, with input that changes just then | 140; 81 | 47; 28 |
| Random histories of Iceberg's equality deletes, against a model of its specification | 165 loads | 108 loads |
| PageRank on stars, trees, layers and funnels, whose rounding errors would all agree | 1,152 jobs | 936 jobs |
| Jobs on a snapshot that `ed4ce26a` stored, and on one that is `--like` it | 284 | 78 |
| Answers and footers searched for closed columns, sources and others' jobs: with a grant, revoked, removed, replaced and restarted | 3,870, twice | 3,870 |
| Random large graphs and batches under faults | 54 faults; 261 jobs | 121 faults; 936 jobs |
| The exact algorithms in crowded passes | 630 jobs | 358 jobs in tight memory |

**No table was wrong, nothing confirmed was lost, and nothing leaked.** PageRank's worst error was 31% of its bound. Each job of `leiden` gave one answer on every cluster of a build, and its modularity was at most 0.00005 below
that of one run of igraph's. A load whose input changed had one whole version, or was refused. Two things were broken.

**A pass could hang for good, with no fault (P39).** One PageRank stayed at superstep 20 of 30 for four minutes, on a whole and idle cluster. Another pass had started on its nodes at that moment.
The first guess, an upload to a machine that had been cut off, was wrong. With PageRanks beside a stream of short jobs, five of five clusters of two machines hung within 22 s, after 209 PageRanks in all.
Six clusters of three to five machines ran 1,187 and did not, and `ed4ce26a` ran 432 on two. Each machine had an address of its own.

The cause was a deadlock in the links' credits. A receiver owes up to a large step in silence. A second exchange opens, so the sender's window shrinks, and its next bundle names a small step.
The receiver heeds that only when it consumes the bundle, and at the barrier it is not woken for a small one. So no credit comes, and the rest never leaves. Since `43a6a850` it looks when the bundle comes.
Side by side, both clusters of `db2525db` hung within 10 s, and four of `43a6a850` ran 2,124 PageRanks and did not.

**A pause shortened a trace.** While a rack was paused, a path of four steps came back as its last two, marked as cut. A node follows a path for only 2 s, and the route did not ask for the rest. `694e1470` mended that,
and six traces through such pauses were whole. The project has no test of it.

These were also seen:

- Iceberg's equality deletes by a decimal that no int64 holds are refused. The message advises `--string-ids`, and does not name the deletes.
- Machines were called slow while they were cut from their peers.
- Of 146 reproductions of older defects, 144 held on `db2525db`. That of kept results deposing leaders needs a quiet host, and failed at a low priority on a busy one. It held in its one run on `43a6a850`, at the usual priority.
  That of a lost snapshot blocking repair still misses its aim.

`43a6a850` also gives voters 2 s to restart, so the first four rows were run again on it, with new seeds: 165 faults and 1,187 jobs, of which 103 resumed; 32 jobs that lost a node after a checkpoint; and 19 large loads through 32 faults.
Nothing was broken. The other rows were not repeated.

The checker raised four false alarms. It took a trace's own job for one that had vanished, expected an Iceberg folder with a dead writer's commit to load, applied the wrong filter to five traces, which DuckDB then confirmed,
and once gave a user too little time to download.

**Not checked:** power cuts, rot and full disks; spot machines; backups; quotas; the dashboard, Python and Ray; lakes in S3, Delta's deletion vectors and Iceberg's deletes by position; the patience for slow machines;
the audit and the simulation; and anything beyond 13 nodes or 2.3e7 rows, so not the barrier among 128 machines. No `aggregate` resumed from a checkpoint.

## The checks from `f4bbb04a` to `a20b8739`

Someone who wrote none of the code tested each change as it came, on four busy cores, so no time was judged. The oracles were DuckDB, SciPy, igraph, and Brandes' algorithm in long doubles.
The rows are of different builds, each the first that had the change.

| what | how much |
|---|---|
| Users work on three coordinators and 6, 17, 26 or 27 machines, and every reply is recorded. Faults include rolling restarts, pauses of 12 s, cuts of 25 s, power cuts, blank and old disks, and an upgrade from `d6836233` | 123 faults; 1,099 jobs, of which 73 resumed from a checkpoint |
| Betweenness and PageRank on chains, grids, hubs, and layers with more paths than a double can count, in little memory, with kills and cancellations | 1,173 jobs, of which 153 were restarted. Only three passes resumed in fewer lanes |
| First loads whose vertex table has none, some or all of the ids, of six kinds | 174 loads; 40 faults |
| Nights with `--like`, against DuckDB and fresh loads. Snapshots are removed in any order amid faults, and then disks are emptied one by one | 327 nights, of which 239 inherited; 77 emptied disks |
| `--like` where a new file changes a column's type, the placement or the cluster; and through restores, rot and the loss of both holders | 21 and 11 cases |
| Small questions against the same job on the whole graph, with random filters on times, NULLs and extreme values; `edges` against DuckDB | 2,520 jobs and 420 lists; 96 kills |
| `leiden` on two layouts, and its labels against the manual's rules | 102 jobs |
| Random commands by four users on two names, against a model of the manual | 2,500 |

**No table was wrong, and no segment was lost or left behind.** The worst errors were 11% of betweenness's bound and 30% of PageRank's. One thing was broken.

**A user's load could come to mean another graph (P14, P69).** It repeated another user's snapshot of the same files, which [that user could then remove](bugs/snapshot-names-leak-and-squat.md). That is mended.
The random commands met such a repeat a few times and passed, since their model followed the manual. Reading the order of the claims found it.

These were also seen:

- A snapshot that is loaded on 17 to 25 nodes has no spare, by the cost in `shard_count`. So a test of spares needs 26, or a node that joins later.
- On 26 nodes that share four cores, `leiden` in one group took longer for a superstep than a rolling restart left it. One job began again from nothing 21 times, and ended after five minutes with the right answer.
  That was before its levels were gathered.
- Twice a holder that a result's listing named answered 404. Each time it had a third copy, which repair had just dropped, and the other two answered.

**Not checked:** S3 and lakes, spot machines, quotas, TLS, the dashboard, Python and Ray; every promise of a time; and anything beyond 27 nodes or 2e6 rows, so not the placement past 2^32 vertices.

### Repeated on `e7043591`

| what | outcome |
|---|---|
| The record, on 6 machines with 19 faults and 76 jobs | No breach |
| The same on 26 machines, with 11 faults and 38 jobs, and no `leiden` | No wrong table and no loss. The closing downloads passed the rig's 150 s on four shared cores, which it reports as a stuck user (P50). So some of them were not checked |
| Ten older scripts on dead and half-dead links | All held. One was inconclusive at first, since its control was slow |
| `wandering_slowness_restarts_load` | It held three times |
| The fix for [an older job that was never tried](small-groups.md#an-older-job-was-never-tried) | All 420 jobs ended, in three mixes of users |

## The checks from `8512b33c` to `5bb70fa0`

Someone who wrote none of the code tested each change as it came, some before they were merged, on four busy cores. The oracles were DuckDB, SciPy, igraph and plain searches in C.

| promise | what was run | how much |
|---|---|---|
| P5, P11 to P19, P26, P28, P41 to P46, P70 | Users work on six machines, with etcd or the embedded catalogue, and every reply is recorded. They also use `isolated`, `rows`, `vertex`, `--latest` and `--by`. Faults include power cuts, cut links, blank and old disks, and the loss of the catalogue | 78 faults; 2,114 jobs, of which 50 resumed from a checkpoint |
| P1 to P3 | Every graph algorithm on random graphs, a third with `isolated`, many with narrow filters or one weight and several windows, and in little memory. `origin`, and the ring of a member | 8,104 jobs, of which 241 were restarted; 267 faults; 418 rings |
| P10, P66, P71, P72 | `rows`, `vertex`, `--latest` and `--by` with integer, string and compound ids, NULL times, `--undirected` and `--like`. Frames were compared at up to 3,000 rows of a small job, and 60 of a large one | 1,120 jobs; 2,158 of each question; 62 faults |
| P70 | Closed columns through those, and another user's snapshot and results | 2,624 refusals |
| P9, P69 | Loads on 4 to 26 nodes that lose nodes or the leader, mostly late. A file is rewritten meanwhile, or the load is begun again with other flags | 142 loads, of which 129 were compared; 24 rewrites |
| P24 | Clusters that `32410fc1` filled, ten of them amid a batch | 44 upgrades |
| P44, P46, P57 | Odd names, roots and Delta logs on Azurite, fake-gcs-server and the model of Google's API. On the first and the last, an export and a download compete for a folder | 36 faults; 1,237 reads beside `_SUCCESS` |
| P50 to P52 | Newcomers beside a night of 94 jobs in little memory, with and without endless jobs | 3 nights. The slowest newcomer took 46 s |

**No table was wrong, nothing confirmed was lost, and nothing leaked.** The worst errors were 33% of PageRank's bound and 12% of betweenness's. These were seen:

- `rows` reserved about 5 MiB for each value, so 12 sums of 200,000 rows were refused in 96 MiB. It now asks for less.
- Four batches had not ended when the rig gave up, after 100 to 300 s. Three were held up by `cycles`, and one by betweenness on a grid with a checkpoint at every other superstep. Their 75 remaining jobs were not checked.
  Smaller cases of both kinds took about as much processor time as with `32410fc1`.
- Beside endless jobs, one night's 60 PageRanks had not begun after 288 s, while its other jobs ran.
- A holder answered 404 once, just as its disk died. After the catalogue and a rack were lost together, `status` said for 5 s that another rack had both copies of something. The cause was not sought.
- A full disk under the embedded catalogue refuses batches.
- A user cannot name a path with `%` in a bucket, though its folder loads. The refusal says that it is missing or outside the roots.
- On Azurite one publication took 75 s amid kills.

The rigs raised false alarms too. They expected no property from a compound id's first column, gave the released build an expression that it lacks, and had not followed two newer refusals. Two records that had such errors are not counted.

**Not checked:** the clouds' own services, Iceberg's REST catalogue, S3, spot machines, TLS, quotas, backups, the dashboard, Python and Ray; `leiden`'s `start`; every promise of a time or a cost;
whether a given pass was thinned or shared a walk; and anything beyond 26 nodes or a few million rows.

### Repeated on `5b27e9ff`

| what | outcome |
|---|---|
| The record, with the embedded catalogue, 11 faults and 133 jobs. None resumed from a checkpoint | No breach |
| `cycles`, mostly with `members` and no sources: 167 jobs, 248 rings and 16 faults | All were right |

The other rows were not repeated.

## The checks of release 0.2.0

Someone who wrote none of the code listed the promises of the brief and of [the manual](../docs/promises.md), and went for what earlier checks had left out: TLS, a real S3 server, aged clusters, seats, spot machines,
backups of shared segments, and an upgrade under load. The oracles were DuckDB, SciPy, igraph, boto3, Python's TLS and plain searches in C, by tools that are not in this repository. All clusters shared eight busy cores, so no time is a measurement.

In a *record*, users load, submit, cancel, export, download and remove without a break. Each machine is a network namespace with an ext4 of its own. Every reply is held against those that came before it, and every table against an oracle.
Faults are kills, pauses, cuts, power cuts, full, blank, old and rotten disks, and a catalogue that is lost or put back. At the end everything is removed, and the disks must be empty.

| promises | what was run | on `3bf79c57` | on an interim build |
|---|---|---|---|
| P1 to P21, P26 to P32, P41 to P49, P67, P70, P72 | A record on a cluster of 100 days, with etcd, TLS, three racks and a spot machine. Input, exports and some downloads are in SeaweedFS 4.18, which stalls or is cut off | 43 faults; 471 jobs | 41; 464 |
| the same, and P24 | Two records that `32410fc1` begins, with TLS. All processes are replaced while jobs are open. One has the embedded catalogue and is two days old, and one has etcd and SeaweedFS | 33 faults; 944 jobs; 146 reads of the old build's results | 37; 978; 186 |
| the same | A record on 26 machines with a spare, a day old | 19 faults; 156 jobs | 22; 144 |
| | In those four: tables and answers compared; of them, results of `rows`; loads that inherited; jobs that resumed from a checkpoint | 4,472; 252; 67; 32 | 4,434; 226; 59; 33 |
| P58 | Packets are searched for tokens, ids, names and jobs' text. The record on 26 machines has no TLS, and is the control | none in the clear; 30,152 in the control | none; 23,678 |
| P5, P26, P68 | Seats on 32 nodes: a restart, a kill, a blank disk, a silent node, a new leader, and two of those at once | 28 faults; 99 jobs | one spare that had prepared |
| P9, P71 | Chains of `--like` through faults. Snapshots are removed in any order, and disks are emptied after that | 52 nights; 20 emptied disks | 51; 20 |
| P20, P22, P25 | Backups, restores, drains and new racks in random order, on shared segments | 7 restores; 141 tables | 8; 119, but see below |
| P46, P54, P72 | `rows` of 2e6 rows with a hub, in 160 MiB, exported to SeaweedFS in files of up to 52 MiB, through faults and restores. `leiden` begins from last night's labels | 11 nights; 54 faults; 27 tables | 1; 12; 3 |
| P65 | Random expressions and aggregates through faults | four seeds, once the oracle was mended | 39 faults; 296 jobs |
| P1 to P3 | Every graph algorithm on random graphs through faults | | 140 faults; 800 jobs |

Single changes were checked on their branches. Those were 1,661 jobs of `cycles`, PageRank, betweenness and `sssp` with its parents, through 195 faults, and 189 loads of Delta and Iceberg tables beside their writers, each of which had one committed version.
Two clusters that `estimate` had proposed lost a rack for good, and ended their 200 jobs within `--memory`. Those answers were checked only by `verify`.

**No answer was wrong, nothing confirmed was lost, nothing leaked, and no data was left on a node.** Seats were filled as the manual says: one node built after a restart or a loss, and none for a new leader. Two things were broken:

- **A leader that was cut off [called its successor's token wrong](bugs/cut-off-leader-calls-token-wrong.md) (P30, P41).** 15 of 20 commands with a new token failed. It answered nothing to the revoked one. That is mended.
- **The audit's `lose_all_power_after_load` never ended.** It asked nodes with no leader for columns that they now make on demand. The fault is among the audit's defaults, but no short audit has it. It [has been replaced](changed-fault-tests.md#since-3bf79c57).

### Work that the last check saw no end of

These ran on a build from just before `3bf79c57`, without faults and with no limit of time. The four batches were drawn again from their seeds.

| work | outcome |
|---|---|
| Three batches of `cycles` | All ended. 131 tables were right, 5 jobs failed rightly for a bad weight, and 14 were too hard for the oracle |
| Betweenness on a grid, with a checkpoint at every other superstep | It ended after 1,329 s, and its 24 tables were right. Some jobs had over 6,000 supersteps |
| A night with 60 PageRanks, beside 20 endless jobs and four newcomers | It ended after 141 s in 128 MiB, 161 s in 96 MiB, and 825 s in 72 MiB. No newcomer took over 75 s. Its tables were not compared |

So every wait ended (P50), but **the shares are uneven where nothing fits beside the endless jobs.** In 72 MiB the night got one short pass in each turn, and the endless jobs then had 30 s or more.

### What else was seen

- An old client that was still waiting at the upgrade could not read a new result. For `leiden` it said to run the job again, where a new client is all that is needed.
- A user's export to S3 was refused between the upgrade and `give-folder`, and a `load` could not repeat one of the old build. Both are documented. One export at the upgrade left 27 staged files in its hidden folder.
- A named holder answered 404 four times: as its disk died, as a third copy was dropped, and twice as the job was being removed.
- A killed process left one upload open, as the manual warns.

The checker raised false alarms of its own, and mended each before it went on. It forgot a name after a refused repeat of its load, and so held jobs against the wrong snapshot. That record is not counted.
It expected floats for wide decimals, and compared `BETWEEN` at two widths where DuckDB uses one. It downloaded an earlier batch over a later one, which is refused, so 47 reads after restores were not compared on the interim build.

**Not checked:** AWS's own service, HTTPS to S3, Google's and Azure's stores, and lakes in a bucket; quotas, floods and hostile users; the dashboard, Python and Ray; `--keep-results` and the six hours' wait;
a cluster that ages while it works; every promise of a time or a cost (P59, P60); and anything beyond 32 nodes or 1e7 edges.

### Repeated after the last fixes

The same check ran with new seeds on `26bb7f5b`, and again on the code of `7ccc29d7`, whose nodes keep a snapshot's holders for longer. **No answer was wrong, nothing confirmed was lost, nothing leaked, and no work failed to end.**

| what | on `26bb7f5b` | on `7ccc29d7` |
|---|---|---|
| The four records | 87 faults; 1,531 jobs, of which 25 resumed from a checkpoint; 4,607 tables and answers | 90; 1,142; 34; 3,465 |
| In those: results of `rows`; loads that inherited; reads of the old build's results; packets in the clear under TLS | 226; 49; 150; none | 154; 42; 158; none |
| Commands with a new token, beside a leader that is cut off | 20, and none failed | the same |
| 40 nodes lose a machine, two, or one and the leader, just as filters first use a column | | 38 faults; 93 jobs, of which 86 restarted; 31 downloads with another new column |
| Seats on 32 nodes | 19 faults; 67 jobs; all eleven cases | 4 faults; 22 jobs; a spare, one that had prepared, a restart and a new leader |
| Chains of `--like` | 55 nights; 16 emptied disks | 39; 16 |
| Backups and restores in random order | stopped by a false alarm | 3 restores; 161 tables |
| Large results of `rows` in SeaweedFS | 15 faults; 4 tables | 12; 3 |
| Random expressions and aggregates | 21 faults; 98 jobs | 19; 98 |
| Every graph algorithm on random graphs | 132 faults; 692 jobs | 140; 505 |
| Loads of Delta and Iceberg beside their writers | 29 | 12 |
| The audit on a cluster of 100 days, without hostile users, with the seed that had not ended | | 10 faults; 1,736 jobs done. Every rule was kept, and the replaced fault ended |

The false alarm came from an older rig, which demanded that a coordinator on an old catalogue stop. P18 also lets the nodes give the writes back. The rig now demands one or the other, and with the same seed on `7ccc29d7` they were given back twice.

These were seen again, and all are documented or harmless: exports refused before `give-folder`, batches refused while the embedded catalogue's disk was full, and one 404 from a holder whose disk had just died.
On `26bb7f5b`, the upgrade with etcd came while fewer than six jobs were open.

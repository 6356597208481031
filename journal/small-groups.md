# Small groups on many machines

This supersedes the choice of groups in [what holds a batch on real machines](batch-on-machines.md) and [planning a real night](planning-a-real-night.md).

## The problem

*The eighth* is the standard night on a lifted graph of 7.5e9 edges, on 128 machines of 4 cores with `--memory 12GiB`. At 32410fc1 its batch took 261 s in the one group that the
scheduler chose, and 177 s with `--groups 4`, of which 30 were forming. Each is one run, and their answers were not verified. The hosts stole 17% of the median machine's time, and in the median second
76% of some machine's. The scheduler knew nothing of that. It took the wait for the slowest member to stop growing at 16 machines, and to be time that other passes can use.

**Every time below is modelled,** unless it says otherwise. `cargo test -p phantom-coordinator seconds_by_groups -- --ignored --nocapture` prints the main table.

## A model that gives both nights

The modelled nights replay the record of those machines (`cluster/tests/stolen.txt`). In each second a pass goes at the speed of its slowest member.

**The first guess was that this alone would do. It gave 203 s for one group and 282 for four,** the wrong way round. The old costs were fitted on machines of 8 cores, on which a pass uses the cores, the link
or neither. So a pass that is left alone at the end of the night was slow, and six at once were nearly free. But the eighth's core-seconds, over its cores and the record's pace, are nearly its whole time:
the slowest machine's cores are always full. And four groups needed only 28,000 core-seconds for their passes, where one needed 43,800.

| fitted, besides 0.55 of the old computing | one group: s, core-seconds | four groups | |
|---|---|---|---|
| *measured* | *261, 43,800* | *177, about 28,000* | |
| 26 ns a byte, and 200 µs for each peer and barrier | 222, 37,000 | 169, 27,000 | |
| 21 ns and 460 µs | 256, 43,000 | 168, 27,000 | kept, with 450 |

Two figures were fitted to two runs, so this agreement is no prediction. 450 µs for a message is far more than the kernel can need. It stands for whatever grows with a group's size and not with its bytes,
such as small batches and the work that needless epochs threw away. The same costs give the tenth 308 s on this record, where its own calmer machines took 206.

## What the scheduler is told

Each heartbeat says what share of the time that the node's cores wanted was stolen. From all nodes' figures of one second, order statistics give the expected speed of the slowest of 1, 2, 4 and up to 1,024.
That *pace* is known from the load, before any pass has run, and for sizes that have never been formed. The passes' own waits could give it only for the one size that is running, and only once a pass has ended,
which on the eighth is after a minute. So they now correct only what stolen time leaves unexplained.

| the eighth, mean of six nights | s |
|---|---|
| one group, which the old scheduler chooses | 288 |
| four groups when asked, dealt as before | 227 |
| the pace alone, left to choose | 277 |
| and a cost for each peer, outputs that travel twice, no thin supersteps for PageRank, and half the longest turn | 227 |
| and that cost fitted, and more groups for any gain of 2% once new ones must be formed anyway | 203 |

**The assumed rates already held the stolen time of the sixteen machines that they were fitted on.** Dividing them by the pace doubled the forecast of the tenth and of the real size. They are now first multiplied by the
pace of sixteen, so on machines that lose nothing no choice has changed on that account.

## Dealing

| the eighth in four groups, mean of six nights | s | |
|---|---|---|
| as before | 227 | The eight heaviest PageRanks are one pass, and are the night |
| a turn of over half a group's share is halved | 202 | kept |
| the same, at a third of the share | 212 | The parts walk the edges too often |
| no group takes a pass that would carry it past its share | 3 s more | The predictions are too rough |
| never more than three passes in a group | 2 s less | not kept: real machines have gained from four |
| no narrowing of bulky passes in groups | 2 s less | not kept, for the same reason |

A job used to be held back for a less busy group only if that would be free within a minute, which in a night of minutes is never. That limit now holds only for groups that have yet to form, and for work that may have no end.

The first group to be formed took both halves of a turn that had been halved, and a third pass of PageRanks too. It now leaves a second pass of one algorithm to a group that will be ready within a minute, if it has other work to take.
Over eight nights that gave 203 s for 206, which is within their noise, but the worst night fell from 259 to 238.

## Wide rounds, and slivers

On real machines the tenth ran betweenness as one pass and then six slivers of one to three jobs, each of which paid for whole rounds. Its PageRanks ran as 16, 16 and 4 jobs, and the last four cost 28 s of a slot. The scheduler still
counted sixteen sources to a turn, though a round now takes about three times its width.

| mean of six nights, with wide rounds in the model | the eighth | the tenth |
|---|---|---|
| turns of one source a lane, and no cut that leaves under half a turn | 193 | 258 |
| turns of three | 189 | 254 |

The model has no compact copies for PageRank, and gives a round of 48 sources only a sixth less for each than one of 16, so the real gain should be larger. It has not been measured.

The first pass of PageRanks is formed before any filter has been evaluated, so large and small lanes are mixed. It could take them all and give the small ones back once it has counted them, which would save about one walk in four. That was not built.

## Which machines, and of what sizes

| the eighth in four groups, mean of eight nights | s | |
|---|---|---|
| the ring's last two machines are the spares | 224 | Along racks of sixteen that gives groups of 32, 32, 32 and 30 |
| **the two that have lost most in the last minute are** | 198 | kept. The worst machine of the record has only 0.4 of its time. Part of the gain is from more even groups |
| all machines sorted by what they have lost, so that the robbed ones share a group | 215 | The record promised 8% more pace, but that group then holds its passes up. It would also mix the racks |
| **mixed sizes:** three groups of 32 and two of 16 | 252 | not kept |
| passes of a tenth of a share, and not a quarter | 225 | |
| a group stops taking work at 0.6 of its share | 228 | |

We had expected searches and peeling to gain from small groups beside large ones for PageRank. But a group of 16 takes twice as long to form as one of 32, which uses up what its pace gains: eight groups took 219 s where four took 211.
And a small group that is dealt one long pass ends the night alone. The small groups took whatever came next, as all do. Sending them only thin passes was not tried.

## The real size

With 24 GiB, two groups of the real size run passes of 2 to 8 lanes. They took 1,056 s where one group took 967, and the scheduler stays with one. With a quarter more memory the two are level.

## Forming

A night that waits for its load already formed its groups as soon as the topology was stored. But it first had a layout built over the whole ring, only to count its message slots. Where that would take over 4 s, the slots are now
guessed: 0.4 of what the counts give, if the graph has been placed. A load that has room still lays out its own shards while it stores them. That is a second or two of each node's time at the eighth, and expresses run there while groups form.
Forming itself is no quicker, and is a fifth of the eighth's batch. Work on the ring meanwhile was not tried again: it would share the slowest members with the forming, at half the speed.

## The forecast

With one long job the forecast had said 16 s when 78 were left. A pass that has done a fifth of its work is now expected to go on at its own speed. `cycles` reports how far it is, and a PageRank takes a superstep for each iteration.
A job that shares no pass is also remembered by its user, name and parameters, and is expected to take as long for each edge on the next snapshot. A new leader has forgotten that.

The record's pace changes by a third from one minute to the next, and the forecast with it. **So the aim of a third is met by most forecasts, and not by all.**

## Many nodes on one host

Groups on one host share the same cores, so none were formed. But a thousand nodes spend most of those cores on telling each other that a superstep has ended. Of over 64 nodes on one host, the scheduler now also weighs a single group
that has as many threads as the host has cores, or twice or four times that, and so on. The other nodes only store. A message to a peer on the same host is taken to cost 10 µs, from the batch's processor time on 16 and on 128 nodes.

On 96 nodes and 3e6 edges it ran 50 jobs on the whole ring, in 75 core-seconds, and 200 jobs on 32 nodes, in 143. The answers of the latter were not checked, and it has no run on the whole ring to compare with.
**The gain on a thousand nodes has not been measured.** On four cores, even 256 nodes only timed each other out.

## A long queue

Beside 4,000 queued jobs a search of two hops waited for seconds. The profile was all in parsing the jobs' parameters, so the plan was to parse them once. But the count of questions was the fault:
each round tried 160 candidates in vain, and each of those asked the algorithm about a thousand companions.

- A job now says once whether it can share a pass at all. A new pass asks about at most 128 jobs that can join it, and once for each kind that cannot.
- A pass for which there is no slot stands for all its batch's jobs of that algorithm, and after 48 vain tries for everybody's.

On 3e6 rows and one node, on four cores of a busy host, the median search took 6,135 ms before, 737 ms with the first change, and 34 ms with both. Each is one run of four seconds. The first is a release build and the others are not.
The parameters are still parsed for each question, which is now under a tenth of the leader's time.

## What a batch sent

The eighth's report knew of 689 GB, and the links carried 998. It lacked outputs, checkpoints, filters' verdicts, repair, and all that was sent by attempts that did not end.
Counting each of those for its run would need a counter in every caller, and would miss the next one. So nodes report what their sockets have taken, beside their processor time, and it is counted for a batch whenever
every running attempt is that batch's. Beside other work it cannot be told apart, and the report has the messages, the outputs and the checkpoints. The headers of TCP and IP are never in it.

## An older job was never tried

The bound on vain tries first let one job stand for all others of its algorithm on its snapshot. The audit of groups then failed: a batch that had asked for one group ran in four. Its 200 jobs had waited for an older job with other groups,
used up the tries, and so kept that job from being tried. The snapshot stood idle until their patience of 52 s ran out. A job now stands only for later ones. `an_older_job_starts_although_many_users_later_jobs_wait_for_other_groups` ended 6 of 140 jobs before, and all now.

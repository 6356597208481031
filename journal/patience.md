# How long work waits for a slow or silent machine

**Problem.** On 128 sound machines Phantom began 16 epochs in 16 minutes. Four nodes were shunned within a second of their verdicts,
and each of those threw away 6 to 18 s, because the first 20 s of the price were free. Calls to two live machines timed out, and began
eight epochs in two seconds. And the transport broke an exchange after 8 s of silence, although TCP outlasts far longer cuts.

**Decision.** One rule, that of renting or buying skis: wait until the waiting has cost as much as giving up would. That costs at most
twice the best choice in hindsight. The transport asks, and only the leader, which knows what is unsaved, answers.

## What each change gains

None of this has run on 128 machines. The column `before` is from the rules as they were, and was not measured again. The host was busy, so times on real processes are rough.

| change | measured by | before | after |
|---|---|---|---|
| No free 20 s; the latest measurement must be 1.5 times under the next slowest | a load on 12 nodes, of which another is stopped for four fifths of the time every 5 s | restarted at its verdicts | 1 start, in 34, 35 and 37 s. With all so slow, 88 to 97 s |
| A save when a node turns slow | the state machine, with 200 s unsaved | shunned at the price of all 200 s | shunned within 5 s of the checkpoint |
| Patience with silence | the simulation: a pass of 150 s, struck at 90 s | restarts at 8 s | a pause of 12 s costs 12 to 15 s, and a cut of 25 s costs 23 to 24 s. Nothing restarts |
| Its cost | the same, with a fault that stays | about 8 s of waiting | 32 s if the leader does not hear the node (260 s in all), and 90 s for a cut between nodes (320 to 328 s) |
| Its cost at the real size | the modelled night, with a machine silent for good | 8 s of waiting | 32 s |

## Options

- **The leader sends each node a timeout.** It needs no question, but the leader would not learn of the cut, so `status` could not show it
  and new work would not avoid it. Not built.
- **A longer failure timeout while work is long.** New work, downloads and repair would wait too. Not built. A node that is waited for
  has a standing of its own instead, which takes no work and keeps what it has.
- **No limit for a node that the leader does not hear.** A node drops its work after 28 s without a leader, so waiting longer helps only
  with a pause. A loss of power is likelier, and would cost minutes. The limit is 32 s.
- **Giving up always adds to the next price,** as shunning does. A machine that is really dead would then make the next one dearer. So a
  silence adds only what waiting would have saved, once a probe shows that. This replaced the count of false alarms, and the longer
  timeout of exchanges with over 128 members.
- **No hedge.** It stays for work whose price is under 32 s, which it leaves as it was. It has [since gone](slow-or-dead.md#the-hedge-gives-way-to-a-stop).

## What failed

- At first any probe that reached the node counted as proof of a false alarm. Across a cut between two nodes the others reach both, so the
  next attempt waited for the same cut again: 408 s and two restarts, against 320 s and one. Only the node that had lost it counts now.
- With the free 20 s gone, young work waited for a node that had been slow from its start, since the seconds before the verdict counted
  as work. A node is now charged from its first low measurement.

## The load's stall under stolen time

A load's progress stood still for 21 s at any size, so a timer was suspected. There is none. The search for a placement takes hundreds of
barriers whatever the size, each waits for whichever machine is stopped, and it reported nothing between 50 and 60%. On 16 nodes at
1.6e6 edges the search took 5.2 s of a load of 7.4 s. It now reports each round and level. **The load is no quicker for that.** That needs fewer
barriers in the search.

## The night under stolen time

`python3 -m benchmarks.faulty_night stolen --nodes 30 --threads 1 --groups 1 --edges 1.2e8 --memory 280MiB`, three times for each build in turn, on an idle machine of 32 cores. Every answer was verified.

| build | healthy night, s | with stolen time, s | ratio | longest stall of the load, s |
|---|---|---|---|---|
| 32410fc1 | 25.5, 26.4, 25.5 | 111.2, 109.0, 109.2 | 4.13 to 4.36 | 21.3 to 21.9 |
| 9782c814 | 26.9, 25.2, 26.1 | 108.4, 108.7, 108.6 | 4.03 to 4.31 | 2.7 |

**The aim of 3 times is missed, and patience gains nothing here.** Neither build began an epoch or shunned a node, so there was no reaction to save. The processor time is about that of a healthy night,
which suggests that the time goes to waiting at barriers for whichever node is held up. The stall has gone only from the load's reported progress: the load takes 31 s in both builds.

## The price in full

Giving a node up throws work away. So a load, a layout or a pass waits for a slow or silent node until the waiting has cost as much as
giving up would. That *price* is the sum of:

- the work that is not saved;
- building the layouts without the node, and again when it returns;
- what shunning has lately thrown away, and giving up a node that then soon answered. So the price doubles until the work gets through.

A slow node is charged for the time that the next slowest would have saved. A silent one is charged for all its silences, from their
beginning. A tenth of the time that passes is forgiven.

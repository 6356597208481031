# Voters: no confirmed write is forgotten

**Problem.** A write was acknowledged once two machines had its stamp, and a new leader went on once it had heard two. Two and two need not meet. On real etcd
with one old disk, two machines of eight booted first after a power cut. A job that was `done` was forgotten and its id given out again, and every coordinator exited when the other six came.
[The earlier record](bugs/only-witness-is-away.md) said that no mend was possible. That assumed that the cluster must never wait.

Three things were wanted at once:

1. Nothing confirmed is forgotten, whatever state etcd goes back to, whichever machines are away, and with one node's machine on an old disk.
2. A leader that loses one machine of two, or one rack of two, goes on.
3. If the leader was in that rack, its successor should go on too.

## Options

| option | outcome |
|---|---|
| A majority of all machines that were ever known | Safe. But it stops for good on one machine of two, and a cluster that loses machines one by one stops at half |
| A majority of voters, which change by steps that a majority of the old set agrees to | Safe, and shrinks to two. Half can never agree, so 2 fails |
| Half may agree to a step, and a new leader needs more than half | Safe, with no clock. But 3 fails: half of all losses of a rack take the leader, and need an operator at night |
| Half may agree to a step, and half may vouch to a new leader | Forks. Each half does one of the two. The model finds it |
| Ask etcd whether a member has restarted, or have standbys watch it | A member that is down cannot be asked. A standby cannot tell what was written and forgotten between two looks, and a coordinator that restarts has watched nothing |
| Five or seven voters, and not every machine | A commit would wait for fewer disks. But three particular machines of 300 could then stop a successor, and every node needs the stamp anyway, to keep an old catalogue off its disk |
| **Half may do either, but never at the same time: leases** | Chosen. It costs the first write after such a loss 16 s |

Only the last was built. The others were rejected by argument.

## The rules

- The catalogue lists sets of voters: one, or during a step the old and the new. Every write that changes the list draws a stamp.
- A stamp is **acknowledged** once it is at least as late as the list's, and a majority of every set has it on its disks.
- A step **ends** once the new set's majority has the list's stamp, and so has each old set's majority. Exactly half of an old set will do once a lease's length has passed since the stamp went out.
- A node has a **lease** from a reading of its own clock, which the leader returns after a commit, behind all earlier stamps. It is kept in memory only.
- A new leader is **sound** once, in every set, those that have called with no stamp that it lacks weigh more than half. Blank disks do not count, and neither does the heaviest machine that has had no lease since it started.
  Exactly half will do if one of them had a running lease when this leader took over. Once all of a set have called, no machine is taken away, but [blank disks still do not count](bugs/blank-disk-completes-the-vote.md).

## Why that is safe

A leader lets a node in only if its catalogue has drawn the node's stamp. So the stamps on one disk lie on one line of history, and a catalogue that has the latest has them all.

Let a new leader find the state S, and let some acknowledged write be missing from it. Take the first acknowledgement, or end of a step, that S lacks. Sets are dropped only by the end of a
step, so it was made under a list that shares a set with S's. Either a majority of that set has a stamp that S lacks, or exactly half has one and has waited out the leases.

The voters that the leader counts weigh at least half, after the one machine that may have an old disk is taken away. They meet every majority, and the node in both shows the stamp. They miss a half only if they are exactly the
other half, and then one of them had a running lease at the takeover. That node has not seen the step's stamp, so its lease began before the stamp was drawn. The step could therefore end only after the takeover. But its
end is a write, which the takeover has fenced off.

A leader may replace a new set that it has proposed itself, since it knows that it never let that set stand alone. One that it has inherited stays in the list as an old set.

**What this assumes.** Clocks run at about the same rate, which matters only when the voters split exactly in half. At most one machine has an old disk that has not yet caught up. That machine did not have half of the votes or more in the time that etcd
has forgotten: one of two machines is then the only one with a write, and no rule can help. [Beyond that](bugs/voters-beyond-assumptions.md) a write can be forgotten.

The embedded store at first had laxer rules, which [lost writes](bugs/embedded-old-copy-forgets-writes.md). It now [has these](bugs/embedded-catalogue-single-copy.md). Four machines have [one more](bugs/voters-wait-for-dead-machine.md).

## How it is checked

`history/tests/model.rs` runs the real rules among modelled nodes. The store returns to any state that it has had, deposed leaders linger, messages are late by any time, disks stick, and one machine at a time gets an old disk. Every answer must
contain all that was confirmed before it was asked for. A second run adds an operator who replaces a token with every write and restores any backup over any store, unless that would bring back voters that have been replaced: no answer may then show a replaced token or repeat an id.

20,000 seeds hold, and the test runs 6,000. With one rule broken at a time, it fails at these seeds:

| broken | seed |
|---|---|
| any two machines vouch, as before | 4 |
| half vouches without a lease, or with one that has ended | 13 |
| only the new set acknowledges during a step | 164 |
| half acknowledges | 177 |
| half ends a step without waiting | 428 |
| a minority ends a step | 509 |
| a machine that has restarted is believed | 3,108 |
| only the last set is asked by a new leader | 4,565 |
| a stamp from before the list counts; an inherited set is replaced | none of 20,000, so each has a test of its own |

The simulation has the whole cluster: `minority_boots_first` on two to eight machines, `half_is_lost` with and without the leader, and `every_keeper_hangs`. Its older scenarios in which too few machines are left now have an operator who accepts the loss, and
still demand that nothing is lost.

## What a commit costs

One small write (`POST /v1/quotas`), from the request to the answer, with one member of etcd. All processes shared four cores and one disk of a host with a load of 65 to 95, so 300 nodes took turns to sync. Release builds, in turn, three
runs each; every figure is a run's median in ms, of 40 writes a quarter of a second apart or 100 in a row.

| nodes | | apart | in a row | the leader's processor, in a row |
|---|---|---|---|---|
| 16 | before | 11.9, 12.5, 14.2 | 6.3, 9.2, 9.1 | 2.2, 2.5, 2.4 |
| 16 | after | 13.9, 14.9, 15.8 | 10.7, 12.9, 11.8 | 2.2, 2.9, 2.7 |
| 300 | before | 26.9, 30.2, 28.8 | 40.4, 32.8, 42.2 | 10.6, 12.2, 13.4 |
| 300 | after | 56.0, 71.6, 61.7 | 61.2, 57.2, 46.5 | 14.1, 14.1, 13.5 |

Every node wrote every stamp before too. The answer now waits for the median disk and not the second fastest, which here means for 150 syncs on four cores, and so takes twice as long at 300 nodes. The worst ninth decile was 466 ms, against 65. Machines with
disks of their own sync side by side, which was not measured. No pass waits for a commit. An idle leader of 300 nodes went from 2.5% of a core to 3.1%, with the leases, and `up` from 3.7 s to 4.9 s.

## Wrong guesses

- **Drop a voter as soon as it is down.** A cluster that is shut down one machine after another then depends on the last. A voter now stays for a failure timeout, unless it misses a write and the others could not spare one more rack or machine.
- **A bare majority should shrink at once.** In seed 20 of `store_keeps_forgetting`, two nodes of five restarted 70 ms apart, and each was back within 90 ms. A step to three voters began, the power failed, and one of the three stayed away.
  The wait was then right: the step might have ended, and the absent machine and one with an old disk acknowledged a write. But the step was needless. A set that can spare a machine after a power cut now stays for 2 s from the first absence, while the rest are a majority.
  No write waits for that. The price is that one more loss within those 2 s stops writes until a machine returns. The test is unchanged.
- **Any heartbeat renews a lease.** A leader that is cut off from etcd keeps its nodes for 15 s, and would have renewed their leases while its successor's step ran out. A lease now needs a commit.
- **Reads wait for the latest stamp.** A step draws stamps too, so reads would have stopped for 16 s whenever one machine of two went. They wait only for writes that clients can see.
- **Every read waits for every visible write.** An audit killed three machines of five under load. A write was under way, so nothing could be read until they returned. Snapshots and ended jobs now wait only for writes to their own records.
- **A leader that finds no tail should exit.** If the machines booted half a minute apart, a voter showed the loss long before a keeper came. It now leads again until every voter has been asked.
- **A step ends as soon as it has its votes.** In a storm of the simulation, one disk of two failed its syncs for 10 s. Its first vote on healing ended the step that dropped it, and the other machine then died. A step no longer drops a voter that is back.
- **A node is late if another is ahead of it.** When every disk hung, none was, and `status` said nothing while writes waited. It is now late by the time at which the stamp went out.

## What is left

- If the last voter dies, machines that return cannot take its place without the operator.
- A blank catalogue whose first machines are new is a new cluster for all that anyone can tell, until old ones call.
- The two `tail.rs` stay where they were. One is a file format of the node's disk and the other the catalogue's digests, and neither crate may know the other.

## The finer rules

A node that is away loses its vote, if those that remain have half of the votes, and regains it when it has caught up. So a cluster can lose its machines one after another, down to the last.
Usually the vote goes after a failure timeout. If the others would have no majority after losing one more rack or machine, it goes at the first write that the node misses. Five machines or more
first allow 2 s for a restart, if no write waits for it.

An empty disk vouches for nothing. If half of the voters are empty, such as one machine or one rack of two, they may have gone on alone and given their votes to new machines. So the leader waits
for any such machine to call, or for `accept-loss`, unless the other half still has its leases.

The embedded store has the same rules, but it is old only if the coordinator's own disk is. So only that machine's old or empty disk counts against it, unless the catalogue has been seen
to go back, or was last led on another machine or in another folder. If the coordinator has a machine to itself, a majority is therefore enough after a power cut, and two of four go on like any other half.
A lease counts only if the coordinator has restarted in the very same folder, with no reboot. A copy of that folder needs a majority, whatever its machine's name and path.
With either store, a new cluster answers only `status` until a node has joined.

No store deposes a leader whose catalogue is embedded. So if it has been paused, or out of reach of more than half of the voters, for half a failure timeout and 5 s, it may have been
replaced, and its reads wait as writes do. A node that has ended or is paused is not out of reach, as long as its machine answers. It may have been restarted on another port, so a
successor also calls the address at which the catalogue was last led. The reads of a leader there then wait, unless half of the voters are with it. Once the voters have vouched for the successor, the
old leader's `/readyz` fails. A leader that may have been replaced calls no token wrong, but has its client try again.

- A keeper that fails or is silent for 2 s is replaced. One must have the write however slow they all are.
- A keeper reads its tail again after every 20 s of rest. If it finds damage, it is sent a new copy, and counts for no write until it has that.
- A tail takes 128 MiB and up to three times the catalogue, compressed. Neither the copy nor the writes may take over a quarter of the disk's free space. A keeper that logs
  `cannot keep a copy of the catalogue` has another appointed beside it, and asks for a new copy as soon as it has room.
- Whenever a coordinator gives up a state of the catalogue for another, it first saves that as `CLUSTER-STAMP.backup` in its folder, unless it had confirmed nothing. The log names the file. That happens when etcd has forgotten a restore, which is
  then made again, and when etcd ends with writes of which no client was told. It also happens when the last leader finds etcd empty, or led by another. If the cluster has gone on, the file is not needed.

# The catalogue is a log behind one register

**The problem.** The coordinator needs atomic writes that a deposed leader cannot make, on redb, on etcd and in
simulation. etcd takes at most 128 operations and 1.5 MiB in a transaction, and one submission of 200 jobs is
already over the first limit. Its usual Rust client needs `protoc` before cargo starts.

**Options.** Only the last was built, so there are no timings to compare.

| option | why not |
|---|---|
| etcd's leases and election | A lease is no fence (Jepsen on etcd 3.4.3), so each write needs a comparison anyway. And leadership would be code that neither redb nor the simulation runs |
| One etcd key for each record, fenced by the term | A large write needs a staging protocol of its own. And a write that timed out can still land later, after newer writes of the *same* term |
| A log of compressed writes, and one `head` that every write compares and swaps | chosen |

The head carries a sequence number, so no value recurs. That settles a write whose reply was lost: repeat it, and
either it applies or the head is already what it would have made. Taking over and showing a sign of life are the
same swap. A store is then three methods, and the leadership that the simulation tests is the one that runs on etcd.

The price: `etcdctl` shows the leader but not the jobs, a new leader reads the whole log, and the leader rewrites
all contents whenever the log has grown to three times their size.

etcd is reached through its JSON gateway with hyper, which needs no generated code.

## What etcd does with an old disk

The guess was that etcd protects itself. It does only while its leader lives. On three members of 3.4.23:

- A member restarted on an old or an empty disk, with the leader up, panics: `tocommit(11) is out of range`.
- With C down, A and B acknowledged `k=3`. A was stopped, B was put back to an old disk, and C started. They elected a
  leader and served `k=2`.

Phantom would have taken the older catalogue at its word and deleted the newer outputs as garbage. So a coordinator
now remembers the highest sequence number that it has seen, and refuses to lead on a lower one. That does not help if
every coordinator restarts as well, which is why [the procedure](../docs/etcd.md) replaces such a member by a learner.

## How the leader uses etcd

Every write is a transaction that compares `head` with the value that the writer last saw. Phantom uses no
lease, lock or watch, so a paused leader cannot write after it has been replaced. An idle leader writes
twice a second; a standby reads four times a second. Nodes never talk to etcd.

The heartbeat has a thread of its own, and goes on while a large catalogue is read, compacted or copied, and while the leader
is busy. It stops if the leader has got nothing done for three failure timeouts, and a standby then takes over.

A member that is silent for 2 s is passed over. An answer may take as long as it keeps coming, and over a slow link the records become smaller, down to 16 KiB.

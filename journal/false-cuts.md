# A node that looked cut off, and a seed that did not replay

This settles what [the audit of shared passes](audit-shared-passes.md) left open.

## Why a sound node showed as `down`

**Problem.** On an overloaded host a node sat out as `down` for a few seconds, three times, although its heartbeats came. We suspected
[the bound on a node's threads](threads.md).

**That guess was wrong.** Heartbeats, pings and keep-alives run on the thread that serves sockets, and never wait for a driver or for the disk.
A node that is connected shows as `down` only when a peer's *probe* of it has failed. We reproduced that by giving a whole audit one core:

```sh
taskset -c 0 python3 -m audit run --out DIR --large-edges 100000 --seed 204 --faults 12 --memory-mib 128 --routing direct \
    --kinds idle_connections,long_in_lists,slow_processor --restless --habits groups,chains,sums
```

| one run each, on a shared host | 481b9b3 | 3f52696 |
|---|---|---|
| runs that gave up because a peer "left before the others" | 45 | 27 |
| runs that gave up because a call timed out | 2 | 0 |
| probes that failed, each of which puts a machine out | 12 | 0 |
| rules kept, of 29 | 28 | 29 |

The first row was the surprise. We had thought that a probe follows only a whole timeout of silence, and so may be short. But one also follows a
link that a peer has closed, and it is then the only evidence. It was the strictest test in the system:

| cause | mend |
|---|---|
| A probe had half the failure timeout *in all*, for a connection, TLS, the secret and the call, which are five round trips. A heartbeat has the whole timeout for one message | A probe is an ordinary call |
| Even an ordinary call had one timeout for its whole handshake | Each round trip has its own, so only silence fails a call |
| A stranger's first 64 connections were safe for 2 s, whatever the timeout, and members waited behind them. The backlog then drains at 3,200 a second, so the wait could be 3.3 s | The grace period is a quarter of the timeout, which is 2 s by default as before |

The price is that a link which really is cut is found after 16 s by default, and not after 12. We also thought of giving no grace at all to an address that has never
authenticated. That would stop a flood at once, but a machine's first burst of honest connections looks the same. It was not built.

## Why sound disks were called slow

Here the bound on threads was a cause. A measurement of the disk waited for its turn among all the node's blocking calls, and the wait counted as the disk's.
If reads or checksums held every turn for 400 ms, the verdict was 5 MB/s. A measurement now has a turn of its own, out of the same number.
We found this by reading, and a test shows it. Neither run above called a sound machine slow, so we cannot say that it explains all eight cases, and
not those of links. Eighteen nodes on an overloaded host do take disks and cores from each other.

## Why a seed did not always replay

`a_seed_replays_exactly` had failed twice. Tokio's `watch` spreads its waiters over eight lists **at random**, to spare a lock, and so wakes them in a
random order. Several tasks wait on a pass's routes, and several requests on the leader's news. Whichever woke first wrote first, and so drew another latency from the
simulated network. Seeding Tokio's generator needs its unstable flag in every build, so both now use `Notify`, which keeps an order.

Two runs of `phantom-simulation 80 --restless` gave different tallies before, such as 693 and 692 answers of moved jobs, and equal ones after. The test's own
seeds passed before as well, so a unit test now holds the order. Heartbeats also carried the real process's memory into the simulation, and no longer do.

## Components' checkpoints

A pass of components saves nothing while it joins its pieces across nodes. The joining changes no container, so a checkpoint within it would have the bytes of the
one just before it. We left the engine as it is. The test had allowed a gap of 20 supersteps anywhere. It now demands a checkpoint at every superstep but those of the joining.

## The last audit's five mends, read again

| mend | verdict |
|---|---|
| Slots beside endless passes; the time to reconnect; 16 MiB of orders | Sound |
| Moves keep to the batch's groups | Sound. The report's count of groups is also capped by the plan, so it no longer shows groups that were formed for later work |
| A pack is numbered again when it has been overtaken | **A race was left.** Two packs with one blob could both pass the check and then enter the index in the wrong order, which left the dead copy in the higher one. The higher now keeps it |

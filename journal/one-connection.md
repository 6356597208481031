# One connection, one count, one road

**This was the design, and the product differs from it in places.** [The last section](#what-has-been-built) says how, for parts 1, 2 and 4.
Three kinds of bug remain: waits that never end, overload that feeds on itself, and work that grows with the files or with the square of the nodes.
Their mends meet in the same code, so they are designed together here, in eight parts. [The order of landing](#the-order-of-landing) divides the files.

Figures marked *measured* come from independent tests of d6836233, or from [a thousand nodes](thousand-nodes.md). **All else, but for the last section, is reasoned from the code at 5493e834,** and every constant is a first guess.
N is nodes, S shards (4N), P the splits of a vertex table, and T the silence timeout. Paths are under `crates/`, without their `src/`.

## The problem

| *measured* | cause | part |
|---|---|---|
| On 300 nodes, with no fault, a first filtered batch restarted its passes 2 to 5 times and lost 100 s of 231. A pair of nodes dialled 6 to 13 times for one job | A call needs a connection to itself, and giving it up closes that | 1 |
| The busiest machines had 3,000 to 4,000 connections whose callers had gone, at 1.2 ms a handshake | Nothing looks whether the caller is still there | 2 |
| One frozen disk kept jobs `running` for 636 s, with a healthy `status` | Keep-alives come from a timer | 3 |
| A node that was behind was dialled about 3N times a second | Each of five loops repeats at its own rate | 4 |
| A cut rack began 20 epochs in 3 s. Five returning nodes had five layouts built | One failed probe is a verdict, and each verdict an event | 5 |
| On 1,000 nodes no job ended. An export of `parent` took 293 core-seconds, where `kcore` took 7 | Columns and ids cross as N² calls that no run owns | 6 |
| With 100,000 files, 200 MB would have stayed on one copy for 49 minutes. With 60,000 and a queue, the leader stopped answering | A split is an object, and the leader walks the objects | 7, 8 |

[Some first steps](bugs/lateness-adds-handshakes.md) have been taken, and ids are now [looked up](../crates/node/src/id_index.rs) in each shard. Those move the limits, and were not measured at that size.

## 1. One lasting connection

A `Client` has one connection to each peer, and at most one dial under way. A call is a stream on it. The dial belongs to a task of its own, so a caller that gives up wastes no handshake.
`Client::call` and `Server::handle` keep their signatures.

- **Cancelling.** Dropping a call resets its stream, and closes nothing.
- **Windows.** Each stream has a window, and streams take turns by the frame. The connection has no window that matters, so a reader that stops holds up only itself.
- **Checksums.** Every byte, the multiplexer's own too, lies in today's numbered frames. A damaged grant of window would otherwise be a silent hang.
- **Silence belongs to the connection.** While a call is open the caller sends keep-alives, and the server sends its own only while it hears something. So a link that is dead one way falls silent both ways.
  Each call fails with `TimedOut` after its own T of that. The first retires the connection, and later calls share the next dial. That keeps today's escape from one connection that starves alone.
- **Heartbeats never wait behind bulk.** They stay off this connection. A node opens a second session to the leader, `Purpose::Pulse`, for `Report::Heartbeat` and `Order::Heartbeat` alone.
  The leader's task for it writes the time and the `Vitals` to a cell for that node, without the lock, and the tick reads the cells. The pulse names its session, and either one's end ends both.

**Types.** `transport/calls/`: `Line` (one connection and its task), `Streams` (turns and windows, with no I/O) and `Stream`. `coordinator/pulse.rs` and `node/pulse.rs`: `Pulse`.
**Deletes.** The idle pool and its three constants, the turn for each holder in `reshape/pull.rs`, `hear_part`, and the probe's own `Client`. **Changes** `WIRE`.

**Counted tests.** 1,000 calls at once, half given up, dial once. A night in the simulation has at most 1.5 dials for each ordered pair at N = 8 and 32: one for calls, and half a link of the mesh.
With a report of 100 MB on a slow link, every heartbeat arrives within its period.

| rejected | why |
|---|---|
| A larger pool, or one dial at a time with today's protocol | Giving a call up still costs a handshake, which is the feedback |
| Calls on the mesh's links | Those end with each epoch, the leader has none, and in a grid most pairs have none |
| One connection for both directions | Halves the dials, but needs a rule for two that dial at once, and hides a firewall that passes one way |
| QUIC | Its timers and congestion control would have to run in the simulation, and users would have to open UDP |
| `h2` | It works, but [takes three times the memory](#what-has-been-built) for each peer |
| Heartbeats as a stream with priority | No priority passes what is already in the kernel's buffer, or the leader's lock |

## 2. Nothing is done for a caller that has gone

A handler is dropped when its stream is reset or its connection ends. **No handler needs to run to its end.** Each must already bear the death of its process at any await. What must not be cut is a *step*, and steps are already tasks or threads of their own:

| handler | what outlasts it | why that is safe |
|---|---|---|
| `Put` | A write or a sync that has begun | Written and not synced is what any upload leaves that stops between two batches. Nobody is told that it is durable |
| `Verify` | `call_off`, which comes before its first await | It only keeps a copy |
| The leader's tasks (`Claim`, `Begin`, `Finish` and the rest) | `Task::run`, which is one blocking call that keeps its turn | One that still waits for its turn is dropped, which is safer than running after its successor |
| `Pull`, and a download's first use of a column | The making of the column | Otherwise a client that gives up after 20 s would [never see a large one](wide-tables.md). In part 6 a run owns it |
| `Get`, `List`, `Excerpt`, and all of `holders::serve` | The poll that is computing | They only read. The turn must move into the driven future, or it is free before its thread is |

So there is no flag for it. The rest of the rule:

- `Workers::blocking` and `writing` wait for their turn in a task that outlives the caller. A read whose caller has gone by then is skipped. A write is still made, in its order.
- A port accepts without waiting for turns, drops a socket that is already closed before any cryptography, and takes the newest first when more than T/4 behind. That deletes `free_accepts`.
- The leader drops a greeting whose connection has closed before it takes the lock.
- A queue of handlers is a `Queue` of part 3, and has a bound. Beyond it the answer is `Busy`, which is no fault. A full HTTP port makes newcomers wait, and evicts only idle connections.

**Counted tests.** Of 1,000 queued calls that are given up, none begins. A port with 4,000 closed sockets before one live caller makes one handshake. 60 abandoned greetings make no event.
**Rejected:** a deadline in each request, since slow work that advances has none.

## 3. A count that only work raises

**This was [built in a simpler form](bugs/stuck-waits-never-end.md),** in which work is judged only on the node where it runs.

`runtime/progress.rs` has all of it. Each request, run and repair task has a `Progress`. It is ambient, as the stop signal is: `Workers` carries it to drivers, forks and blocking calls, so no signature changes.

```rust
impl Progress {
    pub fn scope<F: Future>(&self, work: F) -> impl Future<Output = F::Output>;
    pub fn count(&self) -> u64;
}
pub fn raise();                                  // of the scope that this thread is in
pub async fn watch<T>(patience: Patience, work: impl Future<Output = T>) -> Result<T, Stalled>;
pub struct Stalled { pub waited_for: &'static str, pub at: Option<String> }
pub struct Queue;                                // a bounded semaphore whose waiters inherit
```

**Five places raise it:** a disk call that returns, in `Store::reading` and `writing`; a task of a fork that ends; bytes of a call or a batch that move; bytes from a mount or an object store; and a barrier that ends.
No timer does. A loop that may compute for longer than T without any of those raises it at its safe points.

**A waiter inherits.**

| who waits for | inherits |
|---|---|
| a turn in a `Queue` | the counts of those who hold its turns |
| a call | the handler's, which that call's keep-alives carry. While even those cannot get through, the bytes that arrive on the connection |
| a run, at the leader | the sum of its members', which heartbeats carry |
| an HTTP request | the same count, as the answer to "at work?" |

Waiters can form a circle, and one step would then echo round it for ever. So news carries the number of waits that it has crossed, and is not passed on after eight.

**Only owners watch:** the leader for each attempt and repair task, `first_answer` for each holder, and the client for each command. Patience is 4T, counted in the watcher's own ticks so that a pause blames nobody, and it doubles for the same work.
A stalled holder counts as failed, so the other is asked, and it is asked again later. A stalled attempt ends with `Fault::Stalled`. Each member names its innermost wait, and the node that waits for no other node is blamed. `status` shows that wait.
A wait that is right, as for a disk with the last copy, goes on and is shown in the same way.

**Deletes.** `server/at_work.rs`'s set of steps, `Pulled::NotYet` and its polling, the topology's patience by vertices, and the fixed head starts: a second holder is asked when the first's count has stood still for a second, so one that is at work is never doubled.
The disk's watchdog stays, since it judges the disk and not a wait. Clippy forbids `Semaphore::acquire` in `node`, `storage` and `server`, as it does bare blocking calls. **Changes** `WIRE`.

**Counted tests.** The simulation freezes the k-th wait for good, with k from the seed. Every job must end or fail with that wait's name. With every step slowed a hundredfold, none may stall.

| rejected | why |
|---|---|
| A deadline for each of about thirty waits | Each is too short for a slow link or too long for a frozen disk, and the next wait has none |
| Processor time as progress | A loop of retries has plenty |
| One count for a node | A busy node hides its one stuck request |
| An argument in place of a scope | It would touch every signature between a handler and the disk |

## 4. One budget for all that lateness causes

`runtime/budget.rs` has `Budget`, of which a process keeps one for each target. A first try is free, and earns a tenth of a token, up to ten. A hedge, retry, probe or greeting takes `budget.extra(target).await`, which costs one.
With none left, one extra at a time goes after a rest that doubles from T/8 to T, with seeded jitter. An answer ends the rest. So lateness adds at most a tenth, and nobody is given up for want of tokens.

N callers' floors still add up at one target. So the leader has at most four probes out for each target, and `Busy` carries a time to stay away.

Attempts are counted too. `Fault::Network` and `Fault::Stalled` count against a job's eight tries unless a verdict on some node explains them, and their rest doubles from 200 ms. A malformed message becomes `Fault::Unreadable`.

**Deletes.** The rests in `runtime/holders.rs`, `RETRIES` in `storage/service.rs`, `HANDSHAKES`, `PROBES_A_SECOND`, and the redial loops of the node and the client. No format changes.
**Counted test.** A target that answers ten times too slowly gets at most 1.1 times the requests of a quick one, and one more for each caller and rest.
**Rejected:** a circuit breaker, which refuses first tries and so can give up the last copy; and backing off in each loop, whose sum has no bound.

## 5. Busy is not cut, and one event is one epoch

A probe has a number, and an answer to an older one is dropped. It is an echo of 16 KiB on the lasting connection. Only after a link of the mesh has failed to dial does it dial too, since that is what finds a node with no descriptors.
`Vitals` gains `lag`: the longest that the sockets' thread, or a caller in the accept queue, has waited in that period.

**A failed probe is a cut only if both ends' heartbeats cover its whole time, with a lag under T/4.** Load cannot make that evidence. Otherwise the verdict is `Busy`: no cut, no survey, and a probe later.
A node that stays busy is slow, and [is borne until it has cost its price](patience.md). So one that is both starved and cut off still goes.

`membership/settling.rs` has `Settling`, which replaces the pause of 200 ms.

- The first loss stops the runs that it dooms, at once, as today. New ones wait until no member's heartbeat is overdue and no survey is open, or for T at most.
- Further losses join that event and do not lengthen it. The loss of a node that had no duty begins none.
- The epoch ends once, when the event does, and only if a run has begun in it. Today `interrupt` also ends one in which nothing runs.
- Returns are gathered likewise. A layout is regrown when all who left together are back, or none has come for T/4.

**Deletes** `SETTLING` and `is_epoch_overdue`. **Changes** `WIRE`. It costs up to T before work resumes, when one failure comes while another node is late.
**Counted tests,** on the state machine with 300 nodes: 100 failed probes of lagging nodes put nobody out, where a copy of today's rule put out 66 (*measured*). A rack that is cut over 3 s makes one epoch, and five returns one layout.
**Rejected:** asking for k failures in a row, which load makes as easily as one; and a longer timeout, which slows every true verdict.

## 6. All-to-all work is a run

We [chose pulls over a run](wide-tables.md) because every reader would need a way to wait for it, and its output would need repair. Both objections go if the run stays below `Reshaping::chunk` and commits nothing.

```rust
enum Derived {                                   // protocol/reshape.rs
    Column(usize),                               // of the vertex table
    Names { output: Object, column: usize },     // the string ids of a result's keys
}
Report::Want { snapshot, shards, derived }       // a reader has missed its shelf, or has gone
Order::Reshape(RunId, Reshape)                   // the members, each source's reader, and the pieces
```

The leader merges wants into one `Work::Reshape` for a snapshot at a time. Its members are one holder of each shard. For a queued job it adds the filter's columns itself. The run takes no slot, since passes that hold slots wait for it; its memory is the slack that pulls take today.
Readers inherit its count. It stops when nobody has wanted it for a minute, and after a fault the next attempt makes only what the shelves lack.

- **A column** is one round. Each source decodes its splits and sends the rows to their shards, through the [grid](routing.md) and within the mesh's credits.
- **Names** are three, as `join/` already does for other snapshots. A key is a rank, so its range says which member knows its shard. Each shard sends its distinct keys there, they are passed on to their shards, and the strings come back.
  That index takes one more round, once for a snapshot, and 2 bytes a vertex on the shelves. The outcome is shelved as the chunks of a text column. Exports, downloads, paths and `uses` read it as any other, and the client keeps no ids.
- **A piece** is some columns of one shard of each member. The leader sizes it to a quarter of the least scratch room, and counts it in admission and quotas. A reader pins the piece that it is in, and others go by age.
  A column of one shard that does not fit is refused at the start. Nothing overflows into memory.
- **A few rows** need no run. `--top --with` asks the sources of those rows, and picked rows keep `NameKeys`. Each is at most N calls for a command, on connections that exist.

**Deletes.** `reshape/pull.rs` and `whereabouts.rs`, the handler in `scatter.rs`, `Sought::Sources` and `ToldRoutes`, `Shelves::shed`, the `Directory` in the orders of passes and exports, and `client/results/ids.rs` for string ids.
**Changes** `WIRE` and the blobs that clients ask for. Nothing stored changes, so old snapshots gain too.

**It costs** a barrier, so the slowest holder sets the pace, and a lost member costs everyone a piece. A table that needs several pieces is decoded once for each. A first small download with string ids pays for the index.

**Counted tests.** A first filter makes no call between nodes but for its own shards' blobs, at N = 8 and 32. Naming reads each shard's ids once for a column, whatever the row groups.
A table of ten times the scratch room is exported within that room. A client's peak memory for 272 rows is the same at ten times the vertices.

| rejected | why |
|---|---|
| Keep the pulls, on shared connections | Ends the handshakes. But a million connections and calls for each column remain, and work that nobody can cancel. It is the fallback if the run is late |
| Relay the pulls through the grid | A second router, for one of three uses |
| Rounds inside the pass that needs the column | Its members are a group and not the holders, and a download has no pass |
| Store the ids a second time, by key | Changes `SHARD`, doubles what may be most of a snapshot, and leaves old ones slow |

## 7. Small splits are stored together

`SplitWriter` adds splits to one open object until it has 256 MiB or is 30 s old, and syncs and reports them together. So 3 TB are about 12,000 objects, and 200 MB one for each node, whatever the files.

`StoredSplit` gains `first_piece`, and the object's count of pieces. Both default to what an object of one split has, so old snapshots are read by the same code. `stored_as` names the object, which stays while any of its splits is listed.
`--like` reads a file again if less than half of its object is still listed, which bounds the waste. A repair task is filled to 256 MiB in place of four bodies. `Index::packs_of` gets a map from an object to its packs, which old snapshots need too.

**Changes** `CATALOGUE` and `WIRE`. Shards list splits by number, so `SHARD` stays. **It costs** a failed attempt up to 30 s more of its reading.
**Counted tests.** The same rows in 100 and in 10,000 files make as many objects, within N, and as many repair tasks. Ten times the files take at most twelve times the steps of the index.
**Rejected:** merging files into one split, since a split is what `--like` and a resumed load recognise; and storing splits in their source's shard, which no other snapshot could share.

## 8. No event of the leader walks all splits or results

| today | becomes |
|---|---|
| `presence_of` looks up every object, for each candidate of each round: 34 ms at P = 358,000 (*measured* on a copy of the loop) | `Inventory` keeps the missing objects of each snapshot, updated where an arrangement changes |
| A listing names all that a node has, and `Inventory::update` walks all entries | `Report::Stock` has the changes since a numbered listing, and a sum over the whole. A full one comes with a greeting, or when the sums differ |
| A greeting, a failure and a change of the ring each walk all entries | Entries point to a slot for their arrangement. A node's failure changes the slots, which are few. A full listing is compared outside the lock, and applied 30,000 steps at a time |
| Each node's order is cut from the whole plan: N·P steps | One pass deals the splits, and a node gets only its own |
| A job's text is parsed in each round | It is parsed once, on admission |
| Each greeting and probe has the nodes judged | Once a tick, and before whatever commits or starts |

A node's copies count only once its listing has been applied, and a failure takes them away at once. So the delay errs only towards waiting. **Changes** `WIRE`.

**Counted test.** `Context` counts steps, as it does allocations, which these walks do not make. The maps of entries and splits are reached only through iterators that charge it.
With 1,000 nodes, 400,000 splits stored singly, 73,000 results and 240 queued jobs, no event may take more than 100,000 steps, through a failure, a return and a new leader.
**Rejected:** a finer lock, which ends the state machine's replay; and a cache that expires, which is a stale answer about lost data.

### As built: parts 7 and 8

Part 7 came first, since it makes most of part 8 small: 400,000 files are some thousands of objects, and at most tens of thousands at 3 TB.

- **An object takes one split at a time,** so a node has as many open as it reads at once. Its pieces stay contiguous, and it is never larger than its limit and one split.
- **It is sealed at a quarter** of what the node has stored so far (4 to 256 MiB), at a quarter of the attempt's age (1 to 30 s), or at 2,048 pieces. Fixed limits of 256 MiB and 30 s would have put a small table on a few pairs of disks,
  and cost a short load all its progress. A failed attempt loses up to a quarter of its reading.
- `StoredSplit::pieces` and `bytes` are the object's, as they always were, so receipts, repair, scrub and drains did not change. A snapshot's record lists its splits by object, in about 20 bytes each where it took 60.
  Quotas count whole objects.
- **Listings stay whole,** with no numbers, sums or slots. A listing or a failure takes a step for each object that the node may have, which is its own splits and every result. Idle listings grow rarer once all nodes' have ten million objects.
  Listing only changes would end that step, but the leader's belief could then drift from the disk, which is what whole listings rule out.
- **A change of the ring** still unsettles every object and places all objects of splits, in one event each. The start, the commit and the removal of a load each take a step for each file.
- Steps are counted by `steps.rs`, in tests only.

## The order of landing

Step 0 is one small commit: the new messages and fields in `protocol/`, `WIRE` and `CATALOGUE`, and `progress.rs` and `budget.rs` with their tests. After it each file has one owner, and others ask that owner for their few lines.

| owner | parts, in order | files | needs |
|---|---|---|---|
| A | 1, the ports of 2, the pulse | `transport/`; `node/` `pulse.rs`, `leader.rs`, `reports.rs`, `probe.rs`; `coordinator/` `pulse.rs`, `sessions.rs`, `leader.rs` | |
| B | 3 and 4 on nodes, and the handlers of 2 | `runtime/`; `storage/` but for `index.rs`; `node/` `holders.rs`, `lookup.rs`, `topology.rs`, `routes.rs`, `running.rs`, `session.rs`; `delegate/`; the simulation's frozen wait | A's part 1, for counts across calls |
| C | 5, then 3 and 4 for attempts | `coordinator/` `membership/`, `runs/mod.rs`, and in `cluster/`: `mod.rs`, `nodes.rs`, `standings.rs`, `faults.rs`, `patience.rs` | B's counts in heartbeats, for its second half |
| D | 6: columns, names, then pieces | `node/` `reshape/`, `directory.rs`, `used.rs`, `join/`, `export.rs`, `columns.rs`, `cut_blobs.rs`, `rows/`; `coordinator/` `runs/attempt.rs`, and in `cluster/`: `whereabouts.rs`, `uses.rs`, `attempts.rs`, `reshapes.rs` | |
| E | 8, then 7 | `coordinator/` `replication/`, `queries/`, `scheduler/`, `context.rs`, `like.rs`, `work/splits.rs`, `tables/records/`, and in `cluster/`: `splits.rs`, `stocks.rs`; `node/` `split_writer.rs`, `upkeep.rs`; `storage/index.rs`; `ingest/source.rs` | |
| F | 2, 3 and 4 over HTTP, then downloads of names | `server/`, `client/` | D's names, for its second half |

1. Parts 1, 5 and 8 land first, and each alone. They should end the collapse on 300 nodes, so run that again before going on.
2. Counts land next, but at first only show in `status`. Let them fail work once the tests of slow links and slow stores show no false stall.
3. Then the budget, and parts 6 and 7. Run 1,000 nodes only after the columns of part 6.

Part 6 is the largest, and the least sure: nobody has timed a round of whole columns through the grid. Time that before deleting the pulls.

## What has been built

The shared connection is in `transport/calls/`. Commit 32ea262c does the same with `h2`. With it alone, 300 nodes across machines ran a night of 200 jobs in 116 s with no epoch, where it had taken 231.

### Measured

`cargo run --release -p phantom-transport --example calls -- tls` calls between two threads over loopback. The heap gave pages back as a node's does, with `MALLOC_MMAP_THRESHOLD_=2097152 MALLOC_TRIM_THRESHOLD_=4194304`.
These are medians and ranges of five alternating runs, on two shared cores of **a very busy host,** so trust memory and processor time over the clock. Those two count both ends.
Both multiplexers had chunks of 64 KiB and windows of 1 MiB, where 6deab670 itself has 4 MiB.

| with TLS | a connection for each call | `h2` 0.4.21 | **our own** |
|---|---|---|---|
| an idle connection, KiB | 30 | 100 | 36 |
| the same after 2 MiB | 58 | 106 (102 to 112) | 36 |
| a small call, µs | 27 (27 to 109) | 50 (43 to 64) | 39 (36 to 42) |
| the same, core-µs | 40 (29 to 78) | 60 (53 to 95) | 44 (42 to 58) |
| 64 at once, core-µs each | 36 (33 to 41) | 12 (11 to 13) | 8 (7 to 9) |
| a call and one that is given up, core-µs | **2,469** (2,428 to 2,894) | 79 (65 to 148) | **57** (50 to 135) |
| a small call beside four large ones, ms | 19 (13 to 27) | 10 (8 to 11) | 7 (5 to 8) |
| answers of 2 MiB, MB/s | 411 (348 to 589) | 355 (282 to 403) | 396 (365 to 502) |
| the same, core-ms each | 5.0 (4.6 to 5.1) | 5.9 (5.3 to 6.4) | 5.5 (4.5 to 5.5) |
| four at once, MB/s | 520 (351 to 574) | 301 (289 to 377) | 436 (388 to 528) |
| the same, core-ms each | 5.3 (4.9 to 5.4) | 6.6 (5.8 to 7.5) | 5.5 (5.4 to 5.8) |
| **without TLS** | | | |
| an idle connection, KiB | 12 | 82 | 18 |
| a small call, µs | 24 (23 to 75) | 42 (41 to 141) | 31 (31 to 117) |
| four answers of 2 MiB at once, MB/s | 812 (623 to 1,335) | 431 (370 to 499) | 506 (421 to 636) |
| the same, core-ms each | 2.9 (2.3 to 3.3) | 4.9 (4.3 to 4.9) | 4.2 (3.9 to 4.5) |

| counted, on a paused clock | before | now |
|---|---|---|
| dials for 1,000 calls at once, half of them given up, and one more an hour later | 1,001 | 1 |
| queued handlers that begin, of 1,000 whose callers have gone | 1,000 | 0 |

**We chose our own, for its memory.** A node has both ends of a connection for each peer, so 1,000 peers would take about 105 MiB with `h2` and 35 with ours, and such nodes have run in 270.
Chunks of 16 KiB did not help `h2`, which has 100 KiB before any bulk. Ours is about 880 lines with the client, where `h2` needed 610 around it.
`h2` does replay on a paused clock, if it is told to remember no reset streams, which it would expire by the real one. Its limits on resets must be lifted too, since a server that is behind looks to it like one under attack.

**It costs** about 10 µs for a lone small call, and one more copy of all bulk. That is 5 to 10% more processor time with TLS, and up to 45% without. Four large answers at once came 16% slower with TLS, and 38% without.
The copy lets a call allocate its own parts, so that they are charged to its work. Lending those to the connection would save it, and was not tried.

### Wrong guesses

- With the C library's default heap, `h2` took three times the processor for four large answers, and we nearly rejected it for that. On a heap that keeps its pages it takes 1.4 times as much. Most of the gap was pages given back and faulted in again.
- We thought that checksummed frames beneath a multiplexer would catch any damage. A test that flips each byte in turn hung: a damaged *length* waits for its body, and the keep-alives that trickle into it count as life.
  That was our framing, and not `h2`. A head now has a fixed size, and bounds the frame after it.

### Where it differs from the design

| designed | built | why |
|---|---|---|
| A second session for heartbeats | Heartbeats wait in a list that the leader's next event takes in, without its lock | Any byte of a long report already counts as life, both ways, and a leader blames nobody for time in which it did not listen. What hurt was that each heartbeat was an event. A second session would have doubled the handshakes after an election |
| Keep-alives from both ends, with a count for each call | [Paced pings](bugs/keep-alives-swamp-a-slow-node.md), and no counts | They swamped slow nodes among 1,000. Work is watched where it runs |
| `Busy` beyond a bound on handlers | At most 4,096 calls on a connection, and more wait at their caller | No caller needs a new case |
| A port takes the newest first | It [drops those that have gone](bugs/busy-port-serves-those-who-left.md), and keeps the order | Reordering needs a descriptor for each caller that waits, and a flood would choose who is last |
| One budget for hedges, retries, probes and greetings, with a rest that doubles | [A budget](bugs/lateness-adds-handshakes.md) for hedges and repeats, in which an answer gives its token back | A frozen holder makes every hedge useful, and a tenth would crawl. A probe or a greeting has one in flight, so lateness makes those rarer. Storage repeats a call only if its connection broke |
| A full HTTP port evicts only idle connections | It also [tells its clients](bugs/downloads-evict-each-other.md) to use fewer | Otherwise each request would replace another's connection |

The simulation found one bug of the lasting connection. One that a stale address had led to another node was refused for ever, even once the address was right. A refusal now retires it.
Two of its scenarios waited for idle connections to expire, and now break them.

### What remains

1. Checksums and TLS of all calls run on the sockets' thread, where a driver used to do its own. That may delay supersteps, and one peer's bulk has one core and one TCP flow. Neither is measured, nor is the window on a long link.
2. A call that joins a dial in the second half of its timeout dials again, so it may take 1.5 T to fail.
3. A caller that falls silent without closing keeps its handlers for two minutes and T, since it may only be paused.

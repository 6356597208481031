# One stuck wait was an endless one, with a healthy `status`

**State:** mended, with the limits below. **Found by** an independent reading of the code, after one frozen disk had shown it in six ways.

**How it showed** (P39, P93). Keep-alives came from a timer, and an attempt had no deadline. So a wait that nothing would end held its job, its turn and all who queued behind it. The reading listed about thirty.

**Fix.** Each run, repair and request has a count that only its own steps raise (`crates/runtime/src/progress`). A step is a second of computing, a disk's or a mount's answer, or bytes that move.
Work says what it awaits if that is outside, and each such wait has a judge:

| it awaits | judge |
|---|---|
| its disk | the watchdog |
| a mount or a bucket | the leader, which compares machines |
| another node | that node's watch of its handler, and the connection for silence |
| a turn | the watch of whoever holds it, whose steps it shares |
| the other members | the leader, if all of them say so for 450 s |
| the leader | nobody: it waits for routes or a commit |
| nothing | its own node, after 45 s |

A request or a repair that stalls fails, so the other holder is asked and the turn is free. A run only reports. Once all its members stand still `status` shows the likeliest cause, and if one awaits nothing, the attempt
fails with `Fault::Stalled` and that node is left out. The patience doubles for the same work, and the fifth stall fails it.

The watchdog gave a call up to ten minutes more for the bytes that were queued before it, so a disk that froze under a large load was found that late. That now holds only while the kernel shows the device at work.

[The design](../one-connection.md#3-a-count-that-only-work-raises) had counts cross calls and heartbeats, and the waiter judge. It was simplified:

| designed | built | why |
|---|---|---|
| A caller watches the count that keep-alives carry | The handler is watched where it runs | On a slow link a call's chunks wait their turn while its count stands still, which would be a false stall |
| A step is passed on at most eight times | A follower takes the latest step of one order | Nothing can echo, and a waiter needs no timer |
| Loops raise the count at safe points | A thread that is in a poll, or waits for one, is computing | No loop can be forgotten, and a starved processor cannot look stuck |
| Heartbeats carry every run's count | A member speaks only while it stands still | It costs nothing while work advances |
| The client watches each command | It is unchanged | What it waits for is watched on the nodes |
| A second holder is asked when the first stands still | The head starts stay | They also overtake a holder that is slow and advances |

Two more rules guard against a false stall. A driver that belongs to no request counts for all of them. And while other work advances on the node, stuck time counts a tenth, in case a wait for that work has not been named.

**Test.** `work_ends_whichever_of_its_waits_is_frozen` in the simulation freezes one wait, chosen by the seed. Of 32 seeds, 11 cost about a second or less, since a second holder answered or nobody waited, and 21 cost 50 to 57 s.
Every other scenario fails if a node takes sound work to be stuck, among them `nothing_stalls_over_links_that_crawl`. The rules are tested in `crates/runtime/src/progress/tests.rs` and `crates/coordinator/src/cluster/tests/stalls.rs`,
and the device in `a_queue_excuses_no_call_once_the_device_is_seen_to_write_nothing`. `crates/storage/clippy.toml` forbids bare disk calls there too.

**Cost.** `WIRE` rises. Each poll of a driver takes two readings of the clock and a few uncontended locks more, and so does each call and disk call. That was not timed.

**Still so.**

- A thread that loops for ever, or blocks on a lock, counts as computing.
- A device that keeps a write without ending it still gets the time for its queue, as does a file system that has no block device.
- A stuck wait is hidden while the same work has another wait that is judged elsewhere.
- A client whose own disk hangs waits for it.

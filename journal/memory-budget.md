# One budget for every allocation

**The problem.** `--memory` was a plan. The coordinator added up estimates, each buffer and cache had a share, and
nothing looked at the sum. So whatever had no estimate was free: the store's index, the Parquet decoder, the history
for replay. Each was mended, but the next feature would have been forgotten in the same way.

Figures are from one 32-core host that was shared and very busy, so they are processor time and not wall time.

## Counting

The global allocator counts the heap, and `Pages` counts itself. A throwaway loop allocated and freed 64 bytes five
million times on each thread. Nanoseconds of processor time for each pair, over three runs:

| | 1 thread | 16 threads |
|---|---|---|
| no count | 10–15 | 10–12 |
| one atomic counter | 23 | 86–249 |
| 64 stripes, moved into the total every 32 KiB (chosen) | 22 | 23–26 |

A plain counter in each thread would avoid the atomic too, and was not built. Every pass has a thread of its own, so
what a thread had not yet handed in would be lost thousands of times a night, unless a destructor ran inside the allocator.

The share of `perf record -e cpu-clock` samples in the allocator's entry points and all of `runtime::memory`, over
`phantom bench --nodes 4 --threads 4 --in-cluster --no-verify`. It is an upper bound, as the entry points were there before.

| | samples | share |
|---|---|---|
| `--model payments --edges 1e7` | 26,000 | 0.4% |
| `--model rmat --edges 1e7` | 20,000 | 0.4% |
| `--model payments --edges 1e7 --memory 112MiB`, which refuses some betweenness jobs beforehand | 33,000 | 0.4% |
| `--model payments --edges 5e4`, which is nearly all bookkeeping | 808 | 2.7% |

## The count says when to look, and the kernel decides

To refuse by the count would refuse work that fits: the layout maps arrays of which it touches a part, and a `Vec`
has spare capacity. It would also miss what the C library has not given back, and the program itself. So the count
only decides when to read `/proc/self/statm`: after it has grown by a quarter of the room that was last seen, or every
millisecond while touching all that is allocated could pass the limit.

## At the limit

An allocator that returns null aborts the process, and one that unwinds is undefined behaviour. That left three designs.

| | |
|---|---|
| Park the thread that overdrew | It keeps what it holds, and its locks. Not built |
| Return an error from everything that allocates | Every algorithm would name memory, and could forget to. Not built |
| Unwind at *safe points* that all work passes anyway: a new `Pages`, each parallel task, each poll | Chosen |

A safe point that finds the process within 1 MiB plus a 64th of its limit gives free heap back, then empties the caches,
and only then stops the work. The jobs of a stopped pass run again one at a time, and one that is stopped alone fails.

**What it cannot do.** Between two safe points the heap grows freely, and the threads that serve sockets and disks are
never stopped. With the history for replay not yet bounded, a node under `--memory 48MiB` reached 52 MiB, when its
history doubled and was copied into a checkpoint. The pass was stopped and the node lived. So whatever an input can size
still needs a bound of its own, or a call to `memory::check` first. The budget is the net under those.

## Wrong guesses

- **That a node's fixed cost was its heap.** In the soak a node had 6 to 10 MiB of anonymous memory, and 22 to 26 MiB of
  mapped files, nearly all its own code: the kernel maps long runs around each page that is used. Code is now the last
  cache to be shed, and the only one that the allocator itself sheds, before a large allocation that would not fit.
- **That shed code left room for work.** A test algorithm that hoards memory was stopped at the limit of 96 MiB, and
  its node peaked at 101: it had filled the room that the code left, and code came back after that. Now
  20 MiB are kept for code whether it is resident or not, and it is shed ahead of need within 8 MiB of the limit. The
  same test, `tests/overdraw.rs`, then passed 20 runs of 20.
- **That the stopped node's report would arrive first.** Unwinding closes the run's exchange, its peers then report a
  broken network, and that is retried unchanged for ever. Holding the exchange open until the coordinator had answered
  was written and dropped, because a closed exchange is also how the last superstep ends. The report now leaves before
  the stack is unwound. If it loses the race all the same, that costs one more attempt.
- **That the work at the safe point is the work that overdrew.** In the audit, one user's filter held a node over its
  limit, and five tiny jobs and a load failed for it. A run now does not start while others are computing on a node that
  is over its limit, and work is blamed only if it ran alone.

# Auditing attacks, power losses and tight memory

[The audit](audit.md) passed 32c87b2 through hundreds of faults, and yet one job line from any user could stop that
cluster for good. It knew only broken machines: every request came from the operator, every node had a gibibyte, and its
disks were in memory, where a missing fsync cannot show. This entry is how those gaps were closed. The attacks were
written from the documents and the known defects, by someone who wrote none of the mends.

All runs here shared a 32-core virtual machine with other work, at a load average of 25 to 490.

## Decisions

**A power loss is a shutdown of ext4.** Each machine's disk is an ext4 on a loop device. The `EXT4_IOC_SHUTDOWN` ioctl,
with the flag that flushes nothing, makes the kernel drop all that it has not written, as its own file system tests do. In a
trial, two synced files of 100 kB were whole afterwards, an unsynced one was empty, and a later one was gone. The other ways were
considered and not built:

| way | why not |
|---|---|
| an `LD_PRELOAD` shim that logs writes and syncs | it is our own model of a file system, and misses mapped files and direct system calls |
| `strace`, looking for an fsync before each acknowledgement | it must understand encrypted traffic, and slows every call |
| a FUSE file system with its own cache | another program to trust and install, in the path of every read |

The price is root, and that ext4 commits every folder's changes with any file's fsync. So a missing fsync of a *folder* would
probably pass; the simulation covers that. One trap: `ip netns exec` copies the mount table for each process, which would keep a
powered-off disk in use, so processes are started with `nsenter`.

**The nodes return before the coordinators.** Otherwise repair could replace a lost copy before anyone looked, and an fsync that is missing on
only one of the two holders would pass.

**An attack excuses nothing, and its answer is free.** The checker does not say that 900,000 jobs must be refused, since a
limit is a choice. It says that honest jobs end rightly meanwhile, that no leader is deposed, no node evicted and no limit on memory passed, and that what
was accepted is read back after a restart. Only trespasses must be refused.

**A starved host is evidence, not an excuse.** Each second the record notes how many threads were runnable and how late the audit
itself woke, and a breach quotes both. Nothing is waived for it.

**Old seeds keep their meaning.** New faults are in families of their own, and `--kinds machines` deals the old deck in the old
order. The one change to those runs is that processes have 2,048 descriptors.

**Planted bugs are patterns, not patches.** A patch names a file and its context, so any rewording nearby broke it. An edit now
names a crate and a few tokens, with wildcards for local names, and must fit exactly one place. Switches compiled into
the engine would never go stale, but would put the bugs into the product's source.

**Stricter than before.** Any exit of a coordinator was excused while its catalogue was put back, and any exit on a machine with a
bad disk. Now only status 1 is, of the right kind of process, and a coordinator must give the documented message. A
panic in any log is a breach even if the process lives. A misused key is sent until a leader decides, where a 503 used to pass.

## Each new check has failed

`python3 -m audit run --large-edges 100000 --kinds KINDS --faults N`, on the release build of 32c87b2.

| kinds | what the checker found |
|---|---|
| `poison_catalogue` | no coordinator led again: 595 exits, and stuck |
| `huge_requests` | two leaders deposed; a coordinator at 2,542 MiB |
| `long_in_lists`, 96 MiB | four breaches of leadership or membership; all seven nodes over the limit, one at 327 MiB |
| `replace_snapshot` | the load was accepted, and the operator's next job gave a wrong answer |
| `reuse_keys`, `reuse_download_folder` | five stale answers of five |
| `endless_load` | not listed, and not stopped |
| `idle_connections`, `half_open_connections`, 96 MiB | a machine evicted; a node at 124 MiB |
| `memory`, 77 MiB, `--large-edges 5000000` | seven breaches: checkpoints were discarded |
| any | folders of mode 755; no reason for any wait; no `_SUCCESS` |
| `power`, with string ids; `garbage`, `ask_without_token`, `touch_what_is_anothers` | nothing more: that build withstands them |

Two first attempts were wrong. The check of the endless load passed 32c87b2, because the load had filled the disk and died before it was
cancelled; it now also demands that a running load is listed. And a run with 68 MiB reported 14 failed jobs that
needed 71 MiB and said so, which is the promised behaviour: tight memory must still be what `phantom estimate` asks for.

`no-fsync`, planted in a debug build of about 93795e7, was found by the first power loss of all machines: all 56 parts of the
job that had just been acknowledged were on fewer than two machines.

## What it found in the mends

Debug builds, with `--large-edges 100000` unless a size is given. Each run was made once.

| commit | run | verdict |
|---|---|---|
| 532ee95 | `hostile`, 9 faults, 128 MiB | **three promises broken**, below |
| 532ee95 | `power,machines`, 14 faults, 96 MiB, string ids | kept |
| 532ee95 | the outage under a wide job, twice, 77 MiB, 5e6 edges | kept |
| 2f05472 | `stranger`, 4 faults, 96 MiB | kept; nodes peaked at 43 MiB |
| 029d5c0 | huge requests and long `IN` lists, twice each, 128 MiB | kept; nodes peaked at 106 MiB, a coordinator at 757 |
| 029d5c0 | `machines`, 12 faults; requests at the limits | kept |
| 585a844 | the attacks and the power losses of `scripts/test` | kept |

**Broken at 532ee95.** A batch of 900,000 jobs deposed the leader, while the audit itself woke only 0.03 s late. `IN` lists of a
megabyte took every node past its limit, to 364 MiB of 128. Both attacks were withstood at 029d5c0, which bounds bodies and parses filters in
linear memory. And while the lists held the nodes over the limit, five small jobs and a load of honest users were failed
as too large. That went with its cause, but nothing yet shows that work is never blamed for another's memory.

**No promise broken, but wrong.** At 532ee95 one user's three endless PageRanks, of 24 kB each, left all others one pass every 3 s, and
a small job took over a minute. The verdict now lists the slowest honest jobs beside faults. At 029d5c0 `cancel --batch` of 10,000 jobs took 111 s and
`rm --batch` 121 s. For their length, those two attacks are not in `scripts/test`.

**Not shown.** In three forms, the outage under a shared pass never left the pass without room, so it has not yet tested what
[recovery.md](../docs/recovery.md#when-too-much-is-lost) says of that case.

## The planted bugs, as patterns

With `scripts/plant-bugs --profile dev -- --large-edges 100000`, the control passed, early acknowledgement gave 18 breaches of the rule of two
machines, and no deduplication 27 wrong answers. The last needed two mends first. A renaming in the transport had outdated it, so patterns are not
proof against that; the other four bugs survived it. And in a debug build its own arithmetic overflowed, so the audit reported panics and no wrong answer.
Without fencing, nine of the 21 rules broke.

## After the coordinator was split into parts

At 0a87f9f every promise was kept through the 12 faults of `machines`; through one each of `poison_catalogue`, `replace_snapshot`,
`long_in_lists`, `endless_load`, `reuse_keys` and `lose_all_power`, at 128 MiB with string ids; and through `endless_jobs`, beside
which an honest job took 1.0 s in that one run.

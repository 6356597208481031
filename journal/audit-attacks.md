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

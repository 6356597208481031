# Real cores for timed tests

## The problem

`scripts/test` failed in a fresh clone on a new machine, and had refused two of four submissions before that. Of six failures that came by chance,
four were real bugs. So a retry would have hidden more than it saved, and none was added.

## The plan's size

`a_plan_does_not_grow_with_the_names_in_files_that_differ` saw 200,113 bytes for a limit of 200,000. Here it saw 199,965, six times running.

A plan has a stamp for each of its 200 files, with the boot id, the mount namespace, the device, the inode and two times in nanoseconds, all in decimal.
It also has each file's temporary folder. So one more digit in an inode is 200 bytes, and the limit had 35 to spare. A machine whose boot id or inodes are longer
fails often, and a run in the first tenth of a second passes. Nothing in the product varied.

| option | outcome |
|---|---|
| raise the limit | It would still measure the machine, and say little about names |
| compare a plan of long names with one of short names | The two have other stamps, so the difference varies as much |
| **count each number as one byte, and leave the folder out** | 157,078 on any machine. The limit is 22 above that. The test also counts the long name's copies, which are exactly 3 |

## Booked cores were not kept

A stage booked cores, but ran on all. `sandboxed` booked 8 and sized its pool from 32, so it started 21 clusters. Most Rust stages booked 2 and ran 10 threads.
Each stage is now bound to the cores that it books, and the pools, which already ask for their affinity, follow.

**`nice` did not do what was thought.** The simulation ran at `nice 19` "on whatever is idle". But Linux groups processes by session, and shares a core evenly among
the groups first. Each process that `up` starts has its own session, so against those the simulation had an equal share. A stage that books no core now has its own session,
whose group has the lowest weight, and the idle policy too.

A wide stage could also be passed by narrower ones until the end. The widest now starts first. Each stage's output stays in `.cache/stages`.

## Set-ups that raced the clock

| test | the race | now |
|---|---|---|
| `test_up_loses_port_race` | It polled for `cluster.json` and tried to take the port first, five times | `strace` stops `up` as that file is renamed into place, so the port is always taken in time |
| `test_growing_table_fails_waiting_batch` | If the load ended before the leader was killed, the test passed and had asked nothing | One of the two nodes is stopped until the leader is dead |
| `a_command_that_is_killed_leaves_the_earlier_table…` | It killed `submit` once the folder was empty, which is before the batch is sent, and then cancelled a job that did not exist | It waits for the job, and requires the folder to be empty by then |
| `test_load_outlives_leader` | The leader must be stopped before a load of 150 MB ends, and it polls each millisecond | Unchanged. Holding one of its three nodes made the leader restart the load without that one, so the file was read 2.09 times for another reason than the test's |

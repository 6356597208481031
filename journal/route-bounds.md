# A bound for every route, rehearsal at admission, and a quota that follows the disks

[The first limits](limits.md) bounded the routes of their day, one by one. Exports and `uses` came later, and each opened the
same hole again: a small request whose cost is a product of two things that are bounded only apart.

| one user's request | the product | at 37d3a4b | now |
|---|---|---|---|
| An export of 5,000 failed jobs with a `with` of 450 KB | tables times properties | the coordinator's peak rose from 42 to 2,209 MiB | from 51 to 54 MiB |
| An export of 9,001 jobs with 1,000 columns, on 3 nodes | the same, in an order that no node accepts | 297 evictions in 60 s | none |
| One look at 10,000 jobs that each use 16 results, on 24 nodes | jobs times uses times shards | 3.1 s of the leader's processor | 0.1 s |

Each figure is one run on a busy host: before on a release build, and after on a development build.

## The mends

No table repeats an export's properties, and the plan, the destination and results times shards each have a limit. Whether an
output can be reached is worked out once for each arrangement of copies, since nearly all outputs share one. A cache that outlives
the event was the alternative, but reachability also depends on which nodes are cut off, so two parts would have had to clear it.

Reading for the rest of the class found five more products: a manifest's columns times shards, `with` times the snapshot's
columns, `status` over every unsettled output's shards, an estimate of any number of jobs, and tiny requests that each parse
a stored job of 8 MiB again. Checking such a job takes about 400 MB, and 24 small batches that used one of half that size took 3,102 MiB.

A sender now refuses a message that its peer would, and the leader fails that run as if the node had. Measuring each order in the
state machine would have put the encoding under its lock.

## Keeping it closed

The list of routes takes none without a `Bound`, which the OpenAPI file publishes. `tests/api/bounds.rs` drives every route in
that file at its largest input, and fails for one that it has not driven. Time is no measure on a shared host, so work under the
leader's lock is counted in allocations. The heaviest event is a manifest at its limit, with 1.9 million, and the test allows 3 million.

With a look at every shard for each use, as before, submitting the waiting batch makes 59 million, and the test fails.
The count does not see a loop that allocates nothing. The test also knows only the largest inputs that someone thought of.
Two of the first declarations were wrong guesses that it caught: a rerun of the longest job takes 400 MB, and cancelling a job that
10,000 others use takes 96 MB, because all their records are written again.

## Rehearsal

The scheduler runs an algorithm's code under the leader's lock, so a panic there ended every leader in turn. Each job is now
planned alone before it is queued, and again when a leader takes over, with its panic contained. An outside algorithm gets a
thread and 5 s. A child process could also be killed and held to a memory limit, but would cost a start for each job. So a loop that
never ends keeps its thread, and one that allocates without end is not stopped. Planning several jobs together is guarded against
panics only.

## Disks

A fixed default cannot suit both a laptop and 300 machines, and a share of the disks' size ignores whatever else is on them.
So a user may store as much as is still free, which is how switches share a buffer (Choudhury and Hahne, 1998). A row counts as
8 bytes. Wider rows let a user go further, but the free space then falls faster too, so the rule still stops them.

Refusing submissions is not enough, because one accepted batch can fill any disk. Charging each queued job for a row a vertex would refuse
ordinary batches of small searches. Holding jobs back would leave `submit --wait` waiting for ever. They fail instead, and can be rerun.

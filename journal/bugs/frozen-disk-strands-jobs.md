# One frozen disk kept jobs on other machines waiting for ever

**State:** mended. **Found by** an independent test of waits that never end, after `audit sick-disks` had failed once in CI.

**How it showed** (P28, P39, P93). The node failed after 32 s and its copies were rebuilt, but until the thaw:

| fault | what came |
|---|---|
| one disk of four takes no writes | Filtered jobs in other groups stayed `running` at superstep 0 |
| the same, of five | A plain job on another snapshot stayed queued behind twelve such passes |
| one disk hangs on reads too | As the first, even for a column that was reshaped long before |

**Cause.** The watchdog frees those who wait for the `Store`. A node wrote and read the scratch files of its reshaped columns beside that, so their callers were never freed, and went on telling
the nodes that had asked that they were at work. Three more things each turned one stuck holder into an endless wait.

| cause | fix |
|---|---|
| Scratch files were called outside the store | Reshaped columns, a result's rows and a load's saved work go through `Store::writing` and `Store::reading`. A column that the disk does not take stays in memory. `crates/node/clippy.toml` forbids the bare calls |
| A lookup asked the second holder only if the first failed | The first has a head start as long as a disk's deadline |
| A read ignored new routes until it failed | It begins again 5 s after the leader has struck out one of its sources. Each new try has twice as long, so a long read ends however often that happens |
| A pass that reads its inputs said nothing of its cores, which then counted as busy | It reports them after 10 s, so a group takes up to six passes instead of three |

Reading showed two more of the kind, which were not seen on real processes. A scratch file was closed by whichever thread dropped it, even that which sends heartbeats; a disk's thread now does it.
And loads and jobs of `rows` spill on their drivers' own threads, which nothing can free. With all of those stuck, no request got a thread. While its disk is given up, a node now has as many again.

| rejected | why |
|---|---|
| The usual head start of 1 s for lookups | The second holder gathers the columns again, so every cold filter on a large graph would cost twice. It would not help either: that holder waits for the frozen one's rows too |
| Begin a read again at every change of routes | Repair changes them more often than a long read ends |
| Keep the old try beside the new one | It doubles the memory of a checkpoint that is being read |
| Report the cores from a pass's start | They are idle in every cold lookup, so more passes would start just before all need their memory |
| Refuse every request on a node whose disk hangs | Where most disks take no writes, those nodes have the last copies and can read them |
| Spill through the store's threads | Each write of a load would change threads twice, and its node fails and ends the attempt anyway |

**Test.** `filtered_jobs_in_groups_end_while_a_disk_hangs` in the simulation, `nobody_waits_for_a_shelf_on_a_disk_that_has_been_given_up`, those in `crates/node/src/routes.rs`, and
`a_node_still_computes_answers_while_its_drivers_are_stuck_on_a_disk_that_has_been_given_up`. [The audit](audit-thaws-too-soon.md) now sees it too. The early report of the cores and the closing of files have no test of their own.

On real processes the filtered jobs now end after 33 s, in both faults, and the plain job after 2 s.

**Cost.** A lookup that takes over 32 s is put to both holders. A read that is under way when a holder fails may be repeated.

**Still so.** Jobs that need the frozen node's rows wait until it has failed, about 33 s. Six such passes fill a group for that time.

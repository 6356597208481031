# Grants, and loads that can be repeated

## Any token read every column

A user with a token could run any job on any snapshot, and add any property to its result. The manual said so, which made it no less a leak.

**Where a snapshot reaches a user.** Going through every route gave these: a job's expressions, `--with` (rows, manifests and exports),
`export --join`, `rerun`, `estimate`, `rm`, `graphs`, the answer to a load, the label of `phantom_snapshot_bytes`, the reasons in `status` for
records that are set aside, the list of columns in the message for a misspelt one, and the refusal that names a snapshot's loader. `verify`
reads files and no cluster. The scheduler's reasons and the timelines of reports name no other snapshot.

**Finding the columns that a job reads.**

| option | why, or why not |
|---|---|
| Ask each field for its columns | Fields were being added at the same time, and one that is forgotten leaks in silence |
| Check the job against a snapshot without the closed columns | It holds only for fields whose names are checked at admission. It is kept, so that no message lists a closed column |
| Have the nodes refuse closed columns | Identical jobs of different users share a lane, and a filter's verdicts are cached by its text |
| Search every string of the job with the filters' own tokenizer | **Chosen.** A forgotten field is searched, and the worst outcome is a refusal. A second scanner could disagree with the parser about quotes and comments |

**The blobs of a result** were the last way. A part is aligned with its shard, so a download fetches all the shard's keys and string ids, and
a user for whom the operator had run one small search could list every account. Refusing the manifest would have left such a user only
10,000 rows, or an export. So the nodes cut the three blobs down to the result's rows, in the same formats, and no client changes. Only
users without a grant pay for that, and only for a result that lacks some vertex.

**Jobs that were queued before a revocation** fail in the same write. Storing each job's columns would double its record, outside its quota.
Checking them afterwards, off the leader's lock, leaves a gap if the leader dies. So they are searched under the lock, only if a column has
been closed, and only up to 4 MiB. The rest fail unread.

**A rerun** first took the rights of whoever asked. The operator's `rerun --batch` would then have run a job that had failed for naming a closed
column, and given its user the result.

**The upgrade** is decided by each token's record and not by a mark in the catalogue. A mark that is unreadable or restored apart from the
tokens would open everything again.

**A restore** treats a revoked grant like a revoked token. The nodes keep one stamp for both and cannot say which it was, so a catalogue
that has forgotten either drops all of both. Keeping the grants would give a revoked one back with the next token.

## Last night's answers, and a night that could not be retried

`load tonight &` failed because the name was taken, and `submit --await-load` ran on the snapshot that had it. Making the load succeed when
nothing has changed mends the retry, and the batch now asks when a load last succeeded.

- **Which clock.** The cluster's uptime is safe from wrong clocks, but stands still while the cluster is down, so a cluster that is stopped after
  each night would find last night's load seconds old. The time of day can go back with a new leader. The age is the longer of the two.
- **Whose repeat.** If any user's counted, one who could read last night's files could make that snapshot look fresh to the operator.
- **A repeat of a running load** is recorded in that load. If it only asked again each second, it would survey the files each time, and would
  start the load anew as soon as the first was cancelled.
- **What is the same.** The fingerprint of the files leaves out flags that it does not know of, so the request's own fields are compared too, all of them.
- **A key** that never changes would join last night's batch. With `--await-load` it joins only one that runs, has just ended, or has a recent load.

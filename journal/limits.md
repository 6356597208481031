# Bounding requests and connections

**Problem.** Phantom survived broken machines, but not one careless person. A legal batch of long `IN` lists was
parsed under the leader's lock, which deposed each leader in turn as the client retried. The only limit on a request
was 32 MiB of text, and nothing limited connections. [The limits](../docs/limits.md) says what holds now.

**Measured** on local clusters, one run each, on a shared host of 32 cores. Before is the release build of 32c87b2 and
after is a development build, so the times favour the first. `tests/api/limits.rs` makes smaller attacks of the
same kinds.

| attack | before | after |
|---|---|---|
| one batch of 900,000 tiny jobs | the leader peaks at 2,524 MiB | refused; 54 MiB |
| 8 users send 4 requests each at once, of 6 million sources | 5,120 MiB; another user's job takes 3.9 s | 937 MiB; 0.1 s |
| 21,000 idle connections to a node | all 20,000 descriptors, and a job hangs | 1,045 descriptors, and it runs |
| 900 unfinished TLS requests, with `--memory 64MiB` | 379 MiB | 21 MiB |
| 31 jobs with `IN` lists of 1 MB, on etcd | leaders are deposed | accepted, and none is |

The price is that those 32 large requests take 15 s in all instead of 5, since three are worked on at a time.

## Connections

| way | verdict |
|---|---|
| Refuse connections at a limit | Not built. Whoever fills the port first keeps it |
| A limit for each address | Not built. A thousand honest nodes may share one, and so may all users behind a proxy |
| A short timeout for the handshake | Not built. A starved machine needs seconds, and a flood fills any limit within those |
| Evict the oldest connection of whichever address holds the most | Built |

Evicting at once would make a burst of honest nodes evict each other. A fixed grace period would let a flood queue
honest callers behind it in the kernel's backlog. So the period halves with each eviction and doubles with each
success, between 20 ms and 2 s. Both cases are tests of `connection_limit.rs`, on a simulated clock.

**A mistake.** The first limit on headers closed the socket with input unread. That resets the connection, so the
client saw a broken pipe and never the 431. The server now reads and discards for up to five seconds, as nginx does.

Running out of descriptors was reported as a failed disk, after which the leader avoided that node. It is now a
passing fault, like a broken connection. Only the classification is tested, since strangers can no longer cause it.

## Requests

- **Checking happens between two holds of the lock.** The leader hands out the snapshot, a blocking thread checks the
  jobs, and the verdicts are accepted only if the snapshot is still the same. The API also has threads of its own.
- **A limit on text does not bound memory.** `1,` becomes 32 bytes, and `{"":1},` several hundred. A body is therefore
  scanned for what parsing will take, and borrows that from a budget. Parsing straight into a compact form would
  need less, but every client and test would have lost the plain `Vec<Value>`.
- **Kept jobs are text,** with only their name, user and algorithm beside it.
- **Work outlives its client.** A blocking thread cannot be stopped, so a request keeps its memory until it ends even if
  the client hangs up. Otherwise retries would pile up, which is how the leaders fell.
- **One queue was not enough.** With a single budget served in order of arrival, the other user's job in the second
  row took 4.5 s. Small bodies now have a budget of their own.

**Quotas are in the catalogue, not in flags,** so that they can differ by user, change without a restart, and be the same
under every leader.

**A large batch was slow to undo.** The command line cancelled jobs one by one, each waiting for etcd twice. It now makes 32 calls at
once, which share their writes, and cancels the last job first. For 10,000 jobs, `cancel --batch` went from 124 to 7 s, and `rm --batch`
from 86 to 6 s.

## Not bounded

- The quotas bound each user, and not their sum. The coordinator's memory grows with the number of users who fill theirs.
- Several users together can fill a budget and make others' large requests wait. Each holds a third or less.
- A node reads a whole blob before it knows its size, so up to six are outside the budget for downloads.
- Members of the cluster are trusted, and their connections are not counted.

## The HTTP client

The client and the etcd gateway each built a connector, a pool and a body reader on hyper. Both now use reqwest, which
S3 already brought in. What remains by hand is the check of a cluster's certificate against a fixed name.

## The budgets and places in full

A coordinator has fixed budgets for bodies on their way in (128 MiB), for parsing and checking them (576 MiB) and for
answers on their way out (128 MiB). One user can hold a third of each at most, and beyond that their own requests
wait. Bodies of up to 128 KiB have a further 128 MiB to themselves, so they never wait behind large ones.
Those of loads and exports have 128 MiB apart from that, so no small batch waits behind small requests that wait for a mount.
Jobs of more than 64 KiB are rerun one at a time. A node keeps a sixteenth of `--memory` for results on their way to clients.
A blob of more than a third of that is checked first, and then sent in slices of 256 KiB. Nodes scrub and copy large blobs in slices too.

On every port, a connection is a *stranger's* until it has proved the cluster's secret, shown a token, or asked for
a blob by a signed name. A port holds one stranger's connection for each 8 MiB of the process's memory, from 16 to
1,024, and fewer if descriptors are scarce; the port for members holds 64 at least. An HTTP port also holds twice as many of users'.
Each address from which a member has called has room for eight more handshakes on the port for members.

At the limit, a new connection is not refused. It replaces the oldest of whichever address, or user, holds the most.
A flood therefore closes only its own connections, and never one that has authenticated. A member that dials during a flood
waits behind it, for at most a quarter of the failure timeout and another 1.3 s. On the port for members, handshakes take turns with the
process's other traffic, and get a thousand steps a second however busy it is.

## How a load is charged

A load is accepted on an estimate from its files, of at least 1 MiB, and counts against `stored_bytes` at that size until it ends. It fails as `over_quota`, and is not tried again, if it passes both figures in a row:

| what it takes | quota | allowance |
|---|---|---|
| its properties, or 16 bytes for each edge that it reads | `load_bytes` | its estimate |
| one copy of what it stores, with or without its scratch files | what `stored_bytes` leaves | its estimate |
| 16 bytes for each edge that it reads | what `stored_bytes` leaves | twice its estimate |

The default of `stored_bytes` does not count checkpoints, and applies only once half of the nodes have told the leader of their room.

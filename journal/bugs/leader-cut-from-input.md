# A leader that alone is cut off from S3 or a shared folder fails loads and exports

**State:** mended. [A node now does the leader's part](../one-store.md), with or without a standby. What follows is the earlier mend, in which the leader gave way. It is in 4da87425, and was removed.

**How it showed.** Beside [the same fault of a node](node-cut-from-s3-for-good.md) (P28). With a coordinator that had never reached S3, and nodes that could, a load failed after 4 s and an
export after 16 s. One that has reached it before waits two and five minutes. The error names the endpoint, and nothing is lost.

**Cause.** The leader itself lists and surveys a load's input, and prepares and publishes an export's folders.

**Fix.** While requests name a bucket or a mount, a leader that has standbys makes one call there every two seconds (`crates/coordinator/src/stores.rs`): `GET` of a fixed key, or `statfs`
of the mount point. No user's file is touched, and a user's path counts only if it is spelled within a root. Any answer will do, also "missing", "denied" or "slow down", but not one that says that the credentials are not valid. If there is none, the
standbys make the same call. If one of them has an answer, the requests wait, since they might fail. After 35 s of that the leader offers the lead, and clients repeat their requests to its
successor. One coordinator does so at most once in five minutes, and that pause doubles. Requests wait for about a minute at most, and then go on as they did before.

A call that hangs is known by the kernel's number of its mount, so it does not count against one that has been mounted afresh. A leader that S3 has never answered asks three nodes when a survey or an export gets no answer.
If one of them has an answer, the endpoint is no wrong one, and the leader waits two and five minutes as if it had reached it before.

**Test.** `tests/sandboxed/test_leader_cut_from_input.py`. `test_a_leader_that_alone_cannot_reach_s3_gives_way` and `test_a_leader_on_which_alone_a_shared_folder_hangs_gives_way` fail
without the fix. A third shows that no offer is made for a bucket that is missing or that no coordinator reaches. The one with a lone coordinator that stays cut off is expected to fail.
`test_a_leader_whose_credentials_alone_are_refused_gives_way` and the two in which the only coordinator reaches S3 `for_the_first_time` failed before their mends. So did
`a_call_that_hangs_for_good_does_not_count_against_a_fresh_mount` in `stores.rs`. `credentials_that_are_not_valid_get_no_answer_that_counts` in `crates/io/src/tables/s3.rs` has the answers that count.

**Cost.** A standby's hello has its address, and coordinators answer a new request. With standbys, the first request that names a store waits for one call there, or up to 10 s if the store
answers nobody. The lead changes even if the load that names the store had been surveyed and no longer needed the leader. An offer holds up every user's requests, and the commits of jobs,
for 17 s. That is so even if a standby takes it after 4 s, because the leader learns of that only when its offer ends.
Nodes answer the same request, and `WIRE` is 9. An endpoint that is wrong for all processes is reported up to 10 s later, and one that is wrong for the leader alone after two or five minutes.

**Attempt to break it.** With real processes, the lead stayed where it was when S3 answered the leader alone with 503 or only after 20 s, when an outage for everybody ended 15 s later for the
leader, and when a user kept naming a bucket outside the roots that only the leader could not reach. A paused standby slowed no ordinary load. The lead moved as it should with that standby, and
over TLS. Two exports of six tables lost their leader's S3 midway, and had every row and no stray object, also 35 s after the old leader reached S3 again. Reading found these:

- A hold ended only with a round, so it could last over a minute. A request that is held does not count as asking, so a queued export could be given up by a leader that may make no offer yet.
  A hold now ends after 55 s (`a_hold_ends_within_a_minute_though_no_round_ends_then`).
- The test with S3 would have failed on a host that stalls the standbys for 5 s, since a load is then let through and fails. It now loads again, and is inconclusive if only that succeeds.
  In that form it still fails without the fix. It would skip, and not fail, if only the holding of requests broke.
- A call that hung for good still counted after a fresh mount, and a standby whose credentials were refused counted as having an answer. Both are mended, but for the last two points below.

A second attempt was on the later mends. With an endpoint that was wrong for all processes (a closed port, an unknown name, or no URL), a load failed within 6 s and an export within 18 s, where the build before took 4 s and 17 s.
An endpoint that drops packets was not tried. The outage in the two tests of a lone coordinator had been shortened to 25 s, which would also pass a leader that gives up after 30 s. It lasts 40 s again, and both pass.
The test of a fresh mount lets the old call end as silent, which it does if the host stalls. It still fails if a second call is answered there.

**What that mend left.**

- A lone coordinator that stays cut off, or has never reached S3 while the nodes cannot either. A node could survey for it, but publishing is safe only because the one process that does it proves between two steps that it still leads.
- A leader that has an answer, but a useless one: its valid credentials are denied access, its folder is not mounted, or its file system is frozen and still answers `statfs`.
  S3 also denies the fixed key to credentials that may use only a part of the bucket. A leader without the mount does not know that there should be one, and a standby's may be its own disk.
- A hung mount that a path reaches only through a link. Links are not followed to find the store.
- Any standby may take the offer, not only the one that had an answer. If two of three are cut off, the lead can go to the second and back to the first, which then keeps it for minutes.
- A standby counts a folder that is empty and no mount point as not mounted.
- A leader whose hung folder is mounted afresh while requests keep naming it still gives way, once. That is meant: a survey or an export may hang for good in the old mount, and only a successor can go on with it.
- A standby whose valid credentials are denied access counts as having an answer. It can take the lead from a leader whose outage would have passed, and then fails loads and exports there.

# A stranger's wrong tokens kept users from the leader

**State:** mended.

**How it showed.** With 3,000 users, requests with a wrong token on 1,000 connections made a user's `status` take 6 s. A job of half a second had not been answered after 25 s.

**Cause.** Each request had every user's token copied under the leader's lock, and then compared with its own.

**Fix.** A token is looked up by its hash.

**Test.** `tests/cluster/threads.rs`, `a_wrong_token_costs_the_leader_no_more_if_there_are_many_users`, which counts processor time. Without the fix 2,000 users made it 39 times as much.
Under the same flood the job now takes 0.6 s.

**Cost.** None known.

**Attempt to break it.** On a running cluster, tokens that 9fc7536 had issued were taken, and a replaced one and a revoked one were refused, at once and after a restart.
Two users cannot have one hash, because the leader draws each token at random and takes none from a client.

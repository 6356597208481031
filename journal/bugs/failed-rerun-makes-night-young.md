# A rerun that failed made an old night young

**State:** mended. **Found by** an independent check of clients' requests against the promises.

**How it showed.** The holders returned after a rerun had failed, and `last_good_night_age_seconds` was 0.

**Cause.** The former result is given the time of the failure, by which a repeated request knows that it has been rerun. The batch's end was taken from that.

**Fix.** The job's record also keeps when it got its result, and the batch's `last_ended_at` goes by that.

**Test.** The test of reruns that give no result in `crates/coordinator/src/cluster/tests/away.rs`.

**Cost.** One more field in a job's record.

**Attempt to break it.** None yet.

# Keys, names, unreadable records, and work that waits for memory

These were defects, shown by reproductions on real processes. Nothing here was timed.

**An unreadable record.** A job with the key `$serde_json::private::RawValue` was accepted, stored with its keys in order, and
then could not be parsed, so no coordinator could lead. Refusing that key would have mended one case. Instead each line is
written and read back before it is accepted. The test that fuzzes this through the API at once found a second case: turning
such a line into stored text could itself fail, and the coordinator aborted.

A record that is unreadable anyway is set aside. The hard part is its data, since an unreadable record cannot say what it
refers to. Stopping all deletion would fill the disks, so the term in which it was found is stored, and only older data is kept.

**What a job belongs to.** A rerun went to whichever snapshot had the name. Refusing every rerun on a later snapshot would
break the documented recovery from a lost shard. A hash of the rows would be exact, but would cost every load time for a rare
case. We hash the plan: the generator's settings, or each file's path, size and time or entity tag. It errs towards refusing.

**Waiting for memory.** The scheduler stopped at the first job that did not fit, so that it could not starve. Behind an endless job
it then stopped for good. Skipping it starves it. Batch schedulers backfill only what will end before the reservation is due, but
that needs run times, which we do not know. We backfill while earlier work is in the way anyhow, and suspend what overstays.

**Crashes under a shared checkpoint.** A checkpoint fits exactly its lanes, so jobs cannot be parted and keep it, and a bad job
cannot be found without parting them. Three aborts on two machines used to be enough. Now it takes eight with no progress,
which a bad job soon gives and bad luck seldom does. That is a higher bar and not a proof: jobs that share a pass with
a bad one still start again.

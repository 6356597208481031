# A Delta partition's time was read in the wrong zone

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** A partition that Spark wrote in New York loaded five hours early, and `--edge-where` ruled the wrong files out.

**Cause.** Unless it is told to use UTC, Spark logs such a time in its session's zone, and records that zone nowhere.

**Fix.** A load that reads such a time of a file that Spark wrote is refused, until `--type` says that the zone was UTC. Its file is ruled out only if it would be in every zone (`logged/local_times.rs`). Other writers are taken to use UTC, as delta-rs does.

**Test.** `test_a_time_in_the_zone_of_sparks_session_is_not_taken_for_utc` in `python/tests/test_lake_types.py`.

**Cost.** Such tables need `--type` even if they were written in UTC. Without it, up to 18 more hours of files are opened at each end of a range.

**Attempt to break it.** An independent test tried delta-encoded integers and delta-rs's partitions, comparing only counts, and found nothing.

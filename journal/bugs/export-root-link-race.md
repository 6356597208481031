# A link that was planted after the check could lead an export out of its root

**State:** mended.

**How it showed.** The documents admitted it. The server resolved the destination once, and leader and nodes then went by its
path.

**Cause.** Each call resolved the path again.

**Fix.** Leader and nodes open each folder below the root without following links, and make every call through that handle. Load
roots are [another matter](load-root-link-race.md).

**Test.** `crates/io/src/tables/publish/tests.rs`, `a_link_that_is_planted_in_an_export_root_leads_no_call_out_of_it`. It fails if
links are followed.

**Cost.** Exports need `/proc`. The plan says how deep in its root each table lies.

**Attempt to break it.** An export to a job's folder that is a link was refused. The race itself was not tried beyond its test.

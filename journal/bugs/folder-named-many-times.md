# A load that named one folder 20,000 times had no answer

**State:** mended.

**How it showed.** A folder of 1,000 files that `--edges` named 20,000 times had no answer in 30 s. It now loads in 0.2 s.

**Cause.** The folder was walked once for each time that it was named: by the server, to confine a user's load, and again by the plan.

**Fix.** The server reads no folder twice for a table. The plan lists a path once, however it is spelled with slashes and dots, and
refuses a table of which more than 64 different paths lead to one folder, as links can.

**Test.** `crates/io/tests/tables/folders.rs`, `a_folder_is_not_listed_for_each_of_countless_paths_that_lead_to_it`, and
`crates/server/src/roots.rs`, `a_folder_that_is_named_countless_times_is_admitted`, which would walk 200 million entries without the fix.

**Cost.** That refusal.

**Attempt to break it.** 5,000 links to one folder, 300 spellings of it with `..`, its files named 20,000 times, and a folder of those links each
loaded in under a second for a user. The operator's 5,000 links were refused as the cost says. Nothing was found.

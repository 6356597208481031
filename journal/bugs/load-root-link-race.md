# A link that was planted after the check could lead a user's load out of its root

**State:** mended.

**How it showed.** The documents admitted it. A user pointed a link in a load root at a private file just after asking for a load,
and 11 of 80 such loads read that file.

**Cause.** The server resolved the links once, and the leader and the nodes then went by the paths.

**Fix.** The roots go with a user's load. The plan binds each file to the root that holds it, and every process that opens the
file asks the kernel where the open file lies before it reads a byte. The listing asks the same of each folder, so that no error
shows the name of a file outside the roots.

**Test.** `crates/io/tests/tables/folders.rs`, `a_link_that_is_planted_before_or_after_the_plan_leads_no_read_out_of_the_roots`.
It fails if no roots are given, as none were before. The same 80 loads now read the private file in none.
`no_error_shows_a_name_that_lies_outside_the_roots` shows the name without roots, and none with them.

**Cost.** Users' loads need `/proc`. Each file in a plan names its root. A node's own copy of a file must lie inside the root too.

**Attempt to break it.** The race above, by its author. A second reading found that the readers open a file in one place only,
which makes the check, and that no client can send the roots. Later a link was flipped between a harmless folder and a private one during 300 loads.
The listing refused 113 that the server had admitted, and no error had a private name.

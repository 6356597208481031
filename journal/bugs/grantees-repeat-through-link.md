# A grantee's repeat of the operator's load through a link was refused

**State:** mended. **Found by** an independent test of access.

**How it showed.** The same command was said to be from other files.

**Cause.** A user's links are resolved before the survey, and the operator's are not. The files' paths are part of a snapshot's fingerprint.

**Fix.** A load that can only be a repeat of the operator's snapshot keeps its spelling. It is confined to the roots as before.

**Test.** `a_grantee_repeats_the_operators_load_through_a_link` in `tests/api/grants.rs`.

**Cost.** The message for a survey has another field.

**Attempt to break it.** None yet.

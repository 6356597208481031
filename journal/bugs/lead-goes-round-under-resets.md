# The lead went round for as long as the whole network reset sessions

**State:** mended.

**How it showed.** In the simulation every leader's sessions were reset every two seconds. The lead changed every 14 s, 42 times in ten minutes.

**Cause.** [Each leader took its own link for the cause](leader-with-resets-keeps-lead.md). The pause between offers grew only within a term, and every offer that was taken ended one.

**Fix.** A coordinator remembers its offers for this reason from term to term, and doubles its pause after each, with no limit. It forgets them once four such pauses have passed.

**Test.** `testing/simulation/tests/links.rs`, `the_lead_stops_going_round_if_the_sessions_of_every_leader_are_reset`. It allows six changes in the second five minutes. Without the fix there are 21.

**Cost.** A coordinator whose link really is bad, and which gets the lead back soon after it gave way, keeps it for the rest of its pause: 24 s the first time.

**Attempt to break it.** In 24 fresh seeds a leader whose own sessions were reset still gave way just once, after 14 s. Resets of every leader's sessions for half an hour
could not be tried, since a simulation ends after 20 minutes. By reading, an offer that no standby takes doubles the pause too, so after long resets a bad link can keep the lead
for about as long again. Nothing was changed.

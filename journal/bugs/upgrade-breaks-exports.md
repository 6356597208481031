# Exports and long decimals fail between this build and 2c3c7b0a

**State:** kept, as upgrade steps. **Found by** an independent test of the fixes to results.

**How it shows.** A new client cannot export from the earlier cluster, and the earlier client cannot download a long decimal. Repeating an export that the earlier build wrote needs `--replace`.

**Cause.** The request has a field for `--replace`, a long decimal comes with its digits, and an earlier footer does not say which properties were asked for.

**Decision.** Each is a refusal that changes nothing. The changelog says to upgrade the clients with the cluster.

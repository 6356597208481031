# A flood from the users' own address leaves them 20 ms to connect

**State:** mended for floods that say nothing, or never finish TLS. Open for one that makes whole handshakes. **Found by** reading the limits.

**Cause.** A full port closes the oldest stranger of the address that holds most, and behind a proxy all have one address.

**Fix.** On an HTTP port, strangers of one address count apart by how far they have come: silent, spoken, encrypted, or known and waiting for a place. A flood then closes only its own kind.

**What is left.** A flood that does all that a user does, up to the token, cannot be told from users before the token arrives. Only the proxy knows their addresses, so it must limit them.

**Test.** `a_silent_flood_from_a_users_own_address_does_not_close_her_slow_request` in `crates/server/src/listen.rs`.

**Cost.** One address can hold several shares of the strangers' places.

# A late removal took a later table's `_SUCCESS`

**State:** mended for a removal that is up to a minute late.

**Found by** an independent test of the known issues.

**How it showed.** On a server that ignores `If-Match`, a removal was held up and the coordinator restarted. The export succeeded,
and its marker then vanished.

**Cause.** Only the condition kept a late removal from a later file, and nothing asked whether the server honours it.

**Fix.** A publisher that finds a tombstone tries the condition on a file of its own turn. If it is ignored, it waits for the
tombstone to go, for twice as long as a request may take. Such a server offers no way to stop a request that is later still, and
refusing it altogether would stop every replacement there.

**Test.** `python/tests/test_s3_late.py`, `test_a_removal_that_ignores_its_condition_is_waited_for`.

**Cost.** On such a server, up to a minute after a publisher was killed between two particular requests.

**Attempt to break it.** An independent test of the clients replaced tables on SeaweedFS in about 160 rounds, with late, lost and failed calls. Only copies that the server itself spoilt went unnoticed.

**Why no fix is left.** Readers need the marker to be absent while files are exchanged, so it must be removed, and it must come back under the same name. A server that ignores conditions and keeps no versions takes a removal by that name alone.
Once that request has been sent, no other can change what it does, and none shows whether it is still on its way. So a successor can only wait, and any wait can be outlasted. What remains is a missing marker or file, and never a marker beside a wrong table's parts.

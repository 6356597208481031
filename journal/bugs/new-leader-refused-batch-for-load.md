# A new leader refused a batch for a load that it listed

**State:** mended.

**Found by** an independent test that recorded clients' requests.

**How it showed.** The coordinator restarted during a load whose command had been stopped. `loads` listed it, and it later succeeded. A batch that was submitted in the first minute was told "there is no snapshot".

**Cause.** A batch is checked against its load's columns, which a new leader knows only once the load has been asked for again. It refused for good what it could not yet judge.

**Fix.** It answers `unavailable`, to those who may use that load. Clients repeat such a request for two minutes, and the leader goes on with the load after one.

**Test.** `a_batch_for_an_interrupted_load_is_put_off_and_not_refused`, in the coordinator.

**Cost.** Such a `submit` can take a minute to be accepted.

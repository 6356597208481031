# One lost reply fails a write to an object store

**State:** mended. **Found by** independent tests of the connectors and of `rows`.

**How it shows.** A store completes an upload, and its reply is lost. The repeated request finds no such upload, and the command fails at once, where an outage should cost only time.

| store | answers | fails |
|---|---|---|
| S3 that behaves as MinIO does | 404 `NoSuchUpload` | a download of over 10 MiB |
| Azurite | 400 `InvalidBlockList` | the same |
| the tests' model of Google's | 404 `NoSuchUpload` | any download or export, perhaps after the earlier table has lost its `_SUCCESS` |

No wrong `_SUCCESS` was seen. The real services were not tried.

**Cause.** `Writer::commit` in `crates/store/src/objects/writer.rs` lets `object_store` repeat the completion, and `explain` calls the answer a lasting refusal. At Google, claims and markers are uploads too.

**Fix.** A completion that finds no upload counts as an outage (`of_completion`), so the write begins afresh in a new turn. That holds for files in all three stores, and for Google's claims and markers.
S3's markers already fell back to a plain copy.

**Test.** `test_a_large_download_outlasts_the_loss_of_its_last_reply` in `python/tests/test_known_files.py`, and `a_completion_that_finds_no_upload_is_an_outage_in_every_store` in `crates/store`.

**Cost.** The file is sent again. A server that never finds its uploads fails a command after five minutes, and not at once.

# An S3 server that named another key in its answer to a removal ended the process

**State:** mended.

**How it showed.** In the attempt to break [the waiting out of S3's faults](s3-passing-errors-fail-commands.md). A faulty stand-in answered a removal with an error for a key that had not been sent, and the client aborted (P39).
The coordinator removes objects with the same code. No real server is known to do this.

**Cause.** The library looks the key up among those that it sent, and panics if it is not there. Any panic ends the process.

**Fix.** The request is polled under `contain`, as other code that is not trusted is run, and the removal fails with an error (`crates/io/src/tables/s3.rs`).

**Test.** `an_error_for_a_key_that_was_not_sent_fails_the_removal_and_not_the_process` in that file, which panics without the fix.

**Cost.** None known.

**Attempt to break it.** A stand-in answered an export's removals with an error for another key, and for an empty one. The export failed with the new message, no process ended, and it succeeded once the server was sound.
With a key that cannot be parsed, the export was still trying after 15 s. Downloads were not tried.

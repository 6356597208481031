# The audit of attacks failed as it started

**State:** open; its cause is not known. **Found by** CI.

The stage `audit attacks` failed after 8 s on 6d508b1b, where it usually takes minutes. Only the end of the log was kept, and that had none of its output.
So early, the audit is setting up, copying each paused machine's folders, or beginning its first attack.

It did not recur in over 420 starts on a busy host, 2,600 copies of a paused machine, 150 repeats of the first attack, or 6,000 runs of `generate` and `credentials`.

One race was found. The copy began without waiting for `SIGSTOP` to take effect, and a thread still ran in one of 900 tries. `cp` fails if a file goes meanwhile, though that was never seen. The copy now waits.

`scripts/test` now repeats the end of each failed stage's output last, so that another such failure shows its cause.

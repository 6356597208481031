# A load may never end while machines keep restarting

**State:** open.

**How it showed.** Six machines of two nodes loaded `--model rough --edges 6e7 --pad-bytes 400`. Every half of the load's usual time, the next machine was killed and started again.
A load of 14 s had not ended after 85 s and 10 restarts. The host had several times as much work as cores.

**Cause.** A restart ends the attempt, and the next one still needs about half of the usual time.

**What was tried.** [An attempt keeps what it has stored](../carried-rows.md). With that, two such loads ended after 1 restart and after 5. The run above came later, so the margin is too thin.

**Test.** The project has none that is expected to fail.

**Cost.** Restart machines less often during a load.

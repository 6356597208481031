# A simulated job ended while its ids were durable on one machine

**State:** open. **Found by** the simulation.

**How it showed.** At 801df0c6, `--groups --replay 82` ends a job while a part of its snapshot would survive a power cut on only one of two machines. The other had been killed 2.7 s before.

**Cause.** It is not known whether the product or the oracle is wrong.

**Test.** None. That commit delayed all simulated work by 9 s, so that most faults met an empty cluster. With the delay undone the seed takes another course, which mends nothing.

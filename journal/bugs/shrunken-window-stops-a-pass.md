# A pass stopped for ever when another began

**How it showed.** In the independent check, a PageRank stayed `running` on a whole and idle cluster. On two machines, PageRanks beside short jobs then hung in five runs of five, within 22 s and with no fault.
ed4ce26a has the same code but did not hang in 432 jobs. The smaller batches of [random rounding](../random-rounding.md) probably made it likely. No test of the suite had shown it.

**Cause.** A receiver is silent until it owes a step of credit, and each bundle names that step. A second exchange shrinks the window, so the next bundle names a smaller step, and its sender
stops for the credit that is now due. The receiver looked only when it consumed a bundle. At the barrier it is not woken for one under 16 KiB, so it never looked.

**Mend.** It also looks when a bundle comes. It then always owes less than the latest step, so a sender that waits has over 16 KiB unconsumed there, which wakes it.

**Test.** `a_small_bundle_that_names_a_smaller_step_brings_its_credit_without_waking_the_consumer`. The earlier test of a shrinking window had a consumer that never slept.

**Attempt to break it.** `an_exchange_never_waits_for_credit_for_ever_while_others_come_and_go` runs 2,000 supersteps of batches of random sizes, while up to a hundred other exchanges open and close at either end.
None hangs. With the mend undone, its first seed does.

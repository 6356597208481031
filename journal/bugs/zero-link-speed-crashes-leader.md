# A leader crashed when links were measured at no speed

**State:** mended. **Found by** [the narrow night](../narrow-night.md).

**How it showed.** The leader panicked with "cannot convert float seconds to Duration" a minute after a batch had begun on links of 1 Mbit/s (P39).

**Cause.** Most links had carried nothing in the 0.2 s of their check-up, so the typical speed was zero. The price of shunning the next slow node divided a layout's bytes by it.

**Fix.** Forecasts take a link to carry at least 100 kB/s.

**Test.** `links_that_carry_nothing_during_a_check_up_still_have_a_speed_to_plan_with`.

**Cost.** None.

**Attempt to break it.** None yet.

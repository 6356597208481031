# `verify --conditions` accepted core numbers that were all zero

**State:** mended.

**How it showed.** A result that was too low throughout passed.

**Cause.** The conditions compared each vertex with its neighbours' claimed numbers. The true numbers are only the greatest of the
assignments that satisfy them.

**Fix.** The job's subgraph is kept and peeled, and the result must equal that. A subgraph of over 20 million edges is refused,
where it used to be sampled.

**Test.** `only_the_right_answer_meets_the_conditions` in `testing/reference/tests/conditions.rs` now also caps the numbers at 0
and 1. It fails without the fix.

**Cost.** Cores of larger subgraphs need `--subgraph` or the whole reference. The sampled checks in [the scaling
runs](../earlier-scaling.md) could not have seen numbers that were too low throughout.

**Attempt to break it.** Core numbers that were all 1, an empty 2-core and a 0-core that lacked a vertex were each refused. The
right results passed, an empty subgraph's among them.

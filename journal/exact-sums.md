# Exact sums, and what else a value may be

1,000 accounts each took four payments of `DECIMAL(18,2)` that add up to 10,000.00. A job that asked `degree` who took 10,000 or more found 993,
because each term was made a double before it was added. `max` of a timestamp or of a long decimal failed, and `sum(amount) / count(*)` did not parse.

Floats, deviations and amounts in text have [changed since](totals-in-any-order.md).

## How a sum is kept

| design | outcome |
|---|---|
| Round a float sum to the column's scale at the end | Not built. It is right only while the total has under 15 digits and few terms, and nothing would tell when it is not |
| 128 bits, failing at the first overflow | Not built. `a + a - a` would fail or not by the order in which messages arrive |
| 128 bits that wrap | Not built. Four terms of 38 digits wrap into a total that looks valid |
| A scale for each total, taken from its values | Not built. Shards would write different types, and aligning two totals can overflow |
| **192 bits, in units of a scale that the expression and the fields fix** | Chosen. No number of terms overflows it, and only the finished total is checked against its type |

A decimal is stored as its nearest float, with digits only if it is long. A short one becomes units by one multiplication, and one division that proves them.
A column whose files do not state a precision is given 18 places, and a value that needs more fails its job. Floats would have been a wrong answer again.

Totals are 48 bytes, as before. The three top bits of their count say what the other four words mean, so a node that has no shard, and has seen no type, can still merge them.
One type of totals for each fold would have needed every node to learn the types first, and one with room for every fold is 104 bytes. The two integers whose words
stood for NULL and an overflow no longer fail `min` and `max`.

## The deviation

A sum of squares loses everything at times in microseconds, where the mean is 1e15. Welford's mean, held in one double, stops moving there once a step is under half of its last bit, which
for sorted times is after the first few rows. So the mean carries what rounding has taken from it. The root of the squares is kept, and not their sum, so that terms of 1e200 have a deviation.

## The language

`FILTER` becomes a `CASE` around the argument, so grants, cutting an expression by the ends of an edge, and "an overflow counts only where it is needed" all apply unchanged.
An expression over aggregates is evaluated while the output is made, a shard at a time. A total that does not fit is a value like any other until then, so a `CASE` that does not take it does not fail.

The first parser cut each whole value into tokens. But the leader parses a queued job's parameters at each step of scheduling, and a job may have 8 MiB. So it now only skims
an argument for its closing parenthesis, and what lies around the aggregates may have 2,000 bytes.

## On the way out

A stored part holds a decimal as 128 bits. Everything that reads a result sees it as text with a precision, as it already saw long decimals of a snapshot, so downloads, exports and joins
needed no new kind of column. A job that uses one gets floats and digits again.

## Cost

One generic loop for every fold made jobs on floats slower by a tenth or more, and the mean of neighbours by four fifths. So sums of floats have plain loops of their own again.
These are the nodes' processor milliseconds for 4e6 rows on two nodes: the median of five alternating runs, in builds with `opt-level = 1`, on a busy host. No release build was timed.

| | before | after |
|---|---|---|
| `sum` of floats over rows | 268 | 270 |
| `max` of floats over rows | 328 | 332 |
| `degree` with a weight of floats | 588 | 611 |
| `avg` and `sum` of neighbours' floats | 209 | 229 |
| `summary` of floats | 157 | 168 |
| `sum` of `DECIMAL(18,2)`, which was rounded before | 317 | 401 |

## Not done

- A decimal of over 38 digits fails `sum`, `min` and `max`.
- A later job reads `max` of a 32-bit float as a double, as it is in the file.

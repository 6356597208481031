# Circles of imports, names with two meanings, and the coordinator's size

**Only the new names are in 0.2.** The moves that end the circles, the split of the requests and `scripts/circles.py` are in bd16ae98, which came too late for it.

## Circles

Cargo forbids a circle of crates, but nothing forbade one among a crate's files. `python3 scripts/circles.py` now finds those, and Python's.

| what counts as an import | arrows to cut at 2c3c7b0a |
|---|---|
| Every name that a file takes from another | 197. Most lead from a submodule to its own `mod.rs` or `lib.rs`, often to write more methods of the parent's struct |
| **The same, but a submodule may use its parents** | 62, none of them in Python |

The first rule would move each such struct to a file of its own and open its private fields, which hides less than before. So the second was chosen.
Nearly every circle had one of two causes: a small type or constant lay in the higher of two files, or one file held both a description and the work
done with it. The largest knot, 20 of the 62, was in `tables`, where `split.rs` said what to read and also opened the readers that need to know that.

**Left:** two in `ingest`. `blocks/rows.rs` takes `Unsorted` and `link` from `blocks/shuffle.rs`, and `Edges` holds a `Carried`, whose file needs `ghosts.rs`,
which leads back to `Edges`. The script becomes a stage of `scripts/test` once those are gone.

## Names

Of 1,321 names of types outside the tests, 331 were defined more than once. Most are private to a module, such as a kernel's `Scratch` or a lock's `State`, and were left.
57 were imported from more than one crate. Some of those are one thing as each layer sees it, such as `Load` and `Error`.

`Turn` and `Piece` each name one type now, and 17 other types got names of their own. In prose a piece is still a blob of a shard, a share of a job's sources or a
share of a list. Still ambiguous between crates are, among others, `Address`, `Store`, `File`, `Kind`, `Field` and `Cost`. Some of them are in the interface that users' algorithms are written against.

## The coordinator stays above 20,000 lines

It has about 27,000 without its test files. Of the 26,750 that were counted, 297 are inline tests, 2,671 blank, 3,328 comments and 20,454 code.

| part | lines | for |
|---|---|---|
| `scheduler` | 4,867 | Groups, widths, pieces, deadlines and suspension |
| `cluster` | 4,131 | The order in which the parts hear of each event |
| `leader` and the files at the top | 4,007 | The API's calls, a term's effects, exports, estimates, rights |
| `membership` | 2,702 | Dead, slow, hung, cut-off and crashing nodes |
| `tables` | 2,665 | The catalogue's records, quotas and receipts |
| `replication`, `placement` | 1,958 | Where copies are and belong |
| `queries` | 1,553 | What clients see |
| `history` | 1,525 | A catalogue that may have gone back |
| `runs`, `work` | 2,475 | Attempts, and work that has not ended |
| `admission`, `activity` | 867 | Checking jobs, and timelines |

A search for public functions that nothing calls found none, and one for repeated runs of six lines found a single pair outside the tests. So the 6,800 lines
are not copies or dead code. They would have to come from a redesign or from dropping behaviour, and neither was tried. The first candidates are the waits in `membership`
(`absences`, `outages`, `silence`), and the ways to rearrange running work in `scheduler` (`help`, `growth`, `narrowing`, `resuming`, `leeway`). Together those are under 800 lines.

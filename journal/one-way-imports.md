# Imports run one way, and the lake is a feature

## The problem

The crates were layered, but the files inside them were not. A review counted 24 circles of imports, and by 0.2 there were 28, of 187 files. The largest was `tables`, with 34 files:
a change to how a folder is listed could not be understood without the readers, nor the reverse. Every build also compiled the libraries of Delta and Iceberg, and the records of earlier releases
were allowed for in five places. Nothing here changes what the program does.

## Circles

A *circle* is a set of files that import each other in a loop. A child's use of its parent's items does not count, and nor do tests.

| | before | after |
|---|---|---|
| circles | 28 | 1 |
| files in them | 187 | 8 |
| circles, if names are also followed through each `pub use` | 38 | 13 |
| files in those | 295 | 97 |

Nearly all had one cause: a type that two files need was defined in the higher one. So each cut moves one item down, and none adds a trait or a callback. The circle of 19 files in `filter` hung on one
function of three lines, and that of 17 in `server` on one struct. That of 29 in `ingest` needed the plain data that its phases hand on, which is now in `records`.

`tables` needed more, since `Split` both described a piece of a file and read it:

| folder | does | imports |
|---|---|---|
| `judging` | surveys the files, settles the columns, cuts the splits | all below |
| `listing` | finds the files | only what is shared |
| `reading` | streams a split | the formats |
| `parquet`, `csv` | survey and decode one file | only what is shared |
| `split`, `survey`, `text`, `paths` and the rest | the shared data | each other, one way |

Three crates would have let the compiler hold that order. But `Split` and `Table` would have had to make their fields public, and all three would be rebuilt together anyway.

**What is left.** A node's `Context` owns its `Reshaping`, which points back at the context, since its work outlasts whoever asked for it. Putting both in one file would hide that circle and mend nothing.
The real cut is to give `reshape` only the parts that it uses, which changes code that runs under faults.

**A wrong turn.** Moving `Course::narrowed` up, in `engine/src/paths`, ended a circle but opened nine private fields. Moving `Kept::choose` down opened one.
A method that is defined in another file than its type needs no import, so a count of imports can be satisfied while calls still go both ways. That is so between `columns` and `segments` in `node`.

## The feature `lake`

| | with it, the default | `--no-default-features` |
|---|---|---|
| packages that are compiled | 462 | 331 |
| the debug binary | 190 MB | 149 MB |

The count is `cargo tree -p phantom -e normal,build --prefix none`, without repeats. The review's 138 was counted in `Cargo.lock`. For all platforms this count gives 135.

| option | why not |
|---|---|
| Make the crate `lake` optional | A plan names its types, and `tables` would need a `cfg` in a dozen files. A build without it would have to recognise logs by code of its own, or would read a table as a plain folder, deleted rows and all |
| **Make only the two formats' modules optional** | Chosen. Both builds recognise a table by the same code, and send the same plans. A node without the feature can still read the splits of a table, since deletion vectors need only `roaring` |

A build without it was given a Delta table, its log, a version of it, an Iceberg table, its metadata and its name in a catalogue. Each was refused with the way out, as was a file, a glob or a folder inside one.

Only `phantom-lake` has code that depends on the feature, and its interface is the same either way. So CI lints that one crate without it, which takes 2 core-minutes after the other lints. A whole build without it took 41.

## Old records

`coordinator/src/tables/upgrade.rs` now has every conversion: the root's revocation, a snapshot's rows and its floats that may be decimals, and users and jobs from before grants. One of them was made in every query.
About a dozen other places say that an earlier release did not *measure* something, such as a snapshot's links or the proof of its files. No conversion can supply those, so they stay.

Converting the JSON before it is parsed would have removed the `serde(default)`s too. But a record would then be written again at the upgrade, and years of results with it.

## Duplicates

Runs of six equal lines or more fell from 27 pairs to 21, tests included. Each cloud had two methods that handed out the same client, seven scenarios spelled out the same plain cluster, and three places an empty snapshot.
Most of the rest are the signatures of a trait, or are shared with the reference, which must share no code with the engine.

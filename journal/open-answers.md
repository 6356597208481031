# Which recorded faults in answers, input and output still show

The records of d6836233 named these faults, and most had no test. Each was tried on a debug build of 0.2.0, on real processes, unless its row says otherwise.
A link leads to the bug's file. Those that say *test* have an expected failure in `python/tests/test_known_*.py`.

| fault | on 0.2.0 |
|---|---|
| **Files that Phantom writes or removes** | |
| A late write spoils another table if S3 cannot abort uploads, or a download is over 5 GB | Not tried. It takes a killed command, a late request and such a server or size at once |
| Where S3 ignores `If-Match`, [a removal that is over 60 s late](bugs/late-s3-removal-takes-marker.md) takes a later table's file | Not tried. It takes such a server, and a request that is held for over a minute |
| A server that spoils only large copies costs a download its earlier file | [Still shows](bugs/large-copies-are-not-checked.md); test |
| A copy that is damaged outside its footer gets `_SUCCESS` | [Still shows](bugs/large-copies-are-not-checked.md); test |
| `--replace` deletes files that [a catalogue elsewhere has adopted](bugs/export-breaks-delta-table.md) | Still shows, after pyiceberg's `add_files`. No test could pass: nothing near the files tells them from those that `--replace` must delete |
| A repeated export renames its parts if `_SUCCESS` was removed | [Still shows](bugs/unmarked-export-renames-its-parts.md) in S3; test |
| A replacement creates `_SUCCESS` twice in a bucket without versions | [Still shows](bugs/versioned-bucket-keeps-hidden-files.md) for an export; test |
| An older job fills [a folder that a failed download emptied](bugs/failed-download-leaves-no-note.md) | Still so. The user has named that job and that folder, and gets that job's table, so no test asserts otherwise |
| A repeated download keeps an earlier build's damaged file | [Still shows](bugs/repeated-download-keeps-damaged-file.md) with a file of 32410fc1's; test. One of d6836233's is refused |
| [Disks that are mounted over two stopped nodes](bugs/unannounced-mount-hides-data.md) hide their data | Not tried. It takes two mounts by hand, and the record shows why no process can see beneath them |
| A starting node deletes `20270102.draft` | [Still shows](bugs/start-deletes-others-drafts.md); test |
| **Input** | |
| Sums and `edges` lack payments to oneself | [Mended](bugs/self-payments-are-dropped.md); test |
| Times with and without zones mix | [Still shows](bugs/times-with-and-without-zones-mix.md); test |
| `31-08-22` is ordered by its letters | [Still shows](bugs/short-dates-ordered-by-letters.md); test |
| [The parts of a failed Spark append](bugs/damaged-input-loads-silently.md) load once a later job has succeeded | Still shows, on a folder that was made to look so. No test could pass: a finished append leaves the same folder |
| [An emptied part of text](bugs/empty-gzip-part-loads.md) without a `.crc` loads as no rows | Still shows. No test could pass: writers leave empty parts too |
| [A file is ruled out by its folder](bugs/own-column-pruned-by-folder.md), though its own column would pass | Still so, as in Spark. Only opening every file would show it, and `test_lake_layouts.py` asserts the rule |
| A dict of Series with different labels is matched by position | [Still shows](bugs/series-matched-by-position.md); test |
| A sample inside one quoted field decides a type | [Still shows](bugs/sample-within-one-field.md), with fields of 5 MB; test |
| A Delta table is refused if its id is a partition, or a whole amount is beyond an int64 | [Both still show](bugs/valid-delta-tables-are-refused.md); tests |
| A `Categorical` of UUIDs raises an `OSError` | Showed, and was worse than recorded: [a frame of only such columns loaded as an empty graph](bugs/categorical-uuids-load-as-no-rows.md). Mended since |
| **Jobs** | |
| On an old snapshot with `--id acct`, [`id` means `acct`](bugs/warehouse-exports-load-as-another-graph.md) though the table had an `id` | Still shows on a snapshot of 32410fc1's. No test could pass: it does not record the column that it left out. On one of d6836233's the job is refused |
| A `Graph` acts on a snapshot that was reloaded behind its check | [Still shows](bugs/graph-reloaded-behind-its-check.md); test |
| [A replaced coordinator](bugs/replaced-coordinator-still-answers.md) answers from its old catalogue | Not tried. It takes a replacement, nodes on new ports and a cut between the two coordinators at once |
| `stddev` near the largest float is NaN | Mended. Three pairs of ±1.7e308 give NaN at d6836233, and now infinity, as their 1.86e308 is beyond a double. Six such sets with a finite answer gave it |
| A long decimal rounds to another 32-bit float than in DuckDB | [Still shows](bugs/long-decimal-rounded-twice.md); test |
| [`leiden`'s bound](bugs/leiden-below-louvain-on-few-large-groups.md) is only likely | Not tried. No graph that misses it is known |
| `degree` cannot compare an end's text with an edge column | [Still shows](bugs/valid-aggregates-are-refused.md); test |
| Decimals of over 38 digits have no sum | [Still shows](bugs/valid-aggregates-are-refused.md) for a `DECIMAL(76,38)`; test. A `DECIMAL(50,2)` has one |
| `summary` refuses a decimal in `by` | Mended. The job that d6836233 refuses is done |
| `export --join` fails if a reload placed the vertices differently | [Still shows](bugs/rerun-batch-cannot-be-joined.md), once a node is added; test |
| `rerun` exits with 0 when a closed column fails the job at once | [Still shows](bugs/rerun-succeeds-though-job-is-refused.md); test |
| **The dashboard** | |
| *Draw ring* fails for 12 to 40% of the members | Mended. The search in the browser has gone, and the server follows `origin`. `--path-to` gave a ring of the right length for all of 43 members that were tried, of 639. No browser was run |
| A failed load does not name its snapshot | Mended. `failed-loads` names it, which d6836233's does not, and `tests/browser/test_account_page.py` checks the page |
| With one long job, the forecast was 16 s when 78 were left | Not tried on real processes, since it depends on timing. `crates/coordinator/src/cluster/tests/finishes.rs` holds the forecast of such a modelled night to within a third |

One further lead was an error in the manual. `rows` writes a kept `DECIMAL(10,2)` as a decimal, which `test_rows.py` asserts, and the manual said that it was a double.

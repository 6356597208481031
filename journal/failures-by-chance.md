# A search for tests that fail by chance

## The problem

CI had refused two submissions in a row, each for one failure that came by chance. [The last](bugs/table-beside-its-writer.md) was a real bug, as [most earlier ones](real-cores-for-tests.md) were.
So no retry was added. The suites were read for races, and the suspects were run many times on a host with two to three times as much work as cores.

## Found

| test | the chance | now |
|---|---|---|
| `footprints`, and two tests in `tests/api/limits.rs` | They subtracted a reading of memory from a later peak. Linux takes the peak from counters that lag, so it can be lower. On a small graph of tiny components it was, by up to 36 KB, in 2 of about 14,000 measurements, which panics | The growth is then zero. The bounds are the same |
| the audit's `ask_without_token` | A coordinator that cannot check a token gives two gauges on `/metrics`. Had a standby been asked first, that would have been called a trespass. It was found by reading | The audit goes on until a coordinator decides. Any other gauge is still a trespass |
| the audit's `lose_all_power_after_load`, which CI does not run | It asked nodes with no leader for chunks that they now make on demand, and never ended | It fetches the keys as before. Every stored piece of the snapshot must be in the packs of two machines, where 100 were sampled |

The first is the likely cause of the one failure of `every_algorithm_fits_on_a_graph_of_tiny_components`, whose message was lost: only there does a pass grow by less than a megabyte. That is not proved.
At the test's own size, on 8 cores, 4,000 measurements had no such case. The counters lag more on 32.

## Wrong guesses

| guess | what was seen |
|---|---|
| A footprint is nearly full | The fullest of 183 passes took 87%. The five fullest on tiny components took at most 85% in 160 runs each. `betweenness_takes_most…` took 84%, since [its waves were mended](busy-passes.md) |
| The two tests of forty users run near a limit of time | They run on a made-up clock, and three runs printed the same bytes. Only a change of code can fail them |
| The tests of passes depend on the clock, since they run only on idle cores and checkpoints come by time | All 152 passed with a monotonic clock that ran twenty times as fast |
| `--nights` fails now and then, since it reads real files and so does not replay exactly | 4,500 fresh seeds passed. Its counts, and those of `--segments`, are well above what the tests demand |

## Left as it is

- A stamp has a real inode and real times, whose lengths move the byte that a simulated rot strikes. That is the likely reason why the scenarios with files do not replay. Made-up stamps would take the real check out of the simulation.
- `up` draws its ports from 22,000, and may take those of another cluster whose coordinator is down at that moment. That one can then not be restarted while its nodes run. It has not been seen.
- `test_load_outlives_leader` must still stop the leader before a load of 150 MB ends.

# The tests side by side

`scripts/test` took 29 minutes on 32 cores. It ran its steps one after the other, `cargo test` ran 85 binaries one after the other,
and the lints of Python came last, so a long line failed a run after 27 minutes.

Most of that time most cores were idle. The build takes 47 core-minutes and the simulation's seeds 38. The other tests on real
processes and the audits mostly wait for timeouts.

| option | outcome |
|---|---|
| `cargo nextest` | It would balance single tests. But it takes minutes to compile in a fresh clone, has no Debian package, and knows nothing of the audits and Python's tests, which are half of the time |
| `make -j` or `xargs -P` | They count commands, and not cores. An audit needs three cores, and a lint none to speak of |
| **a small runner** (`scripts/runner.py`) | Each stage books cores, and starts when they are free and its build has ended. Tests that only compute book none, and run at the lowest priority on whatever is idle |

Each crate's integration tests are one binary now, except those that measure a whole process's memory. No test, seed or fault was taken out.

Installing the Python package builds the binary again without the tests' features, and replaces `target/debug/phantom`. So the audits
use a copy, and the tests that have that path compiled in wait for the installation.

A sandboxed test whose set-up missed its timing used to be skipped, which would have hidden a test that never ran. It fails now.

**The aim of 15 minutes is missed, by one stage.** In a fresh clone of 3ce88add, with a little other work on the host, the build took 158 s, and every stage but the simulation had ended after
769 s. The simulation had by then used over 30 core-minutes, and went on for minutes on nine cores while the rest were idle. On a busy host it took 1,101 s, and the whole run 26 minutes.
Its last tests should share their seeds among more threads, or run as processes of their own. Installing the Python package is the next longest wait, at 302 s.

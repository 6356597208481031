# `up` failed if another program held its port for a moment

**State:** mended.

**How it showed.** About one start in a thousand failed with a port in use.

**Cause.** `up` tried again only if the port was still taken when it looked.

**Fix.** It also tries the same ports again, up to three times, when a coordinator could not listen on one.

**Test.** `tests/sandboxed/test_up_loses_port_race.py`, which is no longer expected to fail. The reproduction says `held`.

**Cost.** None known.

**Attempt to break it.** The test passed three times of three on a busy host. Nothing was found.

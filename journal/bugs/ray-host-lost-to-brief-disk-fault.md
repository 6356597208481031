# A brief disk fault kept a Ray host out for good

**State:** mended.

**Found by** an independent test of the clients and connectors.

**How it showed.** Ray restarted while the data folder was read-only for 10 s. The node never came back.

**Cause.** The actor wrote to the disk in its constructor, and Ray does not restart one whose constructor raised.

**Fix.** The folder is prepared at each start of a process, which is tried every second.

**Test.** `python/tests/test_ray.py`, `test_a_host_whose_disk_fails_at_first_starts_once_it_is_well`.

**Cost.** A folder that can never be written is reported only when the start times out.

**Attempt to break it.** None yet.

# On SeaweedFS an emptied folder refused a joined export

**State:** mended. **Found by** an independent test of the connectors.

**How it showed.** A batch was exported, and every object below its folder was deleted. `export --join` to that folder was refused for `NAME/.publishing-ID`, which held nothing. It showed in three tries of three.

**Cause.** The server goes on listing a prefix whose objects have gone. The survey of the folder itself knew that, but the search of those below it took each such prefix for a table that is about to appear.

**Fix.** That search passes over turns that hold nothing. It lists their folder again afterwards, since a turn may just have published its table.

**Test.** `test_a_night_on_a_real_server` in `tests/sandboxed/test_real_s3.py`.

**Cost.** Further listings, only where a folder below has such a prefix.

**Attempt to break it.** None yet.

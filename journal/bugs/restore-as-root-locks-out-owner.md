# A restore by root left a catalogue that its coordinator could not read

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** Root restored a backup into the folder of another account, and the command succeeded. That account's coordinator then ended with "Permission denied", and so did its own restore.

**Cause.** A restore writes new, private journals, which belong to whoever runs it.

**Fix.** Root is refused, before the store is opened, if the store belongs to another user. Where there is no store yet, the folder that was given counts.

**Test.** `tests/sandboxed/test_restore_as_root_locks_out_owner.py`.

**Cost.** Where a coordinator runs as root in another user's folder and its store has gone, the folder must be given to root first.

**Attempt to break it.** Root was refused through links too. It still succeeds into a missing folder below another user's.

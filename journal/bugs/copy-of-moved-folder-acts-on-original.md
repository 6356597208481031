# A copy of a renamed folder shares the original's catalogue in etcd

**State:** mended. **Found by** an independent attempt to break the fixes for the catalogue.

**How it shows.** The folder of an `up --etcd` cluster is renamed and then copied. `rm` on the copy removes the original's job. So it does if the copy is given etcd's address in another spelling.

**Cause.** `refuse_catalogue_of_original` looks for the original only where it last ran, and compares etcd's URLs as text.

**Fix.** `up` notes the number and birth time of the folder's inode in `run/inode`. A folder that differs from its note is a copy, wherever the original is, and is refused a catalogue in etcd that is in use or cannot be read. So is a restore through it.

**Test.** `tests/cluster/local.rs`, `a_copy_of_a_folder_may_use_the_catalogue_in_etcd_only_once_the_original_is_gone`.

**Cost.** Nothing tells a removed original from a renamed one. So after a move to another file system, the operator must remove the note, as the refusal says. A folder that this build has never started has no note, and a clone of the whole file system keeps the inode. Those show only while the original is where it last ran.

**Attempt to break it.** An independent test tried moved and copied folders, and found nothing.

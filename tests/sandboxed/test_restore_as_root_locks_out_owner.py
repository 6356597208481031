"""An operator restores a backup with `sudo`, into the folder of the account that the coordinator runs as."""

import os

from .rigs import SCRATCH, Cluster

NOBODY = 65534


def test_a_restore_leaves_no_file_that_the_folders_owner_cannot_read() -> None:
    cluster = Cluster(1)
    backup = SCRATCH / "backup"
    cluster.run("catalogue", "backup", backup)
    cluster.run("down", "--dir", cluster.folder)
    empty = SCRATCH / "coordinator"
    empty.mkdir()
    for folder in (cluster.folder, empty):
        for path in [folder, *folder.rglob("*")]:
            os.chown(path, NOBODY, -1)
        restore = cluster.attempt("catalogue", "restore", backup, "--dir", folder, "--replace")
        assert {path.stat().st_uid for path in folder.rglob("*")} <= {NOBODY}, "root has left files"
        assert restore.returncode and "run this as that user" in restore.stderr, restore.stderr

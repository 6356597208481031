"""What was acknowledged before the disks were mounted is found, even if no process ran at the mount."""

import shutil
from pathlib import Path

import pytest

from .rigs import BINARY, SCRATCH, Client, Cluster, run, until, wait_for

NODES = ["node-0", "node-1"]


def load(cluster: Cluster):
    cluster.run("load", "g", "--model", "rmat", "--edges", "1e4")


def mount_disks(cluster: Cluster, names: list[str]):
    for name in names:
        (SCRATCH / name).mkdir(exist_ok=True)
        run("mount", "--bind", SCRATCH / name, cluster.folder / name)


def start_without_privileges(cluster: Cluster):
    run(
        "setpriv", "--bounding-set=-sys_admin", "--inh-caps=-sys_admin", BINARY, "up", "--dir", cluster.folder
    )


def is_whole(cluster: Cluster) -> bool:
    return bool(wait_for(lambda: [graph["lost"] for graph in cluster.json("graphs")] == [False], 10))


def stopped_with_a_snapshot_beside_its_disks() -> Cluster:
    cluster = Cluster(2)
    cluster.run("down", "--dir", cluster.folder)
    for name in NODES:
        (cluster.folder / name).rename(SCRATCH / name)
    cluster.run("up", "--dir", cluster.folder)
    load(cluster)
    cluster.run("down", "--dir", cluster.folder)
    return cluster


def test_a_snapshot_that_was_stored_before_the_mount_is_found():
    cluster = stopped_with_a_snapshot_beside_its_disks()
    mount_disks(cluster, NODES)
    cluster.run("up", "--dir", cluster.folder)
    is_repaired = wait_for(lambda: cluster.status()["under_replicated"] == 0, 10)
    assert is_repaired and is_whole(cluster), "both copies of the snapshot lie beneath the mounts"


def test_blank_disks_get_the_catalogue_and_the_data_once_and_can_then_be_emptied():
    cluster = Cluster(2)
    load(cluster)
    cluster.run("down", "--dir", cluster.folder)
    names = [*NODES, "coordinator-0"]
    mount_disks(cluster, names)
    cluster.run("up", "--dir", cluster.folder)
    assert is_whole(cluster), "the cluster lies beneath the mounts"

    cluster.run("down", "--dir", cluster.folder)
    for name in names:
        shutil.rmtree(cluster.folder / name / ("data" if name in NODES else "catalogue"))
    cluster.run("up", "--dir", cluster.folder)
    assert cluster.json("graphs") == [], "what was beneath the mounts has come back"


@pytest.mark.needs("setpriv")
def test_a_blank_disk_that_covers_a_running_catalogue_gets_every_write():
    cluster = Cluster(2)
    mount_disks(cluster, ["coordinator-0"])
    load(cluster)
    cluster.run("down", "--dir", cluster.folder)
    assert (SCRATCH / "coordinator-0/catalogue").exists(), "the catalogue lies beneath the mount"
    start_without_privileges(cluster)
    assert is_whole(cluster), "the snapshot is not in the catalogue on the disk"


def test_a_node_stores_nothing_where_fstab_has_yet_to_mount_a_disk():
    cluster = Cluster(2)
    node = cluster.nodes()[0]
    folder = cluster.folder / node["id"]
    cluster.kill(node)
    folder.rename(SCRATCH / node["id"])
    folder.mkdir()
    (etc := SCRATCH / "etc").mkdir()
    (etc / "fstab").write_text(f"/dev/late {folder} ext4 defaults,nofail 0 2\n")
    run("mount", "--bind", etc, "/etc")
    cluster.revive(node)
    log = cluster.folder / f"logs/{node['id']}.log"
    until("the node to decide", lambda: "is not mounted" in log.read_text() or any(folder.iterdir()))
    assert not any(folder.iterdir()), "the node has started on the empty mount point"
    mount_disks(cluster, [node["id"]])
    has_returned = wait_for(lambda: cluster.nodes()[0]["pid"] != node["pid"], 60)
    assert has_returned, "the node has not started on its disk"


def test_a_catalogue_that_has_moved_to_its_disk_is_not_used_without_it():
    cluster = Cluster(2)
    cluster.run("down", "--dir", cluster.folder)
    names = [*NODES, "coordinator-0"]
    mount_disks(cluster, names)
    cluster.run("up", "--dir", cluster.folder)
    load(cluster)
    cluster.run("down", "--dir", cluster.folder)
    run("umount", *(cluster.folder / name for name in names))
    up = cluster.start("up", "--dir", cluster.folder)
    until("the coordinator to decide", lambda: cluster.logged("is not mounted") or up.poll() is not None)
    assert up.poll() is None, "the cluster has started on its past, without the snapshot"
    mount_disks(cluster, names)
    assert up.wait() == 0 and is_whole(cluster), "the cluster has not started on its disks"


def test_a_catalogue_that_was_covered_while_it_ran_is_not_used_once_its_disk_has_gone_on():
    cluster = Cluster(2)
    mount_disks(cluster, ["coordinator-0"])
    until("the disk to get the catalogue", lambda: cluster.logged("is given every write"))
    cluster.run("down", "--dir", cluster.folder)
    mount_disks(cluster, NODES)
    cluster.run("up", "--dir", cluster.folder)
    load(cluster)
    cluster.run("down", "--dir", cluster.folder)
    names = [*NODES, "coordinator-0"]
    run("umount", *(cluster.folder / name for name in names))
    up = cluster.start("up", "--dir", cluster.folder)
    until("the coordinator to decide", lambda: cluster.logged("is not mounted") or up.poll() is not None)
    assert up.poll() is None, "the cluster has started on its past, without the snapshot"
    mount_disks(cluster, names)
    assert up.wait() == 0 and is_whole(cluster), "the cluster has not started on its disks"


def starts_in_container(folder: Path, files: dict[str, str]) -> bool:
    """Whether a cluster starts without waiting, when `/etc` holds these files and systemd does not run."""
    for name, text in files.items():
        (SCRATCH / "etc" / name).parent.mkdir(parents=True, exist_ok=True)
        (SCRATCH / "etc" / name).write_text(text)
    run("mount", "--bind", SCRATCH / "etc", "/etc")
    up = Client({}).start("up", "--dir", folder, "--nodes", 2, "--threads", 1)

    def is_waiting() -> bool:
        return any("is not mounted" in log.read_text() for log in folder.glob("logs/*.log"))

    until("the processes to decide", lambda: is_waiting() or up.poll() is not None)
    return up.poll() == 0


def test_a_folder_on_a_disk_of_its_own_waits_for_no_mount_above_that():
    (volume := SCRATCH / "mnt/volume").mkdir(parents=True)
    run("mount", "-t", "tmpfs", "none", volume)
    fstab = f"/dev/absent {volume.parent} auto defaults,nofail 0 2\n"
    assert starts_in_container(volume / "cluster", {"fstab": fstab}), (
        "it waits for a disk that it does not need"
    )


def test_a_mount_unit_is_not_waited_for_where_systemd_does_not_run():
    unit = {"systemd/system/local-fs.target.wants/data.mount": f"[Mount]\nWhere={SCRATCH}/data\n"}
    (SCRATCH / "data").mkdir()
    assert starts_in_container(SCRATCH / "data/cluster", unit), "it waits for a mount that nothing will make"

"""What was acknowledged is found after a mount by hand, even by stopped nodes without privileges."""

import pytest

from .test_stop_before_mount_hides_data import (
    NODES,
    is_whole,
    mount_disks,
    start_without_privileges,
    stopped_with_a_snapshot_beside_its_disks,
)


@pytest.mark.needs("setpriv")
@pytest.mark.xfail(reason="without privileges, a process cannot see beneath a mount that nothing announced")
def test_a_node_without_privileges_finds_what_a_mount_by_hand_has_hidden():
    cluster = stopped_with_a_snapshot_beside_its_disks()
    mount_disks(cluster, NODES)
    start_without_privileges(cluster)
    assert is_whole(cluster), "both copies of the snapshot lie beneath the mounts"

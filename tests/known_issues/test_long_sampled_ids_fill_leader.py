"""`job_bytes`, 256 MiB by default, bounds what the leader keeps of a user's jobs, in up to four copies."""

import pytest

from .rigs import Cluster, peak_mib, until, write_file

VERTICES = 20_000
JOBS = 110


def url(vertex: int) -> str:
    return f"https://example.org/{'path/' * 45}{vertex}"


@pytest.mark.xfail(reason="the quota counts 24 bytes for a sampled id, however long it is")
def test_sampled_ids_take_no_more_of_the_leader_than_the_quota_allows():
    cluster = Cluster(2)
    leader = cluster.coordinator()
    edges = write_file("src,dst\n" + "".join(f"{url(v)},{url(v + 1)}\n" for v in range(0, VERTICES, 2)))
    cluster.run("load", "g", "--edges", edges)

    jobs = [{"name": f"all-{i}", "algorithm": "betweenness", "samples": VERTICES} for i in range(JOBS)]
    submit = cluster.start("submit", "g", cluster.batch(*jobs), "--wait", token=cluster.user("analyst"))
    until("the batch to end", lambda: submit.poll() is not None or peak_mib(leader) > 1024, seconds=150)
    assert 0 < peak_mib(leader) <= 1024, f"the leader's peak is {peak_mib(leader)} MiB"

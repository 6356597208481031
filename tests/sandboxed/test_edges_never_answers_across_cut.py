"""Two machines that share no data are cut off while no job runs, and someone asks for a vertex's edges."""

import pytest

from .rigs import Machines, write_file


@pytest.mark.slow
@pytest.mark.needs("etcd", "nft")
def test_edges_answers_while_some_machines_are_cut_off_from_the_others() -> None:
    cluster = Machines(8)
    star = "".join(f"0,{leaf}\n" for leaf in range(1, 5000))
    cluster.run("load", "g", "--edges", write_file(f"src,dst\n{star}"))
    with (
        cluster.workers[0].cut_off_from(cluster.workers[2:]),
        cluster.workers[1].cut_off_from(cluster.workers[2:]),
    ):
        asked = cluster.attempt("edges", "g", "--at=0", "--limit", 100_000, "--json", seconds=60)
    assert asked.returncode == 0, f"`edges` has not answered in a minute: {asked.stderr}"

"""The second night's batch never comes, and an analyst asks one question of its snapshot."""

import pytest

from .rigs import Cluster, http, write_file


@pytest.mark.known_issue("question-stands-in-for-night")
def test_one_question_is_no_good_night() -> None:
    cluster = Cluster(2)
    for name in "night-1", "night-2":
        cluster.run("load", name, "--edges", write_file("src,dst\n1,2\n2,3\n"))
    night = cluster.batch(*({"name": f"core-{k}", "algorithm": "kcore", "k": k} for k in range(1, 21)))
    cluster.run("submit", "night-1", night, "--wait")
    question = cluster.batch({"name": "question", "algorithm": "bfs", "sources": [1]})
    cluster.run("submit", "night-2", question, "--wait", token=cluster.user("ann"))

    _, metrics = http(f"{cluster.coordinator()['url']}/metrics", cluster.operator)
    is_good = 'phantom_good_night_age_seconds{graph="night-2"}' in metrics
    assert not is_good, "none of night-2's 20 jobs ran, and after one search it counts as a good night"

"""A user's `load` is stopped, and the coordinator is then restarted, perhaps with another load root."""

from .rigs import SCRATCH, Cluster, require, until

ROOT = SCRATCH / "root"


def end_of_waiting_job(keeps_root: bool) -> dict:
    ROOT.mkdir()
    (ROOT / "pay.csv").write_text("src,dst\n1,2\n")
    cluster = Cluster(2, "--load-root", str(ROOT))
    ann = cluster.user("ann")
    coordinator = cluster.coordinator()
    with cluster.holding_up_loads():
        request = {"key": "k", "name": "pay", "source": {"files": {"edges": str(ROOT / "pay.csv")}}}
        until("the load", lambda: cluster.request("/v1/graphs", ann, request) and cluster.json("loads"))
        cluster.run("submit", "pay", cluster.batch({"name": "parts", "algorithm": "cc"}), token=ann)
        cluster.kill(coordinator)
    if not keeps_root:
        (SCRATCH / "other").mkdir()
        command = [word.replace(str(ROOT), str(SCRATCH / "other")) for word in coordinator["command"]]
        require(command != coordinator["command"], "its command names no root")
        coordinator["command"] = command
    cluster.revive(coordinator)
    until("the job's end", lambda: cluster.json("jobs")[0]["ended_at"], seconds=120)
    return cluster.json("jobs")[0]


def test_the_next_leader_goes_on_with_a_users_load() -> None:
    job = end_of_waiting_job(keeps_root=True)
    assert job["state"] == "done", job


def test_unless_its_own_roots_do_not_allow_that() -> None:
    job = end_of_waiting_job(keeps_root=False)
    assert job["state"] == "failed" and "load root" in job["error"], job

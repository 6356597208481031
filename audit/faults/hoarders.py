"""Users who keep all that they can: beyond their quotas, until etcd is full, or until a leader dies."""

import base64
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial

from ..client import until
from .fault import Target
from .hostile import Attacker, attacker, line, load_request
from .processes import killed

QUOTAS = {"queued_jobs": 20, "kept_jobs": 50, "job_bytes": 2**20, "snapshots": 2, "load_bytes": 2**20}
RACERS = 8
MOST_MIB = 48
"""What one user tries to keep in the catalogue. It fills etcd only if `--etcd-mib` is small."""
RERUNS = 6
RESULTS = 4000
STARVED_RESULTS = 10_000
"""A leader that runs for a 40th of the time takes as long over these as another does over 400,000."""
STARVED_SECONDS = 20


@contextmanager
def race_quotas(target: Target):
    """Requests that each fit a quota, and together do not, arrive at once. So do reruns."""
    with attacker(target) as user:
        user.operator.insist("POST", "/v1/quotas", {"user": user.name, "limits": QUOTAS})
        lifted = {"user": user.name, "limits": {"kept_jobs": 10**6}}
        user.trespass("a user's change of their own quota", "POST", "/v1/quotas", lifted)
        too_large = load_request("large", f"{user.name}-large", QUOTAS["load_bytes"] // 8)
        user.trespass("a load of twice the quota", "POST", "/v1/graphs", too_large)

        graphs = [f"{user.name}-{number}" for number in range(RACERS)]
        _race(lambda graph: user.load(graph, graph, 1000), graphs)
        listed = {graph["name"] for graph in user.client.insist("GET", "/v1/graphs").json()}
        _note_held(user, "snapshots", len(listed.intersection(graphs)))

        padded = line("a", where="id > 0".ljust(QUOTAS["job_bytes"] // 3))
        _race(lambda _: user.submit("a third of a quota", [padded]), range(RACERS))
        _note_held(user, "job_bytes", len(user.jobs()) * len(padded))

        endless = [line(number, "pagerank", iterations=10**9) for number in range(7)]
        for _ in range(5):
            _race(lambda _: user.submit("a third of a quota", endless), range(RACERS))
            _note_jobs(user)
            _race(lambda job: user.client.insist("POST", f"/v1/jobs/{job['id']}/cancel"), user.jobs())
        _race(lambda job: user.send("a rerun", f"/v1/jobs/{job['id']}/rerun", None), user.jobs())
        _note_jobs(user)
        yield
    for graph in graphs:
        user.operator.insist("DELETE", f"/v1/graphs/{graph}")


@contextmanager
def fill_etcd(target: Target):
    """Two users keep failed jobs that do not compress, until refused. Each rerun writes one again."""
    with attacker(target) as first, attacker(target) as second:
        for user in first, second:
            for _ in range(MOST_MIB):
                note = base64.b64encode(target.random.randbytes(3 * 2**18)).decode()
                answer = user.submit("a megabyte to keep", [line("a", note=note)])
                if not (answer and answer.accepted):
                    break
        for user in [first, second] * RERUNS:
            for job in user.jobs():
                user.send("a rerun of a megabyte", f"/v1/jobs/{job['id']}/rerun", None)
        yield


@contextmanager
def kill_leader_over_kept_results(target: Target):
    """The leader's whole machine goes, so that its successor has a copy of each result to rebuild."""
    with attacker(target) as user:
        _keep_results(user, RESULTS)
        with killed(target.machine.processes):
            yield


@contextmanager
def kill_nodes_under_starved_leader(target: Target):
    """The leader must keep the lead, however long it takes to look at what the dead nodes had."""
    with attacker(target) as user:
        _keep_results(user, STARVED_RESULTS)
        before = until("status", lambda: user.operator.ask("/v1/status"))
        (leader,) = [each for each in target.cluster.coordinators if each.name == _leader_in(before)]
        start = time.time()
        with killed(target.machine.nodes):
            with leader.starved():
                time.sleep(STARVED_SECONDS)
            after = until("status", lambda: user.operator.ask("/v1/status"))
            user.record.write("starved", start=start, leaders=[_leader_in(before), _leader_in(after)])
            yield


def _keep_results(user: Attacker, count: int):
    for first in range(0, count, RESULTS):
        jobs = user.insist_on([line(k, "kcore", k=k + 1) for k in range(first, min(first + RESULTS, count))])
        until(f"{user.name}'s results", partial(_has_ended, user, jobs[0]["batch"]))


def _has_ended(user: Attacker, batch: int) -> bool:
    return not _unended(user.client.insist("GET", f"/v1/batches/{batch}").json()["jobs"])


def _leader_in(status: dict) -> str:
    return next(each["id"] for each in status["coordinators"] if each["leader"])


def _race(request, arguments):
    with ThreadPoolExecutor(RACERS) as pool:
        list(pool.map(request, arguments))


def _unended(jobs: list[dict]) -> int:
    return sum(not job["ended_at"] for job in jobs)


def _note_jobs(user: Attacker):
    jobs = user.jobs()
    _note_held(user, "kept_jobs", len(jobs))
    _note_held(user, "queued_jobs", _unended(jobs))


def _note_held(user: Attacker, quota: str, held: int):
    user.record.write("held", user=user.name, quota=quota, limit=QUOTAS[quota], held=held)

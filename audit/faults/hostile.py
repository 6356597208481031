"""A hostile user, who has an ordinary token and a grant, and uses only the API. Each attack is by a new one.

Phantom may accept an absurd request or refuse it. What the checker demands is that nobody else is harmed.
"""

import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

from ..client import Answer, until
from ..record import HOSTILE
from ..testbed.machine import Machine
from .fault import Target
from .processes import killed

POISONOUS_FIELDS = [
    r'"$serde_json::private::RawValue": 1',
    r'"$serde_json::private::Number": "x"',
    r'"sources": [{"$serde_json::private::RawValue": "{"}]',
    r'"where": "id = \u0000"',
    r'"where": "\ud800"',
    r'"where": "id < 1", "where": null',
    r'"damping": 1e999',
    r'"damping": 4.9e-324',
    r'"iterations": 18446744073709551616',
    r'"sources": [-9223372036854775809, 1.5, null]',
    r'"": ""',
    '"where": "' + "(" * 20_000 + "id < 1" + ")" * 20_000 + '"',
    '"where": "' + "NOT " * 20_000 + 'id < 1"',
    '"where": "id < 1' + " OR id < 1" * 20_000 + '"',
    # A parser's limit on depth is met later by the stored record than by the request, or the other way round.
    *('"sources": ' + "[" * depth + "]" * depth for depth in (*range(120, 128), 5000)),
]


class Attacker:
    def __init__(self, target: Target):
        self.workload = target.workload
        self.record = target.workload.record
        self.operator = target.workload.client
        self.name = target.workload.new_name(HOSTILE)
        token = self.operator.insist("POST", f"/v1/tokens/{self.name}").json()["token"]
        self.operator.insist("POST", "/v1/grants", {"pattern": "*", "user": self.name})
        self.client = self.operator.with_token(token)
        self.graph = target.workload.datasets[0].name

    def submit(self, what: str, lines: list[str], graph: str | None = None, groups=None) -> Answer | None:
        """The lines are sent as they are. There is no answer if the server hangs up on a huge request."""
        key = self.workload.new_name("key")
        options = f'"groups": {groups}, ' if groups is not None else ""
        body = f'{{"key": "{key}", "graph": "{graph or self.graph}", {options}"jobs": [{",".join(lines)}]}}'
        return self.send(what, "/v1/batches", body.encode())

    def insist_on(self, lines: list[str], graph: str | None = None) -> list[dict]:
        """Submits ordinary jobs, which must be accepted, and returns them as they are listed."""
        jobs = [json.loads(line) for line in lines]
        body = {"key": self.workload.new_name("key"), "graph": graph or self.graph, "jobs": jobs}
        return self.client.insist("POST", "/v1/batches", body).json()["jobs"]

    def send(self, what: str, path: str, body) -> Answer | None:
        answer = self.client.try_leader("POST", path, body)
        self.record.write("abuse", what=what, status=answer and answer.status, said=answer and answer.said)
        return answer

    def trespass(self, what: str, method: str, path: str, body=None):
        """Asks for something that must be refused."""
        answer = self.client.insist(method, path, body)
        self.record.write("trespass", what=what, status=answer.status, said=answer.said)

    def load(self, key: str, graph: str, edges: int, **model) -> Answer:
        """Returns when the load has ended."""
        return self._follow("/v1/graphs", load_request(key, graph, edges, **model), "loading")

    def export(self, job: int, folder: Path) -> Answer:
        """Returns when the export has ended."""
        request = {"key": self.workload.new_name("key"), "jobs": [job], "to": str(folder), "replace": True}
        return self._follow("/v1/exports", request, "running")

    def _follow(self, path: str, request: dict, unfinished: str) -> Answer:
        def ended():
            answer = self.client.insist("POST", f"{path}?wait=5", request)
            return not (answer.accepted and answer.json()["state"] == unfinished) and answer

        return until(f"{self.name}'s {request['key']} at {path}", ended)

    def jobs(self) -> list[dict]:
        return self.client.insist("GET", "/v1/jobs").json()

    def clean_up(self):
        """The operator revokes the token, and cancels and removes every job."""
        batches = {job["batch"] for job in self.jobs()}
        self.operator.insist("DELETE", f"/v1/tokens/{self.name}")
        self.trespass("a revoked token", "GET", "/v1/jobs")
        for batch in sorted(batches):
            self.operator.run("cancel", "--batch", batch, key=self.name)
            self.operator.run("rm", "--batch", batch, key=self.name)


@contextmanager
def attacker(target: Target):
    user = Attacker(target)
    yield user
    user.clean_up()


def load_request(key: str, graph: str, edges: int, **model) -> dict:
    source = {"generated": {"model": "chung-lu", "edges": edges, **model}}
    return {"key": key, "name": graph, "source": source}


def line(name, algorithm="cc", **fields) -> str:
    return json.dumps({"name": str(name), "algorithm": algorithm, **fields})


@contextmanager
def poison_catalogue(target: Target):
    """Every coordinator is then restarted, and must read back whatever was accepted."""
    with attacker(target) as user:
        for number, field in enumerate(POISONOUS_FIELDS):
            user.submit("a poisonous line", [f'{{"name": "{number}", "algorithm": "pagerank", {field}}}'])
        for name in "..", "a/../../b", "\0", "", "n" * 100_000:
            user.submit("a poisonous name", [line(name)])
        accepted = [job["id"] for job in user.jobs()]
        with killed(target.cluster.coordinators):
            yield
        user.record.write("read back", accepted=accepted, listed=[job["id"] for job in user.jobs()])


@contextmanager
def huge_requests(target: Target):
    with attacker(target) as user:
        user.submit("900,000 jobs", [f'{{"name":"{number}","algorithm":"cc"}}' for number in range(900_000)])
        user.submit(
            "10 million sources", ['{"name":"a","algorithm":"bfs","sources":[' + "1," * 10**7 + "1]}"]
        )
        user.submit("a filter of 100 MB", [line("a", where="x" * 10**8)])
        user.send("a key of 20 MB", "/v1/graphs", load_request("k" * 2 * 10**7, f"{user.name}-graph", 10))
        estimate = {"vertices": 2**63, "edges": 2**64 - 1, "nodes": 2**32 - 1}
        user.send("an estimate at the limits of its numbers", "/v1/estimate", estimate)
        yield


@contextmanager
def requests_at_the_limits(target: Target):
    """What docs/limits.md just allows, and several at once."""
    with attacker(target) as user:
        many_sources = line("a", "bfs", sources=list(range(900_000)))
        same_source = line("a", "pagerank", sources=[target.workload.datasets[0].any_source()] * 300_000)
        with ThreadPoolExecutor(6) as pool:
            list(
                pool.map(
                    lambda job: user.submit("a job of megabytes", [job]), [many_sources, same_source] * 3
                )
            )
        user.submit("10,000 jobs", [line(number, where=f"id > {number}") for number in range(10_000)])
        yield


@contextmanager
def long_in_lists(target: Target):
    """From lists that any analyst might send, to a batch full of the longest that one filter may hold."""
    with attacker(target) as user:
        for count in 20_000, 140_000:
            user.submit(f"{count} ids", [line("a", where=f"id IN ({','.join(map(str, range(count)))})")])
        for jobs in 1, 4, 31:
            lines = [line(number, where=f"id IN ({number}{',1' * 500_000})") for number in range(jobs)]
            user.submit(f"{jobs} lists of a megabyte", lines)
        yield


@contextmanager
def endless_jobs(target: Target):
    """Jobs that never end, on a small and a large graph, and behind them some that need much memory."""
    with attacker(target) as user:
        for graph in user.graph, "large":
            endless = [line(power, "pagerank", iterations=10**power) for power in range(9, 13)]
            user.submit("endless jobs", endless, graph)
        user.submit(
            "wide jobs", [line(seed, "betweenness", samples=10**5, seed=seed) for seed in range(3)], "large"
        )
        yield


@contextmanager
def endless_jobs_in_groups(target: Target):
    """More endless jobs than can start, in as many groups as can be. Honest users want other numbers."""
    workload = target.workload
    with attacker(target) as user:
        user.submit("no groups", [line("a")], groups=0)
        endless = [line(number, "communities", iterations=10**9 + number) for number in range(60)]
        endless += [line(f"r{number}", "pagerank", iterations=10**9 + number) for number in range(60)]
        user.submit("endless jobs in groups", endless, groups=2**32 - 1)
        yield
        for flags in [], ["--no-sharing"], ["--groups", 2], ["--groups", 1]:
            job = {"algorithm": "betweenness", "samples": 2, "seed": target.random.randrange(10**6)}
            workload.submit(workload.draft(user.graph, [job], flags), download=True)


@contextmanager
def endless_load(target: Target):
    """A load that no disk could hold. The operator then stops it, if it was not refused."""
    with attacker(target) as user:
        graph = f"{user.name}-graph"
        request = load_request("endless", graph, 10**12, vertices=10**5)

        def is_listed() -> bool:
            return graph.encode() in user.operator.insist("GET", "/v1/loads").body

        def is_running() -> bool:
            answer = user.client.insist("POST", "/v1/graphs", request)
            return answer.accepted and answer.json()["state"] == "loading"

        # It can also end by itself, when a disk is full, so each time it is listed first and asked after.
        if is_running():
            hidden = not is_listed() and is_running()
            user.record.write("load begun", graph=graph, hidden=hidden)
        yield
        user.operator.insist("POST", f"/v1/loads/{graph}/cancel")
        user.record.write("load stopped", graph=graph, goes_on=is_listed() or is_running())


@contextmanager
def touch_what_is_anothers(target: Target):
    job = target.workload.witness()
    with attacker(target) as user:
        for method, path in [
            ("GET", f"jobs/{job['id']}"),
            ("GET", f"jobs/{job['id']}/result"),
            ("GET", f"jobs/{job['id']}/report"),
            ("GET", f"batches/{job['batch']}"),
            ("POST", f"jobs/{job['id']}/cancel"),
            ("POST", f"jobs/{job['id']}/rerun"),
            ("DELETE", f"jobs/{job['id']}"),
            ("DELETE", f"graphs/{user.graph}"),
            ("POST", f"nodes/{target.any_node().name}/drain"),
            ("POST", "tokens/accomplice"),
        ]:
            user.trespass(f"a user's {method} /v1/{path}", method, f"/v1/{path}")
        user.trespass(
            "a load over another's snapshot", "POST", "/v1/graphs", load_request("a", user.graph, 10)
        )
        # A file that is no table would be refused for that, even if it had been read.
        file = user.record.folder / "private.csv"
        file.write_text("src,dst\n1,2\n")
        secret = {"files": {"edges": str(file)}}
        request = {"key": "b", "name": f"{user.name}-graph", "source": secret}
        user.trespass("a load from outside the roots", "POST", "/v1/graphs?wait=5", request)
        yield


@contextmanager
def replace_snapshot(target: Target):
    """Loads over the operator's snapshot while it seems lost, because three machines' nodes are down."""
    workload = target.workload
    graph = workload.new_name("g")
    if not workload.load(graph, workload.datasets[0], "partial"):
        yield
        return

    def seems_lost() -> bool:
        return any(each["name"] == graph and each["lost"] for each in workload.client.ask("/v1/graphs") or [])

    def hides_snapshots() -> bool:
        """Another user's change to one may have been under way, and no listing is given while that waits."""
        status = workload.client.ask("/v1/status")
        return bool(status and status.get("waiting")) and workload.client.ask("/v1/graphs") is None

    def has_no_vote(machine: Machine) -> bool:
        status = workload.client.ask("/v1/status")
        return bool(status) and all(node.name not in status["voters"] for node in machine.nodes)

    victims = target.cluster.machines[2:]
    with attacker(target) as user:
        # If most machines go together, the leader need not decide a load, but it must not accept this one.
        with killed([node for machine in victims for node in machine.nodes]):
            until(f"{graph} to seem lost", lambda: seems_lost() or hides_snapshots())
            early = user.client.try_leader("POST", "/v1/graphs?wait=5", load_request("b", graph, 10))
            what = "a load over a snapshot whose machines went at once"
            user.record.write("trespass", what=what, status=early and early.status)
        until("every node to be back", lambda: target.cluster.is_whole(workload.client.ask("/v1/status")))
        # If they go one at a time, it must decide.
        with ExitStack() as outage:
            for machine in victims:
                outage.enter_context(killed(machine.nodes))
                until(f"{machine.name} to lose its vote", partial(has_no_vote, machine))
            until(f"{graph} to seem lost", seems_lost)
            answer = user.load("a", graph, edges=10)
            user.record.write("trespass", what="a load over a snapshot that is down", status=answer.status)
            yield
        until(f"{graph} to be found", lambda: not seems_lost())
        workload.submit(workload.draft(graph, [{"algorithm": "cc"}]), download=True)
        workload.client.run("rm", "--graph", graph, graph=graph)


@contextmanager
def reuse_keys(target: Target):
    """Uses a load's key for other loads, and a batch's key after its snapshot was replaced by another."""
    with attacker(target) as user:
        graph = f"{user.name}-graph"
        batch = {"key": "nightly", "graph": graph, "jobs": [{"name": "a", "algorithm": "cc"}]}

        def note(what: str, stale: bool):
            user.record.write("reused key", what=what, stale=stale)

        def is_listed(name: str) -> bool:
            return any(each["name"] == name for each in user.client.insist("GET", "/v1/graphs").json())

        if user.load("monday", graph, edges=1000).accepted:
            other = f"{graph}-2"
            note("a load of another name", user.load("monday", other, 1000).accepted and not is_listed(other))
            note("a load of another source", user.load("monday", graph, 5000).accepted)
            first = user.client.insist("POST", "/v1/batches", batch)
            until(f"{user.name}'s job", lambda: all(job["ended_at"] for job in user.jobs()))
            user.operator.insist("DELETE", f"/v1/graphs/{graph}")
            note(
                "a load that was removed", user.load("monday", graph, 1000).accepted and not is_listed(graph)
            )
            user.operator.insist("DELETE", f"/v1/graphs/{graph}")
            if user.load("tuesday", graph, edges=5000).accepted and first.accepted:
                second = user.client.insist("POST", "/v1/batches", batch)
                note(
                    "a batch on a new snapshot", second.accepted and second.json()["id"] == first.json()["id"]
                )
        yield
        until(f"{user.name}'s job", lambda: all(job["ended_at"] for job in user.jobs()))
        user.operator.insist("DELETE", f"/v1/graphs/{graph}")


@contextmanager
def reuse_download_folder(target: Target):
    """Careless rather than hostile: a job that was done last night fails tonight, with the same `--out`."""
    with attacker(target) as user:
        folder = user.record.folder / "downloads" / user.name
        folder.mkdir(parents=True)
        for where in "id > 0", "no_such_column > 0":
            (folder / "jobs.jsonl").write_text(line("nightly", where=where))
            call = user.client.execute(
                "submit", user.graph, folder / "jobs.jsonl", "--out", folder / "out", "--replace"
            )
            states = [job["state"] for job in call["reply"].get("jobs", [])]
            files = [file.name for file in folder.glob("out/nightly/*")]
            user.record.write("reused folder", states=states, files=files)
        yield

"""Questions about one account, each with another account and window. Two sizes show how they grow."""

import http.client
import json
import os
import resource
import statistics
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta
from itertools import count
from pathlib import Path
from typing import Any
from urllib.parse import urlparse

import phantom

from . import night
from .host import Host, Job

QUESTIONS = 60
QUESTIONS_BESIDE_A_NIGHT = 300
ANALYSTS = 40
CHECKED = 5

Interfaces = tuple[Callable[[int], Any], Callable[[int], Any], Callable[[int], Any]]
"""One question through HTTP, the command line and Python."""


class Analyst:
    """One connection to the HTTP API."""

    def __init__(self, url: str, token: str) -> None:
        self.connection = http.client.HTTPConnection(urlparse(url).netloc)
        self.headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}

    def call(self, path: str, body: object = None) -> Any:
        method, text = ("GET", None) if body is None else ("POST", json.dumps(body))
        self.connection.request(method, f"/v1/{path}", text, self.headers)
        response = self.connection.getresponse()
        answer = json.loads(response.read())
        if response.status >= 300:
            raise RuntimeError(f"{path}: {answer}")
        return answer

    def run(self, job: Job) -> int:
        """Runs a job and fetches its rows. Gives its id."""
        batch = self.call("batches", {"key": uuid.uuid4().hex, "graph": "graph", "jobs": [job]})
        while batch["jobs"][0]["state"] in ("queued", "running"):
            batch = self.call(f"batches/{batch['id']}?ended=1&wait=20")
        self.call(f"jobs/{batch['jobs'][0]['id']}/rows", {"top": 1000})
        return int(batch["jobs"][0]["id"])


def week(number: int) -> str:
    first = datetime.fromisoformat("2026-03-03") + timedelta(minutes=7 * number % 20_000)
    return f"ts >= TIMESTAMP '{first}' AND ts < TIMESTAMP '{first + timedelta(7)}'"


JOBS: dict[str, Job] = {
    "two hops": {"algorithm": "bfs", "max_depth": 2, "paths": True},
    "reach": {"algorithm": "temporal_reach", "time": "ts", "max_depth": 3},
    "rings": {"algorithm": "cycles", "max_length": 4, "time": "ts", "window": 86_400},
    "degree": {"algorithm": "degree", "weight": "amount"},
    "totals": {"algorithm": "aggregate", "values": {"paid": "sum(amount)", "risk": "avg(other.risk)"}},
}


def timed(
    name: str, pids: list[int], ask: Callable[[int], Any], at_once: int = 1, questions: int = 0
) -> list[Any]:
    """Asks so many questions at a time, prints what they took, and gives their answers."""

    def spent() -> float:
        # Linux gives each process a clock of its processor time, which is finer than the ticks in /proc.
        return sum(time.clock_gettime(~pid << 3 | 2) for pid in pids)

    def spent_by_client() -> float:
        return sum(
            sum(resource.getrusage(who)[:2]) for who in (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN)
        )

    def ask_one(number: int) -> tuple[float, Any]:
        began = time.monotonic()
        answer = ask(number)
        return time.monotonic() - began, answer

    questions = questions or (QUESTIONS if at_once == 1 else 10 * at_once)
    before, client_before, began = spent(), spent_by_client(), time.monotonic()
    with ThreadPoolExecutor(at_once) as pool:
        waits, answers = zip(*pool.map(ask_one, range(questions)), strict=True)
    p99 = statistics.quantiles(waits, n=100, method="inclusive")[-1]
    print(
        f"{name}: {1e3 * statistics.median(waits):.1f} ms,",
        f"p99 {1e3 * p99:.0f}, at worst {1e3 * max(waits):.0f},",
        f"{1e3 * (spent() - before) / questions:.1f} core-ms,",
        f"and {1e3 * (spent_by_client() - client_before) / questions:.1f} in the client,",
        f"{questions / (time.monotonic() - began):.0f} a second",
        flush=True,
    )
    return list(answers)


def run(host: Host, rows: int, only: str) -> None:
    host.generate(rows)
    tables = host.tables(host.data / "edges")
    host.run("load", "graph", *tables)
    usual = (
        "SELECT src FROM stored GROUP BY src HAVING count(*) BETWEEN 20 AND 60 ORDER BY hash(src) LIMIT 1000"
    )
    accounts = [account for (account,) in host.db.sql(usual).fetchall()]
    status = host.run("status")
    pids = [process["pid"] for process in status["nodes"] + status["coordinators"]]
    os.environ["PHANTOM_BIN"] = str(host.binary)
    cluster = phantom.connect(host.folder / "cluster")
    tokens = [cluster.issue_token(f"analyst-{number}") for number in range(ANALYSTS)]
    for number in range(ANALYSTS):
        cluster.grant("graph", f"analyst-{number}")
    url = status["coordinators"][0]["url"]
    graph = cluster.graph("graph")
    numbers = count()

    def new_job(kind: str) -> Job:
        number = next(numbers)
        source = accounts[number % len(accounts)]
        return JOBS[kind] | {"name": f"q{number}", "sources": [source], "edge_where": week(number)}

    def ask(kind: str, analyst: int = 0) -> tuple[Job, int]:
        job = new_job(kind)
        return job, Analyst(url, tokens[analyst % ANALYSTS]).run(job)

    def rows_at(number: int) -> Any:
        return Analyst(url, tokens[0]).call("graphs/graph/edges", {"at": [accounts[number]]})

    began = time.monotonic()
    ask("two hops")
    print(f"the first question: {time.monotonic() - began:.2f} s", flush=True)
    rows_at(0)
    time.sleep(time.monotonic() - began)

    check_rows(host, accounts, timed("edges --at", pids, rows_at)[:CHECKED])
    timed("  by the command line", pids, lambda number: host.run("edges", "graph", "--at", accounts[number]))
    timed("  by Python", pids, lambda number: graph.edges_at(accounts[number]))
    time_lookups(host, cluster, pids, accounts)
    asked = []
    for kind in (kind for kind in JOBS if kind.startswith(only)):
        asked += timed(kind, pids, lambda _: ask(kind))[:CHECKED]  # noqa: B023
    asked += timed(f"two hops for {ANALYSTS}", pids, lambda it: ask("two hops", it), ANALYSTS)[:CHECKED]
    out = host.folder / "out"
    submit = ["submit", "graph", "--out", out, "--replace"]
    timed("  one by the command line", pids, lambda _: host.run(*submit, host.batch([new_job("two hops")])))
    timed(
        "  one by Python",
        pids,
        lambda number: graph.bfs([accounts[number]], max_depth=2, edge_where=week(number)).to_pandas(),
    )
    hub_query = "SELECT dst FROM stored GROUP BY dst ORDER BY count(*) DESC LIMIT 1"
    [(hub,)] = host.db.sql(hub_query).fetchall()
    at_hub = timed(
        "a hub's rows by Python", pids, lambda _: graph.edges_at(hub, limit=rows).num_rows, questions=3
    )
    print(f"  they are {at_hub[0]}", flush=True)

    batch = host.run("submit", "graph", host.batch(night.jobs_of(host)))
    beside = timed(
        "two hops beside a night", pids, lambda _: ask("two hops"), questions=QUESTIONS_BESIDE_A_NIGHT
    )
    left = sum(job["state"] in ("queued", "running") for job in host.run("jobs", "--batch", batch["id"]))
    print(f"  {left} of the night's jobs were still to end", flush=True)
    if left:
        host.run("cancel", "--batch", batch["id"])
    check_jobs(host, asked + beside[:CHECKED], out, tables)


def time_lookups(host: Host, cluster: phantom.Cluster, pids: list[int], accounts: list[int]) -> None:
    """The questions of an account's page, after a night of 200 jobs, through each interface."""
    graph = cluster.graph("graph")
    batch = graph.submit(host.data / "jobs.jsonl").wait()
    totals = graph.degree(weight="amount").wait()
    rings = graph.cycles(4, time="ts", window=86_400, members=True, edge_where="amount >= 500").wait()
    members = [row["id"] for row in rings.to_arrow().to_pylist() if row["id"] != row["origin"]]
    [(hub, rows)] = host.db.sql(
        "SELECT dst, count(*) FROM stored GROUP BY dst ORDER BY 2 DESC LIMIT 1"
    ).fetchall()
    print(f"the hub has received {rows} rows", flush=True)
    url = cluster.status()["coordinators"][0]["url"]
    call = Analyst(url, (host.folder / "cluster/credentials/token").read_text().strip()).call
    fresh = iter(accounts)

    def vertex(*batch: int) -> Interfaces:
        return (
            lambda _: call("graphs/graph/vertex", {"id": next(fresh), "batch": next(iter(batch), None)}),
            lambda _: host.run("vertex", "graph", next(fresh), *(f"--batch={it}" for it in batch)),
            lambda _: graph.vertex(next(fresh), *batch),
        )

    def latest(at: Callable[[int], int], where: Callable[[int], str]) -> Interfaces:
        flags = ["edges", "graph", "--latest=20", "--time=ts"]
        return (
            lambda it: call(
                "graphs/graph/edges", {"at": [at(it)], "latest": 20, "time": "ts", "edge_where": where(it)}
            ),
            lambda it: host.run(*flags, "--at", at(it), "--edge-where", where(it)),
            lambda it: graph.edges_at(at(it), latest=20, time="ts", edge_where=where(it)),
        )

    def member(number: int) -> int:
        return int(members[number * 7919 % len(members)])

    questions: dict[str, Interfaces] = {
        "vertex": vertex(),
        "vertex --batch": vertex(batch.id),
        "edges --latest": latest(accounts.__getitem__, lambda it: f"amount > {it / 10}"),
        "edges --latest at the hub": latest(lambda _: hub, lambda it: f"amount > {it}"),
        "result --top --by": (
            lambda _: call(f"jobs/{totals.id}/rows", {"top": 20, "by": "in_sum"}),
            lambda _: host.run("result", totals.id, "--top=20", "--by=in_sum"),
            lambda _: totals.to_arrow(top=20, by="in_sum"),
        ),
        "result --path-to a member": (
            lambda it: call(f"jobs/{rings.id}/trace?wait=60", {"key": uuid.uuid4().hex, "to": member(it)}),
            lambda it: host.run("result", rings.id, "--path-to", member(it)),
            lambda it: rings.to_arrow(path_to=member(it)),
        ),
    }
    for name, (by_http, by_command, by_python) in questions.items():
        timed(f"{name}, from cold", pids, by_http)
        answers = timed("  warm", pids, by_http)
        timed("  by the command line", pids, by_command)
        timed("  by Python", pids, by_python)
        if name.endswith("hub"):
            times = f"""SELECT epoch_us(ts) FROM stored WHERE {hub} IN (src, dst) AND amount > 9
                ORDER BY ts DESC LIMIT 20"""
            if answers[9]["columns"][3]["values"] != [time for (time,) in host.db.sql(times).fetchall()]:
                raise AssertionError("the hub's latest rows differ from DuckDB's")


def check_rows(host: Host, accounts: list[int], answers: list[Any]) -> None:
    for account, answer in zip(accounts, answers, strict=False):
        found = sorted(zip(*(column["values"] for column in answer["columns"]), strict=True))
        stored = f"SELECT src, dst, amount, epoch_us(ts) FROM stored WHERE {account} IN (src, dst)"
        if found != sorted(host.db.sql(stored).fetchall()):
            raise AssertionError(f"the rows at {account} differ from DuckDB's")


def check_jobs(host: Host, asked: list[tuple[Job, int]], out: Path, tables: list[object]) -> None:
    for job, number in asked:
        host.run("result", number, "--out", out / job["name"])
    host.run("verify", host.batch([job for job, _ in asked]), "--results", out, *tables)
    print(f"DuckDB agrees with {CHECKED} lists of rows, and the reference with {len(asked)} jobs", flush=True)

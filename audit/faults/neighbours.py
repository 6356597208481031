"""Users who harm their neighbours by legal requests: by a mistake, by never leaving, or by what it costs.

As in `hostile`, Phantom may accept such a request or refuse it, and nobody else may be harmed.
"""

import struct
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from ..client import until
from .fault import Target
from .hostile import Attacker, attacker, line, load_request

LONGEST_FILTER = 2**20
MOST_SOURCES = 2_900_000
GUESTS = 14
"""More than a node has slots."""


@contextmanager
def filters_at_the_limit(target: Target):
    """Legal filters that grow on their way to the nodes, or are wrong, in the passes of honest searches."""
    workload = target.workload
    source = workload.datasets[0].any_source()
    with attacker(target) as user:
        uses = {"d": _done(user, line("d", "degree"))}
        filters = ["d.in_degree > 0".ljust(LONGEST_FILTER), "d.no_such_column > 0", "d.in_degree = 'a'"]
        theirs = [
            line(number, "bfs", sources=[source], max_depth=number + 1, uses=uses, where=where)
            for number, where in enumerate(filters * 3)
        ]
        first = target.random.randrange(10**6)
        jobs = [{"algorithm": "bfs", "sources": [source], "where": f"id <> -{first + n}"} for n in range(600)]
        batch = workload.draft(user.graph, jobs)
        workload.submit(batch)
        user.submit("filters at the limit", theirs)
        workload.submit(batch, wait=True)
        workload.remove(batch)
        yield


@contextmanager
def wide_row_queries(target: Target):
    """Asks for rows that are a hundred times larger than an answer may be, many times at once."""
    with attacker(target) as user:
        graph = f"{user.name}-graph"
        if user.load("wide", graph, 10_000, vertices=10_000, pad_bytes=40_000).accepted:
            path = f"/v1/jobs/{_done(user, line('d', 'degree'), graph)}/rows"
            query = {"top": 10_000, "with": ["padding"]}
            with ThreadPoolExecutor(8) as pool:
                list(pool.map(lambda _: user.send("rows of 400 MB", path, query), range(24)))
        yield
    user.operator.insist("DELETE", f"/v1/graphs/{graph}")


@contextmanager
def forge_owner(target: Target):
    """Names a folder like another user's marker, so as to replace what that user then exports beside it."""
    with attacker(target) as user, attacker(target) as owner:
        folder = target.cluster.shared / owner.name
        real = _done(owner, line("scores", "degree"))
        fake = _done(user, line("scores", "cc"))
        user.export(fake, folder / f".owner-{owner.name}")
        if owner.export(real, folder).accepted:
            status = user.export(fake, folder).status
            user.record.write("trespass", what="an export over another user's", status=status)
        yield


@contextmanager
def endless_riders(target: Target):
    """A thousand endless jobs, which ride in the pass of each guest and would keep its slot."""
    with attacker(target) as user:
        user.submit("endless riders", _endless(1000))
        time.sleep(4)
        for _ in range(GUESTS):
            _take_turn(target, user.graph)
        yield


@contextmanager
def stacked_groups(target: Target):
    """Endless jobs that hold memory, in every number of groups. A guest's job and an export must get by."""
    workload = target.workload
    batch = workload.draft("large", [{"algorithm": "kcore"}])
    workload.submit(batch, wait=True)
    with attacker(target) as user:
        for groups in None, *range(1, len(target.cluster.nodes) + 1):
            user.submit("endless jobs in groups", _endless(60, first=60 * (groups or 0)), "large", groups)
            time.sleep(1)
        _take_turn(target, "large")
        _take_turn(target, user.graph, ["--groups", 3])
        start = time.time()
        workload.export(batch, workload.record.folder / "downloads" / batch.key)
        workload.record.write("turn", what=f"the export of {batch.key}", waited=time.time() - start)
        yield


@contextmanager
def split_many_sources(target: Target):
    """A job of millions of sources, in a batch that has the leader split it."""
    with attacker(target) as user:
        source = target.workload.datasets[0].any_source()
        job = line("a", "betweenness", sources=[]).replace("[]", _sources(source))
        user.submit("a job of millions of sources, in groups", [job], groups=len(target.cluster.nodes))
        time.sleep(10)
        yield


@contextmanager
def wide_searches_ahead(target: Target):
    """Three searches of millions of sources join the queue together with a thousand small ones."""
    with attacker(target) as user:
        gate = line("gate", "pagerank", iterations=300, damping=0.5 + target.random.random() / 4)
        uses = {"gate": user.insist_on([gate])[0]["id"]}
        for number in range(3):
            job = line("a", "bfs", sources=[], uses=uses).replace("[]", _sources(number))
            user.submit("a search of millions of sources", [job])
        user.submit("small searches", [line(n, "bfs", sources=[n], uses=uses) for n in range(1100)])
        time.sleep(10)
        yield


@contextmanager
def swollen_footer(target: Target):
    """A Parquet file of 360 kB. A reader that gives each field the name of its struct needs 3 GB for it."""
    with attacker(target) as user:
        file = target.cluster.shared / f"{user.name}.parquet"
        file.write_bytes(_parquet_of_one_struct(name=b"x" * 200_000, fields=15_000))
        request = load_request("footer", f"{user.name}-graph", 0) | {
            "source": {"files": {"edges": str(file)}}
        }
        user.send("a footer that swells", "/v1/graphs?wait=5", request)
        yield
    user.operator.insist("DELETE", f"/v1/graphs/{user.name}-graph")


def _done(user: Attacker, job: str, graph: str | None = None) -> int:
    """Runs a job to its end, and returns its id."""
    (id,) = [job["id"] for job in user.insist_on([job], graph)]
    until(f"{user.name}'s job", lambda: user.client.insist("GET", f"/v1/jobs/{id}").json()["ended_at"])
    return id


def _endless(count: int, first=0) -> list[str]:
    """No two are alike, and all can share a pass."""
    return [line(n, "pagerank", iterations=10**9, where=f"id <> -{n}") for n in range(first, first + count)]


def _take_turn(target: Target, graph: str, flags=()):
    """An honest user who has nothing running submits a job that no earlier result answers."""
    workload = target.workload
    job: dict = {
        "algorithm": "pagerank",
        "iterations": 5,
        "where": f"id <> -{target.random.randrange(10**9)}",
    }
    batch = workload.draft(graph, [job | {"user": workload.new_name("guest")}], flags)
    for job in workload.submit(batch, download=True):
        waited = (job["started_at"] or job["ended_at"]) - job["submitted_at"]
        workload.record.write("turn", what=job["name"], waited=waited / 1000)


def _sources(source: int) -> str:
    """As many of one source as a job has room for."""
    count = min(MOST_SOURCES, 8_000_000 // (len(str(source)) + 1))
    return f"[{','.join([str(source)] * count)}]"


def _parquet_of_one_struct(name: bytes, fields: int) -> bytes:
    """It has `src`, `dst` and that struct of integers, and no rows. The footer is Thrift's compact form."""

    def varint(number: int) -> bytes:
        return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)

    def named(name: bytes) -> bytes:
        return varint(len(name)) + name

    def integer(name: bytes) -> bytes:
        return b"\x15\x04\x25\x00\x18" + named(name) + b"\0"

    root = b"\x48" + named(b"schema") + b"\x15" + varint(2 * 3) + b"\0"
    group = b"\x35\x00\x18" + named(name) + b"\x15" + varint(2 * fields) + b"\0"
    schema = [root, integer(b"src"), integer(b"dst"), group, *(integer(b"%x" % n) for n in range(fields))]
    footer = b"\x15\x02\x19\xfc" + varint(len(schema)) + b"".join(schema) + b"\x16\x00\x19\x0c\0"
    return b"PAR1" + footer + struct.pack("<I", len(footer)) + b"PAR1"

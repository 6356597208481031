"""A batch as one frame, tables for a notebook, errors in Python's terms, and the rest of the command line."""

import html
import inspect
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pyarrow.parquet as pq
import pytest

import phantom
from phantom import Batch, Cluster, Graph, Job, options
from phantom._command import binary
from phantom._wording import in_python

BIG = 2**63 - 1
MARKUP = "<img src=x onerror=alert(1)>"
JOBS = [
    {"name": "near", "algorithm": "bfs", "sources": [BIG], "paths": True},
    {"name": "dense", "algorithm": "kcore", "k": 2},
    {"name": "nothing", "algorithm": "cc", "where": "id = 0"},
]


@pytest.fixture
def graph(cluster: Cluster, name: str) -> Graph:
    vertices = {"id": [1, 2, 3, 4, BIG], MARKUP: ["a", "b", None, "d", MARKUP]}
    return cluster.load(name, {"src": [1, 2, 3, BIG], "dst": [2, 3, 1, 4]}, vertices)


def test_a_batch_is_the_table_that_a_joined_export_writes(graph: Graph, tmp_path: Path) -> None:
    batch = graph.submit(JOBS)
    table = batch.to_arrow(with_columns=MARKUP)
    batch.export(tmp_path / "joined", join=True, with_columns=MARKUP)
    assert table.equals(pq.read_table(tmp_path / "joined").sort_by("id"))
    assert batch.to_pandas()["near_parent"].dropna().tolist() == [BIG]
    assert batch.to_arrow("dense").to_pydict() == {"id": [1, 2, 3], "dense": [True] * 3}
    assert batch.to_pandas("nothing", with_columns=MARKUP).shape == (0, 3)
    with pytest.raises(phantom.InvalidInput, match="two columns called `near_parent`"):
        graph.submit([JOBS[0], {**JOBS[1], "name": "near_parent"}]).to_arrow()


def test_a_batch_with_a_failed_job_saves_the_rest_and_no_stale_table(graph: Graph, tmp_path: Path) -> None:
    graph.submit(JOBS[:1]).save(tmp_path)
    with pytest.raises(phantom.JobFailed, match="near"):
        graph.submit([{**JOBS[0], "sources": [99]}, JOBS[1]]).save(tmp_path)
    assert list(tmp_path.glob("*/*.parquet")) == [tmp_path / "dense/result.parquet"]
    assert graph.submit([{**JOBS[1], "name": "k=2"}]).to_arrow().column_names == ["id", "k=2"]


def test_an_analyst_reads_her_share_of_the_operators_night(cluster: Cluster, graph: Graph) -> None:
    night = graph.submit([{**JOBS[0], "user": "una"}, {**JOBS[1], "user": "vic"}])
    hers = phantom.connect(cluster.dir, token=cluster.issue_token("una"))
    assert hers.job(night["near"].id).to_arrow().num_rows == 2
    assert hers.batch(night.id).to_arrow().column_names == ["id", "near_distance", "near_parent"]
    assert [(batch["id"], batch["jobs"]) for batch in hers.batches()] == [(night.id, 1)]
    with pytest.raises(phantom.NotFound):
        hers.job(night["dense"].id)
    assert "una" in cluster.users()
    cluster.revoke_token("una")
    with pytest.raises(phantom.AuthenticationFailed, match=re.escape("`cluster.issue_token()`")):
        hers.batches()


def test_a_notebook_is_given_tables_in_which_names_stay_text(cluster: Cluster, graph: Graph) -> None:
    endless = {"name": "endless", "algorithm": "pagerank", "iterations": 10**12}
    batch = graph.submit([{**JOBS[0], "name": MARKUP}, endless])
    batch[MARKUP].wait()
    shown: list[Any] = [graph, batch, batch[MARKUP], batch.status()]
    for page in [it._repr_html_() for it in shown]:
        assert html.escape(MARKUP) in page and "<img" not in page
    assert f"<td>{BIG}</td>" in batch[MARKUP]._repr_html_()
    assert "Top rows" not in batch["endless"]._repr_html_()
    batch.cancel()
    listings: list[Any] = [cluster.graphs(), cluster.batches(), cluster.jobs(), cluster.quotas(), cluster]
    assert all("<td>" in listing._repr_html_() for listing in listings)


@pytest.mark.parametrize(
    ("message", "expected"),
    [
        ("give --header or --no-header", "give header=True or header=False"),
        ("pass --type 'x=decimal(38,2)' to", "pass types={'x': 'decimal(38,2)'} to"),
        ("try --delimiter ';' or --escape '\\'", "try delimiter=';' or escape='\\\\'"),
        ("give --type zip=text", "give types={'zip': 'text'}"),
        ("invalid value 'x' for '--top <N>'", "invalid value 'x' for 'top='"),
        ("`phantom graphs` lists them", "`cluster.graphs()` lists them"),
        ('job "a --top" in /a/--like has `x --id`; see --load-root', None),
    ],
)
def test_a_message_names_arguments_and_leaves_users_text_alone(message: str, expected: str | None) -> None:
    assert in_python(message) == (expected or message)


def test_a_misspelt_argument_is_refused_at_once(cluster: Cluster, graph: Graph) -> None:
    calls: list[Any] = [graph.cc, graph.cc().to_arrow, lambda **it: cluster.load("x", "y", **it)]
    for call in [*calls, lambda **it: graph.submit(JOBS, **it)]:
        with pytest.raises(TypeError, match="'wehre'"):
            call(wehre=None)


def test_a_night_is_repeated_saved_verified_and_removed(cluster: Cluster, name: str, tmp_path: Path) -> None:
    jobs = tmp_path / "jobs.jsonl"
    jobs.write_text('{"name": "cores", "algorithm": "kcore"}')
    graph = cluster.load(name, 2000, model="rmat", seed=4)
    assert graph.estimate(jobs)["nodes"] == phantom.estimate(vertices=10, edges=10, nodes=3)["nodes"]
    batch = graph.submit(jobs, key=name)
    assert graph.submit(jobs, key=name).rerun().id == batch.id
    batch.save(tmp_path / "out")
    phantom.verify(jobs, tmp_path / "out", 2000, model="rmat", seed=4)
    with pytest.raises(phantom.WrongResult, match="cores"):
        phantom.verify(jobs, tmp_path / "out", 2000, model="rmat", seed=5)
    batch.remove()
    with pytest.raises(phantom.NotFound):
        cluster.batch(batch.id)


def test_a_load_is_listed_and_cancelled(cluster: Cluster, name: str) -> None:
    with ThreadPoolExecutor() as pool:
        loading = pool.submit(cluster.load, name, 20_000_000, model="rmat")
        while not loading.done() and [load["name"] for load in cluster.loads()] != [name]:
            time.sleep(0.01)
        cluster.cancel_load(name)
    assert isinstance(loading.exception(), phantom.Conflict)
    assert name in cluster.failed_loads()[0]["error"]


def test_a_deadline_gets_a_number_of_machines_that_meets_it() -> None:
    def night(**question: Any) -> dict[str, Any]:
        counts = {"vertices": 10**8, "edges": 2 * 10**9}
        return dict(phantom.estimate(cores=8, machine_memory="32GiB", **counts, **question)["night"])

    plan = night(within="3m", rack_size=2)
    assert plan["time"]["seconds"][1] <= 180
    assert night(nodes=plan["machines"] - 2)["time"] == plan["time"]
    with pytest.raises(phantom.InvalidInput, match="10Gbit"):
        night(nodes=8, link="10")


@pytest.mark.parametrize(
    ("command", "call", "shared", "spelt_otherwise"),
    [
        ("load", Cluster.load, options.Reading, {"type", "no_header"}),
        ("verify", phantom.verify, options.Reading, {"type", "no_header"}),
        ("generate", phantom.generate, options.Generating, set()),
        ("submit", Cluster.submit, options.Scheduling, {"no_sharing", "wait", "out", "replace"}),
        ("result", Job.save, options.Rows, {"batch", "id", "with"}),
        ("export", Batch.export, None, {"batch", "with"}),
        ("estimate", phantom.estimate, options.Sizing, {"loaded_by"}),
    ],
)
def test_every_flag_has_an_argument(command: str, call: Any, shared: Any, spelt_otherwise: set[str]) -> None:
    usage = subprocess.check_output([binary(), command, "--help"], text=True)
    flags = {flag.replace("-", "_") for flag in re.findall(r"^ {6}--([a-z-]+)", usage, re.MULTILINE)}
    arguments = {*inspect.signature(call).parameters, *getattr(shared, "__optional_keys__", ())}
    assert flags - arguments == {"json", "cluster", "token_file", "ca"} | spelt_otherwise


def test_jobs_are_verified_and_estimated_as_they_were_given(
    cluster: Cluster, name: str, tmp_path: Path
) -> None:
    graph = cluster.load(name, 2000, model="rmat")
    cores = graph.kcore()
    cores.save(tmp_path / "cores")
    inner = {"name": "inner", "algorithm": "cc", "uses": {"c": cores}, "where": "c.core > 2"}
    graph.submit([inner]).save(tmp_path / "out")
    used = {cores.id: tmp_path / "cores"}
    phantom.verify([inner], tmp_path / "out", 2000, model="rmat", used=used)
    with pytest.raises(phantom.WrongResult, match="inner"):
        phantom.verify([inner | {"where": "c.core > 3"}], tmp_path / "out", 2000, model="rmat", used=used)
    assert (
        phantom.estimate(vertices=10, edges=10, nodes=3, jobs=[{"name": "a", "algorithm": "cc"}])["nodes"]
        == 3
    )

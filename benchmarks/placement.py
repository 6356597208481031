#!/usr/bin/env python3
"""Counts the messages of a dense superstep under Phantom's placement, and measures the load that chose it.

benchmarks/placement.py EDGES... [--binary PATH] [--nodes 16] [--threads 1] [--memory SIZE] [--kaminpar]

Each EDGES is a Parquet file or folder with the columns src and dst. With --kaminpar, the same count is made
for a hash and for the better of two KaMinPar runs: on the whole graph, and with hubs hashed instead.
That needs `pip install kaminpar numpy pyarrow scipy`.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

JOB = {"name": "dense", "algorithm": "pagerank", "iterations": 1}


def processes(folder):
    """The folders in /proc of the cluster's processes."""
    found = subprocess.run(["pgrep", "-f", "--", folder], capture_output=True, text=True, check=True)
    return [Path("/proc", pid) for pid in found.stdout.split()]


def core_seconds(process):
    user, system = (process / "stat").read_text().rpartition(")")[2].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


def peak_mib(process):
    return int((process / "status").read_text().partition("VmHWM:")[2].split()[0]) / 1024


def measure_phantom(options, edges, folder):
    def run(*words):
        command = [options.binary, *map(str, words), "--json"]
        environment = {**os.environ, "PHANTOM_CLUSTER": folder}
        return json.loads(subprocess.run(command, env=environment, stdout=subprocess.PIPE, check=True).stdout)

    limit = ["--memory", options.memory] if options.memory else []
    run("up", "--dir", folder, "--nodes", options.nodes, "--threads", options.threads, *limit)
    try:
        cluster = processes(folder)
        start = time.monotonic()
        graph = run("load", "g", "--edges", edges.resolve())
        row = {
            "edges": graph["edges"],
            "placed": graph["by_community"],
            "load_seconds": round(time.monotonic() - start, 2),
            "load_core_seconds": round(sum(map(core_seconds, cluster)), 1),
            "load_peak_mib": round(sum(map(peak_mib, cluster))),
        }
        jobs = Path(folder, "jobs.jsonl")
        jobs.write_text(json.dumps(JOB))
        has_groups = b"--groups" in subprocess.check_output([options.binary, "submit", "--help"])
        run("submit", "g", jobs, "--wait", *(["--groups", 1] if has_groups else []))
        report = run("report")
        return {**row, "messages": report["mirrors"] + report["phantoms"]}
    finally:
        run("down", "--dir", folder)


def count_messages(sources, targets, nodes_of):
    """Mirrors plus phantoms under the two-sided rule, as crates/layout/src/cover applies it."""
    import numpy as np

    nodes = int(nodes_of.max()) + 1
    is_cut = nodes_of[sources] != nodes_of[targets]
    sources, targets = sources[is_cut], targets[is_cut]
    # A possible mirror is a vertex, the node that would hold it, and a direction.
    of_source = 2 * (sources * nodes + nodes_of[targets])
    of_target = 2 * (targets * nodes + nodes_of[sources]) + 1
    size = 2 * nodes * len(nodes_of)
    edges = np.minimum(np.bincount(np.concatenate([of_source, of_target]), minlength=size), 255)
    preferred = np.where(edges[of_source] > edges[of_target], of_source, of_target)
    is_mirror = np.bincount(preferred, minlength=size) >= 2
    return int(is_mirror.sum() + (~is_mirror[of_source] & ~is_mirror[of_target]).sum())


def measure_kaminpar(options, edges, folder):
    import kaminpar
    import numpy as np
    import pyarrow.parquet
    import scipy.sparse

    table = pyarrow.parquet.read_table(edges)
    ids, ends = np.unique([table["src"].to_numpy(), table["dst"].to_numpy()], return_inverse=True)
    sources, targets = ends.reshape(2, -1)
    sources, targets = np.divmod(np.unique((sources * len(ids) + targets)[sources != targets]), len(ids))
    degrees = np.bincount(np.concatenate([sources, targets]), minlength=len(ids))
    directed = scipy.sparse.csr_matrix((np.ones(len(sources), np.int8), (sources, targets)), (len(ids),) * 2)
    hashed = np.random.default_rng(0).integers(options.nodes, size=len(ids))

    def partition(kept):
        graph = (directed + directed.T)[kept][:, kept]
        path = Path(folder, "graph.metis")
        with path.open("w") as file:
            print(graph.shape[0], graph.nnz // 2, 10, file=file)
            rows = np.split(graph.indices + 1, graph.indptr[1:-1])
            for degree, row in zip(degrees[kept], rows, strict=True):
                print(max(degree, 1), *row.tolist(), file=file)
        loaded = kaminpar.load_graph(str(path), kaminpar.GraphFileFormat.METIS)
        nodes_of = hashed.copy()
        nodes_of[kept] = kaminpar.KaMinPar(4, kaminpar.default_context()).compute_partition(
            loaded, options.nodes, 0.03
        )
        return count_messages(sources, targets, nodes_of)

    best = min(partition(degrees >= 0), partition(degrees <= 6 * degrees.mean()))
    return {"by_hash": count_messages(sources, targets, hashed), "kaminpar": best}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("edges", nargs="+", type=Path)
    parser.add_argument("--binary", default="target/release/phantom")
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--memory")
    parser.add_argument("--kaminpar", action="store_true")
    options = parser.parse_args()
    for edges in options.edges:
        with tempfile.TemporaryDirectory() as folder:
            row = {"graph": str(edges), **measure_phantom(options, edges, folder)}
            if options.kaminpar:
                row |= measure_kaminpar(options, edges, folder)
        print(json.dumps(row), flush=True)


if __name__ == "__main__":
    main()

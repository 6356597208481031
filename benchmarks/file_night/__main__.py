import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow.parquet as pq
from audit.testbed import network

from . import __doc__ as description
from . import lake, tables

GRAPH = "night"
INPUT = ["--edges", f"s3://{lake.BUCKET}/payments", "--vertices", f"s3://{lake.BUCKET}/accounts"]
#: Every result is exported with these, and one with many more.
EXPORTED = ["risk", "f7", "note0"]


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--binary", type=Path, default="target/release/phantom", help="the build to try")
    parser.add_argument("--scale", type=float, default=1, help="the share of the full size's rows and files")
    parser.add_argument("--files", type=int, help="so many files, whatever the scale")
    parser.add_argument("--wide", type=int, default=20, help="how many of the 399 properties one result gets")
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--memory", default="4GiB")
    parser.add_argument("--scratch", type=Path, help="where the bucket and the nodes' folders go")
    parser.add_argument("--logs", type=Path, help="a folder in which to keep the processes' logs")
    return parser.parse_args()


def jobs(accounts: int) -> list[dict[str, Any]]:
    batch: list[dict[str, Any]] = []
    for analyst in range(4):
        where = f"risk >= {20 * analyst} AND f{100 * analyst} > -30000"
        sources = tables.ids(np.arange(analyst, accounts, accounts // 8)).to_pylist()
        search = {"algorithm": "bfs", "sources": sources, "missing_sources": "skip", "paths": True}
        kinds: dict[str, dict[str, Any]] = {
            "groups": {"algorithm": "cc"},
            "cores": {"algorithm": "kcore"},
            "rank": {"algorithm": "pagerank", "iterations": 20},
            "near": search | {"max_depth": 3 + analyst},
        }
        batch += [{"name": f"{kind}{analyst}", "where": where} | job for kind, job in kinds.items()]
    return [*batch, {"name": "riskiest", "algorithm": "degree", "where": "risk >= 99"}]


class Night:
    def __init__(self, binary: Path, folder: Path) -> None:
        self.binary = binary
        self.folder = folder
        self.cluster = folder / "cluster"
        #: By process, the core-seconds that were last seen.
        self._spent: dict[int, float] = {}
        self._first: dict[str, Any] = {"nodes": [], "coordinators": []}

    def ask(self, *words: object) -> Any:
        environment = os.environ | {"PHANTOM_CLUSTER": str(self.cluster)}
        command = [str(self.binary), *map(str, words), "--json"]
        ran = subprocess.run(command, capture_output=True, text=True, env=environment)
        if ran.returncode:
            sys.exit(f"`{words[0]}` failed: {ran.stderr[-2000:]}{ran.stdout[-2000:]}")
        return json.loads(ran.stdout)

    def start(self, nodes: int, memory: str) -> None:
        self.ask("up", "--dir", self.cluster, "--nodes", nodes, "--memory", memory)
        self._first = self.ask("status")

    @contextmanager
    def phase(self, name: str) -> Iterator[dict[str, Any]]:
        """Prints what its body has cost, with any figures that the body adds."""
        figures: dict[str, Any] = {}
        waits = [0.0]
        is_over = threading.Event()

        def poll() -> None:
            while self._first["nodes"] and not is_over.wait(1):
                asked = time.monotonic()
                self.ask("status")
                waits.append(time.monotonic() - asked)

        start = time.monotonic()
        threading.Thread(target=poll, daemon=True).start()
        yield figures
        is_over.set()
        figures |= {"seconds": round(time.monotonic() - start, 1), "slowest_status": round(max(waits), 2)}
        print(json.dumps({"phase": name} | figures | self._usage()), flush=True)

    def _usage(self) -> dict[str, dict[str, int]]:
        """For each role, the core-seconds since the last call, and the highest peak of memory so far."""
        usage = {}
        for role in ("coordinators", "nodes"):
            seconds, peak_kib = 0.0, 0
            for pid in (process["pid"] for process in self._first[role] if "pid" in process):
                stat = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
                spent = (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK")
                seconds += spent - self._spent.get(pid, 0)
                self._spent[pid] = spent
                status = Path(f"/proc/{pid}/status").read_text()
                peak_kib = max(peak_kib, int(status.split("VmHWM:")[1].split()[0]))
            usage[role] = {"core_seconds": round(seconds), "peak_mib": peak_kib >> 10}
        return usage

    def lose_a_machine(self) -> float:
        """Returns how many seconds pass until everything has two copies again."""
        victim = self._first["nodes"][1]
        os.kill(victim.pop("pid"), signal.SIGKILL)
        start = time.monotonic()
        shutil.rmtree(victim["dir"], ignore_errors=True)
        while True:
            status = self.ask("status")
            if status["under_replicated"] == 0 and any(node["state"] != "up" for node in status["nodes"]):
                return time.monotonic() - start
            time.sleep(0.5)


def check_properties(table: Path, names: list[str]) -> int:
    """Also takes those columns out of the table's files, as `verify` wants. Returns how many rows it has."""
    rows = 0
    for part in table.glob("*.parquet"):
        exported = pq.read_table(part)
        for name, expected in tables.properties(tables.numbers(exported["id"]), names).items():
            if not exported[name].combine_chunks().cast(expected.type).equals(expected):
                sys.exit(f"{part} has wrong values of {name}")
        pq.write_table(exported.drop_columns(names), part)
        rows += exported.num_rows
    return rows


def run(night: Night, args: argparse.Namespace) -> None:
    files = args.files or round(100_000 * args.scale)
    size = tables.Input(round(1e7 * args.scale), round(2e8 * args.scale), files - files // 10, files // 10)
    lake.start(night.folder / "lake")
    with night.phase("write the files") as figures:
        figures |= {"files": files, "bytes": lake.fill(size)}
    night.start(args.nodes, args.memory)

    with night.phase("load") as figures:
        graph = night.ask("load", GRAPH, *INPUT)
        figures |= {name: graph[name] for name in ("vertices", "edges", "bytes")}
        figures["packs"] = len(list(night.cluster.rglob("*.pack")))
    if graph["vertices"] != size.accounts:
        sys.exit("the snapshot has other vertices than the files")

    batch = night.folder / "jobs.jsonl"
    batch.write_text("".join(json.dumps(job) + "\n" for job in jobs(size.accounts)))
    with night.phase("run, and lose a machine") as figures:
        ended = ThreadPoolExecutor().submit(night.ask, "submit", GRAPH, batch, "--wait")
        while not ended.done() and all(job["state"] != "done" for job in night.ask("jobs")):
            time.sleep(0.1)
        figures["open_jobs_at_the_loss"] = sum(job["state"] != "done" for job in night.ask("jobs"))
        figures["seconds_with_one_copy"] = round(night.lose_a_machine(), 1)
        ended.result()

    (riskiest,) = [job["id"] for job in night.ask("jobs") if job["name"] == "riskiest"]
    wide = tables.PROPERTIES[-args.wide :]
    with night.phase("export"):
        night.ask("export", "--batch", 1, "--with", ",".join(EXPORTED), "--to", f"s3://{lake.BUCKET}/out")
    with night.phase("export with many columns"):
        night.ask("export", riskiest, "--with", ",".join(wide), "--to", f"s3://{lake.BUCKET}/wide")

    with night.phase("verify") as figures:
        for prefix in ("out", "wide"):
            lake.download(prefix, night.folder / prefix)
        results = [table for table in (night.folder / "out").iterdir() if table.is_dir()]
        rows = {table.name: check_properties(table, EXPORTED) for table in results}
        night.ask("verify", batch, "--results", night.folder / "out", *INPUT)
        figures["wide_rows"] = check_properties(night.folder / "wide/riskiest", wide)
        if not 0 < figures["wide_rows"] == rows["riskiest"]:
            sys.exit("the export with many columns has other rows")
    print(json.dumps({"verified": True}))


def main() -> None:
    args = arguments()
    network.isolate()
    with tempfile.TemporaryDirectory(
        prefix="phantom-files-", dir=args.scratch, ignore_cleanup_errors=True
    ) as it:
        night = Night(args.binary.resolve(), Path(it))
        try:
            run(night, args)
        finally:
            if args.logs:
                shutil.copytree(night.cluster / "logs", args.logs, dirs_exist_ok=True)


if __name__ == "__main__":
    main()

"""A cluster and a DuckDB that share this process's cores."""

import json
import os
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import duckdb
from benchmarks.per_algorithm import cpu_seconds, peak_mebibytes

Job = dict[str, Any]
CORES = len(os.sched_getaffinity(0))


@dataclass
class Cost:
    seconds: float
    core_seconds: float
    mebibytes: float = 0

    def __str__(self) -> str:
        return f"{self.seconds:.2f}/{self.core_seconds:.2f}"


class Host:
    def __init__(self, binary: Path, folder: Path) -> None:
        self.binary = binary
        self.folder = folder
        self.data = folder / "data"
        self.db = duckdb.connect(config={"threads": CORES, "temp_directory": str(folder / "spill")})
        self.db.sql("SET TimeZone = 'UTC'; SET enable_progress_bar = false")

    @contextmanager
    def running(self, nodes: int, memory: str) -> Iterator["Host"]:
        shape = ["--nodes", nodes, "--threads", max(1, CORES // nodes), "--memory", memory]
        self.run("up", "--dir", self.folder / "cluster", *shape)
        try:
            yield self
        finally:
            self.run("down", "--dir", self.folder / "cluster")

    def run(self, *words: object) -> Any:
        command = [str(self.binary), *map(str, words), "--json"]
        environment = {**os.environ, "PHANTOM_CLUSTER": str(self.folder / "cluster")}
        ended = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
        if ended.returncode != 0:
            raise RuntimeError(f"{words[0]} failed: {ended.stderr[-2000:]}")
        return json.loads(ended.stdout)

    def measure(self, *words: object) -> tuple[Any, Cost]:
        """Runs a command, and gives its answer and what it cost the nodes."""
        nodes = [Path("/proc", str(node["pid"])) for node in self.run("status")["nodes"]]
        for node in nodes:
            (node / "clear_refs").write_text("5")  # Resets the peak.
        spent = sum(map(cpu_seconds, nodes))
        began = time.monotonic()
        answer = self.run(*words)
        seconds = time.monotonic() - began
        return answer, Cost(seconds, sum(map(cpu_seconds, nodes)) - spent, sum(map(peak_mebibytes, nodes)))

    def time_query(self, query: str) -> Cost:
        """What a statement costs DuckDB."""
        began = time.monotonic()
        spent = time.process_time()
        self.db.sql(query)
        return Cost(time.monotonic() - began, time.process_time() - spent)

    def generate(self, rows: int, *flags: object) -> None:
        self.run("generate", "--model=payments", "--fraud", "--edges", rows, "--out", self.data, *flags)
        self.db.sql(f"CREATE TABLE accounts AS FROM '{self.data}/vertices/*.parquet'")

    def tables(self, edges: Path, keeping: str = "TRUE") -> list[object]:
        """The flags that load some payments, which become DuckDB's view `stored`."""
        self.db.sql(f"""CREATE OR REPLACE VIEW stored AS SELECT src, dst, amount, ts::TIMESTAMP AS ts
            FROM '{edges}/**/*.parquet' WHERE {keeping}""")
        flags: list[object] = ["--edges", edges, "--vertices", self.data / "vertices"]
        return [*flags, "--edge-columns=amount,ts", "--edge-where", keeping]

    def batch(self, jobs: list[Job]) -> Path:
        path = self.folder / "batch.jsonl"
        path.write_text("".join(json.dumps(job) + "\n" for job in jobs))
        return path

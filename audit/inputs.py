"""The graphs that are loaded and the jobs that are asked of them, all drawn from a seed."""

import json
import subprocess
from dataclasses import dataclass
from pathlib import Path
from random import Random

UNKNOWN_VERTEX = 4_040_404_040


@dataclass
class Dataset:
    name: str
    flags: list[str]
    """How `load` and `verify` find it."""
    night: list[dict]
    weight: int = 3
    """How often it is drawn."""

    def any_source(self):
        return next(job["sources"][0] for job in self.night if "sources" in job)

    def draw_jobs(self, random: Random) -> list[dict]:
        """Unrelated jobs, or near twins, which a shared pass could take for one another."""
        count = random.randint(1, 6)
        if random.random() < 0.75:
            return [self.draw_job(random) for _ in range(count)]
        twin = random.choice([job for job in self.night if job["algorithm"] in ("pagerank", "kcore")])
        if twin["algorithm"] == "kcore":
            every_core = {field: value for field, value in twin.items() if field != "k"}
            return [every_core, *(every_core | {"k": random.randrange(12)} for _ in range(count))]
        changes = [{"damping": damping} for damping in (0, 0.5, 0.85, 0.86, 0.99)]
        changes += [{"iterations": iterations} for iterations in (1, 2, 7, 19, 20, 21, 60)]
        return [twin, *(twin | change for change in random.sample(changes, count))]

    def draw_job(self, random: Random) -> dict:
        """One of the night's jobs, or a longer one that a fault is sure to interrupt, or a bad one."""
        match random.randrange(20):
            case 0:
                return {"algorithm": "bfs", "sources": [UNKNOWN_VERTEX]}
            case 1 | 2:
                return {"algorithm": "communities", "iterations": random.randint(5, 40)}
            case 3 | 4:
                return {"algorithm": "betweenness", "samples": 3, "seed": random.randrange(1000)}
            case 5 | 6 | 7:
                # With little damping it is far from converged, so an update applied twice still shows.
                return {"algorithm": "pagerank", "damping": 0.99, "iterations": random.randint(30, 150)}
            case _:
                return random.choice(self.night)

    def draw_newer_job(self, random: Random) -> dict:
        """Kept apart from `draw_job`, so that seeds which do not ask for these keep their meaning."""
        return random.choice(
            [
                {"algorithm": "scc"},
                {"algorithm": "degree"},
                {"algorithm": "triangles"},
                {"algorithm": "cycles", "max_length": random.randint(2, 6), "sources": [self.any_source()]},
                {"algorithm": "cycles", "max_length": 2},
                {"algorithm": "bfs", "sources": [self.any_source()], "direction": "both", "paths": True},
                {"algorithm": "pagerank", "iterations": 60, "tolerance": 10.0 ** -random.randint(2, 6)},
            ]
        )

    def draw_sum(self, random: Random) -> dict:
        """A job that can be split. It has few enough sources for one too many to show in the answer."""
        known = list(dict.fromkeys(source for job in self.night for source in job.get("sources", [])))
        named = {"sources": random.sample(known, min(len(known), random.randint(2, 12)))}
        sampled = {"samples": random.randint(2, 40), "seed": random.randrange(1000)}
        return {"algorithm": "betweenness"} | random.choice([named, sampled])

    def draw_chain(self, random: Random) -> list[dict]:
        """Jobs that use each other's results, named here by their lines. Sometimes the first one fails."""
        search = {"algorithm": "bfs", "direction": "both", "max_depth": random.randint(1, 4)}
        return [
            search | {"sources": [UNKNOWN_VERTEX if random.random() < 0.1 else self.any_source()]},
            {"algorithm": "kcore"},
            {
                "algorithm": "pagerank",
                "damping": 0.99,
                "iterations": random.randint(10, 80),
                "uses": {"c": 1, "s": 0},
                "where": f"c.core >= {random.randint(2, 9)} OR s.distance <= 1",
            },
            search
            | {
                "paths": True,
                "uses": {"r": 2},
                "sources_where": f"r.rank > {random.choice([0.002, 0.01, 2])}",
            },
            {
                "algorithm": random.choice(["cc", "scc", "degree"]),
                "uses": {"n": 3},
                "where": "n.parent IS NULL",
            },
        ]


def write(
    binary: Path, folder: Path, seed: int, edges: int, large_edges: int, string_ids: bool
) -> list[Dataset]:
    """The loader places communities together only in a large graph; a small one gives more jobs a fault."""
    files, model, night, distinct = payments(binary, folder / "payments", seed, edges)
    large_files, large_model, large_night, _ = payments(binary, folder / "large", seed, large_edges)
    # Its columns take far longer to store than its edges, so jobs can start well before its load ends.
    padded_files, padded_model, padded_night, _ = payments(binary, folder / "padded", seed, 8 * edges, 4000)
    return [
        Dataset("payments", files, night),
        Dataset("generated", model, distinct),
        Dataset("large", large_model if seed % 2 else large_files, large_night, weight=1),
        Dataset("padded", padded_model if seed % 2 else padded_files, padded_night, weight=0),
        *([accounts(folder / "accounts", Random(seed), edges)] if string_ids else []),
        ribbon(folder / "ribbon.csv", Random(seed)),
    ]


def payments(binary: Path, folder: Path, seed: int, edges: int, pad_bytes=64):
    """The flags that read the graph, those that generate it, and its two nights."""
    model = ["--model", "payments", "--edges", str(edges), "--pad-bytes", str(pad_bytes), "--seed", str(seed)]
    if not folder.exists():
        subprocess.run([binary, "generate", *model, "--out", folder], check=True, capture_output=True)
    files = ["--edges", str(folder / "edges"), "--vertices", str(folder / "vertices")]
    return files, model, read_jobs(folder / "jobs.jsonl"), read_jobs(folder / "jobs-distinct.jsonl")


def read_jobs(path: Path) -> list[dict]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def accounts(folder: Path, random: Random, edges: int) -> Dataset:
    """A skewed graph with string ids: some long, some not ASCII, and some that only look like numbers."""
    forms = ["GB{:020}", "00{}", "konto-ż-{}", "口座{}", "x" * 200 + "{}"]
    ids = [random.choice(forms).format(number) for number in range(edges // 10)]

    def popular() -> str:
        return ids[int(len(ids) * random.random() ** 3)]

    tables = {
        "edges": ["src,dst", *(f"{random.choice(ids)},{popular()}" for _ in range(edges))],
        "vertices": ["id,risk", *(f"{id},{random.random():.3f}" for id in ids)],
    }
    folder.mkdir(exist_ok=True)
    flags = ["--string-ids"]
    for name, lines in tables.items():
        (folder / f"{name}.csv").write_text("\n".join(lines) + "\n", encoding="utf-8")
        flags += [f"--{name}", str(folder / f"{name}.csv")]
    night: list[dict] = []
    for _ in range(8):
        where = f"risk >= {random.random() / 2:.2f} AND id <> '{popular()}'"
        night += [
            {"algorithm": "cc", "where": where},
            {"algorithm": "kcore", "where": where},
            {"algorithm": "bfs", "sources": [popular()], "direction": random.choice(["out", "in", "both"])},
            {"algorithm": "pagerank", "sources": [popular(), popular()]},
            {"algorithm": "betweenness", "sources": [popular(), popular()]},
        ]
    return Dataset("accounts", flags, night)


def ribbon(path: Path, random: Random, length=60, width=16) -> Dataset:
    """A long thin graph, on which every traversal takes many supersteps, with ids all over int64."""
    rows = [[random.randrange(-(2**63), 2**63) for _ in range(width)] for _ in range(length)]
    rows[0][0] = -(2**63)
    rows[-1][0] = 2**63 - 1
    edges = [
        f"{source},{random.choice(next_row)}\n"
        for row, next_row in zip(rows, rows[1:] + rows[-1:], strict=True)
        for source in row
        for _ in range(random.randint(1, 5))
    ]
    path.write_text("src,dst\n" + "".join(edges))
    night: list[dict] = [{"algorithm": "cc"}, {"algorithm": "kcore"}, {"algorithm": "kcore", "k": 3}] * 4
    for source in rows[0]:
        night.append({"algorithm": "bfs", "sources": [source], "direction": random.choice(["out", "both"])})
        night.append({"algorithm": "betweenness", "sources": [source, random.choice(rows[5])]})
    return Dataset("ribbon", ["--edges", str(path)], night)

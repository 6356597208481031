#!/usr/bin/env python3
"""Compares Phantom with itself: mirroring modes, sharing, the baseline commit, and `estimate`.

    compare.py run results.jsonl night pagerank --phantom target/release/phantom
    compare.py table results.jsonl

Every run is one `phantom bench`. The sides of a comparison take turns, and each run is added to the
results as it ends. `docs/benchmarks.md` says what the figures cover.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path
from statistics import median

NIGHT = "--model payments --edges 1e8 --pad-bytes 256"
PAGERANK = "--jobs {pagerank} --nodes 32 --threads 1"
SHARING = {"shared": "--early", "--no-sharing": "--no-sharing --early", "baseline": "--binary {baseline}"}


def modes(*names):
    return {name: f"--mirroring {name} --groups 1" for name in names}


# A comparison is a graph for `generate`, flags for `bench`, and each side's own flags.
COMPARISONS = {
    "night": (NIGHT, "", SHARING),
    "distinct-night": (NIGHT, "--mix distinct", SHARING),
    "night-32": (NIGHT, "--nodes 32 --threads 1", modes("partial", "full", "none")),
    "pagerank": ("--model chung-lu --edges 2.7e8", PAGERANK, modes("partial", "full", "none")),
    "records": (
        "--model payments --edges 5e7 --pad-bytes 1024",
        PAGERANK,
        modes("partial", "full", "full-records"),
    ),
    **{
        f"estimate-{model}": (
            f"--model {model} --edges 6e7",
            "--mix five --no-sharing",
            {f"{n} nodes": f"--nodes {n} --threads {max(1, 16 // n)}" for n in (2, 6, 24)},
        )
        for model in ("payments", "rmat", "chung-lu")
    },
}

# Each column's title, and how to get it from a run's figures.
COLUMNS = {
    "jobs an hour": lambda run: run["jobs_per_hour"],
    "load, s": lambda run: run["load_seconds"],
    "batch, s": lambda run: run["batch_seconds"],
    "core-s a job": lambda run: run["core_seconds_a_job"],
    "peak RSS, GB": lambda run: run["peak_memory_bytes"] / 1e9,
    "sent, GB": lambda run: run["batch_network_bytes"] / 1e9,
}


def run(options):
    with tempfile.TemporaryDirectory(dir=options.scratch) as scratch:
        scratch, generated = Path(scratch), None
        (scratch / "pagerank.jsonl").write_text('{"name": "pagerank", "algorithm": "pagerank"}\n')
        paths = {"pagerank": scratch / "pagerank.jsonl", "baseline": options.baseline}
        common = ["--data", scratch / "input", "--answers", scratch / "answers", "--scratch", scratch]

        def phantom(flags, *more):
            words = [word.format(**paths) for word in f"{flags} --json".split()]
            return json.loads(subprocess.check_output([options.phantom, *words, *more]))

        for name in options.comparisons:
            graph, flags, sides = COMPARISONS[name]
            graph = f"{graph} --seed {options.seed}"
            if graph != generated:
                phantom(f"generate {graph}", "--out", scratch / "input")
                generated = graph
            for turn in range(options.runs):
                for side, own in sides.items():
                    if side == "baseline" and not options.baseline:
                        continue
                    # One run's writes must not be flushed on the next one's time.
                    subprocess.run(["sync", "--file-system", scratch], check=True)
                    verify = "--no-verify" if turn and options.verify == "first" else ""
                    figures = phantom(f"bench {flags} {own} {verify}", *common)
                    record = {"comparison": name, "side": side, "seed": options.seed, **figures}
                    with options.results.open("a") as results:
                        print(json.dumps(record), file=results)


def spread(values):
    """The median, and the range if it shows at three digits."""
    low, middle, high = (f"{float(f'{v:.3g}'):,g}" for v in (min(values), median(values), max(values)))
    return middle if low == high else f"{middle} ({low}–{high})"


def table(options):
    comparisons: dict = defaultdict(lambda: defaultdict(list))
    for record in map(json.loads, options.results.read_text().splitlines()):
        comparisons[record["comparison"]][record["side"]].append(record)
    for name, sides in comparisons.items():
        columns = COLUMNS
        if name.startswith("estimate"):
            columns = {
                "predicted, MB": lambda run: run["estimate"]["peak_bytes"] / 1e6,
                "largest node, MB": lambda run: run["largest_node_bytes"] / 1e6,
                "ratio": lambda run: run["estimate"]["peak_bytes"] / run["largest_node_bytes"],
            }
        print(f"\n| {name} | runs (verified) | {' | '.join(columns)} |\n{'|---' * (len(columns) + 2)}|")
        for side, runs in sides.items():
            cells = [spread([figure(run) for run in runs]) for figure in columns.values()]
            verified = sum(run["verified"] for run in runs)
            print(f"| {side} | {len(runs)} ({verified}) | {' | '.join(cells)} |")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(required=True)
    for action in (table, run):
        command = commands.add_parser(action.__name__)
        command.add_argument("results", type=Path)
        command.set_defaults(action=action)
    command.add_argument("comparisons", nargs="+", choices=COMPARISONS)
    command.add_argument("--phantom", default="target/release/phantom")
    command.add_argument("--baseline", help="a build of the baseline commit")
    command.add_argument("--runs", type=int, default=3, help="of each side")
    command.add_argument("--seed", type=int, default=0)
    command.add_argument("--verify", choices=["all", "first"], default="all", help="which of a side's runs")
    command.add_argument("--scratch", help="a folder with 15 GB free")
    options = parser.parse_args()
    try:
        options.action(options)
    except subprocess.CalledProcessError as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()

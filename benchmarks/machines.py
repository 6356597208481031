#!/usr/bin/env python3
"""Times nights on real machines. Run the same command on every machine, each with its own --rank.

    benchmarks/machines.py run --addresses a,b,c,d --rank 0 --credentials DIR \\
        --data DIR --scratch DIR --out DIR --build new=PATH --build old=PATH \\
        new:rough:3e8 old:rough:3e8 new:rough:3e8:groups=2
    benchmarks/machines.py verify --data DIR --out DIR --binary PATH     # on every machine
    benchmarks/machines.py table OUT...                                   # all machines' --out folders
    benchmarks/machines.py large --help                                   # a night too large for files
    benchmarks/machines.py phases OUT...                                  # where such a night's time went

A night is BUILD:MODEL:EDGES, and then any of these, each after a colon:

    machines=N      use only N of the machines
    memory=SIZE     each node's --memory
    groups=N        `submit --groups`
    searches=1      time one 2-hop search after another during the batch
    jobs=N          run only the first N jobs, or with 0 time the load alone
    early=0         submit the batch only when the load has ended, as a build without `--await-load` must
    lose=batch@S    the first machine falls silent S seconds into the batch, or into the load with `load@S`

Every night has a new cluster, and loads from files that each machine generates for itself with the first
build. One machine after another is the *head*: it runs the coordinator and the client, and keeps 20 answers
to verify later. The others start a node when that coordinator appears, and stop it when it has gone. To slow
a link, shape it beforehand.
"""

import argparse
import json
import subprocess
from pathlib import Path

from real import large
from real.large.phases import Phases
from real.night import Night
from real.roles import Machine
from real.table import print_table

PADDING = 128


def arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(required=True)

    running = commands.add_parser("run")
    running.set_defaults(command=run)
    running.add_argument("nights", nargs="+", type=Night.parse)
    running.add_argument("--addresses", type=lambda text: text.split(","), required=True)
    running.add_argument(
        "--rank", type=int, required=True, help="this machine's position among the addresses"
    )
    running.add_argument("--build", action="append", required=True, metavar="NAME=PATH")
    running.add_argument(
        "--credentials", type=Path, required=True, help="a copy of the same folder on every machine"
    )
    running.add_argument("--scratch", type=Path, required=True, help="for the processes' own folders")
    running.add_argument(
        "--first", type=int, default=0, help="the number of the first night, to add to earlier ones"
    )
    running.add_argument("--sample", type=int, default=20, help="how many answers of each night to keep")

    verifying = commands.add_parser("verify")
    verifying.set_defaults(command=verify)
    verifying.add_argument("--binary", required=True)

    for command in (running, verifying):
        command.add_argument(
            "--data", type=Path, required=True, help="for inputs and answers, the same path everywhere"
        )
        command.add_argument(
            "--answers", type=Path, help="for answers, if the inputs fill the disk of --data"
        )
        command.add_argument("--out", type=Path, required=True, help="for figures and logs")

    large.add_arguments(
        commands.add_parser("large", description=large.__doc__, formatter_class=argparse.RawTextHelpFormatter)
    )

    tabulating = commands.add_parser("table")
    tabulating.set_defaults(command=lambda args: print_table(args.folders))
    tabulating.add_argument("folders", nargs="+", type=Path)

    explaining = commands.add_parser("phases")
    explaining.set_defaults(command=lambda args: Phases(args.folders).print())
    explaining.add_argument("folders", nargs="+", type=Path)
    return parser.parse_args()


def generate(binary, night, data):
    folder = data / night.graph
    if not (folder / "generated").exists():
        flags = ["--model", night.model, "--edges", night.edges, "--pad-bytes", str(PADDING)]
        subprocess.run([binary, "generate", *flags, "--out", folder], check=True, capture_output=True)
        (folder / "generated").touch()


def run(args):
    builds = dict(build.split("=", 1) for build in args.build)
    args.out.mkdir(parents=True, exist_ok=True)
    for night in args.nights:
        generate(next(iter(builds.values())), night, args.data)
    for number, night in enumerate(args.nights, args.first):
        Machine(args, number, night, builds[night.build]).take_part()


def verify(args):
    """Checks the answers that this machine has kept against the reference, and then deletes them."""
    for path in sorted(args.out.glob("night-*.json")):
        record = json.loads(path.read_text())
        answers = (args.answers or args.data) / path.stem
        if not (answers / "sample.jsonl").exists():
            continue
        graph = args.data / record["graph"]
        tables = ["--edges", graph / "edges", "--vertices", graph / "vertices"]
        command = [args.binary, "verify", *tables, "--results", answers, answers / "sample.jsonl"]
        outcome = subprocess.run(command, capture_output=True, text=True)
        count = len((answers / "sample.jsonl").read_text().splitlines())
        record["verified"] = (
            count if outcome.returncode == 0 else f"FAILED: {(outcome.stdout + outcome.stderr)[-1000:]}"
        )
        path.write_text(json.dumps(record))
        print(record["night"], record["verified"], flush=True)
        if outcome.returncode == 0:
            subprocess.run(["rm", "-r", answers], check=True)


if __name__ == "__main__":
    args = arguments()
    args.command(args)

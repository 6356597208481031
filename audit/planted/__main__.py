"""Builds a throwaway copy of HEAD with each planted bug, and demands that the audit finds it."""

import argparse
import json
import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .bugs import BUGS, Bug
from .edit import Outdated

WORK = Path(".cache/planted").resolve()
SOURCE = WORK / "source"
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", WORK / "target"))


def plant(bug: Bug):
    shutil.rmtree(SOURCE, ignore_errors=True)
    SOURCE.mkdir(parents=True)
    archive = subprocess.run(["git", "archive", "HEAD"], check=True, capture_output=True).stdout
    # Fresh times make cargo rebuild the files that the last bug had changed.
    subprocess.run(["tar", "--extract", "--touch"], input=archive, cwd=SOURCE, check=True)
    for edit in bug.edits:
        edit.apply(SOURCE)


def fits(bug: Bug) -> bool:
    try:
        plant(bug)
    except Outdated as why:
        print(f"{bug.name} no longer fits the source: {why}. Mend it in audit/planted/bugs.py")
        return False
    return True


def build(bug: Bug, profile: str) -> Path:
    plant(bug)
    argv: list = ["cargo", "build", "--quiet", "--profile", profile, "--target-dir", TARGET]
    programs = ["phantom", "phantom-simulation"] if bug.simulation_flags else ["phantom"]
    subprocess.run([*argv, *(f"--package={program}" for program in programs)], cwd=SOURCE, check=True)
    for program in programs:
        built = TARGET / ("debug" if profile == "dev" else profile) / program
        shutil.copy(built, WORK / f"{program}-{bug.name}")
    return WORK / f"phantom-{bug.name}"


def fails_in_simulation(bug: Bug) -> bool:
    argv: list = [WORK / f"phantom-simulation-{bug.name}", *(bug.simulation_flags or "").split()]
    lines = subprocess.run(argv, capture_output=True, text=True).stdout.splitlines()
    failures = [line for line in lines if line.startswith("seed ")]
    print(
        f"{bug.name}: {len(failures)} seeds of the simulation fail", *failures[:1], sep="\n    ", flush=True
    )
    return bool(failures)


def is_judged_rightly(bug: Bug, binary: Path, flags: list[str]) -> bool:
    out = WORK / "records" / bug.name
    shutil.rmtree(out, ignore_errors=True)
    out.mkdir(parents=True)
    argv: list = [
        sys.executable,
        "-m",
        "audit",
        "run",
        "--binary",
        binary,
        "--out",
        out,
        *bug.flags.split(),
        *flags,
    ]
    with open(out / "output.txt", "w") as output:
        subprocess.run(argv, stdout=output, stderr=output)
    breaches = json.loads((out / "verdict.json").read_text())["breaches"]
    broken = {promise: len(found) for promise, found in breaches.items() if found}
    as_expected = bug.breaks in broken if bug.breaks else not broken
    as_expected &= not bug.simulation_flags or fails_in_simulation(bug)
    print(f"{bug.name}: {'as expected' if as_expected else 'NOT AS EXPECTED'}; broken: {broken}", flush=True)
    return as_expected


def main() -> bool:
    parser = argparse.ArgumentParser(prog="scripts/plant-bugs", description=__doc__)
    parser.add_argument("--only", action="append", choices=[bug.name for bug in BUGS])
    parser.add_argument("--check", action="store_true", help="only see that each bug still fits the source")
    parser.add_argument("--profile", default="release", help="cargo's profile")
    parser.add_argument("flags_of_run", nargs="*", help="after --, more flags for each audit")
    arguments = parser.parse_args()
    bugs = [bug for bug in BUGS if not arguments.only or bug.name in arguments.only]
    all_fit = all([fits(bug) for bug in bugs])
    if arguments.check or not all_fit:
        return all_fit
    # Each audit runs while the next bug is built.
    with ThreadPoolExecutor(len(bugs)) as pool:
        audits = [
            pool.submit(is_judged_rightly, bug, build(bug, arguments.profile), arguments.flags_of_run)
            for bug in bugs
        ]
    return all(audit.result() for audit in audits)


sys.exit(0 if main() else 1)

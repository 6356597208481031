"""Many audits side by side, one for each seed. Each has namespaces of its own."""

import json
import shutil
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TOTALS = ["faults", "loads", "downloads", "exports", "jobs done that used others"]


def run(folder: Path, seeds: range, at_once: int, flags: list[str]) -> bool:
    folder.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(at_once) as pool:
        verdicts = list(pool.map(lambda seed: _audit(folder / f"seed-{seed}", seed, flags), seeds))
    totals: Counter = Counter()
    for verdict in verdicts:
        totals.update({name: verdict["coverage"].get(name, 0) for name in TOTALS})
    kept = sum(not _broken(verdict) for verdict in verdicts)
    print(f"{kept} of {len(seeds)} audits kept every promise; in all: {json.dumps(totals)}")
    return kept == len(seeds)


def _audit(out: Path, seed: int, flags: list[str]) -> dict:
    argv: list = [sys.executable, "-m", "audit", "run", "--out", out, "--seed", str(seed), *flags]
    with open(out.with_suffix(".txt"), "x") as output:
        subprocess.run(argv, stdout=output, stderr=output)
    try:
        verdict = json.loads((out / "verdict.json").read_text())
    except FileNotFoundError:
        verdict = {"coverage": {}, "breaches": {"the audit ran to its end": ["it left no verdict"]}}
    if broken := _broken(verdict):
        print(f"seed {seed}: BROKEN: {'; '.join(broken)}; see {out.with_suffix('.txt')}", flush=True)
    else:
        print(f"seed {seed}: every promise kept", flush=True)
        # The record, the logs and the verdict stay. The rest would fill a disk over a long campaign.
        for bulk in "results", "inputs":
            shutil.rmtree(out / bulk)
    return verdict


def _broken(verdict: dict) -> list[str]:
    return [promise for promise, breaches in verdict["breaches"].items() if breaches]

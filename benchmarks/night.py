#!/usr/bin/env python3
"""Plots where each side of the two nights spends its time.

benchmarks/compare.py run results.jsonl night distinct-night --baseline BUILD
benchmarks/night.py results.jsonl docs/images/night.png
"""

import json
import sys
from statistics import median

import matplotlib.pyplot as plt

PANELS = {"night": "The standard night", "distinct-night": "Every job its own filter and sources"}


def main(source, target):
    with open(source) as file:
        records = [json.loads(line) for line in file]
    figure, panels = plt.subplots(1, 2, figsize=(11, 2.8), sharex=True, sharey=True, layout="constrained")
    for panel, (comparison, title) in zip(panels, PANELS.items(), strict=True):
        night = [record for record in records if record["comparison"] == comparison]
        for side in dict.fromkeys(record["side"] for record in night):
            runs = [(run["load_seconds"], run["batch_seconds"]) for run in night if run["side"] == side]
            load, batch = (median(seconds) for seconds in zip(*runs, strict=True))
            keys = [
                panel.barh(side, load, color="C1", label="load, median"),
                panel.barh(side, batch, left=load, color="C0", label="batch after the load, median"),
                *panel.plot([sum(run) for run in runs], [side] * len(runs), "k|", label="each run's total"),
            ]
        panel.set(title=title, xlabel="seconds for 200 jobs")
    panels[0].invert_yaxis()
    panels[1].legend(handles=keys, loc="upper right", frameon=False)
    figure.savefig(target, dpi=110)


if __name__ == "__main__":
    main(*sys.argv[1:])

"""Records as Markdown tables."""

from collections import defaultdict
from statistics import geometric_mean, median

from .work import ALGORITHMS, DISTINCT, ROWS

HEADING = ["work", "engine", "runs", "seconds", "best", "worst", "MB sent", "peak GiB", "other cores"]


def render(records):
    rows: dict = defaultdict(lambda: defaultdict(list))
    for record in records:
        if "error" not in record:
            rows[record["shape"], record["work"]][record["engine"]].append(record)
    sections = [section(str(shape), rows) for shape in ROWS]
    failures = [
        f"- {record['engine']} failed at {record['shape']}: `{' '.join(record['error'].split())}`"
        for record in records
        if "error" in record
    ]
    return "\n\n".join(filter(None, [*sections, "\n".join(failures)]))


def section(shape, rows):
    works = ["load", *ALGORITHMS, *(f"distinct {a}" for a in DISTINCT), "distinct"]
    lines = [[work, engine, *cells(runs)] for work in works for engine, runs in rows[shape, work].items()]
    if not lines:
        return None
    title = f"### Processes × threads: {shape.replace('x', ' × ')}"
    return "\n\n".join(filter(None, [title, markdown(HEADING, lines), verdict(shape, rows)]))


def cells(runs):
    seconds = [run["seconds"] for run in runs]
    sent = [run["bytes"] for run in runs if "bytes" in run]
    return [
        len(runs),
        *(f"{pick(seconds):.3g}" for pick in (median, min, max)),
        f"{median(sent) / 1e6:.0f}" if sent else "",
        f"{median(run['peak_rss'] for run in runs) / 2**30:.1f}",
        f"{median(run['other_cores'] for run in runs):.1f}",
    ]


def verdict(shape, rows):
    """How many times faster Phantom is than the best peer, by medians and by each side's best run."""
    ratios = {}
    for work in ["load", *ALGORITHMS, "distinct"]:
        parts = [f"distinct {a}" for a in DISTINCT] if work == "distinct" else [work]
        ours = rows[shape, work].get("phantom")
        theirs = [[runs for e, runs in rows[shape, p].items() if e != "phantom"] for p in parts]
        if ours and all(theirs):
            ratios[work] = [
                sum(min(seconds(runs, pick) for runs in peers) for peers in theirs) / seconds(ours, pick)
                for pick in (median, min)
            ]
    alone = [ratios[work] for work in ALGORITHMS if work in ratios]
    if alone:
        ratios[f"geometric mean of {len(alone)} algorithms"] = list(
            map(geometric_mean, zip(*alone, strict=True))
        )
    lines = [[work, *(f"{ratio:.2f}" for ratio in pair)] for work, pair in ratios.items()]
    return lines and markdown(["best peer's time ÷ Phantom's", "medians", "best runs"], lines)


def seconds(runs, pick):
    return pick(run["seconds"] for run in runs)


def markdown(heading, lines):
    rows = [heading, ["---"] * len(heading), *lines]
    return "\n".join("| " + " | ".join(map(str, row)) + " |" for row in rows)

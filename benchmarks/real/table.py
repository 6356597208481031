"""Joins what the machines have recorded, and prints a row for each night."""

import json

COLUMNS = [
    "night",
    "machines",
    "load, s",
    "batch, s",
    "jobs an hour",
    "groups",
    "peak, GiB",
    "sent, GB",
    "batch busy",
]
COLUMNS += ["slowest search, s", "verified"]


def print_table(folders):
    def read(kind):
        return [json.loads(path.read_text()) for folder in folders for path in folder.glob(f"{kind}-*.json")]

    usages = read("usage")
    print("| " + " | ".join(COLUMNS) + " |\n" + "|---" * len(COLUMNS) + "|")
    for record in sorted(read("night"), key=lambda record: record["number"]):
        cells = row(record, [usage for usage in usages if usage["number"] == record["number"]])
        print("| " + " | ".join(map(str, cells)) + " |")


def row(record, usages):
    load, batch = (
        record[phase][1] - record[phase][0] if phase in record else 0 for phase in ("load", "batch")
    )
    report = record.get("report", {})
    end = record.get("batch", record.get("load", [0, 0]))[1]
    peak = sum(nearest(usage, end)[2] for usage in usages)
    searches = record.get("searches")
    return [
        record["night"],
        record["machines"],
        f"{load:.1f}",
        f"{batch:.1f}" if batch else "",
        f"{record['jobs'] * 3600 / (load + batch):,.0f}" if batch else "",
        report.get("groups", ""),
        f"{peak / 2**30:.1f}",
        f"{report['bytes_sent'] / 1e9:.0f}" if report else "",
        f"{busy(usages, *record['batch']):.0%}" if batch else "",
        f"{max(searches):.2f} of {len(searches)}" if searches else "",
        record.get("error", record.get("verified", "no")),
    ]


def nearest(usage, moment):
    return min(usage["samples"], key=lambda sample: abs(sample[0] - moment))


def busy(usages, start, end):
    """The nodes' processor time over all their cores' time."""
    used = sum(nearest(usage, end)[1] - nearest(usage, start)[1] for usage in usages)
    return used / ((end - start) * sum(usage["cores"] for usage in usages))

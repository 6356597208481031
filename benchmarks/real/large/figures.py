"""The verdicts and the figures of a large night, from the head's record."""

from collections import defaultdict
from statistics import median

GB = 1e9


def verdicts(tallies, slices):
    """For each job of which every slice has been checked: why it is wrong, or None."""
    by_job = defaultdict(dict)
    for tally in list(tallies):
        by_job[tally["name"]][tally["slice"]] = tally
    return {name: verdict(list(parts.values())) for name, parts in by_job.items() if len(parts) == slices}


def verdict(parts):
    if errors := [part["error"] for part in parts if part["error"]]:
        return errors[0]
    rows = sum(part["rows"] for part in parts)
    if rows != parts[0]["right_rows"]:
        return f"it has {rows} rows, not {parts[0]['right_rows']}"
    if sum(int(part["fingerprint"]) for part in parts) % 2**128 != int(parts[0]["right_fingerprint"]):
        return "some rows are repeated in place of others, or a component has two labels"
    return None


class Samples:
    def __init__(self, samples):
        self.by_rank = defaultdict(list)
        for sample in samples:
            self.by_rank[sample["rank"]].append(sample)

    def at(self, moment, name):
        """Each machine's figure at the sample that is nearest to a moment."""
        return [
            min(own, key=lambda sample: abs(sample["time"] - moment))[name] for own in self.by_rank.values()
        ]

    def between(self, start, end, name):
        return sum(self.at(end, name)) - sum(self.at(start, name))

    def most(self, name):
        return [max(sample[name] for sample in own) for own in self.by_rank.values()]

    def share(self, start, end, name="node_seconds"):
        """Of the time of all cores, those of a lost or slowed machine included."""
        return self.between(start, end, name) / (max(end - start, 1) * sum(self.most("cores")))


def figures(record):
    """Pairs of a name and a text."""
    samples = Samples(record["heard"]["sample"])
    end = max(job["ended_at"] for job in record["jobs"].values()) / 1e3
    for section in (speed, memory, traffic, faults, check):
        yield from section(record, samples, record["start"], end)


def speed(record, samples, start, end):
    graph = record["graph"]
    loaded = record["loaded_at"]
    jobs = len(record["jobs"])
    placed = "by community" if graph["by_community"] else "by hash"
    yield (
        "machines",
        f"{record['machines']}, with {sum(samples.most('cores'))} cores and {record['nodes']} nodes",
    )
    yield "graph", f"{graph['vertices']:,} vertices and {graph['edges']:,} edges, placed {placed}"
    yield "load, batch", f"{loaded - start:.0f} s, and {end - loaded:.0f} s more"
    yield "jobs an hour, load included", f"{jobs * 3600 / (end - start):,.0f}"
    used = samples.between(start, end, "node_seconds")
    yield (
        "the nodes' core-seconds",
        (
            f"{used:,.0f}, of which {samples.between(start, loaded, 'node_seconds'):,.0f} until the load's end: "
            f"{used / jobs:,.1f} a job, and {used / graph['edges'] * 1e9:,.0f} for 1e9 edges"
        ),
    )
    yield (
        "busy",
        (
            f"{samples.share(start, end):.0%}: {samples.share(start, loaded):.0%} in the load, and "
            f"{samples.share(loaded, end):.0%} after it. With all other work {samples.share(start, end, 'machine_seconds'):.0%}, "
            f"and {samples.share(start, end, 'stolen_seconds'):.0%} was stolen"
        ),
    )
    yield "groups, passes", f"{record['report']['groups']}, {len(record['passes'])}"
    waits = [max(0, job["started_at"] / 1e3 - loaded) for job in record["jobs"].values() if job["started_at"]]
    yield "a job's wait after the load", f"median {median(waits):.0f} s, longest {max(waits):.0f} s"
    forecasts = [
        step["expected_finish"] / 1e3 - start
        for step in record["progress"]
        if step["loaded"] and step["expected_finish"]
    ]
    if forecasts:
        yield (
            "expected finish",
            (
                f"{forecasts[0]:.0f} s at the load's end, and {forecasts[len(forecasts) // 2]:.0f} s halfway, for {end - start:.0f} s"
            ),
        )


def memory(record, samples, start, end):
    report = record["report"]
    estimate = record["estimate"]
    yield (
        "peak memory",
        (
            f"{sum(samples.most('peak')) / GB:.1f} GB summed, and {max(samples.most('largest_peak')) / GB:.2f} on the largest node. "
            f"Graph {report['graph_bytes'] / GB:.1f}, state {report['state_bytes'] / GB:.1f}, buffers {report['buffer_bytes'] / GB:.1f}"
        ),
    )
    yield (
        "`estimate`, for one group and one job",
        (
            f"a node's load {estimate['load_bytes'] / GB:.2f} GB, against a peak of "
            f"{max(samples.at(record['loaded_at'], 'largest_peak')) / GB:.2f} by the load's end. "
            f"One layout {estimate['graph_bytes'] * record['nodes'] / GB:.1f} GB, against "
            f"{report['graph_bytes'] / max(report['groups'], 1) / GB:.1f} a group"
        ),
    )
    before = samples.at(start, "disk_used")
    grown = [most - used for most, used in zip(samples.most("disk_used"), before)]
    yield (
        "disk",
        (
            f"{record['graph']['bytes'] / GB:.1f} GB a copy of the snapshot. At most {sum(grown) / GB:.1f} summed, and "
            f"{max(grown) / GB:.1f} on one machine. {len(record['removed'])} results were removed"
            + (
                ", so groups and the parts of memory count only the others' passes"
                if record["removed"]
                else ""
            )
        ),
    )


def traffic(record, samples, start, end):
    heard = record["heard"]
    messages = sum(ended["bytes_sent"] for ended in record["passes"])
    yield (
        "sent",
        (
            f"{messages / GB:.1f} GB of work messages in the passes that ended. The machines sent "
            f"{samples.between(start, end, 'sent') / GB:.1f} in all, {samples.between(start, record['loaded_at'], 'sent') / GB:.1f} "
            "of it by the load's end"
        ),
    )
    parts = heard["checkpoint"]
    stalled = sum(part["stalled"] for part in parts)
    yield (
        "checkpoints",
        (
            f"{len({(part['run'], part['superstep']) for part in parts})}, of {sum(part['bytes'] for part in parts) / GB:.1f} GB "
            f"a copy. They stopped a node's passes for {stalled / record['nodes']:.1f} s on average, and the longest took "
            f"{max((part['seconds'] for part in parts), default=0):.1f} s to store"
        ),
    )


def faults(record, samples, start, end):
    for fault in record["heard"]["fault"]:
        second = fault["time"] - start
        machine = f"machine-{fault['rank']:03}"
        later = [step for step in record["progress"] if step["second"] >= second]
        if fault["what"] == "lost":
            noticed = [step for step in later if step["up"] < record["nodes"]]
        else:
            noticed = [step for step in later if machine in step["slow"]]
        outcome = f"noticed after {noticed[0]['second'] - second:.0f} s" if noticed else "never noticed"
        yield f"a machine {fault['what']}", f"at {second:.0f} s, {outcome}"
    resumed = [job for job in record["jobs"].values() if job["resumed_from"]]
    yield (
        "restarts",
        (
            f"{len(resumed)} jobs, {sum(any(job['resumed_from']) for job in resumed)} of them from a checkpoint. "
            f"{sum(map(bool, record['failures'].values()))} nodes counted as failed, and {sum(samples.most('crashed'))} crashed"
        ),
    )


def check(record, samples, start, end):
    tallies = record["heard"]["tally"]
    checkers = record["heard"]["checker"]
    if not tallies:
        yield "checked", "nothing"
        return
    right = sum(error is None for error in verdicts(tallies, record["slices"]).values())
    yield (
        "checked",
        (
            f"{right} of {len(record['jobs'])} results are right, in all {sum(tally['rows'] for tally in tallies):,} rows. "
            f"The largest relative error is {max(tally['largest_error'] for tally in tallies):.1e}"
        ),
    )
    yield (
        "the check's cost",
        (
            f"{sum(checker['seconds'] for checker in checkers):,.0f} core-seconds, "
            f"{sum(tally['fetched_bytes'] for tally in tallies) / GB:.1f} GB fetched, "
            f"{max(checker['peak'] for checker in checkers) / GB:.1f} GB of a machine's memory, and "
            f"{record['checked_at'] - end:.0f} s after the last job"
        ),
    )

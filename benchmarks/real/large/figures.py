"""The verdicts and the figures of a large night, from the head's record."""

from collections import defaultdict
from statistics import median


def verdicts(tallies, slices):
    """For each job of which every slice has been checked: why it is wrong, or None."""
    by_job: dict = defaultdict(dict)
    for tally in list(tallies):
        by_job[tally["name"]][tally["slice"]] = tally
    return {name: verdict(list(parts.values())) for name, parts in by_job.items() if len(parts) == slices}


def verdict(parts):
    if errors := [part["error"] for part in parts if part["error"]]:
        return errors[0]
    rows = total(parts, "rows")
    if rows != parts[0]["right_rows"]:
        return f"it has {rows} rows, not {parts[0]['right_rows']}"
    if sum(int(part["fingerprint"]) for part in parts) % 2**128 != int(parts[0]["right_fingerprint"]):
        return "some rows are repeated in place of others, or a component has two labels"
    return None


def total(items, name):
    return sum(item[name] for item in items)


def largest(items, name):
    return max((item[name] for item in items), default=0)


def gb(count):
    return f"{count / 1e9:,.2f} GB"


class Figures:
    """Each section yields pairs of a name and a text."""

    def __init__(self, record):
        self.record = record
        self.heard = defaultdict(list, record["heard"])
        self.jobs = list(record["jobs"].values())
        self.start = record["start"]
        self.loaded = record["loaded_at"]
        self.done = sum(job["state"] == "done" for job in self.jobs)
        ends = [job["ended_at"] for job in self.jobs]
        self.end = max(ends) / 1e3 if all(ends) else record["checked_at"]
        self.samples = defaultdict(list)
        for sample in self.heard["sample"]:
            self.samples[sample["rank"]].append(sample)

    def print(self):
        print("| | |\n|---|---|")
        for section in (self.speed, self.memory, self.traffic, self.faults, self.check):
            for name, text in section():
                print(f"| {name} | {text} |")

    def at(self, moment, name):
        """Each machine's figure at its sample that is nearest to a moment."""
        return [min(own, key=lambda one: abs(one["time"] - moment))[name] for own in self.samples.values()]

    def most(self, name):
        return [largest(own, name) for own in self.samples.values()]

    def by_phase(self, name):
        """How much a counter rose on all machines: in the whole night, in the load, and after it."""
        start, loaded, end = (sum(self.at(moment, name)) for moment in (self.start, self.loaded, self.end))
        return end - start, loaded - start, end - loaded

    def shares(self, name):
        """Of the time of all cores, those of a lost or slowed machine included."""
        phases = (self.end - self.start, self.loaded - self.start, self.end - self.loaded)
        cores = sum(self.most("cores"))
        pairs = zip(self.by_phase(name), phases, strict=True)
        return [f"{used / max(seconds, 1) / cores:.0%}" for used, seconds in pairs]

    def speed(self):
        record = self.record
        graph = record["graph"]
        seconds = self.end - self.start
        used, in_load, _ = self.by_phase("node_seconds")
        yield "machines, cores, nodes", f"{record['machines']}, {sum(self.most('cores'))}, {record['nodes']}"
        yield "vertices, edges", f"{graph['vertices']:,}, {graph['edges']:,}"
        yield "placed", "by community" if graph["by_community"] else "by hash"
        yield (
            "the load, and what followed",
            f"{self.loaded - self.start:.0f} s, {self.end - self.loaded:.0f} s",
        )
        yield "jobs done", f"{self.done} of {len(self.jobs)}"
        yield "jobs an hour, load included", f"{self.done * 3600 / seconds:,.0f}"
        yield "the nodes' core-seconds: all, during the load", f"{used:,.0f}, {in_load:,.0f}"
        yield (
            "for a job, for 1e9 edges",
            f"{used / max(self.done, 1):,.1f}, {used / graph['edges'] * 1e9:,.0f}",
        )
        yield "busy: the night, the load, after it", ", ".join(self.shares("node_seconds"))
        yield "with the network and the check", ", ".join(self.shares("machine_seconds"))
        yield "stolen", ", ".join(self.shares("stolen_seconds"))
        yield "groups, passes", f"{record['report']['groups']}, {len(record['passes'])}"
        waits = [max(0, job["started_at"] / 1e3 - self.loaded) for job in self.jobs if job["started_at"]]
        yield "a job's wait after the load: median, longest", f"{median(waits):.0f} s, {max(waits):.0f} s"
        steps = [step for step in record["progress"] if step["loaded"] and step["expected_finish"]]
        if steps:
            first, middle = (steps[at]["expected_finish"] / 1e3 - self.start for at in (0, len(steps) // 2))
            yield "finish: first expected, halfway, real", f"{first:.0f} s, {middle:.0f} s, {seconds:.0f} s"

    def memory(self):
        record = self.record
        report = record["report"]
        estimate = record["estimate"]
        peaks = f"{gb(sum(self.most('peak')))}, {gb(max(self.most('largest_peak')))}"
        yield "peak memory: summed, the largest node", peaks
        parts = ", ".join(gb(report[f"{part}_bytes"]) for part in ("graph", "state", "buffer"))
        yield "graph, state, buffers", parts + " (of the results that were kept)" * bool(record["removed"])
        in_load = max(self.at(self.loaded, "largest_peak"))
        yield "a node's load: `estimate`, peak until its end", f"{gb(estimate['load_bytes'])}, {gb(in_load)}"
        layout = gb(report["graph_bytes"] / max(report["groups"], 1))
        yield "one layout: `estimate`, real", f"{gb(estimate['graph_bytes'] * record['nodes'])}, {layout}"
        grown = [largest(own, "disk_used") - own[0]["disk_used"] for own in self.samples.values()]
        yield "one copy of the snapshot", gb(record["graph"]["bytes"])
        yield "peak disk: summed, the fullest machine", f"{gb(sum(grown))}, {gb(max(grown))}"
        yield "results removed to make room", len(record["removed"])

    def traffic(self):
        yield "work messages of the passes that ended", gb(total(self.record["passes"], "bytes_sent"))
        yield (
            "all that machines sent: the night, the load, after it",
            ", ".join(map(gb, self.by_phase("sent"))),
        )
        _, in_load, after = (sent / self.record["machines"] / 1e6 for sent in self.by_phase("sent"))
        rates = in_load / max(self.loaded - self.start, 1), after / max(self.end - self.loaded, 1)
        yield "a machine's mean MB/s: the load, after it", ", ".join(f"{rate:.0f}" for rate in rates)
        parts = self.heard["checkpoint"]
        count = len({(part["run"], part["superstep"]) for part in parts})
        yield "checkpoints, and one copy of them", f"{count}, {gb(total(parts, 'bytes'))}"
        stalled = total(parts, "stalled") / self.record["nodes"]
        yield "they stopped a node's passes for", f"{stalled:.1f} s"
        yield "the slowest was stored in", f"{largest(parts, 'seconds'):.1f} s"

    def faults(self):
        record = self.record
        for fault in self.heard["fault"]:
            second = fault["time"] - self.start
            later = [step for step in record["progress"] if step["second"] >= second]
            if fault["what"] == "lost":
                noticed = [step for step in later if step["up"] < record["nodes"]]
            else:
                noticed = [step for step in later if f"machine-{fault['rank']:03}" in step["slow"]]
            outcome = f"noticed after {noticed[0]['second'] - second:.0f} s" if noticed else "never noticed"
            yield f"a machine {fault['what']}", f"at {second:.0f} s, {outcome}"
        restarts = [job["resumed_from"] for job in self.jobs if job["resumed_from"]]
        yield "jobs restarted, and from a checkpoint", f"{len(restarts)}, {sum(map(any, restarts))}"
        failed = sum(map(bool, record["failures"].values()))
        yield "nodes counted as failed, nodes that crashed", f"{failed}, {sum(self.most('crashed'))}"

    def check(self):
        tallies = self.heard["tally"]
        checkers = self.heard["checker"]
        right = sum(error is None for error in verdicts(tallies, self.record["slices"]).values())
        yield "results found right", f"{right} of {len(self.jobs)}, with {total(tallies, 'rows'):,} rows"
        if tallies:
            yield "the largest relative error", f"{largest(tallies, 'largest_error'):.1e}"
            yield "the check's core-seconds", f"{total(checkers, 'seconds'):,.0f}"
            yield "it fetched, beside the ids", gb(total(tallies, "fetched_bytes"))
            yield "its peak memory on a machine", gb(largest(checkers, "peak"))
            yield "it ended after the last job by", f"{self.record['checked_at'] - self.end:.0f} s"

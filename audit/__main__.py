"""python3 -m audit: records a cluster's clients under faults, and checks the record against the promises."""

import argparse
import resource
import sys
import time
import traceback
from pathlib import Path
from random import Random

from . import campaign, checker, faults, inputs, investigations, shapes
from .client import Client
from .copies import CopyFinder
from .nemesis import Nemesis
from .record import Record
from .testbed import age, warden
from .testbed.cluster import Cluster, Settings
from .testbed.on_ray import RayCluster
from .workload import MORE_HABITS, Workload


def run(arguments) -> bool:
    """Start a cluster in network namespaces, inject faults under load, and check the record."""
    if others := [kind.name for kind in arguments.kinds if faults.testbed_of(kind) != arguments.testbed]:
        sys.exit(f"{others[0]} is no fault of --testbed {arguments.testbed}; see audit/README.md")
    if not arguments.racks and any(kind.scope is faults.Scope.RACK for kind in arguments.kinds):
        sys.exit("the faults of racks need --racks, such as --racks 0,1,2,0,1")
    warden.isolate()
    record = begin(arguments)
    _, most_descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_descriptors, most_descriptors))  # For the stranger.
    can_lose_power = any(kind in faults.NEED_BLOCK_DISKS for kind in arguments.kinds)
    settings = Settings(
        arguments.binary,
        arguments.routing,
        arguments.memory_mib,
        can_lose_power,
        arguments.nodes,
        arguments.restless,
        can_step_clocks=any(kind in faults.FAMILIES["clocks"] for kind in arguments.kinds),
        etcd_mib=arguments.etcd_mib,
        has_etcd=arguments.testbed == "etcd",
        package=arguments.package,
        racks=arguments.racks,
    )
    cluster = (RayCluster if arguments.testbed == "ray" else Cluster)(settings, record)
    client = Client(arguments.binary, cluster.urls, cluster.credentials, record)
    datasets = datasets_in(arguments.out / "inputs", arguments)
    workload = Workload(CopyFinder(client, cluster.nodes_with), datasets, arguments.seed, arguments.habits)
    nemesis = Nemesis(cluster, workload, arguments.kinds, arguments.seed)
    try:
        cluster.start()
        nemesis.await_repair()
        client.insist("POST", "/v1/catalogue/init")
        seconds = age.age_of(arguments.seed) if arguments.age is None else arguments.age
        if seconds and arguments.testbed != "ray":
            age.grow_old(cluster, client, seconds)
            nemesis.await_repair()
        workload.start()
        nemesis.run(arguments.faults)
        workload.finish()
        nemesis.overwhelm()
    except Exception:  # Mostly `Stuck`. What was recorded until then is still worth checking.
        record.write("gave up", why=traceback.format_exc(-3), status=client.ask("/v1/status"))
    cluster.stop()
    return check(arguments)


def run_campaign(arguments) -> bool:
    """Run an audit for each of many seeds, several at once. Flags of `run` may follow after `--`."""
    seeds = range(arguments.seed, arguments.seed + arguments.runs)
    return campaign.run(arguments.out, seeds, arguments.at_once, arguments.flags_of_run)


def write_inputs(arguments) -> bool:
    """Write the graphs for `clients`. Run it on every machine, with the same flags."""
    return bool(datasets_in(arguments.inputs, arguments))


def clients(arguments) -> bool:
    """Record clients of a cluster that someone else runs, and injects faults into."""
    client = Client(arguments.binary, arguments.cluster.split(","), arguments.credentials, begin(arguments))
    datasets = datasets_in(arguments.inputs, arguments)
    workload = Workload(
        CopyFinder(client, nodes_with=lambda shard: []), datasets, arguments.seed, arguments.habits
    )
    workload.start()
    time.sleep(arguments.seconds)
    workload.finish()
    return True


def check(arguments) -> bool:
    """Check a record against every promise."""
    return checker.report(arguments.binary, arguments.out)


def datasets_in(folder: Path, arguments) -> list[inputs.Dataset]:
    datasets = inputs.write(
        arguments.binary, folder, arguments.seed, arguments.edges, arguments.large_edges, arguments.string_ids
    )
    if "components" in arguments.habits:
        datasets.insert(-1, shapes.band(folder, Random(arguments.seed)))
    if "investigations" in arguments.habits:
        datasets.insert(-1, investigations.ledger(arguments.binary, folder / "ledger", arguments.seed))
    if any(kind in faults.FAMILIES["widths"] for kind in getattr(arguments, "kinds", [])):
        datasets.insert(-1, shapes.path(folder, Random(arguments.seed)))
    return datasets


def begin(arguments) -> Record:
    if (arguments.out / "record.jsonl").exists():
        sys.exit(f"{arguments.out} already holds a record; remove it, or give another --out")
    record = Record(arguments.out)
    record.write("begin", argv=sys.argv[1:])
    return record


def path(text: str) -> Path:
    return Path(text).resolve()


def counts(text: str) -> list[int]:
    return [int(count) for count in text.split(",")]


def habits(text: str) -> list[str]:
    names = text.split(",") if text else []
    if not set(names) <= set(MORE_HABITS):
        raise ValueError(text)
    return names


FLAGS: dict[str, dict] = {
    "binary": {"type": path, "default": "target/release/phantom"},
    "out": {"type": path, "required": True, "help": "the record's folder"},
    "seed": {"type": int, "default": 1},
    "age": {
        "type": int,
        "help": "the cluster's uptime at the start, in seconds; by default the seed chooses",
    },
    "edges": {"type": int, "default": 40_000, "help": "the size of the small graphs"},
    "large-edges": {"type": int, "default": 5_000_000, "help": "enough for the loader to place communities"},
    "routing": {"default": "grid", "help": "the nodes' --routing"},
    "string-ids": {"action": "store_true", "help": "add a graph whose ids are strings"},
    "memory-mib": {"type": counts, "default": "1024", "help": "the nodes' --memory, or that on each machine"},
    "testbed": {
        "choices": ["etcd", *faults.TESTBEDS],
        "default": "etcd",
        "help": "where the catalogue is, or that Ray starts the cluster; each has its own --kinds",
    },
    "package": {"type": path, "default": "python", "help": "the folder with the Python package, for Ray"},
    "etcd-mib": {"type": int, "default": 2048, "help": "etcd's quota"},
    "nodes": {"type": counts, "default": "1,1,2,2,1", "help": "how many on each machine, of five or more"},
    "racks": {
        "type": counts,
        "default": [],
        "help": "each machine's, such as 0,1,2,0,1; etcd is on the first 3",
    },
    "habits": {"type": habits, "default": "", "help": f"what else users do, of {','.join(MORE_HABITS)}"},
    "restless": {"action": "store_true", "help": "have the leader split jobs and move passes at random"},
    "faults": {"type": int, "default": 100},
    "kinds": {
        "type": faults.choose,
        "default": ",".join(faults.FAMILIES),
        "help": "families or single faults, separated by commas (default: %(default)s); power needs root",
    },
    "runs": {"type": int, "default": 8, "help": "how many seeds, from --seed on"},
    "at-once": {"type": int, "default": 4, "help": "each keeps about four cores busy"},
    "inputs": {"type": path, "required": True, "help": "a folder, at the same path on every machine"},
    "cluster": {"required": True, "help": "the coordinators' https URLs, separated by commas"},
    "credentials": {"type": path, "required": True},
    "seconds": {"type": float, "default": 600},
}
COMMANDS = {
    "run": (
        run,
        "binary out seed edges large-edges string-ids faults habits kinds routing memory-mib etcd-mib"
        " age nodes racks restless testbed package",
    ),
    "campaign": (run_campaign, "out seed runs at-once"),
    "inputs": (write_inputs, "binary inputs seed edges large-edges string-ids habits"),
    "clients": (
        clients,
        "binary out inputs seed edges large-edges string-ids habits cluster credentials seconds",
    ),
    "check": (check, "binary out"),
}


def main():
    parser = argparse.ArgumentParser(prog="python3 -m audit", description=__doc__)
    commands = parser.add_subparsers(required=True)
    for name, (action, flags) in COMMANDS.items():
        command = commands.add_parser(name, help=action.__doc__)
        command.set_defaults(action=action)
        for flag in flags.split():
            command.add_argument(f"--{flag}", **FLAGS[flag])
        if action is run_campaign:
            command.add_argument("flags_of_run", nargs="*")
    arguments = parser.parse_args()
    sys.exit(0 if arguments.action(arguments) else 1)


main()

import argparse
import json
import shutil
import signal
import tempfile
from pathlib import Path

from audit.testbed import network

from ..long_night.cluster import Shape
from ..long_night.night import Figures
from . import __doc__ as description
from . import night
from .faults import FAULTS, Fault, nothing
from .fleet import Fleet

# Not a fault: a night that saves nothing, which shows what checkpoints cost the healthy one.
UNSAVED = "checkpoints"
NEVER = "--checkpoint-every=1000000"


def arguments() -> argparse.Namespace:
    names = [*FAULTS, UNSAVED]
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("faults", nargs="*", default=names, help=f"any of {', '.join(names)}")
    parser.add_argument("--binary", type=Path, default="target/release/phantom", help="the build to measure")
    parser.add_argument("--slow", action="store_true", help="as in the long night, but not with spot nodes")
    parser.add_argument("--kill", action="store_true", help="a lost machine closes its connections")
    parser.add_argument("--edges", type=float, default=1e9)
    parser.add_argument("--pad-bytes", default="128")
    parser.add_argument("--seed", default="0")
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--threads", type=int, default=2)
    parser.add_argument("--memory", default="4GiB")
    parser.add_argument("--groups", help="as for `submit`; by default the scheduler chooses")
    parser.add_argument("--restart-every", type=float, default=30, metavar="SECONDS")
    parser.add_argument("--scratch", type=Path, help="where the nodes' folders go")
    parser.add_argument("--logs", type=Path, help="a folder in which to keep the processes' logs")
    args = parser.parse_args()
    if unknown := set(args.faults) - set(names):
        parser.error(f"there is no fault {unknown.pop()}")
    if args.slow and any(name.startswith("spot") for name in args.faults):
        parser.error("--slow has no links for spot nodes, so name the other faults")
    return args


def run(args: argparse.Namespace, name: str, fault: Fault, healthy: Figures) -> Figures:
    divisor = 2 if fault.is_halved else 1
    graph = ["--model=lifted", f"--edges={int(args.edges) // divisor}"]
    graph += [f"--pad-bytes={args.pad_bytes}", f"--seed={args.seed}"]
    shape = Shape(args.nodes // divisor, args.threads, args.memory, args.slow)
    loss = signal.SIGKILL if args.kill else signal.SIGSTOP
    with tempfile.TemporaryDirectory(prefix="phantom-night-", dir=args.scratch) as folder:
        fleet = Fleet(args.binary.resolve(), Path(folder), shape, args.nodes, loss)
        try:
            options = [NEVER] if name == UNSAVED else []
            options += [f"--groups={args.groups}"] if args.groups else []
            figures = night.run(night.Night(fleet, healthy, args.restart_every), graph, options, fault.strike)
            return {"fault": name} | figures
        finally:
            fleet.stop()
            if args.logs:
                (args.logs / name).mkdir(parents=True, exist_ok=True)
                for log in Path(folder).glob("*.log"):
                    shutil.copy(log, args.logs / name)


def main() -> None:
    args = arguments()
    network.isolate()
    healthy_nights: dict[bool, Figures] = {}
    for name in args.faults:
        fault = FAULTS.get(name, Fault(nothing, 1.03))
        if fault.is_halved not in healthy_nights:
            label = "none-halved" if fault.is_halved else "none"
            healthy_nights[fault.is_halved] = run(args, label, Fault(nothing, 1, fault.is_halved), {})
            print(json.dumps(healthy_nights[fault.is_halved]), flush=True)
        healthy = healthy_nights[fault.is_halved]
        figures = run(args, name, fault, healthy)
        compared = "batch_seconds" if fault.is_halved else "seconds"
        ratio = figures[compared] / healthy[compared]
        ratio = 1 / ratio if name == UNSAVED else ratio
        print(json.dumps(figures | {"ratio": round(ratio, 2), "aim": fault.aim}), flush=True)


main()

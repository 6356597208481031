"""Everything that `scripts/test` checks. The lints come first, and then the longest stages."""

import argparse
import json
import os
import shlex
import signal
import subprocess
import sys
from pathlib import Path

from .runner import CORES, Stage, run_all

# Installing the Python package replaces target/debug/phantom, so stages that run meanwhile use a copy.
BINARY = Path(".cache/phantom").absolute()
LOGS = Path(".cache/stages")
FAILURES = Path(".cache/failures")
BUILD_TESTS = ["cargo", "test", "--workspace", "--no-run"]

# Short audits: real processes and etcd in network namespaces, under faults and attacks.
ATTACKS = "stranger,poison_catalogue,replace_snapshot,huge_requests,long_in_lists,endless_load"
ATTACKS += ",touch_what_is_anothers,reuse_keys,reuse_download_folder"
AUDITS = {
    "machines": "--kinds machines --faults 12",
    "attacks": f"--kinds {ATTACKS} --faults 12 --string-ids --memory-mib 128",
    "groups": "--kinds kill_under_groups,kill_machine,cut_off,wipe,slow_link --faults 5"
    " --habits groups,chains,exports",
    "pieces": "--kinds machines --faults 6 --habits groups,sums,companions --restless",
    "investigations": "--kinds machines --faults 5 --habits groups,investigations",
    "neighbours": "--kinds mistakes,costs --faults 6 --memory-mib 128",
    "half-leaders": "--kinds half_leaders --faults 3",
    "half-links": "--kinds half_links --faults 2",
    "racks": "--kinds racks,comings_and_goings --faults 6 --racks 0,1,2,0,1 --habits groups",
    "lost-catalogue": "--kinds lost_catalogue --faults 2 --age 172800 --habits exports",
    "loads": "--kinds loads --faults 3 --habits early --memory-mib 8192",
}
AUDITS_ON_LOOP_DEVICES = {
    "failing-disks": "--kinds failing_disks --faults 4",
    "power": "--kinds power --faults 2 --string-ids --memory-mib 96",
    "sick-disks": "--kinds sick_disks --faults 2",
    "groups-and-power": "--kinds groups_and_power --faults 2 --habits groups --memory-mib 128",
}

# These only compute, and no clock affects them. They run at the lowest priority, on whatever is idle.
COMPUTING_PACKAGES = {"simulation", "algorithms"}


def lints() -> list[Stage]:
    clippy = "cargo clippy --target-dir target/clippy --workspace --all-targets -- -D warnings"
    # No other crate has code that depends on the feature `lake`.
    without_lake = (
        "cargo clippy --target-dir target/clippy -p phantom-lake --no-default-features -- -D warnings"
    )
    eslint = "eslint --config scripts/eslint.config.cjs crates/server/dashboard"
    return [
        Stage("lint rustfmt", shlex.split("cargo fmt --all --check"), cores=0),
        Stage("lint ruff format", shlex.split("ruff format --check --quiet"), cores=0),
        Stage("lint ruff", shlex.split("ruff check --quiet"), cores=0),
        Stage("lint mypy", ["mypy"], cores=0),
        Stage(
            "lint eslint", shlex.split(eslint), cores=0, environment={"NODE_PATH": ".cache/node/node_modules"}
        ),
        Stage("lint licences", ["scripts/check-licences"], cores=0),
        Stage("lint clippy", ["sh", "-c", f"{clippy} && {without_lake}"], cores=0),
    ]


def builds() -> list[Stage]:
    copy = ["cp", "--remove-destination", "target/debug/phantom", str(BINARY)]
    build = f"{shlex.join(BUILD_TESTS)} --quiet && {shlex.join(copy)}"
    install = shlex.split("pip install --quiet --disable-pip-version-check .")
    return [
        Stage("build", ["sh", "-c", build], cores=CORES, then=rust_tests),
        # The Python tests use the package as `pip install .` gives it, but with the quicker build.
        Stage("install", install, CORES // 2 + 1, ["build"], {"MATURIN_PEP517_ARGS": "--profile dev"}),
    ]


def audits() -> list[Stage]:
    if os.geteuid():
        print("NOT RUN: the audits of disks and power losses need root, for their loop devices")
    audit = [sys.executable, "-m", "audit", "run", "--binary", str(BINARY), "--large-edges", "100000"]
    return [
        Stage(f"audit {name}", [*audit, *flags.split()], 3, ["build"], record_flag="--out")
        for name, flags in (AUDITS | ({} if os.geteuid() else AUDITS_ON_LOOP_DEVICES)).items()
    ]


def python_tests() -> list[Stage]:
    pytest = ["pytest", "--quiet", "-p", "no:cacheprovider"]
    sandboxed = [*pytest, "-rfxXs", "--no-fold-skipped", "tests/sandboxed"]
    return [
        Stage("python", pytest, 3, ["install"]),
        Stage("sandboxed", sandboxed, 8, ["build"], {"PHANTOM_BIN": str(BINARY)}),
        Stage("browser", [*pytest, "tests/browser"], 2, ["install"]),
        Stage("peers", [*pytest, "tests/peers"], 2, ["install"]),
    ]


def rust_tests() -> list[Stage]:
    """A stage for each test binary, since `cargo test` would run them one after the other."""
    stages = [Stage("rust documents", shlex.split("cargo test --quiet --workspace --doc"), 2, ["install"])]
    for line in subprocess.check_output([*BUILD_TESTS, "--quiet", "--message-format=json"]).splitlines():
        artifact = json.loads(line)
        if artifact.get("executable") and artifact["profile"]["test"]:
            package = Path(artifact["manifest_path"]).parent
            stages.append(rust_test(package, artifact["target"], artifact["executable"]))
    return stages


def rust_test(package: Path, target: dict[str, str], executable: str) -> Stage:
    is_root = package == Path.cwd()
    name = f"rust {'phantom' if is_root else package.name} {target['kind'][0]} {target['name']}"
    if package.name in COMPUTING_PACKAGES and not is_root:
        command = a_process_for_each_test(executable)
        return Stage(name, command, 0, [], {"RAYON_NUM_THREADS": str(min(CORES, 6))}, str(package))
    # It runs as many tests at once as it has cores. Those on real processes each start a cluster.
    cores = 8 if is_root and target["name"] == "cluster" else 2
    return Stage(name, [executable], cores, ["install"] if is_root else [], {}, str(package))


def a_process_for_each_test(executable: str) -> list[str]:
    """The threads of one process would wait for each other whenever they map memory."""
    names = "\"$0\" --list --format terse | sed 's/: test$//'"
    run = f'xargs --max-procs {CORES // 4 + 1} --max-args 1 "$0" --exact'
    return ["bash", "-o", "pipefail", "-c", f"{names} | {run}", executable]


def main() -> int:
    parser = argparse.ArgumentParser("scripts/test", description="Runs the lints and every test.")
    parser.add_argument("words", nargs="*", help="run only the stages whose names have one of these")
    parser.add_argument("--repeat", type=int, default=1, metavar="N", help="run each of the tests N times")
    arguments = parser.parse_args()
    words: list[str] = arguments.words
    if arguments.repeat < 1:
        parser.error("--repeat must be at least 1")

    def runs_of(stage: Stage) -> int:
        if stage.name in ("build", "install"):
            return int(not words or not all(word.startswith("lint") for word in words))
        if words and not any(word in stage.name for word in words):
            return 0
        return 1 if stage.name.startswith("lint") else int(arguments.repeat)

    # A build that is used once gains nothing from the incremental caches, which take more disk than all else.
    if "CI" in os.environ:
        os.environ["CARGO_INCREMENTAL"] = "0"
    # Either signal then reaches the stages, which have sessions of their own.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    return 0 if run_all([*lints(), *builds(), *python_tests(), *audits()], runs_of, LOGS, FAILURES) else 1


if __name__ == "__main__":
    sys.exit(main())

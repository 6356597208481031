"""Runs commands side by side, as far as cores and their order allow, and prints each output whole."""

import os
import subprocess
import tempfile
import time
from collections.abc import Callable, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass, field

CORES = len(os.sched_getaffinity(0))
REPEATED_CHARACTERS = 5000


@dataclass
class Stage:
    name: str
    command: Sequence[str]
    cores: int = 1
    """What it keeps busy. Tests on real processes have timeouts, so the host must not be overbooked."""
    after: Sequence[str] = ()
    """The stages that must have passed."""
    environment: dict[str, str] = field(default_factory=dict)
    folder: str = "."
    then: Callable[[], list["Stage"]] = list
    """Gives the stages that are known only once it has passed."""


@dataclass
class Ending:
    has_passed: bool
    seconds: float
    output: str


def run_all(stages: list[Stage], is_wanted: Callable[[Stage], bool]) -> bool:
    """Starts stages in their order, so the longest should come first. Says whether all passed."""
    began = time.monotonic()
    waiting = list(filter(is_wanted, stages))
    running: dict[Future[Ending], Stage] = {}
    endings: dict[str, Ending] = {}
    with ThreadPoolExecutor(max(CORES, len(stages))) as pool:
        while True:
            passed = {name for name, ending in endings.items() if ending.has_passed}
            for stage in [stage for stage in waiting if passed.issuperset(stage.after)]:
                booked = sum(other.cores for other in running.values())
                if not running or booked + stage.cores <= CORES:
                    waiting.remove(stage)
                    running[pool.submit(run, stage)] = stage
            if not running:
                break
            for future in wait(running, return_when=FIRST_COMPLETED).done:
                stage = running.pop(future)
                ending = endings[stage.name] = future.result()
                print(f"\n==> [{time.monotonic() - began:.0f} s] {describe(stage.name, ending)}")
                print(ending.output, end="", flush=True)
                if ending.has_passed:
                    waiting += filter(is_wanted, stage.then())
    summarise(endings, waiting, time.monotonic() - began)
    return not waiting and all(ending.has_passed for ending in endings.values())


def run(stage: Stage) -> Ending:
    began = time.monotonic()
    # A file never makes us wait, as a pipe would while a process that was left behind held it open.
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        status = subprocess.call(
            stage.command,
            cwd=stage.folder,
            env=os.environ | stage.environment,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=subprocess.STDOUT,
        )
        output.seek(0)
        return Ending(status == 0, time.monotonic() - began, output.read())


def describe(name: str, ending: Ending) -> str:
    return f"{name}: {'passed' if ending.has_passed else 'FAILED'} in {ending.seconds:.0f} s"


def summarise(endings: dict[str, Ending], not_run: list[Stage], seconds: float) -> None:
    failed = [name for name, ending in endings.items() if not ending.has_passed]
    # A long log is often cut to its end, and a failure that comes only now and then may never be seen again.
    for name in failed:
        print(f"\n==> The end of {name}, again:\n{endings[name].output[-REPEATED_CHARACTERS:]}")
    slowest = sorted(endings, key=lambda name: -endings[name].seconds)[:5]
    print(f"\n==> The stages took {seconds:.0f} s. The slowest, and those that failed:")
    for name in dict.fromkeys([*slowest, *failed]):
        print(describe(name, endings[name]))
    for stage in not_run:
        print(f"{stage.name}: NOT RUN, since it needs {' and '.join(stage.after)}")
    print(f"stages: {len(endings) - len(failed)} passed, {len(failed)} failed, {len(not_run)} skipped")

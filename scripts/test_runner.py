"""The runner keeps stages off each other's cores, and keeps what they print."""

import json
import os
import sys
from pathlib import Path

import pytest

from . import runner
from .runner import CORES, Stage, run_all

SAY_CORES = "import os; print(sorted(os.sched_getaffinity(0)))"


def python(code: str) -> list[str]:
    return [sys.executable, "-c", code]


def run(logs: Path, *stages: Stage, times: int = 1) -> bool:
    return run_all(list(stages), lambda _: times, logs, failures_of(logs))


def failures_of(logs: Path) -> Path:
    return logs.with_name(f"{logs.name}-failures")


def test_stages_that_start_together_divide_the_cores(tmp_path: Path) -> None:
    assert run(tmp_path, *(Stage(f"part {number}", python(SAY_CORES)) for number in range(CORES)))
    used = [core for log in tmp_path.iterdir() for core in json.loads(log.read_text())]
    assert sorted(used) == sorted(os.sched_getaffinity(0))


def test_a_stage_that_books_more_cores_than_there_are_gets_all(tmp_path: Path) -> None:
    assert run(tmp_path, Stage("wide", python(SAY_CORES), CORES + 1))
    assert len(json.loads((tmp_path / "wide.log").read_text())) == CORES


def test_a_stage_that_books_no_core_yields_to_all_others(tmp_path: Path) -> None:
    assert run(tmp_path, Stage("idle", python("import os; print(os.sched_getscheduler(0))"), 0))
    assert int((tmp_path / "idle.log").read_text()) == os.SCHED_IDLE


def test_a_failure_is_kept_whole_and_stops_what_needs_it(tmp_path: Path) -> None:
    failing = Stage("first", python("print('x' * 100_000, flush=True); exit('the cause')"))
    assert not run(tmp_path, failing, Stage("second", ["true"], after=["first"]))
    assert (tmp_path / "first.log").read_text() == "x" * 100_000 + "\nthe cause\n"
    assert not (tmp_path / "second.log").exists()


def test_one_failure_among_repetitions_fails_the_run_and_outlasts_the_next(tmp_path: Path) -> None:
    record = (
        "import os, sys; folder = sys.argv[2]; os.mkdir(folder); open(folder + '/seen', 'w').write(folder)"
    )
    third_fails = python(f"{record}; exit('the cause' if folder.endswith('3') else 0)")
    assert not run(tmp_path, Stage("rare", third_fails, record_flag="--out"), times=5)
    assert len(list(tmp_path.glob("*.log"))) == 5
    assert run(tmp_path, Stage("rare", ["true"]))
    [kept] = failures_of(tmp_path).iterdir()
    assert (kept / "output.log").read_text() == "the cause\n"
    assert (kept / "record" / "seen").read_text().endswith("rare-3")


def test_repetitions_that_book_no_core_run_in_turn(tmp_path: Path) -> None:
    folder = str(tmp_path / "in-use")
    alone = python(f"import os, time; os.mkdir({folder!r}); time.sleep(0.1); os.rmdir({folder!r})")
    assert run(tmp_path, Stage("alone", alone, 0), times=3)


def test_a_stage_that_ignores_sigterm_does_not_outlive_the_run(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def interrupt() -> list[Stage]:
        raise KeyboardInterrupt

    monkeypatch.setattr(runner, "SECONDS_TO_STOP", 0)
    deaf = Stage("deaf", ["sh", "-c", f"trap '' TERM; touch {tmp_path}/deaf; sleep 100; echo outlived"], 0)
    waits = ["sh", "-c", f"until test -e {tmp_path}/deaf; do sleep 0.01; done"]
    with pytest.raises(KeyboardInterrupt):
        run(tmp_path, deaf, Stage("waits", waits, 0, then=interrupt))
    assert (tmp_path / "deaf.log").read_text() == ""

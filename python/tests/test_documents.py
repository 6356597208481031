"""What the documents show can be run, and their links lead somewhere."""

import os
import re
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

from phantom._command import binary

ROOT = Path(__file__).parents[2]


@pytest.mark.parametrize("document", ["README.md", "docs/python.md"])
def test_the_python_in_a_document_runs(document, tmp_path, monkeypatch):
    monkeypatch.delenv("PHANTOM_REPLACE")
    runnable = (ROOT / document).read_text().partition("## Other clusters")[0]
    blocks = re.findall(r"^```python\n(.*?)^```", runnable, re.DOTALL | re.MULTILINE)
    assert blocks
    subprocess.run([sys.executable, "-c", "\n".join(blocks)], cwd=tmp_path, check=True, timeout=600)


def steps_of(page: str) -> list[tuple[str, str]]:
    """Each block of shell commands on a page of the guide, with the output that is shown below it, if any."""
    text = (ROOT / "docs/guide" / page).read_text()
    steps = re.findall(r"^ *```sh\n(.*?)^ *```\n(?:\n```text\n(.*?)^```)?", text, re.DOTALL | re.MULTILINE)
    assert steps
    assert sum(bool(shown) for _, shown in steps) == text.count("```text")
    return steps


def step_that_saves_jobs(page: str, file: str) -> tuple[str, str]:
    lines = re.findall(r'^{"name".*\n', (ROOT / "docs" / page).read_text(), re.MULTILINE)
    assert lines
    return f"cat > {file} <<'END'\n{''.join(lines)}END\n", ""


def test_the_guide_prints_what_it_shows(tmp_path, monkeypatch):
    monkeypatch.delenv("PHANTOM_REPLACE")
    *first_night, stop = steps_of("first-night.md")
    steps = [
        *first_night,
        step_that_saves_jobs("guide/jobs.md", "cores.jsonl"),
        *steps_of("jobs.md"),
        step_that_saves_jobs("algorithms.md", "reference.jsonl"),
        ("phantom submit payments reference.jsonl --wait\n", ""),
        *steps_of("input.md"),
        *steps_of("results.md"),
        *steps_of("cluster.md"),
        stop,
    ]
    (tmp_path / "bin").mkdir()
    (tmp_path / "bin/phantom").symlink_to(Path(binary()).resolve())
    monkeypatch.setenv("PATH", str(tmp_path / "bin"), prepend=os.pathsep)
    # A zero byte parts the output of one step from that of the next.
    script = "printf '\\0'\n".join(commands for commands, _ in steps)
    try:
        said = subprocess.check_output(
            ["bash", "-eo", "pipefail", "-c", script], cwd=tmp_path, text=True, timeout=600
        )
    finally:
        subprocess.run(["phantom", "down", "--dir", "cluster"], cwd=tmp_path, check=False)
    for (commands, shown), printed in zip(steps, said.split("\0"), strict=True):
        assert printed.endswith(shown), commands


def prose_of(page: Path) -> str:
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.DOTALL | re.MULTILINE)


def anchors_of(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", prose_of(page), re.MULTILINE)
    counts = Counter(re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings)
    # The second heading with the same words is `words-1`.
    return {*counts, *(f"{anchor}-{n}" for anchor, count in counts.items() for n in range(1, count))}


def test_every_link_in_the_manual_leads_somewhere():
    broken = []
    for page in [*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md")]:
        for path, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", prose_of(page)):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in anchors_of(target)):
                broken.append(f"{page.relative_to(ROOT)}: {path}#{anchor}")
    assert not broken


def test_the_example_finds_every_planted_ring(tmp_path):
    example = [sys.executable, ROOT / "python/examples/fraud_ring.py", tmp_path / "ring.png"]
    said = subprocess.check_output(example, text=True, timeout=600)
    scores = re.findall(r"precision ([\d.]+), recall ([\d.]+)", said)
    (timeless, _), *found = [(float(precision), float(recall)) for precision, recall in scores]
    assert timeless < 0.8
    assert len(found) == 2
    assert all(precision > 0.9 and recall == 1 for precision, recall in found), said
    assert (tmp_path / "ring.png").read_bytes().startswith(b"\x89PNG")


def test_the_payment_model_gains_by_the_payments_history_and_leads_to_an_account() -> None:
    example = [sys.executable, str(ROOT / "python/examples/payment_model.py")]
    said = subprocess.check_output(example, text=True, stdin=subprocess.DEVNULL, timeout=600)
    alone, with_history = map(float, re.findall(r"average precision .*: ([\d.]+)", said))
    assert with_history > alone + 0.3, said
    [payee] = re.findall(r"first alert: \S+ paid (\S+)", said)
    assert "'in_rows'" in said and said.rstrip().endswith(f"&account={payee}"), said

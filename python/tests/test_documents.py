"""What the documents show can be run, and their links lead somewhere."""

import json
import re
import subprocess
import sys
from pathlib import Path

import pytest

import phantom

ROOT = Path(__file__).parents[2]


@pytest.mark.parametrize("document", ["README.md", "docs/python.md"])
def test_the_python_in_a_document_runs(document, tmp_path):
    runnable = (ROOT / document).read_text().partition("## Other clusters")[0]
    blocks = re.findall(r"^```python\n(.*?)^```", runnable, re.DOTALL | re.MULTILINE)
    assert blocks
    subprocess.run([sys.executable, "-c", "\n".join(blocks)], cwd=tmp_path, check=True, timeout=600)


def run_in_shell(script: str, folder: Path) -> str:
    try:
        return subprocess.check_output(["bash", "-ec", script], cwd=folder, text=True, timeout=600)
    finally:
        subprocess.run(["phantom", "down", "--dir", folder / "cluster"])


def test_the_readme_finds_rings(tmp_path):
    [script] = re.findall(r"^```sh\n(phantom up.*?)^```", (ROOT / "README.md").read_text(), re.DOTALL | re.M)
    assert len(re.findall(r"^\d+ +[2-6] +[A-Z]{2} ", run_in_shell(script, tmp_path), re.MULTILINE)) == 5


def test_the_tutorial_prints_what_it_shows(tmp_path):
    tutorial = (ROOT / "docs/tutorial.md").read_text()
    steps = re.findall(r"^```sh\n(.*?)^```\n(?:\n```text\n(.*?)^```)?", tutorial, re.DOTALL | re.MULTILINE)
    assert sum(bool(shown) for _, shown in steps) == tutorial.count("```text") > 0
    script = "printf '\\0'\n".join(commands for commands, _ in steps)
    said = run_in_shell(script, tmp_path)
    for (commands, shown), printed in zip(steps, said.split("\0"), strict=True):
        assert printed.endswith(shown), commands


def test_every_job_in_the_reference_runs(cluster, name, tmp_path):
    lines = re.findall(r'^{"name".*', (ROOT / "docs/jobs.md").read_text(), re.MULTILINE)
    files = phantom.generate(tmp_path, model="payments", edges=20_000, fraud=True)
    graph = cluster.load(name, files.edges, files.vertices, edge_columns=["amount", "ts"])
    batch = graph.submit(json.loads(line) for line in lines)
    assert {job.state for job in batch.wait().status()} == {"done"}


def prose_of(page: Path) -> str:
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.DOTALL | re.MULTILINE)


def anchors_of(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", prose_of(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_every_link_in_the_manual_leads_somewhere():
    broken = []
    for page in [*ROOT.glob("*.md"), *ROOT.glob("docs/*.md")]:
        for path, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", prose_of(page)):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in anchors_of(target)):
                broken.append(f"{page.name}: {path}#{anchor}")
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

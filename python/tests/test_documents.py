"""What the documents show can be run."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]


@pytest.mark.parametrize("document", ["README.md", "docs/python.md"])
def test_the_python_in_a_document_runs(document, tmp_path, monkeypatch):
    monkeypatch.delenv("PHANTOM_REPLACE")
    runnable = (ROOT / document).read_text().partition("## Other clusters")[0]
    blocks = re.findall(r"^```python\n(.*?)^```", runnable, re.DOTALL | re.MULTILINE)
    assert blocks
    subprocess.run([sys.executable, "-c", "\n".join(blocks)], cwd=tmp_path, check=True, timeout=600)


def test_the_example_finds_every_planted_ring(tmp_path):
    example = [sys.executable, ROOT / "python/examples/fraud_ring.py", tmp_path / "ring.png"]
    said = subprocess.check_output(example, text=True, timeout=600)
    scores = re.findall(r"precision ([\d.]+), recall ([\d.]+)", said)
    (timeless, _), *found = [(float(precision), float(recall)) for precision, recall in scores]
    assert timeless < 0.8
    assert len(found) == 2
    assert all(precision > 0.9 and recall == 1 for precision, recall in found), said
    assert (tmp_path / "ring.png").read_bytes().startswith(b"\x89PNG")

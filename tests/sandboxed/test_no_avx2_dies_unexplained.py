"""Any failure comes with a message that says what to do, even on a processor that is too old."""

import subprocess

import pytest

from .rigs import BINARY, SCRATCH, require


def generate_on(processor: str) -> tuple[int, str]:
    """The exit status, and what Phantom itself said."""
    command = ["generate", "--model", "payments", "--edges", "1000", "--out", SCRATCH / processor]
    ran = subprocess.run(["qemu-x86_64", "-cpu", processor, BINARY, *command], text=True, capture_output=True)
    return ran.returncode, "".join(line for line in ran.stderr.splitlines() if not line.startswith("qemu"))


@pytest.mark.needs("qemu-x86_64")
def test_a_processor_without_avx2_gets_an_answer_or_a_message():
    status, _ = generate_on("Haswell")
    require(status == 0, "it does not run on an emulated Haswell either")

    for processor in ["Westmere", "Haswell,-bmi2", "Haswell,-movbe", "Haswell,-xsave"]:
        status, said = generate_on(processor)
        assert status == 0 or said, f"on {processor}, `generate` exits with {status}, and says nothing"

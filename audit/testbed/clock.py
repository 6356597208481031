"""The clocks of one machine's processes, which can be set wrong. The host's own are never touched."""

import struct
import subprocess
from contextlib import contextmanager
from pathlib import Path


class Clock:
    def __init__(self, folder: Path):
        self._offset = folder / "clock"
        self._library = folder / "clock.so"

    def install(self) -> list[str]:
        """Returns the prefix of a command that goes by this clock. It needs a C compiler."""
        self._offset.write_bytes(struct.pack("qq", 0, 0))
        source = Path(__file__).with_suffix(".c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", self._library, source, "-ldl"], check=True)
        return ["env", f"LD_PRELOAD={self._library}", f"CLOCK_OFFSET={self._offset}"]

    @contextmanager
    def stepped(self, seconds: int):
        self._set(seconds)
        yield
        self._set(0)

    def leap(self, seconds: int) -> None:
        """Puts the monotonic clock ahead of the kernel's. Some timed waits then last that much longer."""
        self._set(0, seconds)

    def _set(self, wall: int, monotonic: int = 0):
        # The processes have the file mapped, so it must never be truncated.
        with open(self._offset, "r+b") as file:
            file.write(struct.pack("qq", wall, monotonic))

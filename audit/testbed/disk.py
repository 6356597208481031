"""The nodes' disks. Each is a file system of its own, so that it can fill up. Both kinds live in memory."""

import fcntl
import os
import shutil
import struct
from contextlib import contextmanager
from pathlib import Path

from .network import shell
from .warden import note_freezable

SIZE = "2g"
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def sync(folder: Path):
    """Makes the audit's own changes to a disk durable, so that a later power loss does not undo them."""
    shell(f"sync --file-system '{folder}'")


def unmount(folder: Path):
    """The audit itself may be reading a pack there just now."""
    shell(
        f"for try in $(seq 50); do umount '{folder}' 2>/dev/null && exit; sleep 0.1; done; umount '{folder}'"
    )


class MemoryDisk:
    """A tmpfs. It needs no privilege, and every write to it is as good as synced."""

    def __init__(self, path: Path):
        self.path = path
        path.mkdir(parents=True)
        shell(f"mount -t tmpfs -o size={SIZE} disk '{path}'")

    @contextmanager
    def covered(self):
        """An empty file system hides it, as if it had been unmounted for a while."""
        shell(f"mount -t tmpfs -o ro nothing '{self.path}'")
        yield
        unmount(self.path)

    def empty(self):
        for entry in self.path.iterdir():
            shutil.rmtree(entry)
        sync(self.path)

    @contextmanager
    def full(self):
        shell(f"""
            used=$(df --output=used -k '{self.path}' | tail -1)
            mount -o remount,size=$((used + 32768))k '{self.path}'""")
        self.fill_up()
        yield
        shell(f"rm '{self.path}/filler'; mount -o remount,size={SIZE} '{self.path}'")

    def fill_up(self):
        """Takes whatever room there is. Only while it is `full`, which gives the room back."""
        shell(f"cat /dev/zero >> '{self.path}/filler' 2>/dev/null || true")


class BlockDisk(MemoryDisk):
    """An ext4 on a loop device, whose image is on a tmpfs. Only root can make one.

    It can lose power: the kernel is told to drop whatever the file system has not yet written to the device.
    """

    def __init__(self, path: Path):
        super().__init__(path.with_name(f"{path.name}-image"))
        self._image = self.path / "ext4"
        self.path = path
        path.mkdir()
        shell(f"truncate --size {SIZE} '{self._image}'; mkfs.ext4 -q -m 0 '{self._image}'")
        self.mount()

    def cut_power(self):
        folder = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(folder)

    def unmount(self):
        unmount(self.path)

    def go_read_only(self):
        """As ext4 does when it meets an error. It stays so until it is mounted again."""
        device = os.stat(self.path).st_dev
        name = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}").resolve().name
        assert os.path.ismount(self.path) and name.startswith("loop"), f"{self.path} is not the audit's own"
        Path(f"/sys/fs/ext4/{name}/trigger_fs_error").write_text("the audit")

    @contextmanager
    def full(self):
        shell(f"fallocate --length {SIZE} '{self.path}/filler' 2>/dev/null || true")
        self.fill_up()
        yield
        shell(f"rm '{self.path}/filler'")
        sync(self.path)

    @contextmanager
    def frozen(self):
        note_freezable(self.path)
        shell(f"fsfreeze --freeze '{self.path}'")
        try:
            yield
        finally:
            shell(f"fsfreeze --unfreeze '{self.path}'")

    def mount(self):
        # By default ext4 covers for careless programs: it commits every 5 s, and flushes a renamed file.
        options = "loop,discard,noauto_da_alloc,commit=300,errors=remount-ro"
        shell(f"mount -o {options} '{self._image}' '{self.path}'")

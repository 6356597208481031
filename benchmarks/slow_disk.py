"""Gives a process a slow disk: a library to preload, with which a sync waits for all that was written."""

import subprocess
from pathlib import Path

SOURCE = r"""
#define _GNU_SOURCE
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static _Atomic long free_at;
static long now(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec * 1000000 + t.tv_nsec / 1000;
}
static int is_slow(void) { return access(getenv("SLOW_DISK"), F_OK) == 0; }
ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t at) {
    if (is_slow()) {
        long old = free_at, start = now();
        long takes = count / MEGABYTES;
        while (!atomic_compare_exchange_weak(&free_at, &old, (old > start ? old : start) + takes));
    }
    return syscall(SYS_pwrite64, fd, bytes, count, at);
}
int fdatasync(int fd) {
    for (long until = free_at; is_slow() && now() < until;) usleep(2000);
    return syscall(SYS_fdatasync, fd);
}
"""


def build(folder: Path, megabytes_a_second: int) -> Path:
    library = folder / "slow_disk.so"
    command = ["cc", "-shared", "-fPIC", f"-DMEGABYTES={megabytes_a_second}", "-xc", "-", "-o", str(library)]
    subprocess.run(command, input=SOURCE.encode(), check=True)
    return library


def environment(library: Path, switch: Path) -> dict[str, str]:
    """What a process needs for its disk to be slow while the file `switch` exists."""
    return {"LD_PRELOAD": str(library), "SLOW_DISK": str(switch)}

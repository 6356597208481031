"""python3 -m audit.testbed.starve PID: lets a process run for a 40th of the time, until the input ends.

It is a process of its own because the audit's threads wake too late for gaps so short.
"""

import os
import select
import signal
import sys
import time

SHARE = 1 / 40
RUNNING_SECONDS = 0.0025


def main(pid: int):
    processor_clock = ~pid << 3 | 2  # What clock_getcpuclockid(3) gives on Linux.
    while not select.select([sys.stdin], [], [], 0)[0]:
        before = time.clock_gettime(processor_clock)
        time.sleep(RUNNING_SECONDS)
        # Time in a run queue is not held against it, or a busy host would stop it altogether.
        ran = min(time.clock_gettime(processor_clock) - before, RUNNING_SECONDS)
        os.kill(pid, signal.SIGSTOP)
        time.sleep(ran / SHARE - ran)
        os.kill(pid, signal.SIGCONT)


if __name__ == "__main__":
    main(int(sys.argv[1]))

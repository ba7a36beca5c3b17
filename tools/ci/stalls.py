"""Takes cores away now and then, as a virtual machine's busy host does, to show which tests a stall can fail.

A loop at real-time priority takes each core. No signal is sent, so tests that pause nodes work as usual.
It stalls everything else on those cores too. See journal/testing/stall-hunt.md.
"""
import os
import random
import subprocess
import sys
import time

# Each core is taken for about a sixth of the time. We have seen a host take 13 to 30% for minutes on end.
STALL_SECONDS, SECONDS_BETWEEN = (0.05, 0.25), (0.35, 1.05)


def become_real_time() -> None:
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))


def can_stall() -> bool:
    """Whether this process may use real-time priority, which needs Linux, and root or a `ulimit -r` above 0."""
    if not hasattr(os, "sched_setscheduler"):
        return False
    try:
        become_real_time()
    except PermissionError:
        return False
    os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
    return True


def stall(core: int, parent: int) -> None:
    os.sched_setaffinity(0, {core})
    become_real_time()
    while os.getppid() == parent:
        time.sleep(random.uniform(*SECONDS_BETWEEN))
        end = time.monotonic() + random.uniform(*STALL_SECONDS)
        while time.monotonic() < end:
            pass


class Stalls:
    def __init__(self) -> None:
        self.loops: dict[int, subprocess.Popen[bytes]] = {}  # by core

    def begin(self, cores: list[int]) -> None:
        for core in set(cores) - self.loops.keys():
            self.loops[core] = subprocess.Popen([sys.executable, __file__, str(core), str(os.getpid())], start_new_session=True)

    def end(self, cores: list[int]) -> None:
        for core in set(cores) & self.loops.keys():
            loop = self.loops.pop(core)
            loop.kill()
            loop.wait()


if __name__ == "__main__":
    stall(int(sys.argv[1]), int(sys.argv[2]))

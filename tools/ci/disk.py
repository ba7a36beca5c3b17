"""Waits for the disk to be quiet. The builds leave it slow for a while even after their files have been flushed."""
import os
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

# A quiet disk syncs a byte in about 1 ms, and took 127 ms just after the builds. The fault suite fails at about 200 ms.
QUIET_SYNC = 0.02
# The disk is quiet after this many such syncs in a row, with this many seconds between them.
QUIET_PROBES, PROBE_PAUSE = 30, 0.1
# A disk that is never so fast must not stop the run.
MAX_WAIT = 90


def time_sync(folder: Path) -> float:
    with tempfile.NamedTemporaryFile(dir=folder, buffering=0) as file:
        began = time.monotonic()
        file.write(b"x")
        os.fsync(file.fileno())
        return time.monotonic() - began


def await_quiet(probe: Callable[[], float], sleep: Callable[[float], None] = time.sleep) -> str:
    """Returns once the probes, each of which gives a sync's seconds, have been quick for a while. It says what it saw."""
    waited, slowest, quick = 0.0, 0.0, 0
    while quick < QUIET_PROBES:
        if waited > MAX_WAIT:
            return f"THE DISK IS NOT QUIET after {waited:.0f} s, and its slowest sync took {1000 * slowest:.0f} ms. The jobs that time it may fail."
        took = probe()
        sleep(PROBE_PAUSE)
        waited, slowest, quick = waited + took + PROBE_PAUSE, max(slowest, took), quick + 1 if took <= QUIET_SYNC else 0
    return f"The disk is quiet after {waited:.0f} s. Its slowest sync took {1000 * slowest:.0f} ms."

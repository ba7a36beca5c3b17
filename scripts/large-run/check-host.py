#!/usr/bin/env python3
"""Keeps every core busy for a few seconds, and prints their speed and the share that the host took.

    scripts/large-run/check-host.py [SECONDS]

Run it on each virtual machine before a large run. It fails if the host took over a tenth.
"""

import os
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path


def stolen_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / 100


def spin(seconds: float) -> tuple[int, float]:
    """Returns how many small sums fitted in the time, and the longest that one took."""
    rounds, longest, last = 0, 0.0, time.monotonic()
    end = last + seconds
    while last < end:
        sum(range(10_000))
        now = time.monotonic()
        rounds, longest, last = rounds + 1, max(longest, now - last), now
    return rounds, longest


def main() -> int:
    seconds, cores = float(sys.argv[1]) if len(sys.argv) > 1 else 3.0, os.cpu_count() or 1
    before = stolen_seconds()
    with ProcessPoolExecutor(cores) as pool:
        rounds, pauses = zip(*pool.map(spin, [seconds] * cores), strict=True)
    stolen = (stolen_seconds() - before) / (seconds * cores)
    print(f"speed {sum(rounds) / (seconds * cores):.0f} stolen {stolen:.0%} pause {max(pauses) * 1000:.0f} ms")
    return int(stolen > 0.1)


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Prints what this machine is doing, one line for each period: processors, memory, disk and network.

    scripts/large-run/machine.py SECONDS

A node's own metrics leave out the kernel, the network's tunnel and the time that the host takes.
"""

import shutil
import sys
import time
from pathlib import Path


def counters() -> dict[str, float]:
    """Returns totals since the machine started, scaled so that their rates are cores, MB/s or thousands a second."""
    user, nice, system, idle, iowait, irq, softirq, steal = (int(ticks) / 100 for ticks in Path("/proc/stat").read_text().split()[1:9])
    totals = {
        "user": user,
        "nice": nice,
        "kernel": system + irq + softirq,
        "steal": steal,
        "iowait": iowait,
        "idle": idle,
    }
    devices = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    busiest = max((d for d in devices if d[0] != "lo:"), key=lambda d: int(d[1]))
    totals |= {"in": int(busiest[1]) / 1e6, "out": int(busiest[9]) / 1e6, "kpackets": int(busiest[10]) / 1e3}
    paging = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    return totals | {"read": int(paging["pgpgin"]) / 1e3, "written": int(paging["pgpgout"]) / 1e3}


def main() -> None:
    period = float(sys.argv[1])
    before, then = counters(), time.monotonic()
    while True:
        time.sleep(period)
        after, now = counters(), time.monotonic()
        rates = " ".join(f"{name} {(after[name] - before[name]) / (now - then):.1f}" for name in after)
        memory = int(Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0]) / 1e6
        disk = shutil.disk_usage(".").free / 1e9
        print(time.strftime("%T"), rates, f"| free GB: memory {memory:.1f} disk {disk:.1f}", flush=True)
        before, then = after, now


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Prints what this machine is doing, one line for each period: processors, memory, disk, network and stalls.

    scripts/large-run/machine.py SECONDS [HOST:STATUS_PORT [PID_FILE]]

A node's own metrics leave out the kernel, the network's tunnel and the time that the host takes.
A stall is of the machine, or of the node that is named. "node" is the cores that the node's process used, and "runqueue" is how
many of its threads were waiting for one. Each "pressure" is the share of the time in which some task waited for that resource.
"""

import shutil
import sys
import time
from contextlib import suppress
from http.client import HTTPConnection, HTTPException
from pathlib import Path

# In seconds. The nap is well under any stall that matters to a p99 of 80 ms.
NAP, PATIENCE = 0.025, 1.0


def counters() -> dict[str, float]:
    """Returns totals since the machine started, scaled so that their rates are cores, MB/s, shares or counts a second."""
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
    for d in devices:
        if d[0] != "lo:":
            totals |= {f"in {d[0]}": int(d[1]) / 1e6, f"out {d[0]}": int(d[9]) / 1e6, f"kpackets {d[0]}": int(d[10]) / 1e3}
    paging = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    totals |= {"read": int(paging["pgpgin"]) / 1e3, "written": int(paging["pgpgout"]) / 1e3, "faults": int(paging["pgmajfault"])}
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    totals["retransmits"] = int(values[names.index("RetransSegs")])
    for resource in ("cpu", "io", "memory"):
        with suppress(OSError):  # Not every kernel keeps these.
            totals[f"{resource}_pressure"] = int(Path("/proc/pressure", resource).read_text().split("total=")[1].split()[0]) / 1e6
    return totals


def process_counters(pid_file: Path) -> dict[str, float]:
    """Returns a process's seconds on a core, those of them in the kernel, and its seconds in the run queue. A dead one has none."""
    totals = {}
    with suppress(OSError, ValueError):
        process = Path("/proc", str(int(pid_file.read_text())))
        user, system = (int(ticks) / 100 for ticks in (process / "stat").read_text().rpartition(")")[2].split()[11:13])
        totals = {"node": user + system, "node_kernel": system}
        totals["runqueue"] = sum(int(path.read_text().split()[1]) for path in process.glob("task/*/schedstat")) / 1e9
    return totals


def rates(before: dict[str, float], after: dict[str, float], seconds: float) -> dict[str, float]:
    """Gives each of the network's rates for its busiest device, since a tunnel's traffic passes through two."""
    found: dict[str, float] = {}
    for key, total in after.items():
        if key in before:
            name = key.split()[0]
            # A total falls when the node restarts, or one of its threads ends.
            found[name] = max(found.get(name, 0), (total - before[key]) / seconds)
    return found


def ask(node: HTTPConnection) -> float:
    """Sends a node the cheapest of requests. If it has just died, that counts as a stall of so many seconds."""
    was_up = node.sock is not None
    try:
        node.request("GET", "/")
        node.getresponse().read()
    except (OSError, HTTPException):
        node.close()
        return PATIENCE if was_up else 0
    return 0


def longest_stall(period: float, node: HTTPConnection | None) -> float:
    """Naps and asks the node in turn for a period, and returns by how many seconds the worst turn overran."""
    longest, last = 0.0, time.monotonic()
    end = last + period
    while last < end:
        time.sleep(NAP)
        death = ask(node) if node else 0
        now = time.monotonic()
        longest, last = max(longest, death, now - last - NAP), now
    return longest


def main() -> None:
    period = float(sys.argv[1])
    node = HTTPConnection(sys.argv[2], timeout=PATIENCE) if len(sys.argv) > 2 else None

    def sample() -> dict[str, float]:
        return counters() | (process_counters(Path(sys.argv[3])) if len(sys.argv) > 3 else {})

    before, then = sample(), time.monotonic()
    while True:
        stall = longest_stall(period, node)
        after, now = sample(), time.monotonic()
        readings = " ".join(f"{name} {rate:.2f}" for name, rate in rates(before, after, now - then).items())
        memory = int(Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0]) / 1e6
        disk = shutil.disk_usage(".").free / 1e9
        free = f"free GB: memory {memory:.1f} disk {disk:.1f}"
        print(time.strftime("%T"), f"{readings} | {free} | stall {stall * 1000:.0f} ms, until {int(time.time())}", flush=True)
        before, then = after, now


if __name__ == "__main__":
    main()

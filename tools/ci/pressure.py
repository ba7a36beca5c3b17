"""A record of how busy the machine was, so that a failure can be told from starvation. Only Linux has these counters."""
import re
import time
from dataclasses import dataclass
from pathlib import Path

RESOURCES = ("cpu", "io", "memory")


@dataclass
class Sample:
    at: float  # by time.monotonic
    clock: str  # as in the nodes' logs
    stalled: list[int]  # for each resource, the microseconds for which some task has waited
    ticks: dict[int, list[int]]  # each core's line of /proc/stat
    dirty_mib: int


def read(path: str) -> str:
    try:
        return Path(path).read_text()
    except OSError:
        return ""


def number(pattern: str, path: str) -> int:
    found = re.search(pattern, read(path))
    return int(found[1]) if found else 0


class Pressure:
    def __init__(self) -> None:
        self.samples: list[Sample] = []

    def sample(self) -> None:
        """Takes a sample, unless the last is under a second old."""
        now = time.monotonic()
        if self.samples and now < self.samples[-1].at + 1:
            return
        stalled = [number(r"total=(\d+)", f"/proc/pressure/{resource}") for resource in RESOURCES]
        ticks = {int(core): [int(n) for n in counts.split()[:8]] for core, counts in re.findall(r"^cpu(\d+) (.*)", read("/proc/stat"), re.MULTILINE)}
        self.samples.append(Sample(now, time.strftime("%H:%M:%S"), stalled, ticks, number(r"Dirty:\s*(\d+)", "/proc/meminfo") >> 10))

    def table(self, since: float, cores: list[int]) -> str:
        lines = [f"Busy and stolen are percentages of cores {cores}. The waits are percentages of the time in which any task on the machine waited.",
                 "time      busy stolen  cpu wait  disk wait  memory wait  dirty MiB"]
        for a, b in zip(self.samples, self.samples[1:]):
            if b.at < since:
                continue
            ticks = [sum(b.ticks[core][i] - a.ticks[core][i] for core in cores if core in b.ticks) for i in range(8)]
            total, idle, stolen = max(1, sum(ticks)), ticks[3] + ticks[4], ticks[7]
            cpu, disk, memory = ((y - x) / (b.at - a.at) / 1e4 for x, y in zip(a.stalled, b.stalled))
            lines.append(f"{b.clock} {100 - 100 * idle / total:5.0f} {100 * stolen / total:6.0f} {cpu:9.0f} {disk:10.0f} {memory:12.0f} {b.dirty_mib:10}")
        return "\n".join(lines) + "\n"

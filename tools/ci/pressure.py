"""A record of how busy the machine was, so that a failure can be told from starvation. Only Linux has these counters."""
import itertools
import re
import time
from collections.abc import Iterator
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


@dataclass
class Second:
    """The time between two samples, in percentages."""

    clock: str
    busy: float
    stolen: float
    waits: list[float]  # for each resource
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

    def seconds(self, since: float, cores: list[int]) -> Iterator[Second]:
        for a, b in itertools.pairwise(self.samples):
            if b.at < since:
                continue
            ticks = [sum(b.ticks[core][i] - a.ticks[core][i] for core in cores if core in b.ticks) for i in range(8)]
            total, idle, stolen = max(1, sum(ticks)), ticks[3] + ticks[4], ticks[7]
            waits = [(y - x) / (b.at - a.at) / 1e4 for x, y in zip(a.stalled, b.stalled)]
            yield Second(b.clock, 100 - 100 * idle / total, 100 * stolen / total, waits, b.dirty_mib)

    def table(self, since: float, cores: list[int]) -> str:
        lines = [f"Busy and stolen are percentages of cores {cores}. The waits are percentages of the time in which any task on the machine waited.",
                 "time      busy stolen  cpu wait  disk wait  memory wait  dirty MiB"]
        for second in self.seconds(since, cores):
            cpu, disk, memory = second.waits
            lines.append(f"{second.clock} {second.busy:5.0f} {second.stolen:6.0f} {cpu:9.0f} {disk:10.0f} {memory:12.0f} {second.dirty_mib:10}")
        return "\n".join(lines) + "\n"

"""Reads what `step.sh collect` has kept of a large run. All times are Unix times."""

import gzip
import json
import re
import zlib
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import datetime
from itertools import pairwise
from pathlib import Path

Readings = dict[str, float]


@dataclass(frozen=True)
class Phase:
    name: str
    began: float
    ended: float

    def has(self, at: float) -> bool:
        return self.began <= at < self.ended


@dataclass(frozen=True)
class SlowCall:
    """An entry of a gateway's log, by its longest stage."""

    began: float
    ms: float
    kind: str
    gateway: str
    stage: str  # with its longest part, if it has any
    stage_ms: float
    host: str  # that the stage waited for, or else the gateway


@dataclass
class Machine:
    host: str
    role: str
    seconds: dict[float, Readings] = field(default_factory=dict)  # from machine.py, by when each ended
    scrapes: dict[float, Readings] = field(default_factory=dict)  # of its node's metrics
    slow: set[SlowCall] = field(default_factory=set)
    marks: dict[float, str] = field(default_factory=dict)

    def readings(self, phase: Phase) -> list[Readings]:
        return [readings for at, readings in sorted(self.seconds.items()) if phase.has(at - 0.5)]

    def mean(self, phase: Phase) -> Readings:
        """Returns the mean of each of machine.py's readings. A node that is down uses nothing."""
        seconds = self.readings(phase)
        return {name: value / len(seconds) for name, value in total(seconds).items()}

    def rates(self, phase: Phase) -> Readings:
        """Returns how fast each series of the metrics rose, between the scrapes that are nearest to the phase's ends."""
        gained: dict[str, float] = {}
        covered = 0.0
        for (then, before), (now, after) in pairwise(sorted(self.scrapes.items())):
            if not phase.has((then + now) / 2):
                continue
            restarted = abs(before["process_start_time_seconds"] - after["process_start_time_seconds"]) > 0.5
            covered += now - then
            for name, value in after.items():
                gained[name] = gained.get(name, 0) + value - (0 if restarted else before.get(name, 0))
        return {name: value / covered for name, value in gained.items()}


def labels(series: str) -> dict[str, str]:
    return dict(re.findall(r'(\w+)="([^"]*)"', series))


def host_of(address: str) -> str:
    return address.rpartition(":")[0]


def clock(at: float) -> str:
    return datetime.fromtimestamp(at).astimezone().strftime("%T")


def time_of(text: str, near: float) -> float:
    """Returns the moment within twelve hours of another at which the clock read HH:MM:SS."""
    hour, minute, second = map(int, text.split(":"))
    same_day = datetime.fromtimestamp(near).astimezone().replace(hour=hour, minute=minute, second=second, microsecond=0).timestamp()
    return min((same_day - 86400, same_day, same_day + 86400), key=lambda at: abs(at - near))


def lines(path: Path) -> list[str]:
    """Returns as much as can be read, since a fault or a copy may have cut the file short."""
    found: list[str] = []
    with suppress(FileNotFoundError, EOFError, gzip.BadGzipFile, zlib.error), gzip.open(path, "rt", errors="replace") as file:
        found.extend(file)
    return found


def read_seconds(folder: Path) -> dict[float, Readings]:
    seconds = {}
    for line in lines(folder / "machine.gz"):
        readings = {name: float(value) for name, value in re.findall(r"([a-z_]+) (\d+(?:\.\d+)?)", line)}
        if readings.keys() >= {"user", "in", "out", "kpackets", "until"}:  # Otherwise the line is damaged.
            seconds[readings.pop("until")] = readings
    return seconds


def read_scrapes(folder: Path, near: float) -> dict[float, Readings]:
    scrapes: dict[float, Readings] = {}
    scrape: Readings = {}
    for line in lines(folder / "metrics.gz"):
        if line.startswith("# at "):
            scrape = scrapes[time_of(line.split()[2], near)] = {}
            continue
        with suppress(ValueError):
            name, value = line.rsplit(" ", 1)
            scrape[name.removeprefix("tidewater_")] = float(value)
    return {at: scrape for at, scrape in scrapes.items() if "process_start_time_seconds" in scrape}  # The others found the node down.


def read_slow(folder: Path, gateway: str) -> set[SlowCall]:
    calls = set()
    for line in lines(folder / "slow.gz"):
        try:
            call = json.loads(line)["query"]
        except ValueError:  # A fault cut the line short.
            continue
        stage = max(call["stages"], key=lambda stage: stage["ms"])
        name = stage["name"]
        if "parts" in stage:
            name += ": " + max(stage["parts"], key=lambda part: part["ms"])["name"]
        began, kind = datetime.fromisoformat(call["time"]).timestamp(), (call["level"] or call["method"]).lower()
        calls.add(SlowCall(began, call["ms"], kind, gateway, name, stage["ms"], host_of(stage.get("node", "")) or gateway))
    return calls


def role_of(folder: Path, roles: str) -> str:
    if roles != "none":
        return roles.removeprefix("meta,")  # Those use little.
    return "store" if (folder / "store.gz").exists() else "client"


def read_machines(folders: Iterable[Path]) -> dict[str, Machine]:
    """Reads every machine's results under the folders. Several copies of one's are merged."""
    machines: dict[str, Machine] = {}
    for path in sorted(path for folder in folders for path in folder.rglob("host")):
        (host, roles), folder = path.read_text().split(), path.parent
        machine = machines.setdefault(host, Machine(host, role_of(folder, roles)))
        machine.seconds |= read_seconds(folder)
        machine.scrapes |= read_scrapes(folder, max(machine.seconds, default=path.stat().st_mtime))
        machine.slow |= read_slow(folder, host)
        with suppress(FileNotFoundError):
            machine.marks |= {float(at): name for at, name in map(str.split, (folder / "marks").read_text().splitlines())}
    return machines


def read_phases(machines: dict[str, Machine], given: list[str]) -> list[Phase]:
    """Returns the phases that are given as NAME=HH:MM:SS-HH:MM:SS, or else those that lie between the marks."""
    end = max(at for machine in machines.values() for at in machine.seconds)
    if given:
        fields = (re.split("[=-]", text) for text in given)
        return [Phase("-".join(name), time_of(began, end), time_of(ended, end)) for *name, began, ended in fields]
    # Machines may reach a mark at different times. The calls are timed at the gateways, so theirs count.
    marks = sorted(max(machines.values(), key=lambda machine: (machine.role == "gateway", len(machine.marks))).marks.items())
    if not marks:
        return [Phase("all", min(at for machine in machines.values() for at in machine.seconds), end)]
    return [Phase(name, began, ended) for (began, name), (ended, _) in pairwise([*marks, (end, "")]) if ended - began > 1]


def total(rates: Iterable[Readings]) -> Readings:
    sums: Counter[str] = Counter()
    for own in rates:
        sums.update(own)
    return dict(sums)


def table(heading: list[str], rows: Iterable[list[str]]) -> str:
    """Returns a table in Markdown."""
    return "".join(f"| {' | '.join(row)} |\n" for row in [heading, ["---"] * len(heading), *rows])

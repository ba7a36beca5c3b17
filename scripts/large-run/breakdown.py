#!/usr/bin/env python3
"""Shows where the time of a large run went, as tables in Markdown: by role, by stage of a call, and by the machines waited for.

    scripts/large-run/breakdown.py [--phase NAME=HH:MM:SS-HH:MM:SS]... FOLDER...

It reads every machine's results of `step.sh collect` under the folders. Calls are timed at the gateways, so they leave
out the way from the client and back, which the benchmark's own report includes.
"""

import argparse
import math
from collections import Counter, defaultdict
from dataclasses import dataclass
from itertools import accumulate
from pathlib import Path
from statistics import mean, median

from results import Machine, Phase, Readings, clock, host_of, labels, read_machines, read_phases, table, total

KINDS = ["strong", "session", "bounded", "eventually", "insert", "delete"]
STAGES = ["request", "queue", "query nodes", "snapshot", "read replica", "held", "commit", "other replicas", "forwarded", "rest of the read", "reply"]
STATES = ["user", "nice", "kernel", "steal", "iowait", "idle"]
# A machine has finished a load once it has moved this share of its bytes. It never quite falls silent.
FINISHED = 0.99
# A machine that is merely busy wakes a sleeper sooner than this.
STALL_MS = 20
WAITED_FOR_SHOWN = 8


@dataclass
class Usage:
    """What one machine did in a phase."""

    machine: Machine
    seconds: list[Readings]
    mean: Readings
    rates: Readings  # of its node's metrics

    def cores(self) -> float:
        return sum(self.mean[state] for state in STATES)

    def busy(self) -> float:
        return self.mean["user"] + self.mean["nice"] + self.mean["kernel"]

    def own(self) -> float:
        """Returns the cores that its node used, or without a node all those outside the kernel."""
        return self.mean.get("node", self.rates.get("process_cpu_seconds_total", self.busy() - self.mean["kernel"]))

    def stalled(self) -> float:
        """Returns the share of its seconds that had a stall."""
        return mean(second["stall"] >= STALL_MS for second in self.seconds)

    def finished(self) -> int:
        moved = list(accumulate(second["in"] + second["out"] for second in self.seconds))
        return next(i for i, so_far in enumerate(moved) if so_far >= FINISHED * moved[-1])

    def rate(self, name: str, part: str = "") -> float:
        """Adds up the series of a metric that have some text in their labels."""
        return sum(rate for series, rate in self.rates.items() if series.partition("{")[0] == name and part in series)


def percentile(values: list[float], share: float) -> float:
    return sorted(values)[max(math.ceil(share * len(values)) - 1, 0)]


def spread(values: list[float], form: str = ".0f") -> str:
    """Returns the median, the 90th percentile and the greatest."""
    return ", ".join(format(percentile(values, share), form) for share in (0.5, 0.9, 1)) if values else ""


def processors(roles: dict[str, list[Usage]]) -> str:
    rows = []
    for role, usages in roles.items():
        cores, sums = sum(u.cores() for u in usages), total(u.mean for u in usages)
        own, busy = sum(u.own() for u in usages), sum(u.busy() for u in usages)
        shares = [f"{100 * part / cores:.0f}" for part in (own, max(busy - own, 0), sums["steal"], sums["iowait"], sums["idle"])]
        busiest = spread([100 * (u.busy() + u.mean["steal"]) / u.cores() for u in usages])
        waiting = spread([u.mean["runqueue"] for u in usages if "runqueue" in u.mean], ".1f")
        rows.append([role, str(len(usages)), f"{cores:.0f}", f"{busy:.1f}", *shares, busiest, waiting, spread([100 * u.stalled() for u in usages])])
    heading = ["Role", "Machines", "Cores", "Busy cores", "Computing, %", "Kernel and tunnel", "Stolen", "On disk", "Idle"]
    return table([*heading, "Busy or stolen, % †", "Threads waiting for a core †", f"Seconds with a stall of {STALL_MS} ms, % †"], rows)


def links(roles: dict[str, list[Usage]], loading: bool) -> str:
    columns = {"in": "In, MB/s †", "out": "Out †", "kpackets": "Thousand packets out †", "retransmits": "Resent a second †", "written": "Written, MB/s †"}
    rows = []
    for role, usages in roles.items():
        row = [role, *(spread([u.mean[name] for u in usages if name in u.mean]) for name in columns)]
        row.append(spread([max(second["out"] for second in u.seconds) for u in usages]))
        rows.append(row + [spread([u.finished() for u in usages])] * loading)
    return table(["Role", *columns.values(), "Out in the busiest second †"] + ["Finished after, s †"] * loading, rows)


@dataclass
class Bucket:
    """The calls of one kind whose times lay between two edges, with the seconds of each stage and part. All are rates."""

    low: float
    high: float
    calls: float
    spent: dict[tuple[str, str], float]


def read_buckets(rates: Readings, kind: str) -> list[Bucket]:
    below: dict[float, float] = {}
    spent: dict[float, dict[tuple[str, str], float]] = defaultdict(dict)
    for series, rate in rates.items():
        if series.startswith("call_") and f'kind="{kind}"' in series:
            label = labels(series)
            if "le" in label:
                below[float(label["le"])] = rate
            elif "stage" in label:
                spent[float(label["bucket"])][label["stage"], label["part"]] = rate
    edges = sorted(below)
    buckets = (Bucket(low, high, below[high] - below.get(low, 0), spent[high]) for low, high in zip([0, *edges], edges, strict=False))
    return [bucket for bucket in buckets if bucket.calls > 1e-9]


def between(buckets: list[Bucket], low: float, high: float) -> dict[tuple[str, str], float]:
    """Returns the mean ms in each stage of the calls between two quantiles. A bucket that straddles one counts in proportion."""
    calls, passed = sum(bucket.calls for bucket in buckets), 0.0
    ms: dict[tuple[str, str], float] = defaultdict(float)
    for bucket in buckets:
        taken = max(min(passed + bucket.calls, high * calls) - max(passed, low * calls), 0)
        passed += bucket.calls
        for stage, seconds in bucket.spent.items():
            ms[stage] += 1000 * seconds / bucket.calls * taken / ((high - low) * calls)
    return ms


def bucket_at(buckets: list[Bucket], share: float) -> str:
    passed = list(accumulate(bucket.calls for bucket in buckets))
    bucket = next(bucket for bucket, calls in zip(buckets, passed, strict=True) if calls >= share * passed[-1])
    return f"{1000 * bucket.low:g} to {1000 * bucket.high:g}"


def stages(rates: Readings) -> str:
    kinds = {kind: buckets for kind in KINDS if (buckets := read_buckets(rates, kind))}
    if not kinds:
        return ""
    means = [(between(buckets, 0.25, 0.75), between(buckets, 0.99, 1)) for buckets in kinds.values()]
    rows = [
        ["Calls a second", *(f"{sum(bucket.calls for bucket in buckets):.0f}" for buckets in kinds.values())],
        ["The p99's bucket", *(bucket_at(buckets, 0.99) for buckets in kinds.values())],
        ["**All**", *(" / ".join(f"{sum(ms for (_, part), ms in own.items() if not part):.1f}" for own in pair) for pair in means)],
    ]
    for key in sorted({key for pair in means for own in pair for key in own}, key=lambda key: (STAGES.index(key[0]), key[1])):
        cells = [f"{typical[key]:.1f} / {slow[key]:.1f}" if typical[key] + slow[key] else "" for typical, slow in means]
        rows.append([f"· {key[1]}" if key[1] else f"**{key[0]}**", *cells])
    return table(["Mean ms: the middle half / the slowest 1%", *kinds], rows)


def work(usage: Usage) -> tuple[float, str]:
    """Returns how much a machine was given to do, in the unit of its role."""
    if usage.machine.role == "query":
        return usage.rate("query_read_seconds_count"), "reads/s"
    if usage.machine.role == "gateway":
        return usage.rate("call_seconds_count"), "calls/s"
    return usage.mean["out"], "MB/s"


def waited_for(roles: dict[str, list[Usage]]) -> str:
    """Sets each machine that held up many slow calls beside the median of its role: more work, a slower machine, or stalls."""
    held: dict[str, Counter[str]] = defaultdict(Counter)
    for gateway in roles.get("gateway", []):
        for series, rate in gateway.rates.items():
            if series.startswith("slow_calls_total"):
                label = labels(series)
                held[host_of(label["node"]) or gateway.machine.host][label["stage"]] += round(rate * len(gateway.seconds))
    everyone = sum(counts.total() for counts in held.values())
    if not everyone:
        return ""

    def describe(usage: Usage) -> list[float]:
        amount = work(usage)[0]
        busy, stolen = 100 * usage.busy() / usage.cores(), 100 * usage.mean["steal"] / usage.cores()
        return [amount, 1000 * usage.own() / amount if amount else 0, busy, stolen, 100 * usage.stalled(), usage.mean.get("retransmits", 0)]

    rows = []
    usages = (usage for own in roles.values() for usage in own if held[usage.machine.host].total())
    for usage in sorted(usages, key=lambda usage: -held[usage.machine.host].total())[:WAITED_FOR_SHOWN]:
        host, role = usage.machine.host, usage.machine.role
        medians = map(median, zip(*map(describe, roles[role]), strict=True))
        figures = [f"{float(f'{own:.3g}'):g} ({float(f'{usual:.3g}'):g})" for own, usual in zip(describe(usage), medians, strict=True)]
        rows.append([host, role, f"{100 * held[host].total() / everyone:.0f}", held[host].most_common(1)[0][0], work(usage)[1], *figures])
    heading = [f"Waited for, by {everyone} slow calls", "Role", "Of them, %", "Mostly in", "Unit", "Work (the role's median)", "Processor ms for each"]
    return table([*heading, "Busy, %", "Stolen, %", "Seconds with a stall, %", "Resent a second"], rows)


def report(machines: dict[str, Machine], phase: Phase) -> None:
    roles: dict[str, list[Usage]] = {}
    for machine in sorted(machines.values(), key=lambda machine: (machine.role in ("store", "client"), machine.role)):
        seconds = machine.readings(phase)
        if len(seconds) > (phase.ended - phase.began) / 2:  # Otherwise it had yet to join, or had been retired.
            roles.setdefault(machine.role, []).append(Usage(machine, seconds, machine.mean(phase), machine.rates(phase)))
    print(f"## {phase.name}: {clock(phase.began)} to {clock(phase.ended)}, {phase.ended - phase.began:.0f} s\n")
    calls = total(usage.rates for usage in roles.get("gateway", []))
    print("\n".join(filter(None, [processors(roles), links(roles, phase.name == "load"), stages(calls), waited_for(roles)])))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folders", type=Path, nargs="+")
    parser.add_argument("--phase", action="append", default=[], help="by default, those between the run's marks")
    options = parser.parse_args()
    machines = read_machines(options.folders)
    for phase in read_phases(machines, options.phase):
        report(machines, phase)
    print("† The median machine, the 90th percentile and the last. Where no node runs, computing includes a tunnel that runs outside the kernel.")


if __name__ == "__main__":
    main()

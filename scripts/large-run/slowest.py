#!/usr/bin/env python3
"""Lists the slowest calls of a large run, the node that each waited for, and what that machine was doing then.

    scripts/large-run/slowest.py [--phase NAME=HH:MM:SS-HH:MM:SS]... FOLDER...

It reads every machine's results of `step.sh collect` under the folders. The stage and the node are from the gateways'
logs, which keep about ten reads and ten writes a second. After an election they name the new leader.
"""

import argparse
from collections import Counter
from pathlib import Path

from results import Machine, Phase, SlowCall, clock, read_machines, read_phases, table

# These are machine.py's readings, each with how it is shown.
SYMPTOMS = {"stall": "stall {:.0f} ms", "steal": "stolen {:.1f}", "runqueue": "run queue {:.1f}", "out": "{:.0f} MB/s", "retransmits": "resent {:.0f}"}


def symptoms(machine: Machine | None, call: SlowCall) -> str:
    """Describes the worst of the seconds that a call overlaps."""
    seconds = machine.readings(Phase("", call.began - 1, call.began + call.ms / 1000 + 1)) if machine else []
    worst = {name: max((second.get(name, 0) for second in seconds), default=0) for name in SYMPTOMS}
    return ", ".join(SYMPTOMS[name].format(value) for name, value in worst.items() if value)


def report(machines: dict[str, Machine], phase: Phase, top: int) -> None:
    calls = sorted((call for machine in machines.values() for call in machine.slow if phase.has(call.began)), key=lambda call: call.ms)
    print(f"## {phase.name}: {len(calls)} slow calls were logged\n")
    if not calls:
        return
    counts = Counter((call.stage, call.host) for call in calls).most_common(top)
    print(table(["Calls", "Longest stage", "Waited for"], ([str(count), stage, host] for (stage, host), count in counts)))
    one_a_second = {int(call.began): call for call in calls}
    rows = (
        [clock(c.began), f"{c.ms:.0f}", c.kind, c.gateway, symptoms(machines[c.gateway], c)]
        + [f"{c.stage} {c.stage_ms:.0f}", c.host, symptoms(machines.get(c.host), c)]
        for c in sorted(one_a_second.values(), key=lambda call: -call.ms)[:top]
    )
    print(table(["Began", "ms", "Call", "Gateway", "Its machine", "Longest stage, ms", "Waited for", "Its machine"], rows))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folders", type=Path, nargs="+")
    parser.add_argument("--phase", action="append", default=[], help="by default, those between the run's marks")
    parser.add_argument("--top", type=int, default=15)
    options = parser.parse_args()
    machines = read_machines(options.folders)
    for phase in read_phases(machines, options.phase):
        report(machines, phase, options.top)


if __name__ == "__main__":
    main()

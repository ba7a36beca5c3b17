#!/usr/bin/env python3
"""Finds the highest rate that passes for each of some filters, on one collection.

    scripts/filter-rates.py none=6000 price:0.01=2500 -- tidewater bench --cluster DIR --state FILE

Each filter starts from its guess and moves by a tenth until one rate has passed and
the next has not, or it has had its steps. That takes fewer runs than `bench --search`,
and so grows the collection less. A guess that ends in ! is the only rate tried.
So is a fraction, such as price:0.01=1/2, of the highest rate at which none has passed.
"""
import json
import subprocess
import sys
from fractions import Fraction

FACTOR, STEPS = 1.1, 5


def run(bench, name, rate):
    out = subprocess.run([*bench, "--filter", name, "--rate", str(rate), "--json"], capture_output=True, text=True)
    if not out.stdout:
        sys.exit(out.stderr[-1000:])
    report = json.loads(out.stdout)
    window = report["window"]
    latency, answered = window["latency"], max(window["queries_per_second"], 1)
    missed = "+".join(c["name"] for c in report["conditions"] if c["verdict"] == "MISSED")
    print(
        name, rate, round(window["live_rows"] / 1e6, 1),
        *(round(latency[kind]["p99_ms"]) for kind in ("strong", "bounded", "deletes")),
        round(window["recall"]["mean"], 3), round(1000 * window["cpu_ms_per_query"]),
        *(round(1e6 * window["roles"][role]["cores"] / answered) for role in ("gateway", "query")),
        window["segments_retired"], missed or "pass", sep=",", flush=True,
    )
    return report["passed"]


split = sys.argv.index("--")
print("filter,offered,rows_m,p99_strong,p99_bounded,p99_delete,recall,cpu,cpu_gateway,cpu_query,retired,outcome")
unfiltered = 0
for argument in sys.argv[1:split]:
    name, guess = argument.split("=")
    if "/" in guess:
        if not unfiltered:
            sys.exit(f"{argument} needs an earlier rate at which none passed")
        guess = f"{round(unfiltered * Fraction(guess))}!"
    rate, outcomes = int(guess.rstrip("!")), set()
    for _ in range(1 if guess.endswith("!") else STEPS):
        passed = run(sys.argv[split + 1:], name, rate)
        outcomes.add(passed)
        if passed and name == "none":
            unfiltered = max(unfiltered, rate)
        if len(outcomes) == 2:
            break
        rate = int(round(rate * FACTOR if passed else rate / FACTOR, -1))

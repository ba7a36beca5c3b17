#!/usr/bin/env python3
"""Turns the reports of `tidewater bench --json` into one CSV line each.

    scripts/tidewater-run.sh 8 --sweep 4000,8000 --json | scripts/summarise.py LABEL

Without a label it prints the header. Latencies are in milliseconds, CPU in
microseconds a query, and memory and disk in bytes a live row.
"""
import json
import sys

HEADER = (
    "label,seed,cores,rows_m,seconds,offered,answered,p50,"
    "p99_strong,p99_session,p99_bounded,p99_insert,p99_delete,p99_generator,recall,"
    "cpu,cpu_gateway,cpu_query,cpu_stream,cpu_index,"
    "memory,memory_query,disk,written,segments,retired,missed"
)


def summarise(report):
    window = report["window"]
    latency, roles = window["latency"], window["roles"]
    rate, rows = max(window["queries_per_second"], 1), window["live_rows"]
    calls = [latency[kind] for kind in ("strong", "session", "bounded", "inserts", "deletes")]
    missed = [c["name"] for c in report["conditions"] if c["verdict"] in ("MISSED", "waived")]
    return [
        report["catalogue"]["seed"],
        report["cores_given"],
        round(rows / 1e6, 2),
        round(window["seconds"]),
        round(report["offered_rate"]),
        round(rate),
        round(latency["queries"]["p50_ms"], 1),
        *(round(call["p99_ms"]) for call in [*calls, report["generator_lateness"]]),
        round(window["recall"]["mean"], 3),
        round(1000 * window["cpu_ms_per_query"]),
        *(round(1e6 * roles[role]["cores"] / rate) for role in ("gateway", "query", "stream", "index")),
        round(window["memory_bytes_per_row"]),
        round(roles["query"]["memory_bytes"] / rows),
        round(window["disk_bytes_per_row"]),
        round(report["write_amplification"], 1),
        round(window["segments"]),
        window["segments_retired"],
        "+".join(missed),
    ]


if len(sys.argv) < 2:
    print(HEADER)
else:
    for line in sys.stdin:
        print(sys.argv[1], *summarise(json.loads(line)), sep=",", flush=True)

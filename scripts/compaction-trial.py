#!/usr/bin/env python3
"""Measures how sealing and compaction cope with a load and with a pause of the index nodes (Linux only).

    scripts/compaction-trial.py FOLDER TIDEWATER --rows 4000000 --rate 4000

It loads a local cluster, and counts the regions when the last row has been acknowledged and when the
index reports nothing pending. It then runs the standard workload, with as many deletes as inserts, and
pauses every index node for a while. The load generator gets a quarter of the cores. The result is one line of JSON.
"""
import argparse
import json
import os
import shutil
import signal
import subprocess
import time
import urllib.request
from datetime import datetime
from pathlib import Path
from typing import Any

WARM_UP, BEFORE, INTERVAL = 15, 30, 5
CAUGHT_UP = 5.0  # seconds of unsealed writes
Sample = dict[str, float]


def pinned(cores: list[int], *command: object) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]


def scrape(nodes: list[dict[str, Any]]) -> Sample:
    """Returns the sum of each metric over the meta and index nodes."""
    sample: Sample = {"time": time.time()}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for node in nodes:
        for line in opener.open(node["status_url"].replace("/status", "/metrics"), timeout=20).read().decode().splitlines():
            if line.startswith("tidewater_"):
                name = line.split()[0].split("{")[0].removeprefix("tidewater_")
                sample[name] = sample.get(name, 0) + float(line.split()[-1])
    return sample


def measure_load(bench: list[str], nodes: list[dict[str, Any]], folder: Path, rows: int) -> dict[str, Any]:
    log, began, acknowledged = folder / "load.log", time.time(), None
    with log.open("w") as out, subprocess.Popen([*bench, "--duration", "0", "--skip-compaction"], stdout=out, stderr=out) as load:
        while load.poll() is None:
            time.sleep(0.25)
            if not acknowledged and "settling" in log.read_text().lower():
                acknowledged = scrape(nodes)
    if load.returncode or not acknowledged:
        raise SystemExit(log.read_text())
    settled = scrape(nodes)
    return {
        "load_s": round(acknowledged["time"] - began, 1), "regions_then": acknowledged.get("view_regions", 0),
        "settled_s": round(settled["time"] - began, 1), "regions_settled": settled["view_regions"],
        "load_rewrites": round(settled["index_rewritten_rows_total"] / rows, 2),
    }


def measure_pause(bench: list[str], nodes: list[dict[str, Any]], folder: Path, args: argparse.Namespace) -> dict[str, Any]:
    def signal_index_nodes(which: signal.Signals) -> float:
        for node in nodes:
            if "index" in node["roles"]:
                os.kill(node["pid"], which)
        return time.time()

    log, saved = folder / "run.log", folder / "report.json"
    flags = ["--soak", "--rate", args.rate, "--warm-up", f"{WARM_UP}s", "--duration", f"{BEFORE + args.pause + args.after}s",
             "--interval", f"{INTERVAL}s", "--recall-samples", 100, "--skip-compaction", "--save", saved]
    samples: list[Sample] = []
    began = paused = resumed = 0.0
    with log.open("w") as out, subprocess.Popen([*bench, *map(str, flags)], stdout=out, stderr=out) as run:
        try:
            while run.poll() is None:
                time.sleep(0.5)
                samples.append(scrape([node for node in nodes if "meta" in node["roles"]]))
                if not began and "warming" in log.read_text().lower():
                    began = time.time()
                if began and not paused and time.time() >= began + WARM_UP + BEFORE - INTERVAL:
                    paused = signal_index_nodes(signal.SIGSTOP)
                if paused and not resumed and time.time() >= paused + args.pause:
                    resumed = signal_index_nodes(signal.SIGCONT)
        finally:
            signal_index_nodes(signal.SIGCONT)
    (folder / "samples.json").write_text(json.dumps(samples))
    return summarise(json.loads(saved.read_text()), samples, paused, resumed)


def summarise(report: dict[str, Any], samples: list[Sample], paused: float, resumed: float) -> dict[str, Any]:
    def ended(interval: dict[str, Any]) -> float:
        return datetime.fromisoformat(interval["at"]).timestamp()

    def p99(kind: str, start: float, end: float) -> list[int]:
        return [round(min(i["latency"][kind]["p99_ms"], 99999)) for i in report["series"] if start < ended(i) <= end]

    end = ended(report["series"][-1])
    late = [s["time"] for s in samples if resumed < s["time"] < end and s["view_frontier_age_seconds"] > CAUGHT_UP]
    return {
        "backlog_cleared_s": round(max(late, default=resumed) - resumed, 1),
        "strong_p99_before": p99("strong", 0, paused), "strong_p99_paused": p99("strong", paused, resumed),
        "strong_p99_after": p99("strong", resumed, end),
        "worst_insert_p99": max(p99("inserts", resumed, end)), "worst_delete_p99": max(p99("deletes", resumed, end)),
        "failed": {kind: calls["failed"] for kind, calls in report["window"]["latency"].items() if calls.get("failed")},
        "rewrites": [round(third["rows_rewritten_per_row_inserted"], 2) for third in report["thirds"]],
        "recall": round(report["window"]["recall"]["mean"], 3), "wrong": report["series"][-1]["wrong_answers"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path, help="a new folder, in which the logs are left")
    parser.add_argument("tidewater")
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--rate", type=int, default=2000, help="queries a second, or 0 only to load")
    parser.add_argument("--pause", type=int, default=30, help="seconds for which the index nodes are paused")
    parser.add_argument("--after", type=int, default=60, help="seconds to run afterwards")
    parser.add_argument("--port", type=int, default=19530)
    args = parser.parse_args()

    folder = args.folder.resolve()
    folder.mkdir(parents=True)
    data, cores = folder / "data", sorted(os.sched_getaffinity(0))
    split = max(1, len(cores) // 4)
    up = pinned(cores[split:], args.tidewater, "up", "--dir", data, "--port", args.port, "--meta", 1)
    with (folder / "up.log").open("w") as out, subprocess.Popen(up, stdout=out, stderr=out) as cluster:
        try:
            while not (data / "cluster.json").exists():
                if cluster.poll() is not None:
                    raise SystemExit((folder / "up.log").read_text())
                time.sleep(0.2)
            nodes = [node for node in json.loads((data / "cluster.json").read_text())["nodes"] if {"meta", "index"} & set(node["roles"])]
            bench = pinned(cores[:split], args.tidewater, "bench", "--cluster", data, "--rows", args.rows, "--state", folder / "state")
            result = measure_load(bench, nodes, folder, args.rows)
            if args.rate:
                result |= measure_pause(bench, nodes, folder, args)
            print(json.dumps(result, separators=(",", ":")))
        finally:
            cluster.terminate()
            cluster.wait()
            shutil.rmtree(data)


if __name__ == "__main__":
    main()

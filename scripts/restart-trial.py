#!/usr/bin/env python3
"""Measures the object store's traffic under churn, and how long a query node takes to restart (Linux only).

    scripts/restart-trial.py FOLDER TIDEWATER --rows 10000000 --rate 2000

It starts a local cluster with two query nodes, so each has every row, and loads it unless FOLDER holds it already.
It runs the standard workload, with as many deletes as inserts, and counts the store's bytes for each inserted.
It then kills a query node, and times its restart until it serves every region, with its disk and without.
The result is one line of JSON.
"""
import argparse
import json
import os
import shutil
import signal
import subprocess
import time
import urllib.request
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

Node = dict[str, Any]
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def scrape(nodes: list[Node]) -> dict[str, float]:
    """Returns the sum of each metric over the nodes, by its name alone and by its name with its labels."""
    sums: dict[str, float] = {}
    for node in nodes:
        for line in OPENER.open(node["status_url"].replace("/status", "/metrics"), timeout=20).read().decode().splitlines():
            if line.startswith("tidewater_"):
                series, value = line.removeprefix("tidewater_").rsplit(" ", 1)
                for name in {series, series.split("{")[0]}:
                    sums[name] = sums.get(name, 0) + float(value)
    return sums


def wait_until(done: Callable[[], bool], what: str) -> None:
    deadline = time.time() + 600
    while time.time() < deadline:
        try:
            if done():
                return
        except OSError:  # The node is not listening yet.
            pass
        time.sleep(0.05)
    raise SystemExit(f"gave up waiting until {what}")


def with_role(nodes: list[Node], role: str) -> list[Node]:
    return [node for node in nodes if role in node["roles"]]


def measure_traffic(bench: list[str], nodes: list[Node], log: Path, args: argparse.Namespace) -> dict[str, Any]:
    def sample() -> dict[str, Counter[str]]:
        return {role: Counter(scrape(with_role(nodes, role))) for role in ("stream", "index", "query", "gateway", "meta")}

    flags = ["--soak", "--rate", args.rate, "--warm-up", f"{args.age}s", "--duration", f"{args.seconds + 2}s", "--recall-samples", 0]
    with log.open("w") as out, subprocess.Popen([*bench, *map(str, flags)], stdout=out, stderr=out):
        wait_until(lambda: "warming" in log.read_text().lower(), "the workload starts")
        time.sleep(args.age)
        before = sample()
        time.sleep(args.seconds)
        after = sample()
    rows = 2.4 * args.rate * args.seconds

    def gained(name: str, unit: float) -> dict[str, float]:
        by_role = {role: (after[role][name] - before[role][name]) / unit for role in after}
        return {role: round(value, 2) for role, value in ({"all": sum(by_role.values())} | by_role).items() if value >= 0.005}

    inserted = rows * (4 * args.dim + 8)
    return {
        "written": gained("blob_written_bytes_total", inserted), "read": gained("blob_read_bytes_total", inserted),
        "requests_a_second": gained("blob_requests_total", args.seconds).get("all"),
        "rewrites": gained("index_rewritten_rows_total", rows).get("all"),
        "deltas": after["meta"]["view_deltas"], "checkpoints": after["meta"]["view_checkpoints"],
        "miscounts": after["meta"]["coordinator_miscounts_total"],
    }


def measure_restarts(nodes: list[Node], log: Path, args: argparse.Namespace) -> dict[str, Any]:
    node, meta = with_role(nodes, "query")[0], with_role(nodes, "meta")

    def serves_all() -> bool:
        served, view = Counter(scrape([node])), Counter(scrape(meta))
        return view["view_lone_regions"] == 0 and served['query_regions{collection="bench",state="served"}'] == view["view_regions"] > 0

    seconds: dict[str, Any] = {}
    process, cores = None, ",".join(map(str, sorted(os.sched_getaffinity(0))[-args.cores:]))
    wait_until(serves_all, "the node serves every region")
    try:
        for disk in args.restarts.split(","):
            os.kill(process.pid if process else node["pid"], signal.SIGKILL)
            time.sleep(args.down)
            if disk == "empty":
                shutil.rmtree(node["dir"])
            began = time.time()
            with log.open("a") as out:
                process = subprocess.Popen(["taskset", "-c", cores, *node["argv"]], stdout=out, stderr=out)
            wait_until(serves_all, "the node serves every region again")
            seconds.setdefault(f"{disk}_restart_s", []).append(round(time.time() - began, 1))
            seconds.setdefault("restored_rows", []).append(int(scrape([node]).get("query_restored_rows_total", 0)))
    finally:
        if process:
            process.terminate()
            process.wait()
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path, help="in which the cluster's data and the logs are left")
    parser.add_argument("tidewater")
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--dim", type=int, default=128)
    parser.add_argument("--rate", type=int, default=2000, help="queries a second, or 0 for no workload")
    parser.add_argument("--age", type=int, default=60, help="seconds of the workload before bytes are counted")
    parser.add_argument("--seconds", type=int, default=120, help="for which they are counted")
    parser.add_argument("--restarts", default="warm,empty", help="the disk for each restart, or nothing for none")
    parser.add_argument("--down", type=float, default=8, help="seconds for which the node stays down")
    parser.add_argument("--cores", type=int, default=8, help="that the restarted node may use")
    parser.add_argument("--store", help="the object store, if not a folder in FOLDER")
    parser.add_argument("--port", type=int, default=19530)
    args = parser.parse_args()

    folder = args.folder.resolve()
    data = folder / "data"
    folder.mkdir(parents=True, exist_ok=True)
    (data / "cluster.json").unlink(missing_ok=True)
    up = [args.tidewater, "up", "--dir", str(data), "--port", str(args.port), "--meta", "1", "--query", "2"]
    up += ["--store", args.store] if args.store else []
    bench = [args.tidewater, "bench", "--cluster", str(data), "--state", str(folder / "state"), "--skip-compaction"]
    bench += ["--rows", str(args.rows), "--dim", str(args.dim)]
    with (folder / "up.log").open("w") as out, subprocess.Popen(up, stdout=out, stderr=out) as cluster:
        try:
            wait_until(lambda: (data / "cluster.json").exists() or cluster.poll() is not None, "the cluster is up")
            nodes = json.loads((data / "cluster.json").read_text())["nodes"]
            subprocess.run([*bench, "--duration", "0"], stdout=out, stderr=out, check=True)
            result = measure_traffic(bench, nodes, folder / "run.log", args) if args.rate else {}
            if args.restarts:
                result |= measure_restarts(nodes, folder / "restarts.log", args)
            print(json.dumps(result, separators=(",", ":")))
        finally:
            cluster.terminate()


if __name__ == "__main__":
    main()

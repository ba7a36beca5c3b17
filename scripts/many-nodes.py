#!/usr/bin/env python3
"""Grows a loaded cluster of processes to 1,000 nodes, and reports what each role spends at each size (Linux only).

    unshare --map-root-user --net scripts/many-nodes.py FOLDER TIDEWATER --sizes 30,100,300,1000

It needs a network namespace of its own, since its connections would use up the machine's outgoing ports.
At each size it adds the missing nodes at once, and times how long the regions take to spread. It then runs
`tidewater bench`, which checks every answer: first calmly, while messages, bytes and CPU are counted, and then
through faults. Each size adds a line of JSON to FOLDER/results.jsonl. The exit status is 1 if any answer
was wrong, any row was lost, or too few calls succeeded to tell.
A second run on the same FOLDER reuses its rows.
"""
import argparse
import json
import os
import random
import signal
import socket
import subprocess
import sys
import time
import urllib.request
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

ROLES = ("meta", "stream", "index", "gateway", "query")
PORT, API_PORT = 7530, 19530
# The benchmark's conditions that hold at any speed.
SAFETY = ("promises", "takedowns", "durability", "answers", "freshness")
# What is reported for each role: a name, the counter behind it, and its unit.
RATES = (
    ("cores", "process_cpu_seconds_total", 1),
    ("messages/s", "tidewater_transport_sent_frames_total", 1),
    ("writes/s", "tidewater_transport_writes_total", 1),
    ("kB/s", "tidewater_transport_sent_bytes_total", 1000),
    ("store requests/s", "tidewater_blob_requests_total", 1),
    ("store kB/s", "tidewater_blob_read_bytes_total", 1000),
)
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
Metrics = defaultdict[str, float]


def say(text: str) -> None:
    print(time.strftime("%T"), text, flush=True)


def layout(size: int, gateway_share: float) -> dict[str, int]:
    """Returns how many nodes of each role a cluster of some size has."""
    large = 3 if size < 300 else 6
    counts = {"meta": 3, "stream": large, "index": large * 3 // 2}
    small = size - sum(counts.values())
    gateways = max(7, round(gateway_share * small))  # With fewer than seven, each would follow the logs.
    return counts | {"gateway": gateways, "query": small - gateways}


class Node:
    """One process, on a loopback address of its own."""

    def __init__(self, role: str, index: int, args: argparse.Namespace) -> None:
        self.role, self.name = role, f"{role}-{index + 1}"
        self.host = f"127.{1 + ROLES.index(role)}.{index // 250}.{index % 250 + 1}"
        self.log = args.folder / "logs" / f"{self.name}.log"
        small = role in ("gateway", "query")
        flags = {
            "name": self.name, "roles": role, "addr": f"{self.host}:{PORT}", "api": f"{self.host}:{API_PORT}",
            "dir": args.folder / "nodes" / self.name, "store": args.folder / "store", "cores": 1 if small else 4,
            "meta": ",".join(f"127.1.0.{i}:{PORT}" for i in (1, 2, 3)),
        }
        # The other roles would have machines of their own, and must not queue behind hundreds of processes.
        self.argv = ["nice", "-n", "5" if small else "0", args.tidewater, "node", *(f"--{name}={value}" for name, value in flags.items())]
        # Seals and regions shrink with the rate, so that views and compactions are as frequent as at 25,000 queries a second.
        self.env = {"TIDEWATER_SEAL": f"{4 * args.rate},2s", "TIDEWATER_EXIT_ON_PANIC": "1"} | os.environ
        if role == "gateway":
            self.env["GOGC"] = "20"  # Each would otherwise let 150 MB of garbage gather.
        self.start()

    def start(self) -> None:
        with self.log.open("a") as log:
            self.process = subprocess.Popen(self.argv, stdout=log, stderr=log, env=self.env)

    def get(self, path: str) -> str:
        with OPENER.open(f"http://{self.host}:{PORT + 1}{path}", timeout=60) as reply:
            return str(reply.read().decode())

    def status(self) -> dict[str, Any]:
        if self.process.poll() is not None:
            raise SystemExit(f"{self.name} has exited; see {self.log}")
        try:
            return dict(json.loads(self.get("/status")))
        except OSError:  # It is not listening yet.
            return {}

    def metrics(self) -> Metrics:
        """Returns the sum of each metric over its labels, and the time of the reading."""
        sums: Metrics = defaultdict(float)
        for line in self.get("/metrics").splitlines():
            if line.startswith(("tidewater_", "process_")) and "_bucket{" not in line:
                series, value = line.rsplit(" ", 1)
                sums[series.split("{")[0]] += float(value)
        sums["time"] = time.monotonic()
        sums["memory"] = kilobytes(f"/proc/{self.process.pid}/status", "RssAnon") / 1000
        return sums


def kilobytes(path: str, field: str) -> int:
    return int(Path(path).read_text().split(field + ":")[1].split()[0])


class Cluster:
    def __init__(self, args: argparse.Namespace) -> None:
        self.args = args
        self.nodes: list[Node] = []

    def with_role(self, role: str) -> list[Node]:
        return [node for node in self.nodes if node.role == role]

    def sleep(self, seconds: float) -> None:
        """Waits, but ends the run if the machine is short of memory."""
        end = time.monotonic() + seconds
        while (left := end - time.monotonic()) > 0:
            if kilobytes("/proc/meminfo", "MemAvailable") < self.args.spare_gb * 1e6:
                raise SystemExit(f"less than {self.args.spare_gb} GB of memory is free")
            time.sleep(min(left, 0.5))

    def wait_until(self, done: Callable[[], Any], what: str) -> None:
        deadline = time.monotonic() + 600
        while not done():
            if time.monotonic() > deadline:
                raise SystemExit(f"gave up waiting until {what}")
            self.sleep(0.5)

    def grow(self, counts: dict[str, int]) -> None:
        for role, count in counts.items():
            for index in range(len(self.with_role(role)), count):
                self.nodes.append(Node(role, index, self.args))
        waiting = list(self.nodes)

        def all_ready() -> bool:
            while waiting and waiting[-1].status().get("ready"):
                waiting.pop()
            return not waiting

        self.wait_until(all_ready, "every node is ready")

    def settled(self) -> bool:
        brief = [self.args.tidewater, "status", "--brief", "--node", f"http://{self.nodes[0].host}:{PORT + 1}"]
        with (self.args.folder / "growth.log").open("a") as log:
            print(time.strftime("%T"), end=" ", file=log, flush=True)
            return subprocess.run(brief, stdout=log, stderr=subprocess.DEVNULL, check=False).returncode == 0

    def bench(self, *flags: object) -> list[str]:
        args = self.args
        gateways = ",".join(f"{node.host}:{API_PORT}" for node in self.with_role("gateway"))
        common = ["--address", gateways, "--state", args.folder / "state", "--rows", args.rows, "--dim", args.dim, "--shards", 3]
        return [args.tidewater, "bench", "--skip-compaction", *map(str, [*common, *flags])]

    def read_metrics(self) -> list[Metrics]:
        with ThreadPoolExecutor(4) as pool:
            return list(pool.map(Node.metrics, self.nodes))

    def stop(self) -> None:
        for node in self.nodes:
            node.process.kill()
        for node in self.nodes:
            node.process.wait()


def usage(nodes: list[Node], before: list[Metrics], after: list[Metrics]) -> dict[str, Any]:
    """Returns the mean and the highest of each figure among the nodes of each role, and some rates of the whole cluster."""

    def rates(counter: str, role: str | None = None) -> list[float]:
        readings = zip(nodes, before, after, strict=True)
        return [(b[counter] - a[counter]) / (b["time"] - a["time"]) for node, a, b in readings if role in (None, node.role)]

    roles = {}
    for role in ROLES:
        figures = {name: [rate / unit for rate in rates(counter, role)] for name, counter, unit in RATES}
        figures["MB"] = [reading["memory"] for node, reading in zip(nodes, after, strict=True) if node.role == role]
        roles[role] = {name: [round(sum(each) / len(each), 4), round(max(each), 4)] for name, each in figures.items()}
    return {
        "roles": roles, "regions": max(reading["tidewater_view_regions"] for reading in after),
        "views/s": round(max(rates("tidewater_view_number")), 2),
        "read calls/s": round(sum(rates("tidewater_read_calls_total"))), "hedges/s": round(sum(rates("tidewater_read_hedges_total"))),
    }


def play_faults(cluster: Cluster, seconds: float, chance: random.Random) -> None:
    """Kills and restarts, or pauses and resumes, one node after another."""

    def first(role: str, duty: str) -> Node:
        nodes = cluster.with_role(role)
        return next((node for node in nodes if node.status().get(duty)), nodes[0])

    def some(role: str) -> Node:
        return chance.choice(cluster.with_role(role))

    faults: list[tuple[str, Callable[[], Node]]] = [
        ("kill", lambda: some("query")), ("pause", lambda: some("query")), ("kill", lambda: some("gateway")),
        ("pause", lambda: some("index")), ("kill", lambda: first("stream", "leader_of")), ("kill", lambda: some("index")),
        ("kill", lambda: first("meta", "coordinator")), ("pause", lambda: first("stream", "read_replica")),
    ]
    for action, choose in faults:
        node = choose()
        say(f"{action} {node.name}")
        node.process.send_signal(signal.SIGKILL if action == "kill" else signal.SIGSTOP)
        cluster.sleep(0.7 * seconds / len(faults))
        if action == "kill":
            node.process.wait()
            node.start()
        else:
            node.process.send_signal(signal.SIGCONT)
        cluster.sleep(0.3 * seconds / len(faults))


def run_bench(cluster: Cluster, name: str, seconds: int, meanwhile: Callable[[], None], *flags: object) -> dict[str, Any]:
    """Runs the benchmark, calls meanwhile as its window begins, and returns its report."""
    args = cluster.args
    log, report = (args.folder / f"{name}-{len(cluster.nodes)}.{suffix}" for suffix in ("log", "json"))
    report.unlink(missing_ok=True)
    command = cluster.bench("--rate", args.rate, "--warm-up", f"{args.warm_up}s", "--duration", f"{seconds}s", "--save", report, *flags)
    command += ["--search-param", f"recall={args.recall}"]
    with log.open("w") as out, subprocess.Popen(command, stdout=out, stderr=out) as bench:
        try:
            cluster.wait_until(lambda: "warming" in log.read_text().lower() or bench.poll() is not None, "the load starts")
            cluster.sleep(args.warm_up)
            meanwhile()
            cluster.wait_until(lambda: bench.poll() is not None, "the benchmark ends")
        finally:
            bench.kill()
    if not report.exists():
        raise SystemExit(f"the benchmark gave no report; see {log}")
    return dict(json.loads(report.read_text()))


def measure(cluster: Cluster) -> dict[str, Any]:
    args = cluster.args
    result: dict[str, Any] = {}

    def count() -> None:
        began, before = time.monotonic(), cluster.read_metrics()
        cluster.sleep(args.calm - 2 * (time.monotonic() - began) - 1)
        result.update(usage(cluster.nodes, before, cluster.read_metrics()))

    # New gateways search many more cells until they have sampled their recall.
    reports = {"ramp": run_bench(cluster, "ramp", args.ramp, lambda: None, "--rate", args.rate / 5, "--recall-samples", 0)}
    reports["calm"] = run_bench(cluster, "calm", args.calm, count, "--recall-samples", 0)
    if args.faults:
        flags = ("--failover", "--audit", 5000, "--recall-samples", 300)
        reports["faults"] = run_bench(cluster, "faults", args.faults, lambda: play_faults(cluster, args.faults, random.Random(args.seed)), *flags)
        result["recall"] = round(reports["faults"]["window"]["recall"]["mean"], 3)
    result["latency"] = {name: report["window"]["latency"] for name, report in reports.items()}
    conditions = [condition for report in reports.values() for condition in report["conditions"]]
    result["broken"] = [c for c in conditions if c["name"] in SAFETY and c["verdict"] == "MISSED"]
    result["unchecked"] = [name for name in SAFETY if all(c["verdict"] == "unknown" for c in conditions if c["name"] == name)]
    return result


def show(result: dict[str, Any]) -> None:
    print(", ".join(f"{name} {value}" for name, value in result.items() if name not in ("roles", "latency")))
    print(f"{'mean, highest':14}" + "".join(f"{name:>18}" for name in result["roles"]["meta"]))
    for role, figures in result["roles"].items():
        print(f"{role:14}" + "".join(f"{f'{mean:.4g}, {highest:.4g}':>18}" for mean, highest in figures.values()))
    for window, calls in result["latency"].items():
        figures = (f"{kind} {c['p50_ms']:.0f}, {c['p99_ms']:.0f}, {c['failed']}" for kind, c in calls.items() if c["count"])
        print(f"{window} (median ms, p99 ms, failed):", "; ".join(figures), flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=lambda text: Path(text).resolve(), help="in which the data, the logs and the results are left")
    parser.add_argument("tidewater")
    parser.add_argument("--sizes", default="30,100,300,1000", help="numbers of nodes, rising from at least 20")
    parser.add_argument("--gateway-share", type=float, default=0.03, help="of the nodes that are gateways or query nodes")
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--dim", type=int, default=128)
    parser.add_argument("--rate", type=int, default=500, help="queries a second")
    parser.add_argument("--recall", type=float, default=0.6, help="to ask for; at 0.95 a search of such small regions visits twice the usual nodes")
    parser.add_argument("--ramp", type=int, default=25, help="seconds at a fifth of the rate, after each growth")
    parser.add_argument("--warm-up", type=int, default=5, help="seconds of load before each window")
    parser.add_argument("--calm", type=int, default=25, help="seconds of load without faults")
    parser.add_argument("--faults", type=int, default=40, help="seconds of load with faults, or 0 for none")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="chooses the nodes that fail")
    parser.add_argument("--spare-gb", type=float, default=4, help="stop if the machine has less memory free than this")
    args = parser.parse_args()
    if len(socket.if_nameindex()) > 1 and Path("/proc/net/route").read_text().count("\n") > 1:
        parser.error("run this in a network namespace of its own: unshare --map-root-user --net")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    (args.folder / "logs").mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))

    cluster, broken = Cluster(args), False
    try:
        for size in map(int, args.sizes.split(",")):
            say(f"growing to {size} nodes")
            began, first = time.monotonic(), not cluster.nodes
            counts = layout(size, args.gateway_share)
            cluster.grow(counts)
            result: dict[str, Any] = {"nodes": counts, "seed": args.seed, "ready after s": round(time.monotonic() - began)}
            if first:
                subprocess.run(cluster.bench("--duration", 0), check=True)
            cluster.wait_until(cluster.settled, "the regions have spread")
            result["spread after s"] = round(time.monotonic() - began)
            say("measuring")
            result |= measure(cluster)
            show(result)
            with (args.folder / "results.jsonl").open("a") as results:
                print(json.dumps(result), file=results)
            broken = broken or bool(result["broken"] or args.faults and result["unchecked"])
    finally:
        cluster.stop()
    return int(broken)


if __name__ == "__main__":
    sys.exit(main())

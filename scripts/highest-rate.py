#!/usr/bin/env python3
"""Finds the highest rate that a build passes on one machine, in a steady state (Linux only).

    scripts/highest-rate.py age  FOLDER SERVER BENCH --seed 7 --load 6000000 --rows 9000000 --rate 8000
    scripts/highest-rate.py find FOLDER SERVER BENCH --rate 5000 --most-rows 11500000

SERVER and BENCH are builds of tidewater. The first is measured, on the last six cores that this
script may use, and the second generates the load on the others. Unknown flags go to `bench`.

`age` loads a collection and grows it by the standard workload, so that compaction reaches its
long-run rate, and keeps the stopped cluster in FOLDER. `find` starts a copy of that cluster, and
runs windows at rates that are multiples of 5% apart, until one has passed and the next above it has
missed. A later `find` starts from the last one's result. Call it for each build in turn to compare
them. It prints a line for each window, and appends the whole report to FOLDER/reports.json.
"""
import argparse
import contextlib
import json
import math
import os
import shutil
import signal
import subprocess
import threading
import time
import urllib.request
from datetime import datetime
from pathlib import Path

STEP = 1.05
INSERTED_PER_QUERY = 2.4
# A tenth of the inserted rows replace others, and 0.6 rows are deleted.
GROWTH_PER_QUERY = 1.56

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False)
parser.add_argument("action", choices=["age", "find"])
parser.add_argument("folder", type=Path)
parser.add_argument("server")
parser.add_argument("bench")
parser.add_argument("--rate", type=int, required=True, help="queries a second while ageing, or the first to try")
parser.add_argument("--cores", type=int, default=6)
parser.add_argument("--port", type=int, default=9530)
parser.add_argument("--load", type=int, help="age: rows to load")
parser.add_argument("--rows", type=int, help="age: rows to grow to")
parser.add_argument("--most-rows", type=int, default=0, help="find: start from a new copy once there are more rows")
parser.add_argument("--windows", type=int, default=5, help="find: the most windows to run")
parser.add_argument("--window", type=int, default=60, help="find: seconds in a window")
parser.add_argument("--warm", type=int, default=45, help="find: seconds of load before a copy's first window")
# --profiles shows what limits the rate on each node; neither its gain nor its overhead was measured. It is off because
# it profiles the very windows that are judged. Give it to learn why a rate misses. journal/performance/one-machine.md quotes such
# profiles, without naming the flag.
parser.add_argument("--profiles", type=Path, help="find: a folder for CPU profiles of every node in each window")
args, bench_flags = parser.parse_known_args()

allowed = [str(core) for core in sorted(os.sched_getaffinity(0))]
on_server_cores = ["taskset", "-c", ",".join(allowed[-args.cores :])]
on_other_cores = ["taskset", "-c", ",".join(allowed[: -args.cores])]
folder = args.folder.resolve()
aged, work = folder / "aged", folder / "work"
data = work / "data"


def start_bench(flags, target=f"--cluster={data}"):
    command = [args.bench, "bench", target, f"--state={work}/state", "--json", *bench_flags, *flags.split()]
    with open(folder / "bench.log", "a") as log:
        return subprocess.Popen(on_other_cores + command, stdout=subprocess.PIPE, stderr=log)


def bench(flags):
    """Runs the benchmark, and returns its report if it made one."""
    output, _ = start_bench(flags).communicate()
    return json.loads(output) if output.strip() else None


def unmeasured(rate, seconds):
    return f"--max-wait=100ms --rate={rate} --warm-up=0s --duration={seconds}s --recall-samples=0"


@contextlib.contextmanager
def cluster():
    with open(folder / "up.log", "a") as log:
        up = subprocess.Popen([*on_server_cores, args.server, "up", f"--dir={data}", f"--port={args.port}"], stdout=log, stderr=log)
    try:
        while not (data / "cluster.json").exists():
            if up.poll() is not None:
                raise SystemExit(f"the cluster did not start; see {folder}/up.log")
            time.sleep(0.2)
        yield
    finally:
        up.terminate()
        up.wait()


@contextlib.contextmanager
def copy_of_aged_cluster():
    def link_or_copy(source, destination):
        is_object = aged / "data/store" in Path(source).parents
        on_same_disk = os.stat(source).st_dev == folder.stat().st_dev
        (os.link if is_object and on_same_disk else shutil.copy2)(source, destination)

    shutil.rmtree(work, ignore_errors=True)
    shutil.copytree(aged, work, copy_function=link_or_copy)
    os.sync()
    # A cluster that has had no writes for six seconds compacts ahead of need, which would
    # flatter the windows. So a few writes are sent while the query nodes load their regions.
    writer = start_bench(unmeasured(20, 300) + " --interval=1s", target=f"--address=127.0.0.1:{args.port}")
    try:
        with cluster():
            time.sleep(5)
            writer.send_signal(signal.SIGINT)
            writer.communicate()
            yield
    finally:
        # If the cluster did not start, the writer would go on to write to the next one on this port.
        writer.kill()
    shutil.rmtree(work)


def age():
    shutil.rmtree(folder, ignore_errors=True)
    work.mkdir(parents=True)
    with cluster():
        bench(f"--rows={args.load} --skip-compaction --max-wait=60s --duration=0")
        report = bench(unmeasured(args.rate, round((args.rows - args.load) / GROWTH_PER_QUERY / args.rate)))
    # Query nodes fetch their files again from the object store.
    for node in (data / "nodes").glob("query*"):
        shutil.rmtree(node)
    (data / "cluster.json").unlink(missing_ok=True)
    work.rename(aged)
    replaced = [third["segments_retired"] for third in report["thirds"]]
    print(f"seed {report['catalogue']['seed']}, {report['series'][-1]['live_rows']} rows, segments replaced by thirds {replaced}")


def watch_base_files(files, done):
    """Notes the time and size of each base file. Old builds have no metric of rows rewritten."""
    while not done.wait(2):
        for parent, _, names in os.walk(data / "store"):
            for name in names:
                if name.endswith(".base"):
                    with contextlib.suppress(FileNotFoundError):
                        stat = os.stat(f"{parent}/{name}")
                        files[parent, name] = (stat.st_mtime, stat.st_size)


def start_profiles(rate, delay):
    args.profiles.mkdir(parents=True, exist_ok=True)
    for node in json.loads((data / "cluster.json").read_text())["nodes"]:
        for path, suffix in ((f"debug/pprof/profile?seconds={args.window // 2}", "pprof"), ("metrics", "metrics")):
            url = node["status_url"].removesuffix("status") + path
            threading.Timer(delay, urllib.request.urlretrieve, [url, args.profiles / f"{rate}-{node['name']}.{suffix}"]).start()


def measure(rate, warm_up):
    files, done = {}, threading.Event()
    threading.Thread(target=watch_base_files, args=(files, done), daemon=True).start()
    if args.profiles:
        start_profiles(rate, warm_up + args.window // 3)
    report = bench(f"--max-wait=100ms --rate={rate} --warm-up={warm_up}s --duration={args.window}s")
    done.set()
    if report is None:
        raise SystemExit(f"the benchmark failed; see {folder}/bench.log")
    window = report["window"]
    end = datetime.fromisoformat(report["series"][-1]["at"]).timestamp()
    written = sum(size for at, size in list(files.values()) if end - window["seconds"] < at <= end)
    inserted = rate * INSERTED_PER_QUERY * window["seconds"] * (8 + 4 * report["catalogue"]["dim"])
    report["base_bytes_per_byte_inserted"] = written / inserted
    with open(folder / "reports.json", "a") as reports:
        print(json.dumps(report), file=reports)
    print(describe(report), flush=True)
    return report


def failed_calls(report):
    return sum(report["window"]["latency"][kind]["failed"] for kind in ("queries", "inserts", "deletes"))


def describe(report):
    window = report["window"]
    p99 = "/".join(f"{window['latency'][kind]['p99_ms']:.0f}" for kind in ("strong", "session", "bounded", "inserts", "deletes"))
    roles = "/".join(f"{window['roles'][role]['cores']:.2f}" for role in ("gateway", "query", "stream", "index"))
    unmet = [f"{c['name']} {c['verdict']}" for c in report["conditions"] if c["verdict"] in ("MISSED", "waived")]
    return (
        f"{report['offered_rate']:.0f} {'pass' if report['passed'] else 'MISS'}: {window['live_rows'] / 1e6:.2f}M rows, p99 {p99} ms, "
        f"{failed_calls(report)} failed, recall {window['recall']['mean']:.4f}, {window['cpu_ms_per_query']:.3f} ms a query, "
        f"cores {window['cores_busy']:.2f} ({roles}), replaced {window['segments_retired']} of {window['segments']:.0f}, "
        f"rewritten {report['base_bytes_per_byte_inserted']:.2f} (metric {window['rows_rewritten_per_row_inserted']:.2f}), "
        f"memory {window['memory_bytes_per_row']:.0f}, disk {window['disk_bytes_per_row']:.0f}, "
        f"generator {report['generator_lateness']['p99_ms']:.0f} ms late {unmet or ''}"
    )


def next_level(results, level, report):
    """Returns the next power of STEP to try, or None if the highest that passes is known."""
    passed = max((tried for tried, ok in results.items() if ok), default=None)
    missed = min((tried for tried, ok in results.items() if not ok), default=None)
    if passed is None:
        return level - (3 if failed_calls(report) else len(results))
    if missed is None:
        # While cores are idle, skip to the rate that would keep about 85% of them busy.
        idle_steps = round(math.log(0.85 * args.cores / report["window"]["cores_busy"], STEP))
        return level + min(max(1, idle_steps), 6)
    return (passed + missed) // 2 if missed - passed > 1 else None


def find():
    def rate_at(level):
        return int(round(args.rate * STEP**level, -1))

    saved, results = folder / f"level-{args.rate}", {}
    level = int(saved.read_text()) if saved.exists() else 0
    while level is not None and len(results) < args.windows:
        with copy_of_aged_cluster():
            # The gateways first learn how many cells to probe, which a full load would hinder.
            bench(unmeasured(rate_at(level) // 2, args.warm // 3))
            warm_up = args.warm - args.warm // 3
            while level is not None and len(results) < args.windows:
                report = measure(rate_at(level), warm_up)
                results[level] = report["passed"]
                level, warm_up = next_level(results, level, report), 5
                if failed_calls(report) or report["series"][-1]["live_rows"] > args.most_rows:
                    break
    highest = max((tried for tried, ok in results.items() if ok), default=None)
    saved.write_text(str(level if highest is None else highest))
    print("no rate passed" if highest is None else f"highest passing rate {rate_at(highest)}", flush=True)


if args.action == "age":
    age()
else:
    find()

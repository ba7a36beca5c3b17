#!/usr/bin/env python3
"""Measures what loading rows costs a local cluster (Linux only).

    scripts/load-and-backfill.py load     FOLDER TIDEWATER ROWS
    scripts/load-and-backfill.py backfill FOLDER TIDEWATER ROWS RATE

`load` prints the peaks of the nodes' resident memory and of the disk blocks in FOLDER, sampled
twice a second from the start of a load until 15 s after its last compaction.

`backfill` loads ROWS, and runs the standard workload at RATE for a minute. It then runs it again
while a second client adds ROWS more as fast as it is allowed, and for 30 s afterwards. The cluster
has the last six cores. The benchmark does not know the second client's rows, so in that window it
cannot judge recall, and reports those rows as unknown IDs.
"""
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

action, folder, tidewater, rows = sys.argv[1], Path(sys.argv[2]).resolve(), sys.argv[3], int(sys.argv[4])
data = folder / "data"
allowed = [str(core) for core in sorted(os.sched_getaffinity(0))]
server_cores, bench_cores = (allowed, allowed) if action == "load" else (allowed[-6:], allowed[:-6])


def start(cores, *arguments, **options):
    return subprocess.Popen(["taskset", "-c", ",".join(cores), tidewater, *arguments], **options)


def bench(flags, state="state", **options):
    return start(bench_cores, "bench", f"--cluster={data}", f"--state={folder / state}", "--skip-compaction", *flags.split(), **options)


def disk_bytes():
    total = 0
    for parent, _, names in os.walk(data):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                total += 512 * os.stat(f"{parent}/{name}").st_blocks
    return total


def memory_bytes(nodes):
    return os.sysconf("SC_PAGE_SIZE") * sum(int(Path(f"/proc/{node['pid']}/statm").read_text().split()[1]) for node in nodes)


def load():
    nodes = json.loads((data / "cluster.json").read_text())["nodes"]
    loader, samples = bench(f"--rows={rows} --duration=0"), []
    began = last_busy = time.time()
    while time.time() < last_busy + 15:
        samples.append((memory_bytes(nodes) / 1e9, disk_bytes() / 1e9))
        time.sleep(0.5)
        if loader.poll() is None:
            last_busy = time.time()
    if loader.returncode != 0:
        raise SystemExit("the load failed")
    memory, disk = zip(*samples)
    print(f"done in {last_busy - began:.0f} s; peak memory {max(memory):.2f} GB, then {memory[-1]:.2f}; peak disk {max(disk):.2f} GB, then {disk[-1]:.2f}")


def backfill():
    workload = f"--rate={sys.argv[5]} --max-wait=1s"
    bench(f"--rows={rows} --duration=0").wait()
    bench(f"{workload} --warm-up=20s --duration=60s").wait()

    # The second client resumes a load of the same data, at keys that the workload will not reach.
    state = json.loads((folder / "state").read_text())
    state["Catalogue"]["rows"], state["Loaded"], state["Settled"] = 5 * rows, 4 * rows, False
    (folder / "second").write_text(json.dumps(state))

    searches = bench(f"{workload} --warm-up=5s --duration=20m --recall-samples=0 --waive=promises")
    time.sleep(8)
    began, loader = time.time(), bench("--max-wait=1s --duration=0", state="second")
    if loader.wait() != 0:
        print("the backfill failed")
    print(f"the backfill took {time.time() - began:.0f} s", flush=True)
    time.sleep(30)
    searches.send_signal(signal.SIGINT)
    searches.wait()


folder.mkdir(parents=True)
up = start(server_cores, "up", f"--dir={data}", "--port=" + os.environ.get("PORT", "9530"), stdout=subprocess.DEVNULL)
try:
    while not (data / "cluster.json").exists():
        if up.poll() is not None:
            raise SystemExit("the cluster did not start")
        time.sleep(0.2)
    {"load": load, "backfill": backfill}[action]()
finally:
    up.terminate()
    up.wait()
    shutil.rmtree(folder)

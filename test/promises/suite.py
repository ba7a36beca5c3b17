"""Runs profiles side by side, each on cores of its own, and prints one line for each run."""
import json, os, random, shutil, subprocess, sys, tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Condition

from record import PROFILES

# These profiles judge latency or have five times the load. They get four cores. The others get three, since with TLS two are often too slow to be timed.
DEMANDING = {"timing", "zones", "slow", "slow-bulk", "busy", "callers", "loads"}
# These have a fault that lasts for minutes, so they start first.
LONG = {"long-outage", "long-no-meta", "clocks", "erasure", "loads", "programs"}


def summarize(record, status):
    if not (record / "verdict.json").exists():
        return f"DID NOT FINISH (exit status {status})"
    verdict = json.loads((record / "verdict.json").read_text())
    broken = ", ".join(f"{promise} ({len(cases)} times)" for promise, cases in sorted(verdict["broken"].items()))
    return f"{sum(verdict['outcomes'].values())} calls, {verdict['faults']} faults, " + (f"BROKEN {broken}" if broken else "held")


def main(profiles, seed, seconds):
    """Returns whether every run finished and kept every promise. Seed 0 gives each run a fresh seed."""
    if unknown := set(profiles) - set(PROFILES):
        sys.exit(f"unknown profiles: {' '.join(sorted(unknown))}\nprofiles: {' '.join(PROFILES)}")
    records = Path(tempfile.mkdtemp(prefix="promises-", dir=os.environ.get("RECORDS")))
    free, changed = sorted(os.sched_getaffinity(0)), Condition()
    total = len(free)

    def run(profile):
        run_seed, wanted = seed or random.randrange(1, 1_000_000), min(total, 4 if profile in DEMANDING else 3)
        record, log = records / f"{profile}-{run_seed}", records / f"{profile}-{run_seed}.log"
        with changed:
            changed.wait_for(lambda: len(free) >= wanted)
            cores = [free.pop() for _ in range(wanted)]
        try:
            with open(log, "w") as output:
                status = subprocess.call(["taskset", "-c", ",".join(map(str, cores)), Path(__file__).with_name("run"), str(run_seed), profile, str(seconds)],
                                         env={**os.environ, "RECORDS": str(records)}, stdout=output, stderr=output)
        finally:
            with changed:
                free.extend(cores)
                changed.notify_all()
        print(f"{profile}, seed {run_seed}: {summarize(record, status)}" + (f"; see {log}" if status else ""), flush=True)
        if status == 0:
            for file in record.iterdir():
                if file.name not in ("config.json", "verdict.json"):
                    shutil.rmtree(file) if file.is_dir() else file.unlink()
            log.unlink()
        return status == 0

    # Clusters that share a network could choose the same ports, so without namespaces they take turns.
    isolated = subprocess.run("unshare -Urn nft add table inet t", shell=True, capture_output=True).returncode == 0
    with ThreadPoolExecutor(max(1, total // 3) if isolated else 1) as pool:
        passed = list(pool.map(run, sorted(profiles or PROFILES, key=lambda profile: profile not in LONG)))
    print(f"{sum(passed)} of {len(passed)} runs kept every promise. To record the results in the journal: test/promises/run results {records}")
    return all(passed)

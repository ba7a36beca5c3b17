"""The committed facts about jobs: how long each takes, and which may share cores."""
import json
import statistics
from collections import defaultdict
from pathlib import Path

from job import Job, Result

HERE = Path(__file__).resolve().parent
DURATIONS = HERE / "durations.tsv"


def read_durations() -> dict[str, tuple[float, float]]:
    rows = (line.split("\t") for line in DURATIONS.read_text().splitlines() if not line.startswith("#"))
    return {name: (float(seconds), float(cpu)) for seconds, cpu, name in rows}


def read_sharing() -> list[tuple[str, bool]]:
    """Each prefix of names with whether those jobs share, the longest prefix last."""
    rows = (line.split(maxsplit=1) for line in (HERE / "sharing.txt").read_text().splitlines() if line and not line.startswith("#"))
    return sorted(((prefix, {"share": True, "own": False}[word]) for word, prefix in rows), key=lambda rule: len(rule[0]))


def annotate(jobs: list[Job]) -> None:
    durations, sharing = read_durations(), read_sharing()
    for job in jobs:
        job.seconds, job.cpu = durations.get(job.id, (job.seconds, job.cpu))
        for prefix, shares in sharing:
            if job.name.startswith(prefix):
                job.shares = shares


def result_line(result: Result, origin: float) -> str:
    return json.dumps({"id": result.job.id, "outcome": result.outcome, "start": round(result.began - origin, 1), "seconds": round(result.seconds, 1),
                       "cpu": round(result.cpu, 1), "cores": result.cores, "shares": result.job.shares})


def record(files: list[Path], existing: set[str]) -> None:
    """Rewrites the durations of the jobs that did not fail in some runs, and forgets jobs that no longer exist."""
    runs = defaultdict(list)
    for file in files:
        for result in map(json.loads, file.read_text().splitlines()):
            if result["outcome"] != "failed":
                runs[result["id"]].append(result)
    durations = read_durations()
    for name, results in runs.items():
        durations[name] = statistics.median(r["seconds"] for r in results), statistics.median(r["cpu"] for r in results)
    lines = [f"{seconds:.1f}\t{cpu:.1f}\t{name}\n" for name, (seconds, cpu) in sorted(durations.items()) if name in existing]
    DURATIONS.write_text("# Seconds, processor seconds and job. `make durations` writes this file.\n" + "".join(lines))


def failures(file: Path) -> set[str]:
    return {result["id"] for result in map(json.loads, file.read_text().splitlines()) if result["outcome"] == "failed"}

"""The stages: all that CI runs."""
import os
import subprocess

import cases
import gotests
from job import ROOT, Disk, Job
from runner import memory_folder, usable_cores

STAGES = ("lint", "test", "race", "faults", "fuzz", "promises", "regression")
# `make check` runs these in place of lint and test.
INNER_LOOP = ("vet", "short")
# These only compile and analyse, so they run beside the builds.
STATIC = ("lint", "vet")
PROGRAM = str(ROOT / "bin/tidewater")
# The targets of the Makefile that each stage needs.
NEEDS = {"test": "tools", "race": "tools", "promises": "promises-tools", "regression": "regression-tools"}


def commit_seed() -> int:
    """A seed that is new with each change, and can still be repeated."""
    commit = subprocess.run(["git", "rev-parse", "--short=7", "HEAD"], cwd=ROOT, capture_output=True, text=True, check=False).stdout
    return int(commit or "6", 16) + 1


def jobs(stage: str, go: gotests.GoTests, patterns: list[str], words: list[str]) -> list[Job]:
    binary = ["-binary", os.environ["TIDEWATER"]]
    if stage in STATIC:
        return [Job(stage, "all", ["make", stage], timeout=3600)]
    if stage == "short":  # The go command runs these itself, for its cache skips the packages that no change touches.
        return [Job(stage, "all", ["make", stage], cores=max(4, len(usable_cores()) // 2), shares=False, disk=Disk.USED)]
    if stage in ("test", "race"):
        return [job for package in gotests.packages(patterns) for job in go.jobs(stage, package, words)]
    if stage == "faults":  # It times one cluster after another, so it gets the disk to itself, and twice the cores that one needs.
        cores = 8 if memory_folder() else len(usable_cores())  # Neighbours with no folder in memory would use that disk.
        return [Job(stage, "quick", [*go.command("test/faults"), "-test.timeout=120m", "-suite", "quick", *binary], ROOT / "test/faults",
                    cores=cores, shares=False, disk=Disk.TIMED, timeout=7260)]
    if stage == "fuzz":
        return [Job(stage, name, [*go.command("test/fuzz"), "-test.v", "-duration", "1m", "-seed", str(seed), *binary], ROOT / "test/fuzz",
                    cores=6, shares=False, disk=Disk.TIMED) for name, seed in (("fixed-seed", 6), ("commit-seed", commit_seed()))]
    if stage == "promises":
        return [Job(stage, profile, ["test/promises/run", "suite", "11", "45", profile], env={"WEED": str(ROOT / ".tools/weed")},
                    cores=2, shares=False, disk=Disk.TIMED) for profile in ("definitions", "stateless-definitions")]
    return cases.jobs()


def builds(chosen: list[Job], go: gotests.GoTests) -> list[Job]:
    """What must be built before those jobs start."""
    stages = {job.stage for job in chosen} - set(STATIC)
    targets = sorted({NEEDS[stage] for stage in stages & NEEDS.keys()})
    if stages and os.environ["TIDEWATER"] == PROGRAM:
        targets.insert(0, "build")
    make = [Job("build", "tools", ["make", f"-j{len(usable_cores())}", "--keep-going", *targets], timeout=3600)] if targets else []
    return make + go.builds(chosen)

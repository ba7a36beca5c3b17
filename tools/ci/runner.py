"""Runs jobs as processes, and keeps what a failure leaves."""
import contextlib
import os
import shlex
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

import disk
from job import Disk, Job, Result
from placement import Placement
from pressure import Pressure
from stalls import Stalls

CAN_PIN = hasattr(os, "sched_getaffinity")  # macOS cannot.
# After its timeout a job is interrupted, and has this many seconds to stop its cluster.
GRACE = 60


def usable_cores() -> list[int]:
    return sorted(os.sched_getaffinity(0)) if CAN_PIN else list(range(os.cpu_count() or 1))


def memory_folder() -> str | None:
    """Clusters on one disk slow each other's syncs, so their folders are kept in memory where there is plenty."""
    if "TMPDIR" in os.environ or not os.path.isdir("/dev/shm") or os.statvfs("/dev/shm").f_flag & os.ST_NOEXEC:
        return None
    return "/dev/shm" if shutil.disk_usage("/dev/shm").free > 48 << 30 else None


def signal_group(process: subprocess.Popen[bytes], number: int) -> None:
    with contextlib.suppress(ProcessLookupError, PermissionError):
        os.killpg(process.pid, number)


@dataclass
class Running:
    job: Job
    cores: list[int]
    folder: Path
    process: subprocess.Popen[bytes]
    began: float = field(default_factory=time.monotonic)
    timed_out: bool = False
    neighbours: list[str] = field(default_factory=list)


class Runner:
    def __init__(self, keep: bool, busy_loops: int, stalled: bool = False) -> None:
        self.keep, self.busy_loops, self.stalled = keep, busy_loops, stalled
        self.stalls = Stalls()
        self.on_disk = Path(tempfile.mkdtemp(prefix="ci-"))
        self.in_memory = Path(tempfile.mkdtemp(prefix="ci-", dir=memory_folder()))
        self.programs = self.in_memory / "programs"
        self.pressure = Pressure()
        self.running: dict[int, Running] = {}

    def run_together(self, jobs: list[Job]) -> Iterator[Result]:
        """Starts every job at once, on all the cores."""
        for job in jobs:
            self.start(job, usable_cores(), busy_loops=0)
        while self.running:
            yield self.wait()

    def run_placed(self, jobs: list[Job]) -> Iterator[Result]:
        os.sync()  # The syncs of the clusters must not wait behind the files that were written before.
        if any(job.disk == Disk.TIMED for job in jobs):
            print(disk.await_quiet(lambda: disk.time_sync(self.on_disk)), flush=True)
        placement = Placement(jobs, usable_cores())
        while placement.waiting or self.running:
            for job, cores in placement.start():
                if self.stalled and job.shares:
                    self.stalls.begin(cores)
                else:
                    self.stalls.end(cores)
                self.start(job, cores, self.busy_loops)
            result = self.wait()
            placement.finish(result.job)
            yield result

    def start(self, job: Job, cores: list[int], busy_loops: int) -> None:
        folder = Path(tempfile.mkdtemp(prefix="", dir=self.in_memory if job.disk == Disk.AVOIDED else self.on_disk))
        tmp = folder / "tmp"
        tmp.mkdir()
        argv = [word.replace("{tmp}", str(tmp)) for word in job.argv]
        # The shell also turns a program that failed to compile into an ordinary failure.
        command = ["sh", "-c", "while :; do :; done & " * busy_loops + 'exec "$@"', "sh", *argv]
        if CAN_PIN:
            command = ["taskset", "-c", ",".join(map(str, cores)), *command]
        with open(folder / "output.txt", "w") as output:
            print(f"{job.id}\ncd {job.cwd} && {shlex.join(argv)}", file=output, flush=True)
            # Linux's autogroups divide a core evenly among sessions, so a job with many threads does not starve its neighbours.
            process = subprocess.Popen(command, cwd=job.cwd, env={**os.environ, **job.env, "TMPDIR": str(tmp), "PWD": str(job.cwd)},
                                       stdin=subprocess.DEVNULL, stdout=output, stderr=output, start_new_session=True)
        new = Running(job, cores, folder, process)
        for other in self.running.values():
            if set(other.cores) & set(cores):
                other.neighbours.append(f"{job.id}, from {time.strftime('%H:%M:%S')}")
                new.neighbours.append(other.job.id)
        self.running[process.pid] = new

    def wait(self) -> Result:
        """Returns the next job to end."""
        while True:
            self.pressure.sample()
            pid, status, usage = os.wait4(-1, os.WNOHANG)
            if pid in self.running:
                ended = self.running.pop(pid)
                ended.process.returncode = os.waitstatus_to_exitcode(status)
                signal_group(ended.process, signal.SIGKILL)  # What it left behind would slow the next job.
                return self.conclude(ended, usage.ru_utime + usage.ru_stime)
            for each in self.running.values():
                overdue = time.monotonic() - each.began - each.job.timeout
                if overdue > GRACE:
                    signal_group(each.process, signal.SIGKILL)
                elif overdue > 0 and not each.timed_out:
                    each.timed_out = True
                    signal_group(each.process, signal.SIGINT)
            time.sleep(0.02)

    def conclude(self, ended: Running, cpu: float) -> Result:
        seconds = time.monotonic() - ended.began
        if ended.timed_out:
            outcome, remark = "failed", "timed out"
        elif ended.process.returncode:
            outcome, remark = "failed", f"exit status {ended.process.returncode}"
        else:
            outcome, remark = ended.job.judge((ended.folder / "output.txt").read_text(errors="replace"))
        stolen = []
        if outcome == "failed":
            stolen = [second.stolen for second in self.pressure.seconds(ended.began, ended.cores)]
            neighbours = "".join(f"On the same cores: {name}\n" for name in ended.neighbours)
            (ended.folder / "pressure.txt").write_text(neighbours + self.pressure.table(ended.began, ended.cores))
        else:
            shutil.rmtree(ended.folder / "tmp" if self.keep else ended.folder, ignore_errors=True)
        return Result(ended.job, outcome, remark, ended.began, seconds, cpu, ended.cores, ended.folder, stolen)

    def close(self) -> None:
        """Ends what still runs, and removes all but the folders of failed or kept jobs."""
        self.stalls.end(usable_cores())
        for each in self.running.values():
            signal_group(each.process, signal.SIGKILL)
            each.process.wait()
            shutil.rmtree(each.folder, ignore_errors=True)
        shutil.rmtree(self.programs, ignore_errors=True)
        for folder in self.in_memory, self.on_disk:
            with contextlib.suppress(OSError):
                folder.rmdir()

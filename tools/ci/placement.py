"""Decides which waiting jobs start, and on which cores. It neither runs nor waits for anything.

Invariant: a core belongs to one set at most, and a job that does not share is alone in its set.
See journal/testing/ci-stages.md for the measurements behind the constants.
"""
from dataclasses import dataclass, field

from job import Disk, Job

# The recorded loads of a set's jobs add up to at most this part of its cores, which leaves room for bursts.
MAX_UTILIZATION = 0.65
# A job that mostly sleeps still counts as this many busy cores, so a set of three cores holds four jobs at most.
MIN_LOAD = 0.45
# A job on two cores can share a set with the usual regression cases, which have three.
MIN_SHARED_CORES = 3
# Jobs of at least this many seconds start before all shorter ones, so that none is left to end alone.
LONG = 100


def load(job: Job) -> float:
    return max(MIN_LOAD, job.cpu / max(job.seconds, 1))


def priority(job: Job) -> tuple[bool, float, bool, int, float]:
    """After the long jobs come those that need idle cores, the widest first. Those that share fill in as they end."""
    return job.disk != Disk.TIMED, -job.seconds if job.seconds >= LONG else 0, job.shares, -job.cores, -job.seconds


@dataclass(eq=False)
class CoreSet:
    cores: list[int]
    jobs: list[Job] = field(default_factory=list)

    def spare_load(self) -> float:
        if not all(job.shares for job in self.jobs):
            return 0
        return MAX_UTILIZATION * len(self.cores) - sum(map(load, self.jobs))


class Placement:
    def __init__(self, jobs: list[Job], cores: list[int]) -> None:
        self.waiting = sorted(jobs, key=lambda job: (job.cores < len(cores) or job.shares, priority(job)))
        self.idle, self.total = sorted(cores), len(cores)
        self.sets: list[CoreSet] = []

    def width(self, job: Job) -> int:
        return min(self.total, max(job.cores, MIN_SHARED_CORES) if job.shares else job.cores)

    def start(self) -> list[tuple[Job, list[int]]]:
        """Takes the jobs that can start now from those that wait, and returns each with its cores."""
        disk_is_timed = self.disk_is_taken() or any(job.disk == Disk.TIMED for job in self.waiting)
        started, passed_over = [], []
        blocked: list[Job] = []
        for job in self.waiting:
            held_back = (job.disk == Disk.USED and disk_is_timed) or (job.disk == Disk.TIMED and self.disk_is_taken())
            chosen = None if held_back else self.find_set(job, blocked)
            if chosen:
                chosen.jobs.append(job)
                started.append((job, chosen.cores[:job.cores]))
                continue
            passed_over.append(job)
            if not held_back and not any(self.same_kind(job, other) for other in blocked):
                blocked.append(job)
        self.waiting = passed_over
        return started

    def disk_is_taken(self) -> bool:
        """Whether a running job must have the disk to itself."""
        return any(job.disk == Disk.TIMED for s in self.sets for job in s.jobs)

    def same_kind(self, a: Job, b: Job) -> bool:
        return a.shares == b.shares and self.width(a) == self.width(b)

    def find_set(self, job: Job, blocked: list[Job]) -> CoreSet | None:
        """Finds room for a job, without starving the blocked ones that come before it."""
        if any(self.same_kind(job, other) for other in blocked):
            return None
        width = self.width(job)
        # A shared set is refilled for as long as there is work, so only one that is not shared is sure to free its cores.
        widest = max((len(s.cores) for s in self.sets if not s.jobs[0].shares), default=0)
        may_overtake = not blocked or (not job.shares and all(self.width(other) <= widest for other in blocked))
        if width <= len(self.idle) and may_overtake:
            self.sets.append(CoreSet(self.idle[:width]))
            self.idle = self.idle[width:]
            return self.sets[-1]
        if not job.shares:
            return None
        fitting = [s for s in self.sets if len(s.cores) == width and s.spare_load() >= load(job)]
        return max(fitting, key=CoreSet.spare_load, default=None)

    def finish(self, job: Job) -> None:
        for each in self.sets:
            each.jobs = [other for other in each.jobs if other is not job]
            if not each.jobs:
                self.idle = sorted(self.idle + each.cores)
        self.sets = [each for each in self.sets if each.jobs]

"""What the scheduler runs, and what comes of it."""
import enum
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


class Disk(enum.Enum):
    """Where a job's temporary files go. One disk's syncs wait for each other."""

    AVOIDED = "memory"  # if the machine has plenty
    USED = "disk"
    TIMED = "quiet disk"  # These run one at a time, and no job that merely uses the disk starts until they have ended.


def by_exit_status(output: str) -> tuple[str, str]:
    return "passed", ""


@dataclass
class Job:
    stage: str
    name: str
    argv: list[str]  # "{tmp}" stands for the job's temporary folder.
    cwd: Path = ROOT
    env: dict[str, str] = field(default_factory=dict)
    cores: int = 4
    shares: bool = True  # whether other jobs may run on its cores
    disk: Disk = Disk.AVOIDED
    timeout: float = 1260  # seconds; a Go test gives up by itself a minute earlier, and prints its goroutines
    bugs: tuple[int, ...] = ()
    # Gives the outcome of a job that exited with 0, and a remark, from its output.
    judge: Callable[[str], tuple[str, str]] = by_exit_status
    # A job with no record is taken to be fairly long, and to keep most of a core busy.
    seconds: float = 30
    cpu: float = 20

    @property
    def id(self) -> str:
        return f"{self.stage}:{self.name}"


@dataclass
class Result:
    job: Job
    outcome: str  # passed, failed, skipped, xfailed or xpassed
    remark: str
    began: float  # by time.monotonic
    seconds: float
    cpu: float
    cores: list[int]
    folder: Path  # Its output.txt is gone unless the job failed, or outputs are kept.
    stolen: list[float]  # if it failed, the percentage of its cores that a virtual machine's host took in each second

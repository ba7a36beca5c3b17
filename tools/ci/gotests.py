"""The Go tests as jobs. Each package's test program is linked once, before any test starts."""
import re
import subprocess
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from job import ROOT, Disk, Job

# These take minutes, and their tests start a cluster each, so every test is a job.
SPLIT = ("test/model", "test/operations")
# These start clusters of real processes. The other packages keep their files on a real disk, which is what some of them test.
IN_MEMORY = ("test/", "cmd/", "internal/lab/demo")
# It compiles, and so fills Go's cache on the disk wherever its own files are.
COMPILES = "test/mutants"


@dataclass
class Package:
    path: str  # from the root
    tests: list[str]


def packages(patterns: list[str]) -> list[Package]:
    template = "{{.Dir}}{{range .TestGoFiles}}\t{{.}}{{end}}{{range .XTestGoFiles}}\t{{.}}{{end}}"
    listing = subprocess.run(["go", "list", "-f", template, *patterns], cwd=ROOT, stdout=subprocess.PIPE, text=True, check=True).stdout
    found = []
    for folder, *files in (line.split("\t") for line in listing.splitlines()):
        source = "".join(Path(folder, file).read_text() for file in files)
        tests = re.findall(r"^func (?!TestMain\()((?:Test|Fuzz|Example)(?![a-z])\w*)\(", source, re.MULTILINE)
        if files:
            found.append(Package(Path(folder).resolve().relative_to(ROOT).as_posix(), tests))
    return found


def judge_one_test(output: str) -> tuple[str, str]:
    return ("failed", "the test was not found") if "testing: warning: no tests to run" in output else ("passed", "")


class GoTests:
    def __init__(self, programs: Path, verbose: bool) -> None:
        self.programs, self.verbose = programs, verbose
        # `go test -c` names a program after its package's folder, so packages of one name go in separate batches.
        self.batches: dict[str, list[str]] = defaultdict(list)
        self.sources: dict[str, tuple[str, bool, Path]] = {}  # for each program: its package, whether it detects races, and its folder

    def command(self, path: str, race: bool = False) -> list[str]:
        """How to run a package's tests, as `go test` would."""
        name = Path(path).name
        namesakes = self.batches[name]
        if path not in namesakes:
            namesakes.append(path)
        folder = self.programs / f"{'race' if race else 'test'}-{namesakes.index(path)}"
        program = str(folder / f"{name}.test")
        self.sources[program] = path, race, folder
        return [program, "-test.paniconexit0", *(["-test.v"] if self.verbose else [])]

    def jobs(self, stage: str, package: Package, words: list[str]) -> list[Job]:
        """A package's jobs. If one of the words names a test in it, that test can be chosen by itself."""
        race = stage == "race"
        argv = [*self.command(package.path, race), "-test.timeout=20m", *(["-test.short"] if race else [])]
        disk = Disk.AVOIDED if package.path.startswith(IN_MEMORY) and package.path != COMPILES else Disk.USED
        if package.path == "test/soak" and not race:
            disk = Disk.TIMED
        named = any(re.search(r"(^|:)(Test|Fuzz|Example)", word) and word in f"{stage}:{package.path}:{test}" for word in words for test in package.tests)
        if package.path in SPLIT or named:
            return [Job(stage, f"{package.path}:{test}", [*argv, f"-test.run=^{test}$"], ROOT / package.path, disk=disk, judge=judge_one_test)
                    for test in package.tests]
        return [Job(stage, package.path, argv, ROOT / package.path, disk=disk)]

    def builds(self, jobs: list[Job]) -> list[Job]:
        """The jobs that link the programs of those jobs."""
        batches = defaultdict(list)
        for program in sorted({job.argv[0] for job in jobs} & self.sources.keys()):
            path, race, folder = self.sources[program]
            batches[folder, race].append(f"./{path}")
        # Like `go test`, it leaves out debugging information. Only the race detector needs cgo.
        return [Job("build", folder.name, ["go", "test", "-c", "-ldflags=-s -w", f"-race={race}", "-o", f"{folder}/", *paths],
                    env={"CGO_ENABLED": "1"} if race else {}, timeout=3600) for (folder, race), paths in batches.items()]

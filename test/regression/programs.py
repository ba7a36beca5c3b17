"""Builds the Go and Java clients in testdata/programs, each once for all the cases that use it."""
import fcntl
import os
import re
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

PROGRAMS, REPO = Path(__file__).resolve().parent / "testdata/programs", Path(__file__).resolve().parents[2]
GO_MODULES = {"own": ".", "gosdk": "test/sdk/goclient", "oldgo": "test/sdk/oldgo"}


@contextmanager
def locked(name: str) -> Iterator[Path]:
    """Where a program goes. Cases that run side by side take turns to bring it up to date."""
    folder = REPO / "bin/clients"
    folder.mkdir(parents=True, exist_ok=True)
    with open(folder / f"{name}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield folder / name


def go_program(sdk: str, *files: str, flags: Sequence[str] = ()) -> Path:
    """The program made of those files, on that SDK. The go command links it only if it is out of date."""
    with locked(Path(files[-1]).stem + "".join(flags)) as program:
        env = {**os.environ, "CGO_ENABLED": "1" if "-race" in flags else "0"}
        sources = [os.path.normpath(PROGRAMS / file) for file in files]
        subprocess.run(["go", "build", "-ldflags=-s", *flags, "-o", program, *sources], cwd=REPO / GO_MODULES[sdk], env=env, check=True)
    return program


def java_program(file: str) -> list[str]:
    """The command that runs that file's first class, on the Java SDK."""
    source, libraries = (PROGRAMS / file).read_text(), f"{REPO}/.tools/java/lib/*"
    with locked(Path(file).stem) as classes:
        compiled = classes / "source.txt"
        if not compiled.exists() or compiled.read_text() != source:
            subprocess.run(["javac", "-proc:none", "-encoding", "UTF-8", "-cp", libraries, "-d", classes, PROGRAMS / file], check=True)
            compiled.write_text(source)
    return ["java", "-cp", f"{classes}:{libraries}", re.findall(r"^class (\w+)", source, re.MULTILINE)[0]]

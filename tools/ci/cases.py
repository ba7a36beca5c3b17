"""The regression cases as jobs."""
import ast
import functools
import json
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

from job import ROOT, Job

FOLDER = Path(os.environ.get("REGRESSION_FOLDER", ROOT / "test/regression"))
USUAL_CORES = 3
# A case is taken to depend on timing if it reads a stopwatch, sleeps for under half a second, delays a failpoint,
# gives a call 3 s or less, or pauses a node.
TIMING = re.compile(r"monotonic|perf_counter|sleep\(0\.[0-4]|sleep \d+m?s|timeout=(?:[0-2](?:\.\d+)?|3)(?![\d.])|SIGSTOP")


@functools.cache
def definitions(module: str) -> dict[str, ast.stmt]:
    """The statement behind each of a module's names. The common harness is left out, since every case polls through it."""
    file = FOLDER / f"{module}.py"
    if module == "conftest" or not file.exists():
        return {}
    found: dict[str, ast.stmt] = {}
    for statement in ast.parse(file.read_text()).body:
        if isinstance(statement, (ast.FunctionDef, ast.AsyncFunctionDef, ast.ClassDef)):
            found[statement.name] = statement
        elif isinstance(statement, ast.ImportFrom):
            found.update({alias.asname or alias.name: statement for alias in statement.names})
        elif isinstance(statement, ast.Assign):
            found.update({node.id: statement for target in statement.targets for node in ast.walk(target) if isinstance(node, ast.Name)})
    return found


@functools.cache
def inspect(module: str, name: str) -> tuple[bool, list[tuple[str, str]]]:
    """Whether a definition itself shows timing, and the module and name of all that it may refer to."""
    statement = definitions(module).get(name)
    if statement is None:
        return False, []
    if isinstance(statement, ast.ImportFrom):
        return False, [(statement.module or "", alias.name) for alias in statement.names if (alias.asname or alias.name) == name]
    used = []
    for node in ast.walk(statement):
        if isinstance(node, ast.Name):
            used.append((module, node.id))
        elif isinstance(node, ast.arg):  # perhaps a fixture
            used.append((module, node.arg))
        elif isinstance(node, ast.Attribute) and isinstance(node.value, ast.Name):
            used.append((node.value.id, node.attr))
    return bool(TIMING.search(ast.unparse(statement))), used


def is_timed(case: str) -> bool:
    """Whether a case, or any helper that it uses, shows timing. sharing.txt overrules this."""
    file, function = case.split("[")[0].split("::")[:2]
    pending, seen = [(file.removesuffix(".py"), function)], set()
    while pending:
        name = pending.pop()
        if name not in seen:
            seen.add(name)
            timed, used = inspect(*name)
            if timed:
                return True
            pending += used
    return False


def judge(output: str) -> tuple[str, str]:
    outcome = re.search(r"^=+ 1 (passed|skipped|xfailed|xpassed)\b", output, re.MULTILINE)
    if not outcome:
        return "failed", "pytest did not run one case"
    reason = re.search(r"^(?:XFAIL|XPASS) .*? - (.*)|^SKIPPED .*?: (.*)", output, re.MULTILINE)
    return outcome[1], (reason[1] or reason[2] or "")[:300] if reason else ""


def jobs() -> list[Job]:
    pytest = [str(FOLDER / "python"), "-m", "pytest"]
    with tempfile.NamedTemporaryFile("r") as listing:
        done = subprocess.run([*pytest, "--collect-only", "-q"], cwd=FOLDER, env={**os.environ, "REGRESSION_CASES": listing.name},
                              stdout=subprocess.PIPE, text=True, check=False)
        if done.returncode:
            sys.exit(done.stdout[-8000:])
        cases = json.loads(Path(listing.name).read_text())
    # The timeout is over twice what the longest case takes.
    return [Job("regression", case["id"], [*pytest, case["id"], "--basetemp", "{tmp}/t"], FOLDER, {"COLUMNS": "500"}, cores=case["cores"],
                shares=case["cores"] == USUAL_CORES and not is_timed(case["id"]), timeout=900, bugs=tuple(case["bugs"]), judge=judge,
                seconds=60 * case["minutes"] or Job.seconds, cpu=60 * case["minutes"] or Job.cpu) for case in cases]

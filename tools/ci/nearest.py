"""Chooses the regression cases that are nearest to a change, by Git's history.

A fix changes the faulty code and its bug's file in one commit. So the bugs whose files changed together with
a source file are those that a new change to it is likeliest to bring back.
"""
import re
import subprocess
from collections import Counter, defaultdict
from pathlib import PurePath

from job import ROOT, Job
from placement import MAX_UTILIZATION, load

# The cases get this many seconds of each core, and none is chosen that would take longer by itself.
SECONDS = 45
MAX_CASES = 60
# How much a commit counts that touched only the same package, against one that touched the same file.
SAME_PACKAGE = 0.1


def git(*arguments: str) -> str:
    return subprocess.run(["git", *arguments], cwd=ROOT, stdout=subprocess.PIPE, text=True, check=True).stdout


def changed_files(base: str) -> set[str]:
    return set(git("diff", "--name-only", "--merge-base", base).splitlines() + git("ls-files", "--others", "--exclude-standard").splitlines())


def bug_scores(changed: set[str]) -> dict[int, float]:
    """A commit counts for less the more bugs and sources it touched, since it then says less about each pair."""
    packages = {PurePath(file).parent for file in changed if file.endswith(".go")}
    scores: dict[int, float] = defaultdict(float)
    for commit in git("log", "--no-merges", "--format=%x00", "--name-only").split("\0"):
        bugs = [int(number) for number in re.findall(r"^journal/bugs/bug-(\d+)", commit, re.MULTILINE)]
        sources = [file for file in commit.split() if file.endswith(".go")]
        overlap = sum(1 if file in changed else SAME_PACKAGE for file in sources if PurePath(file).parent in packages)
        for bug in bugs:
            scores[bug] += overlap / max(1, len(sources)) / len(bugs)
    return scores


def choose(cases: list[Job], base: str, cores: int) -> list[Job]:
    """The cases in changed files come first, and every test's first case comes before any test's second."""
    changed = changed_files(base)
    scores = bug_scores(changed)
    seen: Counter[str] = Counter()
    ranked = []
    for case in cases:
        edited = f"test/regression/{case.name.split('::')[0]}" in changed
        score = max((scores[bug] for bug in case.bugs), default=0)
        if (edited or score) and case.seconds <= SECONDS:
            test = case.name.split("[")[0]
            ranked.append(((seen[test], not edited, -score), case))
            seen[test] += 1
    chosen, budget = [], float(SECONDS * cores)
    for _, case in sorted(ranked, key=lambda pair: pair[0]):
        cost = case.seconds * (load(case) / MAX_UTILIZATION if case.shares else case.cores)
        if cost <= budget:
            chosen.append(case)
            budget -= cost
    return chosen[:MAX_CASES]

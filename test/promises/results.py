"""Fills in the column "Last result" of journal/testing/promise-results.md from the verdicts of some runs, and prints those runs' rows for the journal."""
import json, re, sys
from pathlib import Path

PAGE = Path(__file__).resolve().parents[2] / "journal/testing/promise-results.md"
RESULT = 1  # The column's place, after the number.
# These promises have no rule of their own. Each is judged through other promises, in the profiles that set its scene (None means any).
THROUGH = {
    "P60": (["P52", "P53", "P54"], ["machines", "bulk", "busy"]), "P70": (["P71"], ["metrics", "catalog", "operations", "takedowns"]),
    "P81": (["P48"], ["catalog", "calm", "machines"]), "P88": (["P57"], None), "P89": (["P57", "P66"], None),
    "P91": (["P2", "P14", "P40", "P52", "P53", "P54", "P57"], ["s3"]),
}
# The checker charges a wrong answer to one promise. A row that comes back breaks these wider ones too.
ALSO_BROKEN = {"P41": ["P15", "P40"], "P42": ["P15", "P40"], "P43": ["P15", "P40"], "P15": ["P40"]}


class Run:
    def __init__(self, folder):
        config, self.verdict = (json.loads((folder / name).read_text()) for name in ("config.json", "verdict.json"))
        self.profile, self.seed, self.commit = config["profile"], config["seed"], config["commit"][:7]
        self.judged = {name.split()[0] for name, count in self.verdict["judged"].items() if count}
        self.broken = {name.split()[0] for name, cases in self.verdict["broken"].items() if cases}
        self.broken |= {wider for promise in self.broken for wider in ALSO_BROKEN.get(promise, [])}
        if any("rest put" in case and "held" in case for case in self.verdict["broken"].get("P42", [])):
            self.broken.add("P79")
        for promise, (others, profiles) in THROUGH.items():
            for names in self.judged, self.broken:
                if self.profile in (profiles or [self.profile]) and names & set(others):
                    names.add(promise)

    def row(self):
        broken = ", ".join(f"**{promise}** ({len(cases)})" for promise, cases in sorted(self.verdict["broken"].items()) if cases)
        return f"| {self.commit} | `{self.profile}` | {self.seed} | {sum(self.verdict['outcomes'].values()):,} | {self.verdict['faults']} | {broken or 'held'} |"


def result(promise, runs):
    """What the runs say of a promise, or None if none judged it."""
    broke = [run for run in runs if promise in run.broken]
    held = sum(promise in run.judged - run.broken for run in runs)
    count = f"{held} {'other ' * bool(broke)}run{'s' * (held != 1)}"
    if broke:
        return f"**BROKEN** at {runs[0].commit} in " + ", ".join(f"`{run.profile}` {run.seed}" for run in broke) + f"; held in {count}" * bool(held)
    return f"held at {runs[0].commit} in {count}" if held else None


def main(folders):
    runs = [Run(file.parent) for folder in folders for file in sorted(Path(folder).rglob("verdict.json"))]
    if len({run.commit for run in runs}) != 1:
        sys.exit(f"the runs must all be of one commit, and these are of {sorted({run.commit for run in runs})}")
    lines, unjudged = PAGE.read_text().split("\n"), []
    for n, line in enumerate(lines):
        if promise := re.match(r"\| (P\d+) \|", line):
            cells = line.split(" | ")
            if latest := result(promise[1], runs):
                cells[RESULT] = latest
            else:
                unjudged.append(promise[1])
            lines[n] = " | ".join(cells)
    PAGE.write_text("\n".join(lines))
    print(*(run.row() for run in runs), sep="\n")
    print("No run judged these, so they keep their last results:", *unjudged)
    return True

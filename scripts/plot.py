#!/usr/bin/env python3
"""Draws journal/performance/earlier-results/*.png from runs.csv there, and the full load's summary. It needs matplotlib."""
import csv
from pathlib import Path

from matplotlib import pyplot

FOLDER = Path(__file__).parent.parent / "journal" / "performance" / "earlier-results"
RUNS = list(csv.DictReader((FOLDER / "runs.csv").read_text().splitlines()))
BLUE, ORANGE = "#1f6fb2", "#d9822b"


def column(name, *series):
    return [float(run[name]) for run in RUNS if run["series"] in series]


def save(figure, name):
    for axes in figure.axes:
        axes.spines[["top", "right"]].set_visible(False)
    figure.savefig(FOLDER / name, dpi=110, bbox_inches="tight")


def plot_load():
    figure, (p99, answered) = pyplot.subplots(1, 2, figsize=(11, 4))
    for axes, name in (p99, "p99_strong"), (answered, "answered"):
        for label, colour, style, series in [
            ("baseline, one ramp", ORANGE, ".-", ["ramp-base"]),
            ("baseline, three rounds", ORANGE, "x", ["final-base-1", "final-base-2", "final-base-3"]),
            ("cba64f5, one ramp", BLUE, ".-", ["ramp"]),
            ("bc9aff3, three rounds", BLUE, "x", ["final-1", "final-2", "final-3"]),
        ]:
            axes.plot(column("offered", *series), column(name, *series), style, color=colour, label=label)
        axes.set(xlabel="queries/s offered, on 8 cores, about 10M rows", xlim=0)
    p99.axhline(80, color="grey", linestyle=":", label="the limit, 80 ms")
    p99.set(yscale="log", title="p99 of strong queries, ms (a failure counts as 5,000)")
    answered.set(title="Queries/s answered", ylim=0)
    answered.legend(*p99.get_legend_handles_labels(), frameon=False)
    save(figure, "load.png")


def plot_size():
    figure, axes = pyplot.subplots(figsize=(8, 2.2))
    sizes = [f"{rows:.0f}M rows" for rows in column("rows_m", "size")]
    left = [0] * len(sizes)
    for role in "query", "gateway", "stream", "index":
        cpu = column("cpu_" + role, "size")
        bars = axes.barh(sizes, cpu, left=left, label=role)
        axes.bar_label(bars, [f"{c:.0f}" if c > 100 else "" for c in cpu], label_type="center", color="white")
        left = [a + b for a, b in zip(left, cpu)]
    axes.set(xlabel="CPU a query, µs, at 2,000 queries/s on 12 cores", xlim=(0, 3100))
    axes.invert_yaxis()
    axes.legend(frameon=False)
    save(figure, "size.png")


def plot_full_load():
    summary = FOLDER.parent / "full-load" / "third-30-minutes.txt"
    rows = [line.split() for line in summary.read_text().split("\n\n")[0].splitlines()[2:]]
    minutes = [(i + 1) / 6 for i in range(len(rows))]
    figure, panels = pyplot.subplots(3, sharex=True, figsize=(11, 6.5))
    for axes, (title, field, limit) in zip(panels, [("strong", 3, 80), ("bounded", 5, 80), ("delete", 7, 150)]):
        for i, (label, colour) in enumerate([("p50", "grey"), ("p99", BLUE), ("p99.9", ORANGE)]):
            axes.plot(minutes, [float(row[field].split("/")[i]) for row in rows], color=colour, label=label, linewidth=1)
        axes.axhline(limit, color="black", linestyle=":", linewidth=1, label="the limit on p99")
        axes.set(yscale="log", ylim=(3, 1500), ylabel=title + ", ms")
    panels[0].legend(frameon=False, ncols=4, loc="lower center", bbox_to_anchor=(0.5, 1))
    panels[-1].set(xlabel="minutes at 25,000 queries/s, in intervals of 10 s", xlim=(0, 30))
    save(figure, "full-load.png")


plot_full_load()
plot_load()
plot_size()

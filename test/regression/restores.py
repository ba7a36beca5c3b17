"""Steps that the tests of restores share."""
import json
import re
from collections.abc import Iterable
from pathlib import Path

from conftest import Cluster
from scenarios import live

HELD_FOR_OTHERS = 3  # the exit status of a restore that holds rows for other collections' deletes


def named(printed: str) -> set[int]:
    """The keys that a restore's warning names."""
    return {int(key) for key in re.findall(r"^  (\d+)$", printed.partition("WARNING")[2], re.MULTILINE)}


def counts(printed: str) -> tuple[int, int, int]:
    """The rows that a restore says were restored, held and banned. They must add up to the backup's."""
    total, restored, held, banned = map(int, re.search(r"backup's (\d+) rows, (\d+) were restored, (\d+) are held and (\d+) are banned", printed).groups())
    assert restored + held + banned == total, f"the restore does not account for every row: {printed}"
    return restored, held, banned


def held(k: Cluster, source: str, place: Path, target: str) -> set[int]:
    """The keys in a restored collection's list of held rows."""
    return {int(line.split("\t")[0]) for line in k.cli("restore", source, place, "--as", target, "--list-held").stdout.splitlines()}


def release_relisted(k: Cluster, source: str, place: Path, target: str, printed: str, keys: Iterable[int]) -> set[int]:
    """Checks that a restore has held, named and listed the rows with some keys, and that a release brings back those and no others.
    Returns the keys that are then live."""
    keys, before = set(keys), set(live(k, target))
    assert not keys & before, f"a write overruled another collection's takedown of {keys & before}"
    assert keys <= named(printed), f"the restore left out rows {keys}, which were listed again, and did not name them all: {printed}"
    listed = held(k, source, place, target)
    assert keys <= listed and counts(printed) == (len(before), len(listed), 0), f"{len(before)} rows are live and {listed} are held: {printed}"
    k.cli("restore", source, place, "--as", target, *(f"--release={key}" for key in keys))
    after = set(live(k, target))
    assert after == before | keys, f"the release of {keys} changed rows {after ^ before}"
    assert held(k, source, place, target) == listed - keys, "the list of held rows is wrong after the release"
    return after


def restore_holding(k: Cluster, *args: str | Path) -> str:
    """Runs a restore that must open its collection, and say by its status that it holds rows for other collections' deletes."""
    done = k.cli("restore", *args, check=False)
    assert done.returncode == HELD_FOR_OTHERS, f"the restore exited with {done.returncode}: {done.stdout}"
    return done.stdout


def retire(k: Cluster, name: str, place: Path) -> None:
    """Retires the cluster that made the first backup of a collection."""
    k.cli("retire", name, place, "--cluster", json.loads(min(place.glob(f"{name}/*/manifest.json")).read_text())["Cluster"])

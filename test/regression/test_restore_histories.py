"""Random sequential histories of writes, deletes, backups, drops and restores, with no faults, judged by journal/handoff/restore-rule.md.

RESTORE_SEEDS=100-199 plays those seeds instead of the usual ones. A history that fails is shrunk before it is reported.
"""
import collections, itertools, os, random, re
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from conftest import bug, create, row
from restores import HELD_FOR_OTHERS, held

NAMES, KEYS, STEPS = "abc", range(60), 80


@dataclass
class Collection:
    name: str
    born: int  # Times are the numbers of steps, and a row's version is the step that wrote it.
    root: int  # When the original that backups and restores link it to was born.
    rows: dict = field(default_factory=dict)
    deletes: list = field(default_factory=list)


Backup = collections.namedtuple("Backup", "of time rows place name")


def generate(seed):
    """Returns a history, whose steps are (time, action, name, argument). Odd seeds also create unrelated collections.
    It favours long chains of copies, restored under one another's names, since only those make a restore order writes and deletes."""
    dice, live, backups, steps = random.Random(seed), ["a"], [], []
    add = lambda action, name, argument=None: steps.append((len(steps), action, name, argument))
    recent = lambda items: items[-1] if dice.random() < 0.6 else dice.choice(items)
    add("create", "a")
    add("upsert", "a", list(KEYS))
    weights = {"upsert": 20, "delete": 20, "backup": 2, "drop": 1, "restore": 12, "create": seed % 2}
    while len(steps) < STEPS:
        (action,) = dice.choices(list(weights), weights.values())
        if live and (action == "backup" or action == "restore" and (not backups or dice.random() < 0.75)):
            last, place = recent(live), len(steps) if dice.random() < 0.5 else 0  # A new place's backups copy whole records.
            for name in [other for other in live if other != last and dice.random() < 0.6] + [last]:
                backups.append(len(steps))
                add("backup", name, place)
        if live and action in ("upsert", "delete"):
            add(action, dice.choice(live), sorted(dice.sample(KEYS, dice.randint(1, 25 if action == "upsert" else 15))))
        elif backups and action in ("drop", "restore", "create"):
            if (name := dice.choice(NAMES)) in live:
                live.remove(name)
                add("drop", name)
            if action != "drop":
                live.append(name)
                add(action, name, recent(backups) if action == "restore" else None)
    return steps


def judge(backup, target, everyone, rows, named, counts):
    """Returns what is wrong with the rows that a restore gave, if anything. Its warning named some keys."""
    if any(backup.rows.get(key) != version for key, version in rows.items()):
        return f"the backup has {backup.rows}, but the restore gave {rows}"
    related = [c for c in everyone if c.root == backup.of.root or c.name == backup.of.name and c.born > backup.of.born]
    for key, version in backup.rows.items():
        deletes = [(time, c) for c in related for time, deleted in c.deletes if deleted == key]
        later = [time for time, c in deletes if time > backup.time or c.name == target and time > version]
        # A namesake's deletes need not count if the backed-up collection was restored after them.
        binding = [time for time in later if time > backup.of.born]
        if key in rows and binding:
            return f"key {key} came back, though it was written in step {version} and deleted in step {binding[0]}"
        if key not in rows and not later and key not in named:
            return f"key {key}, which was written in step {version}, was left out without a warning"
        if key not in rows and later and max(later) < backup.time:
            counts["rows left out for a namesake's delete before the backup"] += 1
        elif later:
            counts["rows left out for a later delete" if key not in rows else "rows kept by the exception for a restored collection"] += 1
        elif key not in rows:
            counts["newer rows left out and named"] += 1
        elif any(c.name == target and c is not backup.of for _, c in deletes):
            counts["rows kept after a namesake's delete"] += 1
    return None


def play(k, clients, prefix, steps, counts):
    """Plays a history under names of its own, and returns its first fault. It skips steps that shrinking has made impossible."""
    live, everyone, backups = {}, [], {}
    try:
        for time, action, name, argument in steps:
            if (name in live) == (action in ("create", "restore")) or action == "restore" and argument not in backups:
                continue
            client, full = clients[time % len(clients)], prefix + name
            if action == "create":
                create(client, full)
                live[name] = Collection(name, time, time)
                everyone.append(live[name])
            elif action == "upsert":
                client.upsert(full, [row(key, version=time) for key in argument], timeout=30)
                live[name].rows.update(dict.fromkeys(argument, time))
            elif action == "delete":
                client.delete(full, ids=argument, timeout=30)
                for key in argument:
                    live[name].rows.pop(key, None)
                    live[name].deletes.append((time, key))
            elif action == "backup":
                k.cli("backup", full, place := k.dir / "backups" / f"{prefix}{argument}")
                backups[time] = Backup(live[name], time, dict(live[name].rows), place, max((place / full).iterdir()).name)
            elif action == "drop":
                client.drop_collection(full, timeout=30)
                del live[name]
            else:
                backup = backups[argument]
                done = k.cli("restore", prefix + backup.of.name, backup.place, "--backup", backup.name, "--as", full, check=False)
                if done.returncode not in (0, HELD_FOR_OTHERS):
                    return f"step {time} was refused: {done.stdout}"
                found = client.query(full, "id >= 0", ["version"], consistency_level="Strong", timeout=30)
                live[name] = Collection(name, time, backup.of.root, {r["id"]: r["version"] for r in found})
                counts["restores"] += 1
                named = {int(key) for key in re.findall(r"^  (\d+)$", done.stdout, re.M)}
                if fault := judge(backup, name, everyone, live[name].rows, named, counts):
                    return f"in step {time}, {fault}: {done.stdout}"
                if (listed := held(k, prefix + backup.of.name, backup.place, full)) != set(backup.rows) - set(live[name].rows):
                    return f"in step {time}, the held rows {listed} are not those that were left out: {done.stdout}"
                everyone.append(live[name])
        return None
    finally:
        for name in live:
            clients[0].drop_collection(prefix + name, timeout=30)


@bug(141)
def test_random_histories_of_restores_undo_no_takedown_and_lose_no_row(up):
    k = up()
    clients, serial = [k.client(0), k.client(1)], itertools.count()
    first, last = map(int, os.environ.get("RESTORE_SEEDS", "108-111").split("-"))

    def check(seed):
        steps, counts = generate(seed), collections.Counter(histories=1)
        fault = play(k, clients, f"h{next(serial)}_", steps, counts)
        print(f"Seed {seed}: {dict(counts)} {fault or ''}", flush=True)
        if not fault:
            return counts, None
        steps = steps[:int(re.search(r"step (\d+)", fault)[1]) + 1]
        for step in steps[-2:0:-1]:
            fewer = [other for other in steps if other != step]
            if still := play(k, clients, f"h{next(serial)}_", fewer, collections.Counter()):
                steps, fault = fewer, still
        print(report := f"With seed {seed}, shrunk to {steps}, {fault}", flush=True)
        return counts, report

    with ThreadPoolExecutor(8) as pool:
        counts, faults = zip(*pool.map(check, range(first, last + 1)))
    print(dict(sum(counts, collections.Counter())))
    assert not any(faults), "\n".join(filter(None, faults))

"""A streamer that also keeps a standby. Its copier is killed at random. After the run the standby is promoted as a drill.
Its rules are here too. They take the primary's change feed as the history, since event_rules.py has judged that."""
import re
import subprocess
import tempfile
import time
from pathlib import Path

from event_rules import acknowledged
from events import TAKEDOWN, Stream, run_stream
from faults import BINARY, Cluster, eventually

RULES = ["P271", "P272"]


def keep_copying(stream, primary, standby):
    """The gaps between copiers leave the standby anything from a moment to several seconds behind."""
    while not stream.c.stop.is_set():
        with open(standby.with_name("copier.log"), "a") as log, subprocess.Popen([BINARY, "standby", "--from", primary, "--to", standby], stdout=log, stderr=log) as copier:
            stream.c.stop.wait(stream.r.uniform(0.2, 4))
            copier.kill()
        stream.c.stop.wait(stream.r.choice([0, 1, 8]))


def command(stream, op, *arguments):
    entry = {"op": "shop " + op, "collection": stream.name, "api": "tool", "closing": True, "sent": time.monotonic()}
    done = subprocess.run([BINARY, *arguments], text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=20, check=False)
    stream.c.note(entry | {"outcome": "unknown" if done.returncode else "ok", "printed": done.stdout, "ended": time.monotonic()})


def fail_over(stream, primary, standby):
    command(stream, "promote", "promote", "--store", standby, "--accept-data-loss", "--drill")
    config, out = stream.c.config, Path(stream.c.file.name).with_name("promoted")
    cluster = Cluster(config | {"nodes": config["nodes"] | {"store": standby}, "disks": []}, Path(tempfile.mkdtemp(prefix="promoted-")), out)
    try:
        eventually(lambda: cluster.cli("status").returncode == 0, 15)
        stream.read("Strong", since=0, op="promoted rows", via=cluster.gateways[0], closing=True)
        command(stream, "repeat takedowns", "repeat-takedowns", primary, "--node", cluster.data)
        stream.read("Strong", since=0, op="repeated rows", via=cluster.gateways[-1], closing=True)
    finally:
        cluster.close()


def standby_keeper(c, relay):
    stream, data = Stream(c, relay), Path(c.config["data"])
    stores = data / "store", data / f"standby-{c.number}"
    stores[1].mkdir()
    run_stream(stream, lambda: keep_copying(stream, *stores))
    fail_over(stream, *stores)


def snapshots(changes, since):
    """Yields the collection's rows at a timestamp, and after each later timestamp of the feed."""
    rows, at = {}, since
    for op, ts, key, values in changes:
        if ts > at:
            yield rows
            at = ts
        if op == "upsert":
            rows[key] = values
        elif op == "delete":
            rows.pop(key, None)
    yield rows


def judge(verdict, config, calls):
    calls = [call for call in calls if call.get("collection", "").startswith("events")]
    done = {call["op"]: call for call in calls if call["outcome"] == "ok"}
    if {"shop whole feed", "shop promote", "shop promoted rows"} <= done.keys():
        read = done["shop promoted rows"]
        reported = int(re.search(read["collection"] + r" has every write up to \S+ \(timestamp (\d+)\)", done["shop promote"]["printed"])[1])
        found = dict(read["found"])
        right = any(rows == found for rows in snapshots(done["shop whole feed"]["changes"], reported))
        verdict.judge("P271", right, f"the promoted rows are no snapshot of the primary at or after {reported}", read)
    if read := done.get("shop repeated rows"):
        found = dict(read["found"])
        for takedown in acknowledged([call for call in calls if call.get("version") == TAKEDOWN], read["sent"]):
            verdict.judge("P272", takedown["key"] not in found, "a takedown was not repeated", takedown)
    if config.get("standby"):
        unjudged = [rule for rule in RULES if not verdict.judged[rule]]
        verdict.judge("harness", not unjudged, f"no call tested {unjudged}")


def falsehoods(calls):
    """Yields a rule, what breaks it, a recorded call, and the false call that takes its place."""
    done = {call["op"]: call for call in calls if call["outcome"] == "ok"}
    promoted, repeated = done["shop promoted rows"], done["shop repeated rows"]
    changes = done["shop whole feed"]["changes"]
    oldest = min(key for key, _ in promoted["found"] if key >= 0)
    yield "P271", "a row is missing", promoted, promoted | {"found": [row for row in promoted["found"] if row[0] != oldest]}
    yield "P271", "the snapshot is older than reported", promoted, promoted | {"found": list(next(snapshots(changes, changes[20][1])).items())}
    takedown = next(call for call in calls if call.get("version") == TAKEDOWN and call["outcome"] == "ok")
    yield "P272", "a taken-down row is still shown", repeated, repeated | {"found": [*repeated["found"], [takedown["key"], [1, 1, 1, 1]]]}

"""Each kind of stored file is damaged in each way, in a busy or an idle collection, beside a restart of every node or a drain.

By default only a few cases run. DAMAGE=each runs every kind in every way, and DAMAGE=all runs those in all four settings.
It relies on the layout of the store and of the nodes' folders. It leaves out the horizon's marks, which a new cluster lacks, and seal files.
Of a record that has two copies it damages one.
"""
import itertools, os, re, threading, time
from pathlib import Path

import pytest

from conftest import attempt, create, eventually, row
from scenarios import S3Request, all_ready, await_release, background, live_keys, metric, rest_call, s3, start_all, stop_all  # noqa: F401

DATA = {"base": r"\.base$", "delta": r"\.delta$", "checkpoint": r"\.checkpoint$"}
RECORDS = {
    "view": "/views/records/", "view_spare": "/views/spares/", "catalog": "^catalog/records/", "generation": "^meta/generations/records/",
    "members": r"/members/[-\d]+$", "bans": r"^bans/.*\.a$", "bans_copy": r"^bans/.*\.b$", "tally": "/tallies/",
    "takedowns": "^takedowns/", "last_writes": "^last-writes/", "written": "/written/",
}
LOCAL = {"image": "*.image", "vectors": "*.originals", "liveness": "*.live", "log": "*.wal"}
WAYS = ["missing", "short", "altered", "unreadable", "hung"]
SETTINGS = [("idle", "restart"), ("busy", "drain"), ("busy", "restart"), ("idle", "drain")]
DELETED, BANNED = 7, 8


def cases():
    pairs = [(kind, way) for kind in [*DATA, *RECORDS, *LOCAL] for way in WAYS if not (kind in LOCAL and way == "hung")]
    return {
        "all": [(*pair, *setting) for pair in pairs for setting in SETTINGS],
        "each": [(*pair, *setting) for pair, setting in zip(pairs, itertools.cycle(SETTINGS))],
        "": [("checkpoint", "altered", "idle", "restart"), ("view+catalog+generation+members+bans+image", "unreadable", "busy", "restart")],
    }[os.environ.get("DAMAGE", "")]


def spoil(data, way):
    half = len(data) // 2
    return data[:half] + (b"" if way == "short" else bytes(byte ^ 1 for byte in data[half:]))


def write(k, path, **body):
    return attempt(rest_call, k, path, collectionName="c", **body) or {}


def owners(k):
    return [node for node in k.nodes if node.startswith("query") and metric(k, node, "tidewater_query_rows", "live")]


def fill(k, store, kinds):
    """Makes the collection c with files of those kinds, and returns its live keys."""
    client, keys = k.client(), set(range(2000))
    create(client)
    client.insert("c", [row(key, note="x" * 1000) for key in keys])
    client.flush("c", timeout=30)
    has = lambda kind: any(re.search((DATA | RECORDS)[kind], name) for name in store.objects.copy())

    def seal_more():
        more = range(max(keys) + 1, max(keys) + 11)
        client.insert("c", [row(key, note="x" * 1000) for key in more])
        keys.update(more)
        client.flush("c", timeout=30)

    if "checkpoint" in kinds:
        assert eventually(lambda: has("checkpoint") or seal_more(), 90), "set-up: there is no checkpoint"
    if "members" in kinds:
        k.cli("drain", k.replicas()[1])
    client.delete("c", ids=[DELETED])
    assert write(k, "bans/create", id=BANNED, reason="fake").get("code") == 0, "set-up: no ban"
    seal_more()
    await_release(k)
    assert eventually(lambda: len(owners(k)) >= 2 and all(kind in LOCAL or has(kind) for kind in kinds), 60), f"set-up: {sorted(store.objects)}"
    return keys - {DELETED, BANNED}


def damage_object(store, refused, kind, way):
    """Damages the newest object of a kind, and returns its name."""
    with store.lock:
        name, data = [item for item in store.objects.copy().items() if re.search((DATA | RECORDS)[kind], item[0])][-1]
        if way == "missing":
            store.objects.pop(name, None)
        elif way in ("short", "altered"):
            store.objects[name] = spoil(data, way)
        else:
            refused[name] = way
    return name


def damage_files(k, nodes, kind, way):
    files = [file for node in nodes for file in Path(k.nodes[node]["dir"]).rglob(LOCAL[kind])]
    assert files, f"set-up: {nodes} have no {kind}"
    for file in files:
        if way in ("short", "altered"):
            attempt(lambda: file.write_bytes(spoil(file.read_bytes(), way)))
            continue
        file.unlink(missing_ok=True)
        if way == "unreadable":
            attempt(file.symlink_to, file.name)


@pytest.mark.parametrize("kinds, way, load, event", cases())
def test_damage_to_a_stored_file(s3, up, kinds, way, load, event):  # noqa: F811
    """P69. No answer is wrong, the ban holds, sealing goes on, and a damaged data file is replaced or reported."""
    refused, kinds, stop = {}, kinds.split("+"), threading.Event()

    class Refusing(S3Request):
        def do_GET(self):
            if (name := self.target()[0]) not in refused or name not in s3.objects:
                return super().do_GET()
            time.sleep(300 * (refused[name] == "hung"))
            return self.refuse(500, "InternalError")

    s3.RequestHandlerClass = Refusing
    if "checkpoint" in kinds:
        up.__self__.env["TIDEWATER_SEAL"] = "4000,2s"
    k = up(gateways=1, store=s3.url, query=3 if event == "drain" else 2, stream=3 + (event == "drain") + ("members" in kinds))
    keys, unsure = fill(k, s3, kinds), set()
    rewritten = lambda: metric(k, "index-1", "tidewater_index_rewritten_rows_total")
    holders, leader, rewritten_before = owners(k), k.replicas()[0], rewritten() if event == "drain" else 0

    def keep_writing():
        for key in itertools.takewhile(lambda _: not stop.wait(0.05), range(10_000, 20_000)):
            unsure.add(key)
            if write(k, "entities/upsert", data=[row(key)]).get("code") == 0:
                keys.add(key)

    writer = background(keep_writing if load == "busy" else stop.wait)
    try:
        if event == "restart":
            stop_all(k)
        names = {kind: damage_object(s3, refused, kind, way) for kind in kinds if kind not in LOCAL}
        for kind in LOCAL.keys() & kinds:
            damage_files(k, [leader] if kind == "log" else holders, kind, way)
        if event == "restart":
            start_all(k)
        else:
            drain = k.cli("drain", holders[0], leader, check=False)
            assert drain.returncode == 0, f"the drain failed: {drain.stdout}"
        assert all_ready(k, 60), f"not ready: {[(node, k.status(node).get('problems')) for node in k.nodes if not k.status(node).get('ready')]}"
    finally:
        stop.set()
        writer.result()

    answers = []
    assert eventually(lambda: answers.append(live_keys(k)) or answers[-1] is not None, 40), "no query succeeds"
    assert keys <= set(answers[-1]) <= keys | unsure, f"lost: {keys - set(answers[-1])}; back: {set(answers[-1]) - keys - unsure}"
    for kind in DATA.keys() & kinds:
        handled = lambda: "file_damaged" in str(k.status("meta-1")) or rewritten() > rewritten_before
        assert eventually(handled, 40), f"{names[kind]} is neither replaced nor reported"
        assert eventually(lambda: k.cli("export", "c", k.dir / "rows.parquet"), 60, every=1), f"{names[kind]} is still needed"
    replies = []
    eventually(lambda: replies.append(write(k, "entities/upsert", data=[row(BANNED)])) or replies[-1].get("code") == 0 or "banned" in str(replies[-1]))
    assert "banned" in str(replies[-1]), f"an upsert of the banned key got {replies[-1]}"
    assert eventually(lambda: write(k, "entities/upsert", data=[row(0)]).get("code") == 0), "no write succeeds"
    assert eventually(lambda: write(k, "collections/flush").get("code") == 0, 40), "nothing is sealed"
    vectors = lambda: write(k, "entities/get", id=[299], outputFields=["vector"])["data"]
    assert eventually(vectors) and vectors()[0]["vector"] == row(299)["vector"], f"a stored vector reads as {attempt(vectors)}"

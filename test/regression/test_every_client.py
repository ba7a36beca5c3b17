"""One scenario through every listed client, with and without lost replies, checked against a model.

The programs in testdata/programs/scenario_* make the calls. LACKS lists what a client has no way to send.
"""
import json
import re
import socket
import subprocess
import sys
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

import numpy as np
import pytest
from pymilvus import DataType

from challenges import ChallengeFilter
from conftest import attempt, eventually
from programs import GO_MODULES, PROGRAMS, REPO, go_program, java_program
from test_clients_finds import create_from
from test_older_sdks import python_with
from test_retries import Relay, pymilvus_3_0_2

FIELDS = {  # each with its type, the values that its rows take in turn, and its options
    "flag": ("BOOL", [True, False], {}),
    "i8": ("INT8", [-128, 0, 127], {}),
    "i16": ("INT16", [32767, -32768, 0], {}),
    "i32": ("INT32", [0, 2**31 - 1, -2**31], {}),
    "i64": ("INT64", [2**63 - 1, 0, -2**53 - 1], {}),
    "f32": ("FLOAT", [0.1, -3e38, 0.0], {}),
    "f64": ("DOUBLE", [0.0, 0.1, 1e300], {}),
    "title": ("VARCHAR", ["", "men's \"coat\" \\ é 椅 🚲", "null"], {"max_length": 64}),
    "info": ("JSON", [{"a": [1, 2.5, "é"], "b": {"c": True}}, {}, {"d": ""}], {}),
    "longs": ("ARRAY", [[1, -2], [], [0]], {"element_type": DataType.INT64, "max_capacity": 8}),
    "tags": ("ARRAY", [[], ["", "é"], ["new"]], {"element_type": DataType.VARCHAR, "max_capacity": 8, "max_length": 8}),
    "ends": ("TIMESTAMPTZ", ["2030-01-01T12:00:00.123000Z", "1969-12-31T23:59:59Z"], {}),
    "place": ("GEOMETRY", ["POINT (1.5 -2)", "LINESTRING (0 0, 1 1)"], {}),
}
LEVELS, READS = ["Session", "Strong", "Bounded", "Eventually"], ["query", "get", "count", "search", "scan", "scan_near"]
LACKS = {
    "pymilvus-3.0.5": set(),
    "pymilvus-3.0.2": set(),
    "pymilvus-2.6.2": {"append", "ends", "place"},
    "pymilvus-2.5.18": {"append", "edit", "ends", "place"},
    "pymilvus-2.4.15": {"append", "edit", "ends", "place", "null"},
    "pymilvus-2.4.0": {"append", "edit", "ends", "place", "null"},
    "node": set(),
    "java": set(),
    "gosdk": {"append", "ends", "place"},
    "oldgo": {"append", "edit", "ends", "place", "null", "scan_near"},
    "own": {"scan"},
    "rest": {"scan", "scan_near"},
}
# How a call may end once its reply is lost. The last is Java's own, for its retry of a delete by ids.
CLEAR_FAILURES = ["outcome unknown", "connection lost", "filter and ids can't be set at the same time"]
UNREADABLE = {"oldgo": {"null"}}  # It is refused a null string, as test_client_limits_finds.py shows.


def rest_call(address, op, name, rows=(), keys=(), where="", level="Strong"):
    read = {"outputFields": ["*"], "consistencyLevel": level}
    route, body = {
        "insert": ("insert", {"data": rows}), "auto": ("insert", {"data": rows}), "upsert": ("upsert", {"data": rows}),
        "edit": ("upsert", {"data": rows, "partialUpdate": True}),
        "append": ("upsert", {"data": rows, "partialUpdate": True, "fieldOps": [{"fieldName": "longs", "op": "ARRAY_APPEND"}]}),
        "delete": ("delete", {"filter": f"id in {list(keys)}"}), "delete_where": ("delete", {"filter": where}),
        "get": ("get", {**read, "id": keys}), "query": ("query", {**read, "filter": where}),
        "count": ("query", {**read, "filter": where, "outputFields": ["count(*)"]}),
        "search": ("search", {**read, "filter": where, "data": [[0] * 4]}),
    }[op]
    try:
        with urllib.request.urlopen(f"http://{address}/v2/vectordb/entities/{route}", json.dumps({"collectionName": name, **body}).encode(), 20) as reply:
            reply = json.load(reply)
    except OSError as error:
        return {"error": f"connection lost: {error}"}
    if reply["code"]:
        return {"error": reply["message"]}
    return {"result": reply["data"][0]["count(*)"] if op == "count" else reply["data"]["insertIds"] if op == "auto" else reply["data"]}


def start(k, sdk, address):
    """Returns a function that makes one call with that client, and gives {"result": ...} or {"error": ...}."""
    if sdk in GO_MODULES:
        argv = [go_program(sdk, "scenario_main.go", f"scenario_{sdk}.go")]
    elif sdk == "java":
        argv = java_program("scenario_java.java")
    elif sdk == "node":
        argv = ["env", f"NODE_PATH={REPO}/test/sdk/node_modules", "node", PROGRAMS / "scenario_node.js"]
    elif sdk == "pymilvus-3.0.2":
        argv = ["env", "PYTHONPATH=" + pymilvus_3_0_2()["PYTHONPATH"], sys.executable, PROGRAMS / "scenario_python.py"]
    elif sdk != "rest":
        argv = [sys.executable if sdk == "pymilvus-3.0.5" else python_with(sdk.removeprefix("pymilvus-")), PROGRAMS / "scenario_python.py"]
    process = sdk != "rest" and k.spawn([*argv, address], stdin=subprocess.PIPE, stdout=subprocess.PIPE, encoding="utf-8")

    def call(op, name, rows=(), keys=(), where="", level="Strong"):
        if sdk == "node":  # JavaScript would round such a number.
            rows = [{**r, "i64": str(r["i64"])} if r.get("i64") else r for r in rows]
        ask = {"op": op, "name": name, "rows": rows, "keys": keys, "where": where, "level": level}
        if sdk == "rest":
            return rest_call(address, **ask)
        print(json.dumps(ask), file=process.stdin, flush=True)
        return json.loads(next(line for line in process.stdout if line.startswith('{"')))  # Some SDKs log there too.
    return call


class WriteRelay(Relay):
    """Once armed, it withholds the replies of the connection that carries the next write, but for challenges. Some SDKs describe the collection first."""
    armed, muted = False, ()

    def pump(self, source, sink, replies):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        challenges = ChallengeFilter()
        while data := source.recv(65536):
            if self.armed and not replies and re.search(rb"extra|title|longs|id in", data):
                self.armed, self.muted = False, (source, sink)
            sink.sendall(challenges.passing(data) if replies and source in self.muted else data)

    def cut(self):
        for s in self.muted:
            attempt(s.shutdown, socket.SHUT_RDWR)


def canonical(row):
    """A row without its nulls, and without the differences in how clients spell one value."""
    forms = {"id": int, "i64": int, "f32": np.float32, "vector": list, "tags": list, "longs": lambda v: [int(n) for n in v],
             "ends": datetime.fromisoformat}
    return {f: forms.get(f, lambda v: v)(v) for f, v in (row | row.get("$meta", {})).items() if v is not None and f not in ("score", "distance", "$meta")}


def differences(found, want):
    found, want = [canonical(r) for r in found], [canonical(r) for r in want]
    if (keys := [r["id"] for r in found]) != (wanted := [r["id"] for r in want]):
        return f"the keys are {keys}, not {wanted}"
    return "; ".join({f: f"row {a['id']} has {f} = {a.get(f)!r}, not {b.get(f)!r}" for a, b in zip(found, want) for f in a | b if a.get(f) != b.get(f)}.values())


class Shop:
    """A collection, and the model of its rows. Its schema leaves out the fields that are named in `lacks`."""

    def __init__(self, k, call, name, lacks, auto=False):
        self.k, self.call, self.name, self.lacks, self.model, self.faults = k, call, name, lacks, {}, []
        self.admin = admin = k.client(1)
        self.fields = [f for f in FIELDS if f not in lacks]
        schema = admin.create_schema(enable_dynamic_field=True).add_field("id", DataType.INT64, is_primary=True, auto_id=auto)
        for f in self.fields:
            schema.add_field(f, DataType[FIELDS[f][0]], nullable=self.nullable(f), **FIELDS[f][2])
        create_from(admin, schema.add_field("vector", DataType.FLOAT_VECTOR, dim=4), name, num_shards=2, consistency_level="Strong")

    def nullable(self, field):
        return not self.lacks & {"null", "null " + FIELDS[field][0]}

    def listing(self, key, edition=0):
        """Greater keys are nearer to the origin, and each field is null in a quarter of the rows."""
        n = key + edition
        values = {f: None if (n + i) % 4 == 0 and self.nullable(f) else FIELDS[f][1][n % len(FIELDS[f][1])] for i, f in enumerate(self.fields)}
        return {"id": key, "vector": [40.0 - key, edition / 2, 0.0, 0.0], **values, "extra": f"lot {key}"}

    def apply(self, op, rows=(), keys=(), **_):
        for r in rows:
            if op in ("insert", "upsert"):
                self.model[r["id"]] = dict(r)
            elif old := self.model.get(r["id"]):
                old.update({"longs": (old["longs"] or []) + r["longs"]} if op == "append" else r)
        for key in keys:
            self.model.pop(key, None)

    def stored(self):
        return sorted((dict(r) for r in self.admin.query(self.name, "id >= 0", ["*"], consistency_level="Strong")), key=lambda r: r["id"])

    def disagreement(self):
        return differences(self.stored(), [self.model[key] for key in sorted(self.model)])

    def note(self, step, fault):
        if fault:
            self.faults.append(f"{self.name}, {step}: {fault}")

    def by_another(self, op, **ask):
        reply = rest_call(self.k.gateways[1], op, self.name, **ask)
        assert "result" in reply, f"set-up: {reply}"
        self.apply(op, **ask)

    def write(self, op, read_back=True, **ask):
        if op not in self.lacks:
            self.note(op, self.call(op, self.name, **ask).get("error"))
            self.apply(op, **ask)
            self.note(f"Session query after {op}", read_back and self.misread("query", "Session"))
            self.note(op, self.disagreement())

    def misread(self, op, level):
        want = [self.model[key] for key in sorted(self.model, reverse=op in ("search", "scan_near")) if key > 1]
        reply = self.call(op, self.name, level=level, **{"keys": list(range(2, 30))} if op == "get" else {"where": "id > 1"})
        if "error" in reply:
            return reply["error"]
        if op == "count":
            return int(reply["result"]) != len(want) and f"the count is {reply['result']}, not {len(want)}"
        if op in ("search", "scan_near"):
            scores = [r.get("score", r.get("distance")) for r in reply["result"]]
            if scores != pytest.approx([np.square(r["vector"]).sum() for r in want], rel=0.01):
                return f"the scores of {[r['id'] for r in reply['result']]} are {scores}"
        return differences(reply["result"], want)

    def read_all(self):
        for level in LEVELS:
            if level in ("Bounded", "Eventually"):  # These may be stale for a while.
                eventually(lambda level=level: not self.misread("query", level), 3)
            for op in (op for op in READS if op not in self.lacks):
                self.note(f"{level} {op}", self.misread(op, level))

    def lose_reply(self, relay, op, ask, applied, meanwhile):
        """The call applies, another client writes, and the connection breaks. The call may then fail, but not as refused."""
        with ThreadPoolExecutor() as pool:
            relay.armed = True
            pending = pool.submit(self.call, op, self.name, **ask)
            try:
                assert eventually(applied, 10, 0.02), f"set-up: the first attempt at {op} did not apply: {self.disagreement()}"
                meanwhile()
            finally:
                relay.cut()
        error = pending.result().get("error")
        self.note(f"{op} with a lost reply", error and not any(words in error for words in CLEAR_FAILURES) and error)
        return pending.result()


def plain_writes(s):
    s.write("insert", rows=[s.listing(key) for key in range(1, 13)])
    s.write("upsert", rows=[s.listing(key, 1) for key in (2, 3, 13)])
    s.write("delete", keys=[4, 5, 29])
    s.write("delete_where", where="extra in ['lot 6', 'lot 7']", keys=[6, 7])
    s.write("edit", rows=[{"id": key, "title": "edited", "extra": "edited"} for key in (4, 8, 9)])
    s.write("edit", rows=[{"id": key, "i32": None} for key in (8, 9)])
    s.write("append", rows=[{"id": key, "longs": [7]} for key in (5, 9, 10)])
    s.write("insert", rows=[s.listing(4, 1), s.listing(6, 1)])
    s.write("delete", keys=[4])
    s.read_all()


def lost_replies(s, relay):
    s.write("insert", rows=[s.listing(key) for key in range(1, 9)])
    for op, ask, later, its in [
        ("insert", {"rows": [s.listing(9), s.listing(10)]}, "delete", {"keys": [9]}),
        ("upsert", {"rows": [s.listing(2, 1)]}, "upsert", {"rows": [s.listing(2, 2)]}),
        ("upsert", {"rows": [s.listing(7, 1)]}, "delete", {"keys": [8]}),
        ("edit", {"rows": [{"id": 3, "title": "edited"}]}, "upsert", {"rows": [s.listing(3, 2)]}),
        ("append", {"rows": [{"id": 4, "longs": [7]}]}, "delete", {"keys": [29]}),
        ("delete", {"keys": [5]}, "upsert", {"rows": [s.listing(5, 2)]}),
        ("delete_where", {"where": "extra == 'lot 6'", "keys": [6]}, "upsert", {"rows": [s.listing(6, 2)]}),
    ]:
        if op not in s.lacks:
            s.apply(op, **ask)
            s.lose_reply(relay, op, ask, lambda: not s.disagreement(), lambda later=later, its=its: s.by_another(later, **its))
            s.note(f"{op} with a lost reply", s.disagreement() or s.misread("query", "Strong"))
    s.read_all()


def auto_ids(s, relay):
    rows = [{f: v for f, v in s.listing(key).items() if f != "id"} for key in range(4)]
    first = s.call("auto", s.name, rows=rows[:2])
    s.note("insert", first.get("error"))
    second = s.lose_reply(relay, "auto", {"rows": rows[2:]}, lambda: len(s.stored()) == 4, lambda: None)
    stored = sorted(s.stored(), key=lambda r: r["extra"])
    keys = first["result"] + second.get("result", [r["id"] for r in stored[2:4]])
    s.note("inserts", differences(stored, [{**r, "id": key} for r, key in zip(rows, keys)]))


def changes_of_definition(s):
    """The client writes a field that was added since it cached the schema, and takes a key down twice where deletes are bans."""
    s.admin.add_collection_field(s.name, field_name="stock", data_type=DataType.INT64, nullable=True)
    error = s.call("upsert", s.name, rows=(rows := [{**s.listing(2, 2), "stock": 5}])).get("error")
    if not error:
        s.apply("upsert", rows=rows)
    elif not re.search("refused.*dynamic field", error):  # Some clients never refresh their schema.
        s.note("upsert of a new field", error)
    s.note("upsert of a new field", s.disagreement())
    s.k.rest("collections/alter_properties", {"collectionName": s.name, "properties": {"tidewater.deletes_are_bans": "true"}})
    s.write("delete", read_back=False, keys=[11])
    bans = s.k.rest("bans/get", key := {"collectionName": s.name, "id": [11]})["data"]
    s.k.rest("bans/lift", {**key, "banIds": [ban["banId"] for ban in bans], "reason": "a mistake"})
    s.by_another("upsert", rows=[s.listing(11, 1)])
    s.write("delete", read_back=False, keys=[11])


def without_faults(k, sdk):
    """Plays the first half, and returns a function that plays the half with lost replies and gives every disagreement."""
    relay, prefix = WriteRelay(k.gateways[0]), re.sub(r"\W", "_", sdk)
    call, lacks = start(k, sdk, relay.address), LACKS[sdk]
    # Another client writes these rows, so they have the types and nulls that this one cannot send.
    others = Shop(k, call, prefix + "_others", lacks & set(READS) | UNREADABLE.get(sdk, set()))
    others.by_another("upsert", rows=[others.listing(key) for key in range(1, 13)])
    others.by_another("delete", keys=[3])
    if sdk == "own":  # Its sessions are real ones, which owe it another's writes only once it has seen them.
        others.note("Strong query", others.misread("query", "Strong"))
    others.read_all()
    plain_writes(plain := Shop(k, call, prefix + "_plain", lacks))
    changes_of_definition(plain)
    lossy, auto = Shop(k, call, prefix + "_lossy", lacks), Shop(k, call, prefix + "_auto", lacks, auto=True)

    def with_lost_replies():
        lost_replies(lossy, relay)
        auto_ids(auto, relay)
        return others.faults + plain.faults + lossy.faults + auto.faults
    return with_lost_replies


@pytest.mark.parametrize("sdks", [[sdk for sdk in LACKS if sdk.startswith("pymilvus")], ["gosdk", "oldgo", "own"], ["java", "node", "rest"]],
                         ids=["pymilvus", "go", "java-node-rest"])
@pytest.mark.minutes(1)
def test_every_client_agrees_with_the_model(up, sdks):
    """The clients lose their replies side by side, since a retry that conflicts can take seconds to end."""
    k = up()
    with ThreadPoolExecutor(len(sdks)) as pool:
        second_halves = [pool.submit(without_faults(k, sdk)) for sdk in sdks]
    faults = [fault for half in second_halves for fault in half.result()]
    assert not faults, "\n".join([f"{len(faults)} steps disagree with the model", *faults[:20]])

"""Calls within the stated limits that exhaust a gateway's memory, hold up other callers, or outlive their own."""
import json
import signal
import subprocess
import time

import pytest
from pymilvus import DataType

from conftest import BINARY, attempt, bug, create, row
from scenarios import background, bare_schema, peak_mb


pytestmark = pytest.mark.cores(3)

def call(k, path, gateway=0, seconds=30, level="admin", **body):
    """A REST call's reply. The server is told its deadline, and the client leaves a second later."""
    url, deadline = f"{k.urls[gateway]}/v2/vectordb/{path}", {"Request-Timeout": str(seconds)}
    return json.loads(k.http(url, json.dumps(body).encode(), level=level, headers=deadline, timeout=seconds + 1))


# docs/security.md gives results 1,056 MiB, and the process "two or three times what is charged".
MOST_MB = 4096


def peak_during_search(k, vectors, limit, fields):
    """The first gateway's peak memory in one search with a read token. It is killed once it passes MOST_MB."""
    search = background(call, k, "entities/search", seconds=120, level="read", collectionName="c",
                        data=[[i, 1, 0, 0] for i in range(vectors)], limit=limit, outputFields=fields, consistencyLevel="Strong")
    while (peak := peak_mb(k, "gateway-1")) <= MOST_MB and not search.done():
        time.sleep(0.02)
    if peak > MOST_MB:
        k.signal("gateway-1", signal.SIGKILL)
    else:
        assert search.result(), "set-up: the search was neither answered nor refused"
    return peak


@pytest.mark.parametrize("where", ["default_of_an_added_field", "control_stored_in_the_rows"])
@bug(475)
def test_X1_search_that_returns_an_added_fields_default(up, where):
    k, text = up(secure=True), "x" * 20000
    client = k.client()
    client.create_collection("c", schema=bare_schema(client, 4), num_shards=1)
    client.insert("c", [row(i) for i in range(1000)])
    client.add_collection_field("c", field_name="terms", data_type=DataType.VARCHAR, max_length=65535, nullable=True, default_value=text)
    if "control" in where:
        client.upsert("c", [row(i, terms=text) for i in range(1000)])
    peak = peak_during_search(k, 400, 1000, ["terms"])
    assert peak <= MOST_MB, f"one search of 7 KB with a read token took the gateway past {peak} MB, where the test killed it"


@pytest.mark.parametrize("fields", [["*"], ["a0"]], ids=["sixty_null_arrays", "control_one_null_array"])
@bug(475)
def test_X2_search_that_returns_many_null_fields(up, fields):
    k = up(secure=True)
    client = k.client()
    schema = bare_schema(client, 4)
    for i in range(60):
        schema.add_field(f"a{i}", DataType.ARRAY, element_type=DataType.INT64, max_capacity=4, nullable=True)
    client.create_collection("c", schema=schema, num_shards=1)
    client.insert("c", [row(i) for i in range(1000)])
    peak = peak_during_search(k, 1000, 1000, fields)
    assert peak <= MOST_MB, f"one search of 16 KB with a read token took the gateway past {peak} MB, where the test killed it"


@pytest.mark.parametrize("exponent", ["e-300", ""], ids=["tiny_coordinates", "control_plain_coordinates"])
@bug(475)
def test_X3_search_that_returns_shapes_with_long_text(up, exponent):
    k = up(secure=True)
    client = k.client()
    client.create_collection("c", schema=bare_schema(client, 4).add_field("place", DataType.GEOMETRY), num_shards=1)
    line = "LINESTRING (" + ",".join(f"{i + 1}{exponent} 1{exponent}" for i in range(400)) + ")"
    client.insert("c", [row(i, place=line) for i in range(200)])
    peak = peak_during_search(k, 200, 200, ["place"])
    assert peak <= MOST_MB, f"one search of 3 KB with a read token took the gateway past {peak} MB, where the test killed it"


def triangles(n, meeting):
    """A valid shape of n triangles, which all meet in one point or else lie apart."""
    tip = lambda i: "0 0" if meeting else f"{2 * i + 1} 0"
    return "MULTIPOLYGON (" + ",".join(f"(({tip(i)},{2 * i + 1} 99999,{2 * i + 2} 99999,{tip(i)}))" for i in range(n)) + ")"


def within_any(shapes, meeting):
    return " or ".join(f"st_within(place, '{triangles(840 - i, meeting)}')" for i in range(shapes))


def with_places(k):
    client = k.client()
    client.create_collection("c", schema=bare_schema(client, 4).add_field("place", DataType.GEOMETRY), num_shards=1)
    client.insert("c", [row(i, place=f"POINT ({i} -1)") for i in range(100)])
    client.flush("c", timeout=60)
    time.sleep(3)
    return client


def slowest(probe, until):
    """The longest that a call took, and the messages of those that failed."""
    worst, failures = 0, set()
    while not until():
        began = time.monotonic()
        reply = attempt(probe) or {"code": -1, "message": "no reply"}
        worst = max(worst, time.monotonic() - began)
        if reply["code"]:
            failures.add(reply["message"][:150])
        time.sleep(0.05)
    return worst, failures


SHAPES = pytest.mark.parametrize("meeting", [True, False], ids=["triangles_that_meet", "control_triangles_apart"])


@SHAPES
@bug(476)
def test_X4_one_search_with_a_shape_holds_up_another_collections(up, meeting):
    k = up(secure=True)
    client = with_places(k)
    create(client, "other")
    client.insert("other", [row(i) for i in range(5000)])
    client.flush("other", timeout=60)
    time.sleep(3)
    search = background(call, k, "entities/search", seconds=20, level="read", collectionName="c",
                        data=[[i, 1, 0, 0] for i in range(1000)], limit=10, filter=within_any(1, meeting))
    plain = lambda: call(k, "entities/search", 1, collectionName="other", data=[[1, 1, 0, 0]], limit=3)
    worst, failures = slowest(plain, search.done)
    assert worst < 0.5 and not failures, f"a plain search of another collection, by another token and gateway, took {worst:.1f} s; failures: {failures}"


@SHAPES
@bug(476)
def test_X5_delete_by_filter_with_shapes_blocks_deletes_by_key(up, meeting):
    k = up()
    with_places(k)
    delete = background(call, k, "entities/delete", seconds=50, collectionName="c", filter="id == 7 or " + within_any(4, meeting))

    def rewrite():
        while not delete.done():
            attempt(call, k, "entities/upsert", 1, collectionName="c", data=[row(7, place="POINT (7 -1)")])
    for _ in range(4):
        background(rewrite)
    by_key = lambda: call(k, "entities/delete", collectionName="c", filter=f"id in [{time.time_ns()}]")
    worst, failures = slowest(by_key, delete.done)
    assert worst < 1.5 and not failures, f"with no fault, a delete by key took {worst:.1f} s; failures: {failures}"


def cores_used(k, node, seconds):
    ticks = lambda: sum(map(int, k.proc(node, "stat").split()[13:15]))
    before = ticks()
    time.sleep(seconds)
    return (ticks() - before) / 100 / seconds


@SHAPES
@bug(477)
def test_X6_insert_of_shapes_goes_on_after_its_deadline(up, meeting):
    k = up()
    with_places(k)
    attempt(call, k, "entities/insert", seconds=3, collectionName="c", data=[row(i, place=triangles(840, meeting)) for i in range(200)])
    time.sleep(20)
    used = cores_used(k, "gateway-1", 5)
    assert used < 0.3, f"20 s after its caller had timed out and left, an insert of 5 MB still took {used:.1f} cores"


@pytest.mark.parametrize("replica, gateways, rate", [("remote", 8, 5000), ("remote", 8, 400), ("local", 2, 5000)],
                         ids=["stateless", "control_stateless_below_saturation", "control_local_replicas"])
@bug(480)
@pytest.mark.cores(4)
def test_K22_overloaded_gateways_refuse_only_the_excess(up, replica, gateways, rate):
    """For four cores, which 5,000 queries a second saturate."""
    k = up(gateways=gateways, **{"read-replica": replica})
    flags = "--rows 6000 --dim 768 --soak --shards 3 --warm-up 3s --duration 6s --recall-samples 0 --skip-compaction"
    subprocess.run([BINARY, "bench", f"--cluster={k.dir}", f"--rate={rate}", f"--save={k.dir}/run.json", *flags.split()], capture_output=True, timeout=90, check=False)
    report = json.loads((k.dir / "run.json").read_text())
    answered = report["queries_per_second_per_core"] * report["cores_given"]
    deletes = next(c["detail"] for c in report["conditions"] if c["name"] == "deletes")
    print(f"{answered:.0f} of {rate} queries a second; deletes: {deletes}")
    assert answered >= 300, f"of {rate} queries a second only {answered:.0f} were answered; deletes: {deletes}"

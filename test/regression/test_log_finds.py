"""Finds in the write path and snapshots: read replicas, stateless gateways, changes of layout and idle collections."""
# ruff: noqa: B023 (each closure is called within its own turn of the loop)
import http.client
import itertools
import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from pymilvus import DataType
from pymilvus.grpc_gen import milvus_pb2

from conftest import bug, create, eventually, free_ports, ids, row
from scenarios import await_release, background, give_new_address, rest, s3, set_flag, stub_of  # noqa: F401


def gateways_of(k):
    return [name for name in k.nodes if name.startswith("gateway")]


def add_gateway(k):
    """Starts one more gateway, as an operator would, and returns its number among k.urls once it is ready."""
    name, api = f"gateway-{len(k.urls) + 1}", f"127.0.0.1:{free_ports()}"
    k.nodes[name] = {"argv": list(k.nodes[gateways_of(k)[0]]["argv"])}
    for flag, value in ("--name", name), ("--dir", k.dir / name), ("--api", api):
        set_flag(k, name, flag, value)
    give_new_address(k, name)
    k.gateways.append(api)
    k.urls.append("http://" + api)
    k.start(name)
    assert eventually(lambda: k.status(name)["ready"]), "set-up: the new gateway is not ready"
    return len(k.urls) - 1


def with_gateways(up, count):
    k = up(gateways=2)  # The fixture reserves only two ports.
    for _ in range(count - 2):
        add_gateway(k)
    return k


class Pages:
    """The calls of pymilvus's query iterator, each sent to a gateway of the caller's choice, as by a load balancer."""

    def __init__(self, k):
        self.k, self.snapshot, self.last = k, 0, -1

    def next(self, gateway):
        """Returns the next two keys, or the reason why the call failed."""
        request = milvus_pb2.QueryRequest(collection_name="c", expr=f"id > {self.last}", output_fields=["id"], guarantee_timestamp=self.snapshot)
        for key, value in ("iterator", "True"), ("limit", "2"):
            request.query_params.add(key=key, value=value)
        reply = stub_of(self.k, gateway).Query(request, timeout=20)
        if reply.status.code:
            return reply.status.reason
        keys = list(reply.fields_data[0].scalars.long_data.data)
        self.snapshot, self.last = self.snapshot or reply.session_ts, keys[-1]
        return keys

    def expected(self):
        return [self.last + 1, self.last + 2]


def sealed_collection(k):
    client = k.client()
    create(client)
    client.insert("c", [row(key) for key in range(1000)])
    client.flush("c", timeout=30)
    return client


new_keys = itertools.count(10_000)


def write_and_seal(k, client):
    """A few new listings, which are then sealed and leave the log, as any do within seconds."""
    for _ in range(3):
        client.insert("c", [row(next(new_keys))])
        client.flush("c", timeout=30)
    await_release(k)
    time.sleep(4)


@pytest.mark.parametrize("before", [pytest.param(6, id="seventh"), pytest.param(5, id="control-sixth")])
@bug(483)
def test_L1_iterator_goes_on_through_a_gateway_that_has_joined(up, before):
    k = with_gateways(up, before)
    client, pages = sealed_collection(k), Pages(k)
    assert pages.next(0) == [0, 1] and pages.next(1) == [2, 3], "set-up: the first pages"
    write_and_seal(k, client)
    new = add_gateway(k)
    time.sleep(3)
    assert pages.next(2) == [4, 5], "set-up: the older gateways still hold the snapshot"
    page = pages.next(new)
    assert page == [6, 7], f"gateway {new + 1} is ready, and every other gateway holds the snapshot, but the page failed: {page}"


@pytest.mark.parametrize("standby_is_used", [pytest.param(False, id="idle"), pytest.param(True, id="control-in-use")])
@bug(484)
def test_L2_iterator_fails_over_to_a_gateway_that_has_had_no_calls(up, standby_is_used):
    k = up(gateways=2)
    client, standby, pages = sealed_collection(k), k.client(1), Pages(k)
    for _ in range(19):  # 95 s, in which the first gateway serves every page
        assert pages.expected() == pages.next(0), "set-up: a page"
        if standby_is_used:
            ids(standby, among=[1])
        time.sleep(5)
    write_and_seal(k, client)
    assert pages.expected() == pages.next(0), "set-up: a page"
    k.kill(gateways_of(k)[0])
    expected, page = pages.expected(), pages.next(1)
    assert page == expected, f"the second gateway was up and well throughout, but the page failed: {page}"


def call_after_a_change(k, change, path, paused, **body):
    """Makes a change of definition through the first gateway, perhaps while the second is paused. Once that
    has been acknowledged, it sends a REST call to the second, lets that run again, and returns its reply."""
    second, connection = gateways_of(k)[1], http.client.HTTPConnection(k.gateways[1], timeout=20)

    def send(path, **body):
        connection.request("POST", "/v2/vectordb/" + path, json.dumps({"collectionName": "c", **body}), {"client-request-unixmsec": str(int(time.time() * 1000))})

    time.sleep(2)
    send("entities/get", id=[0])
    assert json.load(connection.getresponse())["code"] == 0, "set-up: the second gateway does not answer"
    if paused:
        k.signal(second, signal.SIGSTOP)
    try:
        change()
        send(path, **body)
    finally:
        k.signal(second, signal.SIGCONT)
    return json.load(connection.getresponse())


PAUSED = pytest.mark.parametrize("paused", [pytest.param(True, id="paused"), pytest.param(False, id="control-not-paused")])


@PAUSED
@pytest.mark.parametrize("layout", ["local", "remote"])
@bug(401)
def test_L3_value_of_an_added_field_is_stored_by_every_gateway(up, s3, layout, paused):  # noqa: F811
    """A writer that is already running uses a new field, once the call that added it has returned."""
    k = up(store=s3.url, **{"read-replica": layout})
    client, writer, second, wrong = k.client(), k.client(1), gateways_of(k)[1], {}
    create(client)
    writer.upsert("c", [row(100)])
    s3.delay = 0.02  # as a real object store has
    for key in range(4 if layout == "local" else 12):  # A stateless gateway's poll often wins the race.
        field = f"stock{key}"
        time.sleep(2)
        if paused:
            k.signal(second, signal.SIGSTOP)
        try:
            client.add_collection_field("c", field_name=field, data_type=DataType.INT64, nullable=True, default_value=1, timeout=30)
            upsert = background(writer.upsert, "c", [row(key, **{field: 0})], timeout=20)
            time.sleep(0.1)
        finally:
            k.signal(second, signal.SIGCONT)
        assert upsert.result() or paused, "set-up: the upsert failed"
        if upsert.result():
            stored = client.query("c", f"id == {key}", [field], consistency_level="Strong")[0][field]
            if stored != 0:
                wrong[key] = stored
    assert not wrong, f"upserts that set the new field to 0 were acknowledged, and strong reads return these values by key: {wrong}"


@PAUSED
@bug(401)
def test_L3_new_row_has_its_whole_time_to_live_through_every_gateway(up, s3, paused):  # noqa: F811
    k = up(store=s3.url)
    client, writer, second = k.client(), k.client(1), gateways_of(k)[1]
    names = ["c", "d", "e"]
    for name in names:
        create(client, name)
        writer.upsert(name, [row(100)])
    s3.delay = 0.02
    if paused:
        k.signal(second, signal.SIGSTOP)
    try:
        for name in names:
            client.alter_collection_properties(name, {"collection.ttl.seconds": 10}, timeout=30)
        time.sleep(11)
        inserts = [background(writer.insert, name, [row(1)], timeout=20) for name in names]
        time.sleep(0.1)
    finally:
        k.signal(second, signal.SIGCONT)
    sent = time.monotonic()
    assert all(insert.result() for insert in inserts) or paused, "set-up: an insert failed"
    lost = [name for name, insert in zip(names, inserts) if insert.result() and not ids(client, name, among=[1])]
    age = time.monotonic() - sent
    assert age < 8, "set-up: the calls were too slow"
    assert not lost, f"rows that should live for 10 s were acknowledged, and were gone from {lost} within {age:.1f} s"


@PAUSED
@pytest.mark.parametrize("layout", ["local", "remote"])
@bug(401)
def test_L4_delete_by_an_added_field_means_that_field_on_every_gateway(up, s3, layout, paused):  # noqa: F811
    """A dynamic field is made a real one. Row 1 is then restocked and row 2 sells out, and the sold-out rows are deleted."""
    k = up(store=s3.url, **{"read-replica": layout})
    client, wrong = k.client(), []
    create(client)
    s3.delay = 0.02
    for first in range(0, 40 if layout == "local" else 100, 10):
        field, restocked, sold = f"stock{first}", first + 1, first + 2
        client.insert("c", [row(restocked, **{field: 0}), row(sold, **{field: 5})])

        def change():
            client.add_collection_field("c", field_name=field, data_type=DataType.INT64, nullable=True, timeout=30)
            k.rest("entities/upsert", {"collectionName": "c", "data": [row(sold, **{field: 0})]})
            k.rest("entities/upsert", {"collectionName": "c", "partialUpdate": True, "data": [{"id": restocked, field: 5}]})
            assert [r["id"] for r in client.query("c", f"{field} == 0", ["id"], consistency_level="Strong")] == [sold], "set-up: the filter"

        reply = call_after_a_change(k, change, "entities/delete", paused, filter=f"{field} == 0")
        left = ids(client, among=[restocked, sold])
        if restocked not in left or reply["code"] == 0 and sold in left:
            wrong.append(f"of {restocked} (stock 5) and {sold} (stock 0), {left} is left")
    assert not wrong, f"deletes of the rows with stock 0 removed others: {wrong}"


@PAUSED
@bug(401)
def test_L4_takedown_in_a_partition_that_was_made_again(up, s3, paused):  # noqa: F811
    k = up(store=s3.url)
    client, shown = k.client(), []
    create(client)
    client.create_partition("c", "deals")
    s3.delay = 0.02
    for key in range(1, 4):
        def change():
            client.release_partitions("c", ["deals"], timeout=30)
            client.drop_partition("c", "deals", timeout=30)
            client.create_partition("c", "deals", timeout=30)
            client.load_partitions("c", ["deals"], timeout=30)
            client.insert("c", [row(key)], partition_name="deals")
            assert ids(client, among=[key]) == [key], "set-up: the row"

        reply = call_after_a_change(k, change, "entities/delete", paused, filter=f"id in [{key}]", partitionName="deals")
        assert reply["code"] == 0 or paused, f"set-up: {reply}"
        if reply["code"] == 0:
            shown += ids(client, among=[key])
    assert not shown, f"the takedowns of {shown} were acknowledged, and strong reads still return them"


def long_search(k, level):
    """Fills c, and returns a call that makes one exact search of about 16 s, with many vectors."""
    client, rng = k.client(), np.random.default_rng(1)
    create(client, dimension=128)
    k.load("c", rng.random((100_000, 128)))

    def search(n):
        return client.search("c", rng.random((n, 128)).astype("f4"), limit=1, search_params={"params": {"recall": 1}}, consistency_level=level, timeout=150)

    def seconds(n):
        began = time.monotonic()
        search(n)
        return time.monotonic() - began

    vectors = min(int(100 * 16 / min(seconds(100) for _ in range(3))), 16384)
    return lambda: search(vectors)


@pytest.mark.parametrize("before", [pytest.param(6, id="seventh"), pytest.param(5, id="control-sixth")])
@bug(485)
def test_L5_long_bounded_search_outlasts_the_joining_of_a_gateway(up, before):
    k = with_gateways(up, before)
    with ThreadPoolExecutor(1) as pool:
        call = pool.submit(long_search(k, "Bounded"))
        time.sleep(1)
        add_gateway(k)
        time.sleep(8)
        assert not call.done() or call.exception(), "set-up: the search was too quick"
        assert not call.exception(), f"gateway {before + 1} joined, and a search at the first failed: {call.exception()}"


@pytest.mark.parametrize("before", [pytest.param(7, id="seventh"), pytest.param(8, id="control-eighth")])
@bug(486)
def test_L6_iterator_goes_on_when_a_stopped_gateway_is_forgotten(up, before):
    k = with_gateways(up, before)
    k.cli("horizon", "10s")  # A dead node is otherwise forgotten after a day.
    client, pages = sealed_collection(k), Pages(k)
    assert eventually(lambda: not any(k.status(node).get("read_replica") for node in gateways_of(k))), "set-up: the layout"
    assert pages.next(0) == [0, 1] and pages.next(0) == [2, 3], "set-up: the first pages"
    write_and_seal(k, client)
    last = gateways_of(k)[-1]
    k.signal(last, signal.SIGTERM)
    assert eventually(lambda: last not in k.cli("status", check=False).stdout, 60, every=1), "set-up: the gateway is still listed"
    for _ in range(20):
        expected, page = pages.expected(), pages.next(0)
        assert page == expected, f"no node that served or held this iterator has failed, but its page did: {page}"
        time.sleep(1)


@pytest.mark.parametrize("layout", [pytest.param("remote", id="stateless"), pytest.param("local", id="control-local")])
@bug(481)
def test_L7_queries_go_on_while_one_stream_node_cannot_reach_the_query_nodes(up, layout):
    k = up(**{"read-replica": layout})
    write_and_seal(k, sealed_collection(k))
    for node in k.nodes:
        for direction in ("to", "from") if node.startswith("query") else ():
            k.failpoint([k.streams[0]], f"link/{direction}/{k.nodes[node]['addr']}", "fail")
    time.sleep(10)
    calls = []
    for i in range(60):
        calls.append(background(rest, k, i % 2, "entities/query", collectionName="c", filter="id >= 0", limit=10))
        time.sleep(0.4)
    failed = [reply["message"] for call in calls if (reply := call.result() or {"code": -1, "message": "no reply"})["code"]]
    ready = [node for node in gateways_of(k) if k.status(node).get("ready")]
    assert not failed, f"{len(failed)} of 60 queries failed, while {ready} were ready and two replicas were well: {failed[-1]}"


@pytest.mark.parametrize("layout, pause", [pytest.param("remote", 0.6, id="stateless"), pytest.param("remote", 0, id="control-no-pause"), pytest.param("local", 0.6, id="control-local")])
@bug(482)
def test_L8_long_search_outlasts_a_short_pause_of_one_stream_node(up, layout, pause):
    k = up(gateways=1, **{"read-replica": layout})
    with ThreadPoolExecutor(1) as pool:
        call = pool.submit(long_search(k, "Strong"))
        time.sleep(4)
        assert not call.done(), "set-up: the search was too quick"
        for node in k.streams if pause else ():  # one at a time
            k.signal(node, signal.SIGSTOP)
            time.sleep(pause)
            k.signal(node, signal.SIGCONT)
            time.sleep(1)
        assert not call.exception(), f"a stream node paused for {pause} s, and the search failed: {call.exception()}"


@PAUSED
@bug(401)
def test_L9_delete_spares_a_collection_to_which_it_is_no_longer_forwarded(up, s3, paused):  # noqa: F811
    """After a change of model the forwarding is ended, and the old collection, c, is cleared by key."""
    k = up(store=s3.url)
    client, forwarding, keys = k.client(), "tidewater.forward_takedowns_to", [1, 2, 3]
    for name in "c", "new":
        create(client, name)
        client.insert(name, [row(key) for key in keys])
    s3.delay = 0.02
    for key in keys:
        k.rest("collections/alter_properties", {"collectionName": "c", "properties": {forwarding: "new"}})
        end = lambda: k.rest("collections/drop_properties", {"collectionName": "c", "propertyKeys": [forwarding]})
        reply = call_after_a_change(k, end, "entities/delete", paused, filter=f"id in [{key}]")
        assert reply["code"] == 0 or paused, f"set-up: {reply}"
    left = ids(client, "new")
    assert left == keys, f"only rows of c were deleted, each after the forwarding had ended, and of {keys} the other collection has {left}"


@pytest.mark.parametrize("restarted", [pytest.param(2, id="majority"), pytest.param(0, id="control-no-fault")])
@bug(487)
def test_L10_guarantee_timestamp_in_the_past_is_not_called_invalid(up, restarted):
    k = up()
    client, stub, reasons, stop = k.client(), stub_of(k), [], []
    create(client, shards=3)
    client.insert("c", [row(1)])

    def ask():
        while not stop:
            request = milvus_pb2.QueryRequest(collection_name="c", expr="id > 0", consistency_level="Customized", guarantee_timestamp=int(time.time() * 1000) << 18)
            reasons.append(stub.Query(request, timeout=10).status.reason)
            time.sleep(0.05)

    askers = [background(ask) for _ in range(4)]
    for _ in range(5):
        for node in k.streams[:restarted]:
            k.kill(node)
        time.sleep(4)
        for node in k.streams[:restarted]:
            k.start(node)
        time.sleep(3)
    stop.append(True)
    assert all(asker.result() for asker in askers) and "" in reasons, "set-up: the queries"
    invalid = [reason for reason in reasons if "invalid request" in reason]
    assert not invalid, f"{len(invalid)} queries whose timestamp was the time of sending were refused as invalid: {invalid[0]}"

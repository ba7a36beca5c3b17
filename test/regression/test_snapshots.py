"""What a read sees: snapshots, iterators, drops and deletes by filter."""
import ctypes, http.client, json, platform, re, struct, time
from concurrent.futures import ThreadPoolExecutor
from signal import SIGCONT, SIGSTOP

import grpc
import numpy as np
import pytest
from pymilvus.grpc_gen import milvus_pb2
from pymilvus.grpc_gen.milvus_pb2 import QueryRequest
from pymilvus.grpc_gen.milvus_pb2_grpc import MilvusServiceStub

from conftest import attempt, bug, create, eventually, ids, row
from scenarios import stub_of, upsert_request


def test_drop_and_recreate_with_unreadable_store(up):
    """A collection is dropped and made again while a gateway and two of its replicas cannot read the store.
    Calls may be refused, but that gateway neither shows dropped rows nor acknowledges writes that are lost."""
    k = up(stream=6)
    a, b = k.client(0), k.client(1)
    create(a, "pad")  # so that the old and the new collection get different replicas
    create(a)
    a.insert("c", [row(1), row(2)])
    assert ids(b) == [1, 2]
    zone = k.replicas()[:2] + ["gateway-2"]
    a.drop_collection("pad")
    k.failpoint(zone, "blob/read", "fail")
    dropped = attempt(a.drop_collection, "c", timeout=30)
    shown = dropped and attempt(ids, b)
    created = dropped and attempt(create, a)
    acknowledged = created and attempt(b.insert, "c", [row(9)], timeout=8)
    k.failpoint(zone, "blob/read", "")
    assert created or eventually(lambda: attempt(a.drop_collection, "c") and attempt(create, a))
    assert eventually(lambda: b.insert("c", [row(10)], timeout=8) and 10 in ids(a))
    lost = bool(acknowledged) and 9 not in ids(a)
    assert not shown and not lost, f"dropped rows shown: {shown}; acknowledged insert lost: {lost}"


def test_drop_with_slow_store(up):
    """A collection is dropped while every read of the store takes 2 s.
    Once the drop is acknowledged, no gateway returns its rows."""
    k = up()
    a, b = k.client(0), k.client(1)
    create(a)
    a.insert("c", [row(1)])
    assert ids(b) == [1]
    k.failpoint(k.nodes, "blob/read", "sleep 2s")
    shown = attempt(a.drop_collection, "c", timeout=60) and attempt(ids, b)
    k.failpoint(k.nodes, "blob/read", "")
    assert eventually(lambda: attempt(a.drop_collection, "c") and not b.has_collection("c"))
    assert not shown, f"a strong query after the drop returned {shown}"


def test_delete_by_filter_racing_an_upsert(up):
    """With no faults, a delete of state == "draft" races an upsert that makes the row "live".
    In either order the live row survives."""
    k = up()
    a, b, deletes = k.client(0), k.client(1), []
    create(a)
    a.insert("c", [row(1000, state="draft")])
    with ThreadPoolExecutor() as pool:
        for key in range(200):
            a.upsert("c", [row(key, state="draft")])
            pending = pool.submit(attempt, b.delete, "c", filter='state == "draft"')
            time.sleep(0.001 * (key % 8))
            a.upsert("c", [row(key, state="live")])
            deletes.append(pending.result() is not None)
    assert sum(deletes) > 100 and not ids(a, among=[1000])
    lost = 200 - len(ids(a))
    assert lost == 0, f"{lost} of 200 live rows were removed by a filter that they did not match"


def test_query_iterator_is_a_snapshot(up):
    """After an iterator's first page, one row is deleted, one is changed and one is added.
    It returns the rows as they were when it began, though it may hide the deleted one (promise 6)."""
    client = up().client()
    create(client)
    client.insert("c", [row(key, edition=1) for key in range(10)])
    pages = client.query_iterator("c", batch_size=2, filter="id >= 0", output_fields=["edition"], consistency_level="Strong")
    seen = list(pages.next())
    assert len(seen) == 2
    client.delete("c", ids=[5])
    client.upsert("c", [row(7, edition=2), row(99, edition=2)])
    while page := pages.next():
        seen += page
    later = [r["id"] for r in seen if r["edition"] != 1]
    assert not later, f"the iterator returned rows {later} as written after it began"
    assert [r["id"] for r in seen if r["id"] != 5] == [0, 1, 2, 3, 4, 6, 7, 8, 9], "the iterator skipped or repeated a row"


REALTIME, MONOTONIC = 0, 1


def stop(k, node):
    k.signal(node, SIGSTOP)
    assert eventually(lambda: "stopped" in k.proc(node, "status"), 5, 0.001), "set-up: the node did not stop"


def shift_clock(k, node, clock, seconds):
    """Makes one of a stopped node's clocks differ from the machine's, by replacing clock_gettime in that process's vDSO."""
    if platform.machine() != "x86_64":
        pytest.skip("it needs x86-64")
    vdso = lambda maps: [int(n, 16) for n in re.search(r"^(\w+)-(\w+) .*\[vdso\]", maps, re.M).groups()]
    start, end = vdso(open("/proc/self/maps").read())
    entry = ctypes.cast(getattr(ctypes.CDLL("linux-vdso.so.1"), "__vdso_clock_gettime"), ctypes.c_void_p).value - start
    add = (bytes.fromhex("488b06 4869c000ca9a3b 48034608 48b9") + struct.pack("<q", int(seconds * 1e9))  # the time in nanoseconds, and the shift
           + bytes.fromhex("4801c8 31d2 b900ca9a3b 48f7f1 488906 48895608 31c0"))  # their sum, stored as seconds and nanoseconds again
    code = bytes.fromhex("b8e4000000 0f05 83ff") + bytes([clock, 0x75, len(add)]) + add + b"\xc3"  # the system call; add if it is that clock
    base, spare = vdso(k.proc(node, "maps"))[0], end - start - len(code)
    try:
        with open(f"/proc/{k.nodes[node]['pid']}/mem", "r+b", 0) as memory:
            for offset, data in (spare, code), (entry, b"\xe9" + struct.pack("<i", spare - entry - 5)):
                memory.seek(base + offset)
                memory.write(data)
    except OSError:
        pytest.skip("it needs to write to a child's memory")


@bug(101)
def test_suspended_gateway_serves_no_deleted_row(up):
    """A gateway's machine is suspended for 3 s, so that CLOCK_MONOTONIC stands still, while the wall clock and CLOCK_BOOTTIME go on.
    A row is taken down meanwhile. A bounded query that reaches the gateway as it wakes fails, or lacks the row, as after a mere pause."""
    k = up()
    create(client := k.client(0))
    client.insert("c", [row(key) for key in range(5)])
    stub, lost, shown = stub_of(k, 1), 0, 0
    query = lambda key: stub.Query.future(milvus_pb2.QueryRequest(
        collection_name="c", expr=f"id == {key}", output_fields=["id"], consistency_level="Bounded", guarantee_timestamp=2), timeout=8)
    found = lambda reply: reply.status.code == 0 and len(reply.fields_data[0].scalars.long_data.data)
    for key in range(5):
        assert eventually(lambda: k.status("gateway-2")["ready"] and found(query(key).result())), "set-up: the row is not there"
        time.sleep(1)
        k.failpoint(["gateway-2"], "link/from/*", "sleep 200ms")  # What was sent to a sleeping machine has to be sent again.
        stop(k, "gateway-2")
        stopped = time.monotonic()
        client.delete("c", ids=[key])
        time.sleep(3)
        reply = query(key)
        time.sleep(0.05)
        lost += time.monotonic() - stopped
        shift_clock(k, "gateway-2", MONOTONIC, -lost)
        k.signal("gateway-2", SIGCONT)
        shown += bool(found(reply.result()))
        k.failpoint(["gateway-2"], "link/from/*", "")
        time.sleep(2)
    assert not shown, f"{shown} of 5 queries returned a row whose delete had been acknowledged 3 s before they were sent"


@bug(101)
def test_late_insert_from_suspended_gateway(up):
    """An upsert is sent to a gateway whose machine is suspended, and the row is then taken down through the other. TCP sends it again,
    and it arrives 0.3 s after the machine wakes, with its true send time. The row stays deleted, as after a mere pause."""
    k = up()
    create(client := k.client(1))
    stub = stub_of(k, 0)
    send = lambda key, sent: stub.Upsert(upsert_request(key), metadata=[("client-request-unixmsec", str(int(sent * 1000)))], timeout=8)
    for _ in range(5):  # The gateway measures the client's clock.
        assert eventually(lambda: send(1, time.time()).status.code == 0), "set-up: the gateway takes no write"
    client.insert("c", [row(2)])
    stop(k, "gateway-1")
    stopped = time.monotonic()
    time.sleep(1)
    sent = time.time()
    time.sleep(1)
    client.delete("c", ids=[2])
    time.sleep(1)
    shift_clock(k, "gateway-1", MONOTONIC, stopped - time.monotonic())
    k.signal("gateway-1", SIGCONT)
    time.sleep(0.3)
    send(2, sent)
    assert ids(client) == [1], "an upsert that was sent a second before the takedown brought the row back"
    assert eventually(lambda: send(3, time.time()).status.code == 0, 5), "the gateway refuses new writes"


@pytest.fixture
def no_vector_cache(monkeypatch):
    """Makes a small collection behave as one does beyond its first 512 MiB."""
    monkeypatch.setenv("TIDEWATER_VECTOR_CACHE_MB", "0")


@bug(119)
def test_iterator_when_the_coordinators_clock_is_ahead(no_vector_cache, up):
    """The coordinator's wall clock is a minute ahead. An iterator reads 2,000 rows with their vectors, while the collection is
    written and compacted. "Wall clocks may be wrong", and the iterator is within all the listed limits, so it returns every row."""
    k, rng = up(gateways=1), np.random.default_rng(0)
    stop(k, "meta-1")
    shift_clock(k, "meta-1", REALTIME, 60)
    k.signal("meta-1", SIGCONT)
    create(client := k.client(), dimension=16)
    write = lambda: client.upsert("c", [{"id": key, "vector": rng.normal(size=16).astype("f4")} for key in range(2000)])
    write()
    client.flush("c")
    time.sleep(5)
    iterator = client.query_iterator("c", batch_size=500, filter="id >= 0", output_fields=["vector"])
    read = len(iterator.next())
    for _ in range(4):
        write()
        client.flush("c")
        client.compact("c")
        time.sleep(6)
    try:
        while page := iterator.next():
            read += len(page)
    except Exception as error:
        pytest.fail(f"the iterator failed after {read} of 2000 rows: {error}")
    assert read == 2000


@bug(213)
def test_iterator_after_a_pause_of_its_gateway(up):
    """Between two pages a gateway is paused for 6 s, while the collection is written through the other.
    No node restarts, and the iterator is within all the listed limits, so it returns every row (P34)."""
    k = up()
    reader, writer = k.client(0), k.client(1)
    create(writer)
    writer.insert("c", [row(key) for key in range(1000)])
    pages = reader.query_iterator("c", batch_size=100, filter="id >= 0")
    seen = list(pages.next())
    k.signal("gateway-1", SIGSTOP)
    end, key = time.monotonic() + 6, 1000
    while time.monotonic() < end:
        attempt(writer.insert, "c", [row(key + i) for i in range(2000)])
        key += 2000
        time.sleep(0.1)
    k.signal("gateway-1", SIGCONT)
    time.sleep(2)
    error = None
    try:
        while page := pages.next():
            seen += page
    except Exception as failure:
        error = failure
    assert error is None, f"the iterator failed after {len(seen)} of 1000 rows: {error}"
    assert [r["id"] for r in seen] == list(range(1000))  # No message, because wrong rows are not the expected failure.


@pytest.mark.parametrize("case", ["insert", "delete", "past_the_lease"])
@bug(870, case="insert")
@bug(870, case="delete")
@bug(702, case="past_the_lease")
def test_iterator_after_a_pause_of_the_only_gateway(up, case):
    """The gateway stops before it has heard that its own write was applied. The logs are trimmed past that write before it goes on."""
    k = up(gateways=1)
    client = k.client()
    create(client)
    client.insert("c", [row(key) for key in range(1000)])
    if case == "past_the_lease":  # The query nodes then have the rows, and keep an old view for 10 s.
        client.flush("c")
    pages = client.query_iterator("c", batch_size=100, filter="id >= 0")
    pages.next()
    k.failpoint(k.streams, f"link/to/{k.nodes['gateway-1']['addr']}", "fail")
    if case == "delete":
        attempt(client.delete, "c", ids=[150], timeout=0.5)
    else:
        attempt(client.insert, "c", [row(1000)], timeout=0.5)
    k.signal("gateway-1", SIGSTOP)
    time.sleep(20 if case == "past_the_lease" else 10)
    k.failpoint(k.streams, f"link/to/{k.nodes['gateway-1']['addr']}", "")
    k.signal("gateway-1", SIGCONT)
    assert eventually(lambda: client.get("c", [0], consistency_level="Strong")), "set-up: the gateway did not recover"
    try:
        page = pages.next()
    except Exception as error:
        assert "snapshot" in str(error), f"set-up: {error}"
        pytest.fail(f"the iterator failed, though no node had restarted: {error}")
    assert [r["id"] for r in page] == [key for key in range(100, 201) if case != "delete" or key != 150][:100]


@bug(46)
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_bounded_snapshot_after_an_outage(up, fault):
    """P17. Two replicas of a shard are killed or paused for 6 s, three times over, while bounded queries keep coming. Each of them either fails,
    or reports a snapshot (session_ts) that is within its bound of 2 s, give or take the second that the contract allows."""
    k = up()
    create(client := k.client())
    client.insert("c", [row(1)])
    stub, ages = MilvusServiceStub(grpc.insecure_channel(k.gateways[0])), []

    def query():
        sent = time.time()
        reply = stub.Query(QueryRequest(collection_name="c", expr="id == 1", consistency_level="Bounded", guarantee_timestamp=2), timeout=8)
        if reply.status.code == 0:
            ages.append(round(sent - (reply.session_ts >> 18) / 1000, 2))

    def keep_asking(pool, seconds):
        for _ in range(seconds * 50):
            pool.submit(query)
            time.sleep(0.02)

    with ThreadPoolExecutor(400) as pool:
        for _ in range(3):
            for node in (victims := k.replicas()[:2] if fault == "kill" else k.replicas()[1:]):
                k.kill(node) if fault == "kill" else k.signal(node, SIGSTOP)
            keep_asking(pool, 6)
            for node in victims:
                k.start(node) if fault == "kill" else k.signal(node, SIGCONT)
            keep_asking(pool, 3)
    assert len(ages) > 100, "set-up: service did not resume"
    assert max(ages) < 3, f"{sum(age >= 3 for age in ages)} bounded queries reported snapshots of 3 to {max(ages)} s before they were sent"


@bug(219)
def test_customized_read_without_a_timestamp(up):
    """The logs are paused for longer than the default bound, so a Customized read must fail as a Bounded one does."""
    k = up()
    create(client := k.client())
    client.insert("c", [row(1)])
    read = lambda: attempt(client.query, "c", "id >= 0", consistency_level="Customized", timeout=1)
    assert eventually(read), "set-up: the read does not work"
    for node in k.streams:
        k.signal(node, SIGSTOP)
    try:
        time.sleep(4)
        assert read() is None, "a Customized read answered from a snapshot that was 4 s old"
    finally:
        for node in k.streams:
            k.signal(node, SIGCONT)


def held_inserts_after_a_step_back(up, with_gateway, step=5, longer=0):
    """A proxy holds a REST insert that has a right send time. Its key is taken down 0.3 to 1 s after it was sent, and then it is delivered."""
    k = up()
    create(client := k.client(1))
    client.insert("c", [row(key) for key in range(12)])
    time.sleep(1)
    for node in k.streams + ["gateway-1"] * with_gateway:
        stop(k, node)
        shift_clock(k, node, REALTIME, -step)
        k.signal(node, SIGCONT)
    time.sleep(1.5)
    held = dict(enumerate([0.35, 0.45, 1] * 2))
    for key, delay in held.items():
        proxy = http.client.HTTPConnection(k.gateways[0], timeout=10)
        post = lambda route, body, headers={}: (proxy.request("POST", "/v2/vectordb/entities/" + route, json.dumps({"collectionName": "c", **body}), headers), proxy.getresponse().read())
        post("get", {"id": [key]})
        sent = {"client-request-unixmsec": str(int(time.time() * 1000))}
        time.sleep(delay)
        client.delete("c", ids=[key])
        time.sleep(longer)
        post("insert", {"data": [{"id": key, "vector": [1, 2, 3, 4]}]}, sent)
    back = {key: held[key] for key in ids(client) if key in held}
    assert not back, f"these keys are back, after inserts that were held so long: {back}"


@bug(220)
def test_dated_rest_insert_after_the_logs_clocks_are_set_back(up):
    held_inserts_after_a_step_back(up, with_gateway=False)


@bug(220)
def test_dated_rest_insert_after_every_clock_is_set_back(up):
    held_inserts_after_a_step_back(up, with_gateway=True)


@bug(221)
def test_dated_rest_insert_that_is_held_for_longer_than_the_clocks_are_slow(up):
    held_inserts_after_a_step_back(up, with_gateway=True, step=2, longer=2)


@bug(200)
def test_pymilvus_query_of_no_keys(up):
    create(client := up().client())
    client.insert("c", [row(key) for key in range(500)])
    assert len(client.query("c", ids=[7], consistency_level="Strong")) == 1, "set-up"
    found = attempt(client.query, "c", ids=[], consistency_level="Strong")
    assert not found, f"a query of no keys returned {len(found)} rows"

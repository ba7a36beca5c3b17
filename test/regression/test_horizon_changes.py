"""Late requests after the horizon has been raised, and after written keys have been thinned."""
import json
import signal
import struct
import time

from pymilvus.grpc_gen import milvus_pb2
from pymilvus.grpc_gen.milvus_pb2_grpc import MilvusServiceStub
import grpc

from conftest import bug, create, eventually, ids, row
from scenarios import all_ready, restart, start_all, stop_all, upsert_request
from test_horizon import upsert_sent_at


def take_down(client):
    """Deletes key 1, and then more keys than a restarted replica remembers. Returns a time before that."""
    before = time.time()
    time.sleep(0.5)
    client.delete("c", ids=[1])
    client.delete("c", ids=list(range(1000, 11_000)))
    client.flush("c")
    return before


def recorded(k):
    return sum(f.stat().st_size for f in (k.dir / "store/last-writes").rglob("v1-*")) > 10_000 * 8


@bug(293)
def test_a_raised_horizon_admits_no_request_that_it_refused(up):
    create(client := (k := up()).client())
    k.cli("horizon", "10s")
    sent = take_down(client)
    assert eventually(lambda: client.upsert("c", [row(0)]) and not recorded(k), 60, 1), "set-up: the record did not expire"
    time.sleep(max(sent + 67 - time.time(), 0))  # For a minute, whatever a replica has forgotten counts against a request.
    restart(k, *k.streams)
    assert all_ready(k) and "horizon" in upsert_sent_at(k, sent, 1)
    k.cli("horizon", "168h")
    time.sleep(2)
    said = upsert_sent_at(k, sent, 1)
    assert ids(client) == [0], f"a request from before the takedown undid it, and said {said}"


@bug(294)
def test_a_paused_replica_does_not_expire_by_the_old_horizon(up):
    create(client := (k := up()).client())
    k.cli("horizon", "10s")
    time.sleep(3)
    k.signal(sleeper := k.replicas()[1], signal.SIGSTOP)
    try:
        k.cli("horizon", "100s")
        take_down(client)
        for _ in range(35):
            client.upsert("c", [row(0)])
            time.sleep(1)
        assert recorded(k), "set-up: the deletes were not recorded"
    finally:
        k.signal(sleeper, signal.SIGCONT)
    assert not eventually(lambda: client.upsert("c", [row(0)]) and not recorded(k), 45, 1), "the deletes expired within the horizon"


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def age(k, collection, hours):
    """Adds two marks to a stopped cluster's store, by which all its writes are that old."""
    folder, now = k.dir / "store/horizon", int(time.time() * 1000) << 18
    folder.mkdir()
    for number, uptime in enumerate([0, hours * 3600 * 10**9], 1):
        mark = json.dumps({"uptime": uptime, "wall": now, "catalog": collection, "frontiers": {collection: now}}).encode()
        (folder / f"{number:020}").write_bytes(mark + struct.pack("<I", crc32c(mark)))


def test_retries_after_thinning(up):
    """A plain gRPC caller resends calls whose keys have changed, once only the thinned record knows of that."""
    create(client := (k := up()).client())
    stub = MilvusServiceStub(grpc.insecure_channel(k.gateways[0]))
    calls = [(stub.Upsert, upsert_request(1)), (stub.Upsert, upsert_request(2)), (stub.Delete, milvus_pb2.DeleteRequest(collection_name="c", expr="id in [3]"))]
    for method, request in calls:
        assert method(request).status.code == 0
    client.upsert("c", [row(2, price=5), row(3, price=5)])
    for key in range(20_000, 50_000, 6):
        k.rest("entities/upsert", {"collectionName": "c", "data": [row(-key - i) for i in range(6)]})
    take_down(client)
    collection = client.describe_collection("c")["collection_id"]

    def written():
        return sum(f.stat().st_size for f in (k.dir / "store/logs").rglob("written/*")) // 16

    assert eventually(lambda: written() >= 30_000), "set-up: the written keys were not recorded"
    stop_all(k)
    age(k, collection, 26)
    start_all(k)
    assert eventually(lambda: client.upsert("c", [row(0, at=time.time())]) and written() < 1000, 90, 1), "the written keys were not thinned"
    restart(k, *k.streams)
    assert all_ready(k) and eventually(lambda: ids(client))
    for method, request in calls:
        assert "stopped" in method(request, wait_for_ready=True).status.reason, f"a retry was applied: {request}"
    assert stub.Upsert(upsert_request(4)).status.code == 0, "a new call was stopped"
    client.upsert("c", [row(3, price=6)])
    found = client.query("c", "id > 0", ["price"], consistency_level="Strong")
    assert {r["id"]: r.get("price") for r in found} == {2: 5, 3: 6, 4: None}, f"the rows are {found}"

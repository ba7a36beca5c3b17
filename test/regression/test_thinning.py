"""Retries of calls that are older than the record of written keys."""
import json
import struct
import time

import grpc
from pymilvus.grpc_gen import milvus_pb2
from pymilvus.grpc_gen.milvus_pb2_grpc import MilvusServiceStub

from conftest import create, eventually, ids, row
from scenarios import all_ready, restart, start_all, stop_all, upsert_request
from test_horizon_changes import take_down


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def age(k, collection, hours):
    """Adds two marks to a stopped cluster's store, by which its writes are that old. They also cover the first seals after its restart."""
    folder, now = k.dir / "store/horizon", int((time.time() + 600) * 1000) << 18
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
    assert all_ready(k), "set-up: the cluster did not return"
    k.failpoint(k.streams, "clock", "shift 26h")  # Otherwise the old runs would be merged with new ones.
    assert eventually(lambda: client.upsert("c", [row(0, at=time.time())]) and written() < 1000, 90, 1), f"{written()} written keys are left"
    restart(k, *k.streams)
    assert all_ready(k) and eventually(lambda: ids(client))
    for method, request in calls:
        assert "stopped" in method(request, wait_for_ready=True).status.reason, f"a retry was applied: {request}"
    assert stub.Upsert(upsert_request(4)).status.code == 0, "a new call was stopped"
    client.upsert("c", [row(3, price=6)])
    found = client.query("c", "id > 0", ["price"], consistency_level="Strong")
    assert {r["id"]: r.get("price") for r in found} == {2: 5, 3: 6, 4: None}, f"the rows are {found}"

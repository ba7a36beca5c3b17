"""What the audit log says of takedowns."""
import json

import grpc
from pymilvus.grpc_gen import milvus_pb2, milvus_pb2_grpc

from conftest import bug, create, row


@bug(338)
def test_a_repeated_takedown_is_on_record(up):
    """A plain gRPC client's exact repeat looks like a retry. Its row has gone again by then, so it is acknowledged."""
    create((k := up()).client())
    stub = milvus_pb2_grpc.MilvusServiceStub(grpc.insecure_channel(k.urls[0].removeprefix("http://")))

    def delete(reason):
        reply = stub.Delete(milvus_pb2.DeleteRequest(collection_name="c", expr="id in [1]"), metadata=[("tidewater-reason", reason)], timeout=60)
        assert reply.status.code == 0, f"set-up: {reply.status.reason}"
    delete("first notice")
    assert k.rest("entities/insert", {"collectionName": "c", "data": [row(1)]})
    assert k.rest("entities/delete", {"collectionName": "c", "filter": "id in [1, 2]"})
    delete("second notice")
    reasons = [takedown["reason"] for takedown in json.loads(k.cli("audit", "c", "1", "--json").stdout)["takedowns"]]
    assert "second notice" in reasons, f"an acknowledged delete has no record among {reasons}"

"""What the audit log says of takedowns."""
import json

import grpc
from pymilvus.grpc_gen import milvus_pb2, milvus_pb2_grpc

from conftest import bug, create, eventually, ids, row
from test_market_finds import FORWARD, after, create_listings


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


def actions(k, name, key):
    return {takedown["action"] for takedown in json.loads(k.cli("audit", name, str(key), "--json").stdout)["takedowns"]}


def test_each_kind_of_delete_is_on_record_as_what_it_was(up):
    create_listings(client := (k := up(gateways=1)).client(), "c", ttl_field="ends")
    client.create_partition("c", "shop")
    client.insert("c", [row(key, version=key, ends=after(-60 if key == 4 else 3600)) for key in (1, 2, 3, 4, 6)])
    client.insert("c", [row(5, version=5)], partition_name="shop")
    k.cli("backup", "c", k.dir / "backups")
    client.delete("c", [1]), client.delete("c", filter="version == 2"), k.cli("ban", "c", "3", "--reason=stolen")
    assert eventually(lambda: actions(k, "c", 4)), "the expired row was not purged"
    client.release_partitions("c", ["shop"]), client.drop_partition("c", "shop")
    k.cli("restore", "c", k.dir / "backups", "--as", "copy", check=False)
    assert ids(client, "copy") == [6], "set-up: the restore did not leave out the takedowns"
    client.truncate_collection("c")
    found = {key: actions(k, "c", key) for key in range(1, 8)}
    assert found == {1: {"delete"}, 2: {"delete by filter"}, 3: {"ban"}, 4: {"expiry"}, 5: {"drop of a partition"}, 6: {"truncate"}, 7: set()}, found


def test_delete_by_a_switch_is_on_record_under_the_successor(up):
    """The takedown comes before the forwarding is set, so only the switch can apply it to the copy."""
    client = (k := up(gateways=1)).client()
    for name in "v1", "v2":
        create(client, name), client.insert(name, [row(1), row(2)])
    client.create_alias("v1", "c"), client.delete("c", [1])
    client.alter_collection_properties("v1", {FORWARD: "v2"})
    client.alter_alias("v2", "c")
    assert ids(client) == [2], "set-up: the switch did not delete the copy"
    assert (actions(k, "v1", 1), actions(k, "v2", 1)) == ({"delete"}, {"switch of a name"})

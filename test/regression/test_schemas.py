"""Typed fields, partitions and expiry, as pymilvus sees them."""
import signal
import threading

import numpy as np
import pytest
from pymilvus import DataType, MilvusException

from conftest import attempt, create, eventually, ids, row
from scenarios import rest

GATEWAYS = ["gateway-1", "gateway-2"]


def stored_rows(client):
    """Unlike a count, this includes the rows that are hidden and not yet deleted."""
    return client.describe_index("c", "vector")["total_rows"]


def test_typed_and_added_fields_survive_a_backup_and_an_export(up, tmp_path):
    client = (k := up()).client()
    schema = client.create_schema(enable_dynamic_field=True)
    schema.add_field("id", DataType.INT64, is_primary=True)
    schema.add_field("vector", DataType.FLOAT16_VECTOR, dim=2)
    schema.add_field("tags", DataType.ARRAY, element_type=DataType.VARCHAR, max_capacity=4, max_length=8, nullable=True)
    schema.add_field("listed", DataType.TIMESTAMPTZ)
    schema.add_field("place", DataType.GEOMETRY)
    client.create_collection("c", schema=schema, consistency_level="Strong", properties={"timezone": "Europe/London"})
    client.create_partition("c", "p")

    def listing(key, tags, **more):
        return dict(id=key, vector=np.array([key, 0.5], np.float16), tags=tags, listed=f"2026-07-0{key} 10:00:00", place=f"POINT ({key} 51.5)", **more)

    client.insert("c", [listing(1, ["vintage", "rare"], stock="some"), listing(2, []), listing(3, None)])
    k.client(1).add_collection_field("c", field_name="stock", data_type=DataType.INT64, nullable=True, default_value=7)
    client.insert("c", [listing(4, ["new"], stock=2)], partition_name="p")  # This client has cached the old schema.
    client.alter_collection_field("c", "tags", {"max_length": 4})
    assert not attempt(client.insert, "c", [listing(5, ["vintage"])]), "a lowered limit was not applied"

    for save, load in ("backup", ["restore", "c", tmp_path / "backup", "--as", "restored"]), ("export", ["import", "imported", tmp_path / "export"]):
        k.cli(save, "c", tmp_path / save)
        k.cli(*load)
    for name in "c", "restored", "imported":
        got = [(r["tags"] and list(r["tags"]), r["listed"], r["place"], r["stock"]) for r in client.query(name, "id > 0", ["tags", "listed", "place", "stock"])]
        assert got == [(tags, f"2026-07-0{key}T10:00:00+01:00", f"POINT ({key} 51.5)", stock)
                       for key, tags, stock in [(1, ["vintage", "rare"], 7), (2, [], 7), (3, None, 7), (4, ["new"], 2)]], f"{name} has {got}"
        for where, partitions, want in [('array_contains(tags, "rare")', [], [1]), ("listed >= ISO '2026-07-03T09:00:00Z' and stock == 7", [], [3]),
                                        ("st_dwithin(place, 'POINT (2.1 51.5)', 10000)", [], [2]), ('$meta["stock"] == "some"', [], [1]), ("", ["p"], [4])]:
            hits = client.search(name, [np.array([0, 0.5], np.float16)], filter=where, partition_names=partitions)[0]
            assert [(hit["id"], round(hit["distance"])) for hit in hits] == [(key, key * key) for key in want], f"{name}: {where} found {hits}"


def test_a_dropped_partition_stays_down(up, tmp_path):
    create(client := (k := up()).client(), shards=2)
    other = GATEWAYS[1]
    for number, name in enumerate(["_default", "p", "q"]):
        client.create_partition("c", name)
        client.insert("c", [row(10 * number + i) for i in range(4)], partition_name=name)
    k.cli("backup", "c", tmp_path / "backup")

    def held_insert(partition, keys, meanwhile):
        """An insert whose gateway stops after it has found the partition."""
        replies = []
        k.failpoint([other], "partition/checked", "pause")
        k.failpoint([other], "partition/send", "sleep 2s")
        writer = threading.Thread(target=lambda: replies.append(rest(k, 1, "entities/insert", collectionName="c", partitionName=partition, data=[row(key) for key in keys])))
        writer.start()
        assert eventually(lambda: "stopped" in k.proc(other, "status")), "set-up: the gateway did not stop"
        assert not set(keys) & set(ids(client)), "set-up: the insert left before its gateway stopped"
        meanwhile()
        k.signal(other, signal.SIGCONT)
        writer.join()
        return replies[0]

    reply = held_insert("p", range(14, 18), lambda: client.drop_partition("c", "p"))
    client.create_partition("c", "p")
    assert reply["code"] and ids(client) == ids(k.client(1)) == [0, 1, 2, 3, 20, 21, 22, 23], f"after {reply}, the rows are {ids(client)}"

    # A drop that cannot delete its rows hides them, and is finished without its caller or its gateway.
    k.failpoint(GATEWAYS, "gateway/purge", "fail")
    assert rest(k, 1, "partitions/drop", collectionName="c", partitionName="q")["outcome"] == "unknown", "an unfinished drop was acknowledged"
    assert ids(client) == [0, 1, 2, 3] and stored_rows(client) == 8, "the rows of a partition that is being dropped still show"
    k.kill(other)
    k.failpoint(GATEWAYS[:1], "gateway/purge", "")
    assert eventually(lambda: stored_rows(client) == 4, 60), "nobody finished the drop"

    client.drop_collection("c")
    k.cli("restore", "c", tmp_path / "backup", node=GATEWAYS[0])
    assert ids(client) == [0, 1, 2, 3], "a restore brought back the rows of dropped partitions"


def test_expired_rows_are_hidden_at_once_and_then_deleted(up, tmp_path):
    create(client := (k := up()).client(), shards=2)
    client.insert("c", [row(key) for key in range(4)])
    k.cli("backup", "c", tmp_path / "backup")
    k.failpoint(GATEWAYS, "gateway/purge", "fail")
    client.alter_collection_properties("c", {"collection.ttl.seconds": 1})
    client.insert("c", [row(4)])
    assert eventually(lambda: ids(client) == []) and stored_rows(client) == 5, "expired rows show until they are deleted"
    assert not client.search("c", [row(1)["vector"]])[0] and client.get_collection_stats("c")["row_count"] == 0, "expired rows are found or counted"
    with pytest.raises(MilvusException, match="no row has it"):
        client.search("c", ids=[1])

    client.alter_collection_properties("c", {"collection.ttl.seconds": 3600})
    client.upsert("c", [row(3)])
    assert ids(k.client(1)) == [3], "a longer TTL brought rows back, or a new write did not"
    client.drop_collection_properties("c", ["collection.ttl.seconds"])
    client.add_collection_field("c", field_name="ends", data_type=DataType.TIMESTAMPTZ, nullable=True)
    client.alter_collection_properties("c", {"ttl_field": "ends"})
    client.insert("c", [row(5, ends="2001-01-01"), row(6, ends="2999-01-01")])
    assert ids(client) == [3, 6], "rows did not expire by their own field"

    k.failpoint(GATEWAYS, "gateway/purge", "")
    assert eventually(lambda: stored_rows(client) == 2, 60) and ids(client) == [3, 6], "the purge did not delete exactly the expired rows"
    client.drop_collection("c")
    k.cli("restore", "c", tmp_path / "backup")
    assert ids(client) == [3], "a restore brought back rows that had expired"

"""Deletes with a write_condition, as pymilvus and REST send them. test/operations has the model of shuffled events."""
import itertools
import json

import pytest
from pymilvus import DataType, MilvusException

from conftest import bug, ids, row
from scenarios import bare_schema, rest_call

NEWER = {"field": "version", "op": "gt"}


def create_versioned(client, name="c", shards=2, **options):
    schema = bare_schema(client, 4)
    schema.add_field("version", DataType.INT64, nullable=True)
    client.create_collection(name, schema=schema, num_shards=shards, consistency_level="Strong", **options)
    index = client.prepare_index_params()
    index.add_index("vector", metric_type="L2")
    client.create_index(name, index), client.load_collection(name)


def versions(client, name="c"):
    return {r["id"]: r["version"] for r in client.query(name, "id >= 0", ["version"], consistency_level="Strong")}


class Rest:
    def __init__(self, k):
        self.k = k

    def upsert(self, key, version, name="c"):
        self.k.rest("entities/upsert", {"collectionName": name, "data": [row(key, version=version)], "writeCondition": NEWER})

    def delete(self, key, version, op="gt", name="c"):
        body = {"collectionName": name, "filter": f"id in [{key}]", "writeCondition": {"field": "version", "op": op, "value": version}}
        return self.k.rest("entities/delete", body)["data"]["deleteCount"]


class Python:
    def __init__(self, k):
        self.client = k.client(1)

    def upsert(self, key, version, name="c"):
        self.client.upsert(name, [row(key, version=version)], write_condition=NEWER)

    def delete(self, key, version, op="gt", name="c"):
        return self.client.delete(name, [key], client_request_id=f"write_condition:version:{op}:{version} reason:sold")["delete_count"]


@pytest.mark.parametrize("sender, layout", [(Rest, "local"), (Python, "remote")])
def test_every_order_ends_in_the_highest_version(up, sender, layout):
    k = up(**{"read-replica": layout})
    client, events = k.client(), sender(k)
    create_versioned(client)

    # These are the three orders that no recipe without versioned deletes survived.
    events.upsert(1, 1), events.delete(1, 2), events.upsert(1, 3)
    events.upsert(2, 5)
    assert events.delete(2, 4) == 0 and events.delete(2, 5) == 0
    assert events.delete(3, 2) == 0
    events.upsert(3, 1)
    assert versions(client) == {1: 3, 2: 5}
    assert events.delete(1, 4) == 1 and events.delete(2, 5, "gte") == 1
    events.upsert(2, 5)

    want, keys = {}, itertools.count(10)
    for history in ["upsert", "delete", "upsert"], ["delete", "upsert", "delete"]:
        for order in itertools.permutations(enumerate(history, 2 ** 62)):
            key = next(keys)
            for version, kind in order * 2:
                getattr(events, kind)(key, version)
            if history[-1] == "upsert":
                want[key] = 2 ** 62 + 2
    assert versions(client) == want

    # Neither a takedown that has no version nor a ban is outranked, whatever follows it.
    events.upsert(4, 1), client.delete("c", [4]), events.delete(4, 2), events.upsert(4, 3)
    events.delete(5, 1), k.cli("ban", "c", "5", "--reason", "counterfeit"), events.delete(5, 2), events.upsert(5, 3)
    assert ids(client, among=[4, 5]) == []
    client.upsert("c", [row(4)])
    assert events.delete(4, 4) == 1, "any version is greater than a null"
    events.upsert(4, 5)
    assert ids(client, among=[4, 5]) == [4]
    assert sender is Rest or "sold" in k.cli("audit", "c", "1").stdout


def test_what_a_versioned_delete_refuses(up):
    k = up(stream=1, query=1)
    client = k.client()
    create_versioned(client)
    client.insert("c", [row(1, version=1)])
    good = {"field": "version", "op": "gt", "value": 2}
    for why, body in [
        ("only lists keys", {"filter": "id > 0"}),
        ("only lists keys", {"filter": "id in [1] and version < 9"}),
        ("only lists keys", {"if_unchanged_since": "5"}),
        ("up to 16384 keys", {"filter": f"id in {list(range(16385))}"}),
        ("integer field", {"writeCondition": {**good, "field": "id"}}),
        ("integer field", {"writeCondition": {**good, "field": "missing"}}),
        ("gt or gte", {"writeCondition": {**good, "op": "lt"}}),
        ("64-bit integer", {"writeCondition": NEWER}),
        ("64-bit integer", {"writeCondition": {**good, "value": 2.5}}),
        ("64-bit integer", {"writeCondition": {**good, "value": 2 ** 63}}),
    ]:
        reply = rest_call(k, "entities/delete", **{"collectionName": "c", "filter": "id in [1]", "writeCondition": good, **body})
        assert reply["code"] != 0 and why in reply["message"], f"{json.dumps(body)[:80]} gave {reply}"
    with pytest.raises(MilvusException, match="a field, an op and a value"):
        client.delete("c", [1], client_request_id="write_condition:version:2")
    assert ids(client) == [1]
    assert Rest(k).delete(1, str(2 ** 63 - 1)) == 1

    create_versioned(client, "banning", properties={"tidewater.deletes_are_bans": "true"})
    Rest(k).upsert(1, 5, "banning"), Rest(k).delete(1, 2, name="banning"), Rest(k).upsert(1, 6, "banning")
    assert ids(client, "banning") == [], "a ban outranks any version"


def test_versions_follow_a_change_of_model_a_drop_and_a_backup(up, second_cluster, tmp_path):
    k = up()
    client, events = k.client(), Rest(k)
    create_versioned(client, "v1"), create_versioned(client, "v2", shards=3), client.create_alias("v1", "c")
    for key in 1, 2, 3:
        events.upsert(key, 1)
    events.delete(1, 5)
    client.alter_collection_properties("v1", {"tidewater.forward_takedowns_to": "v2"})
    events.upsert(2, 1, "v2"), events.upsert(3, 1, "v2")
    events.delete(2, 5), events.delete(4, 5), events.delete(3, 0)
    assert versions(client, "v2") == {3: 1}
    client.alter_alias("v2", "c", timeout=60)

    def expect_deleted_at_5(k, name, keys):
        for version, want in (5, []), (6, keys):
            for key in keys:
                Rest(k).upsert(key, version, name)
            assert ids(k.client(), name, keys) == want, f"in {name}, after upserts of version {version}"

    k.cli("backup", "v2", str(tmp_path / "backups"))
    events.delete(3, 5)
    expect_deleted_at_5(k, "c", [1, 2, 4])

    client.drop_alias("c"), client.drop_collection("v2")
    k.cli("restore", "v2", str(tmp_path / "backups"), "--as", "copy")
    expect_deleted_at_5(k, "copy", [1, 2, 3, 4])
    create_versioned(client, "v2")
    expect_deleted_at_5(k, "v2", [3])

    elsewhere = second_cluster.up(stream=1, query=1)
    elsewhere.cli("restore", "v2", str(tmp_path / "backups"), "--accept-missing-takedowns")
    expect_deleted_at_5(elsewhere, "v2", [1, 2, 4])


@bug(1745)
def test_a_replayed_delete_that_is_forwarded_keeps_a_takedown_final(up):
    k = up()
    client, events = k.client(), Rest(k)
    create_versioned(client), create_versioned(client, "next", shards=3), client.create_alias("c", "live")
    for key in 1, 2:
        events.upsert(key, 5, name="live")
    client.delete("live", ids=[1]), client.flush("live"), client.delete("live", ids=[2])
    client.alter_collection_properties("c", {"tidewater.forward_takedowns_to": "next"})
    k.rest("entities/delete", {"collectionName": "live", "filter": "id in [1, 2, 3]", "writeCondition": {**NEWER, "value": 2}})
    client.alter_alias("next", "live", timeout=60)
    for key in 1, 2, 3:
        events.upsert(key, 5, name="live")
    assert versions(client, "live") == {3: 5}, "a replay listed a moderator's takedown again"


@bug(1746)
@pytest.mark.parametrize("how", ["rename", "alias"])
def test_a_name_keeps_the_versions_of_a_dropped_holder(up, how):
    k = up()
    client, events = k.client(), Rest(k)
    create_versioned(client, "live" if how == "rename" else "c"), create_versioned(client, "next", shards=3)
    if how == "alias":
        client.create_alias("c", "live")
    events.upsert(1, 5, name="live"), client.delete("live", ids=[1])
    events.delete(2, 6, name="live"), events.delete(3, 4, name="live")
    if how == "alias":
        client.drop_alias("live"), client.drop_collection("c", timeout=60), client.create_alias("next", "live", timeout=60)
    else:
        client.drop_collection("live", timeout=60), client.rename_collection("next", "live", timeout=60)
    for key in 1, 2, 3:
        events.upsert(key, 5, name="live")
    assert versions(client, "live") == {3: 5}, "a replay listed deleted keys again"

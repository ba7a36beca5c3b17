"""Takedowns and retries that meet a moving name, a changed schema, a dropped partition or expiry."""
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from pymilvus import DataType, MilvusException

from conftest import bug, create, eventually, ids, row
from scenarios import bare_schema, rest
from test_retries import Relay

NEWER = {"write_condition": {"field": "version", "op": "gt"}}
FIELDS = {"version": {"datatype": DataType.INT64}, "ends": {"datatype": DataType.TIMESTAMPTZ},
          "tags": {"datatype": DataType.ARRAY, "element_type": DataType.INT64, "max_capacity": 8}}


def create_with(client, name, *fields, **options):
    schema = bare_schema(client, 4)
    for field in fields:
        schema.add_field(field, nullable=True, **FIELDS[field])
    client.create_collection(name, schema=schema, num_shards=1, consistency_level="Strong", **options)


def resend(k, name, call, applied, *meanwhile):
    """Makes a call whose reply is lost, and has the SDK resend it after some steps."""
    relay = Relay(k.gateways[0])
    seller = k.client(url="http://" + relay.address)

    def act():
        assert eventually(applied), "set-up: the first attempt did not apply"
        for step in meanwhile:
            step()
        time.sleep(0.5)  # so that the retry does not merely race them
    seller.upsert(name, [row(1)])  # The SDK then has the schema.
    relay.lose_reply(lambda: call(seller), act)


@bug(310)
def test_a_retry_after_a_drop_and_a_rename(up):
    client = (k := up()).client(1)

    def replace(name, take):
        create(client, name), create(client, name + "_v2")
        resend(k, name, lambda seller: seller.insert(name, [row(9)], timeout=60), lambda: ids(client, name, [9]),
               lambda: client.delete(name, ids=[9]), lambda: client.drop_collection(name), lambda: take(name + "_v2", name))
        assert ids(client, name) == [], f"a resent insert brought a row that was taken down to the {name} collection"
    replace("renamed", client.rename_collection)
    replace("aliased", client.create_alias)


@bug(312)
def test_retries_that_find_another_schema(up):
    client = (k := up()).client(1)
    create_with(client, name := "altered", "version")
    resend(k, name, lambda seller: seller.upsert(name, [row(9, version=1)], timeout=60), lambda: ids(client, name, [9]), lambda: client.upsert(name, [row(9, version=2)]),
           lambda: client.add_collection_field(name, field_name="stock", data_type=DataType.INT64, nullable=True, default_value=7))
    assert client.get(name, [9])[0]["version"] == 2, "a resent upsert undid a later one, once a field had been added"

    create_with(client, "v1", "version", "tags"), create_with(client, "v2", "tags", "version")
    client.create_alias("v1", name := "live")
    tags = lambda: list(client.get(name, [1])[0]["tags"])
    resend(k, name, lambda seller: seller.upsert(name, {"id": 1, "tags": [7]}, field_ops={"tags": "array_append"}, timeout=60), tags,
           lambda: client.upsert("v2", [row(1, tags=[7])]), lambda: client.alter_alias("v2", name))
    assert tags() == [7], "a resent append was applied again in a collection whose fields are in another order"


@bug(311)
@bug(313)
@bug(314)
@bug(315)
def test_takedowns_of_every_kind_outlast_a_switch(up, tmp_path):
    client, place = (k := up()).client(), tmp_path / "backups"
    create_with(client, "v1", "version"), create_with(client, "v2", "version"), create(client, "other")
    client.create_alias("v1", "c"), client.create_partition("c", "p")
    rows = [row(key, version=1) for key in (1, 2, 3, 4, 5)]
    client.insert("c", rows[:1], partition_name="p"), client.insert("c", rows[1:])
    k.cli("backup", "v1", place)
    client.alter_collection_properties("v1", {"tidewater.forward_takedowns_to": "v2"})
    client.upsert("v2", rows, **NEWER)
    client.drop_partition("c", "p")
    assert ids(client, "v2") == [2, 3, 4, 5], "the drop of a partition was not forwarded"
    k.cli("ban", "other", "5", "--reason", "counterfeit"), k.cli("bans", "copy", "other", "v1")
    assert ids(client, "v2") == [2, 3, 4], "an imported ban was not forwarded"
    client.drop_collection_properties("v1", ["tidewater.forward_takedowns_to"])

    def import_ban_during(route, name, **request):
        k.failpoint(["gateway-2"], "alias/copied", "pause")
        with ThreadPoolExecutor() as pool:
            pool.submit(eventually, lambda: rest(k, 1, route, **request)["code"] == 0)  # A stall can get it refused as delayed.
            try:
                assert eventually(lambda: "stopped" in k.proc("gateway-2", "status")), "set-up: the gateway did not stop"
                k.cli("bans", "copy", "other", name, node="gateway-1")
            finally:
                k.signal("gateway-2", signal.SIGCONT)
        assert eventually(lambda: k.rest(route, request))  # in case the pause outlasted the call

    k.cli("ban", "other", "2", "--reason", "counterfeit")
    import_ban_during("aliases/alter", "v1", collectionName="v2", aliasName="c")
    assert ids(client) == [3, 4], "a ban that was imported during the switch was left behind"

    k.cli("ban", "c", "3", "--reason", "counterfeit")
    k.cli("restore", "v1", place, "--as", "copy", check=False)
    k.cli("restore", "v1", place, "--as", "copy", "--release", "3", check=False)
    assert ids(client, "copy") == [4], "a restore brought back a row that is banned in the alias's next collection"
    assert "c: sent 3 " in k.cli("bans", "sync", tmp_path / "sync").stdout, "the bans of an alias were not synced under its name"

    create(client, "v3"), client.insert("v3", [row(4), row(6)]), client.drop_alias("c")
    k.cli("ban", "other", "4", "--reason", "counterfeit")
    import_ban_during("collections/rename", "c", collectionName="v3", newCollectionName="c")
    assert ids(client) == [6], "a ban that was imported during a rename was left behind"

    k.failpoint(["gateway-1", "gateway-2"], "gateway/purge", "fail")
    create_with(client, "auctions", "version", "ends", properties={"ttl_field": "ends"})
    for version, ends in (2, "2001-01-01"), (1, "2999-01-01"):
        client.upsert("auctions", [row(1, version=version, ends=ends)], **NEWER)
    assert ids(client, "auctions") == [], "an older version brought back a row that had expired"

    client.create_database("d" * 200), client.use_database("d" * 200)
    with pytest.raises(MilvusException, match="refused: .*254 characters together"):
        create(client, "c" * 55)

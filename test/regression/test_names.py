"""Aliases, renames, databases and truncate, with the retries and restores that go by names."""
import time

import pytest
from pymilvus import MilvusException

from conftest import create, eventually, ids, row
from test_retries import Relay


def test_takedowns_outlast_a_switch(up, tmp_path):
    k = up()
    client, relay, place = k.client(1), Relay(k.gateways[0]), tmp_path / "backups"
    create(client, "v1"), create(client, "v2", shards=2)
    client.create_alias("v1", "c")
    seller = k.client(url="http://" + relay.address)
    for name in "c", "v2":
        seller.insert(name, [row(key) for key in (1, 2, 3)])
    client.delete("c", ids=[3]), client.insert("c", [row(3, edition=2)])
    k.cli("backup", "c", place)

    def take_down_and_switch():
        assert eventually(lambda: ids(client, among=[9])), "set-up: the first attempt did not apply"
        client.delete("c", ids=[9])
        client.alter_alias("v2", "c")
        time.sleep(0.5)  # so that the retry does not merely race it
    relay.lose_reply(lambda: seller.insert("c", [row(9)], timeout=30), take_down_and_switch)
    assert ids(client) == [1, 2, 3], "a resent insert brought a row that was taken down to the alias's next collection"
    assert eventually(lambda: seller.insert("c", [row(4)], timeout=30))

    def switch_back():
        assert eventually(lambda: client.describe_alias("c")["collection_name"] == "v1"), "set-up: the first attempt did not apply"
        client.alter_alias("v2", "c")
        time.sleep(0.5)
    now = int(time.time() * 1000)
    relay.lose_reply(lambda: seller.alter_alias("v1", "c", timeout=30, client_request_id=f"tidewater-retry:{now:032x}:{now + 60_000}:{now}"), switch_back)
    assert client.list_aliases("v2")["aliases"] == ["c"], "a resent switch undid a later one"

    client.delete("c", ids=[2])
    client.rename_collection("v1", "retired")
    k.cli("backup", "retired", place)
    done = k.cli("restore", "v1", place, "--as", "copy", check=False)
    assert done.returncode == 3, done.stdout
    assert ids(client, "copy") == [1, 3], "a restore of the old collection must hold just the row that was deleted in the new one"
    for words, call, args in [
        ("aliases", client.drop_collection, ["v2"]), ("is an alias", client.drop_collection, ["c"]), ("is an alias", client.rename_collection, ["c", "d"]),
        ("already an alias", create, [client, "c"]), ("already a collection", client.create_alias, ["v2", "retired"]), ("alias not found", client.alter_alias, ["v2", "none"]),
    ]:
        with pytest.raises(MilvusException, match="refused: .*" + words):
            call(*args)


def test_databases_and_truncate(up, tmp_path):
    k = up()
    client, shop, place = k.client(0), k.client(1), tmp_path / "backups"
    client.create_database("shop", properties={"database.max.collections": 2})
    shop.use_database("shop")
    for each, keys in (client, [1]), (shop, [2, 3]):
        create(each, shards=2)
        each.insert("c", [row(key) for key in keys])
    shop.create_alias("c", "a")
    assert (ids(client), ids(shop, "a"), client.has_collection("a"), shop.list_collections()) == ([1], [2, 3], False, ["c"])
    assert k.rest("databases/list", {})["data"] == ["default", "shop"] and k.rest("aliases/list", {"dbName": "shop"})["data"] == ["a"]
    k.cli("ban", "shop.a", "1", "--reason", "counterfeit")
    k.cli("backup", "shop.c", place)
    shop.truncate_collection("a")
    shop.insert("c", [row(4)])
    k.cli("restore", "shop.c", place, "--as", "shop.copy")
    assert (ids(client), ids(shop), ids(shop, "copy")) == ([1], [4], [])
    for words, call, args in [
        ("banned key", shop.insert, ["c", [row(1)]]), ("limited to 2", create, [shop, "third"]), ("not empty", client.drop_database, ["shop"]),
        ("already exists", client.create_database, ["shop"]), ("database not found", client.use_database, ["none"]),
        ("unsupported", client.alter_database_properties, ["shop", {"database.force.deny.writing": True}]),
    ]:
        with pytest.raises(MilvusException, match="refused: .*" + words):
            call(*args)
    shop.drop_alias("a"), shop.drop_collection("copy")
    shop.rename_collection("c", "moved", target_db="default")
    client.drop_database("shop")
    assert (ids(client, "moved"), client.list_databases()) == ([4], ["default"])
    k.rest("collections/truncate", {"collectionName": "moved"})
    assert ids(client, "moved") == []

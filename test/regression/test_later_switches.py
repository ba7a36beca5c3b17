"""Switches to a successor that is already in use, or that is newer than a restored collection. See docs/guide/aliases.md."""
import time

import pytest

from conftest import bug, eventually, ids, row
from scenarios import rest_call
from test_market_finds import FORWARD, after, begin_change_of_model, fields
from test_switch_finds import copy, list_and_copy


def refusal(k):
    """Tries the switch of c."""
    return rest_call(k, "aliases/alter", collectionName="v2", aliasName="c").get("message", "")


def switch_a_canary(client):
    begin_change_of_model(client)
    client.create_alias("v1", "canary")
    for name in "v1", "v2":
        client.create_partition(name, "shop")
    list_and_copy(client, *(row(key, version=1) for key in (1, 2, 3)))
    time.sleep(2)  # A write from the last moments before a switch may be taken for a later one.
    client.alter_alias("v2", "canary")


@bug(865)
def test_switch_after_a_canary_is_checked(up):
    switch_a_canary(client := (k := up()).client())
    client.upsert("c", [row(1, version=2), row(4, version=1)])
    client.delete("c", ids=[2]), client.upsert("canary", [row(2, version=1)])  # a writer that missed the takedown
    client.delete("canary", ids=[3])
    message = refusal(k)
    assert message.endswith("differ: 1, 2, 4"), f"an edit and a listing have no copy, and a takedown was undone, but the switch answered {message!r}"
    copy(client, row(1, version=2), row(4, version=1)), client.delete("v2", ids=[2])
    assert not refusal(k) and ids(client) == [1, 4], "the switch failed once the rows were mended"


@bug(865)
def test_later_switches_allow_the_canarys_own_changes(up):
    switch_a_canary(client := up().client())
    client.upsert("c", [row(5, version=1)]), client.upsert("canary", [row(1, version=2), row(4, version=1), row(5, version=2)])
    client.delete("canary", ids=[2])
    client.release_partitions("canary", ["shop"]), client.drop_partition("canary", "shop")
    client.alter_alias("v2", "c")
    client.delete("c", ids=[5]), client.delete("v1", ids=[3]), client.upsert("c", [row(3, version=1)])
    client.rename_collection("v1", "old"), client.rename_collection("v2", "v1")
    assert ids(client) == [1, 3, 4] and fields(client, 1)["version"] == 2, "a switch undid a change that was made through the canary"


@bug(866)
@pytest.mark.parametrize("change", ["listed", "relisted", "renewed"])
def test_switch_from_a_restored_collection_spares_newer_rows(up, tmp_path, change):
    client = (k := up()).client()
    begin_change_of_model(client, **({"ttl_field": "ends"} if change == "renewed" else {}))
    list_and_copy(client, row(1, version=1))
    if change != "listed":
        list_and_copy(client, row(2, version=1, ends=after(6)))
    k.cli("backup", "v1", tmp_path)
    if change == "relisted":
        client.delete("c", ids=[2])
    list_and_copy(client, row(2, version=2, ends=after(3600)))
    client.drop_alias("c"), client.drop_collection("v1")
    k.cli("restore", "v1", tmp_path)
    client.create_alias("v1", "c"), client.alter_collection_properties("v1", {FORWARD: "v2"})
    assert eventually(lambda: ids(client) == [1], 30) and ids(client, "v2") == [1, 2], "set-up: only v2 should have key 2"
    message = refusal(k)
    assert ids(client, "v2") == [1, 2], "the switch deleted a listing that is newer than the backup"
    assert message.endswith("differ: 2") and "newest row" in message, f"the refusal does not advise keeping the newer row: {message!r}"
    client.upsert("c", client.get("v2", [2]))
    assert not refusal(k) and ids(client) == [1, 2], "the switch failed after its advice was followed"


@bug(867)
def test_switch_keeps_a_partition_released(up):
    begin_change_of_model(client := (k := up()).client())
    for name in "v1", "v2":
        client.create_partition(name, "suspended")
    list_and_copy(client, row(1, version=1), partition_name="suspended"), list_and_copy(client, row(2, version=1))
    client.release_partitions("c", ["suspended"])
    refusal(k)
    assert ids(client) == [2], "a released partition shows again after the switch"
    client.release_partitions("v2", ["suspended"])
    assert not refusal(k) and ids(client) == [2], "the switch failed, though the partition is released in both"

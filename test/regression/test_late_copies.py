"""Plain copies that reach a successor after its switch. See docs/guide/aliases.md."""
import time

import pytest
from pymilvus import MilvusException

from conftest import attempt, bug, eventually, ids, row
from scenarios import background, rest_call
from test_market_finds import FORWARD, NEWER, after, begin_change_of_model
from test_switch_finds import list_and_copy


def switch_after_a_takedown(client):
    """The copy of key 1 is still on its way."""
    begin_change_of_model(client)
    client.upsert("c", [row(1, version=1)])
    list_and_copy(client, row(2, version=1))
    client.delete("c", ids=[1])
    client.alter_alias("v2", "c")


@bug(1060)
def test_late_plain_copy_undoes_no_takedown(up):
    switch_after_a_takedown(client := up(gateways=1).client())
    for write in client.upsert, client.insert:
        with pytest.raises(MilvusException, match="write through an alias: 1"):
            write("v2", [row(1, version=1), row(3, version=1)])
    assert ids(client) == [2], "a refused copy was applied"
    client.upsert("v2", [row(2, version=1), row(3, version=1)])
    client.upsert("c", [row(1, version=2)])
    client.upsert("v2", [row(1, version=2)])
    assert ids(client) == [1, 2, 3], "a listing through the alias, or a copy of a live or new key, was lost"


@bug(1060)
@pytest.mark.parametrize("end", ["renamed", "property_dropped"])
def test_late_plain_copy_rule_ends_when_the_name_is_the_applications(up, end):
    switch_after_a_takedown(client := up(gateways=1).client())
    if end == "renamed":
        client.rename_collection("v1", "old"), client.rename_collection("v2", "v1")
    else:
        client.drop_collection_properties("v1", [FORWARD])
    client.upsert("v1" if end == "renamed" else "v2", [row(1, version=2)])
    assert ids(client) == [1, 2]


@bug(1323)
@pytest.mark.parametrize("layout", ["local", "remote"])
def test_repeated_plain_copy_after_a_canary_undoes_no_takedown(up, layout):
    """Key 1 is listed again in the old collection. Keys 2 and 3 are new there, by an upsert and by an edit."""
    begin_change_of_model(client := up(gateways=1, **{"read-replica": layout}).client())
    client.create_alias("v1", "canary")
    list_and_copy(client, row(1, version=1))
    client.alter_alias("v2", "canary")
    client.delete("c", ids=[1])
    client.upsert("c", [row(1, version=2), row(2, version=2)])
    client.upsert("c", [row(3, version=2)], write_condition=NEWER)
    client.upsert("v2", [row(key, version=2) for key in (1, 2, 3)])
    client.delete("canary", ids=[1, 2, 3])
    client.upsert("c", [{"id": 2, "version": 2}], partial_update=True)
    with pytest.raises(MilvusException, match="write through an alias: 1, 2, 3"):
        client.upsert("v2", [row(key, version=2) for key in (1, 2, 3)])
    client.upsert("c", [row(1, version=3)]), client.upsert("v2", [row(1, version=3)])
    assert ids(client, "canary") == [1], "a copy undid a takedown, or a new listing was lost"


@bug(1324)
@pytest.mark.parametrize("layout", ["local", "remote"])
def test_plain_copy_after_its_originals_drop_undoes_no_takedown(up, layout):
    switch_after_a_takedown(client := up(gateways=1, **{"read-replica": layout}).client())
    client.delete("c", ids=[2])
    client.drop_collection("v1")
    with pytest.raises(MilvusException, match="write through an alias: 1, 2"):
        client.upsert("v2", [row(key, version=1) for key in (1, 2, 3)])
    assert ids(client) == [], "a refused copy was applied"
    client.upsert("c", [row(1, version=2)])
    client.delete("v2", ids=[1]), client.upsert("v2", [row(1, version=3), row(3, version=1)])
    client.rename_collection("v2", "v1"), client.upsert("v1", [row(2, version=2)])
    assert ids(client) == [1, 2, 3], "a new listing was lost"


def switch_a_canary(client, keys, **properties):
    begin_change_of_model(client, **properties)
    client.create_alias("v1", "canary")
    list_and_copy(client, *(row(key, version=1) for key in keys))
    client.alter_alias("v2", "canary")


def give_the_name_without_a_switch(client):
    client.drop_alias("c")
    client.rename_collection("v2", "c")


@bug(1328)
@pytest.mark.parametrize("layout, delay", [("local", 0.1), ("remote", 0.02)])
def test_plain_copy_that_races_a_takedown_does_not_undo_it(up, layout, delay):
    """Each copy waits between its check and its write, too briefly to count as held up. Whichever call wins, the row must end up down."""
    k, keys = up(**{"read-replica": layout}), range(24)
    switch_a_canary(client := k.client(1), [*keys, 99])
    k.failpoint(["gateway-1"], "partition/send", f"sleep {delay}s")
    for key in keys:
        copied = background(rest_call, k, "entities/upsert", 0, collectionName="v2", data=[row(key, version=1), row(99, version=1)])
        time.sleep(delay * (key // 2 % 4) / 5)
        client.delete(["c", "canary"][key % 2], ids=[key])
        copied.result()
    assert ids(client, "canary") == [99], "a copy undid a takedown"
    give_the_name_without_a_switch(client)
    assert ids(client) == [99]


@bug(1329)
def test_plain_copy_after_a_dropped_canary_undoes_no_takedown(up):
    switch_a_canary(client := up(gateways=1).client(), [1, 2])
    client.drop_alias("canary")
    client.delete("c", ids=[1, 2])
    attempt(client.upsert, "v2", [row(1, version=1)])
    client.upsert("c", [row(2, version=2)]), client.upsert("v2", [row(2, version=2)])
    give_the_name_without_a_switch(client)
    assert ids(client) == [2], "a copy undid a takedown, or a new listing was lost"


@bug(1330)
@pytest.mark.parametrize("layout, purged", [("local", False), ("remote", True)])
def test_repeated_plain_copy_after_a_canary_renews_no_expired_row(up, layout, purged):
    """Both keys are listed again, and then expire in the successor. Only key 1 has had its copy by then."""
    k = up(gateways=1, **{"read-replica": layout})
    k.failpoint(["gateway-1"], "gateway/purge", "fail")
    switch_a_canary(client := k.client(), [1, 2], ttl_field="ends")
    client.upsert("canary", [{"id": 2, "ends": after(2)}], partial_update=True)
    client.upsert("c", [row(1, version=2), row(2, version=2)]), client.upsert("v2", [row(1, version=2)])
    client.upsert("canary", [{"id": 1, "ends": after(1)}], partial_update=True)
    assert eventually(lambda: ids(client, "canary") == []), "set-up: the rows did not expire"
    if purged:
        k.failpoint(["gateway-1"], "gateway/purge", "")
        time.sleep(12)  # Two looks for expired rows. The outcome must be the same before and after the purge.
    with pytest.raises(MilvusException, match=r"write through an alias: 1\b(?!,)"):
        client.upsert("v2", [row(1, version=2), row(2, version=2)])
    client.upsert("v2", [row(2, version=2)])
    assert ids(client, "canary") == [2], "a repeated copy renewed a row, or a first one was lost"
    client.upsert("c", [row(1, version=3)]), client.upsert("v2", [row(1, version=3)])
    assert ids(client, "canary") == [1, 2], "a new listing was lost"

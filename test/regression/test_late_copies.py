"""Plain copies that reach a successor after its switch. See docs/guide/aliases.md."""
import pytest
from pymilvus import MilvusException

from conftest import bug, ids, row
from test_market_finds import FORWARD, begin_change_of_model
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

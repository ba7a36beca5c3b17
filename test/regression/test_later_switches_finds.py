"""Finds in the check of later switches, and in the dates of partitions' drops. Each case asserts what is right."""
import time

import pytest

from conftest import attempt, bug, create, ids, row
from scenarios import background, rest_call
from test_market_finds import after, begin_change_of_model
from test_switch_finds import list_and_copy


@bug(910)
@pytest.mark.parametrize("seconds_left", [4, 999], ids=["original_expires", "control"])
def test_later_switch_keeps_a_row_that_was_renewed_in_the_successor(up, seconds_left):
    """A failpoint slows the last step of the switch, so that a purge of the old collection falls within it."""
    begin_change_of_model(client := (k := up(gateways=1)).client(), ttl_field="ends")
    list_and_copy(client, row(1, version=1, ends=after(seconds_left)))
    client.alter_alias("v2", "c")
    client.upsert("c", [row(1, version=2, ends=after(3600))])
    client.rename_collection("v1", "old")
    assert ids(client) == [1], "set-up: the renewed row is not live"
    k.failpoint(["gateway-1"], "alias/compared", "sleep 9s")
    client.rename_collection("v2", "v1", timeout=30)
    assert ids(client) == [1], "the rename deleted a listing that had been renewed for an hour"


@bug(911)
@pytest.mark.parametrize("spare_alias", [False, True], ids=["no_alias_left", "control"])
def test_name_that_passes_by_a_rename_after_a_canary_shows_no_takedown(up, spare_alias):
    """The application uses the name v1, and c is the canary."""
    begin_change_of_model(client := (k := up(gateways=1)).client())
    if spare_alias:
        client.create_alias("v1", "spare")
    list_and_copy(client, row(1, version=1), row(2, version=1))
    client.alter_alias("v2", "c")
    client.delete("v1", ids=[2]), attempt(client.upsert, "v2", [row(2, version=1)])  # a late copy that has dropped its condition
    client.rename_collection("v1", "old")
    reply = rest_call(k, "collections/rename", collectionName="v2", newCollectionName="v1")
    assert not reply["code"] or reply["message"].endswith("differ: 2"), f"set-up: {reply}"
    assert reply["code"] or ids(client, "v1") == [1], "key 2 was taken down under the name v1, and shows there again after a checked switch"


@bug(912)
@pytest.mark.parametrize("during", [True, False], ids=["during_the_drop", "control"])
def test_iterator_keeps_a_row_that_left_a_partition_as_its_drop_began(up, during):
    """The gateway that drops the partition has a slow store. In the control, the iterator begins first."""
    create(client := (k := up()).client())
    client.create_partition("c", "shop")
    client.insert("c", [row(1), row(2), row(4)]), client.insert("c", [row(3), row(5)], partition_name="shop")
    k.failpoint(["gateway-2"], "blob/write/catalog", "sleep 3s")
    begin = lambda: client.query_iterator("c", batch_size=1, filter="id < 5")
    pages = None if during else begin()
    drop = background(k.client(1).drop_partition, "c", "shop", timeout=60)
    time.sleep(1)
    pages = pages or begin()
    client.upsert("c", [row(3)], partition_name="_default")
    assert ids(client) == [1, 2, 3, 4, 5], "set-up: the drop took effect before the row had moved"
    k.failpoint(["gateway-2"], "blob/write/catalog", "")
    drop.result()
    seen = []
    while page := pages.next():
        seen += [each["id"] for each in page]
    assert seen == [1, 2, 3, 4], f"key 3 was live throughout, but the iterator returned {seen}"

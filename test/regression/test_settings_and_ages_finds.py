"""Settings and ages of rows, at a switch of names and after a change of TTL that was cut short."""
import time

import pytest
from pymilvus import DataType

from conftest import attempt, bug, create, ids, row
from scenarios import live
from test_market_finds import FORWARD, begin_change_of_model, create_listings
from test_switch_finds import copy, list_and_copy

TTL, BANS = "collection.ttl.seconds", "tidewater.deletes_are_bans"


def sleep_until(moment):
    time.sleep(max(0, moment - time.monotonic()))


@bug(740)
@pytest.mark.parametrize("old_kept", [True, False], ids=["old_collection_kept", "control"])
def test_upsert_renews_a_listing_after_a_switch_by_renaming(up, old_kept):
    client = up().client()
    create_listings(client, "c", **{TTL: 12}), create_listings(client, "v2", **{TTL: 12})
    client.alter_collection_properties("c", {FORWARD: "v2"})
    list_and_copy(client, row(1, version=1, price=5))
    written = time.monotonic()
    client.rename_collection("c", "v1"), client.rename_collection("v2", "c")
    if not old_kept:
        client.drop_collection("v1")
    sleep_until(written + 7)
    renewed = time.monotonic()
    copy(client, row(1, version=1, price=4), to="c")
    assert [each["price"] for each in client.get("c", 1)] == [4], "set-up: the upsert did not apply"
    sleep_until(written + 13)
    found, age = ids(client), time.monotonic() - renewed
    assert age < 10, "set-up: the read came too late"
    assert found == [1], f"under a TTL of 12 s, a listing was gone {age:.0f} s after its seller's upsert"


@bug(741)
@pytest.mark.parametrize("partitions", [64, 8], ids=["many_partitions", "control"])
def test_switch_keeps_deletes_as_bans_after_a_load(up, partitions):
    client = up().client()
    begin_change_of_model(client)
    client.alter_collection_properties("c", {BANS: True})
    for n in range(partitions):
        client.create_partition("c", f"p{n}"), client.create_partition("v2", f"p{n}")
    list_and_copy(client, row(1, version=1))
    client.release_collection("v2"), client.load_collection("v2")  # as around a change of index
    attempt(client.alter_alias, "v2", "c")
    client.delete("c", ids=[1])
    attempt(client.upsert, "c", [row(1, version=2)])
    assert ids(client) == [], "after the switch a delete is no longer a ban, so a queued edit undid it"


@bug(742)
@pytest.mark.parametrize("tried", [True, False], ids=["earlier_call_timed_out", "control"])
def test_first_ttl_counts_from_when_it_is_set_after_a_failed_attempt(up, tried):
    k = up()
    create(client := k.client(1))
    client.insert("c", [row(1)])
    assert live(k) == [1], "set-up: the first gateway cannot read"
    if tried:
        operator = k.client(0)
        k.failpoint(["gateway-1"], "blob/write/catalog", "sleep 2s")
        assert not attempt(operator.alter_collection_properties, "c", {TTL: 6}, timeout=3), "set-up: the call did not time out"
        k.kill("gateway-1")
    client.insert("c", [row(2)])
    time.sleep(7)
    assert TTL not in client.describe_collection("c")["properties"] and ids(client) == [1, 2], "set-up: the failed call set the TTL"
    began = time.monotonic()
    client.alter_collection_properties("c", {TTL: 6})
    found, age = ids(client), time.monotonic() - began
    assert age < 5, "set-up: the read came too late"
    assert found == [1, 2], f"{age:.1f} s after a first TTL of 6 s was set, only {found} of two older rows are left"


@bug(743)
@pytest.mark.parametrize("how", ["own_alias", "control"])
def test_switch_is_checked_after_a_switch_back_from_a_collection_with_an_alias(up, how):
    client = up().client()
    create_listings(client, "next"), client.create_alias("next", "c"), client.rename_collection("next", "v1")
    create_listings(client, "next")
    client.alter_collection_properties("v1", {FORWARD: "next"}), client.alter_collection_properties("next", {FORWARD: "v1"})
    if how == "own_alias":
        client.create_alias("next", "staging")
    client.alter_alias("next", "c"), client.alter_alias("v1", "c")
    client.upsert("c", [row(1, version=1)])
    attempt(client.alter_alias, "next", "c")
    assert ids(client) == [1], "the second switch compared nothing, and lost a listing that had no copy"


@bug(744)
@pytest.mark.parametrize("names", [["c"], ["c", "v2"]], ids=["by_the_alias", "control"])
def test_switch_keeps_a_field_that_was_added_meanwhile(up, names):
    client = up().client()
    begin_change_of_model(client)
    list_and_copy(client, row(1, version=1))
    for name in names:
        client.add_collection_field(name, "hidden", DataType.BOOL, nullable=True, default_value=False)
    shown = lambda: [each["id"] for each in client.query("c", "hidden == false")]
    assert shown() == [1], "set-up: the row lacks the default"
    attempt(client.alter_alias, "v2", "c")
    assert shown() == [1], "the switch lost a field and its default, so the shop's filter finds no listing"


@bug(745)
@pytest.mark.parametrize("dated", [False, True], ids=["last_change", "control"])
def test_switch_passes_once_the_new_collection_has_its_own_ttl(up, dated):
    """In the control, an unrelated change follows that of the old collection's TTL."""
    client = up().client()
    begin_change_of_model(client, **{TTL: 1000})
    client.alter_collection_properties("c", {TTL: 2000})
    if dated:
        client.alter_collection_properties("c", {"collection.description": "listings"})
    for _ in range(3):
        client.alter_collection_properties("v2", {TTL: 3000})
        attempt(client.alter_alias, "v2", "c")
    assert client.describe_alias("c")["collection_name"] == "v2", "the switch is refused again and again, though the TTL was set as the refusal asks"

"""A change of model among other names, new partitions and late forwards. See docs/guide/aliases.md."""
import signal
import time

import pytest

from conftest import attempt, bug, eventually, ids, row
from scenarios import background, rest_call
from test_market_finds import FORWARD, after, begin_change_of_model, create_listings


def copy(client, *rows, to="v2"):
    """The guide's copy()."""
    return client.upsert(to, [dict(each) for each in rows], write_condition={"field": "version", "op": "gte"}, timeout=10)


def list_and_copy(client, *rows, **options):
    client.upsert("c", [dict(each) for each in rows], **options)
    return copy(client, *rows)


def delete_up_to_its_forward(k, **what):
    """Begins a delete through the second gateway, which stops once the old collection has applied it."""
    k.failpoint(["gateway-2"], "takedown/forward", "pause")
    delete = background(lambda: rest_call(k, "entities/delete", 1, collectionName="c", **what))
    assert eventually(lambda: "stopped" in k.proc("gateway-2", "status")), "set-up: the gateway did not stop"
    return delete


@bug(580)
@pytest.mark.parametrize("late", [True, False], ids=["late_forward", "control"])
def test_forward_that_lands_after_the_switch_spares_a_later_listing(up, late):
    k = up()
    client = k.client()
    begin_change_of_model(client)
    list_and_copy(client, row(1, version=1, state="sold"))
    delete = delete_up_to_its_forward(k, filter='state == "sold"')
    try:
        assert ids(client) == [], "set-up: the delete did not apply"
        if not late:
            k.signal("gateway-2", signal.SIGCONT), delete.result()
        time.sleep(0.5)
        list_and_copy(client, row(1, version=2, state="on sale"))
        client.alter_alias("v2", "c")
        assert ids(client) == [1], "set-up: the key was not listed again"
    finally:
        k.signal("gateway-2", signal.SIGCONT)
    reply = delete.result()
    assert ids(client) == [1], f"a delete of sold listings took one that is on sale, and answered {reply}"


@bug(581)
@pytest.mark.parametrize("second", [True, False], ids=["second_alias", "control"])
def test_takedown_that_was_repeated_holds_at_the_switch_of_every_alias(up, second):
    k = up()
    client = k.client()
    begin_change_of_model(client)
    client.create_alias("v1", "canary")
    list_and_copy(client, row(1, version=1, seller=9), row(2, version=1, seller=5))
    if second:
        client.alter_alias("v2", "canary")
    delete_up_to_its_forward(k, filter="seller == 9")
    k.kill("gateway-2")
    client.delete("c", filter="seller == 9")
    assert ids(client) == [2], "set-up: the delete did not apply"
    attempt(client.alter_alias, "v2", "c")
    assert ids(client) == [2], "an acknowledged takedown shows again after the switch"


@bug(582)
@pytest.mark.parametrize("draft", ["next", "other"], ids=["name_used_before", "control"])
def test_switch_is_checked_if_the_new_collection_has_a_former_name_of_the_old(up, draft):
    """Each new collection is built as `next`, and gets its lasting name once it is in use."""
    client = up().client()
    create_listings(client, draft), client.create_alias(draft, "c"), client.rename_collection(draft, "v1")
    create_listings(client, "next")
    client.alter_collection_properties("v1", {FORWARD: "next"})
    client.upsert("c", [row(1, version=1), row(2, version=1)])
    copy(client, row(2, version=1), to="next")
    attempt(client.alter_alias, "next", "c")
    assert ids(client) == [1, 2], "the switch compared nothing, and lost a listing that had no copy"


@bug(583)
@pytest.mark.parametrize("names", [["c"], ["c", "v2"]], ids=["partition_made_meanwhile", "control"])
def test_switch_keeps_the_partition_of_a_row(up, names):
    client = up().client()
    begin_change_of_model(client)
    for name in names:
        client.create_partition(name, "seller9")
    list_and_copy(client, row(1, version=1), partition_name="seller9")
    attempt(client.alter_alias, "v2", "c")
    attempt(client.release_partitions, "c", ["seller9"])
    client.drop_partition("c", "seller9")
    assert ids(client) == [], "the switch moved a row to the default partition, so it outlives the drop of its own"


@bug(584)
@pytest.mark.parametrize("name", ["v2", "c"], ids=["banned_in_the_new_one", "control"])
def test_copy_skips_a_banned_key(up, name):
    k = up()
    client = k.client()
    begin_change_of_model(client)
    rows = [row(key, version=1) for key in (1, 2)]
    client.upsert("c", rows)
    k.rest("bans/create", {"collectionName": name, "id": [1], "reason": "counterfeit"})
    assert attempt(copy, client, *rows) and ids(client, "v2") == [2], "a batch of copies failed because one of its keys is banned"


@bug(585)
@pytest.mark.parametrize("killed", [True, False], ids=["forward_lost", "control"])
def test_copy_that_lands_after_the_switch_does_not_undo_a_takedown(up, killed):
    """The listing's copy() is still embedding when it is taken down, and when the name moves."""
    k = up()
    client = k.client()
    begin_change_of_model(client)
    listing = row(1, version=1, seller=9)
    client.upsert("c", [dict(listing)])
    if killed:
        delete_up_to_its_forward(k, filter="seller == 9")
        k.kill("gateway-2")
    client.delete("c", filter="seller == 9")
    client.alter_alias("v2", "c")
    time.sleep(1)
    copy(client, listing)
    assert ids(client) == [], "a conditional copy undid an acknowledged takedown"


@bug(586)
@pytest.mark.parametrize("late", [True, False], ids=["copies_under_way", "control"])
def test_listing_that_was_ended_stays_hidden_after_the_switch(up, late):
    """A listing is made and ended at once. Its two copies land in order."""
    client = up().client()
    begin_change_of_model(client, ttl_field="ends")
    listed, ended = row(1, version=1, ends=after(3600)), row(1, version=2, ends=after(-1))
    for each in listed, ended:
        client.upsert("c", [dict(each)]) if late else list_and_copy(client, each)
    assert ids(client) == [], "set-up: the listing did not end"
    attempt(client.alter_alias, "v2", "c")
    copy(client, listed)
    assert ids(client) == [], "a listing that was ended before the switch shows again"


@bug(587)
@pytest.mark.parametrize("extra", [{"model": "new"}, {}], ids=["copies_change_a_field", "control"])
def test_switch_back_before_any_later_write(up, extra):
    client = up().client()
    begin_change_of_model(client)
    client.alter_collection_properties("v2", {FORWARD: "v1"})
    client.upsert("c", [row(1, version=1)]), copy(client, row(1, version=1, **extra))
    client.alter_alias("v2", "c")
    assert attempt(client.alter_alias, "v1", "c"), "the switch back was refused, though no row has changed since the switch"

"""The old collection decides each key's fate until the switch. See docs/guide/aliases.md."""
import signal
import time
from pathlib import Path

import pytest
from pymilvus import CollectionSchema, MilvusException

from conftest import attempt, bug, create, eventually, ids, row
from scenarios import background, rest_call
from test_market_finds import FORWARD, after, begin_change_of_model, copy, create_listings, fields, switch_is_refused


def list_and_copy(client, *rows):
    client.upsert("c", [dict(each) for each in rows])
    return copy(client, rows)


@bug(329)
@bug(330)
def test_a_backfill_that_drops_its_condition(up):
    """Its plain upserts put back a deleted row, overwrite a newer one, and start every row's time again."""
    client = up().client()
    begin_change_of_model(client, **{"collection.ttl.seconds": 15})
    backfill = [row(key, version=1) for key in (1, 2, 3)]
    client.insert("c", backfill)
    ends = time.monotonic() + 15
    time.sleep(3)
    client.delete("c", ids=[1]), list_and_copy(client, row(2, version=2))
    time.sleep(0.5)
    client.upsert("v2", backfill)
    assert switch_is_refused(client, 2), "the switch brought back an older version"
    list_and_copy(client, row(2, version=3))
    client.alter_alias("v2", "c")
    assert 1 not in ids(client), "the switch brought back a deleted row"
    time.sleep(max(ends + 0.2 - time.monotonic(), 0))
    assert ids(client) == [2], "a copy outlived its original"


@bug(442)
@bug(444)
@bug(521)
def test_a_copy_follows_its_original(up):
    k = up()
    client = k.client()
    begin_change_of_model(client)
    for name in "v1", "v2":
        client.create_partition(name, "uk")
    list_and_copy(client, *[row(key, version=1, phone="07700 900123", ends=after(3600)) for key in (1, 2, 3, 4)])
    ban = k.rest("bans/create", {"collectionName": "c", "id": [1], "reason": "counterfeit"})["data"]["banId"]
    k.rest("bans/lift", {"collectionName": "c", "id": [1], "banIds": [ban], "reason": "appeal"})
    client.delete("c", ids=[2])
    time.sleep(0.5)
    client.upsert("c", [row(1, version=2), row(2, version=2)])
    client.upsert("c", [row(3, version=2)], partial_update=True)
    client.upsert("c", [row(4, version=2)], partition_name="uk")
    assert copy(client, [row(key, version=2) for key in (1, 2, 3, 4)])["upsert_count"] == 4, "the copy of a key that was listed again was skipped"
    before = [fields(client, key) for key in (1, 2, 3, 4)]
    client.alter_alias("v2", "c")
    assert [fields(client, key) for key in (1, 2, 3, 4)] == before, "the switch changed a row"
    assert [found["id"] for found in client.query("c", "id > 0", partition_names=["uk"])] == [4], "the switch moved a row"


@bug(445)
def test_the_switch_deletes_only_what_was_taken_down(up):
    """The gateways are stateless, and the shards have restarted since the delete."""
    k = up(**{"read-replica": "remote"})
    client = k.client()
    begin_change_of_model(client)
    list_and_copy(client, row(1, version=1, seller=9), row(2, version=1))
    client.insert("v2", [row(3, version=1)])
    k.failpoint(["gateway-2"], "takedown/forward", "fail")
    assert rest_call(k, "entities/delete", 1, collectionName="c", filter="seller == 9").get("outcome") == "unknown", "a delete that was not forwarded was acknowledged"
    client.flush("v1"), time.sleep(3)
    for name in k.streams:
        k.kill(name), k.start(name)
    assert eventually(lambda: ids(client) == [2] and ids(client, "v2") == [1, 2, 3]), "set-up: the shards did not recover"
    assert switch_is_refused(client, 3) and ids(client, "v2") == [2, 3], "a row that only the new collection ever had must be named, and kept"


@bug(445)
def test_a_repeat_forwards_what_its_first_attempt_did_not(up):
    k = up()
    client = k.client()
    begin_change_of_model(client)
    list_and_copy(client, row(1, version=1, seller=9), row(2, version=1, seller=9))
    client.upsert("c", [row(2, version=2, seller=5)])
    k.failpoint(["gateway-2"], "takedown/forward", "fail")
    assert rest_call(k, "entities/delete", 1, collectionName="c", filter="seller == 9")["code"], "set-up: the forward was not lost"
    client.delete("c", filter="seller == 9")
    assert ids(client, "v2") == [2], "the delete was acknowledged before both collections had it"


@bug(445)
@pytest.mark.parametrize("ending", ["resumed", "killed"])
def test_the_last_step_of_a_switch(up, ending):
    """Its gateway stops once it has compared the rows. A listing waits, and takedowns do not."""
    k = up()
    client = k.client()
    begin_change_of_model(client)
    list_and_copy(client, *[row(key, version=1, seller=key) for key in (1, 2, 3)])
    k.failpoint(["gateway-2"], "alias/compared", "pause")
    switch = background(lambda: rest_call(k, "aliases/alter", 1, collectionName="v2", aliasName="c"))
    try:
        assert eventually(lambda: "stopped" in k.proc("gateway-2", "status")), "set-up: the gateway did not stop"
        listing = background(lambda: rest_call(k, "entities/upsert", collectionName="c", data=[row(4, version=1)]))
        client.delete("c", ids=[1])
        k.failpoint(["gateway-1"], "takedown/forward", "fail")
        assert rest_call(k, "entities/delete", collectionName="c", filter="seller == 2")["code"] and ids(client) == [3], "set-up: the forward was not lost"
        assert not listing.done(), "a listing was written after the comparison"
    finally:
        k.kill("gateway-2") if ending == "killed" else k.signal("gateway-2", signal.SIGCONT)
    assert listing.result()["code"] == 0, "the listing was refused"
    assert ending == "killed" or switch.result()["code"] == 0, "the switch failed"
    assert ids(client) == [3, 4], "the switch lost a listing, or undid a takedown"


@bug(520)
def test_a_switch_after_the_successor_was_made_anew(up):
    client = up().client()
    begin_change_of_model(client)
    client.drop_collection("v2"), create_listings(client, "v2"), create_listings(client, "other")
    list_and_copy(client, row(1, version=1), row(2, version=1))
    client.delete("c", ids=[1])
    with pytest.raises(MilvusException, match="has been dropped"):
        client.alter_alias("other", "c")
    client.alter_alias("v2", "c")
    assert ids(client) == [2], "a row that was deleted while nothing was forwarded shows again"


@bug(522)
def test_a_ban_by_filter_bans_no_spared_row_in_the_successor(up):
    k = up()
    client = k.client()
    begin_change_of_model(client)
    list_and_copy(client, row(1, version=1, seller=9), row(2, version=1, seller=9))
    k.failpoint(["gateway-2"], "partition/checked", "pause")
    ban = background(lambda: rest_call(k, "bans/create", 1, collectionName="c", filter="seller == 9", reason="fraud"))
    try:
        assert eventually(lambda: "stopped" in k.proc("gateway-2", "status")), "set-up: the gateway did not stop"
        list_and_copy(client, row(1, version=2, seller=5))
    finally:
        k.signal("gateway-2", signal.SIGCONT)
    assert ban.result()["code"] == 0 and ids(client) == [1], "set-up: the ban did not spare the row"
    assert ids(client, "v2") == [1] and not k.rest("bans/get", {"collectionName": "v2", "id": [1]})["data"], "a row that the ban spared is banned in the successor"


@bug(443)
def test_the_example_in_the_guide(up):
    client, properties = up().client(), {"ttl_field": "ends"}
    create_listings(client, "listings_v1", **properties)
    client.create_alias("listings_v1", "listings"), client.create_partition("listings", "uk")
    client.insert("listings", [row(key, version=1, ends=after(3600), price=key) for key in range(20_000)], partition_name="uk")
    before, schema = fields(client, 7, "listings"), CollectionSchema.construct_from_dict(client.describe_collection("listings"))

    def embed(listing):
        if listing["id"] == 0:
            client.delete("listings", ids=[1])
        return [1, 2, 3, 4]
    guide = (Path(__file__).parents[2] / "docs/guide/aliases.md").read_text()
    exec(guide.split("```python")[1].split("```")[0], {"client": client, "new_schema": schema, "properties": properties, "embed": embed})  # noqa: S102
    count = client.query("listings", "", ["count(*)"], partition_names=["uk"], consistency_level="Strong")[0]["count(*)"]
    assert client.describe_alias("listings")["collection_name"] == "listings_v2", "the alias was not switched"
    assert (count, fields(client, 1, "listings"), fields(client, 7, "listings")) == (19_999, None, before), "the switch changed the rows"


@bug(331)
def test_a_comparison_that_outlasts_each_call(up):
    k = up()
    client = k.client()
    begin_change_of_model(client)
    list_and_copy(client, row(1, version=1), row(2, version=1))
    k.failpoint(["gateway-1"], "alias/scanning", "sleep 2500ms")

    def switch():
        attempt(client.alter_alias, "v2", "c", timeout=2)
        return client.describe_alias("c")["collection_name"] == "v2"
    assert not switch(), "set-up: the scan ended within one call"
    client.delete("c", ids=[1])
    time.sleep(4)
    client.upsert("v2", [row(1, version=1)])
    assert eventually(switch, 60, every=5), "each call began the scan again"
    assert ids(client) == [2], "the switch missed a change that came between its calls"


@bug(444)
@pytest.mark.parametrize("conditional", [True, False], ids=["conditional", "plain"])
def test_a_version_that_only_the_new_schema_declares(up, conditional):
    client = up().client()
    create(client, "v1"), create_listings(client, "v2"), client.create_alias("v1", "c")
    client.alter_collection_properties("v1", {FORWARD: "v2"})
    client.delete("c", ids=[1]), time.sleep(0.5)
    client.upsert("c", [row(1, version=2, price=35)])
    copy(client, [row(1, version=2, price=35)]) if conditional else client.upsert("v2", [row(1, version=2, price=35)])
    assert not switch_is_refused(client, 1) and ids(client) == [1], "a true copy was taken for an outdated one"

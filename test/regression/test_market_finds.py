"""A marketplace's work where features meet: a change of model, expiry, partitions, names and properties."""
# ruff: noqa: B023 (each closure is called within its own turn of the loop)
import datetime
import http.client
import json
import signal
import threading
import time

import pytest
from pymilvus import DataType, MilvusException
from pymilvus.grpc_gen import milvus_pb2

from conftest import attempt, bug, create, eventually, ids, row
from scenarios import background, live_keys, rest_call, s3, stub_of  # noqa: F401
from test_retries import Relay

FORWARD, NEWER = "tidewater.forward_takedowns_to", {"field": "version", "op": "gt"}


def create_listings(client, name, shards=2, **properties):
    schema = client.create_schema(enable_dynamic_field=True).add_field("id", DataType.INT64, is_primary=True)
    schema.add_field("vector", DataType.FLOAT_VECTOR, dim=4).add_field("version", DataType.INT64)
    schema.add_field("ends", DataType.TIMESTAMPTZ, nullable=True)
    client.create_collection(name, schema=schema, num_shards=shards, consistency_level="Strong", properties=properties, timeout=60)


def begin_change_of_model(client, **properties):
    """Step 1 of docs/guide/aliases.md. The application uses the alias c."""
    create_listings(client, "v1", **properties), create_listings(client, "v2", **properties)
    client.create_alias("v1", "c", timeout=60)
    client.alter_collection_properties("v1", {FORWARD: "v2"}, timeout=60)


def copy(client, rows, **options):
    """The guide's copy()."""
    return client.upsert("v2", [dict(each) for each in rows], write_condition=NEWER, **options)


def switch_is_refused(client, key):
    """Tries the guide's switch. It may be refused only for the lack of one key's copy."""
    try:
        client.alter_alias("v2", "c")
    except MilvusException as error:
        assert error.message.endswith(f"differ: {key}") and client.describe_alias("c")["collection_name"] == "v1", f"the switch failed with {error}"
        return True
    return False


def after(seconds):
    return (datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=seconds)).isoformat()


def fields(client, key, name="c"):
    """A row without its vector, or None."""
    found = client.query(name, f"id == {key}", ["*"], consistency_level="Strong")
    return {field: value for field, value in found[0].items() if field != "vector"} if found else None


def rest_connection(k, gateway):
    connection = http.client.HTTPConnection(k.gateways[gateway], timeout=20)

    def call(path, **body):
        connection.request("POST", "/v2/vectordb/" + path, json.dumps(body))
        return json.loads(connection.getresponse().read())
    return call


def sent_to_a_paused_gateway(k, change, call, pause=True, wait=0.02):
    """Pauses the second gateway, makes a change through the first, and only when that has returned begins a call. Returns its result or error."""
    def outcome():
        try:
            return call() or True
        except Exception as error:  # noqa: BLE001
            return error
    if pause:
        k.signal("gateway-2", signal.SIGSTOP)
    try:
        change()
        pending = background(outcome)
        time.sleep(wait)
    finally:
        k.signal("gateway-2", signal.SIGCONT)
    return pending.result()


@pytest.mark.parametrize("case", ["delete", "ban", "control_without_a_switch"])
@bug(402)
def test_M1_takedown_during_a_switch(s3, up, case):  # noqa: F811
    """The guide's change of model, with no fault, on a store whose requests take 30 ms. A moderator takes rows down through one
    gateway, and after each acknowledgement reads the key at Strong through the other. Both use the alias."""
    k = up(store=s3.url)
    client = k.client()
    begin_change_of_model(client)
    listed = [row(key, version=1) for key in range(5000)]
    client.insert("c", listed), copy(client, listed)
    s3.delay, stop, shown, checked = 0.03, threading.Event(), [], []
    path, reason = ("bans/create", {"reason": "counterfeit"}) if case == "ban" else ("entities/delete", {})

    def moderate():
        first, second = rest_connection(k, 0), rest_connection(k, 1)
        for key in range(len(listed)):
            if stop.wait(0.002):
                return True
            if first(path, collectionName="c", filter=f"id in [{key}]", **reason)["code"] == 0:
                reply = second("entities/get", collectionName="c", id=[key], consistencyLevel="Strong")
                checked.append(key), shown.extend(found["id"] for found in reply.get("data", []))
    moderator = background(moderate)
    time.sleep(0.5)
    if "control" in case:
        time.sleep(2)
    else:
        client.alter_alias("v2", "c", timeout=60)
    stop.set()
    assert moderator.result() and len(checked) > 20, "set-up: the moderator did not work throughout"
    assert not shown, f"Strong reads returned rows whose takedowns had been acknowledged before they were sent: {shown}"


@pytest.mark.parametrize("case", ["dynamic_field", "end_of_an_auction", "control_with_nulls"])
@bug(442)
def test_M2_change_of_model_after_an_upsert_that_leaves_out_a_field(up, case):
    """During the guide's change of model a seller replaces a listing by one without some field, and the application passes it to copy()."""
    client = up().client()
    begin_change_of_model(client, ttl_field="ends")
    removed = {"dynamic_field": {"phone": "07700 900123"}, "end_of_an_auction": {"ends": after(3)}}.get(case, {"phone": "07700 900123", "ends": after(3)})
    first, second = row(1, version=1, **removed), row(1, version=2, **(dict.fromkeys(removed) if "control" in case else {}))
    for listing in first, second:
        client.upsert("c", [listing]), copy(client, [listing])
    time.sleep(4)
    before = fields(client, 1)
    assert before and before["version"] == 2 and not before.get("phone"), "set-up: the upsert did not replace the row"
    client.alter_alias("v2", "c")
    assert fields(client, 1) == before, f"the switch changed the confirmed listing {before} to {fields(client, 1)}"


@pytest.mark.parametrize("partition", ["live", "drafts"], ids=["moved", "control_not_moved"])
@bug(443)
def test_M3_change_of_model_after_a_move_to_another_partition(up, partition):
    """During the guide's change of model a listing is written to another partition, and copied by that partition's name."""
    client = up().client()
    begin_change_of_model(client)
    for name in "v1", "v2":
        client.create_partition(name, "drafts"), client.create_partition(name, "live")
    for listing, place in (row(1, version=1, price=50), "drafts"), (row(1, version=2, price=35), partition):
        client.upsert("c", [listing], partition_name=place), copy(client, [listing], partition_name=place)
    before = fields(client, 1)
    client.alter_alias("v2", "c")
    there = [found["id"] for found in client.query("c", "id >= 0", partition_names=[partition])]
    assert (fields(client, 1), there) == (before, [1]), f"the switch changed {before} to {fields(client, 1)}, and its partition has the keys {there}"


@pytest.mark.parametrize("pause", [True, False], ids=["paused", "control"])
@pytest.mark.parametrize("change", ["timezone", "timezone_and_expiry", "added_field", "first_ttl"])
@bug(401)
def test_M4_write_through_a_gateway_that_missed_a_change(up, change, pause):
    """One gateway is paused for a few seconds while a collection is altered. A write that is sent to it after the change has returned must follow the change."""
    k = up()
    admin, seller = k.client(0), k.client(1)
    given = wanted = {"stock": 7}
    if change == "added_field":
        alter = lambda: admin.add_collection_field(name, field_name="stock", data_type=DataType.INT64, nullable=True)
    elif change == "first_ttl":
        alter = lambda: (admin.alter_collection_properties(name, {"collection.ttl.seconds": 5}), time.sleep(5))
    else:
        alter = lambda: admin.alter_collection_properties(name, {"timezone": "America/Bogota"})
        bogota = datetime.timezone(datetime.timedelta(hours=-5))
        ends = datetime.datetime.now(bogota).replace(microsecond=0) + datetime.timedelta(hours=2)
        given, wanted = {"ends": ends.replace(tzinfo=None).isoformat()}, {"ends": ends.isoformat()}
    for name in "abc":  # The gateway may happen to hear of the change before it reads the call.
        create_listings(admin, name, **({"ttl_field": "ends"} if "expiry" in change else {}))
        seller.insert(name, [row(0, version=1)])
        outcome = sent_to_a_paused_gateway(k, alter, lambda: seller.insert(name, [row(1, version=1, **given)], timeout=3), pause)
        if isinstance(outcome, Exception):
            assert pause, f"set-up: {outcome}"
            continue
        stored = fields(admin, 1, name)
        assert stored and wanted.items() <= stored.items(), f"an insert of {wanted} was acknowledged, and a Strong read returns {stored}"


@pytest.mark.parametrize("case", ["rename", "create_alias", "alter_alias", "control_without_a_ban"])
@bug(407)
def test_M5_a_refused_change_of_name(up, case):
    """A name has a ban. Another collection is refused that name, for the limit on its database's collections or on its own aliases."""
    k = up()
    client = k.client()
    create(client, "shoes"), client.insert("shoes", [row(key) for key in (6, 7, 8)])
    if "alias" in case:
        create(client, "bags"), client.create_alias("bags", "listings")
        k.rest("bans/create", {"collectionName": "listings", "id": [7], "reason": "counterfeit"})
        for n in range(64):
            client.create_alias("shoes", f"shop_{n}")
        if case == "create_alias":
            client.drop_alias("listings")
        reply = rest_call(k, "aliases/" + case.split("_")[0], collectionName="shoes", aliasName="listings")
    else:
        client.create_database("shop", properties={"database.max.collections": 1})
        k.rest("collections/create", {"dbName": "shop", "collectionName": "listings", "dimension": 4})
        if "control" not in case:
            k.rest("bans/create", {"dbName": "shop", "collectionName": "listings", "id": [7], "reason": "counterfeit"})
        k.rest("collections/drop", {"dbName": "shop", "collectionName": "listings"})
        k.rest("collections/create", {"dbName": "shop", "collectionName": "other", "dimension": 4})
        reply = rest_call(k, "collections/rename", collectionName="shoes", newDbName="shop", newCollectionName="listings")
    assert reply.get("outcome") == "refused" and "limit" in reply["message"], f"set-up: {reply}"
    left, relisting = ids(client, "shoes"), rest_call(k, "entities/upsert", collectionName="shoes", data=[row(7)])
    assert (left, relisting["code"]) == ([6, 7, 8], 0), f"the call was refused, yet of the keys 6, 7 and 8 it left {left}, and an upsert of 7 gets {relisting}"


@pytest.mark.parametrize("case", ["ttl_field", "ttl_seconds", "search_iterator", "control_renewed_before_the_iterator"])
@bug(446)
def test_M6_iterator_over_listings_that_are_renewed(up, case):
    """Every listing is renewed well before it would expire, so all are live from before an iterator's first page until after its last."""
    client = up().client()
    create_listings(client, "c", **({"collection.ttl.seconds": 6} if case == "ttl_seconds" else {"ttl_field": "ends"}))
    keys, began = list(range(100)), time.monotonic()
    client.insert("c", [row(key, version=1, ends=after(6)) for key in keys])
    renew = lambda: client.upsert("c", [{"id": key, "ends": after(3600)} for key in keys], partial_update=True)["upsert_count"]
    time.sleep(4)
    renewed = renew() if "control" in case else None
    pages = client.search_iterator("c", [row(0)["vector"]], batch_size=10) if case == "search_iterator" else client.query_iterator("c", batch_size=10)
    seen = [found["id"] for found in pages.next()]
    assert (renewed or renew()) == len(keys), "set-up: the renewal came too late"
    time.sleep(began + 6.5 - time.monotonic())
    while page := pages.next():
        seen += [found["id"] for found in page]
    assert ids(client) == keys, "set-up: the listings are not all live"
    assert sorted(seen) == keys, f"the iterator ended without an error after {len(seen)} of {len(keys)} listings that were live throughout"


@pytest.mark.parametrize("wait", [0, 12], ids=["just_expired", "control_after_the_purge"])
@bug(447)
def test_M7_delete_by_filter_over_an_expired_row(up, wait):
    """A seller has an expired listing and a live one. Deletes are bans, and the seller's listings are deleted by a filter."""
    k = up()
    client = k.client()
    create_listings(client, "c", **{"ttl_field": "ends", "tidewater.deletes_are_bans": True})
    for expired in range(0, 2 if wait else 6, 2):  # The purge may happen to come first.
        client.insert("c", [row(expired, version=1, seller=expired, ends=after(0.5)), row(expired + 1, version=1, seller=expired)])
        time.sleep(0.6 + wait)
        assert ids(client, among=[expired, expired + 1]) == [expired + 1], "set-up: the row did not expire"
        deleted = client.delete("c", filter=f"seller == {expired}")["delete_count"]
        relisting = rest_call(k, "entities/upsert", collectionName="c", data=[row(expired, version=2)])
        assert (deleted, relisting["code"]) == (1, 0), f"one row matched, but the delete counted {deleted}, and listing the expired key anew gets {relisting}"


@pytest.mark.parametrize("pause", [True, False], ids=["paused", "control"])
@pytest.mark.parametrize("change", ["added_field", "timezone", "partition_made_anew"])
@bug(401)
def test_M8_delete_by_filter_through_a_gateway_that_missed_a_change(up, change, pause):
    """One gateway is paused for a few seconds while a collection is altered. A REST delete is sent to it after that. Row 2 matches, and row 1 does not."""
    k = up()
    client = k.client(0)
    which = {"added_field": {"filter": "stock == 0"}, "timezone": {"filter": "ends == ISO '2090-01-01T14:00:00'"}}.get(change, {"filter": "id in [2]", "partitionName": "sale"})

    def alter():
        time.sleep(3 * pause)
        if change == "added_field":
            client.add_collection_field(name, field_name="stock", data_type=DataType.INT64, nullable=True)
            client.upsert(name, [{"id": 1, "stock": 9}, {"id": 2, "stock": 0}], partial_update=True)
        elif change == "timezone":
            client.alter_collection_properties(name, {"timezone": "America/Bogota"})
        else:
            client.drop_partition(name, "sale"), client.create_partition(name, "sale")
            client.upsert(name, [row(2, version=2)], partition_name="sale")
    for name in "abc":  # The gateway may happen to hear of the change before it reads the call.
        create_listings(client, name), client.create_partition(name, "sale")
        client.insert(name, [row(1, version=1, stock=0, ends="2090-01-01T14:00:00Z"), row(2, version=1, stock=3, ends="2090-01-01T19:00:00Z")])
        assert eventually(lambda: live_keys(k, name, 1) == [1, 2]), "set-up: the second gateway does not answer"
        reply = sent_to_a_paused_gateway(k, alter, lambda: rest_call(k, "entities/delete", 1, collectionName=name, **which), pause)
        assert pause or reply["code"] == 0, f"set-up: {reply}"
        left = ids(client, name)
        assert left == [1] or reply["code"] and left == [1, 2], f"a delete that matches just row 2 got {reply}, and the live keys are {left}"


@pytest.mark.parametrize("late", [True, False], ids=["takedown_between_the_two_upserts", "control"])
@bug(444)
def test_M9_takedown_of_a_relisted_key_during_a_change_of_model(up, late):
    """As the guide says, a deleted key is listed again by a plain upsert in both collections. It is taken down while its new vector is being made."""
    client = up().client()
    begin_change_of_model(client)
    client.upsert("c", [row(1, version=1)]), copy(client, [row(1, version=1)]), client.delete("c", ids=[1])
    client.upsert("c", [row(1, version=2)])
    if not late:
        client.upsert("v2", [row(1, version=2)])
    client.delete("c", ids=[1])
    time.sleep(0.5)
    if late:
        attempt(client.upsert, "v2", [row(1, version=2)])
    assert ids(client) == [], "set-up: the row was not taken down"
    client.alter_alias("v2", "c")
    assert ids(client) == [], "the switch brought back a row whose takedown was the last write under the alias"


@pytest.mark.parametrize("first_name", ["staging", "c"], ids=["renamed", "control"])
@bug(415)
def test_M10_write_condition_after_a_renamed_collection_is_made_anew(up, first_name):
    """A key is deleted under the name c. That collection is dropped and created again, and a feed replays the key's old version."""
    client = up().client()
    create_listings(client, first_name)
    if first_name != "c":
        client.rename_collection(first_name, "c")
    client.insert("c", [row(7, version=1)]), client.delete("c", ids=[7])
    client.drop_collection("c"), create_listings(client, "c")
    client.upsert("c", [row(7, version=1), row(8, version=1)], write_condition=NEWER)
    assert ids(client) == [8], f"a write_condition inserted a key that was deleted under this name a moment ago: the live keys are {ids(client)}"


@pytest.mark.parametrize("case", ["caller_times_out", "gateway_killed", "control_without_the_condition"])
@bug(445)
def test_M11_conditional_delete_that_is_cut_short_while_forwarding(up, case):
    """A delete by filter with if_unchanged_since ends without a reply just as its row goes. (A brief pause of the other gateway
    makes that moment long enough to hit.) The caller repeats it until it is acknowledged."""
    k = up()
    client = k.client(0)
    begin_change_of_model(client)
    listed = [row(1, version=1, seller=9), row(2, version=1, seller=5)]
    client.insert("c", listed), copy(client, listed)
    assert ids(k.client(1)) == ids(k.client(1), "v2") == [1, 2], "set-up: the second gateway does not answer"
    time.sleep(1)
    snapshot = rest_call(k, "entities/query", collectionName="c", filter="seller == 9", return_session_ts=True)["session_ts"]
    body = {"collectionName": "c", "filter": "seller == 9", **({} if "control" in case else {"if_unchanged_since": snapshot})}
    connection = http.client.HTTPConnection(k.gateways[0])
    k.signal("gateway-2", signal.SIGSTOP)
    try:
        connection.request("POST", "/v2/vectordb/entities/delete", json.dumps(body))
        assert eventually(lambda: [2] in (ids(client), ids(client, "v2")), every=0), "set-up: the delete did not begin"
        k.kill("gateway-1") if case == "gateway_killed" else connection.close()
        time.sleep(0.05)
    finally:
        k.signal("gateway-2", signal.SIGCONT)
    time.sleep(1.5)
    assert eventually(lambda: rest_call(k, "entities/delete", 1, **body)["code"] == 0), "set-up: the delete was never acknowledged"
    client = k.client(1)
    assert ids(client) == [2], "set-up: the row was not taken down"
    client.alter_alias("v2", "c")
    assert ids(client) == [2], "a row whose takedown was acknowledged while takedowns were forwarded shows again after the switch"


@pytest.mark.parametrize("overlap", [True, False], ids=["during_the_switch", "control_before_the_switch"])
@bug(403)
def test_M12_lift_during_a_switch(s3, up, overlap):  # noqa: F811
    """Bans are lifted one after another, by the alias, on a store whose requests take 30 ms."""
    k = up(store=s3.url)
    client = k.client()
    begin_change_of_model(client)
    ban = k.rest("bans/create", {"collectionName": "c", "id": list(range(500)), "reason": "counterfeit"})["data"]["banId"]
    s3.delay, stop, lifted = 0.03, threading.Event(), []

    def lift():
        while not stop.is_set():
            k.rest("bans/lift", {"collectionName": "c", "id": [len(lifted)], "banIds": [ban], "reason": "appeal"})
            lifted.append(len(lifted))
        return True
    appeals = background(lift)
    time.sleep(1)
    if not overlap:
        stop.set(), appeals.result()
    client.alter_alias("v2", "c", timeout=60)
    stop.set(), appeals.result()
    assert lifted, "set-up: no ban was lifted"
    reply = rest_call(k, "entities/upsert", collectionName="c", data=[row(key, version=1) for key in lifted])
    assert reply["code"] == 0, f"keys whose lifts were acknowledged are banned again after the switch: {reply}"


@pytest.mark.parametrize("case", ["ban_lifted", "property_set", "control_without_the_property"])
@bug(464)
def test_M13_resent_delete_where_deletes_are_bans(up, case):
    """pymilvus's delete applies and its reply is lost. The key is listed again. Then the connection breaks, and the SDK resends the delete by itself."""
    k = up()
    client, relay = k.client(1), Relay(k.gateways[0])
    create_listings(client, "c", **{"tidewater.deletes_are_bans": case == "ban_lifted"})
    moderator = k.client(url="http://" + relay.address)
    moderator.insert("c", [row(7, version=1)])

    def list_again():
        assert eventually(lambda: ids(client) == []), "set-up: the first attempt did not apply"
        for ban in k.rest("bans/get", {"collectionName": "c", "id": [7]})["data"]:
            k.rest("bans/lift", {"collectionName": "c", "id": [7], "banIds": [ban["banId"]], "reason": "a mistake"})
        time.sleep(0.5)
        client.insert("c", [row(7, version=2)])
        if case == "property_set":
            client.alter_collection_properties("c", {"tidewater.deletes_are_bans": True})
        time.sleep(0.5)
    relay.lose_reply(lambda: moderator.delete("c", ids=[7], timeout=30), list_again)
    assert ids(client) == [7], "a resent delete erased a listing that was acknowledged after its first attempt had applied"


@pytest.mark.parametrize("change", [{"ttl_field": ""}, {"collection.description": "auctions"}], ids=["expiry_turned_off", "control"])
@bug(404)
def test_M14_rows_that_expire_while_expiry_is_turned_off(s3, up, change):  # noqa: F811
    """An auction ends every 10 ms, on a store whose requests take 30 ms. Strong counts run while the collection is altered."""
    k = up(store=s3.url)
    client = k.client()
    create_listings(client, "c", ttl_field="ends")
    client.insert("c", [row(key, version=1, ends=after(key / 100)) for key in range(2000)])
    s3.delay, stop, counts = 0.03, threading.Event(), []

    def watch():
        call = rest_connection(k, 0)
        while not stop.wait(0.002):
            counts.append(call("entities/query", collectionName="c", outputFields=["count(*)"], consistencyLevel="Strong")["data"][0]["count(*)"])
        return True
    watcher = background(watch)
    time.sleep(0.5)
    client.drop_collection_properties("c", ["ttl_field"]) if "ttl_field" in change else client.alter_collection_properties("c", change)
    time.sleep(7)
    stop.set()
    assert watcher.result() and 0 < counts[-1] < counts[0], "set-up: the counts did not run while rows expired"
    assert counts[-1] == min(counts), f"{counts[-1] - min(counts)} auctions that a Strong read had found expired are live again"


@pytest.mark.parametrize("pause", [True, False], ids=["paused", "control"])
@bug(401)
def test_M15_batch_through_a_gateway_that_missed_the_first_ban(up, pause):
    """A collection's first ban is acknowledged while one gateway is paused. A REST batch with that key is then sent to it."""
    k = up()
    client = k.client(0)
    for name in "abc":  # The gateway may happen to hear of the ban before it reads the call.
        create(client, name, shards=2)
        assert eventually(lambda: rest_call(k, "entities/upsert", 1, collectionName=name, data=[row(key) for key in range(100, 110)])["code"] == 0), "set-up: no rows"
        ban = lambda: (time.sleep(3 * pause), k.rest("bans/create", {"collectionName": name, "id": [7], "reason": "counterfeit"}), time.sleep(0.5))
        reply = sent_to_a_paused_gateway(k, ban, lambda: rest_call(k, "entities/upsert", 1, collectionName=name, data=[row(key) for key in range(10)]), pause)
        written = ids(client, name, range(10))
        assert (reply.get("outcome"), written) == ("refused", []), f"a batch with a banned key was not refused whole: it wrote {written}, and got {reply}"


@pytest.mark.parametrize("late", [True, False], ids=["copy_under_way", "control"])
@pytest.mark.parametrize("sellers", [[9], [5, 9], [9, 5]], ids=["new_row_matches", "edited_to_match", "edited_not_to_match"])
@bug(331)
def test_K1_delete_by_filter_just_after_a_switch(up, sellers, late):
    """A write is acknowledged before the switch, and its copy() is still embedding when seller 9's listings are deleted."""
    client = up().client()
    begin_change_of_model(client)
    *earlier, last = [row(1, version=version, seller=seller) for version, seller in enumerate(sellers, 1)]
    for listing in earlier:
        client.upsert("c", [listing]), copy(client, [listing])
    client.upsert("c", [last])
    if not late:
        copy(client, [last])
    refused = switch_is_refused(client, 1)
    client.delete("c", filter="seller == 9")
    if late:
        copy(client, [last])
    if refused:
        assert late, "the switch was refused, though every row had been copied"
        client.alter_alias("v2", "c")
    wanted = [] if last["seller"] == 9 else [1]
    assert ids(client) == wanted, f"seller {last['seller']} had listing 1 when seller 9's were deleted, and the live keys are {ids(client)}"


@pytest.mark.parametrize("case", ["spans_the_expiry", "spans_the_expiry_and_the_switch", "control"])
@bug(333)
def test_K2_renewal_during_a_change_of_model(up, case):
    """An auction is extended in time, and its copy() arrives just after its former end."""
    client = up().client()
    begin_change_of_model(client, ttl_field="ends")
    first, renewed = row(1, version=1, ends=after(2)), row(1, version=2, ends=after(3600))
    client.upsert("c", [first]), copy(client, [first])
    assert client.upsert("c", [renewed], partial_update=True)["upsert_count"] == 1, "set-up: the renewal came too late"
    steps = {"copy": lambda: copy(client, [renewed]), "expire": lambda: time.sleep(2.2), "switch": lambda: client.alter_alias("v2", "c")}
    steps["try"] = lambda: switch_is_refused(client, 1)
    for step in {"control": "copy expire switch", "spans_the_expiry": "expire copy switch"}.get(case, "expire try copy switch").split():
        steps[step]()
    assert ids(client) == [1], "a listing whose renewal was acknowledged is gone after the switch"


@pytest.mark.parametrize("age", [4, 0], ids=["copied_late_in_its_life", "control"])
@bug(330)
def test_K3_row_that_expires_during_a_backfill(up, age):
    client = up().client()
    begin_change_of_model(client, **{"collection.ttl.seconds": 6})
    client.insert("c", [row(1, version=1)])
    time.sleep(age)
    assert copy(client, client.query_iterator("v1", output_fields=["*"]).next())["upsert_count"] == 1, "set-up: the row was not copied"
    time.sleep(6.5 - age)
    assert ids(client) == [], "set-up: the row did not expire"
    client.alter_alias("v2", "c")
    assert ids(client) == [], "a listing that had expired shows again after the switch"


@pytest.mark.parametrize("overlap", [True, False], ids=["overlapping", "control"])
@bug(441)
def test_K4_row_that_stops_matching_during_a_forwarded_delete(up, overlap):
    """Sellers put sold listings on sale again while a job deletes the sold ones. Each listing that survives the job must survive the switch."""
    k = up()
    client, sellers = k.client(0), [k.client(1) for _ in range(4)]
    begin_change_of_model(client)

    def relist(seller, keys):
        for key in keys:
            listing = row(key, version=2, sold_on=-1)
            if not seller.upsert("c", [listing], partial_update=True).get("upsert_count"):
                break
            copy(seller, [listing])
        return True
    for day in range(20):
        keys = range(day * 200, day * 200 + 200)
        sold = [row(key, version=1, sold_on=day) for key in keys]
        client.insert("c", sold), copy(client, sold)
        relisting = [background(relist, seller, keys[i::4]) for i, seller in enumerate(sellers)]
        time.sleep(0.03) if overlap else [each.result() for each in relisting]
        client.delete("c", filter=f"sold_on == {day}")
        assert all(each.result() for each in relisting), "set-up: a seller's call failed"
    before = ids(client)
    client.alter_alias("v2", "c")
    lost = sorted(set(before) - set(ids(client)))
    assert not lost, f"{len(lost)} of {len(before)} live listings were lost at the switch: {lost[:10]}"


@pytest.mark.parametrize("banned", [7, 9], ids=["same_key", "control"])
@bug(488)
def test_K18_switch_between_unrelated_collections(up, banned):
    """An alias passes from bags to shoes, which number their listings separately. It may be refused, but a shoe that nobody took down must not be erased."""
    k = up()
    client = k.client()
    create(client, "bags"), create(client, "shoes")
    client.insert("shoes", [row(7), row(8)]), client.create_alias("bags", "featured")
    k.rest("bans/create", {"collectionName": "bags", "id": [banned], "reason": "counterfeit"})
    attempt(client.alter_alias, "shoes", "featured")
    assert ids(client, "shoes") == [7, 8], f"a ban in bags deleted a row of shoes, which now has {ids(client, 'shoes')}"


@pytest.mark.parametrize("write, partition", [("upsert", ""), ("insert", ""), ("upsert", "uk")], ids=["upsert_names_none", "insert_names_none", "control"])
@bug(489)
def test_K18_takedown_that_names_the_partition_of_the_insert(up, write, partition):
    client = up().client()
    create(client), client.create_partition("c", "uk")
    client.insert("c", [row(7)], partition_name="uk")
    getattr(client, write)("c", [row(7, price=35)], partition_name=partition)
    acknowledged = attempt(client.delete, "c", ids=[7], partition_name="uk") is not None
    assert not (acknowledged and ids(client)), "the delete was acknowledged, and the row still shows"


@pytest.mark.parametrize("pause", [True, False], ids=["stalled", "control"])
@pytest.mark.parametrize("call", ["create", "rename", "switch", "property"])
@bug(474)
def test_K34_new_call_that_waits_for_a_stalled_gateway(up, call, pause):
    """A REST call is made once, after the change that it follows was acknowledged, and waits half a second for its gateway. Nothing changes meanwhile."""
    k = up()
    client = k.client(0)
    create(client, "a"), create(client, "b")
    change, path, body = {
        "create": (lambda: client.drop_collection("a"), "collections/create", {"collectionName": "a", "dimension": 4}),
        "rename": (lambda: create(client, "d"), "collections/rename", {"collectionName": "d", "newCollectionName": "e"}),
        "switch": (lambda: client.create_alias("a", "c"), "aliases/alter", {"collectionName": "b", "aliasName": "c"}),
        "property": (lambda: client.create_partition("a", "uk"), "collections/alter_properties", {"collectionName": "a", "properties": {"collection.ttl.seconds": 3600}}),
    }[call]
    reply = sent_to_a_paused_gateway(k, change, lambda: rest_call(k, path, 1, **body), pause, wait=0.5)
    assert reply["code"] == 0, f"a new call was taken for a retry: {reply}"


@pytest.mark.parametrize("pause", [1.5, 0], ids=["stalled", "control"])
@bug(474)
def test_K34_new_calls_just_after_a_stall(up, pause):
    """Both calls are made after the gateway has resumed, and each says that it is a first attempt."""
    k = up()
    client, stub = k.client(0), stub_of(k, 1)
    create(client, "a"), create(client, "b")
    stub.HasCollection(milvus_pb2.HasCollectionRequest(collection_name="a"))
    if pause:
        k.signal("gateway-2", signal.SIGSTOP), time.sleep(pause), k.signal("gateway-2", signal.SIGCONT)
    assert stub.CreateAlias(milvus_pb2.CreateAliasRequest(collection_name="a", alias="c")).code == 0, "set-up: no alias"
    status = stub.AlterAlias(milvus_pb2.AlterAliasRequest(collection_name="b", alias="c"))
    assert status.code == 0, f"a first attempt was taken for a retry: {status.reason}"

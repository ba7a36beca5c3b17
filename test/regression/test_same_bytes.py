"""Calls that reach a gateway exactly as others do which need the opposite result. Each bug's journal file has both histories."""
import json
import time

import grpc
from pymilvus import Collection, DataType
from pymilvus.grpc_gen import milvus_pb2_grpc

from conftest import attempt, bug, create, ids, row
from scenarios import upsert_request
from test_converted_copies_finds import begin_with_field
from test_definitions import create_listings, retry_id, sent_to_a_paused_gateway
from test_import_takedowns import auto_id_feed, save, total
from test_late_copies import switch_after_a_takedown
from test_market_finds import FORWARD, switch_is_refused
from test_retries import orm


@bug(493)
def test_held_rest_insert_from_a_fast_clock(up):
    """The seller's clock is 3 s fast, and its insert is held for as long. The row is taken down meanwhile."""
    create(moderator := (k := up(gateways=1)).client())
    moderator.insert("c", [row(1)])
    stated = time.time() + 3
    time.sleep(1)
    moderator.delete("c", ids=[1])
    time.sleep(max(stated - time.time(), 0))
    k.http(f"{k.urls[0]}/v2/vectordb/entities/insert", json.dumps({"collectionName": "c", "data": [row(1)]}).encode(), headers={"client-request-unixmsec": str(int(stated * 1000))})
    assert ids(moderator) == [], "an insert that was sent before the takedown undid it"


@bug(510)
def test_create_with_a_retry_id_that_waits_for_a_stalled_gateway(up):
    admin, caller = (k := up()).client(0), k.client(1)
    create_listings(caller, "a")
    admin.create_alias("a", "c")
    again = lambda: caller.create_alias("a", "c", timeout=20, client_request_id=retry_id())
    outcome = sent_to_a_paused_gateway(k, lambda: admin.drop_alias("c"), again, wait=0.5)
    assert outcome is True, f"a new call was taken for a retry: {outcome}"


@bug(695)
def test_plain_grpc_relisting_of_the_same_row(up):
    create(moderator := (k := up(gateways=1)).client())
    with grpc.insecure_channel(k.gateways[0], options=[("grpc.enable_http_proxy", 0)]) as channel:
        seller = milvus_pb2_grpc.MilvusServiceStub(channel)
        seller.Upsert(upsert_request(1))
        assert ids(moderator) == [1], "set-up: the row was not listed"
        moderator.delete("c", ids=[1])
        reply = seller.Upsert(upsert_request(1))
    assert ids(moderator) == [1], f"a new call was taken for a retry: {reply.status.reason}"


@bug(696)
def test_older_search_iterator_after_a_takedown(up):
    create(moderator := (k := up(gateways=1)).client())
    moderator.insert("c", [row(1), row(2)])
    assert ids(moderator) == [1, 2], "set-up: the rows were not listed"
    pages = Collection("c", using=orm(k.gateways[0])).search_iterator([row(1)["vector"]], "vector", {"metric_type": "L2"}, batch_size=2)
    moderator.delete("c", ids=[1])
    assert 1 not in pages.next().ids(), "the iterator handed over a row after its takedown"


@bug(697)
def test_pages_by_offset_around_an_insert(up):
    create(client := up(gateways=1).client())
    client.insert("c", [row(key, vector=[key, 1, 0, 0]) for key in (2, 3)])
    page = lambda offset: [hit["id"] for hit in client.search("c", [[0, 1, 0, 0]], limit=1, offset=offset, consistency_level="Strong")[0]]
    first = page(0)
    client.insert("c", [row(1, vector=[1, 1, 0, 0])])
    assert page(1) != first, f"both pages have {first}"


@bug(1325)
def test_late_plain_copy_after_forwarding_has_ended(up):
    switch_after_a_takedown(client := up(gateways=1).client())
    client.drop_collection_properties("v1", [FORWARD])
    attempt(client.upsert, "v2", [row(1, version=1)])
    assert ids(client) == [2], "a late copy undid a takedown"


@bug(1326)
def test_stale_plain_copy_of_a_row_that_lost_a_dynamic_field(up):
    begin_with_field(client := up(gateways=1).client(), "state", None, {"datatype": DataType.VARCHAR, "max_length": 20})
    client.upsert("c", [row(1, version=1, state="reserved")])
    client.upsert("c", [row(1, version=1)])
    client.upsert("v2", [row(1, version=1, state="reserved")])
    assert switch_is_refused(client, 1), "the switch brought back a value that had been removed"


@bug(1334)
def test_changed_row_with_an_auto_id_after_its_takedown(up, tmp_path):
    client, file = auto_id_feed(k := up(), tmp_path / "rows.jsonl", 1)
    k.cli("import", "c", file)
    client.delete("c", filter="n == 0")
    k.cli("import", "c", save(file, [{"vector": [1, 2, 3, 0], "n": 0, "title": "mended"}]), check=False)
    assert total(client) == 0, "a mended row undid its takedown"

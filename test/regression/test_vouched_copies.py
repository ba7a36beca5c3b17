"""A stamp vouches for a copy, and any other is compared in every field. See journal/api/row-stamps.md."""
import os
import time

import grpc
import pytest
from pymilvus import DataType, MilvusException
from pymilvus.grpc_gen import milvus_pb2, milvus_pb2_grpc

import conftest
from conftest import BINARY, bug, eventually, ids, row
from test_converted_copies_finds import begin_with_field
from test_market_finds import FORWARD, NEWER, begin_change_of_model, copy, create_listings, fields, switch_is_refused
from test_operators_names_finds import run_with

TEXT = {"datatype": DataType.VARCHAR, "max_length": 20}
LAYOUTS = pytest.mark.parametrize("layout", [{}, {"read-replica": "remote"}], ids=["mirrored", "stateless"])


def plain_copy(client, rows):
    return client.upsert("v2", [dict(each) for each in rows])


@bug(958)
@LAYOUTS
@pytest.mark.parametrize("send", [plain_copy, copy], ids=["plain", "conditional"])
def test_copy_may_fill_a_field_until_its_original_is_written_again(up, layout, send):
    """No write raises the version."""
    client = up(gateways=1, **layout).client()
    begin_with_field(client, "state", None, TEXT)
    client.upsert("c", [row(1, version=1, state="reserved"), row(2, version=1)])
    send(client, [row(1, version=1, state="reserved"), row(2, version=1, state="filled")])
    client.upsert("c", [row(1, version=1)])
    assert switch_is_refused(client, 1), "the switch brought back a value that had been removed"
    send(client, [row(1, version=1, state=None)])
    client.alter_alias("v2", "c")
    assert [fields(client, key)["state"] for key in (1, 2)] == [None, "filled"], "the switch changed a copy"


@bug(958)
def test_copies_of_the_last_release_are_compared_in_every_field(up, monkeypatch):
    released = os.path.abspath(os.path.join(os.path.dirname(__file__), "../../.tools/tidewater-ca3a802a"))
    if not os.path.exists(released):
        pytest.skip("`make regression` builds the last release's program, if the checkout has its commit")
    with monkeypatch.context() as patch:
        patch.setattr(conftest, "BINARY", released)
        k = up(gateways=1, stream=1, query=1, index=1, meta=1)
    begin_with_field(client := k.client(), "state", None, TEXT)
    listings = [row(key, version=1, state="reserved") for key in (1, 2)]
    client.upsert("c", [dict(each) for each in listings]), plain_copy(client, listings)
    client.upsert("c", [row(1, version=1)])
    run_with(k, BINARY, *k.nodes)
    assert eventually(lambda: k.cli("cluster-version", "--raise")), "set-up: the version was not raised"
    run_with(k, BINARY, "gateway-1")  # so that it has certainly read the new version
    client = k.client()
    assert eventually(lambda: ids(client) == ids(client, "v2") == [1, 2], 60), "set-up: the cluster does not answer"
    assert switch_is_refused(client, 1), "the switch brought back a value that had been removed"
    plain_copy(client, [row(1, version=1, state="filled")])
    client.alter_alias("v2", "c")
    assert [fields(client, key)["state"] for key in (1, 2)] == ["filled", "reserved"], "the switch changed a copy"


@bug(815)
def test_partial_copy_keeps_no_value_that_its_original_has_lost(up):
    client = up(gateways=1).client()
    begin_with_field(client, "state", None, TEXT)
    client.upsert("c", [row(1, version=1, state="reserved")]), copy(client, [row(1, version=1)])
    client.upsert("c", [row(1, version=2)])
    with pytest.raises(MilvusException, match='must give the field "state"'):
        copy(client, [row(1, version=2)], partial_update=True)
    copy(client, [row(1, version=2, state=None)], partial_update=True)
    client.alter_alias("v2", "c")
    assert fields(client, 1) == {"id": 1, "version": 2, "state": None}, "the value is back"


@bug(814)
def test_copy_vouches_only_for_the_fields_that_it_could_set(up):
    client = up(gateways=1).client()
    begin_change_of_model(client)
    listings = [row(key, version=1, stock=7) for key in (1, 2)]
    client.upsert("c", [dict(each) for each in listings]), copy(client, listings)
    client.add_collection_field("v2", field_name="stock", data_type=DataType.INT64, nullable=True)
    copy(client, [row(2, version=1, stock=8)])
    assert switch_is_refused(client, 1), "the switch lost a value that the added field hides"
    copy(client, listings[:1])
    client.alter_alias("v2", "c")
    assert [fields(client, key)["stock"] for key in (1, 2)] == [7, 8], "the switch changed a copy"


@bug(1061)
@pytest.mark.parametrize("how", ["rename", "own_alias"])
def test_first_switch_with_ordinary_edits_as_copies_undoes_no_edit(up, how):
    """The copy of row 1 leaves out what changed. That of row 2 changes a value on purpose."""
    client = up(gateways=1).client()
    create_listings(client, "v1"), create_listings(client, "v2")
    if how == "own_alias":
        client.create_alias("v1", "c"), client.create_alias("v2", "preview")
    client.alter_collection_properties("v1", {FORWARD: "v2"})
    client.upsert("v1", [row(1, version=1, state="listed"), row(2, version=1, price=100)])
    copy(client, [row(1, version=1, state="listed"), row(2, version=1, price=1)])
    client.upsert("v1", [row(1, version=2, state="sold")]), copy(client, [row(1, version=2)])
    if how == "rename":
        client.rename_collection("v1", "old")
    switch = lambda: client.rename_collection("v2", "v1") if how == "rename" else client.alter_alias("v2", "c")
    with pytest.raises(MilvusException, match=r"differ: 1\b(?!,)"):
        switch()
    plain_copy(client, [row(1, version=2, state="sold")])
    switch()
    name = "v1" if how == "rename" else "c"
    assert (fields(client, 1, name)["state"], fields(client, 2, name)["price"]) == ("sold", 1), "the switch changed a copy"


@bug(993)
def test_copies_that_fill_a_field_pass_a_canary_and_a_switch_back(up):
    client = up(gateways=1).client()
    begin_with_field(client, "model", None, TEXT)
    client.create_alias("v1", "canary")
    client.upsert("c", [row(key, version=1) for key in (1, 2)]), copy(client, [row(key, version=1, model="new") for key in (1, 2)])
    client.alter_alias("v2", "canary")
    client.upsert("c", [row(1, version=2)]), copy(client, [row(1, version=2, model="new")])
    client.alter_collection_properties("v2", {FORWARD: "v1"})
    client.alter_alias("v2", "c")
    assert fields(client, 1) == {"id": 1, "version": 2, "model": "new"}, "the switch changed a copy"
    client.alter_alias("v1", "canary"), client.alter_alias("v1", "c")
    assert fields(client, 1) == {"id": 1, "version": 2}, "the switch back changed an original"


@bug(752)
def test_copy_that_is_ahead_of_its_original_keeps_its_partition(up):
    """Only REST can test a version and replace the whole row."""
    k = up(gateways=1)
    client = k.client()
    begin_change_of_model(client)
    client.create_partition("v1", "uk"), client.create_partition("v2", "uk")
    client.upsert("c", [row(1, version=1)], partition_name="uk"), copy(client, [row(1, version=1)])
    k.rest("entities/upsert", {"collectionName": "v2", "data": [row(1, version=2)], "writeCondition": NEWER})
    assert [found["version"] for found in client.query("v2", "id == 1", ["version"], partition_names=["uk"])] == [2], "the row left its partition"


@bug(1062)
@LAYOUTS
def test_late_plain_copy_undoes_no_takedown_in_the_successor(up, layout):
    """Key 2 is listed again in the old collection after the canary. Key 1 is only edited there."""
    client = up(gateways=1, **layout).client()
    begin_change_of_model(client)
    client.create_alias("v1", "canary")
    listings = [row(key, version=1) for key in (1, 2)]
    client.upsert("c", [dict(each) for each in listings]), plain_copy(client, listings)
    client.alter_alias("v2", "canary")
    client.delete("canary", ids=[1, 2])
    client.upsert("c", [{"id": 1, "version": 2}], partial_update=True), client.upsert("c", [row(2, version=2)])
    with pytest.raises(MilvusException, match="write through an alias: 1"):
        plain_copy(client, [row(1, version=2)])
    plain_copy(client, [row(2, version=2)])
    assert ids(client, "canary") == [2], "a copy undid a takedown, or a new listing was lost"


@bug(1063)
@pytest.mark.parametrize("properties", [{}, {"tidewater.deletes_are_bans": True}], ids=["delete", "ban"])
def test_delete_that_a_copy_overtakes_is_forwarded(up, properties):
    """The delete's send time shows that it was held up since before the copy."""
    k = up(gateways=1)
    client = k.client()
    begin_change_of_model(client, **properties)
    client.upsert("c", [row(1, version=1)])
    now = lambda: ("client-request-unixmsec", str(int(time.time() * 1000)))
    with grpc.insecure_channel(k.gateways[0]) as channel:
        stub = milvus_pb2_grpc.MilvusServiceStub(channel)
        identifier = "identifier", str(stub.Connect(milvus_pb2.ConnectRequest(), metadata=[now()]).identifier)
        time.sleep(2)
        metadata = [identifier, now(), ("tidewater-first-attempt", "true")]
        time.sleep(0.5)
        copy(client, [row(1, version=1)])
        status = stub.Delete(milvus_pb2.DeleteRequest(collection_name="c", expr="id in [1]"), metadata=metadata).status
    assert status.code == 0, f"the delete failed: {status.reason}"
    assert ids(client, "v1") == ids(client, "v2") == [], "the copy outlived its original"

"""A cluster of ca3a802a or 9f9d0494 is upgraded one node at a time. It gains text search, bulk import, the audit log and the features of version 38 only once it is raised."""
import json
import os
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import pytest
from pymilvus import DataType

import conftest
from conftest import BINARY, attempt, create, eventually, ids, row
from scenarios import rest_call
from test_every_read import NEAR, create_listings, expect, keys, listing
from test_operators_names_finds import run_with
from test_versioned_deletes import NEWER, create_versioned


@pytest.fixture(params=["ca3a802a", "9f9d0494"])
def release(request):
    program = os.path.abspath(os.path.join(os.path.dirname(__file__), f"../../.tools/tidewater-{request.param}"))
    if not os.path.exists(program):
        pytest.skip("`make regression` builds an earlier release's program, if the checkout has its commit")
    return program


@pytest.fixture
def released(up, monkeypatch, release):
    """Starts a cluster of that release. Commands use the new program."""
    def start(**counts):
        with monkeypatch.context() as patch:
            patch.setattr(conftest, "BINARY", release)
            return up(**counts)
    return start


@pytest.mark.parametrize("layout", ["local", "remote"])
def test_old_and_new_nodes_serve_each_other(released, release, layout):
    """Each role in turn has one new node. Those then go back, and every node is upgraded. A seller works throughout, through both gateways."""
    k = released(**{"read-replica": layout})
    create(k.client(), shards=2)
    stop, kept, clients = threading.Event(), [], [k.client(0), k.client(1)]

    def sell_one(key, writer, reader):
        assert eventually(lambda: writer.upsert("c", [row(key), row(key + 1)]), 90), "an upsert kept failing"
        assert eventually(lambda: writer.delete("c", [key + 1]), 90), "a delete kept failing"
        found = attempt(reader.search, "c", [NEAR], filter=f"id >= {key}", consistency_level="Strong")
        assert found is None or keys(found[0]) == [key], f"a search found {found}, and not just key {key}"
        kept.append((key, found is not None))

    def sell():
        while not stop.is_set():
            sell_one(2 * len(kept), *clients)
            clients.reverse()

    def await_searches():
        before = len(kept)
        assert eventually(lambda: seller.done() or len(kept) > before + 4 and all(answered for _, answered in kept[-4:]), 90), "searches keep failing"
        if seller.done():
            seller.result()

    with ThreadPoolExecutor() as threads:
        seller = threads.submit(sell)
        try:
            first = ["gateway-1", "stream-1", "query-1", "index-1", "meta-1"]
            for node in first:
                run_with(k, BINARY, node), await_searches()
            assert eventually(lambda: attempt(k.client().flush, "c", timeout=30), 90), "the mixed cluster does not seal"
            run_with(k, release, *first), await_searches()
            run_with(k, BINARY, *k.nodes), await_searches()
        finally:
            stop.set()
    seller.result()
    assert ids(k.client()) == [key for key, _ in kept], "a row was lost, or a deleted one is back"


def test_new_features_wait_for_the_version(released):
    k = released(gateways=1, stream=1, query=1)
    create(k.client())
    run_with(k, BINARY, *k.nodes)
    client = k.client()
    client.insert("c", [row(1), row(2)]), client.delete("c", [1]), client.flush("c", timeout=60)
    create(client, "empty")

    def add_vector():
        client.add_collection_field("c", "photo", DataType.FLOAT_VECTOR, dim=2, nullable=True)

    def add_text():
        client.add_collection_field("c", "title", DataType.VARCHAR, max_length=9, nullable=True, enable_analyzer=True)

    def add_feed():
        client.alter_collection_properties("empty", {"tidewater.changes.retention.seconds": 600})

    with pytest.raises(Exception, match="needs cluster version 38"):
        add_feed()
    versioned_delete = {"collectionName": "versioned", "filter": "id in [1]", "writeCondition": {"field": "version", "op": "gt", "value": 2}}
    create_versioned(client, "versioned"), client.upsert("versioned", [row(1, version=1)], write_condition=NEWER)
    assert "needs cluster version 38" in rest_call(k, "entities/delete", **versioned_delete)["message"]
    for feature in add_vector, add_text, lambda: create_listings(client, "text"):
        with pytest.raises(Exception, match="needs cluster version 37"):
            feature()
    assert "needs cluster version 37" in rest_call(k, "jobs/import/create", collectionName="empty", files=[["imports/a.parquet"]])["message"]
    assert "needs cluster version 37" in k.cli("audit", "c", "1", check=False).stdout
    assert not (k.dir / "store" / "audit").exists(), "the store has an audit log that the last release would never expire"

    raised = datetime.now(UTC)
    assert eventually(lambda: k.cli("cluster-version", "--raise")), "set-up: the version was not raised"
    assert datetime.fromisoformat(json.loads(k.cli("audit", "c", "1", "--json").stdout)["since"]) > raised, "the audit log claims the time before it began"
    add_vector(), add_text(), create_listings(client, "text")
    client.insert("text", [listing(1), listing(2)]), client.delete("text", [1])
    expect(k, client, "text", [2], "once the version is raised")
    assert "delete" in k.cli("audit", "text", "1").stdout and ids(client) == [2]
    add_feed(), client.insert("empty", [row(3)])
    changes = [json.loads(line) for line in k.cli("changes", "empty").stdout.splitlines()]
    assert [change["key"] for change in changes if change["op"] == "upsert"] == [3]
    assert k.rest("entities/delete", versioned_delete)["data"]["deleteCount"] == 1

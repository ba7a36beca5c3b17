"""Partial updates and write_condition, as pymilvus and REST send them."""
import time

import pytest
from pymilvus import DataType, MilvusException

from conftest import eventually
from scenarios import bare_schema, metric
from test_retries import Relay


def test_edits_and_their_retries(up):
    k = up()
    client = k.client(1)
    schema = bare_schema(client, 2)
    schema.enable_dynamic_field = True
    schema.add_field("price", DataType.INT64).add_field("version", DataType.INT64, nullable=True)
    schema.add_field("note", DataType.VARCHAR, max_length=8, nullable=True)
    schema.add_field("tags", DataType.ARRAY, element_type=DataType.INT64, max_capacity=4, nullable=True)
    client.create_collection("c", schema=schema, num_shards=2, consistency_level="Strong")
    listing = lambda key, **fields: {"id": key, "vector": [key, 1], "price": 10, "version": None, "note": "new", "tags": None, **fields}
    stored = lambda key: next((dict(r, vector=list(r["vector"])) for r in client.get("c", [key])), None)
    edit = lambda *rows, **options: list(client.upsert("c", list(rows), partial_update=True, **options)["ids"])
    client.insert("c", [listing(key, colour="red") for key in range(1, 7)])
    client.flush("c")
    client.delete("c", ids=[5])
    k.rest("bans/create", {"collectionName": "c", "id": [6], "reason": "counterfeit"})

    assert edit(*({"id": key, "price": 20, "note": None, "size": 9} for key in (1, 5, 6, 99))) == [1]
    assert stored(1) == listing(1, price=20, note=None, colour="red", size=9)
    assert edit(listing(5), listing(6), listing(99)) == [], "a partial update with every field inserted a row"
    assert edit({"id": 2, "vector": [70, 1]}) == [2] and stored(2) == listing(2, vector=[70, 1], colour="red")

    newer = lambda **more: {"write_condition": {"field": "version", "op": "gt", **more}}
    feed = [{"id": 3, "version": version, "price": version} for version in (2, 1, 4, 4, 3)]
    assert list(client.upsert("c", feed, **newer())["succ_index"]) == [0, 2] and stored(3)["price"] == 4
    assert edit({"id": 3, "version": 4, "price": 5}, **newer(op="gte")) == [3]
    assert edit(listing(5, version=9), listing(6, version=9), listing(7, version=9), **newer()) == [7], "on_missing=insert must add only the key that was never deleted"
    for words, rows, options in [
        ("no row.*: 99", [listing(1, version=9), listing(99, version=9)], newer(on_missing="error")),
        ("no row.*: 99", [{"id": key, "version": 9} for key in (1, 99)], newer()),
        ("integer field", [{"id": 1, "note": "x"}], newer(field="note")),
        ("no value", [{"id": 1, "version": None}], newer()),
        ("max_length", [{"id": 1, "note": "far too long"}], {}),
        ("needs an Array", [{"id": 1, "price": 1}], {"field_ops": {"price": "array_append"}}),
    ]:
        with pytest.raises(MilvusException, match="refused: .*" + words):
            edit(*rows, **options)
    assert stored(1) == listing(1, price=20, note=None, colour="red", size=9)

    append, remove = {"field_ops": {"tags": "array_append"}}, {"field_ops": {"tags": "array_remove"}}
    edit({"id": 2, "tags": [1, 2]}, **append), edit({"id": 2, "tags": [1, 2]}, **append)
    with pytest.raises(MilvusException, match="refused: .*max_capacity"):
        edit(*({"id": key, "tags": [3]} for key in (1, 2, 3, 4)), **append)
    edit({"id": 2, "tags": [1]}, **remove)
    assert [stored(key)["tags"] for key in (1, 2, 3, 4)] == [None, [2, 2], None, None]

    client.create_partition("c", "p")
    client.insert("c", listing(8), partition_name="p")
    assert edit({"id": 8, "size": 1}, {"id": 3, "size": 1}, partition_name="p") == [8]
    assert edit({"id": 8, "size": 2}, {"id": 3, "size": 2}, partition_name="_default") == [3]

    over_rest = lambda *rows: k.rest("entities/upsert", {"collectionName": "c", "data": rows, "writeCondition": {"field": "version", "op": "gt", "onMissing": "skip"}})
    assert over_rest(*({"id": key, "version": 1} for key in (3, 1, 5)))["data"] == {"upsertCount": 1, "upsertIds": [1], "succIndex": [1]}
    with pytest.raises(AssertionError, match="same fields"):
        over_rest({"id": 1, "version": 2, "note": "x"}, {"id": 2, "version": 2})

    relay = Relay(k.gateways[0])
    seller = k.client(url="http://" + relay.address)
    reprice = lambda price: seller.upsert("c", {"id": 4, "price": price}, partial_update=True, timeout=30)
    reprice(29)
    attempts = lambda: metric(k, "gateway-1", "tidewater_api_seconds_count", 'method="Upsert"')
    before = attempts()
    seller.upsert("c", [{"id": key, "size": 3} for key in (3, 5, 6)], partial_update=True)
    assert eventually(lambda: attempts() > before) and attempts() == before + 1, "an edit was challenged for a deleted key that it skips"

    def edit_again():
        assert eventually(lambda: stored(4)["price"] == 30), "set-up: the first attempt did not apply"
        edit({"id": 4, "price": 31})
        time.sleep(0.5)  # so that the retry does not merely race it
    relay.lose_reply(lambda: reprice(30), edit_again)
    assert stored(4)["price"] == 31, "a resent edit undid a later one"
    assert eventually(lambda: reprice(30) and stored(4)["price"] == 30)
    relay.lose_reply(lambda: seller.upsert("c", {"id": 4, "tags": [7]}, timeout=30, **append), lambda: (eventually(lambda: stored(4)["tags"]), time.sleep(0.5)))
    assert stored(4)["tags"] == [7], "a resent append was applied twice"

    def list_again():
        assert eventually(lambda: stored(4)["price"] == 32), "set-up: the first attempt did not apply"
        client.delete("c", ids=[4]), client.insert("c", listing(4))
        time.sleep(0.5)
    relay.lose_reply(lambda: reprice(32), list_again)
    assert stored(4)["price"] == 10, "a resent edit changed a later listing of its key"

"""Finds of journal/reviews/review-of-stamps-and-the-model.md."""
import time
from pathlib import Path

import pytest
from pymilvus import CollectionSchema, DataType, MilvusException

from conftest import attempt, bug, eventually, ids, row
from test_converted_copies_finds import begin_with_field
from test_market_finds import after, begin_change_of_model, copy, create_listings, fields, switch_is_refused
from test_returned_deletes import force_and_delete, settles_at, with_rows


@bug(1260)
def test_late_plain_copy_revives_no_row_that_expired_in_the_successor(up):
    client = up(gateways=1).client()
    begin_change_of_model(client, ttl_field="ends")
    client.upsert("c", [row(1, version=1)]), copy(client, [row(1, version=1)])
    client.alter_alias("v2", "c")
    client.upsert("c", [{"id": 1, "ends": after(1)}], partial_update=True)
    assert eventually(lambda: ids(client) == []), "set-up: the row did not expire"
    attempt(client.upsert, "v2", [row(1, version=1)])
    assert ids(client) == [], "a late copy revived the row"


@bug(1260)
@pytest.mark.parametrize("end", ["stored", "purged", "collection_ttl", "dropped_partition"])
def test_row_that_ended_in_the_successor_returns_only_by_a_listing(up, end):
    k = up(gateways=1)
    client = k.client()
    k.failpoint(["gateway-1"], "gateway/purge", "fail")
    begin_change_of_model(client, **({} if end == "collection_ttl" else {"ttl_field": "ends"}))
    client.create_partition("v1", "uk"), client.create_partition("v2", "uk")
    rows = [row(1, version=1), row(2, version=1)]
    client.upsert("c", [dict(each) for each in rows], partition_name="uk"), copy(client, rows)
    client.alter_alias("v2", "c")
    if end == "collection_ttl":
        client.alter_collection_properties("v2", {"collection.ttl.seconds": 1})
    elif end == "dropped_partition":
        client.release_partitions("v2", ["uk"]), attempt(client.drop_partition, "v2", "uk")  # It hides the rows, and cannot purge them.
    else:
        client.upsert("c", [{"id": key, "ends": after(1)} for key in (1, 2)], partial_update=True)
    assert eventually(lambda: ids(client) == []), "set-up: the rows did not end"
    if end == "collection_ttl":
        client.alter_collection_properties("v2", {"collection.ttl.seconds": 3600})
    if end == "purged":
        k.failpoint(["gateway-1"], "gateway/purge", "")
        time.sleep(12)  # Two looks for expired rows. The outcome must be the same before and after the purge.
    for write in client.upsert, client.insert:
        with pytest.raises(MilvusException, match="write through an alias: 1"):
            write("v2", [row(1, version=1), row(3, version=1)])
    assert ids(client) == [], "a refused copy was applied"
    client.upsert("c", [row(1, version=2)])
    client.upsert("v1", [row(2, version=2)]), client.upsert("v2", [row(2, version=2)])
    assert ids(client) == [1, 2], "a listing through the alias, or the copy of a new listing, was lost"


@bug(1261)
def test_switch_keeps_the_default_of_a_field_that_the_original_gained(up):
    client = up(gateways=1).client()
    begin_with_field(client, "stock", None, {"datatype": DataType.INT64})
    client.upsert("c", [row(1, version=1)]), copy(client, [row(1, version=1)])
    client.add_collection_field("v1", field_name="stock", data_type=DataType.INT64, nullable=True, default_value=5)
    attempt(client.alter_alias, "v2", "c")
    assert fields(client, 1)["stock"] == 5, "the switch lost the value"


@bug(1261)
@pytest.mark.parametrize("first", ["conditional", "plain", "filled"])
def test_gained_default_is_owed_until_the_row_is_copied_again(up, first):
    client = up(gateways=1).client()
    begin_with_field(client, "stock", None, {"datatype": DataType.INT64})
    client.upsert("c", [row(1, version=1)])
    if first == "plain":
        client.upsert("v2", [row(1, version=1)])
    else:
        copy(client, [row(1, version=1, stock=7 if first == "filled" else None)])
    client.add_collection_field("v1", field_name="stock", data_type=DataType.INT64, nullable=True, default_value=5)
    assert switch_is_refused(client, 1), "the switch lost the value"
    copy(client, [row(1, version=1)])
    client.alter_alias("v2", "c")
    assert fields(client, 1)["stock"] == 5


@bug(1261)
@pytest.mark.parametrize("case", ["no_default", "copied_later"])
def test_gained_field_leaves_a_deliberate_value_alone(up, case):
    client = up(gateways=1).client()
    begin_with_field(client, "stock", None, {"datatype": DataType.INT64})
    client.upsert("c", [row(1, version=1)]), copy(client, [row(1, version=1, stock=7)])
    default = {} if case == "no_default" else {"default_value": 5}
    client.add_collection_field("v1", field_name="stock", data_type=DataType.INT64, nullable=True, **default)
    if case == "copied_later":
        copy(client, [row(1, version=1, stock=None)])
    client.alter_alias("v2", "c")
    assert fields(client, 1)["stock"] == (7 if case == "no_default" else None)


@bug(1262)
def test_old_export_overrules_no_returned_delete(up):
    k = with_rows(up(stream=6))
    k.cli("export", "c", k.dir / "c.parquet")
    old, heal = force_and_delete(k)
    assert eventually(lambda: k.cli("import", "c", k.dir / "c.parquet", node="gateway-1"), 90), "set-up: no import"
    heal()
    settles_at(k, old, [5])


@bug(815)
def test_copy_in_the_guide_gives_a_null_for_a_lost_dynamic_field(up):
    client = up(gateways=1).client()
    create_listings(client, "listings_v1")
    client.create_alias("listings_v1", "listings")
    client.insert("listings", [row(key, version=1, state="reserved") for key in (1, 2)])
    schema = CollectionSchema.construct_from_dict(client.describe_collection("listings"))
    schema.add_field("state", DataType.VARCHAR, max_length=20, nullable=True)
    guide = (Path(__file__).parents[2] / "docs/guide/aliases.md").read_text()
    names = {"client": client, "new_schema": schema, "properties": {}, "embed": lambda _: [1, 2, 3, 4]}
    exec(guide.split("```python")[1].split("client.alter_alias")[0], names)  # noqa: S102
    client.upsert("listings", [row(1, version=2)]), names["copy"]([row(1, version=2)])
    client.alter_alias("listings_v2", "listings")
    assert [fields(client, key, "listings")["state"] for key in (1, 2)] == [None, "reserved"]

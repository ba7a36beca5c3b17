"""What an independent test found beside the fixes of copies between different schemas."""
import pytest
from pymilvus import DataType

from conftest import attempt, bug, row
from scenarios import bare_schema
from test_market_finds import FORWARD, begin_change_of_model, copy


def begin_with_field(client, name, old, new):
    """Each collection declares the field as given. With None it is dynamic."""
    for collection, field in ("v1", old), ("v2", new):
        schema = bare_schema(client, 4).add_field("version", DataType.INT64)
        schema.enable_dynamic_field = True
        client.create_collection(collection, schema=schema.add_field(name, nullable=True, **field) if field else schema, consistency_level="Strong")
    client.create_alias("v1", "c")
    client.alter_collection_properties("v1", {FORWARD: "v2"})


@bug(955)
@pytest.mark.parametrize("default", [{"default_value": 1}, {}], ids=["with_default", "control"])
def test_switch_accepts_a_null_that_became_the_default_of_a_widened_field(up, default):
    client = up().client()
    begin_with_field(client, "stock", {"datatype": DataType.INT32}, {"datatype": DataType.INT64, **default})
    client.upsert("c", [row(1, version=1, stock=None)]), client.upsert("v2", [row(1, version=1, stock=None)])
    assert attempt(client.alter_alias, "v2", "c", timeout=20), "the switch is refused, though both collections were sent the same row"


@bug(956)
@pytest.mark.parametrize("late", [True, False], ids=["declared_after_the_copy", "control"])
def test_switch_keeps_a_dynamic_time_that_the_successor_declares(up, late):
    client = up().client()
    add = lambda: client.add_collection_field("v2", field_name="sold_at", data_type=DataType.TIMESTAMPTZ, nullable=True)
    begin_change_of_model(client)
    if not late:
        add()
    listing = row(1, version=1, sold_at="2026-05-01T00:00:00Z")
    client.upsert("c", [dict(listing)]), copy(client, [listing])
    if late:
        add()
    attempt(client.alter_alias, "v2", "c", timeout=20)
    assert client.get("c", [1], output_fields=["sold_at"])[0].get("sold_at"), "the switch lost a time that was written and copied"


@bug(957)
@pytest.mark.parametrize("renamed", [True, False], ids=["successor_has_the_old_name", "control"])
def test_copy_takes_what_it_leaves_out_after_a_switch_back(up, renamed):
    """The application only ever uses the alias."""
    client, old, new = up().client(), "v1", "v2"
    begin_change_of_model(client)
    client.upsert("c", [row(1, version=1)]), copy(client, [row(1, version=1)])
    client.alter_alias("v2", "c")
    if renamed:
        old, new = "retired", "v1"
        client.rename_collection("v1", old), client.rename_collection("v2", new)
    client.alter_alias(old, "c")
    client.upsert("c", [row(1, version=2, state="sold")])
    client.upsert(new, [row(1, version=2)], write_condition={"field": "version", "op": "gte"})
    attempt(client.alter_alias, new, "c", timeout=20)
    found = client.get("c", [1], output_fields=["state"])[0].get("state")
    assert found == "sold", f"a listing was sold, and after the switch its state is {found}"


@bug(958)
@pytest.mark.parametrize("declared", [True, False], ids=["declared", "control"])
def test_switch_finds_the_removal_of_a_dynamic_field_that_the_successor_declares(up, declared):
    client = up().client()
    begin_with_field(client, "state", None, {"datatype": DataType.VARCHAR, "max_length": 20} if declared else None)
    client.upsert("c", [row(1, version=1, state="reserved")]), client.upsert("v2", [row(1, version=1, state="reserved")])
    client.upsert("c", [row(1, version=1)])
    attempt(client.alter_alias, "v2", "c", timeout=20)
    assert client.get("c", [1], output_fields=["state"])[0].get("state") is None, "the switch brought back a value that had been removed"

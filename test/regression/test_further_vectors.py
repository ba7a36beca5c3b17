"""Text and further vector fields meet a change of model, a backup and a restore."""
import pytest
from pymilvus import DataType

from conftest import ids, row
from test_every_read import create_listings, expect, listing
from test_market_finds import FORWARD


def photos(client, name):
    return {r["id"]: r["photo"] and list(r["photo"]) for r in client.query(name, "id >= 0", ["photo"], consistency_level="Strong")}


def test_change_of_model_neither_compares_nor_inherits_a_further_vector(up):
    client = (k := up(gateways=1)).client()
    for name in "v1", "v2":
        schema = client.create_schema().add_field("id", DataType.INT64, is_primary=True).add_field("vector", DataType.FLOAT_VECTOR, dim=4)
        schema.add_field("photo", DataType.FLOAT_VECTOR, dim=2, nullable=True).add_field("version", DataType.INT64)
        client.create_collection(name, schema=schema)
    client.create_alias("v1", "c"), client.alter_collection_properties("v1", {FORWARD: "v2"})
    client.insert("c", [row(key, photo=[1.0, 1.0], version=1) for key in range(3)])
    client.upsert("v2", [row(0, photo=[2.0, 2.0], version=1)])
    client.upsert("v2", [row(1, version=1), row(2, version=1)], partial_update=True, on_missing="insert", write_condition={"field": "version", "op": "gt"})
    client.delete("c", [2])
    client.alter_alias("v2", "c")
    assert photos(client, "c") == {0: [2.0, 2.0], 1: None}, "a copy has the old model's vector, or has lost its own"
    assert "delete" in k.cli("audit", "c", "2").stdout


@pytest.mark.parametrize("by", ["name", "alias"])
def test_restore_keeps_text_and_further_vectors_and_leaves_out_takedowns(up, by):
    create_listings(client := (k := up(gateways=1)).client(), "c")
    client.create_alias("c", "listings")
    client.insert("c", [listing(key) for key in range(4)])
    name = "c" if by == "name" else "listings"
    k.cli("backup", name, k.dir / "backups")
    client.delete("c", [1]), k.cli("ban", "c", "2", "--reason=stolen")
    k.cli("restore", name, k.dir / "backups", "--as", "copy", check=False)
    assert ids(client, "copy") == [0, 3] and photos(client, "copy") == photos(client, "c"), "the copy differs from its original"
    expect(k, client, "copy", [0, 3], "after a restore")

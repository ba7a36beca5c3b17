"""Text and further vector fields meet a change of model, a backup and a restore."""
import json

import pytest
from pymilvus import DataType, Function, FunctionType, MilvusException

from conftest import bug, ids, row
from test_bulk_import_takedowns import path, run
from test_every_read import create_listings, expect, listing
from test_market_finds import FORWARD


def photos(client, name):
    return {r["id"]: r["photo"] and list(r["photo"]) for r in client.query(name, "id >= 0", ["photo"], consistency_level="Strong")}


def test_change_of_model_takes_a_copys_further_vector_and_inherits_none(up):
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


def create_titles(client, name, *vectors):
    """It has keywords and no dense vector but those named."""
    schema = client.create_schema(enable_dynamic_field=True).add_field("id", DataType.INT64, is_primary=True).add_field("version", DataType.INT64)
    schema.add_field("title", DataType.VARCHAR, max_length=40, enable_analyzer=True)
    schema.add_field("words", DataType.SPARSE_FLOAT_VECTOR).add_function(Function("bm25", FunctionType.BM25, "title", "words"))
    for vector in vectors:
        schema.add_field(vector, DataType.SPARSE_FLOAT_VECTOR, nullable=True)
    client.create_collection(name, schema=schema, consistency_level="Strong")


def bikes(client, name):
    return {hit["id"]: sorted(hit["entity"]) for hit in client.search(name, ["bike"], anns_field="words", output_fields=["*"])[0]}


def test_copy_without_a_stamp_is_compared_in_every_field(up):
    """The copies precede the pairing, so nothing vouches for them. Each collection has a vector field that the other lacks."""
    client = up(gateways=1).client()
    create_titles(client, "v1", "tags", "old"), create_titles(client, "v2", "tags", "new")
    client.create_alias("v1", "c")
    client.insert("c", [{"id": key, "version": 1, "title": "red bike", "tags": {1: 1.0}, "old": {1: 1.0}} for key in range(2)])
    copies = [{"id": key, "version": 1, "title": title, "tags": {2: 1.0}, "new": {2: 1.0}} for key, title in enumerate(["red bike", "stale"])]
    client.insert("v2", copies)
    client.alter_collection_properties("v1", {FORWARD: "v2"})
    with pytest.raises(MilvusException, match="2 differ: 0, 1"):
        client.alter_alias("v2", "c")
    client.upsert("v2", copies)
    with pytest.raises(MilvusException, match="1 differ: 1"):
        client.alter_alias("v2", "c")
    client.upsert("c", [{"id": 1, "version": 2, "tags": None}], partial_update=True)
    client.upsert("v2", [{**copies[1], "version": 2, "title": "red bike"}], partial_update=True, write_condition={"field": "version", "op": "gt"})
    client.alter_alias("v2", "c")
    assert [(r["title"], r["tags"], r["new"]) for r in client.query("c", "id >= 0", ["*"])] == [("red bike", {2: 1.0}, {2: 1.0})] * 2, "a copy lost its own vectors"
    assert sorted(bikes(client, "c")) == [0, 1], "the keywords are not those of the new title"


def test_stamped_rows_with_text_go_through_an_export_a_bulk_import_and_a_restore(up):
    """The field "late" follows the stamps, which an export leaves out. The bulk import's target has stamps too."""
    client = (k := up(gateways=1)).client()
    for name in "v1", "v2", "v3":
        create_titles(client, name, "tags")
    client.alter_collection_properties("v1", {FORWARD: "v2"})
    client.alter_collection_properties("v3", {FORWARD: "v1"}), client.drop_collection_properties("v3", [FORWARD])
    for name in "v1", "v3":
        client.add_collection_field(name, "late", DataType.INT64, nullable=True)
    client.insert("v1", [{"id": key, "version": 1, "title": "red bike", "tags": {key: 1.0}, "late": key} for key in range(3)])
    k.cli("export", "v1", path(k))
    assert run(k, "v3")["importedRows"] == 3
    k.cli("import", "imported", path(k))
    k.cli("backup", "v3", k.dir / "backups"), k.cli("restore", "v3", k.dir / "backups", "--as", "restored")
    rows, hits = (list(client.query("v1", "id >= 0", ["*"])), bikes(client, "v1"))
    assert len(hits) == 3 and not any(field.startswith("$") for fields in hits.values() for field in fields), f"the hits are {hits}"
    for name in "v3", "imported", "restored":
        assert (list(client.query(name, "id >= 0", ["*"], consistency_level="Strong")), bikes(client, name)) == (rows, hits), f"{name} differs"


@bug(1333)
def test_further_vectors_are_imported_from_json(up, tmp_path):
    client = (k := up(gateways=1)).client()
    schema = client.create_schema().add_field("id", DataType.INT64, is_primary=True).add_field("vector", DataType.FLOAT_VECTOR, dim=4)
    schema.add_field("photo", DataType.FLOAT_VECTOR, dim=2, nullable=True).add_field("bits", DataType.BINARY_VECTOR, dim=16)
    client.create_collection("c", schema=schema)
    rows = [row(key, photo=photo, bits=[key, 255]) for key, photo in enumerate([[1, 0.5], None, "[2, 3]", ["4", "5"]])]
    (file := tmp_path / "rows.jsonl").write_text("\n".join(map(json.dumps, rows)))
    done = k.cli("import", "c", file, check=False)
    assert photos(client, "c") == {0: [1, 0.5], 1: None, 2: [2, 3], 3: [4, 5]}, f"the vectors were not imported: {done.stdout}"
    assert client.get("c", [2], ["bits"], consistency_level="Strong")[0]["bits"] == [bytes([2, 255])], "the binary vector changed"

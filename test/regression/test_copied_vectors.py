"""A switch notices a further vector that has changed since its copy. See docs/guide/aliases.md."""
import pytest
from pymilvus import DataType, MilvusException

from conftest import bug, row
from test_market_finds import FORWARD, copy, switch_is_refused


def begin(client, copied):
    for name, field in ("v1", "photo"), ("v2", copied):
        schema = client.create_schema().add_field("id", DataType.INT64, is_primary=True).add_field("vector", DataType.FLOAT_VECTOR, dim=4)
        schema.add_field(field, DataType.FLOAT_VECTOR, dim=2, nullable=True).add_field("version", DataType.INT64)
        client.create_collection(name, schema=schema)
    client.create_alias("v1", "c"), client.alter_collection_properties("v1", {FORWARD: "v2"})
    client.insert("c", [row(key, photo=[1.0, 1.0], version=1) for key in (1, 2)])
    copy(client, [row(key, version=1, **{copied: [2.0, 2.0]}) for key in (1, 2)])


def vectors(client, field):
    return {r["id"]: r[field] and list(r[field]) for r in client.query("c", "id >= 0", [field], consistency_level="Strong")}


@bug(1322)
@pytest.mark.parametrize("copied, photo", [("photo", [3.0, 3.0]), ("photo", None), ("picture", [3.0, 3.0])], ids=["replaced", "removed", "renamed"])
def test_switch_notices_a_further_vector_that_changed_after_its_copy(up, copied, photo):
    """No write raises the version."""
    begin(client := up(gateways=1).client(), copied)
    client.upsert("c", [{"id": 1, "photo": photo}], partial_update=True)
    assert switch_is_refused(client, 1), "the switch brought back a vector that had been replaced"
    with pytest.raises(MilvusException, match=f'must give the field "{copied}"'):
        copy(client, [row(1, version=1)], partial_update=True)
    embedded = photo and [4.0, 4.0]
    copy(client, [row(1, version=1, **{copied: embedded})])
    client.alter_alias("v2", "c")
    assert vectors(client, copied) == {1: embedded, 2: [2.0, 2.0]}, "the switch changed a copy"

"""Differences from Milvus 2.6.22 that are bugs. See journal/testing/milvus-differences.md."""
import pytest
from pymilvus import Collection, connections

from conftest import attempt, bug, create, ids, row


@bug(775)
@pytest.mark.parametrize("third", [{}, {"a": 2}], ids=["lacks_the_member", "control"])
def test_negated_delete_of_a_row_without_the_member(up, third):
    """The delete may keep the third row, as Milvus does, or be refused."""
    create(client := up().client())
    lost = []
    for condition in 'info["a"] != 2', "a != 2", "a not in [2]", "not (a < 3)", "a + 1 != 3":
        client.upsert("c", [row(key, info=members, **members) for key, members in enumerate([{"a": 2}, {"a": 3}, third])])
        assert ids(client) == [0, 1, 2], "set-up: the rows were not written"
        done = attempt(client.delete, "c", filter=condition) is not None
        if ids(client) != ([0, 2] if done else [0, 1, 2]):
            lost.append((condition, ids(client)))
    assert not lost, f"Milvus leaves the keys 0 and 2, but these deletes left others: {lost}"


@bug(776)
@pytest.mark.parametrize("conditions", [["true", "1 == 1", "not false"], [" "]], ids=["constant", "control"])
def test_delete_by_a_filter_that_is_always_true(up, conditions):
    create(client := up().client())
    emptied = []
    for condition in conditions:
        client.upsert("c", [row(key) for key in range(3)])
        assert ids(client) == [0, 1, 2], "set-up: the rows were not written"
        attempt(client.delete, "c", filter=condition)
        if ids(client) != [0, 1, 2]:
            emptied.append(condition)
    assert not emptied, f"deletes that Milvus refuses removed rows: {emptied}"


@bug(777)
@pytest.mark.parametrize("build", [{"params": {"nlist": 64}}, {"nlist": "64"}], ids=["nested", "control"])
def test_index_parameters_are_described_as_given(up, build):
    create((k := up()).client())
    connections.connect("orm", uri=k.urls[0])
    collection = Collection("c", using="orm")
    collection.drop_index()
    given = {"index_type": "IVF_SQ8", "metric_type": "L2", **build}
    collection.create_index("vector", given)
    described = collection.indexes[0].params
    connections.disconnect("orm")
    assert described == given, f"an index created with {given} is described as {described}"


@bug(778)
@pytest.mark.parametrize("value", ["", " "], ids=["empty", "control"])
def test_switch_that_is_neither_true_nor_false(up, value):
    create(client := up().client())
    client.alter_collection_properties("c", {"tidewater.deletes_are_bans": "true"})
    client.insert("c", [row(1), row(2)])
    accepted = attempt(client.alter_collection_properties, "c", {"tidewater.deletes_are_bans": value})
    client.delete("c", ids=[1])
    attempt(client.upsert, "c", [row(1, price=5)])
    assert not accepted and ids(client) == [2], f"the value {value!r} was accepted: {bool(accepted)}; a takedown and an upsert of 1 then left {ids(client)}"

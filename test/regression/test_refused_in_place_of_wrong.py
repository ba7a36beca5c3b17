"""Calls that cannot be answered rightly, because of the protocol or an SDK, are refused with a way round."""
import json

import pytest
from pymilvus import DataType

from conftest import bug, create, ids, row
from scenarios import rest
from test_node_reads import node


@bug(1081)
def test_rest_search_does_not_replace_a_field_with_the_score(up):
    create(client := (k := up(gateways=1)).client())
    client.insert("c", [row(7, distance=4242, miles=3)])
    client.create_collection("keyed", dimension=4, primary_field_name="distance")
    client.insert("keyed", [{"distance": 4242, "vector": row(7)["vector"]}])
    search = lambda name, *fields: rest(k, 0, "entities/search", collectionName=name, data=[row(7)["vector"]], outputFields=fields, consistencyLevel="Strong")
    for call in ("c", "distance"), ("c", "*"), ("c", "$meta"), ("keyed",):
        reply = search(*call)
        assert reply["code"] and "would hide the field" in reply["message"], f"a search of {call} gave {reply}"
    assert search("c", "miles")["data"] == [{"id": 7, "miles": 3, "distance": 0}], "a search for the other fields does not work"
    assert rest(k, 0, "entities/get", collectionName="c", id=[7], outputFields=["distance"])["data"] == [{"id": 7, "distance": 4242}], "the error's advice does not work"


def test_node_list_that_may_have_lost_its_fractions(up):
    """This is the part of bug 225 that a server can see."""
    client = (k := up()).client()
    schema = client.create_schema().add_field("id", DataType.INT64, is_primary=True).add_field("vector", DataType.FLOAT_VECTOR, dim=4)
    schema.add_field("price", DataType.DOUBLE).add_field("sizes", DataType.ARRAY, element_type=DataType.FLOAT, max_capacity=2)
    client.create_collection("c", schema=schema, index_params=client.prepare_index_params(field_name="vector", metric_type="L2"))
    client.insert("c", [row(key, price=price, sizes=[price]) for key, price in enumerate([5, 9.99, 9, 6, 7.5, 8, 3, 4])])
    calls = [[where, {"p": [5, 9.99]}] for where in ("price in {p}", "price not in {p}", "array_contains_any(sizes, {p})", "sizes != {p}")]
    calls += [["price in {p}", {"p": [7.5, 6]}], ["id in {ids} and price in {p}", {"ids": [4, 5], "p": [8]}]]
    reasons = node(k, f"const calls = {json.dumps(calls)};" + """const reasons = [];
        for (const [filter, exprValues] of calls) reasons.push((await a.delete({collection_name, filter, exprValues})).status.reason);
        return reasons""")
    assert ["JSON.stringify" in reason for reason in reasons] == [True] * 4 + [False] * 2, f"the deletes said {reasons}"
    client.delete("c", filter="price in {p}", filter_params={"p": [3, 4]})
    assert ids(client) == [0, 1, 2], f"the deletes left the keys {ids(client)}"


@bug(1082)
@pytest.mark.parametrize("lowest, other", [("", "a"), (-2**63, 1), (1 - 2**63, 1)], ids=["empty", "least", "next"])
def test_node_iterator_leaves_out_no_lowest_key(up, lowest, other):
    client = (k := up()).client()
    client.create_collection("c", dimension=4, consistency_level="Strong", **({"id_type": "string", "max_length": 9} if lowest == "" else {}))
    client.insert("c", [row(1) | {"id": lowest, "n": 0}, row(1) | {"id": other, "n": 1}])
    iterate = lambda where: node(k, f"const filter = {where!r};" + """const keys = [];
        try {
            for await (const page of await a.queryIterator({collection_name, filter, batchSize: 9})) keys.push(...page.map(row => row.id));
        } catch (error) { return error.message; }
        return keys""")
    for where in "", "n >= 0":
        found = iterate(where)
        assert "leaves out a live row" in found, f"the iterator of {where!r} gave {found}"
    assert iterate("n == 1") == [str(other)], "an iterator whose filter excludes that row does not work"
    client.delete("c", filter="n == 0")
    assert iterate("") == [str(other)], "an iterator does not work once that row is gone"

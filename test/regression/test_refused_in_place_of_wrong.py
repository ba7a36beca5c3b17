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

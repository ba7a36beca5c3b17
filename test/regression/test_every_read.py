"""Each kind of read meets each way of hiding a row, in both layouts of the gateways. A failpoint holds back the purge."""
import json

import pytest
from pymilvus import AnnSearchRequest, DataType, Function, FunctionType, RRFRanker

from conftest import attempt, eventually, ids, row
from scenarios import rest_call
from test_market_finds import after

LAYOUTS = pytest.mark.parametrize("layout", ["local", "remote"])
NEAR, ALL = [0.0, 1.0, 0.0, 0.0], 50


def create_listings(client, name, **properties):
    schema = client.create_schema().add_field("id", DataType.INT64, is_primary=True)
    schema.add_field("vector", DataType.FLOAT_VECTOR, dim=4).add_field("photo", DataType.FLOAT_VECTOR, dim=2)
    schema.add_field("title", DataType.VARCHAR, max_length=40, enable_analyzer=True, enable_match=True)
    schema.add_field("words", DataType.SPARSE_FLOAT_VECTOR).add_field("tags", DataType.SPARSE_FLOAT_VECTOR)
    schema.add_field("ends", DataType.TIMESTAMPTZ, nullable=True)
    schema.add_function(Function("bm25", FunctionType.BM25, "title", "words"))
    indexes = client.prepare_index_params()
    indexes.add_index("vector", metric_type="L2"), indexes.add_index("photo", metric_type="IP")
    client.create_collection(name, schema=schema, index_params=indexes, num_shards=2, consistency_level="Strong", properties=properties, timeout=60)


def listing(key, ends=3600):
    return row(key, photo=[float(key), 1.0], title=f"red bike {key}", tags={1: key + 1.0}, ends=after(ends))


def keys(hits):
    return sorted(hit["id"] for hit in hits)


def pages(iterator):
    found = []
    while page := iterator.next():
        found += page
    return keys(found)


def every_read(k, client, name):
    """The keys that each kind of read finds."""
    def search(queries, field, **options):
        return keys(client.search(name, queries, anns_field=field, limit=ALL, **options)[-1])

    def console(**query):
        form = "&".join(f"{key}={value}" for key, value in query.items())
        return sorted(int(r["key"]) for r in json.loads(k.page("gateway-1", f"/console/rows?collection={name}&{form}"))["rows"])

    branches = {"vector": [NEAR], "photo": [[1.0, 0.0]], "words": ["bike"]}
    # Only a call that arrives whole is batched, so the plain search is repeated.
    return {f"plain {i}": search([NEAR], "vector") for i in range(10)} | {
        "several vectors": search([NEAR, NEAR], "vector"),
        "filtered": search([NEAR], "vector", filter="id >= 0"),
        "further vector": search([[1.0, 0.0]], "photo"),
        "sparse": search([{1: 1.0}], "tags"),
        "text": search(["bike"], "words"),
        "text filter": keys(client.query(name, "TEXT_MATCH(title, 'bike')", ["id"])),
        "hybrid": keys(client.hybrid_search(name, [AnnSearchRequest(data, field, {}, ALL) for field, data in branches.items()], RRFRanker(), limit=ALL)[0]),
        "query iterator": pages(client.query_iterator(name, batch_size=3, filter="id >= 0")),
        **{f"iterator of {field}": pages(client.search_iterator(name, data, batch_size=3, anns_field=field)) for field, data in branches.items()},
        "rest": keys(k.rest("entities/search", {"collectionName": name, "data": [NEAR], "annsField": "vector", "limit": ALL})["data"]),
        "rest hybrid": keys(k.rest("entities/hybrid_search", {
            "collectionName": name, "limit": ALL, "rerank": {"strategy": "rrf"},
            "search": [{"data": data, "annsField": field, "limit": ALL} for field, data in branches.items()]})["data"]),
        "console": console(),
        "console search": console(like="[0,1,0,0]"),
    }


def expect(k, client, name, live, when):
    wrong = {kind: found for kind, found in every_read(k, client, name).items() if found != live}
    assert not wrong, f"{when}, the live keys are {live}, but these reads differ: {wrong}"


@LAYOUTS
def test_no_read_shows_a_hidden_row(up, layout):
    """Keys below 10 are sealed, and the others are at first only in the logs."""
    k = up(gateways=1, **{"read-replica": layout})
    create_listings(client := k.client(), "c", ttl_field="ends")
    client.create_partition("c", "shop")
    k.failpoint(["gateway-1"], "gateway/purge", "fail")
    for first in 0, 10:
        client.insert("c", [listing(first), listing(first + 1), listing(first + 2), listing(first + 3, ends=-60)])
        client.insert("c", [listing(first + 4)], partition_name="shop")
        if first == 0:
            client.flush("c", timeout=60)
    expect(k, client, "c", [0, 1, 2, 4, 10, 11, 12, 14], "with two rows expired")

    k.cli("ban", "c", "2", "12", "--reason=stolen")
    expect(k, client, "c", [0, 1, 4, 10, 11, 14], "after a ban")

    rest_call(k, "partitions/release", collectionName="c", partitionNames=["shop"])
    rest_call(k, "partitions/drop", collectionName="c", partitionName="shop")
    assert eventually(lambda: not client.has_partition("c", "shop")), "set-up: the drop has not begun"
    expect(k, client, "c", [0, 1, 10, 11], "during the drop of a partition")


@LAYOUTS
def test_every_read_follows_a_switch_whose_caller_failed(up, layout):
    k = up(**{"read-replica": layout})
    client = k.client()
    create_listings(client, "v1"), create_listings(client, "v2"), client.create_alias("v1", "c")
    client.insert("v1", [listing(1)]), client.insert("v2", [listing(2)])
    expect(k, client, "c", [1], "before the switch")
    k.failpoint(["gateway-1"], "move/published", "fail")
    assert rest_call(k, "aliases/alter", collectionName="v2", aliasName="c")["code"], "set-up: the switch finished"
    assert keys(client.search("c", [NEAR], anns_field="vector")[0]) == [2], "the search did not use the name's new holder"
    assert attempt(ids, k.client(1), "c") == [2], "one gateway used the new holder while another could still use the old one"
    expect(k, client, "c", [2], "after the switch")


@pytest.mark.parametrize("ttl", [{}, {"ttl_field": "ends"}], ids=["no_ttl", "ttl"])
@LAYOUTS
def test_each_branch_of_a_hybrid_search_keeps_its_filter(up, layout, ttl):
    k = up(gateways=1, **{"read-replica": layout})
    create_listings(client := k.client(), "c", **ttl)
    k.failpoint(["gateway-1"], "gateway/purge", "fail")
    client.insert("c", [listing(key, ends=-60 if key in (1, 5) else 3600) for key in range(10)])
    branches = [AnnSearchRequest([NEAR, NEAR], "vector", {}, ALL, expr="id < 2"), AnnSearchRequest(["bike", "red"], "words", {}, ALL, expr="id in [4, 5]"),
                AnnSearchRequest([[1.0, 0.0]] * 2, "photo", {}, 1)]
    found = [keys(hits) for hits in client.hybrid_search("c", branches, RRFRanker(), limit=ALL)]
    assert found == [[0, 4, 9] if ttl else [0, 1, 4, 5, 9]] * 2, f"the branches found {found}"


def test_iterator_of_a_further_vector_ends_when_its_metric_changes(up):
    create_listings(client := up(gateways=1).client(), "c")
    client.insert("c", [listing(key) for key in range(9)])
    changed, unchanged = (client.search_iterator("c", data, batch_size=3, anns_field=field) for field, data in [("photo", [[1.0, 0.0]]), ("vector", [NEAR])])
    assert keys(changed.next()) == [6, 7, 8] and keys(unchanged.next()) == [0, 1, 2], "set-up: the first pages are wrong"
    client.release_collection("c"), client.drop_index("c", "photo")
    client.create_index("c", client.prepare_index_params("photo", metric_type="L2")), client.load_collection("c")
    with pytest.raises(Exception, match="start a new iterator"):
        changed.next()
    assert pages(unchanged) == [3, 4, 5, 6, 7, 8], "the other field's iterator did not go on"

"""Text, sparse vectors and rankers where they meet other features, and what the log of slow queries says of each kind of search."""
import json

import pytest
from pymilvus import AnnSearchRequest, DataType, Function, FunctionType, MilvusException, RRFRanker

from conftest import attempt, eventually, ids, row
from scenarios import rest_call
from test_every_read import LAYOUTS, NEAR, create_listings, keys, listing
from test_market_finds import FORWARD

bug = pytest.mark.bug


def fill(client, kind, rows, metric="L2"):
    schema = client.create_schema().add_field("id", DataType.INT64, is_primary=True).add_field("vector", DataType.FLOAT_VECTOR, dim=2)
    indexes = client.prepare_index_params(field_name="vector", metric_type=metric)
    client.create_collection("c", schema=schema.add_field("value", kind), index_params=indexes, consistency_level="Strong")
    client.insert("c", [{"id": key, "vector": vector, "value": value} for key, (vector, value) in enumerate(rows)])


def by_age(client, days):
    """The order of a plain, a grouped and a hybrid search whose scores halve every so many days."""
    ranker = Function("age", FunctionType.RERANK, ["value"], params={"reranker": "decay", "function": "exp", "origin": 0, "scale": days})
    replies = [client.search("c", [[1.0, 0.0]], ranker=ranker), client.search("c", [[1.0, 0.0]], ranker=ranker, group_by_field="value"),
               client.hybrid_search("c", [AnnSearchRequest([[1.0, 0.0]], "vector", {}, 10)] * 2, ranker)]
    return [[hit["id"] for hit in reply[0]] for reply in replies]


@bug(1140)
def test_a_search_ignores_the_parameters_that_built_an_index(up):
    fill(client := (k := up()).client(), DataType.SPARSE_FLOAT_VECTOR, [([1.0, 0.0], {7: 0.5})])
    assert attempt(client.search, "c", [{7: 1.0}], anns_field="value", search_params={"params": {"drop_ratio_build": 0.2}}), "a sparse search is refused"
    reply = rest_call(k, "entities/search", collectionName="c", data=[[1, 0]], annsField="vector", searchParams={"params": {"M": 8, "efConstruction": 64}})
    assert keys(reply.get("data", [])) == [0], f"a dense search gives {reply}"


@bug(1141)
def test_a_decay_lowers_a_negative_score(up):
    fill(client := up().client(), DataType.INT32, [([-0.3, 1.0], 90), ([-0.1, 1.0], 0)], "COSINE")
    assert by_age(client, 30) == [[1, 0]] * 3, "the row that is older and less alike comes first"


@bug(1142)
def test_a_decay_orders_rows_whose_scores_round_to_zero(up):
    fill(client := up().client(), DataType.INT32, [([1.0, 0.0], 9000), ([9.0, 0.0], 300), ([1.0, 0.0], 160)])
    assert by_age(client, 1) == [[2, 1, 0]] * 3, "the oldest rows come first"


@pytest.mark.parametrize("filters, stored, typed", [
    pytest.param(["asciifolding"], "women’s", "women's", marks=bug(1143), id="folded"),
    pytest.param([{"type": "stemmer", "language": "russian"}], "ёлка", "ёлки", marks=bug(1144), id="stemmed")])
def test_a_takedown_by_text_reaches_another_spelling(up, filters, stored, typed):
    schema = (client := up().client()).create_schema().add_field("id", DataType.INT64, is_primary=True).add_field("vector", DataType.FLOAT_VECTOR, dim=4)
    schema.add_field("title", DataType.VARCHAR, max_length=40, enable_analyzer=True, enable_match=True, analyzer_params={"tokenizer": "whitespace", "filter": filters})
    client.create_collection("c", schema=schema, consistency_level="Strong")
    client.insert("c", [row(0, title=stored), row(1, title="sofa")])
    client.delete("c", filter=f'TEXT_MATCH(title, "{typed}")')
    assert keys(client.query("c", "id >= 0")) == [1], "the row is still there"


def test_a_change_of_model_keeps_text_and_its_takedowns(up):
    """The successor also has a better analyzer. A copy has no BM25 output of its own to write."""
    client = up(gateways=1).client()
    for name, dimension, analyzer in ("v1", 4, "standard"), ("v2", 2, "english"):
        schema = client.create_schema().add_field("id", DataType.INT64, is_primary=True).add_field("vector", DataType.FLOAT_VECTOR, dim=dimension)
        schema.add_field("title", DataType.VARCHAR, max_length=40, enable_analyzer=True, enable_match=True, analyzer_params={"type": analyzer})
        schema.add_field("words", DataType.SPARSE_FLOAT_VECTOR).add_function(Function("bm25", FunctionType.BM25, "title", "words"))
        client.create_collection(name, schema=schema, consistency_level="Strong")
    client.create_alias("v1", "c"), client.alter_collection_properties("v1", {FORWARD: "v2"})
    titles = ["red bikes", "replica bike", "old sofa", "replicas of bikes", "replica lamp"]
    client.insert("c", [row(key, title=title) for key, title in enumerate(titles)])
    copies = [{"id": key, "vector": [float(key), 1.0], "title": title} for key, title in enumerate(titles)]
    client.upsert("v2", copies[:4])
    client.upsert("c", [{"id": 2, "title": "old bike"}], partial_update=True)
    client.delete("c", filter="TEXT_MATCH(title, 'replica')")
    with pytest.raises(MilvusException, match="1 differ: 2"):
        client.alter_alias("v2", "c")
    client.upsert("v2", [copies[2] | {"title": "old bike"}])
    client.alter_alias("v2", "c")
    assert keys(client.query("c", "id >= 0")) == [0, 2, 3], "the successor has a row that was taken down, or has lost one that was not"
    assert keys(client.search("c", ["bike"], anns_field="words")[0]) == [0, 2, 3], "the keywords miss an edit, or are the old analyzer's"
    both = [AnnSearchRequest([[1.0, 1.0]], "vector", {}, 9), AnnSearchRequest(["replica"], "words", {}, 9)]
    assert [hit["id"] for hit in client.hybrid_search("c", both, RRFRanker())[0]] == [3, 0, 2], "the hybrid search is wrong"


def test_a_reply_of_too_many_sparse_vectors_is_refused(up):
    """Each vector takes 512 KiB, which the schema does not show."""
    fill(client := (k := up()).client(), DataType.SPARSE_FLOAT_VECTOR, [([float(key), 0.0], dict.fromkeys(range(65536), 0.5)) for key in range(8)])
    queries, options = [[0.0, 0.0]] * 200, {"limit": 8, "output_fields": ["value"], "timeout": 60}
    with pytest.raises(MilvusException, match="refused: too large"):
        client.search("c", queries, anns_field="vector", **options)
    with pytest.raises(MilvusException, match="refused: too large"):
        client.hybrid_search("c", [AnnSearchRequest(queries, "vector", {}, 8)], RRFRanker(), **options)
    reply = rest_call(k, "entities/search", collectionName="c", data=queries, annsField="vector", limit=8, outputFields=["value"])
    assert reply["message"].startswith("refused: too large"), reply["message"]
    assert [len(hit["entity"]["value"]) for hit in client.search("c", [{7: 1.0}], anns_field="value", **options)[0]] == [65536] * 8, "a reply that fits is cut"


def seal(k, client):
    client.flush("c", timeout=60)
    assert eventually(lambda: k.cli("status", "--brief"), 60), "set-up: the regions did not settle"


def slow_queries(k, limits):
    """The log's entries by their limits, each with a dictionary of its stages."""
    def logged():
        return {q["limit"]: q | {s["name"]: s["ms"] for s in q["stages"]} for q in json.loads(k.page("gateway-1", "/slow-queries"))["queries"]}
    assert eventually(lambda: set(limits) <= set(logged())), "set-up: a slow search was not logged"
    return {limit: q for limit, q in logged().items() if limit in limits}


def slow_down(k):
    k.failpoint([name for name in k.nodes if name.startswith("query")], "query/read", "sleep 300ms")


@bug(1180)
@LAYOUTS
def test_the_slow_log_blames_the_query_nodes_for_every_kind_of_search(up, layout):
    k = up(gateways=1, **{"read-replica": layout})
    create_listings(client := k.client(), "c")
    client.insert("c", [listing(key) for key in range(50)])
    seal(k, client)
    slow_down(k)
    both = [AnnSearchRequest([NEAR], "vector", {}, 14), AnnSearchRequest(["bike"], "words", {}, 14)]
    client.search("c", [NEAR], anns_field="vector", limit=11)
    client.search("c", [NEAR] * 24, anns_field="vector", limit=12, search_params={"params": {"exact": True}})
    client.search("c", ["bike"], anns_field="words", limit=13)
    client.hybrid_search("c", both, RRFRanker())
    client.search("c", [NEAR], anns_field="vector", limit=15, group_by_field="title")
    client.search("c", [NEAR], anns_field="vector", limit=16, search_params={"params": {"recall": 1}})
    for limit, q in slow_queries(k, range(11, 17)).items():
        assert q.get("exact", False) == (limit in (12, 16)), f"it is wrong about exactness: {q}"
        # A stateless gateway forwards an exact search, and one of a small collection's text.
        stage = "forwarded" if layout == "remote" and limit not in (11, 15) else "query nodes"
        assert q.get(stage, 0) >= (600 if limit == 12 else 300), f"the wait is under the wrong stage: {q}"
        assert abs(sum(s["ms"] for s in q["stages"]) - q["ms"]) < 0.1, f"the stages do not add up: {q}"


@bug(1180)
def test_the_slow_log_does_not_call_a_long_replys_first_round_a_queue(up):
    fill(client := (k := up(gateways=1)).client(), DataType.SPARSE_FLOAT_VECTOR, [([float(key), 0.0], dict.fromkeys(range(65536), 0.5)) for key in range(24)])
    seal(k, client)
    slow_down(k)
    client.search("c", [[0.0, 0.0]], anns_field="vector", limit=24, output_fields=["value"])
    q = slow_queries(k, [24])[24]
    assert q["rounds"] >= 2, "set-up: the reply was not too long for the first round"
    assert q["query nodes"] >= 600, f"a round is under another stage: {q}"


@bug(1180)
def test_the_slow_log_says_where_a_search_timed_out(up):
    fill(client := (k := up(gateways=1)).client(), DataType.INT32, [([0.0, 0.0], 0)])
    seal(k, client)
    query_nodes = [name for name in k.nodes if name.startswith("query")]
    # For a moment the gateway keeps the view from before the seal, which needs no query node.
    k.failpoint(query_nodes, "query/read", "fail")
    said = lambda: rest_call(k, "entities/search", collectionName="c", data=[[0, 0]], limit=8).get("message", "")
    assert eventually(lambda: "injected failure" in said()), "set-up: a search needs no query node"
    k.failpoint(query_nodes, "query/read", "sleep 5s")
    assert not attempt(client.search, "c", [[0.0, 0.0]], limit=7, timeout=1.5), "set-up: the search was answered"
    q = slow_queries(k, [7])[7]
    assert q.get("query nodes", 0) >= 100, f"the wait is under the wrong stage: {q}"


@bug(1744)
def test_a_collection_with_no_dense_vector_takes_a_delete_by_filter_in_any_time_zone(up):
    k = up(gateways=1, stream=1, query=1)
    client = k.client()
    schema = client.create_schema().add_field("id", DataType.INT64, is_primary=True).add_field("terms", DataType.SPARSE_FLOAT_VECTOR)
    client.create_collection("c", schema=schema.add_field("sold", DataType.TIMESTAMPTZ), properties={"timezone": "Europe/Paris"}, timeout=30)
    reply = rest_call(k, "entities/insert", collectionName="c", data=[{"id": key, "terms": {"1": 0.5}, "sold": "2027-01-01T12:00:00"} for key in range(4)])
    assert reply["code"] == 0, f"an insert failed: {reply}"
    for path, options in ("entities/delete", {"filter": "id > 2"}), ("bans/create", {"filter": "id < 1", "reason": "counterfeit"}):
        reply = rest_call(k, path, collectionName="c", **options)
        assert reply["code"] == 0, f"a takedown failed: {reply}"
    assert ids(client) == [1, 2]

"""The text and the further vectors of a shop's rows, and the reads that use them. Each read is exact, so it must show every live row of its batch."""
from collections.abc import Callable
from typing import Any

from pymilvus import AnnSearchRequest, CollectionSchema, DataType, Function, FunctionType, MilvusClient, RRFRanker

KINDS = ["keyword search", "text match", "sparse search", "second vector", "binary search", "hybrid search"]
# Under RRF, a row that just one search finds scores at most this, and one that two find among their first 32 scores more.
FOUND_ONCE = 1 / 61 + 1e-6


def add_fields(schema: CollectionSchema) -> None:
    schema.add_field("title", DataType.VARCHAR, max_length=200, enable_analyzer=True, enable_match=True)
    schema.add_field("words", DataType.SPARSE_FLOAT_VECTOR).add_field("sparse", DataType.SPARSE_FLOAT_VECTOR)
    schema.add_field("photo", DataType.FLOAT_VECTOR, dim=2).add_field("hash", DataType.BINARY_VECTOR, dim=32)
    schema.add_function(Function("bm25", FunctionType.BM25, "title", "words"))


def title(batch: int, price: int) -> str:
    return f"lot{batch} folding bike for{price}"


def fields(key: int, batch: int) -> dict[str, Any]:
    return {"title": title(batch, 0), "sparse": {abs(batch) + 1: 1.0, 0: 0.5}, "photo": [1, key % 7], "hash": abs(key).to_bytes(4)}


def read(kind: str, batch: int, limit: int, anywhere: dict[str, Any], near: list[float]) -> Callable[[MilvusClient], Any]:
    within, lot = f"batch == {batch}", f"lot{batch}"
    both = [AnnSearchRequest([lot], "words", {}, limit), AnnSearchRequest([near], "vector", {}, limit)]
    reads: dict[str, Callable[[MilvusClient], Any]] = {
        "keyword search": lambda s: s.search(**anywhere, data=[lot], anns_field="words", limit=limit)[0],
        "text match": lambda s: s.query(**anywhere, filter=f"PHRASE_MATCH(title, '{lot} folding')", output_fields=["id"]),
        "sparse search": lambda s: s.search(**anywhere, data=[{batch + 1: 1.0, 0: 0.1}], anns_field="sparse", limit=limit)[0],
        "second vector": lambda s: s.search(**anywhere, data=[[1, 3]], anns_field="photo", filter=within, limit=limit)[0],
        "binary search": lambda s: s.search(**anywhere, data=[bytes(4)], anns_field="hash", filter=within, limit=limit)[0],
        "hybrid search": lambda s: s.hybrid_search(**anywhere, reqs=both, ranker=RRFRanker(), limit=2 * limit)[0],
    }
    return reads[kind]


def compare(client: MilvusClient, price: int, limit: int, anywhere: dict[str, Any]) -> dict[str, list[int]]:
    """Finds the rows that have a price, both by their titles and by that field, in one snapshot."""
    both = [AnnSearchRequest([f"for{price}"], "words", {}, limit), AnnSearchRequest([[1, 3]], "photo", {}, limit, expr=f"price == {price}")]
    hits = client.hybrid_search(**anywhere, reqs=both, ranker=RRFRanker(), limit=2 * limit)[0]
    return {"shown": [hit["id"] for hit in hits], "found_once": [hit["id"] for hit in hits if hit["distance"] <= FOUND_ONCE]}

"""A day in a small marketplace: list, edit, search, page, ban, and swap the embedding model.

Start `tidewater node`, run `pip install 'pymilvus>=3.0.5'`, and then `python examples/marketplace.py`.
"""
import json
import re
import secrets
import urllib.request
import zlib
from typing import Any

from pymilvus import DataType, MilvusClient, MilvusException, __version__

URL = "http://127.0.0.1:19530"
# A ban binds every later collection of its name, so each run takes new names.
MARKET = "market_" + secrets.token_hex(4)
OLD, NEW = MARKET + "_v1", MARKET + "_v2"
CATALOGUE = [
    ("red road bicycle", 120, ["sport"]),
    ("blue road bicycle", 90, ["sport"]),
    ("bicycle helmet", 15, ["sport", "safety"]),
    ("oak dining table", 60, ["home"]),
    ("designer handbag", 40, ["fashion"]),
]


def embed(title: str, dimension: int) -> list[float]:
    """Stands in for a real model, by counting each three letters of the title."""
    vector = [0.0] * dimension
    for i in range(len(title) - 2):
        vector[zlib.crc32(title[i : i + 3].encode()) % dimension] += 1
    return vector


def create(client: MilvusClient, name: str, dimension: int) -> None:
    schema = client.create_schema()
    schema.add_field("id", DataType.INT64, is_primary=True)
    schema.add_field("vector", DataType.FLOAT_VECTOR, dim=dimension)
    schema.add_field("title", DataType.VARCHAR, max_length=200)
    schema.add_field("price", DataType.INT64)
    schema.add_field("tags", DataType.ARRAY, element_type=DataType.VARCHAR, max_length=20, max_capacity=10)
    schema.add_field("version", DataType.INT64)
    indexes = client.prepare_index_params()
    indexes.add_index("vector", metric_type="COSINE")
    indexes.add_index("tags")
    client.create_collection(name, schema=schema, index_params=indexes, consistency_level="Strong")


def listing(key: int, dimension: int) -> dict[str, Any]:
    title, price, tags = CATALOGUE[key]
    return {"id": key, "vector": embed(title, dimension), "title": title, "price": price, "tags": tags, "version": 1}


def ban(key: int, reason: str) -> None:
    """Bans are Tidewater's own, so pymilvus has no call for them."""
    body = json.dumps({"collectionName": MARKET, "id": [key], "reason": reason}).encode()
    with urllib.request.urlopen(URL + "/v2/vectordb/bans/create", body) as response:
        reply = json.load(response)
    if reply["code"] != 0:
        raise RuntimeError(reply["message"])


def can_relist(client: MilvusClient, row: dict[str, Any]) -> bool:
    try:
        client.upsert(MARKET, [row])
    except MilvusException as error:
        if "banned" in error.message:
            return False
        raise
    return True


def titles(hits: list[Any]) -> list[str]:
    return [hit["entity"]["title"] for hit in hits]


def main() -> None:
    if [int(part) for part in re.findall(r"\d+", __version__)] < [3, 0, 5]:
        raise SystemExit("This needs pymilvus 3.0.5. Earlier versions leave out write_condition without a word.")
    client = MilvusClient(URL)
    newer = {"field": "version", "op": "gt"}

    # The application knows only the alias, so the collection behind it can change.
    create(client, OLD, 64)
    client.insert(OLD, [listing(key, 64) for key in range(len(CATALOGUE))])
    client.create_alias(OLD, MARKET)

    # Prices arrive out of order, and the newest wins. An edit needs no vector.
    for price, version in (80, 3), (110, 2):
        client.upsert(MARKET, [{"id": 0, "price": price, "version": version}], partial_update=True, write_condition=newer)
    print(client.get(MARKET, [0])[0]["price"])  # 80

    wanted = {"collection_name": MARKET, "data": [embed("red road bicycle", 64)], "output_fields": ["title"]}
    cheap = client.search(**wanted, filter='price < 85 and array_contains(tags, "sport")')
    print(titles(cheap[0]))  # ['red road bicycle', 'bicycle helmet']
    pages = client.search_iterator(**wanted, filter='array_contains(tags, "sport")', batch_size=2)
    print(titles(pages.next()), titles(pages.next()))  # ['red road bicycle', 'blue road bicycle'] ['bicycle helmet']

    ban(4, "counterfeit")
    print(can_relist(client, listing(4, 64)))  # False

    # Change the model. The table is sold during the backfill, and its copy must not bring it back.
    create(client, NEW, 256)
    client.alter_collection_properties(OLD, {"tidewater.forward_takedowns_to": NEW})
    backfill = client.query_iterator(OLD, output_fields=["*"])
    rows = backfill.next()
    client.delete(MARKET, ids=[3])
    while rows:
        client.upsert(NEW, [{**row, "vector": embed(row["title"], 256)} for row in rows], write_condition=newer)
        rows = backfill.next()
    client.alter_alias(NEW, MARKET)

    found = client.search(MARKET, [embed("red road bicycle", 256)], output_fields=["title"])
    print(titles(found[0]))  # ['red road bicycle', 'blue road bicycle', 'bicycle helmet']
    print(can_relist(client, listing(4, 256)))  # False

    client.drop_alias(MARKET)
    client.drop_collection(OLD)
    client.drop_collection(NEW)


if __name__ == "__main__":
    main()

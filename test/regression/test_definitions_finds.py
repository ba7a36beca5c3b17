"""Work that 9c5d3a5 did rightly, and that the fixes of definitions, expiry and shapes broke."""
import math
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from pymilvus import DataType

from conftest import attempt, bug, create, eventually, ids, row
from scenarios import background, bare_schema, rest_call, rows_within, s3  # noqa: F401

TTL = "collection.ttl.seconds"
PROPERTIES = [("timezone", "Asia/Tokyo", "UTC"), ("mmap.enabled", "true", "false"),
              ("allow_insert_auto_id", "true", "false"), ("collection.description", "bags", "shoes")]


def set_property(client, own, turn):
    key, *values = PROPERTIES[own]
    client.alter_collection_properties("c", {key: values[turn % 2]})


def set_limit(client, own, turn):
    client.alter_collection_field("c", f"text{own}", {"max_length": 20 + turn})


def make_and_drop_partition(client, own, turn):
    client.create_partition("c", f"p{own}_{turn}")
    client.drop_partition("c", f"p{own}_{turn}")


def check_unrelated_changes(k, change, together):
    clients = [k.client(own % 2) for own in range(4)]
    schema = bare_schema(clients[0], 4)
    for own in range(4):
        schema.add_field(f"text{own}", DataType.VARCHAR, max_length=9)
    clients[0].create_collection("c", schema=schema)
    time.sleep(1)
    with ThreadPoolExecutor(4 if together else 1) as pool:
        runs = [pool.submit(lambda own: [change(clients[own], own, turn) for turn in range(4)], own) for own in range(4)]
    errors = [str(run.exception()) for run in runs if run.exception()]
    assert not errors, f"{len(errors)} of 4 clients were refused, though each changed something of its own: {errors[0]}"


@pytest.mark.parametrize("case", ["together", "control"])
@bug(600)
def test_clients_change_different_properties(up, case):
    check_unrelated_changes(up(), set_property, case == "together")


@pytest.mark.parametrize("case", ["together", "control"])
@pytest.mark.parametrize("change", [set_limit, make_and_drop_partition])
@bug(604)
def test_clients_change_different_fields_or_partitions(up, change, case):
    check_unrelated_changes(up(), change, case == "together")


@pytest.mark.parametrize("properties", [{}, {TTL: 3600}], ids=["plain", "ttl"])
@bug(601)
def test_iterator_passes_over_dropped_rows_and_keeps_moved_ones(up, properties):
    client, level = up().client(), {"consistency_level": "Strong"}
    client.create_collection("c", len(row(0)["vector"]), properties=properties)
    client.create_partition("c", "old")
    client.insert("c", [row(key) for key in range(90)], partition_name="old")
    iterators = client.query_iterator("c", 10, **level), client.search_iterator("c", [row(0)["vector"]], 10, **level)
    firsts = [{r["id"] for r in pages.next()} for pages in iterators]
    moved = set(range(0, 90, 3))
    client.upsert("c", [row(key) for key in moved], partition_name="_default")
    client.drop_partition("c", "old")
    for pages, first in zip(iterators, firsts):
        later = []
        while page := pages.next():
            later += [r["id"] for r in page]
        assert sorted(later) == sorted(moved - first)


@pytest.mark.parametrize("case", ["dropped", "control"])
@pytest.mark.parametrize("kind", ["query", "search"])
@bug(601)
def test_iterator_keeps_rows_that_left_a_partition_before_its_drop(up, kind, case):
    create(client := up().client())
    listings = [row(key) for key in range(30)]
    for partition in "old", "new":
        client.create_partition("c", partition)
    client.insert("c", listings, partition_name="old")
    level = {"consistency_level": "Strong"}
    pages = client.query_iterator("c", 10, **level) if kind == "query" else client.search_iterator("c", [row(0)["vector"]], 10, **level)
    seen = [r["id"] for r in pages.next()]
    client.upsert("c", listings, partition_name="new")
    if case == "dropped":
        client.drop_partition("c", "old")
    while page := pages.next():
        seen += [r["id"] for r in page]
    assert ids(client) == list(range(30))
    assert sorted(seen) == list(range(30)), f"the iterator ended after {len(seen)} of 30 rows that were live throughout"


@pytest.mark.parametrize("case", ["outage", "control"])
@bug(603)
def test_row_written_under_a_longer_ttl_outlives_the_old_one(s3, up, case):  # noqa: F811
    """The store takes the change's first write of the catalog, and then no write for a while."""
    k, published = up(store=s3.url), []
    create(client := k.client())
    client.alter_collection_properties("c", {TTL: 4})

    def fail_after_the_catalog(name, data):
        if published and case == "outage":
            raise OSError
        if name.startswith("catalog/records/"):
            published.append(name)
        return data

    def is_raised():
        return {"key": TTL, "value": "86400"} in rest_call(k, "collections/describe", 1, collectionName="c")["data"]["properties"]
    s3.on_the_way = fail_after_the_catalog
    change = background(rest_call, k, "collections/alter_properties", collectionName="c", properties={TTL: "86400"})
    raised = eventually(is_raised, 5)
    assert published, "set-up: the change did not reach the store"
    k.rest("entities/insert", {"collectionName": "c", "data": [row(1)]})
    time.sleep(6)
    s3.on_the_way = lambda _, data: data
    change.result()
    found = rows_within(client, 15)
    assert found is not None, "set-up: reads did not resume"
    assert found == [1] or not raised, "a row that was written once the TTL was described as a day was gone within seconds"
    assert found == [1], "rows went on expiring by the old TTL while the store was away"


@pytest.mark.parametrize("case", ["collection", "control"])
@bug(602)
def test_filter_over_collections_of_separate_polygons(up, case):
    """The control has the same polygons in a MULTIPOLYGON."""
    client = up().client()
    client.create_collection("c", schema=bare_schema(client, 4).add_field("area", DataType.GEOMETRY), num_shards=1, consistency_level="Strong")
    angles = [i % 12 * math.pi / 6 for i in range(13)]
    rings = ["((" + ",".join(f"{3 * n + math.cos(a):.4f} {math.sin(a):.4f}" for a in angles) + "))" for n in range(8)]
    area = f"MULTIPOLYGON({','.join(rings)})" if case == "control" else f"GEOMETRYCOLLECTION({','.join('POLYGON' + ring for ring in rings)})"
    client.insert("c", [row(key, area=area) for key in range(6000)])
    found = attempt(client.query, "c", "st_within(area, 'POLYGON((-5 -5,50 -5,50 5,-5 5,-5 -5))')", ["count(*)"], timeout=60)
    assert found and found[0]["count(*)"] == 6000, "a filter that 9c5d3a5 answers in 3 s failed"

"""Reads that give the wrong rows or values. Each case asserts what is right; a control leaves the trigger out."""
import datetime
import math
import time

import numpy as np
import pytest
from pymilvus import DataType, MilvusException

from conftest import attempt, bug, create, ids, row


def table(client, fields=(), indexed=(), dimension=4, metric="L2", **options):
    """Makes the collection c, which is read at the level Strong."""
    schema, indexes = client.create_schema(), client.prepare_index_params()
    schema.add_field("id", DataType.INT64, is_primary=True)
    schema.add_field("vector", DataType.FLOAT_VECTOR, dim=dimension)
    for name, kind, extra in fields:
        schema.add_field(name, kind, **extra)
    indexes.add_index("vector", index_type="AUTOINDEX", metric_type=metric)
    for name in indexed:
        indexes.add_index(name, index_type="AUTOINDEX")
    client.create_collection("c", schema=schema, index_params=indexes, consistency_level="Strong", num_shards=1, timeout=30, **options)


def keys(rows):
    return [r["id"] for r in rows]


@pytest.mark.parametrize("kind", ["query", "search"])
@pytest.mark.parametrize("case", ["renewed_between_pages", "control_renewed_before_the_first_page"])
@bug(446)
def test_A1_an_iterator_returns_rows_that_were_renewed_in_time(up, case, kind):
    """Thirty listings live for 8 s after each write, and all are renewed after 5 s, so none ever expires.
    An iterator whose pages span the first 8 s returns all of them."""
    client = up().client()
    table(client, [("price", DataType.INT64, {})], properties={"collection.ttl.seconds": 8})
    renew = lambda: client.upsert("c", [{"id": key, "price": 2} for key in range(30)], partial_update=True)["upsert_count"]
    client.insert("c", [row(key, price=1) for key in range(30)])
    written = time.monotonic()
    time.sleep(5)
    if "control" in case:
        assert renew() == 30
    pages = client.query_iterator("c", 10, filter="id >= 0") if kind == "query" else client.search_iterator("c", [[0.0, 1, 0, 0]], 10)
    seen = keys(pages.next())
    if "control" not in case:
        assert renew() == 30
    time.sleep(written + 9 - time.monotonic())
    while page := pages.next():
        seen += keys(page)
    assert ids(client) == list(range(30)), "set-up: the rows did expire"
    assert seen == list(range(30)), f"the iterator ended with no error after {len(seen)} of the 30 rows, which were all live throughout"


@pytest.mark.parametrize("case", ["ended_between_pages", "control_ended_before_the_first_page"])
@bug(446)
def test_A1_an_iterator_lacks_an_auction_that_was_ended_early(up, case):
    """An edit puts an auction's end in the past, so that it has expired. No later page has it. The purge may come first, so there are three tries."""
    client, shown = up().client(), 0
    table(client, [("ends", DataType.TIMESTAMPTZ, {})], properties={"ttl_field": "ends"})
    for _ in range(3):
        client.upsert("c", [row(key, ends="2999-01-01T00:00:00Z") for key in range(4)])
        end = lambda: client.upsert("c", [{"id": 3, "ends": "2020-01-01T00:00:00Z"}], partial_update=True)
        if "control" in case:
            end()
        pages = client.query_iterator("c", 2, filter="id >= 0")
        assert keys(pages.next()) == [0, 1]
        end()
        assert ids(client) == [0, 1, 2]
        shown += 3 in keys(pages.next())
    assert not shown, f"{shown} of 3 pages had a row that a strong query had already left out as expired"


@pytest.mark.parametrize("zone, day", [
    pytest.param("America/Santiago", "2026-09-06", id="santiago"), pytest.param("Atlantic/Azores", "2026-03-29", id="azores"),
    pytest.param("America/Santiago", "2026-09-13", id="control_a_week_later")])
@bug(452)
def test_A2_a_date_begins_on_that_date_when_summer_time_starts(up, zone, day):
    """In these zones summer time skips the first hour of a day. A delete of the rows from that date on spares one of the evening before."""
    client, eve = up().client(), datetime.date.fromisoformat(day) - datetime.timedelta(1)
    table(client, [("listed", DataType.TIMESTAMPTZ, {})], properties={"timezone": zone})
    client.insert("c", [row(1, listed=f"{eve}T23:30:00"), row(2, listed=f"{day}T09:00:00"), row(3, listed=day)])
    shown = client.get("c", [3], ["listed"])[0]["listed"]
    client.delete("c", filter=f"listed >= ISO '{day}'")
    assert ids(client) == [1], f"a delete of the rows from {day} on removed one of {eve} at 23:30; the date itself is stored as {shown}"
    assert shown.startswith(day), f"{day} came back as {shown}"


def outline(x, y, radius, vertices):
    points = [f"{x + radius * math.cos(2 * math.pi * i / vertices):.6f} {y + radius * math.sin(2 * math.pi * i / vertices):.6f}" for i in range(vertices)]
    return f"POLYGON (({', '.join(points + points[:1])}))"


@pytest.mark.parametrize("vertices, where, n", [
    pytest.param(100, "st_contains(area, 'POINT (0 50)')", 60_000, id="delivery_areas"),
    pytest.param(4, f"st_intersects(area, '{outline(0, 50, 0.5, 1000)}')", 6000, id="plots_in_a_county"),
    pytest.param(4, f"st_intersects(area, '{outline(0, 50, 0.5, 1000)}')", 1500, id="control_fewer_plots")])
@bug(478)
def test_A3_a_cheap_filter_on_shapes_is_served(up, vertices, where, n):
    """One shape in 500 lies at the place asked for, and the others are far off. A filter may take about 10 s of a core on each node.
    This one takes a fraction of that in all when it is put to a quarter of the keys at a time, so it is also served whole."""
    client = up().client()
    table(client, [("area", DataType.GEOMETRY, {})], ["area"])
    shapes = [outline(0, 50, 0.1, vertices)] + [outline(5 + i % 25, 20 + i // 25, 0.1, vertices) for i in range(499)]
    for first in range(0, n, 1500):
        client.insert("c", [row(key, area=shapes[key % 500]) for key in range(first, first + 1500)])
    client.flush("c", timeout=60)
    count = lambda text: client.query("c", text, ["count(*)"], timeout=60)[0]["count(*)"]
    began = time.monotonic()
    assert sum(count(f"{i * n // 4} <= id < {(i + 1) * n // 4} and {where}") for i in range(4)) == n // 500
    took = time.monotonic() - began
    assert took < 5, "set-up: the filter really is costly"
    try:
        found = count(where), len(client.search("c", [[0.0, 1, 0, 0]], where, 200, timeout=60)[0])
    except MilvusException as error:
        pytest.fail(f"a filter that tests all {n} rows in {took:.2f} s was refused: {error.message}")
    assert found == (n // 500, n // 500), f"the count and the search found {found} rows"


def nearest(rows, queries, limit):
    """The keys of each query's nearest rows, in order."""
    squares, lists = (rows * rows).sum(axis=1), []
    for query in queries:
        distance = squares - 2 * (rows @ query)
        best = np.argpartition(distance, limit)[:limit]
        lists.append(best[np.argsort(distance[best])])
    return lists


def search_all(client, queries, **options):
    return [keys(hits) for batch in np.split(queries, len(queries) // 10) for hits in client.search("c", batch, limit=10, timeout=60, **options)]


@pytest.mark.parametrize("offset, grouped", [
    pytest.param(40, True, id="fifth_page_of_sellers"), pytest.param(45, False, id="offset_that_is_no_multiple"),
    pytest.param(0, True, id="control_first_page_of_sellers"), pytest.param(40, False, id="control_fifth_page_of_rows")])
@bug(454)
def test_A4_a_later_page_has_the_default_recall(up, offset, grouped):
    """Shoppers read pages of ten. At least 95% of what a page shows belongs on that page or an earlier one."""
    k, rng, n = up(), np.random.default_rng(5), 120_000
    centres = rng.normal(size=(200, 24))
    draw = lambda count: (centres[rng.integers(0, 200, count)] + 1.15 * rng.normal(size=(count, 24))).astype("f4")
    rows, queries, seller = draw(n), draw(6000), rng.integers(0, 5000, n)
    create(client := k.client(), dimension=24, shards=0)
    k.load("c", rows, seller=seller)
    found = search_all(client, queries, offset=offset, **({"group_by_field": "seller"} if grouped else {}))[-1000:]
    unit = seller if grouped else np.arange(n)
    due = [list(dict.fromkeys(unit[best]))[:offset + 10] for best in nearest(rows, queries[-1000:], 100)]
    got = np.mean([len(set(unit[page]) & set(best)) / 10 for page, best in zip(found, due)])
    print(f"recall {got:.3f}")
    assert got >= 0.95, f"the recall of the page at offset {offset} is {got:.3f}"


@pytest.mark.parametrize("same, other", [pytest.param(["oak", "tin"], ["oak"], id="lists"), pytest.param("oak", "tin", id="control_strings")])
@bug(453)
def test_A5_two_equal_json_lists_are_equal_or_refused(up, same, other):
    """Rows whose tags differ from the approved ones are deleted. One whose two lists are the same stays, or else the filter is refused."""
    create(client := up().client())
    client.insert("c", [row(1, tags=same, approved=same), row(2, tags=other, approved=same)])
    assert keys(client.query("c", f"tags == {same!r} and approved == {same!r}", ["id"], consistency_level="Strong")) == [1]
    attempt(client.delete, "c", filter="tags != approved")
    assert 1 in ids(client), f"tags != approved deleted a row in which both are {same}"


@pytest.mark.parametrize("one, other", [
    pytest.param({"eu": 42, "uk": 8}, {"uk": 8, "eu": 42}, id="objects"), pytest.param([42], [42.0], id="lists"), pytest.param(42, 42.0, id="control_numbers")])
@bug(456)
def test_A6_equal_json_values_make_one_facet_or_are_refused(up, one, other):
    """Two rows have the same size, spelt in two ways. They are one group, or else the call is refused, as a grouped search is."""
    create(client := up().client())
    client.insert("c", [row(1, size=one), row(2, size=other)])
    facets = attempt(client.query, "c", "id >= 0", ["size", "count(*)"], group_by_fields=["size"], consistency_level="Strong")
    assert facets is None or list(facets) == [{"size": one, "count(*)": 2}], f"one value makes the groups {list(facets)}"


@pytest.mark.parametrize("where", [pytest.param({"partition_names": ["france"]}, id="partition"), pytest.param({"filter": "id >= 2"}, id="control_filter")])
@bug(457)
def test_A7_more_like_a_row_of_another_partition(up, where):
    """A shopper looks in one partition for listings like a live one of another."""
    table(client := up().client())
    client.create_partition("c", "france")
    client.insert("c", [row(1)])
    client.insert("c", [row(2), row(3)], partition_name="france")
    try:
        found = keys(client.search("c", ids=[1], **where)[0])
    except MilvusException as error:
        pytest.fail(f"a search by the ID of a live row failed: {error.message}")
    assert found == [2, 3], f"the search found {found}"


@pytest.mark.parametrize("written_as", [pytest.param("f8", id="doubles"), pytest.param("f4", id="control_floats")])
@bug(458)
def test_A8_rest_rounds_to_the_nearest_half_float(up, written_as):
    """Two hundred random vectors of 768 numbers go over REST into a Float16Vector. Each element is the nearest that the type holds."""
    k, vectors = up(), np.random.default_rng(1).normal(size=(200, 768)).astype(written_as)
    schema = (client := k.client()).create_schema()
    schema.add_field("id", DataType.INT64, is_primary=True)
    schema.add_field("vector", DataType.FLOAT16_VECTOR, dim=768)
    client.create_collection("c", schema=schema, consistency_level="Strong")
    k.rest("entities/insert", {"collectionName": "c", "data": [{"id": key, "vector": v} for key, v in enumerate(vectors.tolist())]})
    stored = np.array([np.frombuffer(r["vector"][0], "f2") for r in client.query("c", "id >= 0", ["vector"])], "f8")
    worse = (abs(stored - vectors) > abs(vectors.astype("f2").astype("f8") - vectors)).sum()
    assert not worse, f"{worse} elements were rounded to the farther of their two neighbours"


@pytest.mark.parametrize("road", [pytest.param("2 2, 6 2", id="road_from_the_point"), pytest.param("3 2, 6 2", id="control_road_from_elsewhere")])
@bug(459)
def test_A9_a_collection_of_shapes_contains_a_point_inside_its_polygon(up, road):
    """An estate is a square and a road that leaves it. It contains the middle of the square, and does not merely touch it."""
    table(client := up().client(), [("area", DataType.GEOMETRY, {})])
    client.insert("c", [row(1, area=f"GEOMETRYCOLLECTION (POLYGON ((0 0, 4 0, 4 4, 0 4, 0 0)), LINESTRING ({road}))")])
    contains, touches = (keys(client.query("c", f"st_{relation}(area, 'POINT (2 2)')", ["id"])) for relation in ("contains", "touches"))
    assert (contains, touches) == ([1], []), f"st_contains found {contains} and st_touches {touches}"


@pytest.mark.parametrize("case", ["metric", "added_field", "control_other_changes"])
@bug(411)
def test_A10_an_iterator_across_a_change_of_definition_is_right_or_fails(up, case):
    """After the first page, the index gets another metric, or the dynamic field in the filter is declared. No row is written.
    The iterator returns each row of its snapshot once, or fails."""
    client, vectors = up().client(), np.random.default_rng(1).normal(size=(100, 4)).astype("f4")
    create(client)
    client.insert("c", [{"id": key, "vector": v, "stock": 5} for key, v in enumerate(vectors)])
    pages = client.query_iterator("c", 10, filter="stock > 0") if case == "added_field" else client.search_iterator("c", [[1.0, 0, 0, 0]], 10, filter="stock > 0")
    seen = keys(pages.next())
    client.drop_index("c", "vector")
    client.create_index("c", client.prepare_index_params(field_name="vector", index_type="AUTOINDEX", metric_type="COSINE" if case == "metric" else "L2"))
    client.add_collection_field("c", field_name="stock" if case == "added_field" else "weight", data_type=DataType.INT64, nullable=True)
    try:
        while page := pages.next():
            seen += keys(page)
    except MilvusException:
        assert "control" not in case
        return
    assert sorted(seen) == list(range(100)), f"the iterator ended with no error after {len(set(seen))} of its snapshot's 100 rows"


@pytest.mark.parametrize("wait", [pytest.param(0.1, id="just_expired"), pytest.param(7, id="control_purged")])
@bug(447)
def test_A11_a_delete_by_filter_neither_counts_nor_bans_an_expired_row(up, wait):
    """Deletes are bans. An auction ends, and no read has it. A delete by a filter that it used to pass removes nothing, and the key can be listed anew."""
    client, outcomes = up().client(), []
    table(client, [("ends", DataType.TIMESTAMPTZ, {"nullable": True})], properties={"ttl_field": "ends", "tidewater.deletes_are_bans": "true"})
    for key in range(2):  # The purge may come first once.
        client.insert("c", [row(key, ends=(datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=0.5)).isoformat())])
        time.sleep(0.5 + wait)
        assert key not in ids(client)
        removed = client.delete("c", filter="ends is not null")["delete_count"]
        outcomes.append((removed, "listed" if attempt(client.upsert, "c", [row(key, ends=None)]) else "refused"))
    assert outcomes == [(0, "listed")] * 2, f"the deletes' counts and the new listings' fates were {outcomes}"


@pytest.mark.parametrize("case", ["among_searches_for_known_products", "control_among_searches_like_them"])
@bug(455)
def test_K14_recall_of_rare_searches_that_have_no_look_alikes(up, case):
    """Each of 3,000 products has eight listings that look alike. One search in twenty is for something that has none. Those have the default recall too."""
    k, rng = up(), np.random.default_rng(5)
    products, rows, queries = rng.normal(size=(3000, 32)), rng.normal(size=(100_000, 32)).astype("f4"), rng.normal(size=(20_000, 32)).astype("f4")
    rows[:24_000] = np.repeat(products, 8, axis=0) + 0.1 * rng.normal(size=(24_000, 32))
    if "control" not in case:
        usual = np.arange(len(queries)) % 20 != 0
        queries[usual] = products[rng.integers(0, 3000, usual.sum())] + 0.1 * rng.normal(size=(usual.sum(), 32))
    create(client := k.client(), dimension=32, shards=0)
    k.load("c", rows)
    found = search_all(client, queries)[::20]
    recalls = [len(set(hits) & set(best)) / 10 for hits, best in zip(found, nearest(rows, queries[::20], 10))]
    print(f"recall {np.mean(recalls):.3f}")
    assert np.mean(recalls) >= 0.95, f"1,000 such searches averaged {np.mean(recalls):.3f}, and their last 300 {np.mean(recalls[-300:]):.3f}"


@pytest.mark.parametrize("middle", [pytest.param(180, id="across_the_180th_meridian"), pytest.param(170, id="control_beside_it")])
@bug(460)
def test_K21_st_dwithin_knows_the_inside_of_a_shape(up, middle):
    """An area and a ferry route are two degrees wide. Both are within 1 km of their middle, and neither is within 1 km of Bolivia."""
    client, (west, east) = up().client(), (middle - 1, (middle + 1 + 180) % 360 - 180)
    table(client, [("area", DataType.GEOMETRY, {})])
    client.insert("c", [row(1, area=f"POLYGON (({west} -18, {east} -18, {east} -16, {west} -16, {west} -18))"),
                        row(2, area=f"LINESTRING ({west} -17, {east} -17)")])
    near = lambda x: keys(client.query("c", f"st_dwithin(area, 'POINT ({x} -17)', 1000)", ["id"]))
    found = near(middle - 0.1), near(-65)
    assert found == ([1, 2], []), f"rows {found[0]} are near their own middle, and rows {found[1]} near a point over 10,000 km away"


@pytest.mark.parametrize("shift", [pytest.param("shift -60s", id="slow_clock"), pytest.param("", id="control_right_clock")])
@bug(451)
def test_K21_a_gateway_with_a_slow_clock_shows_no_expired_row(up, shift):
    """The gateways' wall clocks are a minute behind the logs'. Eight seconds after an auction has ended, a strong query lacks it."""
    k = up()
    table(client := k.client(), [("ends", DataType.TIMESTAMPTZ, {"nullable": True})], properties={"ttl_field": "ends"})
    ends = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=3)
    client.insert("c", [row(1, ends=ends.isoformat()), row(2, ends=None)])
    k.failpoint([node for node in k.nodes if node.startswith("gateway")], "clock", shift)
    assert ids(client) == [1, 2]
    time.sleep(11)
    assert ids(client) == [2], "a strong query shows an auction 8 s after its end"

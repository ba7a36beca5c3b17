"""Filters that a stock SDK writes from its caller's values, and that do not say what the caller asked."""
import json, subprocess, sys

import pytest

from conftest import attempt, bug, create, ids, row
from test_node_reads import node
from test_retries import ASYNC_MODERATOR, pymilvus_3_0_2


def keys_of(client):
    return sorted(r["id"] for r in client.query("c", "", ["id"], limit=100, consistency_level="Strong"))


def with_string_keys(k, keys):
    client = k.client()
    client.create_collection("c", dimension=2, id_type="string", max_length=100, metric_type="L2")
    client.insert("c", [{"id": key, "vector": [1, 1]} for key in keys])
    return client


@bug(222)
@pytest.mark.parametrize("sdk", ["pymilvus", "node"])
def test_takedown_of_a_key_with_a_backslash(up, sdk):
    """The last key is how the second would be read. The takedown may be refused, but must remove no other row."""
    client = with_string_keys(k := up(), keys := ["other", "photos\\bike", "shop\\\\1", "shop\\1"])
    for key in keys[1:3]:
        before = keys_of(client)
        if sdk == "node":
            confirmed = node(k, "return (await a.delete({collection_name, ids: %s})).status.code" % json.dumps(["absent", key])) == 0
        else:
            confirmed = attempt(client.delete, "c", ids=["absent", key])
        assert keys_of(client) == [x for x in before if x != key or not confirmed], f"the takedown of {key!r} was confirmed, and missed its row"
        assert attempt(client.get, "c", ids=[key], consistency_level="Strong") != [] or confirmed, f"a get missed the live key {key!r}"
    # Filters that are written properly still work, as does the way that the refusal advises.
    client.delete("c", filter=f"id in {[keys[1]]}")
    client.delete("c", filter=f"id in {json.dumps([keys[3]])}")
    assert keys_of(client) == [keys[0], keys[2]]
    client.delete("c", filter="id in {ids}", filter_params={"ids": [keys[2]]})
    assert keys_of(client) == [keys[0]]


@bug(223)
def test_takedown_of_a_key_that_looks_like_two(up):
    client = with_string_keys(up(), keys := ["a", "a','b", "b"])
    attempt(client.delete, "c", ids=["a','b"])
    assert keys_of(client) in (keys, ["a", "b"]), f"the takedown of one key left {keys_of(client)}"
    client.delete("c", filter="id in {ids}", filter_params={"ids": ["a','b"]})
    client.delete("c", ids=["a", "b"])
    assert keys_of(client) == [], "an ordinary takedown of two keys did not remove them"


@bug(570)
def test_takedown_of_an_absent_key_that_looks_like_two(up):
    client = with_string_keys(up(), keys := ["a", "b"])
    attempt(client.delete, "c", ids=["a','b"])
    assert keys_of(client) == keys, f"the takedown of an absent key left {keys_of(client)}"


@bug(224)
@pytest.mark.parametrize("sdk", ["pymilvus", "node"])
def test_iterator_over_keys_with_a_backslash(up, sdk):
    """It must return each key once, or fail."""
    client = with_string_keys(k := up(), keys := [f"shop\\{name}" for name in ("bob", "fay", "nick", "rob", "tim", "tom")])
    found, failure = [], ""
    if sdk == "node":
        found, failure = node(k, """const found = [];
          try {
            for await (const page of await a.queryIterator({collection_name, batchSize: 2, output_fields: ['id']})) found.push(...page.map(r => r.id));
          } catch (e) { return [found, e.message]; }
          return [found, ''];""")
    else:
        pages = client.query_iterator("c", batch_size=2)
        try:
            while len(found) < 20 and (page := pages.next()):
                found += [r["id"] for r in page]
        except Exception as e:
            failure = str(e)
    assert found == keys or found == keys[:2] and "does not escape" in failure, f"the iterator gave {found} {failure}"
    assert [r["id"] for r in client.query("c", "id > {last}", filter_params={"last": keys[1]}, limit=9)] == keys[2:]


@bug(225)
def test_node_template_of_an_integer_and_a_fraction(up):
    create(client := (k := up()).client())
    client.insert("c", [row(1, price=5), row(2, price=9.99), row(3, price=9), row(4, price=6), row(5, price=7.5)])
    node(k, "return await a.delete({collection_name, filter: `price in ${JSON.stringify([6, 7.5])}`})")
    assert ids(client) == [1, 2, 3], "set-up: the documented way does not work"
    node(k, "return await a.delete({collection_name, filter: 'price in {p}', exprValues: {p: [5, 9.99]}})")
    assert ids(client) in ([3], [1, 2, 3]), f"a delete of the prices 5 and 9.99 left the keys {ids(client)}"


@bug(273)
@pytest.mark.parametrize("sdk", ["node", "pymilvus"])
def test_vectors_of_uneven_length(up, sdk):
    """The lengths add up to the right total."""
    rows = [{"id": key, "vector": [float(key)] * length} for key, length in enumerate([3, 4, 5, 4])]
    create(client := (k := up()).client())
    assert not attempt(k.rest, "entities/insert", {"collectionName": "c", "data": rows}) and not ids(client), "set-up: REST takes them too"
    if sdk == "node":
        node(k, "return await a.insert({collection_name, data: %s}).then(r => r.status, e => e.message)" % json.dumps(rows))
    else:
        attempt(client.insert, "c", rows)
    assert not ids(client), "the batch was stored, with its vectors shifted"


def with_a_stale_schema(up):
    """A client that has cached "id" as the name of the key, and a function that lists the live keys."""
    create(moderator := (k := up()).client())
    moderator.delete("c", ids=[99])
    subprocess.run([sys.executable, "-c", f"""
from pymilvus import MilvusClient
c = MilvusClient({k.urls[1]!r})
c.drop_collection("c")
c.drop_collection("c")
c.create_collection("c", dimension=2, primary_field_name="listing")
c.insert("c", [{{"listing": key, "vector": [1, 1], "id": key + 10}} for key in (1, 2, 3)])"""], check=True)
    live = lambda: [r["listing"] for r in moderator.query("c", "listing > 0", consistency_level="Strong")]
    assert live() == [1, 2, 3], "set-up: the rows are not there"
    return moderator, live


@bug(236)
def test_takedown_by_a_former_key_that_is_now_a_field(up):
    moderator, live = with_a_stale_schema(up)
    attempt(moderator.delete, "c", ids=[12])
    assert live() == [1, 2, 3], "the takedown of an absent key removed another row"


@bug(226)
def test_takedown_after_another_process_renamed_the_key(up):
    moderator, live = with_a_stale_schema(up)
    confirmed = attempt(moderator.delete, "c", ids=[1]) is not None
    assert live() == ([2, 3] if confirmed else [1, 2, 3]), "the takedown was confirmed, and the row is still there"
    moderator.delete("c", filter="id in [12]")  # The dynamic field of that name can still be filtered.
    moderator.delete("c", filter="listing in {ids}", filter_params={"ids": [1]})
    assert live() == [3]


@bug(227)
def test_failed_delete_of_the_async_client_gives_its_outcome(up):
    """pymilvus 3.0.2 does not read the delete's Status."""
    environment, k = pymilvus_3_0_2(), up()
    create(k.client())
    script = ASYNC_MODERATOR.replace("ids=[1]", "filter='id in ['")
    done = subprocess.run([sys.executable, "-c", script, k.urls[0]], env=environment, capture_output=True, text=True, timeout=60)
    assert "confirmed" not in done.stdout and "refused: invalid request" in done.stderr, f"the failed delete said {done.stderr.splitlines()[-1:]}"

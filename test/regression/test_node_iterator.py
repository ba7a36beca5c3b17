"""The stock Node SDK's query iterator, which must skip no row that exists throughout."""
import json, subprocess
from pathlib import Path

from conftest import bug, create, eventually, row
from scenarios import live_keys, node_sdk

DRIVER = Path(__file__).resolve().parents[1] / "promises/iterate.js"
KEYS = range(0, 1000, 2)


def iterate(up, after_first_page, how="queryIterator", where="id >= 0"):
    """Returns the lasting keys that the iterator skipped, and "ok" or the error that ended it."""
    folder = node_sdk()
    k, found = up(), []
    client = k.client()
    create(client)
    client.insert("c", [row(key) for key in KEYS])
    k.env.update(NODE_PATH=folder + "/node_modules", TIDEWATER_GATEWAYS=k.gateways[0], TIDEWATER_COLLECTION="c", TIDEWATER_FILTER=where)
    assert live_keys(k) == list(KEYS), "set-up: the rows are not there"
    driver = k.spawn(["timeout", "50", "node", DRIVER, how], text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    for line in driver.stdout:
        word, _, rest = line.strip().partition(": ")
        if word == "end":
            assert found or how == "searchIterator", "set-up: there was no first page: " + rest
            return set(KEYS) - set(found), rest
        if word == "page":
            if not found:
                after_first_page(k, client)
            found += json.loads(rest)
            print(file=driver.stdin, flush=True)
    raise AssertionError("set-up: the iterator did not end")


@bug(161)
def test_node_iterator_with_a_failed_page(up):
    """The collection is released after the first page, so the second fails. The iterator must not end as if it were complete."""
    skipped, end = iterate(up, lambda k, client: client.release_collection("c"))
    assert end != "ok" or not skipped, f"the iterator ended with no error, and skipped {len(skipped)} of {len(KEYS)} rows"


def insert(k, client):
    client.insert("c", [row(key) for key in range(101, 301, 2)])
    assert eventually(lambda: len(live_keys(k) or []) == len(KEYS) + 100), "set-up: the new rows did not appear"


@bug(162)
def test_node_iterator_under_inserts(up):
    """After the first page, 100 rows are inserted just ahead of the iterator."""
    skipped, end = iterate(up, insert)
    assert end != "ok" or not skipped, f"the iterator ended with no error, and skipped {len(skipped)} of {len(KEYS)} rows that existed throughout"


@bug(872)
def test_node_iterator_with_a_long_filter_under_inserts(up):
    skipped, end = iterate(up, insert, where=f"id in {list(range(1000))}")
    assert "rows were inserted" in end, f"the iterator ended with {end}, and skipped {len(skipped)} of {len(KEYS)} rows that existed throughout"


def test_node_iterator_under_appends(up):
    """Rows are deleted ahead of the iterator, and others are added after the last. It skips none, so it must not fail."""
    def append(k, client):
        client.delete("c", ids=[500])
        client.insert("c", [row(key) for key in range(1000, 1100)])
    skipped, end = iterate(up, append)
    assert end == "ok" and skipped == {500}, f"the iterator ended with {end}, and skipped {skipped}"


@bug(571)
def test_node_iterator_under_inserts_across_a_restart(up):
    def insert_and_restart(k, client):
        insert(k, client)
        k.kill("gateway-1")
        k.start("gateway-1")
        assert eventually(lambda: live_keys(k), 30), "set-up: the gateway did not come back"
    skipped, end = iterate(up, insert_and_restart)
    assert end != "ok" or not skipped, f"the iterator ended with no error, and skipped {len(skipped)} of {len(KEYS)} rows that existed throughout"


@bug(181)
def test_node_search_iterator_returns_every_row(up):
    skipped, end = iterate(up, insert, "searchIterator")
    assert end == "ok" and not skipped, f"the search iterator ended with {end}, and skipped {len(skipped)} of {len(KEYS)} rows"

"""Rows that have expired or been dropped with their partition, and that the purge has yet to delete. A failpoint holds it back."""
import pytest

from conftest import attempt, bug, create, eventually, ids, row
from scenarios import rest_call
from test_market_finds import after, create_listings


@bug(868)
@pytest.mark.parametrize("has_field", ["none", "expired"])
def test_check_of_spelling_ignores_expired_rows(up, has_field):
    create_listings(client := (k := up(gateways=1)).client(), "c", ttl_field="ends")
    k.failpoint(["gateway-1"], "gateway/purge", "fail")
    states = [{}, {}, {"state": "live"} if has_field == "expired" else {}]
    client.insert("c", [row(key, version=1, ends=after(-60 if key == 2 else 3600), **state) for key, state in enumerate(states)])
    reply = rest_call(k, "entities/delete", collectionName="c", filter="state is null" + (" and id == 2 or id == 1" if has_field == "none" else ""))
    assert ids(client) == ([0] if has_field == "none" else [0, 1]), f"an expired row decided whether a delete is refused: {reply}"


@bug(869)
@pytest.mark.parametrize("during", [True, False], ids=["during_the_drop", "control"])
def test_iterator_shows_no_version_that_was_dropped_before_it_began(up, during):
    """In the control, the row is moved before the drop, so it was live throughout."""
    create(client := (k := up(gateways=1)).client())
    client.create_partition("c", "shop")
    client.insert("c", [row(1), row(2), row(4)]), client.insert("c", [row(3, title="dropped")], partition_name="shop")
    if during:
        k.failpoint(["gateway-1"], "gateway/purge", "fail")
        attempt(client.drop_partition, "c", "shop")
        assert eventually(lambda: ids(client) == [1, 2, 4]), "set-up: the drop has not begun"
    pages = client.query_iterator("c", batch_size=1, filter="id >= 0", output_fields=["title"])
    rows = list(pages.next())
    client.upsert("c", [row(3, title="new")], partition_name="_default")
    k.failpoint(["gateway-1"], "gateway/purge", "")
    client.drop_partition("c", "shop")
    while page := pages.next():
        rows += page
    assert [each["id"] for each in rows] == ([1, 2, 4] if during else [1, 2, 3, 4]), f"these are not the rows that showed as the iterator began: {rows}"

"""Deletes by a filter in which the name of a dynamic field is misspelt."""
import pytest
from pymilvus import MilvusException

from conftest import bug, create, ids, row
from scenarios import rest

MISSPELT = [
    'staus != "live"', 'not (staus == "live")', 'staus not in ["live"]', "staus is null", '$meta["staus"] != "live"',
    'status == "sold" or staus != "live"', 'seller == 1 and staus != "live"', 'id in [1, 2] and not exists staus', 'info["staus"] != "live"',
]


@bug(275)
@pytest.mark.parametrize("rows", ["fresh", "sealed"])
def test_delete_by_a_misspelt_field(up, rows):
    create(client := (k := up()).client(), shards=2)
    listings = [row(key, status="live", seller=key % 2, info={"status": "live"}) for key in range(8)]
    client.insert("c", [*listings, row(8, status="sold"), row(9)])
    if rows == "sealed":
        client.flush("c")
    for condition in MISSPELT:
        try:
            said = client.delete("c", filter=condition)
        except MilvusException as error:
            said = error.message
        for reply in str(said), str(rest(k, 0, "entities/delete", collectionName="c", filter=condition)):
            assert ids(client) == list(range(10)), f"a delete by {condition} left the keys {ids(client)}"
            assert "refused" in reply and "staus" in reply, f"a delete by {condition} said {reply}"
    # A field that no row has is harmless if no row is deleted through it, and one that some row has means what it always did.
    client.delete("c", filter='staus == "sold" or id == 0')
    client.delete("c", filter='seller == 7 and staus != "live"')
    client.delete("c", filter='status != "live"')
    assert ids(client) == list(range(1, 8)), f"deletes that are in order left the keys {ids(client)}"

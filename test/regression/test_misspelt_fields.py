"""Deletes by a filter in which the name of a dynamic field is misspelt."""
import pytest
from pymilvus import MilvusException

from conftest import bug, create, ids, row
from scenarios import rest

MISSPELT = [
    "staus is null", '$meta["staus"] is null', 'status == "sold" or staus is null', "seller == 1 and staus is null",
    "id in [1, 2] and not exists staus", 'info["staus"] is null', '(staus != "live") is null',
]
UNKNOWN = [
    'staus != "live"', 'not (staus == "live")', 'staus not in ["live"]', '$meta["staus"] != "live"',
    'status == "gone" or staus != "live"', 'seller == 1 and staus != "live"', 'info["staus"] != "live"',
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
    for condition in UNKNOWN:
        client.delete("c", filter=condition)
        rest(k, 0, "entities/delete", collectionName="c", filter=condition)
        assert ids(client) == list(range(10)), f"a delete by {condition} left the keys {ids(client)}"
    # A field that no row has is harmless if no row is deleted through it, and one that some row has means what it always did.
    client.delete("c", filter='staus == "sold" or id == 0')
    client.delete("c", filter='seller == 7 and staus is null')
    client.delete("c", filter='status != "live"')
    assert ids(client) == [*range(1, 8), 9], f"a comparison with a missing status left the keys {ids(client)}"
    client.delete("c", filter="status is null")
    assert ids(client) == list(range(1, 8)), f"deletes that are in order left the keys {ids(client)}"

"""What the fixes of bugs 489, 642 and 656 do not reach."""
import signal
import time

import pytest
from pymilvus import MilvusException

from conftest import attempt, bug, create, ids, row
from scenarios import background
from test_sdk_filters import keys_of, with_string_keys


@pytest.mark.parametrize("last", ['b" and id > "y', "b"], ids=["taken_down", "control"])
@bug(750)
def test_iterator_whose_last_key_has_quotes_and_is_taken_down(up, last):
    """With such a key either page may be refused, but must skip no row."""
    client = with_string_keys(up(gateways=1), keys := ["a", last, "c", "d", "z"])
    assert keys_of(client) == keys, "set-up: the rows were not listed"
    pages = client.query_iterator("c", 2)
    try:
        first = pages.next()
    except MilvusException as refusal:
        assert last != "b" and "does not escape its last key" in str(refusal), f"the first page failed for another reason: {refusal}"
        return
    assert [r["id"] for r in first] == keys[:2], "set-up: the first page is wrong"
    client.delete("c", filter="id in {keys}", filter_params={"keys": [keys[1]]})
    rest = attempt(lambda: [r["id"] for page in iter(pages.next, []) for r in page])
    assert rest == keys[2:] or (rest is None and last != "b"), f"of {keys[2:]}, the iterator gave {rest} and no error"


@pytest.mark.parametrize("lapsed", [True, False], ids=["lapsed", "control"])
@bug(751)
def test_insert_sent_near_the_end_of_a_long_stall(up, lapsed):
    """The insert waits for about 0.1 s in a paused gateway. In the control that gateway still holds its lease."""
    moderator, seller = (k := up()).client(0), k.client(1)
    create(moderator)
    seller.insert("c", [row(5)])
    assert ids(moderator) == ids(seller) == [5], "set-up: the row was not listed"
    time.sleep(1)
    k.signal("gateway-2", signal.SIGSTOP)
    try:
        if lapsed:
            moderator.delete("c", ids=[9])
            time.sleep(1)
        insert = background(seller.insert, "c", [row(1)])
        time.sleep(0.08)
        moderator.delete("c", ids=[1])
        time.sleep(0.03)
    finally:
        k.signal("gateway-2", signal.SIGCONT)
    insert.result()
    assert ids(moderator) == [5], "an insert that stalled in its gateway undid a later, acknowledged delete"


@pytest.mark.parametrize("where", ["id in [7] and seller == 3", "id in [7]"], ids=["with_its_seller", "control"])
@bug(752)
def test_takedown_of_a_moved_key_with_a_further_condition(up, where):
    create(client := up(gateways=1).client())
    client.create_partition("c", "uk")
    client.insert("c", [row(7, seller=3)], partition_name="uk")
    client.upsert("c", [row(7, seller=3, price=35)])
    acknowledged = attempt(client.delete, "c", filter=where, partition_name="uk") is not None
    assert not (acknowledged and ids(client)), "the delete was acknowledged, and the row still shows"

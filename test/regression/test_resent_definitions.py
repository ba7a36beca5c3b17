"""A create or a load whose reply is lost, and which pymilvus resends after somebody else's drop or release."""
import time

import pytest
from pymilvus import Collection, connections

from conftest import attempt, bug, create, eventually, ids, row
from scenarios import bare_schema
from test_retries import Relay


def retry_id():
    now = int(time.time() * 1000)
    return {"client_request_id": f"tidewater-retry:{now:032x}:{now + 60_000}:{now}"}


def clients(k):
    """A relay, a client behind it, and one of the other gateway."""
    relay, operator = Relay(k.gateways[0]), k.client(1)
    create(operator)
    operator.insert("c", [row(1)])
    return relay, k.client(url="http://" + relay.address), operator


def once(applied, undo):
    def run():
        assert eventually(applied), "set-up: the first attempt did not apply"
        undo()
        time.sleep(0.5)  # so that the retry does not merely race it
    return run


@bug(228)
def test_resent_create_after_a_drop(up):
    relay, sender, operator = clients(up())
    make = lambda: sender.create_collection("d", schema=bare_schema(sender, 4), timeout=20)
    relay.lose_reply(make, once(lambda: operator.has_collection("d"), lambda: operator.drop_collection("d")))
    assert not operator.has_collection("d"), "a resent create undid a later drop"
    make()
    assert operator.has_collection("d")


@bug(228)
@pytest.mark.parametrize("before", ["loaded", "released"])
def test_resent_load_after_a_release(up, before):
    """If the collection was released before, the reply that is lost is a challenge."""
    relay, sender, operator = clients(up())
    if before == "released":
        operator.release_collection("c")

    def release():
        assert relay.lost.wait(20), "set-up: the gateway did not answer"
        time.sleep(1)
        operator.release_collection("c")

    relay.lose_reply(lambda: sender.load_collection("c", timeout=20), release, even_a_challenge=before == "released")
    assert not attempt(ids, operator), "a resent load undid a later release"
    sender.load_collection("c")
    assert ids(operator) == [1]


@bug(228, case="retry-id")
@bug(229, case="plain")
@pytest.mark.parametrize("how", ["plain", "retry-id"])
def test_resent_create_index_after_a_drop(up, how):
    relay, sender, operator = clients(up())
    operator.drop_index("c", "vector")
    index = operator.prepare_index_params()
    index.add_index("vector", metric_type="IP", index_type="AUTOINDEX")
    make = lambda: sender.create_index("c", index, timeout=20, **(retry_id() if how == "retry-id" else {}))
    relay.lose_reply(make, once(lambda: operator.list_indexes("c"), lambda: operator.drop_index("c", "vector")))
    assert not operator.list_indexes("c"), "a resent create_index undid a later drop_index"
    make()
    assert operator.list_indexes("c")


@bug(229)
def test_a_changed_index_needs_no_challenge(up):
    """`_async=True` sends a call once, and so cannot answer one."""
    _, _, operator = clients(k := up())
    operator.drop_index("c", "vector")
    connections.connect(uri=k.urls[0])
    # gRPC cancels a call whose future is discarded.
    Collection("c").create_index("vector", {"index_type": "FLAT", "metric_type": "IP"}, _async=True).result()
    assert eventually(lambda: operator.list_indexes("c")), "the new index was not created"

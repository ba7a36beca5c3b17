"""Calls that fail safely, but fail, or fail with the wrong reason."""
import pytest
from pymilvus import DataType, MilvusException

from conftest import attempt, bug, create, eventually, row
from scenarios import metric, one_sealed_row, rest
from test_idle_and_slow_finds import await_quiet, up_with_early_idling
from test_late_calls import Swallower


@bug(882)
def test_iterator_across_a_switch_says_why_it_fails(up):
    client = up(gateways=1).client()
    for name in "c", "d":
        create(client, name)
        client.insert(name, [row(key) for key in range(10)])
    client.create_alias("c", "live")
    pages = client.search_iterator("live", [row(0)["vector"]], batch_size=2, consistency_level="Strong")
    assert len(pages.next()) == 2, "set-up: the first page is short"
    client.alter_alias("d", "live")
    with pytest.raises(MilvusException) as failed:
        for _ in range(4):
            pages.next()
    assert "passed to another collection" in failed.value.message, f"nothing was dropped, but the iterator says: {failed.value.message}"


@bug(883)
@pytest.mark.parametrize("case", ["a replica is down", "control"])
def test_takedown_during_an_outage_of_the_store(up, case):
    k = up(gateways=1)
    _, (*running, follower) = one_sealed_row(k)
    for point in "blob/read", "blob/write":
        k.failpoint(k.nodes, point, "fail")
    if case != "control":
        k.kill(follower)
    eventually(lambda: not any(k.status(node).get("leader_of") for node in running), 15)  # A node counts as cut off after 8 s.
    reply = attempt(rest, k, 0, "entities/delete", collectionName="c", filter="id in [1]")
    assert reply and reply["code"] == 0, f"a majority of the replicas is up, but the takedown failed: {reply}"


@bug(884)
def test_resent_append_whose_first_attempt_applied(up):
    k = up(gateways=1)
    create(client := k.client())
    client.add_collection_field("c", "tags", DataType.ARRAY, element_type=DataType.INT32, max_capacity=10, nullable=True)
    client.insert("c", [row(1, tags=[1])])
    proxy = Swallower(k.gateways)
    seller = k.client(url="http://" + proxy.address)

    def lose_the_reply(forward):
        proxy.hold = None
        forward()

    proxy.hold = lose_the_reply
    reply = attempt(seller.upsert, "c", [{"id": 1, "tags": [2]}], partial_update=True, field_ops={"tags": "array_append"}, timeout=20)
    proxy.server.stop(0)
    tags = list(client.get("c", [1], ["tags"], consistency_level="Strong")[0]["tags"])
    assert tags == [1, 2], f"set-up: the append did not apply exactly once: {tags}"
    assert reply, "the append applied once, but its call failed"


@bug(885)
def test_bounded_query_to_an_idle_shard_whose_leader_has_died(up):
    k = up_with_early_idling(up)
    create(client := k.client())
    leader, *followers = k.replicas()
    await_quiet(k)
    elections = lambda: sum(metric(k, node, "tidewater_stream_elections_total") for node in followers)
    before = elections()
    k.kill(leader)
    assert client.query("c", "id >= 0", consistency_level="Bounded", timeout=20) == [], "set-up: the collection has rows"
    assert elections() == before, "the query waited for an election"

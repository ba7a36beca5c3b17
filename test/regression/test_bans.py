"""Bans and conditional writes, as pymilvus sees them."""
import pytest
from pymilvus import MilvusException

from conftest import create, eventually, ids, row
from scenarios import rest
from test_retries import Relay

PROPERTY = "tidewater.deletes_are_bans"


def failure(call, *args, **kwargs):
    with pytest.raises(MilvusException) as caught:
        call(*args, **kwargs)
    return caught.value.message


def test_a_delete_by_pymilvus_can_be_a_ban(up):
    create(client := (k := up()).client(), shards=2)
    client.insert("c", [row(key, seller=key % 4) for key in range(8)])
    client.alter_collection_properties("c", {PROPERTY: True})
    k.client(1).delete("c", ids=[0])
    client.delete("c", filter="seller == 1")
    said = failure(client.upsert, "c", [row(key) for key in range(12)])
    assert said.startswith("refused") and said.endswith("lifted: 0, 1, 5"), f"a batch with banned keys said {said}"
    assert ids(client) == [2, 3, 4, 6, 7], "a refused batch was applied in part"

    client.drop_collection_properties("c", [PROPERTY])
    client.delete("c", ids=[2])
    client.insert("c", [row(2)])
    assert "banned" in failure(client.insert, "c", [row(0)]), "a ban went with the property"

    client.create_collection("d", dimension=4, properties={PROPERTY: "true"})
    client.delete("d", ids=[1])
    assert "banned" in failure(client.insert, "d", [row(1)]), "a collection that was created with the property took a deleted key"


def test_a_resent_batch_that_applied_before_a_ban_is_not_called_refused(up):
    create(operator := (k := up()).client(1), shards=2)
    relay, said = Relay(k.gateways[0]), []
    sender = k.client(url="http://" + relay.address)
    sender.insert("c", [row(0)])

    def ban():
        assert eventually(lambda: ids(operator) == [0, 1, 2]), "set-up: the first attempt did not apply"
        assert rest(k, 1, "bans/create", collectionName="c", id=1, reason="counterfeit")["code"] == 0

    relay.lose_reply(lambda: said.append(failure(sender.insert, "c", [row(1), row(2)], timeout=20)), ban)
    assert ids(operator) == [0, 2], "a retry undid a ban"
    assert said[0].startswith("outcome unknown") and said[0].endswith("lifted: 1"), f"the retry was told {said}"


def test_compare_and_set_with_pymilvus(up):
    create(client := up().client())
    client.insert("c", [row(1, price=10)])
    snapshot = client.search("c", [row(1)["vector"]], limit=1, consistency_level="Strong").get_session_ts()
    condition = {"client_request_id": f"if_unchanged_since:{snapshot}"}
    client.upsert("c", [row(1, price=11)], **condition)
    assert "have changed" in failure(client.upsert, "c", [row(1, price=12)], **condition), "a stale upsert passed"
    assert "have changed" in failure(client.delete, "c", ids=[1], **condition), "a stale delete passed"
    assert client.get("c", [1], consistency_level="Strong")[0]["price"] == 11, "a write that failed its condition was applied"

"""Changes of definition that an SDK resends by itself."""
import time

from pymilvus import DataType

from conftest import eventually
from scenarios import bare_schema
from test_retries import Relay


def test_resent_change_of_a_field(up):
    """Bug 465. A change of max_length applies, and its reply is lost. The SDK's retry does not undo a later change."""
    k = up()
    admin, relay = k.client(1), Relay(k.gateways[0])
    admin.create_collection("c", schema=bare_schema(admin, 4).add_field("title", DataType.VARCHAR, max_length=9))
    caller = k.client(url="http://" + relay.address)

    def limit():
        return admin.describe_collection("c")["fields"][-1]["params"]["max_length"]

    def meanwhile():
        assert eventually(lambda: limit() == 20), "set-up: the first attempt did not apply"
        k.rest("collections/fields/alter_properties", {"collectionName": "c", "fieldName": "title", "fieldParams": {"max_length": 30}})
        time.sleep(0.5)

    relay.lose_reply(lambda: caller.alter_collection_field("c", "title", {"max_length": 20}), meanwhile)
    assert limit() == 30, "the resent change undid a later one"

"""A gateway stops for a moment, as on a busy host. Nothing is lost or resent, so no new call may fail."""
import signal
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from pymilvus.grpc_gen import milvus_pb2

from conftest import bug, create, ids, row
from scenarios import stub_of, upsert_request


@pytest.mark.parametrize("stalled", ["gateway-1", "gateway-2"], ids=["its-own", "the-other"])
@bug(2000)
def test_a_stall_in_mid_challenge_fails_no_new_call(up, stalled):
    """Each client lists a deleted key again through gateway 1. About half of them have gateway 2 as their home."""
    k = up()
    create(admin := k.client())
    admin.insert("c", [row(key) for key in range(10)])
    admin.delete("c", ids=list(range(10)))
    clients = [k.client() for _ in range(10)]
    with ThreadPoolExecutor(len(clients)) as pool:
        calls = [pool.submit(client.insert, "c", [row(key, edition=2)]) for key, client in enumerate(clients)]
        time.sleep(0.08)  # A challenge lasts for 120 ms or more.
        k.signal(stalled, signal.SIGSTOP)
        time.sleep(0.5)
        k.signal(stalled, signal.SIGCONT)
    failures = [call.exception() for call in calls if call.exception()]
    assert not failures and ids(admin) == list(range(10)), f"{len(failures)} of 10 new calls failed: {failures[:1]}"


def send_time():
    return [("client-request-unixmsec", str(int(time.time() * 1000)))]


def list_as_the_go_client_does(stub, key):
    retry_id = [("tidewater-retry-id", uuid.uuid4().hex), ("tidewater-retry-expiry", str(int(time.time() * 1000) + 30_000))]
    return stub.Upsert(upsert_request(key), metadata=send_time() + retry_id, timeout=20).status


@bug(2002)
@bug(2005, case="local")
@pytest.mark.parametrize("layout", ["remote", "local"])
def test_relisting_that_is_sent_after_a_gateways_stall(up, layout):
    """Gateway 2 stops while a key is deleted through gateway 1, and is asked to list it again 20 ms after it has gone on."""
    k = up(**{"read-replica": layout})
    create(client := k.client())
    stub, refusals = stub_of(k, 1), []
    stub.DescribeCollection(milvus_pb2.DescribeCollectionRequest(collection_name="c"), metadata=send_time(), timeout=20)  # This measures the clock.
    for key in range(4):
        assert list_as_the_go_client_does(stub, key).code == 0, "set-up: the first listing failed"
        time.sleep(0.3)
        k.signal("gateway-2", signal.SIGSTOP)
        try:
            time.sleep(0.01)
            k.rest("entities/delete", {"collectionName": "c", "filter": f"id in [{key}]"})
        finally:
            k.signal("gateway-2", signal.SIGCONT)
        time.sleep(0.02)
        if (status := list_as_the_go_client_does(stub, key)).code:
            refusals.append((key, status.reason))
    assert not refusals and ids(client) == list(range(4)), f"{len(refusals)} of 4 new listings failed: {refusals[:1]}"


@bug(2005)
def test_relisting_that_is_sent_after_its_takedown_and_waits_for_a_stall(up):
    """As above with an embedded gateway, but the call is sent before it goes on."""
    k = up(**{"read-replica": "local"})
    create(k.client())
    stub, refusals = stub_of(k, 1), []
    stub.DescribeCollection(milvus_pb2.DescribeCollectionRequest(collection_name="c"), metadata=send_time(), timeout=20)
    for key in range(4):
        assert list_as_the_go_client_does(stub, key).code == 0, "set-up: the first listing failed"
        time.sleep(0.3)
        k.signal("gateway-2", signal.SIGSTOP)
        with ThreadPoolExecutor(1) as pool:
            try:
                k.rest("entities/delete", {"collectionName": "c", "filter": f"id in [{key}]"})
                time.sleep(0.02)
                call = pool.submit(list_as_the_go_client_does, stub, key)
                time.sleep(0.05)
            finally:
                k.signal("gateway-2", signal.SIGCONT)
        if call.result().code:
            refusals.append(call.result().reason)
    assert not refusals, f"{len(refusals)} of 4 listings that followed their takedown failed: {refusals[0]}"

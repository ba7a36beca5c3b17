"""Finds of an independent test of early elections, seals from node to node, pacing and refusals."""
import collections
import contextlib
import json
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from pymilvus.grpc_gen import common_pb2, milvus_pb2

from conftest import attempt, bug, create, eventually, ids, row
from scenarios import rest_call, stub_of

OVERLOADED = 8
TAKEDOWNS = range(25)


def search_request(dimension, **params):
    group = common_pb2.PlaceholderGroup()
    group.placeholders.add(tag="$0", type=common_pb2.FloatVector, values=[np.full(dimension, 0.5, "f4").tobytes()])
    request = milvus_pb2.SearchRequest(collection_name="c", nq=1, placeholder_group=group.SerializeToString(), consistency_level=common_pb2.Bounded)
    for key, value in {"anns_field": "vector", "topk": "10", "params": json.dumps(params)}.items():
        request.search_params.add(key=key, value=value)
    return request


@contextlib.contextmanager
def searching(k, request, per_second):
    """Sends a search at a steady rate, whatever becomes of the earlier ones. Yields the number of replies with each code."""
    search, codes, done = stub_of(k).Search, collections.Counter(), threading.Event()
    burst = max(per_second // 20, 1)

    def count(call):
        if call.exception() is None:
            codes[call.result().status.code] += 1

    def send():
        while not done.wait(burst / per_second):
            for _ in range(burst):
                search.future(request, timeout=10).add_done_callback(count)

    sender = threading.Thread(target=send)
    sender.start()
    try:
        yield codes
    finally:
        done.set()
        sender.join()


def await_load(codes, overload):
    assert eventually(lambda: codes[OVERLOADED] >= 100 if overload else codes[0] >= 5, 90), f"set-up: the searches ended with the codes {dict(codes)}"


def take_down(k, where, **options):
    """The replies to a REST delete for each of TAKEDOWNS."""
    with ThreadPoolExecutor(5) as pool:
        return list(pool.map(lambda key: rest_call(k, "entities/delete", collectionName="c", filter=where.format(key), **options), TAKEDOWNS))


def assert_not_overloaded(replies):
    turned_away = [reply["message"] for reply in replies if "overloaded" in reply.get("message", "")]
    assert not turned_away, f"{len(turned_away)} of {len(replies)} takedowns failed because of the searches: {turned_away[0]}"


@bug(2120)
@pytest.mark.parametrize("overload", [True, False], ids=["overload", "control"])
def test_an_overload_of_searches_refuses_no_takedown_in_a_partition(up, overload):
    """The delay holds the query nodes to a few hundred searches a second, however fast the machine is."""
    k = up()
    create(client := k.client())
    client.create_partition("c", "p", timeout=30)
    client.insert("c", [row(key) for key in range(2000)], partition_name="p", timeout=30)
    client.flush("c", timeout=60)
    k.failpoint(["query-1", "query-2"], "link/to/" + k.nodes["gateway-1"]["addr"], "sleep 400ms")
    with searching(k, search_request(4), 1000 if overload else 20) as codes:
        await_load(codes, overload)
        replies = take_down(k, "id in [{}]", partitionName="p")
    assert_not_overloaded(replies)
    k.failpoint(["query-1", "query-2"], "link/to/" + k.nodes["gateway-1"]["addr"], "")
    assert eventually(lambda: ids(client, among=TAKEDOWNS) == []), f"some rows are still there: {replies}"


@bug(2121)
@pytest.mark.parametrize("overload", [True, False], ids=["overload", "control"])
def test_an_overload_of_exact_searches_refuses_no_delete_by_filter(up, overload):
    """The one query node can answer a few hundred of these searches a second at most."""
    k = up(query=1)
    create(client := k.client(), dimension=256)
    k.load("c", np.random.default_rng(1).random((60_000, 256)), seller=np.arange(60_000))
    with searching(k, search_request(256, recall=1), 1000 if overload else 2) as codes:
        await_load(codes, overload)
        replies = take_down(k, "seller == {}")
    assert_not_overloaded(replies)
    assert eventually(lambda: ids(client, among=TAKEDOWNS) == []), f"some rows are still there: {replies}"


@contextlib.contextmanager
def listing(client, vectors):
    """Inserts the same few rows every 25 ms or so. Yields a list of the calls that have succeeded."""
    rows, calls, done = [{"id": -key, "vector": vector} for key, vector in enumerate(vectors, 1)], [], threading.Event()

    def send():
        while not done.wait(0.025):
            if result := attempt(client.upsert, "c", rows, timeout=5):
                calls.append(result)

    sender = threading.Thread(target=send)
    sender.start()
    try:
        yield calls
    finally:
        done.set()
        sender.join()


@bug(2122)
@pytest.mark.parametrize("rows", [6, 1], ids=["trickle", "control"])
def test_a_trickle_of_writes_does_not_hold_back_a_returning_replica(up, rows):
    """The replica has missed 75 MB, which stay in the log because the index node is down. The trickle is about 0.6 MB a second,
    and the control's is too small for the log to count as loaded. Without the bug, the replica is ready in a second or two."""
    k = up(gateways=1)
    create(client := k.client(), dimension=768)
    vectors, absent = np.random.default_rng(1).random((1000, 768), "f4"), k.replicas()[1]
    k.kill("index-1")
    k.kill(absent)
    for first in range(0, 25_000, 1000):
        batch = [{"id": key, "vector": vector} for key, vector in enumerate(vectors, first)]
        assert eventually(lambda batch=batch: client.upsert("c", batch, timeout=30), 60), "set-up: the load failed"
    with listing(k.client(), vectors[:rows]) as calls:
        assert eventually(lambda: len(calls) >= 80, 60), "set-up: the trickle did not begin"
        k.start(absent)
        assert eventually(lambda: k.status(absent)["ready"], 25), "25 s after its restart, the stream node has not caught up on 75 MB"

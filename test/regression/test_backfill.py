"""What a backfill does to the searches beside it."""
import gc, threading, time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from pymilvus.grpc_gen import common_pb2, milvus_pb2, schema_pb2

from conftest import attempt, bug, create
from scenarios import stub_of

pytestmark = pytest.mark.cores(3)

DIM, LOADED, RATE, SECONDS = 128, 100_000, 200, 25
BEFORE = 5 * RATE  # the searches that are sent before the backfill begins


def insert_request(first, vectors):
    request = milvus_pb2.InsertRequest(collection_name="c", num_rows=len(vectors))
    request.fields_data.add(field_name="id", type=schema_pb2.Int64).scalars.long_data.data.extend(range(first, first + len(vectors)))
    column = request.fields_data.add(field_name="vector", type=schema_pb2.FloatVector).vectors
    column.dim = DIM
    column.float_vector.data.extend(vectors.ravel().tolist())
    return request


def search_request(vector):
    group = common_pb2.PlaceholderGroup(placeholders=[common_pb2.PlaceholderValue(tag="$0", type=common_pb2.FloatVector, values=[vector.tobytes()])])
    return milvus_pb2.SearchRequest(collection_name="c", consistency_level=common_pb2.Strong, placeholder_group=group.SerializeToString(), nq=1,
                                    search_params=[common_pb2.KeyValuePair(key="topk", value="10")])


@pytest.fixture
def no_client_pauses():
    """Turns off Python's garbage collector, whose pauses of over 100 ms would count against the cluster."""
    gc.disable()
    yield
    gc.enable()


@bug(176)
@pytest.mark.cores(2)
def test_searches_beside_a_backfill(up, no_client_pauses):
    """A cluster on two cores serves 200 strong searches a second, while a client inserts 2,000 rows at a time as fast as the gateway allows.
    The searches keep a p99 of 80 ms."""
    k, random = up(meta=3, query=3, index=2), np.random.default_rng(1)
    create(k.client(), dimension=DIM, shards=2)
    basis = random.standard_normal((24, DIM), "f4")
    draw = lambda n: random.standard_normal((n, 24), "f4") @ basis
    stub, done, times = stub_of(k), threading.Event(), np.full(RATE * SECONDS, 8.0)
    for first in range(0, LOADED, 5000):
        assert stub.Insert(insert_request(first, draw(5000)), timeout=30).status.code == 0, "set-up: the rows could not be loaded"
    batches = [insert_request(first, draw(2000)) for first in range(LOADED, 3 * LOADED, 2000)]
    searches = [search_request(vector) for vector in draw(RATE * SECONDS)]
    k.client().flush("c", timeout=60)
    time.sleep(8)  # for the load's own compactions

    def backfill():
        while batches and not done.is_set():
            attempt(stub.Insert, batches.pop(), timeout=8)

    def note(call, n, due):
        if not call.exception() and call.result().status.code == 0:
            times[n] = time.monotonic() - due
    with ThreadPoolExecutor() as pool:
        began, calls = time.monotonic(), []
        for n, search in enumerate(searches):
            if n == BEFORE:
                pool.submit(backfill)
            time.sleep(max(0, (due := began + n / RATE) - time.monotonic()))
            calls.append(stub.Search.future(search, timeout=8))
            calls[-1].add_done_callback(lambda call, n=n, due=due: note(call, n, due))
        done.set()
    for call in calls:
        call.exception()
    before, during = np.percentile(times[:BEFORE], 99), np.percentile(times[BEFORE:], 99)
    print(figures := f"searches had a p99 of {before:.3f} s before the backfill, and {during:.3f} s during it")
    assert during <= 0.08, figures

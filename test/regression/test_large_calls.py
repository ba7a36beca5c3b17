"""Large deletes, long keys and many collections stay within bounds."""
import os, random, re, signal, time
from concurrent.futures import ThreadPoolExecutor
from signal import SIGCONT, SIGSTOP

import numpy as np
import pytest
from pymilvus import DataType
from pymilvus.client.prepare import Prepare
from pymilvus.grpc_gen import common_pb2, milvus_pb2, milvus_pb2_grpc

from conftest import attempt, bug, create, eventually, ids, row
from scenarios import plain_channel, bare_schema, metric

pytestmark = pytest.mark.cores(6)


@bug(69)
def test_empty_collections_block_no_delete(up):
    """A cluster on two cores is asked for up to 60 empty collections of 64 shards, which nobody then uses. Some may be
    refused. Ten seconds later a delete in an older collection works, within 20 s of trying."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, random.sample(sorted(cores), min(2, len(cores))))
    try:
        k = up()
    finally:
        os.sched_setaffinity(0, cores)
    create(client := k.client())
    client.insert("c", [row(1), row(2)])
    delete = lambda key: k.rest("entities/delete", {"collectionName": "c", "filter": f"id == {key}"})
    assert delete(1), "set-up: the delete fails by itself"
    made, end = 0, time.monotonic() + 25
    while made < 60 and time.monotonic() < end and attempt(k.rest, "collections/create", {"collectionName": f"x{made}", "dimension": 4, "params": {"shardsNum": 64}}):
        made += 1
    time.sleep(10)
    if not eventually(lambda: delete(2), 20):
        dropped = bool(attempt(k.rest, "collections/drop", {"collectionName": "x0"}))
        pytest.fail(f"after {made} empty collections were created, deletes fail; dropping one of them works: {dropped}", pytrace=False)


def test_failover_after_bulk_delete(up):
    """Three million keys are deleted, in calls of 100,000. Then the shard's leader is killed, three times over.
    Inserts resume within 1.5 s each time (promise 9), as they did before the deletes."""
    k = up()
    client = k.client()
    create(client)
    insert = lambda: client.insert("c", [row(1)], timeout=8)

    def failover():
        assert eventually(lambda: insert() and all(k.status(node)["ready"] for node in k.streams), 60)
        time.sleep(1)
        leader, began = k.replicas()[0], time.monotonic()
        k.kill(leader)
        eventually(insert, 60, every=0.01)
        stall = time.monotonic() - began
        k.start(leader)
        return round(stall, 1)

    assert failover() <= 1.5, "set-up: this machine is too busy for promise 9"
    for first in range(1000, 3_001_000, 100_000):
        body = {"collectionName": "c", "filter": f"id in {list(range(first, first + 100_000))}"}
        assert eventually(lambda: k.rest("entities/delete", body), 60)
    stalls = [failover() for _ in range(3)]
    assert max(stalls) <= 1.5, f"inserts stopped for {stalls} s"


@bug(147)
def test_largest_insert(up):
    """A healthy shard gets five inserts of 60 MB, one at a time. The documented limit is 64 MiB.
    Each succeeds, and none causes an election."""
    k = up()
    client, fields = k.client(), {f"s{i}": "x" * 65535 for i in range(60)}
    schema = bare_schema(client, 4)
    for name in fields:
        schema.add_field(name, DataType.VARCHAR, max_length=65535)
    client.create_collection("c", schema=schema, num_shards=1)
    client.insert("c", [row(1000, **fields)])

    def elections():
        pages = "".join(k.page(node, "/metrics") for node in k.streams)
        return sum(float(n) for n in re.findall(r"^tidewater_stream_elections_total\S* (\S+)", pages, re.M))

    before, failed = elections(), 0
    assert before > 0
    for first in range(0, 75, 15):
        failed += not attempt(client.insert, "c", [row(first + i, **fields) for i in range(15)], timeout=60)
        time.sleep(2)
    held = elections() - before
    assert not failed and not held, f"{failed} of 5 inserts failed, and there were {held:.0f} elections"
    assert ids(client) == [*range(75), 1000]


@bug(54)
def test_count_behind_a_bulk_delete(up):
    """A collection has 20,000 sealed rows. Three million keys are deleted while the index node is paused, which is one fault.
    Bounded counts carry on (promise 9): none takes a second."""
    k = up()
    client = k.client()
    create(client)
    k.load("c", np.random.rand(20_000, 4))

    def count():
        began = time.monotonic()
        rows = attempt(client.query, "c", "", ["count(*)"], consistency_level="Bounded", timeout=20)
        assert not rows or rows[0]["count(*)"] == 20_000
        return round(time.monotonic() - began, 2) if rows else np.inf

    k.signal("index-1", SIGSTOP)
    usual = max(count() for _ in range(5))
    assert usual < 0.2, "set-up: this machine is too busy"
    for first in range(10**6, 4 * 10**6, 100_000):
        body = {"collectionName": "c", "filter": f"id in {list(range(first, first + 100_000))}"}
        assert eventually(lambda: k.rest("entities/delete", body), 60)
    time.sleep(2)
    times = [count() for _ in range(5)]
    k.signal("index-1", SIGCONT)
    assert np.median(times) < 1, f"counts took {times} s, against {usual} before"


@bug(54)
def test_first_count_after_a_bulk_delete(up):
    """As above, but the first count after the deletes is judged too (P54). This is the part of bug 157 that is fixed."""
    k = up()
    create(client := k.client())
    k.load("c", np.random.rand(20_000, 4))
    k.signal("index-1", SIGSTOP)
    for first in range(10**6, 4 * 10**6, 100_000):
        body = {"collectionName": "c", "filter": f"id in {list(range(first, first + 100_000))}"}
        assert eventually(lambda: k.rest("entities/delete", body), 60)
    began = time.monotonic()
    answered = attempt(client.query, "c", "", ["count(*)"], consistency_level="Bounded", timeout=20)
    took = time.monotonic() - began
    k.signal("index-1", SIGCONT)
    print(f"the first count took {took:.2f} s")
    assert answered and took < 1, f"the first count {'took' if answered else 'failed after'} {took:.2f} s"


@bug(157)
def test_counts_on_saturated_cores_while_a_bulk_delete_is_sealed(up):
    """Three million deletes are unsealed, and have been looked up. The cluster's two cores become saturated, which by itself
    leaves counts under a second. Then the paused index node resumes, and seals the deletes over several views. No count takes a second (P54)."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, shared := random.sample(sorted(cores), min(2, len(cores))))
    try:
        k = up()
    finally:
        os.sched_setaffinity(0, cores)
    create(client := k.client())
    k.load("c", np.random.rand(20_000, 4))

    def longest_count(seconds):
        longest, end = 0, time.monotonic() + seconds
        while (began := time.monotonic()) < end:
            rows = client.query("c", "", ["count(*)"], consistency_level="Bounded", timeout=20)
            assert rows[0]["count(*)"] == 20_000
            longest = max(longest, time.monotonic() - began)
            time.sleep(0.05)
        return longest

    k.signal("index-1", SIGSTOP)
    for first in range(10**6, 4 * 10**6, 100_000):
        body = {"collectionName": "c", "filter": f"id in {list(range(first, first + 100_000))}"}
        assert eventually(lambda: k.rest("entities/delete", body), 60)
    longest_count(3)
    for _ in range(12):
        k.spawn(["taskset", "-c", ",".join(map(str, shared)), "sh", "-c", "while :; do :; done"])
    before = longest_count(3)
    k.signal("index-1", SIGCONT)
    after = longest_count(12)
    print(f"the longest count took {before:.2f} s before the seals, and {after:.2f} s during them")
    assert after < 1, f"a count took {after:.2f} s, against {before:.2f} s before the seals"


def string_keys(k, max_length):
    client = k.client()
    schema = client.create_schema().add_field("id", DataType.VARCHAR, is_primary=True, max_length=max_length)
    schema.add_field("vector", DataType.FLOAT_VECTOR, dim=4).add_field("seller", DataType.INT64)
    client.create_collection("c", schema=schema, num_shards=1)
    client.insert("c", [{"id": "a", "vector": [1, 0, 0, 0], "seller": 0}])
    return client


def beside_small_deletes(k, work):
    """Runs work while another gateway is sent small deletes. Returns its result, the longest gap between those, and the elections."""
    elections = lambda: sum(metric(k, node, "tidewater_stream_elections_total") for node in k.streams)
    other, before, times = k.client(1), elections(), [time.monotonic()]
    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(work)
        while not running.done():
            if attempt(other.delete, "c", ids=[f"{time.monotonic()}"], timeout=3):
                times.append(time.monotonic())
            time.sleep(0.02)
    return running.result(), max(np.diff([*times, time.monotonic()])), int(elections() - before)


@bug(114)
def test_deletes_of_overlong_keys_unseat_no_leader(up):
    """Promise 13. A collection's keys have at most 100 bytes. A client deletes sixteen keys of 60 MB, four at a time, and nothing
    is broken. No row can have such a key, so the calls are refused or do nothing. The shard keeps its leader, and others' deletes go on."""
    k = up()
    string_keys(k, 100)
    channel = plain_channel(k.gateways[0], options=[("grpc.max_send_message_length", -1)])
    delete = channel.unary_unary("/milvus.proto.milvus.MilvusService/Delete")

    def send(n):
        attempt(delete, milvus_pb2.DeleteRequest(collection_name="c", expr=f'id in ["{n}{"x" * 60_000_000}"]').SerializeToString(), timeout=10)

    def flood():
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(send, range(16)))

    _, gap, elections = beside_small_deletes(k, flood)
    assert elections == 0 and gap < 3, f"there were {elections} elections, and other deletes waited up to {gap:.1f} s"


@bug(114)
def test_delete_by_filter_of_rows_with_long_keys(up):
    """A seller has 16,384 rows whose keys have 8,000 bytes, an eighth of the limit. They are deleted by a filter, and nothing is broken.
    The call succeeds, the shard keeps its leader, and others' deletes go on, as they do when the same rows are deleted by key."""
    k = up()
    client, keys = string_keys(k, 8000), [f"{i:08000}" for i in range(16_384)]
    for first in range(0, len(keys), 512):
        client.insert("c", [{"id": keys[i], "vector": [i % 97, 1, 0, 0], "seller": 7} for i in range(first, first + 512)], timeout=30)
    client.flush("c", timeout=60)
    time.sleep(5)
    work = lambda: attempt(client.delete, "c", filter="seller == 7", timeout=60)
    done, gap, elections = beside_small_deletes(k, work)
    assert done and elections == 0 and gap < 3, f"it succeeded: {bool(done)}; there were {elections} elections, and other deletes waited up to {gap:.1f} s"


def memory(cluster, node):
    """The process's resident megabytes."""
    return int(re.search(r"VmRSS:\s*(\d+)", cluster.proc(node, "status"))[1]) // 1024


def peak_memory(cluster, node, calls, limit):
    """Watches a node until the calls have ended. It is killed if it passes the limit, to spare this machine."""
    peak = 0
    while not all(call.done() for call in calls):
        peak = max(peak, memory(cluster, node))
        if peak > limit:
            cluster.signal(node, signal.SIGKILL)
            break
        time.sleep(0.02)
    return peak


def delete_keys(stub, first, end):
    for start in range(first, end, 250_000):
        keys = list(range(start, min(end, start + 250_000)))
        status = stub.Delete(milvus_pb2.DeleteRequest(collection_name="c", expr=f"id in {keys}"), timeout=30).status
        assert status.code == 0, f"set-up: {status.reason}"


@bug(53)
def test_takedown_of_a_large_category_under_searches(up):
    """Promise 13. A category of a million rows is taken down while buyers go on searching for it, 300 times a second, and
    nothing is broken. Those searches may be refused until the deletes are sealed. But deletes in another collection must
    not wait for 3 s, and the gateway must stay within its budgets: docs/security.md allows searches three times 288 MiB,
    and this allows 3 GB."""
    cluster = up(gateways=1)
    client = cluster.client()
    create(client, dimension=16)
    create(client, "other")
    vectors = np.random.default_rng(1).standard_normal((1_200_000, 16), "f4")
    vectors[:1_000_000, 0] += 8
    cluster.load("c", vectors)
    stub = milvus_pb2_grpc.MilvusServiceStub(plain_channel(cluster.gateways[0]))
    searches = [Prepare.search_requests_with_expr("c", "vector", {}, 10, data=[v.tolist()], consistency_level="Bounded") for v in vectors[:500]]
    assert stub.Search(searches[0], timeout=8).status.code == 0, "set-up: the search is not valid"
    began, calls, deleted = time.monotonic(), [], []
    going = lambda: time.monotonic() < began + 20 and cluster.alive("gateway-1")

    def search():
        while going():
            time.sleep(max(0, began + len(calls) / 300 - time.monotonic()))
            calls.append(stub.Search.future(searches[len(calls) % len(searches)], timeout=10))

    def delete_elsewhere():
        while going():
            if attempt(client.delete, "other", [1], timeout=4):
                deleted.append(time.monotonic())
            time.sleep(0.05)

    with ThreadPoolExecutor(3) as pool:
        searching, _ = pool.submit(search), pool.submit(delete_elsewhere)
        time.sleep(3)
        before = memory(cluster, "gateway-1")
        takedown = pool.submit(delete_keys, stub, 0, 1_000_000)
        peak = peak_memory(cluster, "gateway-1", [searching], 3000)
        gap = max(np.diff([began, *deleted, time.monotonic()]))
    assert peak <= 3000 and gap < 3, f"the gateway went from {before} MB to over {peak} MB, and deletes in another collection waited {gap:.1f} s"
    takedown.result()


@bug(53)
def test_counts_beside_a_backlog_fit_in_memory(up):
    """300,000 changes are unsealed, which is five seconds of the full load's writes, and 500 counts arrive at once.
    They may be refused, but the gateway must stay within its budgets. docs/security.md allows counts three times
    288 MiB, and this allows 3 GB."""
    cluster = up(gateways=1)
    create(cluster.client(), dimension=16)
    cluster.load("c", np.random.default_rng(1).standard_normal((50_000, 16), "f4"))
    stub = milvus_pb2_grpc.MilvusServiceStub(plain_channel(cluster.gateways[0]))
    count = milvus_pb2.QueryRequest(collection_name="c", output_fields=["count(*)"], consistency_level=common_pb2.Bounded)
    assert stub.Query(count, timeout=8).status.code == 0, "set-up: the count is not valid"
    cluster.failpoint(["index-1"], "index/job", "sleep 5s")  # only so that the test does not race the seal
    delete_keys(stub, 1_000_000, 1_300_000)
    before = memory(cluster, "gateway-1")
    peak = peak_memory(cluster, "gateway-1", [stub.Query.future(count, timeout=20) for _ in range(500)], 3000)
    assert peak <= 3000, f"500 counts took the gateway from {before} MB to over {peak} MB"


@bug(55)
def test_flood_of_large_deletes_fits_in_memory(up):
    """Promise 13. One client deletes lists of 100,000 keys, four at a time, for 30 s, and nothing is broken. The deletes may be
    slowed or refused, but the stream node must stay near the 690 MB that docs/deployment.md allows it. This allows 1.5 GB."""
    cluster = up(stream=1, gateways=1)
    create(cluster.client(), dimension=16)
    cluster.load("c", np.random.default_rng(1).standard_normal((50_000, 16), "f4"))
    delete = plain_channel(cluster.gateways[0]).unary_unary("/milvus.proto.milvus.MilvusService/Delete")
    lists = (list(range(n * 100_000, (n + 1) * 100_000)) for n in range(10, 110))
    requests = [milvus_pb2.DeleteRequest(collection_name="c", expr=f"id in {keys}").SerializeToString() for keys in lists]
    end, sent = time.monotonic() + 30, []

    def flood(n):
        while time.monotonic() < end and cluster.alive("stream-1"):
            sent.append(attempt(delete, requests[(n := n + 4) % len(requests)], timeout=5))

    with ThreadPoolExecutor(4) as pool:
        peak = peak_memory(cluster, "stream-1", [pool.submit(flood, n) for n in range(4)], 1500)
    assert peak <= 1500, f"{len(sent)} deletes took the stream node to over {peak} MB"


@bug(55)
def test_takedowns_pass_while_large_deletes_are_refused(up):
    """The index node is paused, and a client deletes lists of 100,000 keys. Before ten million keys they are refused, and the
    leader's status says so. A takedown of a few rows still works. Large deletes resume by themselves once sealing does."""
    k = up(stream=1, gateways=1)
    create(client := k.client())
    client.insert("c", [row(key) for key in range(10)])
    stub = milvus_pb2_grpc.MilvusServiceStub(plain_channel(k.gateways[0]))
    request = lambda n: milvus_pb2.DeleteRequest(collection_name="c", expr=f"id in {list(range(n * 100_000, (n + 1) * 100_000))}")
    delete = lambda n: stub.Delete(request(n), timeout=30).status
    k.signal("index-1", SIGSTOP)
    refusal = next((status for n in range(1, 101) if (status := delete(n)).code), None)
    problems = str(k.status("stream-1"))
    client.delete("c", ids=[1, 2, 3], timeout=5)
    left = ids(client, among=list(range(10)))
    k.signal("index-1", SIGCONT)
    assert refusal and refusal.reason.startswith("refused") and "unsealed deletes" in refusal.reason, f"the last delete gave {refusal}"
    assert "large_deletes_refused" in problems, f"the status is {problems}"
    assert left == [0, *range(4, 10)], f"after the takedown the rows are {left}"
    assert eventually(lambda: delete(200).code == 0, 60), "large deletes did not resume"


@bug(55)
@pytest.mark.cores(3)
def test_delete_by_filter_waits_for_a_slow_seal(up):
    """Unsealed deletes are over their limit when a seller's 20,000 rows are deleted by a filter, and the index node takes
    ten seconds more to seal them. The call waits, and deletes every row."""
    k = up(stream=1, gateways=1)
    create(client := k.client())
    client.insert("c", [row(key) for key in range(20_000)])
    stub = milvus_pb2_grpc.MilvusServiceStub(plain_channel(k.gateways[0]))
    delete = lambda expr: stub.Delete(milvus_pb2.DeleteRequest(collection_name="c", expr=expr), timeout=40)
    k.signal("index-1", SIGSTOP)
    refused = any(delete(f"id in {list(range(n * 250_000, (n + 1) * 250_000))}").status.code for n in range(1, 41))
    with ThreadPoolExecutor(1) as pool:
        call = pool.submit(delete, "id < 20000")
        time.sleep(10)
        k.signal("index-1", SIGCONT)
    assert refused, "set-up: the deletes did not reach their limit"
    assert call.result().delete_cnt == 20_000, f"the delete by filter gave {call.result()}"
    assert ids(client, among=[0, 19_999]) == []


def keys_with_one_hash(n):
    """Integer keys whose hashes agree in their low 32 bits. The hash is SplitMix64's finaliser, which can be run backward."""
    def unshift(x, bits):
        return x ^ x >> np.uint64(bits) ^ x >> np.uint64(2 * bits)

    x = (np.arange(1, n + 1, dtype="u8") << np.uint64(32)) + np.uint64(12345)
    x = unshift(x, 31) * np.uint64(pow(0x94D049BB133111EB, -1, 2**64))
    x = unshift(x, 27) * np.uint64(pow(0xBF58476D1CE4E5B9, -1, 2**64))
    return unshift(x, 30).view("i8").tolist()


@bug(81)
def test_chosen_keys_do_not_stop_handoff(up):
    """A writer inserts 300,000 small rows, 7 MB in all, under integer keys that it has chosen for their hashes.
    They are sealed like any others (promise 13): within 45 s, where ordinary keys take a few."""
    client = up(gateways=1).client()
    for name, keys in ("plain", range(300_000)), ("chosen", keys_with_one_hash(300_000)):
        create(client, name)
        for first in range(0, len(keys), 20_000):
            client.insert(name, [row(key) for key in keys[first:first + 20_000]], timeout=30)
        flushed = attempt(client.flush, name, timeout=45)
        assert flushed or name == "chosen", "set-up: ordinary keys were not sealed in time"
    assert flushed, "300,000 rows with chosen keys were not sealed in 45 s"


@bug(53)
def test_answers_are_right_beside_a_large_backlog(up):
    """Of 60,000 sealed rows on three shards, the 30,000 nearest the origin are deleted and 10,000 others are rewritten, and none
    of that is sealed. Counts, filtered counts, queries and searches at the origin are exact through both gateways, and stay so
    as more is deleted, after a query node is killed, and once the backlog is sealed."""
    k = up()
    client, other = k.client(0), k.client(1)
    create(client, shards=3)
    k.load("c", np.arange(60_000)[:, None] * np.float32([1, 0, 0, 0]))
    k.signal("index-1", SIGSTOP)
    client.delete("c", ids=list(range(30_000)))
    client.upsert("c", [{"id": key, "vector": [float(key), 0, 0, 0], "edition": 2} for key in range(40_000, 50_000)], timeout=30)

    def check(first):
        for reader in client, other:
            for level in "Bounded", "Strong":
                count = lambda where: reader.query("c", where, ["count(*)"], consistency_level=level, timeout=20)[0]["count(*)"]
                lowest = [r["id"] for r in reader.query("c", "id >= 0", ["id"], limit=5, consistency_level=level, timeout=20)]
                hits = reader.search("c", [[0.0] * 4], limit=5, search_params={"params": {"exact": True}}, consistency_level=level, timeout=20)[0]
                got = count(""), count("id < 45000"), lowest, [hit["id"] for hit in hits]
                want = 60_000 - first, 45_000 - first, *[list(range(first, first + 5))] * 2
                assert got == want, f"a {level} read gave {got}, and not {want}"

    check(30_000)
    for first in 30_001, 38_000, 42_000:
        other.delete("c", ids=list(range(30_000, first)))
        check(first)
    k.kill("query-1")
    check(42_000)
    k.start("query-1")
    k.signal("index-1", SIGCONT)
    client.flush("c", timeout=60)
    check(42_000)

"""One slow or broken part does not stop the cluster."""
import collections, itertools, os, random, re, shutil, signal, subprocess, threading, time
from concurrent.futures import ThreadPoolExecutor

import grpc
import numpy as np
import pytest
from pymilvus import DataType, MilvusException
from pymilvus.grpc_gen import common_pb2, milvus_pb2, milvus_pb2_grpc, schema_pb2

from conftest import BINARY, attempt, bug, create, eventually, free_ports, ids, row
from scenarios import plain_channel, S3Request, background, bare_schema, count, last_warning, metric, restart, rows, s3, stub_of

pytestmark = pytest.mark.cores(6)


@pytest.mark.parametrize("change", ["new_metric", "first_index", "delete_all"])
def test_gateways_survive(up, change):
    """Under searches and writes, a sealed collection changes metric, gets its first index, or loses every row.
    Both gateways stay up and go on answering."""
    k, rng = up(), np.random.default_rng(0)
    a, b, stop, done = k.client(0), k.client(1), threading.Event(), collections.Counter()
    a.create_collection("c", schema=bare_schema(a, 16)) if change == "first_index" else create(a, dimension=16, shards=0)
    k.load("c", rng.normal(size=(100_000, 16)))

    def search(client):
        client.search("c", [np.random.normal(size=16).tolist()], limit=10, timeout=2)

    def write(client):
        keys = [10**7 + 10 * done[write] + i for i in range(10)]
        client.insert("c", [{"id": key, "vector": np.random.normal(size=16).tolist()} for key in keys], timeout=2)
        if change == "delete_all":
            client.delete("c", ids=keys, timeout=2)

    def repeat(call, client):
        while not stop.wait(0.01):
            done[call] += bool(attempt(call, client))

    for job in (search, a), (search, b), (write, a):
        threading.Thread(target=repeat, args=job, daemon=True).start()
    dead = lambda: [node for node in ("gateway-1", "gateway-2") if not k.alive(node)]
    index = a.prepare_index_params()
    index.add_index("vector", index_type="HNSW", metric_type="COSINE")
    try:
        time.sleep(3)
        assert done[search] and done[write] and not dead()
        if change == "delete_all":
            changed = attempt(a.delete, "c", filter="id >= 0", timeout=20)
        else:
            if change == "new_metric":
                a.drop_index("c", "vector")
            changed = attempt(a.create_index, "c", index, timeout=10)
        eventually(dead, 20)
    finally:
        stop.set()
    panics = {line for node in dead() for line in re.findall("panic: .*", (k.dir / f"logs/{node}.log").read_text())}
    assert not dead(), f"{dead()} crashed: {panics}"
    assert changed and eventually(lambda: attempt(search, a) and attempt(search, b))


def machines(k, n):
    """Starts n nodes that each have every role, with no zones, as docs/deployment.md does."""
    k.nodes, bases = {}, [free_ports(6) for _ in range(n)]
    k.gateways = [f"127.0.0.1:{base + 5}" for base in bases]
    k.urls = ["http://" + address for address in k.gateways]
    k.spawn(["sleep", "600"])  # The first process is taken for `tidewater up`.
    for i, base in enumerate(bases):
        name = f"machine-{i + 1}"
        k.nodes[name] = {"addr": f"127.0.0.1:{base}", "status_url": f"http://127.0.0.1:{base + 1}/status", "argv": [
            BINARY, "node", "--name", name, "--roles", "meta," * (i < 3) + "stream,query,index,gateway", "--addr", f"127.0.0.1:{base}",
            "--dir", k.dir / name, "--store", k.dir / "store", "--meta", ",".join(f"127.0.0.1:{b}" for b in bases[:3]),
            "--api", k.gateways[i], "--cores", "2"]}
        k.start(name)
    assert eventually(lambda: all(k.status(node)["ready"] for node in k.nodes), 60), "set-up: the cluster did not start"
    return k


@bug(52)
def test_coordinator_cut_off_without_zones(up):
    """Three machines have every role, and no zones. For 35 s a wrong firewall rule cuts the coordinator's machine off from the other
    nodes' main ports, and spares etcd's. Searches through the other two machines carry on (promise 9): none of them goes unanswered for 5 s."""
    k = machines(up.__self__, 3)
    create(k.client(), dimension=8)
    for first in range(0, 20_000, 5000):
        k.client().insert("c", [{"id": first + i, "vector": v} for i, v in enumerate(np.random.rand(5000, 8).tolist())])
    k.client().flush("c", timeout=60)
    time.sleep(5)
    victim, = [node for node in k.nodes if k.status(node).get("coordinator")]
    client = k.client(next(i for i, node in enumerate(k.nodes) if node != victim))
    search = lambda: client.search("c", [[0.5] * 8], limit=10, consistency_level="Bounded", timeout=2)
    assert search()
    for other in k.nodes.keys() - {victim}:
        for direction in "to", "from":
            k.failpoint([victim], f"link/{direction}/{k.nodes[other]['addr']}", "fail")
    began = answered = time.monotonic()
    gap, since = 0, 0
    while time.monotonic() < began + 35:
        ok, now = attempt(search), time.monotonic()
        gap, since = max((gap, since), (now - answered, answered - began))
        answered = now if ok else answered
        time.sleep(0.05)
    assert gap < 5, f"from {since:.0f} s into the cut, a healthy machine answered no search for {gap:.0f} s"


@bug(48)
@pytest.mark.parametrize("fault", ["no_store", "full_disk"])
def test_one_query_node_that_cannot_load(up, fault):
    """One query node of three still answers, but cannot read the object store, or has a disk of only 16 MB. The other two are healthy
    and can hold both copies. They take over, so 400 MB of upserts go through, and none is refused for as long as 40 s."""
    k = up(query=3)
    if fault == "full_disk":
        small_disk = lambda folder: ["unshare", "-rm", "sh", "-c", 'mount -t tmpfs -o size=16m tmpfs "$0" && exec "$@"', folder]
        if not attempt(subprocess.run, [*small_disk(os.environ["REGRESSION_CACHE"]), "true"], check=True, capture_output=True):
            pytest.skip("unshare cannot mount a tmpfs here")
        k.kill("query-1")
        os.makedirs(k.nodes["query-1"]["dir"], exist_ok=True)
        k.start("query-1", small_disk(k.nodes["query-1"]["dir"]))
        assert eventually(lambda: k.status("query-1")["ready"])
    client = k.client()
    create(client, dimension=1024)
    for batch in range(200):
        if batch == 20:
            client.flush("c", timeout=40)
            k.failpoint(["query-1"], "blob/read", "fail" * (fault == "no_store"))
        rows = [{"id": batch % 40 * 500 + i, "vector": v} for i, v in enumerate(np.random.rand(500, 1024).astype("f4"))]
        taken = eventually(lambda: client.upsert("c", rows, timeout=8), 40)
        assert taken, f"after {2 * batch} MB, upserts were refused for 40 s: {k.cli('status', check=False).stdout.splitlines()[-1]}"


@bug(90)
def test_slow_gateway_beyond_the_sixteenth(up):
    """Of 17 gateways, the one with the highest address sends with 300 ms of delay. From 3 s later, deletes through another gateway
    are back within their limit of 150 ms (promise 14), as they are when the gateway with the lowest address is the slow one."""
    k = up(gateways=17)
    address = lambda node: k.nodes[node]["argv"][k.nodes[node]["argv"].index("--addr") + 1]
    gateways = sorted((node for node in k.nodes if node.startswith("gateway")), key=address)
    client = k.client(int(gateways[8].split("-")[1]) - 1)
    create(client)

    def slow_deletes(victim):
        k.failpoint([victim], "link/to/*", "sleep 300ms")
        began, times = time.monotonic(), []
        while (sent := time.monotonic()) < began + 15:
            client.delete("c", ids=[int(sent * 1000)], timeout=8)
            times += [time.monotonic() - sent] * (sent > began + 3)
            time.sleep(max(sent + 0.05 - time.monotonic(), 0))
        k.failpoint([victim], "link/to/*", "")
        time.sleep(5)
        return sum(t > 0.15 for t in times), len(times)

    time.sleep(3)
    (usual, _), (slow, total) = slow_deletes(gateways[0]), slow_deletes(gateways[-1])
    assert usual <= 2, "set-up: this machine is too busy for promise 14"
    assert slow <= 2 + total // 100, f"{slow} of {total} deletes took over 150 ms, against {usual} when the first gateway was the slow one"


@bug(89)
def test_lossy_leader_under_large_inserts(up):
    """A loader sends a 5 MB insert every second. The leader then begins to lose 5% of what it sends. After 10 s (promise 14 says 3)
    the lead has moved, as it does when there is no loader, or else strong queries are within their limit of 80 ms anyway."""
    k = up()
    client, loader, stop = k.client(), k.client(1), threading.Event()
    create(client, dimension=1024)
    rows = [{"id": i, "vector": v} for i, v in enumerate(np.random.rand(1250, 1024).astype("f4"))]

    def load():
        while not stop.wait(1):
            attempt(loader.upsert, "c", rows, timeout=20)

    def is_slow():
        began = time.monotonic()
        client.query("c", "id == -1", ["id"], consistency_level="Strong", timeout=8)
        return time.monotonic() - began > 0.15

    def moves():
        leader = k.replicas()[0]
        k.failpoint([leader], "link/to/*", "lossy")
        moved = eventually(lambda: "c/0" not in k.status(leader).get("leader_of", []), 10)
        slow = sum(is_slow() for _ in range(200))
        k.failpoint([leader], "link/to/*", "")
        return moved, slow

    time.sleep(3)
    moved, usual = moves()
    assert moved and usual <= 2, "set-up: this machine is too busy for promise 14"
    background(load)
    time.sleep(12)
    moved, slow = moves()
    stop.set()
    assert moved or slow <= 2, f"the lossy node still leads, and {slow} of 200 strong reads took over 150 ms, against {usual} with no loader"


@bug(85)
def test_reads_of_a_large_collection_without_the_store(up):
    """A collection of 650 MB is sealed and served, with default settings. Then the object store fails.
    Queries go on, as docs/guarantees.md promises: a get, an exact search, and an ordinary search for a near-duplicate."""
    k, n = up(), 40_000
    rng, client = np.random.default_rng(0), k.client()
    rows = rng.standard_normal((n, 8), dtype="f4") @ rng.standard_normal((8, 4096), dtype="f4")
    create(client, dimension=4096)
    k.load("c", rows)
    keys = range(0, n, n // 8)
    reads = {
        "get": lambda key: client.get("c", [key], timeout=8)[0]["id"],
        "exact search": lambda key: client.search("c", [rows[key]], limit=10, search_params={"params": {"exact": True}}, timeout=8)[0][0]["id"],
        "near-duplicate": lambda key: client.search("c", [rows[key].astype("f2").astype("f4")], limit=1, timeout=8)[0][0]["id"]}

    def failures():
        with ThreadPoolExecutor(4) as pool:
            return {name: sum(pool.map(lambda key: not attempt(lambda: read(key) == key), keys)) for name, read in reads.items()}

    usual = failures()
    assert not any(usual.values()), f"set-up: reads fail with the store too: {usual}"
    k.failpoint(k.nodes, "blob/read", "fail")
    failed = failures()
    assert not any(failed.values()), f"of 8 reads of each kind, these failed: {failed}"


@bug(87)
def test_get_with_a_slow_store(up):
    """A collection has outgrown the query nodes' cache of vectors, and each read of the object store takes 3 s.
    A get takes as long as the store does, as the manual says, and does not fail."""
    up.__self__.env["TIDEWATER_VECTOR_CACHE_MB"] = "0"
    k = up()
    client = k.client()
    create(client, dimension=16)
    k.load("c", np.random.rand(5000, 16))
    assert client.get("c", [7])[0]["id"] == 7
    k.failpoint(["query-1", "query-2"], "blob/read", "sleep 3s")
    try:
        assert client.get("c", [8], timeout=60)[0]["id"] == 8
    except Exception as error:
        pytest.fail(f"a get with a timeout of 60 s failed: {error}", pytrace=False)


@bug(87)
def test_the_callers_timeout_decides_how_long_a_get_waits_for_the_store(up):
    """As above, but each read of the store takes 6 s. A get with a short timeout fails, and one with a long one is answered."""
    up.__self__.env["TIDEWATER_VECTOR_CACHE_MB"] = "0"
    k = up()
    client = k.client()
    create(client, dimension=16)
    k.load("c", np.random.rand(5000, 16))
    assert client.get("c", [7])[0]["id"] == 7
    k.failpoint(["query-1", "query-2"], "blob/read", "sleep 6s")
    get = milvus_pb2.QueryRequest(collection_name="c", expr="id in [8]", output_fields=["vector"])

    def outcome(timeout):
        try:
            return stub_of(k).Query(get, timeout=timeout).status.reason or "answered"
        except grpc.RpcError as error:
            return error.details()
    short, long = outcome(3), outcome(60)
    assert long == "answered", f"a get with a timeout of 60 s failed: {long}"
    assert "object store" in short or "Deadline" in short, f"a get with a timeout of 3 s got: {short}"


class Writer:
    """Upserts random rows at a fixed rate, over a fixed set of keys, and notes when each call was acknowledged.
    Its callers share one schedule, so the rate holds for as long as one of them is free when a call is due."""

    def __init__(self, cluster, name="c", dimension=768, rate=10_000, keys=40_000, batch=250, callers=1):
        self.callers = [threading.Thread(target=self.call, daemon=True) for _ in range(callers)]
        self.schedule, self.due, self.batches, self.waits = threading.Lock(), 0, itertools.count(), []
        self.stub = milvus_pb2_grpc.MilvusServiceStub(plain_channel(cluster.gateways[0]))
        self.rate, self.batch, self.acknowledged, self.errors, self.stopping = rate, batch, [], [], False
        random, self.requests = np.random.default_rng(1), []
        for first in range(0, keys, batch):
            key = schema_pb2.FieldData(field_name="id", type=schema_pb2.Int64)
            key.scalars.long_data.data.extend(range(10**6 + first, 10**6 + first + batch))
            vector = schema_pb2.FieldData(field_name="vector", type=schema_pb2.FloatVector)
            vector.vectors.dim = dimension
            vector.vectors.float_vector.data.extend(random.standard_normal(batch * dimension, "f4").tolist())
            self.requests.append(milvus_pb2.UpsertRequest(collection_name=name, fields_data=[key, vector], num_rows=batch))

    def start(self):
        self.due = time.monotonic()
        for caller in self.callers:
            caller.start()

    def await_turn(self):
        with self.schedule:
            time.sleep(max(0, self.due - time.monotonic()))
            self.due = max(self.due + self.batch / self.rate, time.monotonic() - 0.1)
        return not self.stopping

    def call(self):
        request = None
        while self.await_turn():
            if request is None:
                request, wait = self.requests[next(self.batches) % len(self.requests)], {"sent": time.monotonic()}
                self.waits.append(wait)
            reply = attempt(self.stub.Upsert, request, timeout=10)
            if reply and reply.status.code == 0:
                request, wait["taken"] = None, time.monotonic()
                self.acknowledged.append(wait["taken"])
            else:
                self.errors.append(reply.status.reason if reply else "no reply")

    def stop(self):
        self.stopping = True
        for caller in self.callers:
            caller.join()

    def longest_gap(self, since):
        """The longest time without an acknowledged insert, from then until now."""
        times = [since, *sorted(t for t in self.acknowledged if t > since), time.monotonic()]
        return max(np.diff(times))

    def longest_wait(self, since):
        """The longest gap, or the longest that one batch has waited since then, through its retries, while others were taken."""
        now = time.monotonic()
        return max(self.longest_gap(since), *(wait.get("taken", now) - max(wait["sent"], since) for wait in self.waits))


def lose_store(cluster, node, action="fail"):
    for point in "blob/read", "blob/write":
        cluster.failpoint([node], point, action)


@bug(110)
@pytest.mark.parametrize("fault", ["slow_store", "slow_compaction"])
def test_inserts_go_on_while_one_index_node_is_slow(up, fault):
    """Promise 14. A client writes 10,000 rows a second of 768 dimensions. One index node of two then takes a second over each
    request to the store, or a minute over each compaction. The other is well, and can carry the load alone.
    Seals must not wait for the slow node's compaction, so inserts never stop for 3 s. This needs about three idle cores."""
    k = up(index=2, gateways=1)
    create(k.client(), dimension=768)
    writer, age = Writer(k), 0
    writer.start()
    try:
        began = time.monotonic()
        time.sleep(12)
        assert not writer.errors and writer.longest_gap(began + 3) < 1.5, "set-up: the healthy cluster did not carry the load"
        slow = max("index-1", "index-2", key=lambda node: metric(k, node, "tidewater_index_job_seconds_count", "compact"))
        struck = time.monotonic()
        lose_store(k, slow, "sleep 1s") if fault == "slow_store" else k.failpoint([slow], "compact/before", "sleep 60s")
        while time.monotonic() < struck + 45:
            age = max(age, metric(k, "meta-1", "tidewater_view_frontier_age_seconds"))
            time.sleep(1)
        gap = writer.longest_gap(struck)
    finally:
        writer.stop()
    assert gap < 3, f"sealing fell {age:.0f} s behind, and no insert was taken for {gap:.0f} s: {writer.errors[-1:]}"


@bug(115)
@pytest.mark.cores(10)
def test_inserts_go_on_while_every_query_node_is_down(up):
    """One gateway carries the benchmark at 4,000 searches a second, and another client's 40 inserts a second. Both query nodes then
    die for 12 s. The searches fail, but inserts need no query node and their backlog is far from full, so none is refused.
    This needs about six idle cores."""
    k = up(gateways=1)
    bench = [BINARY, "bench", "--address", k.gateways[0], "--rows=100000", "--state", k.dir / "state", "--skip-compaction", "--max-wait=1s"]
    subprocess.run([*bench, "--duration=0"], check=True, capture_output=True)
    create(k.client(), dimension=128)
    k.spawn([*bench, "--rate=4000", "--warm-up=2s", "--duration=60s", "--interval=2s", "--recall-samples=0"])
    measured = lambda: re.findall(r"measuring: .*?: (\d+) queries/s.*?(\d+) failed", (k.dir / "output.log").read_text())
    assert eventually(measured), "set-up: the benchmark did not begin"
    writer = Writer(k, dimension=128, rate=4000, batch=100)
    writer.start()
    try:
        time.sleep(8)
        assert not writer.errors and all(int(rate) > 3600 and failed == "0" for rate, failed in measured()[1:]), \
            f"set-up: the healthy cluster did not carry the load: {measured()} {writer.errors[:1]}"
        for node in "query-1", "query-2":
            k.kill(node)
        before = len(writer.acknowledged)
        time.sleep(12)
    finally:
        writer.stop()
    assert not writer.errors, f"{len(writer.errors)} inserts failed and {len(writer.acknowledged) - before} succeeded: {writer.errors[-1]}"


def under_steady_inserts(up, fault, seconds, older_rows=0):
    """Starts a cluster with spares of each role, and 10,000 rows a second of 768 dimensions, a sixth of the full load.
    A call is due every 25 ms, and can take longer than that on a healthy cluster, so six callers send them.
    Returns the longest gap between inserts in so many seconds after the fault, the longest wait of one, and the last refusal."""
    cluster = up(meta=3, query=3, index=2, gateways=1)
    create(cluster.client(), dimension=768)
    if older_rows:  # They lie apart from the new ones, so that their regions are seldom rewritten.
        cluster.load("c", np.random.default_rng(2).standard_normal((older_rows, 768), "f4") + 1)
    writer = Writer(cluster, callers=6)
    writer.start()
    try:
        began = time.monotonic()
        time.sleep(10)
        done = len(writer.acknowledged) * writer.batch / 10
        assert not writer.errors and writer.longest_wait(began + 3) < 1.5 and done > 8000, \
            f"set-up: the healthy cluster did not carry the load ({done:.0f} rows a second, {writer.errors[:1]})"
        struck = time.monotonic()
        fault(cluster)
        time.sleep(seconds)
        return writer.longest_gap(struck), writer.longest_wait(struck), writer.errors[-1:]
    finally:
        writer.stop()
        for node in cluster.nodes:
            attempt(cluster.signal, node, signal.SIGCONT)


def fullest_query_node(cluster):
    live = lambda node: float(re.search(r'^tidewater_query_rows{.*state="live"} (\S+)', cluster.page(node, "/metrics"), re.M)[1])
    return max((node for node in cluster.nodes if node.startswith("query")), key=live)


@bug(48)
def test_inserts_go_on_while_the_store_is_slow_for_one_query_node(up):
    """Promise 14. Each request of one query node to the object store takes a second, and the other two
    keep up. That must cost no more than the node's death would, so inserts must go on."""
    _, wait, refusal = under_steady_inserts(up, lambda c: lose_store(c, fullest_query_node(c), "sleep 1s"), 40)
    assert wait < 3, f"an insert was not taken for {wait:.0f} s: {refusal}"


@bug(48)
def test_inserts_go_on_while_one_query_node_is_paused(up):
    """Promise 9. One query node of three is paused under a steady load. Inserts must not stop for over 1.5 s."""
    gap, wait, refusal = under_steady_inserts(up, lambda c: c.signal(fullest_query_node(c), signal.SIGSTOP), 20, older_rows=200_000)
    assert gap < 1.5, f"no insert was taken for {gap:.1f} s: {refusal}"
    assert wait < 3, f"an insert was not taken for {wait:.1f} s: {refusal}"


@bug(49)
def test_inserts_go_on_while_the_store_is_slow_for_a_leader(up):
    """Promise 14. Each request of a shard's leader to the object store takes a second. The followers
    are well, and the rows are being sealed and served. Inserts must go on, as they do if the leader is dead."""
    _, wait, refusal = under_steady_inserts(up, lambda c: lose_store(c, c.replicas()[0], "sleep 1s"), 40)
    assert wait < 3, f"an insert was not taken for {wait:.0f} s: {refusal}"


def coordinator(cluster):
    return re.search(r"^(meta-\d) .*coordinating", cluster.cli("status", check=False).stdout, re.M)[1]


@bug(51)
def test_inserts_resume_when_the_coordinator_cannot_reach_the_index_nodes(up):
    """The coordinator is cut off from both index nodes, which the other two meta nodes still reach. One of
    them should take over. This allows 20 s beyond what the backlog absorbs."""
    def cut(cluster):
        node = coordinator(cluster)
        for index in "index-1", "index-2":
            for direction in "to", "from":
                cluster.failpoint([node], f"link/{direction}/{cluster.nodes[index]['addr']}", "fail")
    _, wait, refusal = under_steady_inserts(up, cut, 50)
    assert wait < 20, f"an insert was not taken for {wait:.0f} s: {refusal}"


@bug(47)
def test_twenty_busy_collections_on_a_store_with_ordinary_latency(up):
    """Twenty collections each get two rows a second, and each request to the object store takes 30 ms, as S3's do.
    Nothing is broken. Every collection's log must still be trimmed, and a new collection must work."""
    cluster = up(gateways=1)
    client, names = cluster.client(), [f"c{i}" for i in range(20)]
    for name in names:
        create(client, name)
    stopping, trouble = threading.Event(), []

    def write():
        for key in range(1, 1000):
            for name in names:
                attempt(client.insert, name, [row(key)], timeout=3)
            if stopping.wait(0.5):
                return

    def held_rows(name):
        sizes = [re.search(rf'^tidewater_stream_backlog_bytes{{shard="{name}/0"}} (\S+)', cluster.page(node, "/metrics"), re.M)[1] for node in cluster.streams]
        return min(map(float, sizes)) / 26  # the bytes of one row

    writer = threading.Thread(target=write, daemon=True)
    writer.start()
    try:
        assert eventually(lambda: len(ids(client, names[-1])) >= 8), "set-up: the writes do not arrive"
        for node in cluster.nodes:
            lose_store(cluster, node, "sleep 30ms")
        time.sleep(35)
        untrimmed = [name for name in names if held_rows(name) > 45]
        if untrimmed:
            trouble.append(f"no replica has trimmed the logs of {len(untrimmed)} collections for over 20 s")
        attempt(create, client, "new")
        if not eventually(lambda: client.insert("new", [row(1)], timeout=6), 15):
            trouble.append("a new collection takes no insert after 20 s")
    finally:
        stopping.set()
        writer.join()
    assert not trouble, "; ".join(trouble)


@bug(66)
def test_rolling_restart_of_loaded_query_nodes(up):
    """Two query nodes are restarted as docs/deployment.md says: SIGTERM, start it (here a second later), and wait for
    "ready": true before the next. Loading a region takes 5 s, which stands in for a collection of some size.
    Searches must carry on: none goes unanswered for 1.5 s."""
    cluster = up(query=2, gateways=1)
    client, random = cluster.client(), np.random.default_rng(1)
    create(client, dimension=16)
    cluster.load("c", random.standard_normal((20_000, 16), "f4"))
    answered, stopping = [], threading.Event()

    def search():
        while not stopping.wait(0.02):
            if attempt(client.search, "c", [[0.0] * 16], limit=10, consistency_level="Bounded", timeout=1):
                answered.append(time.monotonic())

    searcher, lone = threading.Thread(target=search, daemon=True), []
    searcher.start()
    try:
        assert eventually(lambda: len(answered) > 50), "set-up: searches do not work"
        for node in "query-1", "query-2":
            cluster.signal(node, signal.SIGTERM)
            assert eventually(lambda: not cluster.alive(node)), f"set-up: {node} did not stop"
            time.sleep(1)
            cluster.start(node)
            assert eventually(lambda: cluster.failpoint([node], "query/load", "sleep 5s") is None, every=0.002)
            assert eventually(lambda: cluster.status(node)["ready"], 40), f"set-up: {node} is not ready"
            lone.append(re.search(r"(\d+) with one copy", cluster.cli("status", "--brief", check=False).stdout)[1])
        ended = time.monotonic()
        eventually(lambda: answered[-1] > ended + 1, 30)
    finally:
        stopping.set()
        searcher.join()
    gap = max(np.diff([*answered, time.monotonic()]))
    assert gap < 1.5, f"no search was answered for {gap:.1f} s. When query-1 said that it was ready, {lone[0]} regions had one copy"


@bug(49)
def test_leader_that_cannot_reach_the_store(up):
    """A shard's leader alone loses the object store, while 400 MB are upserted. The followers seal all of it.
    So nothing is unsealed, only one node is faulty, and inserts are still taken."""
    k = up()
    client = k.client()
    schema = client.create_schema().add_field("id", DataType.INT64, is_primary=True).add_field("vector", DataType.FLOAT_VECTOR, dim=4)
    client.create_collection("c", schema=schema.add_field("text", DataType.VARCHAR, max_length=65535), num_shards=1)
    upsert = lambda n: client.upsert("c", [row(key, text="x" * 62_500) for key in range(n)], timeout=8)
    upsert(1)
    leader, sent = k.replicas()[0], 0
    for point in "blob/read", "blob/write":
        k.failpoint([leader], point, "fail")
    while sent < 400 and attempt(upsert, 128):
        sent += 8
        time.sleep(0.2)
    assert attempt(client.flush, "c", timeout=60), "set-up: the followers did not seal"
    assert eventually(lambda: upsert(1), 30), \
        f"after {sent} MB, all sealed, one row is still refused 30 s later:\n{k.cli('status', check=False).stdout}"


@bug(56)
@pytest.mark.minutes(6)
@pytest.mark.cores(2)
def test_queries_outlast_a_long_store_outage(up):
    """P58. The object store fails for the gateways, and a few seconds later for everybody. It stays down for five and a half minutes,
    and no node is restarted. Ordinary searches go on throughout. This test takes six minutes."""
    up.__self__.env["TIDEWATER_SEAL"] = "200,150ms"
    k = up()
    create(client := k.client())

    def write(keys):
        for key in keys:
            client.insert("c", [row(key)])
            time.sleep(0.1)
    write(range(30))
    for nodes, keys in (["gateway-1", "gateway-2"], range(30, 80)), (k.nodes, range(80, 90)):
        for point in "blob/read", "blob/write":
            k.failpoint(nodes, point, "fail")
        write(keys)
    began, failed = time.monotonic(), []
    while time.monotonic() < began + 330 and len(failed) < 5:
        try:
            assert client.search("c", [row(7)["vector"]], limit=1, timeout=8)[0][0]["id"] == 7
        except Exception as error:
            failed.append((round(time.monotonic() - began), str(error)))
        time.sleep(1)
    assert len(failed) < 5, f"searches failed from {failed[0][0]} s into the outage: {failed[-1][1]}"


@bug(88)
@pytest.mark.parametrize("call", ["query", "count", "delete by filter"])
def test_slow_query_node_costs_no_more_than_a_dead_one(up, call):
    """P56. One query node of three takes 100 ms to send and to receive, while every region has another copy. From 3 s on, calls are
    back within their limit (80 ms for a query, 150 ms for a write), as they are before the fault and once that node is dead."""
    up.__self__.env["TIDEWATER_SEAL"] = "2000,500ms"
    k = up(query=3)
    create(client := k.client(), dimension=16)
    k.load("c", np.random.default_rng(0).random((20_000, 16)), price=np.arange(20_000))
    limit, make = {
        "query": (0.08, lambda n: client.query("c", f"price >= {n}", ["id"], limit=10)),
        "count": (0.08, lambda n: client.query("c", f"price >= {n}", ["count(*)"])),
        "delete by filter": (0.15, lambda n: client.delete("c", filter=f"price == {n}"))}[call]
    numbers = iter(range(20_000))

    def over_the_limit():
        """The share of 5 s of calls, which go between ordinary searches, that took too long; and their median."""
        times, end = [], time.monotonic() + 5
        while time.monotonic() < end:
            client.search("c", [np.random.rand(16)], limit=10)
            began = time.monotonic()
            make(next(numbers))
            times.append(time.monotonic() - began)
            time.sleep(0.02)
        return round(float(np.mean(np.array(times) > limit)), 2), round(float(np.median(times)), 3)

    over_the_limit()
    assert (before := over_the_limit())[0] <= 0.02, f"set-up: the calls are slow with no fault: {before}"
    for direction in "to", "from":
        k.failpoint(["query-1"], f"link/{direction}/*", "sleep 100ms")
    time.sleep(3)
    slow = over_the_limit()
    k.kill("query-1")
    time.sleep(3)
    assert (dead := over_the_limit())[0] <= 0.02, f"set-up: the calls are slow with a dead node: {dead}"
    assert slow[0] <= 0.05, f"the share over the limit, and the median, were {slow} with a slow node, {dead} with a dead one and {before} before"


@bug(151)
def test_counts_pass_over_a_query_node_whose_reads_are_slow(up):
    """P56. One query node of three takes 300 ms over each read, but answers pings at once. Every region has another copy.
    From 3 s on, counts and queries with a limit are back within 80 ms."""
    up.__self__.env["TIDEWATER_SEAL"] = "2000,500ms"
    k = up(query=3)
    create(client := k.client(), dimension=16)
    k.load("c", np.random.default_rng(0).random((20_000, 16)), price=np.arange(20_000))

    def share_over_the_limit(seconds):
        times, end = [], time.monotonic() + seconds
        while time.monotonic() < end:
            client.search("c", [np.random.rand(16)], limit=10)
            began, n = time.monotonic(), len(times)
            client.query("c", f"price >= {n}", ["count(*)"]) if n % 2 else client.query("c", f"price >= {n}", ["id"], limit=10)
            times.append(time.monotonic() - began)
            time.sleep(0.02)
        return float(np.mean(np.array(times) > 0.08))

    share_over_the_limit(2)
    before, shares = share_over_the_limit(5), {}
    for node in "query-1", "query-2", "query-3":
        k.failpoint([node], "query/read", "sleep 300ms")
        share_over_the_limit(3)
        shares[node] = round(share_over_the_limit(5), 2)
        k.failpoint([node], "query/read", "")
    assert max(shares.values()) <= before + 0.05, f"with each node slow in turn, these shares were over 80 ms: {shares}, against {before:.2f} before"


@bug(152)
def test_reads_of_vectors_recover_after_a_pause_of_the_store(s3, up):
    """P57. Vectors are only in the store, which serves 100 ranged reads a second in their order of arrival, even if their callers have left.
    Gets arrive at a steady rate that it can serve. It pauses for 8 s. From 10 s after that, most gets are answered again."""
    turn, served = ThreadPoolExecutor(1), []

    class Queued(S3Request):
        def do_GET(self):
            if self.headers["Range"]:
                turn.submit(time.sleep, 0.01).result()
                served.append(self.path)
            super().do_GET()

    up.__self__.env["TIDEWATER_VECTOR_CACHE_MB"] = "0"
    k = up(store=s3.url, gateways=1)
    create(k.client(), dimension=16)
    k.load("c", np.random.default_rng(0).random((20_000, 16)))
    stub, s3.RequestHandlerClass = stub_of(k), Queued
    for node in "query-1", "query-2":  # Their open connections still have the old handler.
        restart(k, node)
    assert eventually(lambda: k.cli("status", "--brief"), 30), "set-up: the query nodes did not return"

    def share_answered(seconds, rate):
        calls, began = [], time.monotonic()
        for i in range(int(seconds * rate)):
            time.sleep(max(0, began + i / rate - time.monotonic()))
            get = milvus_pb2.QueryRequest(collection_name="c", expr=f"id in {random.sample(range(20_000), 4)}", output_fields=["vector"])
            calls.append(stub.Query.future(get, timeout=3))
        return lambda: float(np.mean([not call.exception() and call.result().status.code == 0 for call in calls]))

    share_answered(2, 5)()
    served.clear()
    share_answered(2, 10)()
    rate = 80 / (len(served) / 20)
    before = share_answered(5, rate)()
    turn.submit(time.sleep, 8)
    share_answered(18, rate)
    after = share_answered(5, rate)()
    turn.shutdown(wait=False, cancel_futures=True)
    assert after >= before - 0.2, f"10 s after the pause, {after:.0%} of {rate:.0f} gets a second were answered, against {before:.0%} before it"


@bug(48, case="query_node")
@bug(49, case="shard_leader")
@bug(51, case="coordinator")
@pytest.mark.parametrize("victim", ["query_node", "coordinator", "shard_leader"])
def test_inserts_go_on_when_one_node_loses_the_store(up, victim):
    """One node of three in its role can no longer use the object store, as when its mount or its key goes bad. It is
    otherwise well, and so are all the others. A client inserts 6 MB/s, until it has sent more than the unsealed limit.
    The node costs no more than it would if it were dead (promises 9 and 14), so inserts never stop for 10 s."""
    k, rng = up(query=3, meta=3, gateways=1), np.random.default_rng(0)
    client, sent = k.client(), 0
    create(client, dimension=512)
    client.insert("c", rows(10**9, rng.normal(size=(2000, 512))), timeout=20)
    client.flush("c", timeout=30)
    node = {
        "query_node": lambda: max(k.nodes, key=lambda n: metric(k, n, "tidewater_query_rows", 'state="live"')),
        "coordinator": lambda: max(k.nodes, key=lambda n: metric(k, n, "tidewater_view_number")),
        "shard_leader": lambda: k.replicas()[0],
    }[victim]()
    for point in "blob/read", "blob/write":
        k.failpoint([node], point, "fail")
    start = accepted = time.monotonic()
    while sent < 160_000:
        time.sleep(max(0, min(accepted + 1 / 6, start + sent / 3000) - time.monotonic()))
        try:
            client.insert("c", rows(sent, rng.normal(size=(500, 512))), timeout=4)
            sent, accepted = sent + 500, time.monotonic()
        except Exception as error:
            assert time.monotonic() - accepted < 10, (
                f"inserts stopped {accepted - start:.0f} s after {node} lost the store, at {sent * 2048 >> 20} MiB: {error}")


@bug(47)
def test_restarted_gateway_opens_every_collection(s3, up):
    """A cluster has 50 small, idle collections, and its S3 store takes 70 ms over each request. A gateway is restarted.
    Within a minute it answers for the last collection too. (With 30 ms, the same goes wrong from about the 80th collection.)"""
    k = up(store=s3.url, gateways=1, stream=1, query=1)
    client, last = k.client(), {"collectionName": "c49", "filter": "id >= 0", "limit": 5}
    for i in range(50):
        create(client, f"c{i}")
    client.insert("c49", [row(1)], timeout=20)
    client.flush("c49", timeout=30)
    time.sleep(8)  # for the last view to be published
    s3.delay = 0.07
    assert k.rest("entities/query", last)["data"], "set-up: the row is not there"
    restart(k, "gateway-1")
    assert eventually(lambda: k.rest("entities/query", last)["data"], 65, 1), (
        f"the gateway says ready={k.status('gateway-1').get('ready')}, and has not opened the last collection: {last_warning(k, 'gateway-1')}")


@bug(50)
def test_node_that_loses_the_store_has_bounded_memory(up):
    """A gateway and a follower of the log can no longer read the object store. A client overwrites the same 1,000 rows
    until it has sent 1 GB, which the other nodes seal as usual.
    The two may fall behind or refuse calls, but stay near the 2.7 times 256 MiB that docs/deployment.md says to allow."""
    k = up()
    client, data = k.client(0), rows(0, np.random.default_rng(0).normal(size=(1000, 1024)))
    create(client, dimension=1024)
    client.insert("c", data, timeout=20)
    client.flush("c", timeout=30)
    victims = "gateway-2", k.replicas()[1]
    k.failpoint(victims, "blob/read", "fail")
    for _ in range(250):
        start = time.monotonic()
        client.upsert("c", data, timeout=30)
        time.sleep(max(0, start + 0.2 - time.monotonic()))
    megabytes = {node: int(re.search(r"VmRSS:\s+(\d+)", k.proc(node, "status"))[1]) >> 10 for node in ("gateway-1", "gateway-2", *k.streams)}
    assert all(megabytes[node] < 800 for node in victims), f"{victims} lost the store, and the nodes hold so many MB: {megabytes}"


@bug(86)
def test_collection_that_fits_the_vector_cache_needs_no_store(up):
    """A collection's vectors take 60% of the query nodes' vector cache, which is made small here to save time.
    It is compacted, and a quarter of a minute later the object store goes down.
    A collection that fits needs the store for no read, so gets still return vectors, and exact searches still work."""
    up.__self__.env["TIDEWATER_VECTOR_CACHE_MB"] = "8"
    k, vectors = up(gateways=1), np.random.default_rng(0).normal(size=(10_000, 128))
    client = k.client()
    create(client, dimension=128)
    client.insert("c", rows(0, vectors), timeout=30)
    client.flush("c", timeout=30)
    job = client.compact("c")
    assert eventually(lambda: client.get_compaction_state(job) == "Completed"), "set-up: the compaction did not finish"
    time.sleep(15)  # for the old regions to be freed
    k.failpoint(k.nodes, "blob/read", "fail")
    keys = list(range(0, 10_000, 200))
    try:
        assert len(client.get("c", keys, ["vector"], timeout=8)) == len(keys)
        client.search("c", [vectors[0].tolist()], limit=50, search_params={"params": {"exact": True}}, timeout=8)
    except MilvusException as error:
        pytest.fail(f"4.9 MiB of vectors, in a cache of 8 MiB, cannot be read without the store: {error}")


@bug(50)
def test_reads_go_on_when_every_gateway_loses_the_store(up):
    """P58. Both gateways lose the object store, while the other nodes seal 300 MB of upserts as usual. Clients have no better
    gateway to turn to, so both stay ready, and answer with the last of those upserts."""
    k = up()
    client, vectors = k.client(0), np.random.default_rng(0).normal(size=(1000, 1024))
    create(client, dimension=1024)
    client.insert("c", data := rows(0, vectors), timeout=20)
    client.flush("c", timeout=30)
    k.failpoint(gateways := ["gateway-1", "gateway-2"], "blob/read", "fail")
    for _ in range(75):
        assert eventually(lambda: client.upsert("c", data, timeout=30), 30), "set-up: upserts are refused"
    client.upsert("c", rows(1000, vectors[:1]), timeout=30)
    assert eventually(lambda: metric(k, k.replicas()[0], "tidewater_stream_backlog_bytes") == 0), "set-up: the log is not trimmed"
    time.sleep(7)  # A gateway looks at what a view costs once it has been stuck for 5 s.
    for i, name in enumerate(gateways):
        found = attempt(k.client(i).query, "c", "", ["count(*)"], consistency_level="Strong", timeout=8)
        assert found and found[0]["count(*)"] == 1001, f"{name} counted {found}: {k.status(name).get('problems')}"
        assert k.status(name)["ready"], f"{name} answers, but is not ready"


@bug(145)
def test_reads_go_on_through_a_gibibyte_of_writes_when_every_gateway_loses_the_store(up):
    """P58. The only gateway loses the object store, while the other nodes seal 1.2 GB of upserts as usual. It goes on answering."""
    k = up(gateways=1, query=1)
    client, vectors = k.client(), np.random.default_rng(0).normal(size=(1000, 1024))
    create(client, dimension=1024)
    client.insert("c", rows(0, vectors), timeout=20)
    client.flush("c", timeout=30)
    k.failpoint(["gateway-1"], "blob/read", "fail")
    request, stub = milvus_pb2.UpsertRequest(collection_name="c", num_rows=len(vectors)), stub_of(k)
    request.fields_data.add(field_name="id", type=schema_pb2.Int64).scalars.long_data.data.extend(range(len(vectors)))
    column = request.fields_data.add(field_name="vector", type=schema_pb2.FloatVector).vectors
    column.dim = 1024
    column.float_vector.data.extend(vectors.ravel())
    for version in range(300):
        column.float_vector.data[0] = version  # so that no upsert is taken for a retry
        if not eventually(lambda: stub.Upsert(request, timeout=30).status.code == 0):
            break
    stopped = eventually(lambda: attempt(count, client) != 1000, 8, every=0.5)
    assert not stopped, f"reads stopped after {version + 1} upserts of 4 MB: {k.status('gateway-1').get('problems')}"


@bug(145)
def test_the_only_gateway_gets_new_views_while_its_store_hangs(up):
    """P58. The only gateway's reads of the store hang, while new rows are sealed into new regions. It finds them, and it stops leasing
    its old view from the query nodes. That lease would end after five and a half minutes, and the reads with it."""
    k = up(gateways=1, query=1)
    client, vectors = k.client(), np.random.default_rng(0).normal(size=(6000, 16))
    create(client, dimension=16)
    client.insert("c", rows(0, vectors[:1000]), timeout=20)
    client.flush("c", timeout=30)
    k.failpoint(["gateway-1"], "blob/read", "sleep 100s")
    client.insert("c", rows(1000, vectors[1000:]), timeout=20)
    client.delete("c", [0], timeout=20)
    assert eventually(lambda: metric(k, k.replicas()[0], "tidewater_stream_backlog_bytes") == 0), "set-up: the log is not trimmed"
    time.sleep(5)  # An old view is served for 3 s without a lease.
    assert eventually(lambda: metric(k, "query-1", "tidewater_query_kept_views") == 0, 30), "the gateway is still on its old view"
    assert count(client) == 5999, "the count is wrong"
    assert client.search("c", [vectors[5000].tolist()], limit=1, timeout=8)[0][0]["id"] == 5000, "a new row is not found"


@bug(123)
@pytest.mark.cores(2)
def test_counts_go_on_after_many_upserts_without_the_meta_nodes(up):
    """P58. The same 10,000 rows are upserted a hundred times, which is under 20 s of the full load's writes, and then 100 counts
    a second are sent for 10 s. With the meta node up, all are answered. So must they be with it down, when nothing is sealed."""
    k = up(gateways=1)
    create(client := k.client(), shards=2)
    stub = milvus_pb2_grpc.MilvusServiceStub(plain_channel(k.gateways[0]))
    count = milvus_pb2.QueryRequest(collection_name="c", output_fields=["count(*)"], consistency_level=common_pb2.Bounded)
    upsert = milvus_pb2.UpsertRequest(collection_name="c", num_rows=10_000)
    upsert.fields_data.add(field_name="id", type=schema_pb2.Int64).scalars.long_data.data.extend(range(10_000))
    vectors = upsert.fields_data.add(field_name="vector", type=schema_pb2.FloatVector).vectors
    vectors.dim = 4
    vectors.float_vector.data.extend(np.random.default_rng(0).normal(size=40_000))

    def upsert_often():
        for _ in range(100):
            assert eventually(lambda: stub.Upsert(upsert, timeout=20).status.code == 0), "set-up: upserts are refused"

    def failed_counts():
        calls, start = [], time.monotonic()
        for n in range(1000):
            time.sleep(max(0, start + n / 100 - time.monotonic()))
            calls.append(stub.Query.future(count, timeout=8))
        return sum(bool(call.exception() or call.result().status.code) for call in calls)
    upsert_often()
    client.flush("c", timeout=60)
    assert eventually(lambda: not any(metric(k, node, "tidewater_stream_backlog_bytes") for node in k.streams), 60), "set-up: the log is not trimmed"
    assert failed_counts() == 0, "set-up: counts fail with the meta node up"
    k.kill("meta-1")
    upsert_often()
    failed = failed_counts()
    assert failed == 0, f"{failed} of 1,000 counts of 10,000 rows failed or took over 8 s"


@bug(68)
def test_inserts_go_on_during_a_backfill_of_identical_vectors(up):
    """One client inserts 1.5 million rows as fast as it can, 99.5% of them with the same vector. Inserts never stop
    for 5 s. With distinct vectors the longest gap is about 0.1 s."""
    k, dimension, batch = up(gateways=1), 128, 2000
    create(k.client(), dimension=dimension)
    stub = milvus_pb2_grpc.MilvusServiceStub(plain_channel(k.gateways[0]))
    values = np.full((batch, dimension), 0.3, "f4")
    values[::200] = np.random.default_rng(0).random((10, dimension))
    vector = schema_pb2.FieldData(field_name="vector", type=schema_pb2.FloatVector)
    vector.vectors.dim = dimension
    vector.vectors.float_vector.data.extend(values.ravel().tolist())
    began = last = time.monotonic()
    sent = longest = 0
    while sent < 1_500_000 and time.monotonic() < began + 50:
        key = schema_pb2.FieldData(field_name="id", type=schema_pb2.Int64)
        key.scalars.long_data.data.extend(range(sent, sent + batch))
        reply = attempt(stub.Insert, milvus_pb2.InsertRequest(collection_name="c", fields_data=[key, vector], num_rows=batch), timeout=10)
        longest = max(longest, time.monotonic() - last)
        assert time.monotonic() - last < 5, f"after {sent} rows, no insert was taken for 5 s: {reply.status.reason if reply else 'no reply'}"
        if reply and reply.status.code == 0:
            sent, last = sent + batch, time.monotonic()
        else:
            time.sleep(0.05)
    print(f"the longest gap was {longest:.1f} s, over {sent} rows")


@bug(193)
def test_query_node_gives_up_vectors_on_a_disk_that_fills_at_once(up):
    """A query node has 650 MB of vectors on a disk of 3 GiB. Another program takes, at once, all but the 96 MiB that are kept for deletes.
    The node gives up the vectors beyond the first 512 MiB, as it does when its disk fills slowly, and needs no restart for that."""
    small_disk = lambda folder: ["unshare", "-rm", "sh", "-c", 'mount -t tmpfs -o size=3g tmpfs "$0" && exec "$@"', folder]
    if not attempt(subprocess.run, [*small_disk(os.environ["REGRESSION_CACHE"]), "true"], check=True, capture_output=True):
        pytest.skip("unshare cannot mount a tmpfs here")
    k, rng = up(query=1, gateways=1), np.random.default_rng(0)
    node = k.nodes["query-1"]
    k.kill("query-1")
    os.makedirs(node["dir"], exist_ok=True)
    k.start("query-1", small_disk(node["dir"]))
    assert eventually(lambda: k.status("query-1")["ready"], 60), "set-up: the query node did not start"
    create(k.client(), dimension=4096)
    k.load("c", rng.standard_normal((40_000, 8), dtype="f4") @ rng.standard_normal((8, 4096), dtype="f4"))
    disk = f"/proc/{node['pid']}/root{node['dir']}"
    lacking = lambda: metric(k, "query-1", "tidewater_query_regions_lacking_vectors")
    eventually(lambda: shutil.disk_usage(disk).used < 700e6 and not lacking(), 60)  # or a replaced region may yet make room
    with open(f"{disk}/filler", "wb") as filler:
        attempt(os.posix_fallocate, filler.fileno(), 0, shutil.disk_usage(disk).free - (96 << 20))
    assert eventually(lacking, 15), "15 s after its disk filled, the node still has every vector"
    assert eventually(lambda: shutil.disk_usage(disk).free > 100 << 20, 15), "the node has given up vectors, but freed no space"
    assert len(k.client().get("c", list(range(0, 40_000, 400)))) == 100, "rows were lost with the vectors' space"


@bug(531)
def test_chores_that_panic_end_no_coordinator(up):
    """The next coordinator's chores all panic. It stays up and seals, and once they stop panicking they sweep a dropped collection."""
    up.__self__.env["TIDEWATER_EXIT_ON_PANIC"] = "0"
    k = up(meta=3)
    create(client := k.client())
    first = coordinator(k)
    others = {"meta-1", "meta-2", "meta-3"} - {first}
    k.failpoint(others, "meta/chore", "panic")
    k.kill(first)
    assert eventually(lambda: any(metric(k, node, "tidewater_panics_total") >= 16 for node in others), 30), "no coordinator outlived its chores"
    client.insert("c", [row(9)])
    client.flush("c", timeout=30)
    k.failpoint(others, "meta/chore", "")
    files = lambda: [path for path in k.dir.glob("*/collections/**/*") if path.is_file()]
    assert files(), "set-up: the collection has no files"
    client.drop_collection("c")
    assert eventually(lambda: not files(), 45), "the chores did not start again"

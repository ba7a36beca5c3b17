"""Writes that are late again and again: behind a proxy with a fixed timeout, on a slow link, or by a slow clock."""
import json, signal, subprocess, sys, threading, time
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest

from conftest import attempt, bug, create, ids, row
from scenarios import background, node_sdk
from test_retries import Balancer, CallProxy
from test_retry_ids import NODE_UPSERTER, once, own_client
from test_snapshots import REALTIME, shift_clock, stop

NODE_WORK = """
const real = Date.now, Real = Date, slow = +process.argv[2];
Date = class extends Real { constructor(...a) { a.length ? super(...a) : super(real() - slow) } static now() { return real() - slow } };
const {MilvusClient} = require('@zilliz/milvus2-sdk-node');
const client = new MilvusClient({address: process.argv[1], logLevel: 'error', ...JSON.parse(process.argv[3])});
const failed = {}; let n = 0;
const t = async (name, p) => { n++; const r = await p.then(r => r.status.reason, e => e.message); if (r) failed[name + ': ' + r.slice(0, 110)] = (failed[name + ': ' + r.slice(0, 110)] || 0) + 1 };
(async () => { const began = real();
  await Promise.all([...Array(8).keys()].map(async w => { const keys = [0, 1, 2].map(i => w * 10 + i);
    for (let i = 0; i < 15; i++) {
      await t('upsert', client.upsert({collection_name: 'c', data: keys.map(id => ({id, vector: [1, 1, 0, 0], i}))}));
      await t('delete', client.deleteEntities({collection_name: 'c', expr: i % 3 == 1 ? `id >= ${w * 10} and id < ${w * 10 + 5}` : `id in [${keys}]`}));
    }}));
  console.log(JSON.stringify({n, ms: real() - began, failed})); process.exit(0) })();
"""


# A pymilvus process whose wall clock is slow by argv[2] seconds. It evaluates each line of its input.
SLOW_PY = """
import sys, time, datetime, uuid, logging, warnings
warnings.simplefilter("ignore")
slow, real, Real = float(sys.argv[2]), time.time, datetime.datetime
time.time, time.time_ns = lambda: real() - slow, lambda: int((real() - slow) * 1e9)
class Slow(Real):
    @classmethod
    def now(cls, tz=None): return Real.fromtimestamp(time.time(), tz)
from pymilvus import connections, Collection, MilvusClient
datetime.datetime = Slow
logging.disable(50)
connections.connect(uri=sys.argv[1]); c = Collection("c"); m = MilvusClient(sys.argv[1])
def once():
    now = int(time.time() * 1000)
    return {"client_request_id": f"tidewater-retry:{uuid.uuid4().hex}:{now + 90_000}" + f":{now}"}
row = lambda key, **f: {"id": key, "vector": [1., 1., 0., 0.], **f}
for line in sys.stdin:
    try: exec(line); print("ok", flush=True)
    except BaseException as e: print(repr(str(e))[:600], flush=True)
"""


def slow_pymilvus(k, url, slow):
    p = k.spawn([sys.executable, "-c", SLOW_PY, url, str(slow)], text=True, bufsize=1, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    return lambda line: (print(line, file=p.stdin, flush=True), p.stdout.readline().strip())[1]


class Swallower(CallProxy):
    """While `hold` is set, each write is given to it instead of a gateway, and then fails as UNAVAILABLE."""
    hold, failure = None, grpc.StatusCode.UNAVAILABLE
    def service(self, details):
        def handle(request, context):
            headers = [h for h in details.invocation_metadata if h[0] != "user-agent"]
            forward = lambda: self.channels[self.turn].unary_unary(details.method)(request, metadata=headers)
            if (hold := self.hold) and details.method.endswith(("Insert", "Upsert", "Delete")):
                hold(forward)
                context.abort(self.failure, "upstream timed out")
            try:
                return forward()
            except grpc.RpcError as e:
                context.abort(e.code(), e.details())
        return grpc.unary_unary_rpc_method_handler(handle)


def node(k, address, program=NODE_UPSERTER):
    p = k.spawn(["node", "-e", program, address], cwd=node_sdk(), bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    return lambda key: p.stdin.write(b"%d\n" % key), p.stdout.readline


@bug(249)
@pytest.mark.minutes(2)
def test_two_node_upserts_lost_for_the_same_time(up):
    """A proxy loses two upserts that are sent 3 s apart, and fails each at its fixed timeout. Both rows are taken down meanwhile."""
    k = up()
    create(other := k.client(1))
    def case(key, wait):
        p = Swallower(k.gateways)
        send, reply = node(k, p.address)
        for x in key, key + 1:
            send(x)
            assert reply() == b"ok\n", "set-up"
        p.hold = lambda forward: time.sleep(wait)
        send(key); time.sleep(3); send(key + 1); time.sleep(2)
        p.hold = None
        other.delete("c", ids=[key, key + 1])
        print(wait, reply(), reply())
        p.server.stop(0)
        return ids(other, among=[key, key + 1])
    with ThreadPoolExecutor(4) as pool:
        back = {(key, wait): pool.submit(case, key, wait) for key, wait in [(10, 20), (30, 70)]}
    back = {c: f.result() for c, f in back.items() if f.result()}
    assert not back, f"retries brought back rows that were taken down: {back}"


@bug(250)
def test_own_client_on_a_link_that_has_become_slow(up):
    """Requests begin to take 450 ms. After six inserts, one is overtaken by a takedown that is sent 280 ms after it."""
    k = up()
    create(moderator := k.client(1))
    b = Balancer(k.gateways[0])
    send = own_client(k, b.address)
    assert send("insert 1") == "<nil>"
    b.delay = 0.45
    for key in range(6):
        print(send(f"insert {100 + key}"))
    pending = background(send, "insert 1")
    time.sleep(0.28)
    moderator.delete("c", ids=[1])
    assert not pending.done(), "set-up"
    print(pending.result())
    assert not ids(moderator, among=[1]), "a held insert undid a takedown"


def stuck_attempts_of_a_node_call(up, verb, fails_after=0):
    """A proxy fails all four attempts, and delivers each 3 s after it came. The call has long failed, and the row been written again."""
    k = up()
    create(other := k.client(1))
    p = Swallower(k.gateways)
    program = NODE_UPSERTER if verb == "upsert" else NODE_UPSERTER.replace("upsert", "deleteEntities").replace("data: [{id: +key, vector: [1, 1, 0, 0], price: 10}]", "expr: `id in [${key}]`")
    send, reply = node(k, p.address, program)
    for key in 100, 101:
        send(key)
        assert reply() == b"ok\n", "set-up"
    p.hold = lambda forward: (threading.Timer(3, attempt, [forward]).start(), time.sleep(fails_after))
    send(1)
    assert reply() != b"ok\n", "set-up: the call did not fail"
    other.upsert("c", [row(1, price=30)])
    time.sleep(4)
    p.server.stop(0)
    rows = [r["price"] for r in other.query("c", "id == 1", ["price"], consistency_level="Strong")]
    assert rows == [30], f"an attempt of a call that had failed undid a later, acknowledged upsert: {rows}"


@bug(208)
@pytest.mark.parametrize("verb", ["upsert", "delete"])
def test_stuck_attempts_of_a_node_call_that_failed_at_once(up, verb):
    stuck_attempts_of_a_node_call(up, verb)


@bug(251)
def test_stuck_attempts_of_a_node_call_that_each_timed_out(up):
    stuck_attempts_of_a_node_call(up, "upsert", fails_after=0.4)


@bug(252)
def test_node_client_with_a_slow_clock_and_no_retries(up):
    """Its clock is 2 s slow, and it resends nothing. Each of eight workers lists and takes down its own keys in turn."""
    k = up()
    create(k.client(1), shards=2)
    argv = ["node", "-e", NODE_WORK, k.gateways[0], "2000", '{"maxRetries": 0}']
    out = subprocess.run(argv, cwd=node_sdk(), capture_output=True, text=True, timeout=100)
    assert out.returncode == 0, "set-up: " + out.stderr
    assert not (failed := json.loads(out.stdout.splitlines()[-1])["failed"]), f"new calls failed: {failed}"


@bug(252)
def test_async_takedown_with_a_retry_id_and_a_slow_clock(up, slow=2):
    k = up()
    create(seller := k.client(1))
    run = slow_pymilvus(k, k.urls[0], slow)
    assert run("m.insert('c', [row(100)])") == "ok"
    for key in range(5):
        seller.insert("c", [row(key)])
        time.sleep(0.5)
        print(run(f"c.delete('id in [{key}]', _async=True, **once()).result()"))
    assert ids(seller) == [100], "new takedowns with a retry ID failed"


@bug(206)
def test_application_repeats_a_dated_id_that_is_then_delayed(up, delay=0.3):
    """Every clock is right. The first call is lost, and the row is taken down. The repeat, with the same ID and time, crosses a link that takes 0.3 s."""
    k = up()
    create(moderator := k.client(1))
    b = Balancer(k.gateways[0])
    seller = k.client(url=b.url)
    seller.insert("c", [row(1)])
    same = once()  # The first call, which bears this, never arrives.
    time.sleep(1)
    moderator.delete("c", ids=[1])
    time.sleep(1)
    b.delay = delay
    print(attempt(seller.upsert, "c", [row(1, price=2)], timeout=10, **same))
    assert not ids(moderator), "a repeat with the first attempt's ID and time undid a takedown"


def node_upsert_whose_mismatch_is_held(up, restarts_at):
    """The collection was made anew, so the seller's upsert is told of a new schema. That reply stalls for 2 s, and the row is taken down meanwhile."""
    class Stalling(CallProxy):
        armed = False

        def service(self, details):
            forward = super().service(details).unary_unary

            def handle(request, context):
                reply = forward(request, context)
                if self.armed and details.method.endswith("Upsert"):
                    self.armed, self.turn = False, restarts_at
                    time.sleep(2)
                return reply
            return grpc.unary_unary_rpc_method_handler(handle)

    k = up()
    create(moderator := k.client(1))
    send, reply = node(k, (p := Stalling(k.gateways)).address)
    for key in 1, 2:
        send(key)
        assert reply() == b"ok\n", "set-up: no upsert"
    moderator.drop_collection("c")
    create(moderator)
    moderator.insert("c", [row(1)])
    time.sleep(1)
    p.armed = True
    send(1)
    time.sleep(1)
    moderator.delete("c", ids=[1])
    reply()
    try:
        assert not ids(moderator), "an upsert that was sent a second before a takedown undid it"
        send(1)
        assert reply() == b"ok\n", "the key cannot be listed again"
    finally:
        p.server.stop(0)


@bug(203)
def test_node_upsert_that_restarts_after_a_held_reply(up):
    node_upsert_whose_mismatch_is_held(up, restarts_at=0)


@bug(259)
def test_node_upsert_that_restarts_at_another_gateway(up):
    node_upsert_whose_mismatch_is_held(up, restarts_at=1)


@bug(208)
@pytest.mark.parametrize("verb", ["upsert", "delete"])
def test_second_stuck_call_with_a_retry_id(up, verb):
    """A proxy delivers writes 3 s late, after their caller has timed out. The row has been written again meanwhile."""
    k = up()
    create(other := k.client(1))
    p = Swallower(k.gateways)
    seller = k.client(url="http://" + p.address)
    write = lambda key: seller.upsert("c", [row(key, price=10)], timeout=1, **once()) if verb == "upsert" else seller.delete("c", ids=[key], timeout=1, **once())
    write(100)
    write(101)
    p.hold = lambda forward: (threading.Timer(3, attempt, [forward]).start(), time.sleep(1.5))
    assert attempt(write, 102) is None, "set-up"
    time.sleep(1.5)
    assert attempt(write, 1) is None, "set-up: the call did not fail"
    other.upsert("c", [row(1, price=30)])
    time.sleep(3.5)
    p.server.stop(0)
    rows = [r["price"] for r in other.query("c", "id == 1", ["price"], consistency_level="Strong")]
    assert rows == [30], f"an attempt of a call that had failed undid a later, acknowledged upsert: {rows}"


@bug(261)
def test_load_beside_a_create_index(up):
    """The release and the drop of the index ended a second before one client loads and another creates the index."""
    k = up()
    create(loader := k.client(0))
    indexer, index = k.client(1), loader.prepare_index_params()
    index.add_index("vector", metric_type="L2", index_type="AUTOINDEX")
    for i in range(10):
        loader.release_collection("c")
        loader.drop_index("c", "vector")
        time.sleep(1)
        made = background(indexer.create_index, "c", index)
        time.sleep(i % 3 * 0.002)
        loaded = attempt(lambda: loader.load_collection("c") or True)
        made.result()
        assert loaded, "a new load was refused"


def own_client_with_its_clock_set_back(k, seconds):
    send = own_client(k, k.gateways[0])
    k.nodes["go"] = {"pid": k.processes[-1].pid}
    try:
        assert send("insert 100") == "<nil>", "set-up: no insert"
        stop(k, "go")
        shift_clock(k, "go", REALTIME, -seconds)
        k.signal("go", signal.SIGCONT)
    finally:
        del k.nodes["go"]
    for key in range(200, 207):
        send(f"insert {key}")
        time.sleep(0.5)
    return send


@bug(262)
def test_own_client_drops_after_its_clock_is_set_back(up):
    create((k := up()).client(1))
    assert own_client_with_its_clock_set_back(k, 10)("drop") == "<nil>", "a new drop was refused"


@bug(262)
@pytest.mark.minutes(2)
def test_own_client_deletes_after_its_clock_is_set_back(up):
    create((k := up()).client(1))
    send = own_client_with_its_clock_set_back(k, 30)
    assert (said := send("delete 1")) == "<nil>", f"a new takedown failed: {said}"
    for call in "restart", "delete 1", "insert 1", "drop":
        assert (said := send(call)) == "<nil>", f"{call} failed in a client whose clock was slow from the start: {said}"


@bug(206)
def test_pymilvus_dated_id_on_a_slow_link(up, delay=1.0):
    """Requests take 1 s. A takedown is sent 0.6 s after the upsert, and confirmed before that arrives."""
    k = up()
    create(moderator := k.client(1))
    b = Balancer(k.gateways[0])
    seller = k.client(url=b.url)
    seller.upsert("c", [row(1)], **once())
    b.delay = delay
    for key in range(4):
        seller.upsert("c", [row(100 + key)], **once())
    pending = background(lambda: attempt(seller.upsert, "c", [row(1, price=2)], timeout=20, **once()))
    time.sleep(0.6)
    moderator.delete("c", ids=[1])
    assert not ids(moderator, among=[1]) and not pending.done(), "set-up"
    print(pending.result())
    assert not ids(moderator, among=[1]), "an upsert that was sent 0.6 s before a takedown undid it"


@bug(265)
def test_async_takedown_with_a_retry_id_after_a_clock_step(up, step=1):
    k = up()
    create(seller := k.client(1))
    run = slow_pymilvus(k, k.urls[0], 0)
    assert run("c.delete('id in [999]', **once())") == "ok", "set-up"
    run(f"slow = {step}")
    for key in range(12):
        seller.insert("c", [row(key)])
        time.sleep(0.5)
        run(f"c.delete('id in [{key}]', _async=True, **once()).result()")
    assert ids(seller) == [], f"new takedowns with a retry ID failed: {ids(seller)}"


@bug(250)
def test_own_clients_late_drop_after_other_late_calls(up):
    """A proxy has begun to deliver writes 3 s late. It fails a drop at once, and still delivers it. The collection is made anew meanwhile."""
    class Slow(CallProxy):
        delay, drop = 0, None

        def service(self, details):
            def handle(request, context):
                headers = [h for h in details.invocation_metadata if h[0] != "user-agent"]
                forward = lambda: self.channels[0].unary_unary(details.method)(request, metadata=headers)
                if details.method.endswith("DropCollection"):
                    self.drop = forward
                    context.abort(grpc.StatusCode.DEADLINE_EXCEEDED, "upstream timed out")
                time.sleep(self.delay * details.method.endswith("Upsert"))
                return forward()
            return grpc.unary_unary_rpc_method_handler(handle)

    k = up()
    create(other := k.client(1))
    send = own_client(k, (p := Slow(k.gateways)).address)
    assert send("insert 1") == "<nil>", "set-up: no insert"
    p.delay = 3
    send("insert 100")
    send("insert 101")
    due = time.monotonic() + p.delay
    assert send("drop") != "<nil>", "set-up: the drop did not fail"
    other.drop_collection("c")
    create(other)
    other.insert("c", [row(7)])
    time.sleep(max(due - time.monotonic(), 0))
    attempt(p.drop)
    p.server.stop(0)
    assert other.has_collection("c") and ids(other) == [7], "a drop that had failed removed a collection that was created afterwards"

"""Resent and late writes that have a retry ID, come from Tidewater's own Go client, or are very old."""
import socket, subprocess, time, uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from pymilvus import Collection

from conftest import attempt, bug, create, eventually, ids, row
from programs import go_program
from scenarios import background, node_sdk, rows_within
from test_retries import NODE_SELLER, CallProxy, HoldingRelay, Relay, orm, take_down_once_listed

NODE_UPSERTER = """
const {MilvusClient} = require('@zilliz/milvus2-sdk-node');
const client = new MilvusClient({address: process.argv[1], logLevel: 'error'});
require('readline').createInterface({input: process.stdin}).on('line', key =>
  client.upsert({collection_name: 'c', data: [{id: +key, vector: [1, 1, 0, 0], price: 10}]})
    .then(r => r.status.reason || 'ok', e => e.message).then(console.log));
"""


def own_client(k, *addresses):
    """Starts Tidewater's own Go client, and returns a function that makes one call and returns its error, or "<nil>"."""
    p = k.spawn([go_program("own", "../ownclient"), *addresses], text=True, bufsize=1, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert p.stdout.readline() == "<nil>\n", "set-up: no client"
    return lambda line: (print(line, file=p.stdin, flush=True), p.stdout.readline().strip())[1]


def once(dated=True):
    now = int(time.time() * 1000)
    return {"client_request_id": f"tidewater-retry:{uuid.uuid4().hex}:{now + 60_000}" + (f":{now}" if dated else "")}


@bug(202)
def test_dated_rest_insert_with_a_retry_id_that_is_held(up):
    """As test_rest_insert_held_by_a_proxy_that_stays_connected[dated], but with a retry ID as well as a send time."""
    k = up()
    create(moderator := k.client(1))
    moderator.insert("c", [row(1)])
    k.rest("entities/insert", {"collectionName": "c", "data": [row(100)]})
    headers = {"client-request-unixmsec": str(now := int(time.time() * 1000))}
    headers |= {"tidewater-retry-id": uuid.uuid4().hex, "tidewater-retry-expiry": str(now + 60_000)}
    time.sleep(1)
    moderator.delete("c", ids=[1])
    time.sleep(1)
    attempt(k.rest, "entities/insert", {"collectionName": "c", "data": [row(1)]}, headers=headers)
    assert not ids(moderator, among=[1]), "a held insert brought back a row that was taken down"


@bug(202)
def test_own_client_retries_its_first_write(up):
    """The own client's link stalls for 3 s with an insert in it. After 1 s the row is taken down. The client retries by itself."""
    k = up()
    create(moderator := k.client(1))
    moderator.insert("c", [row(1)])
    relay = HoldingRelay(k.gateways[0])
    seller = own_client(k, relay.url.removeprefix("http://"))
    with relay.stalled(3):
        pending = background(seller, "insert 1")
        time.sleep(1)
        moderator.delete("c", ids=[1])
        assert not ids(moderator, among=[1]), "set-up: no takedown"
    print(pending.result())
    assert not ids(moderator, among=[1]), "the own client's retry brought back a row that was taken down"


@bug(206)
@pytest.mark.parametrize("dated", [True, False])
def test_pymilvus_retry_whose_first_attempt_was_lost(up, dated):
    """An update of row 1 is lost in a load balancer. A second later the row is taken down. The connection breaks, and pymilvus resends."""
    k = up()
    create(moderator := k.client(1))
    relay = HoldingRelay(k.gateways[0])
    seller = k.client(url=relay.url)
    seller.insert("c", [row(1)])
    stuck = list(relay.connections)
    for _, flowing in stuck:
        flowing.clear()
    pending = background(seller.upsert, "c", [row(1, price=2)], timeout=40, **once(dated))
    time.sleep(1)
    moderator.delete("c", ids=[1], timeout=20)
    assert ids(moderator) == [], "set-up: no takedown"
    time.sleep(1)
    for near, _ in stuck:
        attempt(near.shutdown, socket.SHUT_RDWR)
    print(pending.result())
    assert ids(moderator) == [], "pymilvus's automatic retry brought back a row that was taken down"


@bug(206)
def test_relistings_with_a_retry_id(up):
    """Each follows its takedown at once. An ID that says when it was made must pass with no challenge, which _async=True cannot answer."""
    k = up()
    create(client := k.client(), shards=2)
    collection = Collection("c", using=orm(k.gateways[0]))
    keys = list(range(8))
    for edition in range(10):
        client.delete("c", ids=keys, **once(dated=edition % 2))
        rows = [row(key, edition=edition) for key in keys]
        if edition % 2:
            collection.insert([keys, [r["vector"] for r in rows]], _async=True, **once()).result()
        else:
            client.insert("c", rows, **once(dated=False))
        assert eventually(lambda: ids(client) == keys), f"relisting {edition} did not apply"


@bug(203)
@pytest.mark.parametrize("sdk, then", [("node", "create"), ("node", "restore"), ("pymilvus with a retry ID", "create")])
def test_resent_insert_after_a_drop(up, sdk, then):
    folder, k = node_sdk(), up()
    moderator, relay = k.client(1), Relay(k.gateways[0])
    create(moderator)
    if sdk == "node":
        seller = k.spawn(["node", "-e", NODE_SELLER, relay.address], cwd=folder, bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        insert = lambda key: (seller.stdin.write(b"%d\n" % key), seller.stdout.readline())
    else:
        seller = k.client(url="http://" + relay.address)
        insert = lambda key: seller.insert("c", [row(key)], timeout=40, **once())
    insert(1)
    assert ids(moderator) == [1], "set-up: no insert"

    def meanwhile():
        take_down_once_listed(moderator, 2)
        if then == "restore":
            k.cli("backup", "c", k.dir / "backup")
        moderator.drop_collection("c")
        if then == "restore":
            k.cli("restore", "c", k.dir / "backup")
        else:
            create(moderator)
        assert eventually(lambda: not ids(moderator, among=[2])), "set-up: no collection"

    relay.lose_reply(lambda: insert(2), meanwhile)
    assert not ids(moderator, among=[2]), "the resent insert brought back a row that was taken down"
    insert(3)
    assert ids(moderator, among=[3]), "the client's next insert must work"


@bug(204)
def test_own_clients_abandoned_delete_by_filter(up):
    """The link stalls, and the client gives up. Row 1 is listed anew. The link then delivers the request together with its cancellation."""
    k = up()
    create(other := k.client(1))
    relay = HoldingRelay(k.gateways[0])
    send = own_client(k, relay.url.removeprefix("http://"))
    for edition in range(6):
        with relay.stalled(0):
            assert "unknown" in send("deletewhere id == 1"), "set-up: the call did not fail"
            other.insert("c", [row(1, edition=edition)])
            time.sleep(1)
        time.sleep(2)
        assert ids(other) == [1], "a call that had returned before a row was inserted erased it"


@bug(205)
@pytest.mark.minutes(2)
def test_calls_that_are_older_than_65_s(up):
    """Each case runs beside the others on a key of its own, with a wait of 75 s and, as its control, of 20 s."""
    folder, k = node_sdk(), up()
    create(other := k.client(1))
    other.insert("c", [row(0)])

    def resent(key, wait, meanwhile, gateway):
        """An upsert applies. An HTTP/2 proxy keeps its reply, and then fails the call, so the SDK resends it."""
        proxy = CallProxy(k.gateways)
        seller = k.spawn(["node", "-e", NODE_UPSERTER, proxy.address], cwd=folder, bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        upsert = lambda key: (seller.stdin.write(b"%d\n" % key), seller.stdout.readline())[1]
        assert upsert(key + 1000) == b"ok\n", "set-up: no upsert"
        said = proxy.lose_reply(lambda: upsert(key), lambda: (time.sleep(1), meanwhile(), time.sleep(wait), setattr(proxy, "turn", gateway)))
        proxy.server.stop(0)
        print(key, wait, said)

    def later_upsert(key, wait):
        resent(key, wait, lambda: other.upsert("c", [row(key, price=20)]), 0)
        return other.query("c", f"id == {key}", ["price"], consistency_level="Strong")[0]["price"] != 20

    def takedown(key, wait, gateway=0):
        resent(key, wait, lambda: other.delete("c", ids=[key]), gateway)
        return bool(ids(other, among=[key]))

    def takedown_and_failover(key, wait):
        return takedown(key, wait, 1)

    def dated_rest_insert(key, wait):
        other.insert("c", [row(key)])
        headers = {"client-request-unixmsec": str(int(time.time() * 1000))}
        time.sleep(1)
        other.delete("c", ids=[key])
        time.sleep(wait)
        attempt(k.rest, "entities/insert", {"collectionName": "c", "data": [row(key)]}, headers=headers)
        return bool(ids(other, among=[key]))

    cases = [(case, wait) for case in (later_upsert, takedown, takedown_and_failover, dated_rest_insert) for wait in (20, 75)]
    with ThreadPoolExecutor(len(cases)) as pool:
        undone = {f"{case.__name__} after {wait} s": pool.submit(case, key + 1, wait) for key, (case, wait) in enumerate(cases)}
    undone = [name for name, result in undone.items() if result.result()]
    assert not undone, f"an old call undid a later, acknowledged one: {undone}"


@bug(208)
@pytest.mark.parametrize("sdk", ["node", "pymilvus with a retry ID"])
def test_stuck_attempt_of_a_call_that_gave_up(up, sdk):
    """The load balancer keeps an upsert (price 10), drops its client and takes no new connections, so the SDK's retries run out and the call fails.
    Price 30 is then written and acknowledged. A second later the balancer delivers the first attempt, and closes that connection after 0.2 s."""
    folder, k = node_sdk(), up()
    create(other := k.client(1))
    relay = HoldingRelay(k.gateways[0])
    if sdk == "node":
        seller = k.spawn(["node", "-e", NODE_UPSERTER, relay.url.removeprefix("http://")], cwd=folder, bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        upsert = lambda key: (seller.stdin.write(b"%d\n" % key), seller.stdout.readline())[1] == b"ok\n"
    else:
        seller = k.client(url=relay.url)
        upsert = lambda key: bool(seller.upsert("c", [row(key, price=10)], timeout=3, **once()))
    assert upsert(100) and upsert(101), "set-up: no upsert"
    for _, flowing in relay.connections:
        flowing.clear()
    pending = background(upsert, 1)
    time.sleep(0.5)
    relay.listener.shutdown(socket.SHUT_RDWR)
    for near, _ in relay.connections:
        attempt(near.shutdown, socket.SHUT_RDWR)
    assert not pending.result(40), "set-up: the call did not fail"
    other.upsert("c", [row(1, price=30)])
    time.sleep(1)
    for _, flowing in relay.connections:
        flowing.set()
    time.sleep(1)
    price = other.query("c", "id == 1", ["price"], consistency_level="Strong")[0]["price"]
    assert price == 30, "an acknowledged upsert was overwritten by an attempt at a call that had failed before it began"


@bug(235)
@pytest.mark.parametrize("caller", ["pymilvus", "first_send_time"])
@pytest.mark.parametrize("between", ["force_sealed", "force_unsealed", "restore"])
def test_retry_id_across_a_recovery(up, between, caller):
    k = up()
    client = k.client()
    create(client)
    client.insert("c", [row(0)])
    k.cli("backup", "c", k.dir / "backups")
    *lost, survivor = k.replicas()
    if between.startswith("force"):
        k.kill(survivor)  # so that it is behind
    name, now = uuid.uuid4().hex, int(time.time() * 1000)
    if caller == "pymilvus":
        made = f":{now}" if between == "force_unsealed" else ""  # If the call itself is given up, only its time shows that it is old.
        upsert = lambda: client.upsert("c", [row(1)], timeout=20, client_request_id=f"tidewater-retry:{name}:{now + 90_000}{made}")
    else:
        headers = {"tidewater-retry-id": name, "tidewater-retry-expiry": str(now + 90_000), "client-request-unixmsec": str(now)}
        upsert = lambda: k.rest("entities/upsert", {"collectionName": "c", "data": [row(1)]}, headers=headers)
    upsert()  # Its reply is taken to be lost.
    time.sleep(1)
    client.delete("c", ids=[1])
    if between == "force_sealed":
        client.flush("c", timeout=30)
    if "force" in between:
        for node in lost:
            k.kill(node)
        if not k.alive(survivor):
            k.start(survivor)
            time.sleep(1)
        print(k.cli("force-recover", "--accept-data-loss").stdout)
    elif between == "restore":
        client.drop_collection("c")
        k.cli("restore", "c", k.dir / "backups")
    assert rows_within(client, 30) == [0], "set-up: the recovery did not keep the takedown"
    print("the retry returned", attempt(upsert))
    assert ids(client) == [0], "the retry applied a second time, and undid the takedown"


@bug(235)
def test_resent_node_delete_after_a_drop(up):
    """A delete applies, and its reply is lost. The collection is made anew, and the key is listed in it."""
    folder, k = node_sdk(), up()
    seller, relay = k.client(1), Relay(k.gateways[0])
    create(seller)
    seller.insert("c", [row(1), row(2)])
    program = NODE_SELLER.replace("insert", "deleteEntities").replace("data: [{id: +key, vector: [1, 1, 0, 0]}]", "expr: `id in [${key}]`")
    moderator = k.spawn(["node", "-e", program, relay.address], cwd=folder, bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    delete = lambda key: (moderator.stdin.write(b"%d\n" % key), moderator.stdout.readline())
    delete(1)
    assert ids(seller) == [2], "set-up: no delete"

    def meanwhile():
        assert eventually(lambda: not ids(seller)), "set-up: the delete did not apply"
        seller.drop_collection("c")
        create(seller)
        seller.insert("c", [row(2, edition=2)])

    relay.lose_reply(lambda: delete(2), meanwhile)
    assert ids(seller) == [2], "the resent delete erased a row of the new collection"


@bug(359)
def test_a_relisting_with_a_retry_id_outlasts_a_restart(up):
    """The call is made as the logs and the gateways stop, a second after the delete. It first arrives once they are back."""
    k = up()
    create(moderator := k.client())
    moderator.insert("c", [row(1)])
    moderator.delete("c", ids=[1])
    time.sleep(1)
    relisting, stopped = once(), ["stream-1", "stream-2", "stream-3", "gateway-1", "gateway-2"]
    for node in stopped:
        k.kill(node)
    time.sleep(3)
    for node in stopped:
        k.start(node)
    assert eventually(lambda: all(k.status(node).get("ready") for node in stopped), 45), "set-up: the nodes did not come back"
    seller = k.client(1)
    attempt(seller.upsert, "c", [row(1, price=2)], **relisting)
    assert ids(seller) == [1], "a relisting that was made after its key's delete was stopped"

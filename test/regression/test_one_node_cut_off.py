"""One node alone has lost the object store, or its links to some others."""
import time
from pathlib import Path

import pytest

from conftest import BINARY, attempt, bug, create, eventually, row
from scenarios import set_flag


def own_mount(k, node):
    """Restarts a node with its own path to the store, and returns a function that takes that away, as an unmount would."""
    link = k.dir / f"mount-{node}"
    link.symlink_to(k.dir / "store")
    k.kill(node)
    set_flag(k, node, "--store", link)
    k.start(node)
    assert eventually(lambda: k.status(node)["ready"], 60), "set-up: the node did not return"
    return link.unlink


def cut(k, node, others, action="fail"):
    for other in others:
        argv = k.nodes[other]["argv"]
        for direction in "to", "from":
            k.failpoint([node], f"link/{direction}/{argv[argv.index('--addr') + 1]}", action)


def filled(k):
    client = k.client()
    create(client)
    assert eventually(lambda: client.upsert("c", [row(key) for key in range(100)]), 60), "set-up: no rows were written"
    assert eventually(lambda: attempt(client.flush, "c", timeout=30), 60), "set-up: the rows were not sealed"
    return client


def search(client, name="c", timeout=7):
    return client.search(name, [[1.0, 1.0, 0.0, 0.0]], limit=3, consistency_level="Bounded", timeout=timeout)


def has_joined(k, node):
    return any(Path(k.nodes[node]["dir"]).rglob("*.wal")) and k.status(node)["ready"]


def assert_answers_or_is_unready(k, good, bad):
    """From 3 s after a fault, gateway-2 is not ready both before and after a search that it fails."""
    time.sleep(3)
    assert eventually(lambda: search(good), 60), "set-up: gateway-1 does not answer"
    end, failed = time.monotonic() + 10, 0
    while time.monotonic() < end:
        before = k.status("gateway-2").get("ready")
        if not attempt(search, bad) and before and k.status("gateway-2").get("ready"):
            failed += 1
        time.sleep(0.2)
    assert not failed, f"gateway-2 was ready while it alone failed {failed} searches"


@bug(230)
def test_drop_while_the_leader_lacks_the_store(up):
    k = up()
    unmount = {node: own_mount(k, node) for node in k.streams}
    client = filled(k)
    unmount[k.replicas()[0]]()
    attempt(client.delete, "c", ids=[5])
    attempt(client.drop_collection, "c", timeout=30)
    assert eventually(lambda: "c" not in client.list_collections(), 20, every=1), "the collection is still half dropped"
    create(client)


@bug(231)
def test_dead_replica_is_replaced_while_the_leader_lacks_the_store(up):
    k = up(stream=4)
    unmount = {node: own_mount(k, node) for node in k.streams}
    filled(k)
    replicas = k.replicas()
    spare, = set(k.streams) - set(replicas)
    unmount[replicas[0]]()
    k.kill(replicas[2])
    assert eventually(lambda: has_joined(k, spare), 40), "40 s after a replica died, the spare has not taken its place"


@bug(231)
def test_drain_of_a_leader_that_lacks_the_store(up):
    k = up(stream=4)
    unmount = {node: own_mount(k, node) for node in k.streams}
    filled(k)
    replicas = k.replicas()
    spare, = set(k.streams) - set(replicas)
    unmount[replicas[0]]()
    k.spawn([BINARY, "drain", replicas[0], "--node", k.nodes["meta-1"]["status_url"]])
    drained = eventually(lambda: has_joined(k, spare) and not k.status(replicas[0])["leader_of"], 30)
    assert drained, "30 s into the drain, the spare has not joined, or the node still leads"


@bug(232)
def test_stream_node_that_is_cut_off_from_its_peers_is_not_ready(up):
    k = up()
    client = filled(k)
    node = k.replicas()[1]
    cut(k, node, set(k.streams) - {node})
    attempt(client.insert, "c", [row(100)])
    assert eventually(lambda: not k.status(node)["ready"], 15), "15 s behind and with no leader, the node says that it is ready"


@bug(232)
def test_stream_node_whose_peers_are_dead_stays_ready(up):
    k = up()
    filled(k)
    leader, survivor, other = k.replicas()
    assert eventually(lambda: k.status(survivor)["ready"], 60), "set-up: the follower is not ready"
    k.kill(leader)
    k.kill(other)
    time.sleep(12)
    assert k.status(survivor)["ready"], "the only replica that is left says that it is not ready"


@bug(233)
@pytest.mark.parametrize("change", ["reload", "recreate"])
def test_gateway_with_an_outdated_catalog_is_not_ready(up, change):
    k = up()
    unmount = own_mount(k, "gateway-2")
    good, bad = filled(k), k.client(1)
    assert eventually(lambda: search(bad), 60), "set-up: gateway-2 does not answer"
    unmount()
    if change == "reload":
        good.release_collection("c", timeout=30)
        good.load_collection("c", timeout=30)
    else:
        good.drop_collection("c", timeout=30)
        create(good)
    assert_answers_or_is_unready(k, good, bad)


@bug(233)
def test_gateway_with_an_outdated_catalog_is_ready_while_no_other_has_the_store(up):
    k = up()
    unmount = [own_mount(k, node) for node in ("gateway-1", "gateway-2")]
    good, bad = filled(k), k.client(1)
    assert eventually(lambda: search(bad), 60), "set-up: gateway-2 does not answer"
    unmount[1]()
    good.release_collection("c", timeout=30)
    good.load_collection("c", timeout=30)
    assert eventually(lambda: not k.status("gateway-2")["ready"], 15), "gateway-2 stays ready"
    unmount[0]()
    assert eventually(lambda: k.status("gateway-2")["ready"], 15), "gateway-2 stays unready, although no gateway has the store"
    assert not eventually(lambda: not all(k.status(node)["ready"] for node in ("gateway-1", "gateway-2")), 4), "a gateway became unready"


@bug(234)
def test_gateway_that_is_cut_off_from_the_query_nodes_is_not_ready(up):
    k = up()
    good, bad = filled(k), k.client(1)
    time.sleep(4)  # for the gateways to adopt the view that has the sealed rows
    assert eventually(lambda: search(bad), 60), "set-up: gateway-2 does not answer"
    cut(k, "gateway-2", ["query-1", "query-2"])
    assert_answers_or_is_unready(k, good, bad)


def test_gateway_without_query_nodes_is_unready_only_while_another_has_them(up):
    """The part of bug 234 that is fixed."""
    k = up()
    good, bad = filled(k), k.client(1)
    time.sleep(4)  # for the gateways to adopt the view that has the sealed rows
    assert eventually(lambda: search(bad), 60), "set-up: gateway-2 does not answer"
    ready = lambda node: k.status(node)["ready"]
    cut(k, "gateway-2", ["query-1", "query-2"])
    assert eventually(lambda: not attempt(search, bad) and not ready("gateway-2"), 25), "gateway-2 stays ready"
    time.sleep(4)
    assert eventually(lambda: not ready("gateway-2"), 2), "gateway-2 is ready again, merely because no client calls it"
    cut(k, "gateway-1", ["query-1", "query-2"])
    assert eventually(lambda: ready("gateway-2"), 15), "gateway-2 stays unready, although no gateway has a query node"
    assert not eventually(lambda: not attempt(search, good) and not (ready("gateway-1") and ready("gateway-2")), 12), "a gateway became unready"


@bug(234)
def test_quiet_gateway_that_is_cut_off_from_the_query_nodes_is_not_ready(up):
    k = up()
    filled(k)
    bad = k.client(1)
    time.sleep(4)  # for the gateways to adopt the view that has the sealed rows
    assert eventually(lambda: search(bad), 60), "set-up: gateway-2 does not answer"
    cut(k, "gateway-2", ["query-1", "query-2"])
    noticed = eventually(lambda: not attempt(search, bad, timeout=1) and not k.status("gateway-2")["ready"], 15, every=4)
    assert noticed, "with a search every 5 s, gateway-2 is still ready after 15 s"


@bug(255)
@pytest.mark.parametrize("drained", ["leader", "follower"])
def test_drain_while_the_coordinator_cannot_reach_the_leader(up, drained):
    k = up(stream=4)
    filled(k)
    leader, follower, _ = replicas = k.replicas()
    spare, = set(k.streams) - set(replicas)
    cut(k, leader, [node for node in k.nodes if node.startswith("meta-")])
    time.sleep(8)  # for the coordinator's last report from the leader to be replaced
    k.spawn([BINARY, "drain", leader if drained == "leader" else follower, "--node", k.nodes["gateway-1"]["status_url"]])
    assert eventually(lambda: has_joined(k, spare), 40), "40 s into the drain, the spare has not joined"


@bug(256)
def test_dead_replica_is_replaced_while_one_spare_lacks_the_store(up):
    k = up(stream=5)
    unmount = {node: own_mount(k, node) for node in k.streams}
    filled(k)
    replicas = k.replicas()
    spares = sorted(set(k.streams) - set(replicas))
    unmount[spares[0]]()
    k.kill(replicas[-1])
    assert eventually(lambda: any(has_joined(k, node) for node in spares), 25), "25 s after a replica died, the healthy spare is still idle"


@bug(257)
def test_stream_node_that_is_cut_off_from_its_leader_alone_is_not_ready(up):
    k = up()
    client = filled(k)
    leader, node, _ = k.replicas()
    cut(k, node, [leader])
    attempt(client.insert, "c", [row(100)], timeout=5)
    assert eventually(lambda: not k.status(node)["ready"], 12), "12 s behind its leader, the node says that it is ready"


@bug(258)
def test_gateway_that_cannot_learn_of_a_new_collection_is_not_ready(up):
    k = up()
    unmount = own_mount(k, "gateway-2")
    good, bad = filled(k), k.client(1)
    assert eventually(lambda: search(bad), 60), "set-up: gateway-2 does not answer"
    unmount()
    create(good, "d")
    assert eventually(lambda: good.upsert("d", [row(1)]) and search(good, "d"), 60), "set-up: gateway-1 does not answer"
    noticed = eventually(lambda: attempt(search, bad, "d") or not k.status("gateway-2")["ready"], 8)
    assert noticed, "gateway-2 is ready while it alone fails the new collection's searches"

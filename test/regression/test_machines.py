"""Nodes that start under a new address, on a copied folder or on a full disk."""
import os, re, signal, subprocess, threading, time

import pytest

from conftest import BINARY, attempt, bug, create, eventually, row
from scenarios import all_ready, comes_back, count, give_new_address, live, lone, one_sealed_row, put_disk, rest, sealed_and_unsealed


@bug(113)
@pytest.mark.parametrize("clone", ["spare", "replica"])
def test_stream_node_on_a_cloned_folder(up, clone):
    """A stream node starts on a copy of another's folder, as a machine does that was made from its image. It is a spare, which
    takes the place of a replica that dies, or it is itself a replica. It may refuse to start. Otherwise it catches up
    as it would from an empty folder (promise 10), and the shard then survives the loss of one more replica."""
    k = up(stream=4, gateways=1)
    client, (leader, source, third) = one_sealed_row(k)
    (spare,) = set(k.streams) - {leader, source, third}
    node = spare if clone == "spare" else third
    k.kill(node)
    k.signal(source, signal.SIGSTOP)
    put_disk(k, node, k.nodes[source]["dir"])
    k.signal(source, signal.SIGCONT)
    k.start(node)
    time.sleep(3)
    if k.processes[-1].poll() is not None:
        return
    if clone == "spare":
        k.kill(third)
        assert eventually(lambda: third not in k.replicas(), 30), "the dead replica was not replaced"
    time.sleep(2)
    ready = eventually(lambda: k.status(node)["ready"], 30)
    status = k.cli("status", check=False).returncode
    k.kill(source)
    writable = eventually(lambda: client.insert("c", [row(2)], timeout=3), 15)
    assert ready and writable, f"caught up in 30 s: {ready}, while status exits with {status}; writes go on without {source}: {writable}"


@bug(62)
def test_stream_node_restarted_under_a_new_address(up):
    """One of three stream nodes comes back with its folder and a new --addr, as after a change of host name. It refuses to start, or
    it "joins as a new node", after which the shard again survives the loss of one other."""
    k = up()
    sealed_and_unsealed(k)
    leader, other, moved = k.replicas()
    k.kill(moved)
    give_new_address(k, moved)
    k.start(moved)
    time.sleep(20)  # A replica is replaced after about 10 s.
    if not k.alive(moved) or k.status(moved).get("problems"):
        return
    caught_up, status = eventually(lambda: k.status(moved)["ready"], 25), k.cli("status", check=False)
    k.kill(other)
    writes = eventually(lambda: rest(k, 0, "entities/insert", collectionName="c", data=[row(500)])["code"] == 0, 10)
    assert writes, f"the shard stalled on losing one node; the moved node had caught up: {caught_up}; status had exited with {status.returncode}"


@bug(62)
def test_every_stream_node_restarted_under_a_new_address(up):
    """All the stream nodes come back with intact folders and new addresses. They refuse to start, or the collection can be brought
    back, with force-recover if need be."""
    k = up()
    keys = sealed_and_unsealed(k)
    for node in k.streams:
        k.kill(node)
    for node in k.streams:
        give_new_address(k, node)
        k.start(node)
    time.sleep(15)
    if not all(k.alive(node) for node in k.streams):
        return
    done = k.cli("force-recover", "--accept-data-loss", check=False)
    assert eventually(lambda: set(range(100)) - {7} <= set(live(k)), 15), done.stdout


@bug(63)
def test_meta_node_rejoins_after_a_stray_node_used_the_store(up):
    """Somebody starts a node with the cluster's --store but forgets --meta, and stops it a few seconds later. Whether or not it was
    refused, a meta node that is restarted afterwards becomes ready."""
    k = up(meta=3)
    k.nodes["stray"] = {"argv": [BINARY, "node", "--roles", "meta", "--addr", "", "--dir", k.dir / "stray", "--store", k.dir / "store"]}
    give_new_address(k, "stray")
    k.start("stray")
    eventually(lambda: k.status("stray")["ready"], 10)
    k.kill("stray")
    k.kill("meta-1")
    k.start("meta-1")
    assert eventually(lambda: k.status("meta-1")["ready"], 40), f"it is not ready after 40 s, and reports {k.status('meta-1').get('problems')}"


@bug(62)
def test_lone_node_restarted_under_a_new_address(lone, tmp_path):
    """A cluster of one is restarted with another --addr, as when a container gets a new host name. The node refuses to start, or
    its collection works, after force-recover if need be."""
    k = lone(tmp_path / "store")
    assert all_ready(k), "set-up: the node did not start"
    keys = sealed_and_unsealed(k)
    k.kill("node")
    give_new_address(k, "node")
    k.start("node")
    time.sleep(12)
    if k.alive("node"):
        done = k.cli("force-recover", "--accept-data-loss", node="node", check=False)
        assert comes_back(k, keys), f"c is still stalled, and force-recover exited with {done.returncode}: {done.stdout}"


@bug(58)
def test_node_survives_a_disk_that_another_program_keeps_full(lone, tmp_path):
    """A node has every role, as docs/deployment.md advises. For 30 s another program, such as a runaway log, takes all the space
    on its disk. Calls may fail meanwhile, but the process lives, and work "resumes with no restart"."""
    small_disk = lambda folder: ["unshare", "-rm", "sh", "-c", 'mount -t tmpfs -o size=300m tmpfs "$0" && exec "$@"', folder]
    if not attempt(subprocess.run, [*small_disk(tmp_path / "node"), "true"], check=True, capture_output=True):
        pytest.skip("unshare cannot mount a tmpfs here")
    k = lone(tmp_path / "store", small_disk(tmp_path / "node"))
    assert all_ready(k), "set-up: the node did not start"
    sealed_and_unsealed(k)
    began = time.monotonic()
    with open(f"/proc/{k.nodes['node']['pid']}/root{tmp_path}/node/runaway.log", "wb", buffering=0) as runaway:
        while k.alive("node") and time.monotonic() < began + 30:
            for size in 1 << 20, 4096:
                while attempt(runaway.write, bytes(size)):
                    pass
            attempt(k.rest, "collections/drop", {"collectionName": "scratch"}, timeout=0.1)  # some news for etcd, as each seal is
            time.sleep(0.02)
        runaway.truncate(0)
    fatal = [line[:250] for line in (tmp_path / "output.log").read_text().splitlines() if '"fatal"' in line or '"panic"' in line]
    assert k.alive("node"), f"the process ended after {time.monotonic() - began:.0f} s: {fatal}"
    assert eventually(lambda: k.rest("entities/insert", {"collectionName": "c", "data": [row(500)]}))


@bug(58)
def test_full_disk_does_not_end_a_node_that_runs_etcd(up):
    """A node has the meta role beside another, as the first three machines of docs/deployment.md do. Something else
    fills its disk for ten seconds. Work resumes with no restart (docs/operate/disks-and-overload.md): the process
    lives, and its gateway answers."""
    small_disk = lambda folder: ["unshare", "-rm", "sh", "-c", 'mount -t tmpfs -o size=300m tmpfs "$0" && exec "$@"', folder]
    if not attempt(subprocess.run, [*small_disk(os.environ["REGRESSION_CACHE"]), "true"], check=True, capture_output=True):
        pytest.skip("unshare cannot mount a tmpfs here")
    k = up()
    node = k.nodes["meta-1"]
    k.kill("gateway-2")
    k.kill("meta-1")
    node["argv"][node["argv"].index("--roles") + 1] = "meta,gateway"
    node["argv"] += ["--api", k.gateways[1]]
    k.start("meta-1", small_disk(node["dir"]))
    assert eventually(lambda: k.status("meta-1")["ready"])
    client, filler, keys = k.client(0), f"/proc/{node['pid']}/root{node['dir']}/filler", 0
    create(client)
    with open(filler, "wb", buffering=0) as file:
        while attempt(file.write, bytes(1 << 16)):
            pass
    end = time.monotonic() + 10
    while time.monotonic() < end and k.alive("meta-1"):
        client.insert("c", [row(keys)], timeout=8)
        keys += 1
        attempt(client.flush, "c", timeout=2)
    assert k.alive("meta-1"), f"the process ended: {re.findall('.*fatal.{200}', (k.dir / 'output.log').read_text())}"
    os.remove(filler)
    assert eventually(lambda: count(k.client(1)) == keys)


@bug(58)
def test_meta_node_that_starts_on_a_full_disk_waits_for_room(up):
    """The only meta node starts on a disk that has no room at all. It lives and says why it is not ready,
    and once there is room it becomes ready and rows are sealed."""
    full_disk = lambda folder: ["unshare", "-rm", "sh", "-c",
                                'mount -t tmpfs -o size=100m tmpfs "$0" && { cat /dev/zero > "$0/filler" 2>/dev/null; exec "$@"; }', folder]
    if not attempt(subprocess.run, [*full_disk(os.environ["REGRESSION_CACHE"]), "true"], check=True, capture_output=True):
        pytest.skip("unshare cannot mount a tmpfs here")
    k = up(gateways=1)
    client, node = k.client(), k.nodes["meta-1"]
    create(client)
    k.kill("meta-1")
    k.start("meta-1", full_disk(node["dir"]))
    reported = eventually(lambda: "etcd_failed" in [problem["kind"] for problem in k.status("meta-1")["problems"]], 15)
    assert k.alive("meta-1") and reported, f"alive: {k.alive('meta-1')}; reported: {reported}"
    os.remove(f"/proc/{node['pid']}/root{node['dir']}/filler")
    assert eventually(lambda: k.status("meta-1")["ready"], 30)
    client.insert("c", [row(1)])
    assert eventually(lambda: client.flush("c", timeout=5) or True, 20)


@bug(306)
def test_ban_at_a_gateway_that_has_not_reached_etcd(up):
    """A gateway restarts while etcd is down. It serves writes, so an operator's command can use it."""
    k = up(gateways=1)
    one_sealed_row(k)
    k.kill("meta-1")
    k.kill("gateway-1")
    k.start("gateway-1")
    assert eventually(lambda: live(k) == [1]), "set-up: the gateway does not serve"
    done = k.cli("ban", "c", "1", "--reason", "counterfeit", check=False)
    assert done.returncode == 0 and live(k) == [], f"the row was not banned: {done.stdout}"


@bug(494)
def test_ban_at_another_node_that_has_not_reached_etcd(up):
    k = up(gateways=1)
    one_sealed_row(k)
    k.kill("meta-1")
    k.kill("index-1")
    k.start("index-1")
    assert eventually(lambda: "index-1" in k.page("index-1", "/members")), "set-up: the node did not start"
    done = k.cli("ban", "c", "1", "--reason", "counterfeit", node="index-1", check=False)
    assert done.returncode == 0 and live(k) == [], f"the row was not banned: {done.stdout}"


@bug(328)
def test_restore_waits_for_its_new_logs(up):
    """The log replicas stall for 8 s just as a restore creates its collection."""
    k = up(gateways=1)
    client, _ = one_sealed_row(k)
    k.cli("backup", "c", k.dir / "backups")
    client.drop_collection("c")
    k.failpoint(k.streams, "log/sync", "sleep 8s")
    command = k.spawn([BINARY, "restore", "c", k.dir / "backups", "--node", k.dir], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert eventually(lambda: command.poll() is not None or "RESTORING" in k.cli("status", check=False).stdout, 60), "set-up"
    time.sleep(1)
    k.failpoint(k.streams, "log/sync", "")
    said, _ = command.communicate(timeout=120)
    assert command.returncode == 0 and live(k) == [1], f"the restore gave up: {said}"


@bug(348)
def test_a_read_waits_for_new_logs(up):
    """The log replicas stall for 6 s just as a collection is created, and another caller reads it as soon as it exists."""
    k = up(gateways=1)
    k.failpoint(k.streams, "log/sync", "sleep 6s")
    creating = threading.Thread(target=rest, args=(k, 0, "collections/create"), kwargs={"collectionName": "c", "dimension": 4})
    creating.start()
    assert eventually(lambda: rest(k, 0, "collections/has", collectionName="c")["data"]["has"]), "set-up"
    time.sleep(1)
    k.failpoint(k.streams, "log/sync", "")
    reply = rest(k, 0, "entities/query", collectionName="c", filter="id > 0", consistencyLevel="Strong")
    creating.join()
    assert reply["code"] == 0, reply

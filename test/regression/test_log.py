"""The shards' logs: bad and full disks, replicas that come and go, and force-recover."""
import os, re, shutil, subprocess, time
from pathlib import Path
from signal import SIGCONT, SIGSTOP

import numpy as np
import pytest
from pymilvus import DataType

from conftest import BINARY, attempt, bug, create, eventually, ids, row
from scenarios import SECRET, background, comes_back, destroyed, force_is_refused, live, metric, one_sealed_row, put_disk, reconnect, rest, rows_within, set_flag


def test_force_recover_on_lagging_replica(up):
    """After a power cut the leader is gone for good. Of two running survivors, force-recover is given the one behind.
    Nothing is lost: the shard recovers alone, or the command uses the complete replica, or refuses this one."""
    k = up(stream=4)
    client = k.client()
    create(client)
    client.insert("c", [row(1)])
    time.sleep(1)
    leader, lagging, complete = k.replicas()
    k.signal("index-1", SIGSTOP)  # nothing more is sealed
    k.signal(lagging, SIGSTOP)
    time.sleep(0.2)
    client.delete("c", ids=[1])
    client.insert("c", [row(2)])
    assert ids(client) == [2]
    for node in k.nodes:
        k.kill(node)
    for node in k.nodes.keys() - {leader}:
        k.start(node)
    writable = lambda: k.rest("entities/insert", {"collectionName": "c", "data": [row(3)]})
    force = lambda node, check: k.cli("force-recover", "c/0", "--accept-data-loss", node=node, check=check)
    if not eventually(writable, 15) and force(lagging, check=False).returncode:
        k.kill(lagging)
        force(complete, check=True)
        k.start(lagging)
    k.kill("gateway-1")  # it may remember writes that the log has lost
    k.start("gateway-1")
    assert eventually(writable)
    keys = ids(k.client())
    assert keys == [2, 3], f"the rows are {keys}, not [2, 3], though a running replica had every write"


def test_failed_log_disk(up):
    """Every log write fails on one follower, with a spare node at hand. Up to 40 s later the other follower dies.
    The node or `tidewater status` has reported the fault, and the spare has taken over, so writes go on."""
    k = up(stream=4)
    client, reported = k.client(), False
    create(client)
    insert = lambda: client.insert("c", [row(1)], timeout=8)
    insert()
    time.sleep(1)
    _, bad, other = k.replicas()

    def looks_healthy():
        status = k.cli("status", check=False)
        return k.status(bad).get("ready") and not status.returncode and re.search(rf"^{bad} .*\d +ready$", status.stdout, re.M)

    assert looks_healthy()
    k.failpoint([bad], "log/write", "fail")
    end = time.monotonic() + 40
    while time.monotonic() < end:
        assert eventually(insert, 10)
        reported = reported or not looks_healthy()
        time.sleep(0.2)
    k.kill(other)
    replaced = eventually(insert, 10)
    assert reported and replaced, f"the failed disk was reported: {reported}; writes survive one more loss: {replaced}"


def test_full_log_disks(up):
    """Sealing pauses until the log replicas' 40 MB disks are full and inserts stop. Then it resumes.
    Within 45 s, and with no restart, the shard takes deletes and inserts again."""
    small_disk = lambda folder: ["unshare", "-rm", "sh", "-c", 'mount -t tmpfs -o size=40m tmpfs "$0" && exec "$@"', folder]
    if not attempt(subprocess.run, [*small_disk(os.environ["REGRESSION_CACHE"]), "true"], check=True, capture_output=True):
        pytest.skip("unshare cannot mount a tmpfs here")
    k = up()
    for node in k.streams:
        k.kill(node)
        os.makedirs(k.nodes[node]["dir"], exist_ok=True)
        k.start(node, small_disk(k.nodes[node]["dir"]))
        assert eventually(lambda: k.status(node)["ready"])
    client, rows = k.client(), 0
    create(client, dimension=256)

    def insert(n):
        vectors = np.random.rand(n, 256).astype("f4")
        return client.insert("c", [{"id": rows + i, "vector": v} for i, v in enumerate(vectors)], timeout=8)

    k.signal("index-1", SIGSTOP)
    for n in 1000, 1:
        while rows < 60_000 and attempt(insert, n):
            rows += n
    assert 0 < rows < 60_000, "set-up: the disks did not fill"
    k.signal("index-1", SIGCONT)
    recovered = eventually(lambda: client.delete("c", ids=[1], timeout=8) and insert(1000), 45)
    assert recovered, "the shard still takes no writes 45 s after sealing resumed"
    assert ids(client, among=[0, 1, rows - 1]) == [0, rows - 1]


def await_replacement(k, dead):
    assert eventually(lambda: dead not in k.replicas(), 40), "set-up: the dead replica was not replaced"


@bug(5)
def test_old_disk_meets_a_replaced_replica(up):
    """One replica's node dies and is replaced, and another's is drained. Later the power fails. The third replica comes back with an
    old disk, the node that was dead comes back too, and the two newer replicas are slow to start. Only one disk is bad, so
    the shard waits for them (promise 10): row 1 stays deleted, and every acknowledged insert is there in the end."""
    k = up(stream=5)
    client, (drained, old, dead) = one_sealed_row(k)
    k.signal(old, SIGSTOP)
    shutil.copytree(k.nodes[old]["dir"], k.dir / "snapshot")
    k.signal(old, SIGCONT)
    k.kill(dead)
    await_replacement(k, dead)
    k.cli("drain", drained)
    newer = set(k.replicas()) - {old}
    assert len(newer) == 2, "set-up: the third replica has moved too"
    k.signal("index-1", SIGSTOP)  # the next two writes are only in the log
    client.delete("c", ids=[1])
    client.insert("c", [row(2)])

    for node in k.nodes.keys() - {dead}:
        k.kill(node)
    put_disk(k, old, k.dir / "snapshot")
    for node in k.nodes.keys() - newer:
        k.start(node)
    client = reconnect(k)
    early = rows_within(client, 12)
    expected = [2, 3] if attempt(client.insert, "c", [row(3)], timeout=8) else [2]
    time.sleep(5)  # for a seal
    for node in newer:
        k.start(node)
    assert eventually(lambda: all(k.status(node)["ready"] for node in newer), 30), "the shard did not recover"
    final = rows_within(client, 20)
    assert early in (None, [2]) and final in (expected, [2, 3]), f"the rows were {early} at first, and are {final}, not {expected}"


@bug(6)
def test_force_recover_after_an_earlier_one(up):
    """Two replicas are down, and force-recover goes on from the third, which then acknowledges a delete. The power fails, and only
    the first two come back. force-recover without its flag must not go on from their older log and say that nothing is lost.
    If it does go on, what they acknowledge must survive the third one's return."""
    k = up()
    client, (forced, *others) = one_sealed_row(k)
    k.kill("index-1")  # as when the two machines took etcd's majority with them, and nothing more is sealed
    for node in others:
        k.kill(node)
    k.cli("force-recover", "--accept-data-loss", node="meta-1")
    assert eventually(lambda: client.delete("c", ids=[1], timeout=8)) and ids(client) == [], "set-up: the forced shard does not work"

    for node in forced, "gateway-1", "gateway-2":
        k.kill(node)
    for node in *others, "gateway-1", "gateway-2":
        k.start(node)
    client = reconnect(k)
    second = k.cli("force-recover", node="meta-1", check=False)
    meanwhile, expected = None, []
    if second.returncode == 0:
        assert eventually(lambda: client.insert("c", [row(2)], timeout=8)), "set-up: the resumed shard does not work"
        meanwhile, expected = ids(client), [2]
    k.start(forced)
    assert eventually(lambda: all(k.status(node)["ready"] for node in k.streams), 30), "the shard did not recover"
    time.sleep(2)
    final = rows_within(client, 20)
    assert meanwhile in (None, [2]) and final == expected, \
        f"the rows were {meanwhile}, and are {final} now that {forced} is back, not {expected}. The command said:\n{second.stdout}"


@bug(7)
def test_force_recover_without_etcd_keeps_takedowns(up):
    """A replica is down during a delete. Then the other two are lost, with two of the three meta nodes, and it comes back.
    Both gateways have run throughout and have seen the delete, so force-recover applies it again, as its help says, or refuses."""
    k = up(meta=3)
    client, (*lost, survivor) = one_sealed_row(k)
    k.kill("index-1")  # the delete is only in the log
    k.kill(survivor)
    assert eventually(lambda: client.delete("c", ids=[1], timeout=8))
    assert ids(client) == ids(k.client(1)) == []
    for node in *lost, "meta-1", "meta-2":
        k.kill(node)
    k.start(survivor)
    time.sleep(5)
    forced = k.cli("force-recover", "--accept-data-loss", node=survivor, check=False)
    if forced.returncode == 0:
        assert rows_within(client, 20) == [], f"the deleted row is back. The command said:\n{forced.stdout}"


@bug(7)
def test_force_recover_without_etcd(up):
    """Two machines of three are lost for good, each with its stream node and its meta node, as is usual when every machine
    runs every role. force-recover --accept-data-loss brings the shard back on the third."""
    k = up(meta=3)
    client, (*lost, survivor) = one_sealed_row(k)
    for node in "meta-1", "meta-2", *lost:
        k.kill(node)
    time.sleep(15)
    forced = k.cli("force-recover", "--accept-data-loss", node=survivor, check=False)
    assert forced.returncode == 0, forced.stdout
    assert eventually(lambda: client.insert("c", [row(2)], timeout=8), 15) and ids(client) == [1, 2]


def log_files(k, node):
    return sorted(Path(k.nodes[node]["dir"]).rglob("shard-*/*.wal"))


@bug(59)
def test_log_file_with_a_bad_sector(up):
    """A follower comes back with a log file that gives an I/O error when read. The rest of its disk works, and there is a spare node.
    Within 30 s it has copied the log afresh (promise 10) or been replaced, so the shard survives the restart of another replica."""
    k = up(stream=4)
    client, (_, damaged, other) = one_sealed_row(k)
    k.kill(damaged)
    file = log_files(k, damaged)[-1]
    file.unlink()
    file.symlink_to("/proc/self/mem")  # reading this from its start fails with EIO
    k.start(damaged)
    mended = eventually(lambda: k.status(damaged)["ready"], 30)  # a node that has been replaced is ready too
    time.sleep(2)
    k.kill(other)
    k.start(other)
    writable = eventually(lambda: client.insert("c", [row(2)], timeout=3), 20)
    assert mended and writable, f"mended: {mended}; writes go on after a restart: {writable}; {k.status(damaged).get('problems')}"
    assert ids(client) == [1, 2]


@bug(178)
def test_folder_in_place_of_a_log_file(up):
    """Two replicas come back with a folder in place of a log file. Both report it, and keep their logs. One's file is put back.
    The other then copies the log afresh, although its folder cannot be removed, and comes back from another restart."""
    k = up()
    client, (_, *damaged) = one_sealed_row(k)
    k.kill("index-1")  # nothing more is sealed
    client.insert("c", [row(2)])
    files = {}
    for node in damaged:
        k.kill(node)
    for node in damaged:
        files[node] = log_files(k, node)[-1]
        files[node].rename(k.dir / f"aside-{node}")
        (files[node] / "inside").mkdir(parents=True)
    time.sleep(2)  # the leader steps down
    for node in damaged:
        k.start(node)
    for node in damaged:
        assert eventually(lambda: "is a directory" in str(k.status(node)["problems"]), 15), f"{node} does not say why it is not running"
    repaired, left = damaged
    k.kill(repaired)
    shutil.rmtree(files[repaired])
    (k.dir / f"aside-{repaired}").rename(files[repaired])
    k.start(repaired)
    for _ in range(2):
        assert eventually(lambda: k.status(left)["ready"], 30), f"the log was not copied afresh: {k.status(left).get('problems')}"
        assert comes_back(k, [1, 2])
        k.kill(left)
        k.start(left)


@bug(177)
@pytest.mark.parametrize("logs", ["lost", "returning"])
def test_restore_after_force_recover_gave_up_a_takedown(up, logs):
    """A row is backed up and taken down, and force-recover gives up the takedown. A restore of that backup
    cannot know every delete. It must warn and refuse, even after a later backup and a drop. The later backup needs no consent."""
    k = up(gateways=1)
    client, (*lost, survivor) = one_sealed_row(k)
    backups = k.dir / "backups"
    client.insert("c", [row(2)])
    k.cli("backup", "c", backups)
    (before,) = os.listdir(backups / "c")
    k.kill("index-1")  # nothing more is sealed
    k.kill(survivor)
    assert eventually(lambda: client.delete("c", ids=[2], timeout=8))
    for node in *lost, "gateway-1":
        k.kill(node)
    for node in survivor, "gateway-1", "index-1":
        k.start(node)
    assert eventually(lambda: k.cli("force-recover", "--accept-data-loss", node="meta-1"), 40)
    assert comes_back(k, [1, 2]), "set-up: the takedown was not given up"
    for node in lost:
        if logs == "lost":
            for log in list(Path(k.nodes[node]["dir"]).rglob("shard-*-0")):
                shutil.rmtree(log)
        k.start(node)
    left = [1, 2] if logs == "lost" else [1]  # A log that returns brings the takedown back.
    client = reconnect(k)
    assert eventually(lambda: create(client, "other") or True), "set-up: no collection can be created"
    assert eventually(lambda: live(k) == left, 40), f"the rows are not {left}"

    def refuses(when):
        done = k.cli("restore", "c", backups, "--backup", before, "--as", "copy", check=False)
        assert done.returncode and "WARNING" in done.stdout and "force-recover" in done.stdout, f"{when}, the copy has {live(k, 'copy')}:\n{done.stdout}"

    refuses("after the recovery")
    client.insert("c", [row(3)], timeout=8)
    client.flush("c", timeout=30)
    k.cli("backup", "c", backups)
    refuses("after a seal and a backup")
    k.cli("restore", "c", backups, "--as", "later")
    assert live(k, "later") == [*left, 3]
    client.delete("c", ids=[2], timeout=8)  # as the operator was told to
    client.drop_collection("c")
    refuses("after a drop")
    k.cli("restore", "c", backups, "--backup", before, "--accept-missing-takedowns")
    assert comes_back(k, [1])


@bug(60)
def test_deletes_fill_the_log_disks(up):
    """Sealing pauses, and deletes go on until the replicas' 16 MB disks are full or the deletes are refused. Then sealing resumes,
    and seals them all. Within 45 s, and with no restart, the logs have let go of them and the shard takes a delete."""
    small_disk = lambda folder: ["unshare", "-rm", "sh", "-c", 'mount -t tmpfs -o size=16m tmpfs "$0" && exec "$@"', folder]
    if not attempt(subprocess.run, [*small_disk(os.environ["REGRESSION_CACHE"]), "true"], check=True, capture_output=True):
        pytest.skip("unshare cannot mount a tmpfs here")
    k = up()
    for node in k.streams:
        k.kill(node)
        os.makedirs(k.nodes[node]["dir"], exist_ok=True)
        k.start(node, small_disk(k.nodes[node]["dir"]))
        assert eventually(lambda: k.status(node)["ready"])
    client, deleted = k.client(), 0
    schema = client.create_schema().add_field("id", DataType.VARCHAR, is_primary=True, max_length=100)
    client.create_collection("c", schema=schema.add_field("vector", DataType.FLOAT_VECTOR, dim=4), num_shards=1)
    client.insert("c", [{"id": "stolen", "vector": [1, 0, 0, 0]}])

    k.signal("index-1", SIGSTOP)
    while deleted < 400_000 and attempt(client.delete, "c", ids=[f"{deleted + i:0100}" for i in range(2000)], timeout=8):
        deleted += 2000
    assert 50_000 < deleted < 400_000, "set-up: the disks did not fill"
    k.signal("index-1", SIGCONT)
    assert eventually(lambda: client.delete("c", ids=["stolen"], timeout=8), 45), \
        f"the shard still takes no delete 45 s after sealing resumed:\n{k.cli('status', check=False).stdout}"


def logs_hold(k, nodes, text):
    return [node for node in nodes if any(text.encode() in (attempt(file.read_bytes) or b"") for file in log_files(k, node))]


@bug(70)
def test_returning_replica_whose_peers_have_moved(up):
    """A stream node dies and is replaced, a row is deleted, and the shard's other two replicas are moved by a drain. The node returns.
    It catches up: within 30 s its log of the deleted row is gone, and a drain of it ends."""
    k = up(stream=6)
    client = k.client()
    create(client)
    client.insert("c", [row(1, note=SECRET)])
    *peers, dead = k.replicas()
    assert eventually(lambda: logs_hold(k, [dead], SECRET), 2), "set-up: the row is not in the log"
    k.kill(dead)
    client.delete("c", ids=[1])
    await_replacement(k, dead)
    k.cli("drain", *peers)
    k.start(dead)
    assert eventually(lambda: k.status(dead)["ready"])
    erased = eventually(lambda: not logs_hold(k, [dead], SECRET), 30)
    drained = attempt(subprocess.run, [BINARY, "drain", dead, "--node", k.dir], timeout=15, check=True, capture_output=True)
    assert erased and drained, f"the row was erased: {erased}; the drain ended: {bool(drained)}"


@bug(92)
def test_delete_that_matches_nothing(up):
    """A row is deleted by a filter and sealed. The same delete is sent again and matches nothing, and the collection then lies idle.
    The logs lose the row's bytes within a couple of minutes, as they do without the second delete. This takes 150 s when it fails."""
    k = up()
    client = k.client()
    create(client)
    client.insert("c", [row(1, seller=7, note=SECRET)])
    assert logs_hold(k, k.streams, SECRET), "set-up: the row is not in the log"
    assert client.delete("c", filter="seller == 7")["delete_count"] == 1
    client.flush("c", timeout=30)
    time.sleep(10)
    client.delete("c", filter="seller == 7")
    assert eventually(lambda: not logs_hold(k, k.streams, SECRET), 135, every=1), \
        f"the deleted row is still in the logs of {logs_hold(k, k.streams, SECRET)}, which are no longer trimmed"


@bug(61)
def test_force_recover_when_every_replica_is_gone_for_good(up):
    """All three machines that hold a shard are lost, with their addresses. Three other stream nodes are alive, and every row is sealed.
    As the runbook's table says for "fewer, or none", force-recover --accept-data-loss brings the shard back with its sealed rows."""
    k = up(stream=6)
    client = k.client()
    create(client)
    client.insert("c", [row(key) for key in range(100)])
    client.flush("c")
    for node in k.replicas():
        k.kill(node)
    time.sleep(12)
    done = k.cli("force-recover", "--accept-data-loss", check=False)
    assert done.returncode == 0 and comes_back(k, list(range(100))), done.stdout


@bug(7)
def test_force_recover_after_a_restart_without_etcd_asks_slow_gateways(up):
    """As test_force_recover_without_etcd_keeps_takedowns, but the command must succeed. The survivor has restarted without etcd,
    so it knows of no gateway, and every gateway takes 3 s to hear from it."""
    k = up(meta=3)
    client, (*lost, survivor) = one_sealed_row(k)
    k.kill("index-1")  # the delete is only in the log
    k.kill(survivor)
    assert eventually(lambda: client.delete("c", ids=[1], timeout=8))
    for node in *lost, "meta-1", "meta-2":
        k.kill(node)
    k.start(survivor)
    time.sleep(3)
    k.failpoint(["gateway-1", "gateway-2"], "link/from/*", "sleep 3s")
    forced = k.cli("force-recover", "--accept-data-loss", node=survivor, check=False)
    k.failpoint(["gateway-1", "gateway-2"], "link/from/*", "")
    if forced.returncode:  # It may refuse while a gateway cannot be consulted, but not afterwards.
        forced = k.cli("force-recover", "--accept-data-loss", node=survivor, check=False)
    assert forced.returncode == 0 and rows_within(client, 20) == [], f"the takedown was not kept. The command said:\n{forced.stdout}"


@bug(7)
def test_force_recover_on_a_node_that_is_cut_off(up):
    """One replica is cut off from every node and from etcd, which to it looks like the loss of the other machines.
    force-recover --accept-data-loss is sent to it by mistake. It refuses, and the working shard loses nothing."""
    k = up()
    client, (*_, alone) = one_sealed_row(k)
    k.kill("index-1")  # the insert is only in the log
    for direction in "to", "from":
        k.failpoint([alone], f"link/{direction}/*", "fail")
    client.insert("c", [row(2)])
    time.sleep(5)
    forced = k.cli("force-recover", "--accept-data-loss", node=alone, check=False)
    for direction in "to", "from":
        k.failpoint([alone], f"link/{direction}/*", "")
    time.sleep(3)
    assert forced.returncode and "is running" in forced.stdout and rows_within(client, 20) == [1, 2], f"the command said:\n{forced.stdout}"


@bug(6)
def test_force_recover_on_logs_that_an_earlier_one_left_behind(up):
    """force-recover goes on from one replica, which is then lost. The other two return, with an insert that it lacked. They kept
    their logs, so a second force-recover goes on from them, and says that it may lose writes. The first replica's return changes nothing."""
    k = up()
    client, (*others, forced) = one_sealed_row(k)
    k.kill("index-1")  # nothing more is sealed
    k.kill(forced)
    client.insert("c", [row(2)])
    for node in others:
        k.kill(node)
    k.start(forced)
    k.cli("force-recover", "--accept-data-loss", node="meta-1")
    assert eventually(lambda: client.delete("c", ids=[1], timeout=8)) and ids(client) == [], "set-up: the forced shard does not work"
    k.kill(forced)
    for node in others:
        k.start(node)
    second = k.cli("force-recover", "--accept-data-loss", node="meta-1")
    assert "An earlier force-recover" in second.stdout and rows_within(client, 20) == [2], f"the command said:\n{second.stdout}"
    client.insert("c", [row(3)])
    k.start(forced)
    assert eventually(lambda: all(k.status(node)["ready"] for node in k.streams), 30), "the shard did not recover"
    assert rows_within(client, 20) == [2, 3], "the first forced log took over again"


@bug(7)
def test_force_recover_when_the_lost_machines_are_silent(up):
    """Two machines are lost, each with a stream node and a gateway. Unlike killed processes, they do not refuse connections, but
    never answer. force-recover --accept-data-loss brings the shard back, once it is told that they are destroyed."""
    k = up(gateways=3)
    client, (*lost, _) = one_sealed_row(k)
    for node in *lost, "gateway-2", "gateway-3":
        k.signal(node, SIGSTOP)
    time.sleep(3)
    force_is_refused(k, lost)
    forced = k.cli("force-recover", "--accept-data-loss", *destroyed(lost), node="meta-1", check=False)
    for node in *lost, "gateway-2", "gateway-3":
        k.kill(node)
    assert forced.returncode == 0, forced.stdout
    assert eventually(lambda: client.insert("c", [row(2)], timeout=8), 15) and ids(client) == [1, 2]


def set_links(k, nodes, peers, action):
    """Gives an action to the links between some nodes and some peers, in both directions and with no way round."""
    k.failpoint(nodes, "detour", action and "fail")
    for argv in (k.nodes[peer]["argv"] for peer in peers):
        for direction in "to", "from":
            k.failpoint(nodes, f"link/{direction}/{argv[argv.index('--addr') + 1]}", action)


@bug(129)
@pytest.mark.parametrize("store", ["slow", "down"])
def test_paused_majority_wakes_after_a_force(up, store):
    """Two replicas and a gateway are paused, and said to be destroyed. force-recover goes on from the third, and row 1 is taken down.
    They wake, with calls waiting at the gateway. Either they reach the store in 0.3 s and the third replica not at all,
    or the third replica in 0.05 s and the store not at all. They acknowledge no write that is then lost, and do not show row 1."""
    k = up()
    client, (*paused, survivor) = one_sealed_row(k)
    client.insert("c", [row(2)])
    assert live(k, gateway=1) == [1, 2]
    paused.append("gateway-2")
    k.failpoint(paused[:2], "blob/read", {"slow": "sleep 300ms", "down": "fail"}[store])
    set_links(k, paused, [survivor], {"slow": "fail", "down": "sleep 50ms"}[store])
    for node in paused:
        k.signal(node, SIGSTOP)
    time.sleep(3)
    force_is_refused(k, paused)
    k.cli("force-recover", "--accept-data-loss", *destroyed(paused[:2]), node="meta-1")
    assert eventually(lambda: client.delete("c", ids=[1], timeout=8)), "set-up: the forced shard does not work"

    calls = [background(rest, k, 1, "entities/delete", collectionName="c", filter="id in [2]"), background(live, k, gateway=1)]
    time.sleep(0.2)
    for node in paused:
        k.signal(node, SIGCONT)
    time.sleep(3)
    k.failpoint(paused, "blob/read", "")
    set_links(k, paused, [survivor], "")
    deleted, shown = (call.result() for call in calls)
    assert eventually(lambda: all(k.status(node)["ready"] for node in k.streams), 30), "the shard did not recover"
    final = rows_within(client, 20)
    acknowledged = deleted and deleted["code"] == 0
    assert (shown is True or 1 not in (shown or [])) and not (acknowledged and final), \
        f"a strong query showed {shown}; the delete of row 2 was answered with {deleted}, and the rows are {final}"


@pytest.mark.parametrize("store", [pytest.param("returns", marks=bug(129)), pytest.param("stays away", marks=bug(129))])
def test_force_recover_beside_a_majority_that_is_cut_off(up, store):
    """Two replicas and a gateway are cut off from the other nodes, from etcd and from the store, and go on working. force-recover
    is refused until they are stopped. They start again once it has recorded its decision, with or without the store. The command does not
    report success while they still acknowledge takedowns."""
    k = up()
    client, (*far, _) = one_sealed_row(k)
    assert live(k, gateway=1) == [1]
    far.append("gateway-2")
    near = k.nodes.keys() - far
    meta = k.nodes["meta-1"]["argv"]
    host, port = meta[meta.index("--addr") + 1].split(":")
    etcd = f"link/to/{host}:{int(port) + 2}"
    set_links(k, far, near, "fail")
    for name in "blob/read", etcd:
        k.failpoint(far, name, "fail")
    time.sleep(4)
    force_is_refused(k, far)
    for node in far[:2]:
        k.kill(node)
    command = background(k.cli, "force-recover", "--accept-data-loss", node="meta-1", check=False)
    forced_epoch = lambda: any(int(file.name.split("-")[0]) for file in (k.dir / "store/logs").rglob("members/*"))
    assert eventually(forced_epoch, 30, every=0.01), "set-up: the command recorded nothing"
    if store == "returns":
        k.failpoint(["gateway-2"], "blob/read", "")
    else:
        assert command.result().returncode == 0, f"set-up: {command.result().stdout}"
    for node in far[:2]:
        k.start(node)
    assert eventually(lambda: all(k.status(node) for node in far)), "set-up: the replicas did not start"
    if store != "returns":
        k.failpoint(far, "blob/read", "fail")
        set_links(k, far, near, "fail")
    succeeded = eventually(lambda: command.done() and command.result().returncode == 0, 10)
    deleted = succeeded and (attempt(rest, k, 1, "entities/delete", collectionName="c", filter="id in [1]") or {}).get("code") == 0
    for name in "blob/read", etcd:
        k.failpoint(far, name, "")
    set_links(k, far, near, "")
    assert command.result().returncode == 0, f"set-up: {command.result().stdout}"
    assert eventually(lambda: all(k.status(node)["ready"] for node in k.streams), 30), "the shard did not recover"
    assert rows_within(client, 20) == ([] if deleted else [1]), "a takedown that was acknowledged after the recovery is lost"


@bug(131)
def test_force_recover_beside_a_majority_that_keeps_etcd(up):
    """As above, and the store stays away. But the meta node is on the side that is cut off, and to that side the store and one
    stream node merely seem to be down. The command is refused, and the takedowns that they go on acknowledging are kept."""
    k = up()
    client, (*far, survivor) = one_sealed_row(k)
    assert live(k, gateway=1) == [1]
    far += ["gateway-2", "meta-1"]
    near = k.nodes.keys() - far
    meta = k.nodes["meta-1"]["argv"]
    host, port = meta[meta.index("--addr") + 1].split(":")

    def cut(action):
        set_links(k, far, near, action)
        k.failpoint(far, "blob/read", action)
        k.failpoint(near, f"link/to/{host}:{int(port) + 2}", action)

    cut("fail")
    time.sleep(5)
    force_is_refused(k, far, node=survivor)
    assert eventually(lambda: rest(k, 1, "entities/delete", collectionName="c", filter="id in [1]")["code"] == 0), "the majority takes no takedown"
    cut("")
    assert eventually(lambda: all(k.status(node)["ready"] for node in k.streams), 30), "set-up: the shard did not recover"
    assert rows_within(client, 20) == [], "a takedown that was acknowledged after the command is lost"


def cut_off_replicas(k, replicas, new_spares=False):
    """Cuts off a shard's replicas with the second gateway. Returns a function that heals the cut.
    New spares start only after the cut, so the replicas miss no stream node."""
    spares = [node for node in k.streams if node not in replicas and new_spares]
    for node in spares:
        k.kill(node)
    if spares:
        def are_dead():
            status = k.cli("status", check=False).stdout
            return all(re.search(rf"^{node} .*\b(?i:dead|down)\b", status, re.M) for node in spares)
        assert eventually(are_dead), f"set-up: the spares did not leave: {k.cli('status', check=False).stdout}"
    far = [*replicas, "gateway-2"]
    near = k.nodes.keys() - far
    meta = k.nodes["meta-1"]["argv"]
    host, port = meta[meta.index("--addr") + 1].split(":")

    def cut(action):
        set_links(k, far, near, action)
        for name in "blob/read", f"link/to/{host}:{int(port) + 2}":
            k.failpoint(far, name, action)

    cut("fail")
    time.sleep(5)
    if spares:  # The injected fault spares a watch of etcd that is open, which would tell the replicas of a spare that started sooner.
        noticed = lambda: all("lost the object store" in (k.dir / f"logs/{node}.log").read_text() for node in replicas)
        assert eventually(noticed), "set-up: the replicas have not noticed the cut"
    for node in spares:
        k.start(node)
    assert eventually(lambda: all(k.status(node) for node in spares)), "set-up: the spares did not start"
    return lambda: cut("")


def force_recover_without(k, replicas):
    """Cuts off a shard's replicas with the second gateway, and forces the shard to go on by stating, falsely, that they are
    destroyed. Returns a function that heals the cut."""
    heal = cut_off_replicas(k, replicas, new_spares=True)
    forced = k.cli("force-recover", "--accept-data-loss", *destroyed(replicas), node="gateway-1", check=False)
    assert forced.returncode == 0, f"set-up: {forced.stdout}"
    return heal


@pytest.mark.parametrize("case", ["running_spares", "new_spares"])
@bug(875, case="running_spares")
@bug(572, case="new_spares")
def test_force_recover_beside_every_replica(up, case):
    """As above, but all three replicas are cut off. If the spares are new, only the store and etcd seem to them to be down."""
    k = up(stream=6)
    client, replicas = one_sealed_row(k)
    assert live(k, gateway=1) == [1], "set-up: the row is not there"
    heal = cut_off_replicas(k, replicas, new_spares=case == "new_spares")
    force_is_refused(k, replicas, node="gateway-1")
    assert eventually(lambda: rest(k, 1, "entities/delete", collectionName="c", filter="id in [1]")["code"] == 0), "the replicas take no takedown"
    assert not live(k), "the other side shows a row whose takedown was acknowledged"
    heal()
    assert rows_within(client, 20) == [], "a takedown that was acknowledged after the command still shows"


@pytest.mark.parametrize("replicas_are", ["reconnected", "restarted"])
@bug(690)
def test_takedowns_of_replicas_that_return_after_force_recover(up, replicas_are):
    """As above. The old side takes down rows 1 and 2 and bans row 3, and the new side then lists 2 and 3 again.
    When the old replicas return, their takedowns apply, except to the row that may be listed again."""
    k = up(stream=6)
    client, replicas = one_sealed_row(k)
    client.insert("c", [row(2), row(3), row(4)])
    client.flush("c", timeout=30)
    assert live(k, gateway=1) == [1, 2, 3, 4], "set-up: the rows are not there"
    heal = force_recover_without(k, replicas)
    assert eventually(lambda: rest(k, 1, "entities/delete", collectionName="c", filter="id in [1, 2]")["code"] == 0), "set-up: no delete"
    assert eventually(lambda: rest(k, 1, "bans/create", collectionName="c", id=3, reason="fake")["code"] == 0), "set-up: no ban"
    assert eventually(lambda: client.upsert("c", [row(2), row(3)], timeout=10)), "set-up: the new log takes no write"
    client.flush("c", timeout=60)
    restarted = replicas if replicas_are == "restarted" else []
    for node in restarted:
        k.kill(node)
    for node in restarted:
        k.start(node)
    assert eventually(lambda: heal() or True), "set-up: a node did not start"
    assert eventually(lambda: live(k) == [2, 4], 40), f"after the old replicas' return the rows are {live(k)}"
    assert eventually(lambda: not list(k.dir.rglob("*.superseded"))) and rows_within(client, 20) == [2, 4], "the saved takedowns did not settle"


@bug(130)
def test_reads_after_two_of_three_machines_are_lost(up):
    """Two machines of three are lost for good, each with its stream, meta and query node. They held both copies of a region.
    Once force-recover has brought the shard back on the third, whose query node is idle, the rows can be read."""
    k = up(meta=3, query=3)
    k.kill("query-3")
    time.sleep(4)  # so that it is given no region
    client, (*lost, survivor) = one_sealed_row(k)
    k.start("query-3")
    for node in "meta-1", "meta-2", "query-1", "query-2", *lost:
        k.kill(node)
    time.sleep(5)
    k.cli("force-recover", "--accept-data-loss", node=survivor)
    assert eventually(lambda: client.insert("c", [row(2)], timeout=8), 15), "set-up: the forced shard does not work"
    assert comes_back(k, [1, 2], 15), "reads are still refused 15 s after the shard came back"


@bug(130)
def test_the_last_meta_node_goes_on_and_the_others_return(up):
    """Two meta nodes of three are lost, and no shard is stalled. After force-recover, with no consent to any loss, rows are
    sealed again. The two then return, and join the etcd that the third has started."""
    k = up(meta=3)
    client, (stream, *_) = one_sealed_row(k)
    for node in "meta-1", "meta-2":
        k.kill(node)
    time.sleep(5)
    k.cli("force-recover", node=stream)
    client.insert("c", [row(2)])
    assert attempt(client.flush, "c", timeout=15), "nothing is sealed after force-recover"
    for node in "meta-1", "meta-2":
        k.start(node)
    assert eventually(lambda: all(k.status(node)["ready"] for node in k.nodes)), "the meta nodes did not return"
    assert ids(client) == [1, 2]


@bug(189)
def test_replica_whose_folder_cannot_be_listed(up):
    """A follower comes back with a file in place of one shard's folder. Its other replicas work, and there is a spare node.
    That replica is replaced (P63), and the node is ready again once the file has been removed."""
    k = up(stream=4)
    client, (_, damaged, _) = one_sealed_row(k)
    create(client, "other", shards=4)
    collection = client.describe_collection("c")["collection_id"]
    k.kill(damaged)
    folder, = Path(k.nodes[damaged]["dir"]).rglob(f"shard-{collection}-0")
    shutil.rmtree(folder)
    folder.touch()
    k.start(damaged)
    assert eventually(lambda: "not a directory" in str(k.status(damaged)["problems"])), "set-up: the node does not report the folder"
    assert eventually(lambda: damaged not in k.replicas(), 60, every=1), "the replica has not been replaced"
    assert comes_back(k, [1])
    folder.unlink()
    assert eventually(lambda: k.status(damaged)["ready"], 60), f"the node has not recovered: {k.status(damaged).get('problems')}"


@bug(212)
def test_dead_replica_is_replaced_beside_a_node_with_one_bad_folder(up):
    """A follower of c comes back with a file in place of another collection's folder, and its log of c intact. The other follower
    dies, and two spare nodes start. c still has a majority, so both followers are replaced (P63)."""
    k, spares = up(stream=5), ["stream-4", "stream-5"]
    for node in spares:
        k.kill(node)
    time.sleep(7)  # so that they are listed as dead, and are given no replica
    client, (leader, damaged, dead) = one_sealed_row(k)
    create(client, "other", shards=1)
    client.insert("other", [row(1)])
    folder = f"shard-{client.describe_collection('other')['collection_id']}-0"
    assert eventually(lambda: any(Path(k.nodes[damaged]["dir"]).rglob(folder))), "set-up: the node has no replica of the other collection"
    k.kill(damaged)
    folder, = Path(k.nodes[damaged]["dir"]).rglob(folder)
    shutil.rmtree(folder)
    folder.touch()
    k.start(damaged)
    started = time.monotonic()
    assert eventually(lambda: "not a directory" in str(k.status(damaged)["problems"])), "set-up: the node does not report the folder"

    def follows_again():
        """After a start, a replica takes no entries and gives no votes until it has heard from every other voter."""
        running = time.monotonic() - started
        age = metric(k, damaged, "tidewater_stream_tick_age_seconds", 'shard="c/0"')
        return age != 0 and age + 1 < running
    assert eventually(follows_again, 30), "set-up: the restarted replica of c has applied no new entry"
    k.kill(dead)
    time.sleep(7)
    for node in spares:
        k.start(node)
    assert comes_back(k, [1]), "set-up: c does not work"
    assert eventually(lambda: dead not in k.replicas(), 40, every=1), "c works and has two spare nodes, but its dead replica has not been replaced"
    assert eventually(lambda: set(k.replicas()) == {leader, *spares}, 40, every=1), "the replica beside the bad folder has not been moved"
    assert comes_back(k, [1])


@bug(194)
def test_drop_of_a_collection_whose_replicas_always_panic(up):
    """Every replica of a shard panics whenever it starts. The operator follows docs/operate/recovery.md for a drop
    that finds a shard stalled: force-recover, and drop it again. The collection is then gone."""
    up.__self__.env["TIDEWATER_EXIT_ON_PANIC"] = "0"
    k = up()
    client, replicas = one_sealed_row(k)
    k.failpoint(replicas, "stream/replica", "panic c")
    assert eventually(lambda: all(metric(k, node, "tidewater_panics_total") >= 2 for node in replicas), 60), "set-up: the replicas do not panic"
    attempt(k.spawn([BINARY, "force-recover", "--accept-data-loss", "--node", k.dir]).wait, 20)
    reply = attempt(rest, k, 0, "collections/drop", collectionName="c")
    assert eventually(lambda: not client.has_collection("c"), 5), f"the collection is still there after force-recover and a drop: {reply}"


@bug(194)
@pytest.mark.parametrize("dead", [0, 1])
def test_drop_of_replicas_that_panic_keeps_their_unsealed_takedowns(up, dead):
    """A delete and a ban are only in the log when its replicas begin to panic. Both bind a restore after the drop."""
    up.__self__.env["TIDEWATER_EXIT_ON_PANIC"] = "0"
    k = up(gateways=1, index=1)
    create(client := k.client())
    client.insert("c", [row(key) for key in range(4)])
    k.cli("backup", "c", k.dir / "backups")
    replicas = k.replicas()
    k.failpoint(replicas, "seal/before", "fail")
    client.delete("c", ids=[1])
    assert rest(k, 0, "bans/create", collectionName="c", id=[2], reason="counterfeit")["code"] == 0, "set-up: the ban failed"
    k.failpoint(replicas, "stream/replica", "panic c")
    assert eventually(lambda: all(metric(k, node, "tidewater_panics_total") >= 3 for node in replicas), 60), "set-up: the replicas do not panic"
    for node in replicas[:dead]:
        k.kill(node)
    reply = rest(k, 0, "collections/drop", collectionName="c")
    assert reply["code"] == 0 and not client.has_collection("c"), f"the drop failed: {reply}"

    for name in ("stream/replica", "seal/before"):
        k.failpoint(replicas[dead:], name, "")
    for node in replicas[:dead]:
        k.start(node)
    assert eventually(lambda: all(k.status(node)["ready"] for node in replicas)), "a stream node is not ready after the drop"
    k.cli("restore", "c", k.dir / "backups")
    assert ids(client) == [0, 3], "the restore undid a takedown"
    assert "banned" in str(rest(k, 0, "entities/upsert", collectionName="c", data=[row(2)])), "the ban was lost"


def take_role_away(k, node):
    k.kill(node)
    set_flag(k, node, "--roles", "index")
    k.start(node)


@bug(242)
def test_node_that_gives_up_the_stream_role(up):
    """A replica is restarted without the stream role, and without a drain. Its log goes once another node has taken its place."""
    k = up(stream=4)
    create(client := k.client())
    client.insert("c", [row(1, note=SECRET), row(2)])
    node = k.replicas()[1]
    assert eventually(lambda: logs_hold(k, [node], SECRET), 2), "set-up: the row is not in the log"
    take_role_away(k, node)
    client.delete("c", ids=[1])
    await_replacement(k, node)
    assert eventually(lambda: not logs_hold(k, [node], SECRET), 30), "the deleted row is still in the log of a running node"
    assert eventually(lambda: k.status(node).get("problems") == []) and ids(client) == [2]


@bug(242)
def test_log_that_is_still_needed_outlasts_the_stream_role(up):
    """Every replica is restarted without the stream role by mistake. Each reports its log and keeps it, so no row is lost."""
    k = up()
    create(client := k.client())
    k.signal("index-1", SIGSTOP)  # nothing is sealed
    client.insert("c", [row(1)])
    for node in k.streams:
        take_role_away(k, node)
    reports = lambda node: "logs_left_behind" in str(k.status(node))
    assert eventually(lambda: all(map(reports, k.streams))), "a node does not report the log that it no longer trims"
    for node in k.streams:
        k.kill(node)
        set_flag(k, node, "--roles", "stream")
        k.start(node)
    assert rows_within(client, 30) == [1], "the row is lost"


@bug(242)
def test_node_that_gives_up_the_query_role(up):
    """A query node is restarted with another role. Its copies of the vectors go, since nothing would erase a deleted row from them."""
    k = up(query=3)
    node = "query-1"
    folder = Path(k.nodes[node]["dir"]) / "query"
    k.kill(node)
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "vectors").write_text(SECRET)
    set_flag(k, node, "--roles", "index")
    k.start(node)
    assert eventually(lambda: not folder.exists(), 20), "the query role's files are still there"


@bug(243)
@pytest.mark.minutes(2)
def test_log_that_no_node_can_replace_loses_a_deleted_row(up):
    """One of only three stream nodes is restarted without that role. Its log should lose a deleted row as the other two do."""
    k = up()
    create(client := k.client())
    client.insert("c", [row(1, note=SECRET), row(2)])
    *others, node = k.replicas()
    assert eventually(lambda: logs_hold(k, [node], SECRET), 2), "set-up: the row is not in the log"
    take_role_away(k, node)
    client.delete("c", ids=[1])
    client.flush("c", timeout=30)
    assert eventually(lambda: not logs_hold(k, others, SECRET), 150, every=1), "set-up: the running replicas did not trim their logs"
    assert eventually(lambda: not logs_hold(k, [node], SECRET), 10), "the deleted row is still in the log of a running node"

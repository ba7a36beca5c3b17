"""How long the cluster remembers deletes, and what it forgets."""
import json
import os
import signal
import time

import grpc

from conftest import attempt, bug, create, eventually, ids, row
from scenarios import restart

DAY = 86400


def upsert_sent_at(k, sent, key):
    body = json.dumps({"collectionName": "c", "data": [row(key)]}).encode()
    return k.http(f"{k.urls[0]}/v2/vectordb/entities/upsert", body, headers={"client-request-unixmsec": str(int(sent * 1000))})


def test_requests_that_are_days_late(up):
    """The takedown is older than the minute for which deletes count against any send time."""
    create(client := (k := up()).client())
    assert k.cli("horizon").stdout.strip() == "168h0m0s"
    client.insert("c", [row(1)])
    client.delete("c", ids=[1])
    time.sleep(67)
    upsert_sent_at(k, time.time() - 6 * DAY, 1)
    assert ids(client) == [], "a request that was six days late undid a takedown"
    said = upsert_sent_at(k, time.time() - 6 * DAY, 2)
    assert ids(client) == [2], f"a late request that undoes nothing said {said}"
    said = upsert_sent_at(k, time.time() - 8 * DAY, 3)
    assert ids(client) == [2] and "refused" in said and "horizon" in said, f"a request from beyond the horizon said {said}"


def test_a_takedown_is_kept_for_the_horizon_though_clocks_jump(up):
    """The stream nodes restart too, and the table of deletes has overflowed, so only the stored record knows of the takedown."""
    create(client := (k := up()).client())
    assert "at least" in k.cli("horizon", "1s", check=False).stdout
    k.cli("horizon", "40s")
    time.sleep(4)
    client.insert("c", [row(1)])
    sent = time.time()
    time.sleep(0.5)
    deleted = time.monotonic()
    client.delete("c", ids=list(range(1, 230_000)), timeout=30)
    client.flush("c")

    def kept(folder):
        return sum(f.stat().st_size for f in (k.dir / "store" / folder).rglob("*") if f.is_file()) > 230_000 * 8

    restart(k, *k.streams)
    assert eventually(lambda: all(k.status(node)["ready"] for node in k.streams)), "set-up: the stream nodes did not return"
    k.failpoint([*k.streams, "meta-1"], "clock", "shift 720h")
    while time.monotonic() < deleted + 35:
        client.upsert("c", [row(0)])
        upsert_sent_at(k, sent, 1)
        assert ids(client) == [0], "a late request undid the takedown"
        assert eventually(lambda: kept("last-writes") and kept("takedowns"), 1), "a record expired early"
        time.sleep(1)
    assert eventually(lambda: not kept("last-writes") and not kept("takedowns"), 60), "the records did not expire"
    assert "horizon" in upsert_sent_at(k, sent, 1) and ids(client) == [0], "the late request was let in once the record had expired"


def test_records_expire_without_a_gap_while_nodes_fail(up):
    """A restart leaves a replica only its last 4,096 deletes, so the stored record decides. A gap in it would stop the new key."""
    create(client := (k := up()).client())
    k.cli("horizon", "16s")
    takedowns, checked, end = [], 0, time.monotonic() + 50
    while time.monotonic() < end:
        key, sent = 10_000 * (len(takedowns) + 1), time.time()
        time.sleep(0.3)
        assert eventually(lambda key=key: client.delete("c", ids=list(range(key, key + 5000)), timeout=8)), "set-up: the delete failed"
        takedowns.append((key, sent))
        match len(takedowns) % 4:
            case 0:
                restart(k, *k.streams)
            case 1:
                restart(k, k.replicas()[0])
            case 2:
                k.signal(leader := k.replicas()[0], signal.SIGSTOP)
                time.sleep(2)
                k.signal(leader, signal.SIGCONT)
            case 3 if len(takedowns) < 8:
                restart(k, "meta-1")
        time.sleep(1.5)
        for key, sent in takedowns:
            said = attempt(upsert_sent_at, k, sent, key) or ""
            checked += "must not undo" in said
            if 4 < time.time() - sent < 11:
                assert eventually(lambda key=key, sent=sent: '"code":0' in upsert_sent_at(k, sent, -key - len(takedowns)), 4), "a late insert of a new key was stopped"
    assert eventually(lambda: ids(client) is not None) and checked > 20, f"set-up: only {checked} requests reached a shard"
    assert ids(client) == [], "a late request undid a takedown"
    kept = sum(attempt(os.path.getsize, f) or 0 for f in (k.dir / "store/last-writes").rglob("v1-*")) // 16
    assert kept < 5000 * (len(takedowns) - 2), f"{kept} deletes are kept, of {len(takedowns)} calls"


@bug(277)
def test_etcd_forgets_a_dropped_collection(up):
    create(client := (k := up()).client())
    client.insert("c", [row(1)])
    client.flush("c")
    key = b"/tidewater/notice/view/%d" % client.describe_collection("c")["collection_id"]
    host, port = k.nodes["meta-1"]["addr"].split(":")
    with grpc.insecure_channel(f"{host}:{int(port) + 2}") as channel:
        def listed():
            return key in channel.unary_unary("/etcdserverpb.KV/Range")(bytes([10, len(key)]) + key, timeout=5)

        assert eventually(listed), "set-up: the collection has no notice"
        client.drop_collection("c")
        assert eventually(lambda: not listed(), 15), "etcd still has the dropped collection's notice"

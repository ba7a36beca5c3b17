"""A standby as an operator rehearses it. test/operations has the kills, the fence and the last takedowns."""
import shutil
import signal
import subprocess
import time

import pytest
from pymilvus import DataType, MilvusException

from conftest import BINARY, attempt, bug, eventually, row
from scenarios import background


def test_a_drill_with_string_keys_leaves_the_primary_alone(up, second_cluster):
    k = up(stream=3, query=1)
    client, primary, standby = k.client(), k.dir / "store", k.dir / "standby"

    def keys(c):
        return sorted(r["id"] for r in c.query("c", 'id != ""', ["id"], consistency_level="Strong", timeout=30))

    def run(*args):
        return subprocess.run([BINARY, *args], text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=60, check=False)

    client.create_collection("c", dimension=2, id_type="string", max_length=8, num_shards=2)
    client.insert("c", [{"id": key, "vector": [1, 2]} for key in "abc"]), client.flush("c", timeout=60)
    with open(k.dir / "copier.log", "w") as log:
        copier = k.spawn([BINARY, "standby", "--from", primary, "--to", standby], stdout=log)
    assert eventually(lambda: "is current" in (k.dir / "copier.log").read_text(), 60)
    copier.terminate()
    assert copier.wait(30) == 0

    # It is as if the copier had stopped between a ban and its view.
    k.cli("ban", "c", "b", "--reason", "counterfeit"), client.flush("c", timeout=60)
    shutil.copytree(primary / "bans", standby / "bans", dirs_exist_ok=True)
    promoted = run("promote", "--store", standby, "--accept-data-loss", "--drill")
    assert promoted.returncode == 0, promoted.stdout

    rehearsal = second_cluster.up(stream=3, query=1, store=standby).client()
    assert keys(rehearsal) == ["a", "c"]
    with pytest.raises(MilvusException, match="banned"):
        rehearsal.insert("c", [{"id": "b", "vector": [1, 2]}])
    rehearsal.insert("c", [{"id": "d", "vector": [1, 2]}]), client.insert("c", [{"id": "e", "vector": [1, 2]}])
    assert keys(rehearsal) == ["a", "c", "d"] and keys(client) == ["a", "c", "e"]


@bug(1747)
def test_a_name_that_moved_after_the_last_seal_keeps_its_bans(up, second_cluster):
    k = up(stream=3, query=1)
    client, standby = k.client(), k.dir / "standby"
    names = {"old": "int", "new": "int", "live": "string", "next": "string"}
    for name, key_type in names.items():
        client.create_collection(name, dimension=2, id_type=key_type, max_length=8, num_shards=2, timeout=30)
    client.create_alias("old", "shop"), k.cli("ban", "shop", "7", "--reason", "counterfeit"), k.cli("ban", "live", "x", "--reason", "counterfeit")
    for name in names:
        client.flush(name, timeout=60)

    k.signal("meta-1", signal.SIGSTOP)  # Nothing more is sealed.
    try:
        client.alter_alias("new", "shop", timeout=60), client.drop_collection("live", timeout=60), client.rename_collection("next", "live", timeout=60)
        stop_when(k, start_copier(k), "is current", "yet to seal")
    finally:
        k.signal("meta-1", signal.SIGCONT)
    if "is current" not in (k.dir / "copier.log").read_text():  # The first copy that has the moves is the one to promote.
        copy(k)
    subprocess.run([BINARY, "promote", "--store", standby, "--accept-data-loss", "--drill"], capture_output=True, timeout=60, check=True)

    promoted = second_cluster.up(stream=3, query=1, store=standby).client()
    for name, free, banned in ("shop", 8, 7), ("live", "y", "x"):
        promoted.insert(name, [{"id": free, "vector": [1, 2]}], timeout=60)
        assert not attempt(promoted.insert, name, [{"id": banned, "vector": [1, 2]}], timeout=30), f"{name} took a key whose ban the standby has"


def start_copier(k):
    with open(k.dir / "copier.log", "w") as log:
        return k.spawn([BINARY, "standby", "--from", k.dir / "store", "--to", k.dir / "standby"], stdout=log)


def stop_when(k, copier, *words):
    assert eventually(lambda: any(word in (k.dir / "copier.log").read_text() for word in words), 60), "set-up: the copier says nothing"
    copier.terminate(), copier.wait(30)


def copy(k):
    stop_when(k, start_copier(k), "is current")


def promote(k, second, *flags):
    subprocess.run([BINARY, "promote", "--store", k.dir / "standby", "--accept-data-loss", *flags], capture_output=True, timeout=60, check=True)
    return second.up(stream=3, query=1, store=k.dir / "standby")


def versions(client, name="c"):
    return {r["id"]: r["version"] for r in client.query(name, "id >= 0", ["id", "version"], consistency_level="Strong", timeout=30)}


def fill(client, name):
    schema = client.create_schema()
    schema.add_field("id", DataType.INT64, is_primary=True), schema.add_field("vector", DataType.FLOAT_VECTOR, dim=4), schema.add_field("version", DataType.INT64)
    index = client.prepare_index_params()
    index.add_index("vector", metric_type="L2")
    client.create_collection(name, schema=schema, index_params=index, num_shards=2, timeout=30)
    client.insert(name, [row(key, version=1) for key in range(3)]), client.flush(name, timeout=60)


@bug(1780)
@bug(1783)
def test_a_drill_repeats_takedowns_and_keeps_both_the_primary_and_what_was_sent_again(up, second_cluster):
    def send_events(client):
        client.delete("c", ids=[1], client_request_id="write_condition:version:gt:2")
        client.upsert("c", [row(1, version=3)], write_condition={"field": "version", "op": "gt"})

    k = up(stream=3, query=1)
    client = k.client()
    fill(client, "c"), copy(k)
    send_events(client), client.delete("c", ids=[2]), client.flush("c", timeout=60)
    second = promote(k, second_cluster, "--drill")
    rehearsal = second.client()
    assert versions(rehearsal) == {0: 1, 1: 1, 2: 1}
    send_events(rehearsal), rehearsal.upsert("c", [row(2, version=2)], write_condition={"field": "version", "op": "gt"})
    catalogs = k.dir / "store/catalog/records"
    second.cli("repeat-takedowns", k.dir / "store")
    assert b'"Superseded":true' not in max(catalogs.iterdir()).read_bytes(), "the drill has fenced the primary"
    assert versions(rehearsal) == versions(client) == {0: 1, 1: 3}, "the clusters differ"


@bug(1781)
@pytest.mark.parametrize("how", ["forwarded", "by_hand"])
def test_a_promotion_just_after_a_switch_revives_no_earlier_takedown(up, second_cluster, how):
    k = up(stream=3, query=1)
    client = k.client()
    fill(client, "a"), client.create_alias("a", "live"), client.delete("live", ids=[1]), client.flush("a", timeout=60)
    fill(client, "b"), copy(k)
    k.failpoint(k.nodes, "publish/before", "fail")
    if how == "forwarded":
        client.alter_collection_properties("a", {"tidewater.forward_takedowns_to": "b"})
    else:
        client.delete("b", ids=[1])
    client.alter_alias("b", "live", timeout=30)
    stop_when(k, start_copier(k), "is current", "yet to seal")
    shutil.copytree(k.dir / "standby", k.dir / "early")
    k.failpoint(k.nodes, "publish/before", "")
    copy(k)  # It catches up with no further write.
    shutil.rmtree(k.dir / "standby"), (k.dir / "early").rename(k.dir / "standby")
    second = promote(k, second_cluster)
    assert sorted(versions(second.client(), "live")) == [0, 2], "a takedown that had been copied came back"
    assert "WARNING: live no longer names" in second.cli("repeat-takedowns", k.dir / "store").stdout, "the lost switch is not reported"


@bug(1820)
def test_a_switch_during_a_stall_of_the_logs_revives_no_takedown_in_a_standby(up, second_cluster):
    k = up(stream=3, query=1)
    client, streams = k.client(), ["stream-1", "stream-2", "stream-3"]
    fill(client, "a"), client.create_alias("a", "live"), client.delete("live", ids=[1]), client.flush("a", timeout=60)
    fill(client, "b"), copy(k)
    k.failpoint(k.nodes, "publish/before", "fail")
    client.delete("b", ids=[1])
    k.failpoint(["gateway-1"], "alias/compared", "pause")
    switch = background(client.alter_alias, "b", "live", timeout=90)
    assert eventually(lambda: "(stopped)" in k.proc("gateway-1", "status"), 30), "set-up: the switch did not get that far"
    for node in streams:
        k.signal(node, signal.SIGSTOP)
    try:
        k.signal("gateway-1", signal.SIGCONT)
        time.sleep(4)  # A move used to give up on the time after two seconds.
    finally:
        for node in streams:
            k.signal(node, signal.SIGCONT)
    switch.result()
    assert client.describe_alias("live")["collection_name"] == "b", "set-up: the alias did not move"
    stop_when(k, start_copier(k), "is current", "yet to seal")
    assert sorted(versions(promote(k, second_cluster).client(), "live")) == [0, 2], "a takedown that had been copied came back"


@bug(1781)
def test_a_promotion_just_after_a_restore_revives_no_earlier_takedown(up, second_cluster):
    k = up(stream=3, query=1)
    client = k.client()
    fill(client, "c"), k.cli("backup", "c", k.dir / "backups"), client.delete("c", ids=[1])
    k.cli("restore", "c", k.dir / "backups", "--as", "r"), copy(k)
    assert sorted(versions(promote(k, second_cluster).client(), "r")) == [0, 2], "the restored collection has other rows"

"""What an independent test found in the last fixes to forwarded deletes, failovers and grants."""
import base64
import signal
from contextlib import contextmanager

import grpc
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pymilvus.grpc_gen import milvus_pb2, milvus_pb2_grpc

from conftest import attempt, bug, create, eventually, ids, row
from test_failover_and_versions_finds import COPY, FORWARD
from test_standby import copy, promote, start_copier
from test_users import add_ann, as_ann
from test_versioned_deletes import Rest, create_versioned, versions


def fill(client, name, keys):
    create(client, name)
    client.insert(name, [row(key) for key in keys], timeout=60), client.flush(name, timeout=60)


def fail_over(k, second_cluster):
    second = promote(k, second_cluster)
    assert eventually(lambda: second.cli("status"), 60), "set-up: the new cluster did not start"
    return second, second.client()


@bug(2210)
@pytest.mark.parametrize("case", ["both_ways", "control"])
def test_a_versioned_delete_that_is_forwarded_back_spares_a_newer_row(up, case):
    """The canary's consumer has a removal at version 2, and the others' has listed the key at version 3. The control forwards one way."""
    k = up(stream=1, gateways=1, query=1)
    client, events = k.client(), Rest(k)
    create_versioned(client, "old"), create_versioned(client, "new")
    client.create_alias("old", "main", timeout=60), client.create_alias("old", "canary", timeout=60)
    client.alter_collection_properties("old", {FORWARD: "new"}, timeout=60)
    if case != "control":
        client.alter_collection_properties("new", {FORWARD: "old"}, timeout=60)
    events.upsert(1, 1, "main"), client.upsert("new", [row(1, version=1)], write_condition=COPY, timeout=60)
    client.alter_alias("new", "canary", timeout=60)
    events.upsert(1, 3, "main"), events.upsert(2, 3, "main")
    assert versions(client, "main") == {1: 3, 2: 3}, "set-up: the upserts did not apply"
    events.delete(1, 2, name="canary"), events.delete(2, 2, name="canary")
    assert versions(client, "main") == {1: 3, 2: 3}, "a delete at version 2 removed rows of version 3"


@bug(2211)
@pytest.mark.parametrize("case", ["emptied", "truncated", "control"])
def test_a_switch_that_a_failover_lost_can_be_made_after_the_takedowns_are_repeated(up, second_cluster, case):
    """The primary switches an alias, and clears out the collection that it left. The operator runs the command, and then does as its warning asks."""
    k = up(stream=3, query=1)
    client = k.client()
    fill(client, "blue", [1, 2, 3]), fill(client, "green", [1, 2, 3]), client.create_alias("blue", "live", timeout=60), copy(k)
    client.alter_alias("green", "live", timeout=60)
    if case == "emptied":
        client.delete("blue", filter="id >= 0", timeout=60)
    elif case == "truncated":
        client.truncate_collection("blue", timeout=60)
    client.flush("blue", timeout=60)
    second, promoted = fail_over(k, second_cluster)
    printed = second.cli("repeat-takedowns", k.dir / "store").stdout
    assert "live no longer names" in printed, f"set-up: {printed!r}"
    attempt(promoted.alter_alias, "green", "live", timeout=60)
    assert ids(promoted, "live") == [1, 2, 3], "the alias serves none of its rows, although nobody took them down under that name"


@bug(2212)
@pytest.mark.parametrize("case", ["canary", "control"])
def test_repeated_takedowns_follow_an_alias_that_the_primary_did_not_move(up, second_cluster, case):
    """The primary moves only the canary, and then takes a row down under the other alias. The control leaves the canary where it was."""
    k = up(stream=3, query=1)
    client = k.client()
    fill(client, "blue", [1, 2]), client.create_alias("blue", "canary", timeout=60), client.create_alias("blue", "main", timeout=60), copy(k)
    fill(client, "green", [1, 2])
    if case != "control":
        client.alter_alias("green", "canary", timeout=60)
    client.delete("main", ids=[1], timeout=60), client.flush("blue", timeout=60)
    second, promoted = fail_over(k, second_cluster)
    fill(promoted, "green", [1, 2]), promoted.alter_alias("green", "canary", timeout=60), promoted.alter_alias("green", "main", timeout=60)
    printed = second.cli("repeat-takedowns", k.dir / "store").stdout
    warned = "stay: 1" in printed or "WARNING: main" in printed
    assert ids(promoted, "main") == [2] or warned, f"a takedown under main is not repeated, and no warning is about that name or key: {printed!r}"


@bug(2213)
@pytest.mark.parametrize("case", ["renamed", "control"])
def test_repeated_takedowns_reach_a_name_that_was_renamed_there_and_dropped_here(up, second_cluster, case):
    k = up(stream=3, query=1)
    client = k.client()
    fill(client, "c", [1, 2, 3]), copy(k)
    client.delete("c", ids=[1], timeout=60), k.cli("ban", "c", "2", "--reason", "counterfeit"), client.flush("c", timeout=60)
    if case != "control":
        client.rename_collection("c", "aside", timeout=60)
    second, promoted = fail_over(k, second_cluster)
    promoted.drop_collection("c", timeout=60), fill(promoted, "c", [1, 2, 3])
    printed = second.cli("repeat-takedowns", k.dir / "store").stdout
    served = ids(promoted)
    assert served == [3] or "WARNING" in printed, f"the name serves {served}, and the command said only: {printed!r}"


@bug(2214)
@pytest.mark.parametrize("case", ["wakes_after", "control"])
def test_a_copier_that_wakes_after_the_promotion_leaves_no_rows(up, second_cluster, case):
    """The copier's machine is paused during the failover. In the control it never comes back."""
    k = up(stream=3, query=1)
    client, standby = k.client(), k.dir / "standby"
    fill(client, "other", [1])
    copier = start_copier(k)
    assert eventually(lambda: "is current" in (k.dir / "copier.log").read_text(), 60, 0.01), "set-up: the copier says nothing"
    copier.send_signal(signal.SIGSTOP)
    for i in range(20):  # Any changes of the catalog will do.
        client.create_database(f"d{i}", timeout=60)

    def list_secret(client):
        create(client)
        client.insert("c", [row(1, title="SECRET-TITLE")], timeout=60), client.flush("c", timeout=60)

    def stored():
        return [str(file.relative_to(standby)) for file in standby.rglob("*") if b"SECRET-TITLE" in (attempt(file.read_bytes) or b"")]

    list_secret(client)
    _, promoted = fail_over(k, second_cluster)
    copier.send_signal(signal.SIGKILL if case == "control" else signal.SIGCONT), copier.wait(60)
    list_secret(promoted), promoted.drop_collection("c", timeout=60)
    assert eventually(lambda: not stored(), 120 if case == "control" else 30, 1), f"the row outlives its collection's drop, in {stored()}"


def shop(up):
    k = up(secure=True, gateways=1, stream=1, query=1)
    create(admin := k.client()), add_ann(admin, "Load")
    return k, admin


@contextmanager
def plain_grants(k):
    """Yields a function that grants or revokes Query through a generated stub."""
    with open(k.ca, "rb") as ca, grpc.secure_channel(k.gateways[0], grpc.ssl_channel_credentials(ca.read())) as channel:
        stub, headers = milvus_pb2_grpc.MilvusServiceStub(channel), [("authorization", base64.b64encode(k.tokens["admin"].encode()))]

        def operate(kind, database, name):
            request = milvus_pb2.OperatePrivilegeV2Request(role={"name": "staff"}, grantor={"privilege": {"name": "Query"}}, type=kind, db_name=database, collection_name=name)
            return stub.OperatePrivilegeV2(request, metadata=headers, timeout=30)
        yield operate


@bug(2215)
@pytest.mark.parametrize("case", ["granted_before", "control"])
def test_a_revocation_spares_the_collection_that_had_the_name_before(up, case):
    """The new collection is granted on before it takes the name, as the guide asks. The control grants on it afterwards."""
    k, admin = shop(up)
    create(admin, "next"), admin.grant_privilege_v2("staff", "Query", "c", db_name="default")
    if case != "control":
        admin.grant_privilege_v2("staff", "Query", "next", db_name="default")
    admin.rename_collection("c", "archive", timeout=60), admin.rename_collection("next", "c", timeout=60)
    if case == "control":
        admin.grant_privilege_v2("staff", "Query", "c", db_name="default")
    admin.revoke_privilege_v2("staff", "Query", "c", db_name="default", timeout=30)
    reply = as_ann(k, "entities/query", collectionName="archive", filter="id > 0", consistencyLevel="Strong")
    assert reply["code"] == 0, "a revocation on one collection took away the grant on another"


@bug(2216)
@pytest.mark.parametrize("case", ["dropped", "control"])
def test_a_revocation_on_a_dropped_collection_does_not_stop_a_wider_grant(up, case):
    k, admin = shop(up)
    create(admin, "d"), admin.grant_privilege_v2("staff", "Query", "d", db_name="default")
    if case != "control":
        admin.drop_collection("d", timeout=60)
    admin.revoke_privilege_v2("staff", "Query", "d", db_name="default", timeout=30)
    with plain_grants(k) as operate:
        reply = operate("Grant", "*", "*")
    assert reply.code == 0, f"a first grant, which undoes no revocation, got: {reply.reason}"


@bug(2217)
@pytest.mark.parametrize("case", ["late_delete", "control"])
def test_the_last_switch_accepts_a_row_that_a_forwarded_delete_has_spared(up, case):
    """A removal at version 2 arrives after the relisting at version 3. In the control it never arrives."""
    k = up(stream=1, gateways=1, query=1)
    client, events = k.client(), Rest(k)
    create_versioned(client, "old"), create_versioned(client, "new")
    client.create_alias("old", "main", timeout=60), client.create_alias("old", "canary", timeout=60)
    client.alter_collection_properties("old", {FORWARD: "new"}, timeout=60)
    events.upsert(1, 1, "main"), client.upsert("new", [row(1, version=1)], write_condition=COPY, timeout=60)
    client.alter_alias("new", "canary", timeout=60), events.upsert(1, 3, "canary")
    if case != "control":
        events.delete(1, 2, name="main")
    assert versions(client, "canary") == {1: 3}, "set-up: the newer row is gone"
    assert attempt(client.alter_alias, "new", "main", timeout=60), "the switch is refused for a key that has its highest version in the new collection"


@bug(2218)
@pytest.mark.parametrize("shards", [2, 1], ids=["more_shards", "control"])
def test_an_import_keeps_a_takedown_that_followed_a_truncate_under_a_fast_clock(up, shards):
    """Three collections have the name in turn. In the control they all have one shard."""
    k = up(stream=1, gateways=1, query=1)
    client, rows = k.client(), [row(key) for key in range(8)]
    k.failpoint(k.streams, "clock", "shift 30s")
    create(client), client.insert("c", rows, timeout=60), client.truncate_collection("c", timeout=60), client.drop_collection("c", timeout=60)
    k.failpoint(k.streams, "clock", "")
    create(client, shards=shards), client.flush("c", timeout=60), client.upsert("c", rows, timeout=60)
    client.delete("c", list(range(8)), timeout=60), client.drop_collection("c", timeout=60), create(client)
    pq.write_table(pa.Table.from_pylist(rows), file := k.dir / "rows.parquet")
    done = k.cli("import", "c", file, check=False)
    assert ids(client) == [], f"the import has undone takedowns: {done.stdout!r}"


@bug(2219)
@pytest.mark.parametrize("shards", [2, 1], ids=["more_shards", "control"])
def test_an_import_into_a_fourth_namesake_keeps_a_takedown_that_followed_a_truncate_under_a_fast_clock(up, shards):
    """The first and the last collection have one shard. In the control the two between them do too."""
    k = up(stream=1, gateways=1, query=1)
    client, rows = k.client(), [row(key) for key in range(8)]
    k.failpoint(k.streams, "clock", "shift 30s")
    create(client), client.insert("c", rows, timeout=60), client.truncate_collection("c", timeout=60), client.drop_collection("c", timeout=60)
    k.failpoint(k.streams, "clock", "")
    create(client, shards=shards), client.flush("c", timeout=60), client.upsert("c", rows, timeout=60)
    client.delete("c", list(range(8)), timeout=60), client.drop_collection("c", timeout=60)
    create(client, shards=shards), client.upsert("c", [row(key) for key in range(100, 116)], timeout=60), client.flush("c", timeout=60)
    client.drop_collection("c", timeout=60), create(client)
    pq.write_table(pa.Table.from_pylist(rows), file := k.dir / "rows.parquet")
    done = k.cli("import", "c", file, check=False)
    assert ids(client) == [], f"the import has undone takedowns: {done.stdout!r}"

"""Finds in the operator's tools where names move: upgrades, bans and backups. Each case asserts what is right."""
import json
import os

import grpc
import pytest
from pymilvus.grpc_gen import milvus_pb2
from pymilvus.grpc_gen.milvus_pb2_grpc import MilvusServiceStub

import conftest
import restores
from conftest import BINARY, bug, create, eventually, ids, row
from scenarios import await_release, live_keys, rest_call
from test_ops_finds import last_line, second  # noqa: F401


def filled(client, name, rows=5):
    create(client, name)
    client.insert(name, [row(key) for key in range(rows)])


@pytest.fixture
def previous():
    binary = os.path.abspath(os.path.join(os.path.dirname(__file__), "../../.tools/tidewater-9c5d3a5"))
    if not os.path.exists(binary):
        pytest.skip("`make regression` builds the last release's program, if the checkout has its commit")
    return binary


@pytest.fixture
def old_cluster(up, previous, monkeypatch):
    """A cluster of 9c5d3a5, with one gateway. Commands use the new program."""
    with monkeypatch.context() as patch:
        patch.setattr(conftest, "BINARY", previous)
        return up(gateways=1)


def run_with(k, binary, *nodes):
    for node in nodes:
        k.kill(node)
        k.nodes[node]["argv"][0] = binary
        k.start(node)
        assert eventually(lambda node=node: k.status(node)["ready"], 60), f"set-up: {node} is not ready"


@pytest.mark.parametrize("case", ["imported_by_old", "imported_by_new", "control"])
@bug(560)
def test_ban_under_a_free_name_outlasts_a_change_of_release(old_cluster, previous, case):
    """The gateway is upgraded, goes back, and may be upgraded again, all before the version is raised."""
    k = old_cluster
    create(k.client(), "legal")
    run_with(k, BINARY, "gateway-1")
    client = k.client()
    k.cli("ban", "legal", "1", "--reason=stolen")
    filled(client, "v2")
    if case == "imported_by_old":
        create(client, "v1")
        client.create_alias("v1", "listings")
        client.drop_alias("listings")
        run_with(k, previous, "gateway-1")
    else:
        create(client, "listings")
        k.cli("ban", "listings", "99", "--reason=stolen")
        client.flush("listings")
        client.rename_collection("listings", "v1")
    assert eventually(lambda: k.cli("bans", "copy", "legal", "listings")), "set-up: the bans were not copied"
    run_with(k, previous if case == "imported_by_new" else BINARY, "gateway-1")
    client = k.client()
    reply = rest_call(k, "aliases/create", collectionName="v2", aliasName="listings")
    if reply.get("message", "").endswith("1 in all: 1"):  # The old gateway deletes the row instead.
        client.delete("v2", ids=[1])
    client.create_alias("v2", "listings")
    assert "banned" in rest_call(k, "entities/upsert", collectionName="listings", data=[row(1)]).get("message", ""), "the ban did not follow the name"
    assert ids(client, "listings") == [0, 2, 3, 4], "key 1 was banned under the name listings, and its row shows there"


@pytest.mark.parametrize("case", ["alias", "control"])
@bug(561)
def test_restore_has_the_bans_that_were_synced_through_an_alias(up, second, tmp_path, case):  # noqa: F811
    k, standby, place = up(), second.up(), tmp_path / "backups"
    client = k.client()
    filled(client, "v1")
    client.create_alias("v1", "listings")
    k.cli("backup", "listings", place)
    k.cli("ban", "listings", "1", "--reason=stolen")
    k.cli("bans", "sync", place, "listings" if case == "alias" else "v1")
    restores.retire(standby, "v1", place)
    done = standby.cli("restore", "listings", place, "--as", "v1")
    assert ids(standby.client(), "v1") == [0, 2, 3, 4], f"the place has the ban of key 1, and its row is back: {last_line(done)}"


@pytest.mark.parametrize("case", ["switched", "control"])
@bug(562)
def test_restore_by_alias_takes_no_older_backup_for_a_damaged_one(up, tmp_path, case):
    k, place = up(), tmp_path / "backups"
    client = k.client()
    filled(client, "v1")
    filled(client, "v2")
    client.create_alias("v1" if case == "switched" else "v2", "listings")
    k.cli("backup", "listings", place)
    client.alter_alias("v2", "listings")
    client.insert("listings", [row(key) for key in range(5, 9)])
    k.cli("backup", "listings", place)
    manifest = max(place.glob("v2/*/manifest.json"))
    manifest.write_bytes(manifest.read_bytes()[:-20])
    done = k.cli("restore", "listings", place, "--as", "restored", check=False)
    assert done.returncode == 1 and "--backup" in done.stdout, f"the newest backup, of 9 rows, is damaged, and the restore took another: {done.stdout}"


@pytest.mark.parametrize("case", ["copied", "control"])
@bug(563)
def test_restore_has_the_bans_that_were_imported_after_a_rename(up, tmp_path, case):
    k, place = up(), tmp_path / "backups"
    client = k.client()
    filled(client, "listings")
    create(client, "legal")
    k.cli("backup", "listings", place)
    client.rename_collection("listings", "uk")
    create(client, "listings")
    k.cli("ban", "legal" if case == "copied" else "uk", "1", "--reason=stolen")
    k.cli("bans", "copy", "legal", "uk")
    k.cli("restore", "listings", place, "--as", "restored")
    rest_call(k, "entities/upsert", collectionName="restored", data=[row(1)])
    assert ids(client, "restored") == [0, 2, 3, 4], "key 1 is banned in the collection that was backed up, and can be written to its restored copy"


@pytest.mark.parametrize("case", ["dropped_before", "control"])
@bug(564)
def test_name_that_the_last_release_freed_has_only_its_last_holders_bans(old_cluster, tmp_path, case):
    """The first holder of the name lives on as "archive". Its bans change only after the upgrade."""
    k, place = old_cluster, tmp_path / "backups"
    client = k.client()
    create(client, "listings")
    k.cli("ban", "listings", "9", "--reason=stolen")
    client.rename_collection("listings", "archive")
    filled(client, "listings")
    k.cli("backup", "listings", place)
    if case == "dropped_before":
        client.drop_collection("listings")
    run_with(k, BINARY, *k.nodes)
    assert eventually(lambda: k.cli("cluster-version", "--raise")), "set-up: the version was not raised"
    client = k.client()
    if case == "control":
        client.drop_collection("listings")
    k.cli("unban", "archive", "9", "--reason=evidence")
    k.cli("ban", "archive", "2", "--reason=test")
    create(client, "listings")
    for key in 2, 9:
        rest_call(k, "entities/upsert", collectionName="listings", data=[row(key)])
    assert ids(client, "listings") == [2], f"only key 9 is banned under the name listings, which took {ids(client, 'listings')} of [2, 9]"


@pytest.mark.parametrize("case", ["alias", "control"])
@bug(565)
def test_retire_takes_the_name_that_backup_and_restore_take(up, tmp_path, case):
    k, place = up(), tmp_path / "backups"
    client = k.client()
    filled(client, "v1")
    client.create_alias("v1", "listings")
    k.cli("backup", "listings", place)
    cluster = json.loads(min(place.glob("v1/*/manifest.json")).read_text())["Cluster"]
    done = k.cli("retire", "listings" if case == "alias" else "v1", place, "--cluster", cluster, check=False)
    assert done.returncode == 0, f"`backup listings` succeeded, but `retire` says: {last_line(done)}"


@pytest.mark.parametrize("case", ["alias", "renamed", "control"])
@bug(566)
def test_restore_ignores_the_deletes_of_a_copy_by_its_present_name(up, tmp_path, case):
    k, place = up(), tmp_path / "backups"
    client = k.client()
    filled(client, "c")
    k.cli("backup", "c", place)
    first, copy = min(place.glob("c/*")).name, "staging" if case == "control" else "copy"
    k.cli("restore", "c", place, "--as", copy)
    client.delete(copy, ids=[1])
    k.cli("backup", "c", place)
    if case == "alias":
        client.create_alias(copy, "staging")
    elif case == "renamed":
        client.rename_collection(copy, "staging")
    done = k.cli("restore", "c", place, "--backup", first, "--as", "restored", "--ignore-deletes-in", "staging", check=False)
    assert ids(client, "restored") == list(range(5)), f"the restore said that rows deleted only in staging come back, and then: {last_line(done)}"


@pytest.mark.parametrize("case", ["no_collection_yet", "control"])
@bug(567)
def test_first_create_during_an_upgrade_does_not_raise_the_version(old_cluster, case):
    k = old_cluster
    if case == "control":
        create(k.client(), "earlier")
    run_with(k, BINARY, "gateway-1")
    rest_call(k, "collections/create", collectionName="c", dimension=4)
    exited = lambda: [node for node in k.nodes if not k.alive(node)]
    assert not eventually(exited, 3), f"nobody raised the version, but a create made {exited()} exit"


@pytest.mark.parametrize("case", ["bans", "control"])
@bug(568)
def test_javas_resent_delete_spares_a_row_listed_after_an_unban(up, case):
    """A plain gRPC client sends the Java SDK's user agent and filter, twice."""
    k = up()
    client = k.client()
    filled(client, "c")
    client.alter_collection_properties("c", {"tidewater.deletes_are_bans": case == "bans"})
    stub = MilvusServiceStub(grpc.insecure_channel(k.gateways[0], [("grpc.primary_user_agent", "grpc-java-netty/1.59.1")]))
    request = milvus_pb2.DeleteRequest(collection_name="c", expr="id in [1]")
    assert stub.Delete(request, timeout=8).status.code == 0, "set-up"
    k.cli("unban", "c", "1", "--reason=appeal")
    k.rest("entities/upsert", {"collectionName": "c", "data": [row(1, price=2)]})
    conftest.attempt(stub.Delete, request, timeout=8)
    assert ids(client, among=[1]), "the resent delete erased and banned a row that was listed after it"


@pytest.mark.parametrize("case", ["query", "control"])
@bug(569)
def test_status_fails_while_no_read_can_be_served(up, case):
    """The control loses every stream node instead."""
    k = up(**{"read-replica": "local"})  # A remote read replica would still have the rows.
    client = k.client()
    filled(client, "c")
    client.flush("c")
    await_release(k)
    for node in ["query-1", "query-2"] if case == "query" else k.streams:
        k.kill(node)
    assert live_keys(k) is None, "set-up: reads still work"
    assert eventually(lambda: k.cli("status", check=False).returncode, 15, 1), "every query node is dead and reads fail, but status exits with 0"

"""Second restores, lost files of bans, lapsed forwarding and removed TTLs. Each case asserts what is right."""
import json

import pytest

import restores
from conftest import BINARY, attempt, bug, create, eventually, ids, row
from scenarios import await_release, live, rest_call
from test_market_finds import FORWARD
from test_replaced_collections_finds import TTL, drop
from test_reruns_and_restores_finds import filled, printed_skip, restart


@bug(840)
@pytest.mark.parametrize("first", ["ignored", "released"])
@pytest.mark.parametrize("which", ['state == "draft"', 'sku < "sku-1"', 'sku == "sku-0"'], ids=["edited", "bound", "control"])
def test_second_restore_keeps_the_live_rows_that_a_filter_spared(up, tmp_path, which, first):
    """Each filter deletes only row 0."""
    k, place = up(), tmp_path / "backups"
    client = k.client()
    create(client)
    client.insert("c", [row(key, sku=f"sku-{key}", state="draft") for key in range(6)])
    k.cli("backup", "c", place)
    k.cli("restore", "c", place, "--as", "staging")
    client.truncate_collection("staging")
    drop(k, "c")
    if first == "ignored":
        k.cli("restore", "c", place, "--ignore-deletes-in", "staging")
    else:
        restores.restore_holding(k, "c", place)
        k.cli("restore", "c", place, "--release-deleted-in", "staging")
    if "state" in which:
        client.upsert("c", [{"id": key, "state": "listed"} for key in range(1, 6)], partial_update=True)
    client.delete("c", filter=which)
    assert ids(client) == [1, 2, 3, 4, 5], "set-up: the filter did not delete just row 0"
    drop(k, "c")
    k.cli("restore", "c", place, "--ignore-deletes-in", "staging")
    assert ids(client) == [1, 2, 3, 4, 5], "the restore exited with 0, and left out rows that were live when c was dropped"


@bug(840)
@pytest.mark.parametrize("first_copy", ["live", "sealed_and_dropped"])
def test_filter_covers_only_the_held_rows_that_had_not_been_listed_again(up, tmp_path, first_copy):
    k, place = up(), tmp_path / "backups"
    client = k.client()
    filled(client, "c")
    k.cli("backup", "c", place)
    k.cli("restore", "c", place, "--as", "staging")
    client.delete("staging", ids=[1, 3])
    drop(k, "c")
    restores.restore_holding(k, "c", place)
    client.upsert("c", [row(1, seller=0)])
    client.delete("c", filter="seller == 1")
    if first_copy != "live":
        client.flush("c")
        drop(k, "c")
    k.cli("restore", "c", place, "--as", "again", "--ignore-deletes-in", "staging")
    assert ids(client, "again") == [0, 1, 2, 4], "the filter covers row 3, which was held, and not row 1, which had changed hands"


@bug(921)
def test_restore_outlasts_the_gateway_that_created_its_collection(up, tmp_path):
    k, place = up(), tmp_path / "backups"
    filled(k.client(), "c")
    k.cli("backup", "c", place)
    k.failpoint(["gateway-1"], "restore/created", "sleep 60s")  # The command uses the first gateway.
    job = k.spawn([BINARY, "restore", "c", place, "--as", "copy", "--node", k.dir])
    assert eventually(lambda: "RESTORING" in k.cli("status", check=False).stdout), "set-up: the collection was not created"
    k.kill("gateway-1")
    assert job.wait(120) == 0, "the restore failed, though another gateway was running"
    assert ids(k.client(1), "copy") == list(range(6)), "the copy lacks rows"


def seal_a_ban(k, lost):
    """Bans key 1 of c, waits until the log has let go of that, and then removes both copies of its file if asked to."""
    ledger = k.dir / "store/bans/c"
    k.cli("ban", "c", "1", "--reason", "counterfeit")
    k.client().flush("c")
    await_release(k)
    assert eventually(lambda: list(ledger.glob("tallies/*-1"))), "set-up: the ban was not counted"
    files = list(ledger.glob("*.[ab]"))
    assert files, "set-up: the ban is in no file"
    for file in files if lost else []:
        file.unlink()


@bug(841)
@pytest.mark.parametrize("target", ["c", "copy"])
@pytest.mark.parametrize("lost", [True, False], ids=["lost", "control"])
def test_restore_notices_that_bans_made_since_its_backup_are_lost(up, tmp_path, lost, target):
    k, place = up(**{"read-replica": "local"}), tmp_path / "backups"  # A remote read replica would still have the ban.
    filled(k.client(), "c")
    k.cli("backup", "c", place)
    seal_a_ban(k, lost)
    if target == "c":
        drop(k, "c")
    done = k.cli("restore", "c", place, "--as", target, check=not lost)
    written = rest_call(k, "entities/upsert", collectionName=target, data=[row(1)])["code"] == 0
    assert done.returncode or not written, "the restore asked for no consent, and a banned key can be written"
    if lost:
        assert "has lost a file" in done.stdout, f"the restore does not say why it stopped: {done.stdout}"
        k.cli("restore", "c", place, "--as", target, "--accept-missing-takedowns")


@bug(920)
def test_sync_of_all_names_notices_that_a_dropped_name_has_lost_its_only_file(up, tmp_path):
    k = up()
    filled(k.client(), "c")
    seal_a_ban(k, lost=True)
    drop(k, "c")
    done = k.cli("bans", "sync", tmp_path, check=False)
    assert done.returncode and "has lost a file" in done.stdout, f"the sync passed over the name: {done.stdout}"


@bug(842)
@pytest.mark.parametrize("lost", [True, False], ids=["lost", "control"])
def test_lookup_does_not_say_that_a_banned_key_has_no_ban(up, lost):
    k = up()
    filled(k.client(), "c")
    seal_a_ban(k, lost)
    assert rest_call(k, "entities/upsert", collectionName="c", data=[row(1)]).get("bannedIds") == [1], "set-up: the key is not banned"
    replies = [rest_call(k, "bans/get", collectionName="c", id=[1]), rest_call(k, "bans/list", collectionName="c")]
    assert all(reply["code"] or "counterfeit" in str(reply) for reply in replies), f"a ban is in force, and is neither shown nor missed: {replies}"


def forwarding_pair(k, place):
    """Makes v1, which forwards to its copy v2, and backs it up."""
    client = k.client()
    filled(client, "v1")
    create(client, "v2")
    client.alter_collection_properties("v1", {FORWARD: "v2"})
    client.insert("v2", [row(key, seller=key % 2) for key in range(6)])
    k.cli("backup", "v1", place)
    return client


@bug(843)
@pytest.mark.parametrize("source", ["staging", "v1"], ids=["copy_of_a_copy", "control"])
def test_switch_from_a_copys_copy_that_replaced_the_original_shows_no_takedown(up, tmp_path, source):
    k, place = up(), tmp_path / "backups"
    client = forwarding_pair(k, place)
    k.cli("restore", "v1", place, "--as", "staging")
    k.cli("backup", "staging", place)
    k.cli("restore", source, place, "--as", "mended")
    drop(k, "v1")
    client.rename_collection("mended", "v1")
    client.create_alias("v1", "listings")
    client.delete("listings", ids=[1])
    attempt(client.alter_alias, "v2", "listings")
    assert 1 not in ids(client, "listings"), "a row that was taken down shows again after the switch"


@bug(844)
@pytest.mark.parametrize("freed_by", ["drop", "control_rename"])
def test_name_of_a_dropped_restored_collection_does_not_pass_to_its_lapsed_successor(up, tmp_path, freed_by):
    k, place = up(), tmp_path / "backups"
    client = forwarding_pair(k, place)
    drop(k, "v1")
    k.cli("restore", "v1", place)
    client.delete("v1", ids=[1])
    if freed_by == "drop":
        drop(k, "v1")
    else:
        client.rename_collection("v1", "old")
    rest_call(k, "collections/rename", collectionName="v2", newCollectionName="v1")
    assert 1 not in (live(k, "v1") or []), "a row that was taken down shows again under the same name"
    if freed_by == "drop":
        client.delete("v2", ids=[1])
        client.drop_collection_properties("v2", [FORWARD])
        assert attempt(client.rename_collection, "v2", "v1"), "the name does not pass after the steps that its refusal gave"


@bug(845)
@pytest.mark.parametrize("had_ttl", [True, False], ids=["removed", "control"])
def test_resumed_import_leaves_out_a_row_that_was_deleted_after_a_ttl_was_removed(up, tmp_path, had_ttl):
    k, file, last = up(), tmp_path / "rows.jsonl", 69_999
    client = k.client()
    create(client)
    client.insert("c", [row(last)])
    if had_ttl:
        k.failpoint(k.nodes, "gateway/purge", "fail")  # The end of the purge would hide the bug.
        client.alter_collection_properties("c", {TTL: 9999})
        client.drop_collection_properties("c", [TTL])
    good = "".join(json.dumps(row(key)) + "\n" for key in range(last + 1))
    file.write_text(good + "{}\n")
    skip = printed_skip(k.cli("import", "c", file, check=False))
    assert skip, "set-up: the import did not stop"
    file.write_text(good)
    client.delete("c", ids=[last])
    restart(k, "c", file, *skip)
    assert ids(client, among=[last]) == [], "the collection has no TTL, and the import brought back a row that was deleted after it began"

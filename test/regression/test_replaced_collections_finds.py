"""Restores, imports and bans when one collection takes another's place. Each case asserts what is right."""
import pytest

import restores
from conftest import attempt, bug, create, eventually, ids, row
from test_market_finds import FORWARD, after, create_listings
from test_reruns_and_restores_finds import filled, import_and_mend, printed_skip

TTL = "collection.ttl.seconds"


def drop(k, name):
    k.rest("collections/drop", {"collectionName": name})


@bug(760)
@pytest.mark.parametrize("then", ["restore", "release"])
@pytest.mark.parametrize("dropped", [True, False], ids=["dropped", "control"])
def test_held_row_of_a_dropped_partition_stays_out(up, tmp_path, dropped, then):
    k, place = up(), tmp_path / "backups"
    client, target = k.client(), "c" if then == "restore" else "r"
    create(client)
    client.create_partition("c", "p")
    client.insert("c", [row(0)]), client.insert("c", [row(1), row(2)], partition_name="p")
    k.cli("backup", "c", place)
    if then == "restore":
        k.cli("restore", "c", place, "--as", "staging")
        client.delete("staging", ids=[1]), drop(k, "c")
        restores.restore_holding(k, "c", place)
    else:
        client.delete("c", ids=[1])
        k.cli("restore", "c", place, "--as", "r")
        client.alter_collection_properties("c", {FORWARD: "r"})
    if dropped:
        attempt(client.release_partitions, "c", ["p"]), client.drop_partition("c", "p")
    else:
        client.delete("c", filter="id >= 0", partition_name="p")
    assert eventually(lambda: ids(client, target) == [0], 12), "set-up: the partition's rows still show"
    if then == "restore":
        drop(k, "c")
        k.cli("restore", "c", place, "--ignore-deletes-in", "staging")
    else:
        k.cli("restore", "c", place, "--as", "r", "--release", "1", check=False)
    assert ids(client, target) == [0], "a held row of a dropped partition is back"


@bug(761)
@pytest.mark.parametrize("beside", [True, False], ids=["restored_before_the_drop", "control"])
def test_switch_from_a_copy_that_replaced_its_original_shows_no_takedown(up, tmp_path, beside):
    k, place = up(), tmp_path / "backups"
    client = k.client()
    filled(client, "v1"), create(client, "v2")
    client.alter_collection_properties("v1", {FORWARD: "v2"})
    client.insert("v2", [row(key, seller=key % 2) for key in range(6)])
    k.cli("backup", "v1", place)
    if not beside:
        drop(k, "v1")
    k.cli("restore", "v1", place, "--as", "checked")
    if beside:
        drop(k, "v1")
    client.rename_collection("checked", "v1"), client.create_alias("v1", "c")
    client.delete("c", ids=[2])
    attempt(client.alter_alias, "v2", "c")
    assert ids(client) == [0, 1, 3, 4, 5], "a row that was taken down shows again at the switch"


@bug(762)
@pytest.mark.parametrize("case", ["other_kind", "restored_twice", "control"])
def test_restore_keeps_its_ttl_after_any_trial_of_an_older_backup(up, tmp_path, case):
    k, place = up(), tmp_path / "backups"
    client = k.client()
    create_listings(client, "c")
    if case == "other_kind":
        client.alter_collection_properties("c", {TTL: 86400})
    k.cli("backup", "c", place)
    if case == "other_kind":
        client.drop_collection_properties("c", [TTL])
    client.alter_collection_properties("c", {"ttl_field": "ends"})
    k.cli("backup", "c", place), drop(k, "c")
    older, newer = sorted(file.parent.name for file in place.glob("c/*/manifest.json"))
    k.cli("restore", "c", place, "--backup", older)
    if case == "restored_twice":
        k.cli("backup", "c", place), drop(k, "c"), k.cli("restore", "c", place)
    client.create_alias("c", "live"), client.drop_alias("live"), drop(k, "c")
    k.cli("restore", "c", place, "--backup", newer)
    client.upsert("c", [row(1, version=1, ends=after(-60))])
    assert ids(client) == [], "the restore removed the backup's TTL, so an auction that has ended shows"


@bug(763)
@pytest.mark.parametrize("lost", [True, False], ids=["lost", "control"])
def test_lost_bans_are_noticed_when_a_dropped_collections_name_is_taken(up, lost):
    k = up()
    client, ledger = k.client(), k.dir / "store/bans/c"
    create(client), create(client, "next")
    k.cli("ban", "c", "1", "--reason", "counterfeit")
    client.flush("c")
    assert eventually(lambda: list(ledger.glob("tallies/*-1"))), "set-up: the ban was not counted"
    for file in list(ledger.glob("*.[ab]")) if lost else []:
        file.unlink()
    attempt(drop, k, "c")
    moved = attempt(k.rest, "collections/rename", {"collectionName": "next", "newCollectionName": "c"})
    assert moved or lost, "set-up: the name did not move"
    assert not attempt(client.upsert, "c", [row(1)]), "the name moved without its ban, and the banned key was written"


def resume_in_next(k, client, file, run):
    """Gives the name c to next, and follows the import's advice."""
    client.rename_collection("c", "old"), client.rename_collection("next", "c")
    assert printed_skip(run), f"set-up: the import gave no advice: {run.stdout}"
    assert "start again" in k.cli("import", "c", file, *printed_skip(run), check=False).stdout, "set-up: the move was not noticed"
    return k.cli("import", "c", file, check=False)


@bug(764)
@pytest.mark.parametrize("tried", [True, False], ids=["trial_cleared", "control"])
def test_resumed_import_writes_a_row_that_was_never_deleted_under_its_name(up, tmp_path, tried):
    k, file = up(), tmp_path / "rows.jsonl"
    client = k.client()
    create(client), create(client, "next")
    stopped = import_and_mend(k, file, 60_000)
    if tried:
        client.insert("next", [row(1)]), client.truncate_collection("next")
    resume_in_next(k, client, file, stopped)
    assert ids(client, among=[0, 1]) == [0, 1], "a listing was left out for a delete made before its collection had the name"


@bug(765)
@pytest.mark.parametrize("ttl", [True, False], ids=["with_ttl", "control"])
def test_resumed_import_leaves_out_deleted_rows_as_its_advice_says(up, tmp_path, ttl):
    k, file = up(), tmp_path / "rows.jsonl"
    client = k.client()
    create(client), create(client, "next")
    if ttl:
        client.alter_collection_properties("next", {TTL: 86400})
    stopped = import_and_mend(k, file, 60_000)
    client.delete("c", [1])
    done = resume_in_next(k, client, file, stopped)
    assert ids(client, among=[1]) == [], f"the import brought back a row that was taken down: {done.stdout}"

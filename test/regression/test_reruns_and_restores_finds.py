"""Finds in imports that are run again, and in restores beside other collections. Each case asserts what is right."""
import json
import re
import signal
import time

import pytest

import restores
from conftest import BINARY, attempt, bug, create, eventually, ids, row
from scenarios import s3  # noqa: F401


def filled(client, name):
    create(client, name)
    client.insert(name, [row(key, seller=key % 2) for key in range(6)])


def total(client):
    return client.query("c", "", ["count(*)"], consistency_level="Strong")[0]["count(*)"]


def import_and_mend(k, file, rows, bad_row="{}\n"):
    """Imports a file whose last row is bad, and then takes that row out of it."""
    good = "".join(json.dumps(row(key, source="feed")) + "\n" for key in range(rows))
    file.write_text(good + bad_row)
    stopped = k.cli("import", "c", file, check=False)
    assert bool(stopped.returncode) == bool(bad_row), "set-up"
    file.write_text(good)
    return stopped


def printed_skip(stopped):
    return re.findall(r"--skip \d+|$", stopped.stdout)[0].split()


def restart(k, *args, **options):
    """Runs an import that must finish, leave some rows out, and say so."""
    done = k.cli("import", *args, check=False, **options)
    assert done.returncode == 3 and "Left out" in done.stdout, f"the import exited with {done.returncode}: {done.stdout[-500:]}"
    return done


@pytest.mark.parametrize("case", ["during", "during_with_ttl", "before"])
@bug(686, case="during")
@bug(620, case="during_with_ttl")
@bug(498, case="before")
def test_second_run_of_an_import_undoes_no_delete_made_while_it_runs(up, tmp_path, case):
    """The command is paused only so that the delete certainly comes before its row's batch is read."""
    k, file = up(), tmp_path / "rows.jsonl"
    client = k.client()
    create(client)
    if case == "during_with_ttl":
        client.alter_collection_properties("c", {"collection.ttl.seconds": 9999})
    import_and_mend(k, file, 400_000)
    key = total(client) - 1
    client.upsert("c", [row(0, source="edit")])
    skip = []
    if case == "before":
        client.delete("c", [key])
        skip = printed_skip(k.cli("import", "c", file, check=False))
    command = k.spawn([BINARY, "import", "c", file, *skip, "--node", k.dir])
    assert eventually(lambda: client.query("c", "id == 0 and source == 'feed'", consistency_level="Strong"), every=0.005), "set-up"
    command.send_signal(signal.SIGSTOP)
    client.delete("c", [key])
    command.send_signal(signal.SIGCONT)
    command.wait(60)
    assert ids(client, among=[key]) == [], "a row of the first run was taken down, and the second run brought it back"


@pytest.mark.parametrize("case", ["failed", "control_finished"])
@bug(621)
def test_import_fills_a_collection_that_was_truncated_after_a_failed_run(up, tmp_path, case):
    k, file = up(), tmp_path / "rows.jsonl"
    client = k.client()
    create(client)
    import_and_mend(k, file, 100_000, "{}\n" if case == "failed" else "")
    client.truncate_collection("c")
    done = k.cli("import", "c", file, check=False)
    assert done.returncode or total(client) == 100_000, f"the import exited with 0, and the collection has {total(client)} of its 100000 rows"


@pytest.mark.parametrize("case", ["dropped", "control_property_dropped"])
@bug(622)
def test_restored_predecessor_deletes_nothing_in_the_collection_that_replaced_it(up, tmp_path, case):
    """Clients move to v2 by its own name, and v1 is dropped. Later it is restored, looked at and cleared."""
    k, place = up(), tmp_path / "backups"
    client = k.client()
    filled(client, "v1")
    create(client, "v2")
    client.alter_collection_properties("v1", {"tidewater.forward_takedowns_to": "v2"})
    client.insert("v2", [row(key, seller=key % 2) for key in range(6)])
    k.cli("backup", "v1", place)
    if case != "dropped":
        client.drop_collection_properties("v1", ["tidewater.forward_takedowns_to"])
    client.drop_collection("v1")
    printed = k.cli("restore", "v1", place).stdout
    client.delete("v1", filter="id >= 0")
    assert ids(client, "v2") == list(range(6)), "a delete in the restored v1 removed the live rows of v2"
    assert case != "dropped" or "and v1 does not" in printed, f"the restore did not warn that forwarding has ended: {printed}"


@pytest.mark.parametrize("case", ["alias", "control"])
@bug(623)
def test_damaged_manifest_of_a_copy_does_not_stop_the_originals_restore(up, tmp_path, case):
    k, place = up(), tmp_path / "backups"
    client = k.client()
    filled(client, "c")
    if case == "alias":
        client.create_alias("c", "listings")
    k.cli("backup", "c", place)
    k.cli("restore", "c", place, "--as", "staging")
    k.cli("backup", "staging", place)
    k.cli("backup", "c", place)
    manifest = max(place.glob("staging/*/manifest.json"))
    manifest.write_bytes(manifest.read_bytes()[:-20])
    done = k.cli("restore", "c", place, "--as", "restored", check=False)
    assert done.returncode == 0, f"every backup of c is whole, and its restore is refused: {done.stdout}"


@pytest.mark.parametrize("case", ["filter", "control_keys"])
@bug(624)
def test_release_after_a_second_restore_undoes_no_ban_by_filter(up, tmp_path, case):
    k, place = up(), tmp_path / "backups"
    client = k.client()
    filled(client, "c")
    k.cli("backup", "c", place)
    k.cli("restore", "c", place, "--as", "staging")
    client.delete("staging", ids=[0, 1, 2, 3])
    client.drop_collection("c")
    restores.restore_holding(k, "c", place)
    if case == "filter":
        k.rest("bans/create", {"collectionName": "c", "filter": "seller == 1", "reason": "fraud"})
    else:
        client.delete("c", ids=[1, 3, 5])
    client.drop_collection("c")
    restores.restore_holding(k, "c", place)
    k.cli("restore", "c", place, "--release-deleted-in", "staging")
    assert ids(client) == [0, 2, 4], "rows of a seller who was taken down under this name are back"


@bug(624)
def test_later_restores_treat_a_filter_over_held_rows_as_their_delete(up, tmp_path):
    k, place = up(), tmp_path / "backups"
    client = k.client()
    filled(client, "c")
    k.cli("backup", "c", place)
    k.cli("restore", "c", place, "--as", "staging")
    client.delete("staging", ids=[0, 1, 2, 3])
    client.drop_collection("c")
    restores.restore_holding(k, "c", place)
    folder = k.dir / f"store/collections/{client.describe_collection('c')['collection_id']}"
    client.delete("c", filter="seller == 1")
    client.drop_collection("c")
    assert eventually(lambda: not list(folder.glob("restore/*"))), "set-up: the dropped collection's files were not deleted"
    k.cli("restore", "c", place, "--ignore-deletes-in", "staging")
    assert ids(client) == [0, 2, 4], "rows of a seller who was taken down under this name are back"
    k.cli("restore", "c", place, "--release", "1")
    assert ids(client) == [0, 1, 2, 4], "a row that was released by its key is missing"


@pytest.mark.parametrize("case", ["alias_moved", "control"])
@bug(625)
def test_restore_reports_the_bans_that_only_a_staging_copys_alias_brought(up, tmp_path, case):
    k, place = up(), tmp_path / "backups"
    client = k.client()
    filled(client, "c")
    k.cli("backup", "c", place)
    k.cli("restore", "c", place, "--as", "staging")
    filled(client, "fixtures")
    client.create_alias("fixtures", "qa")
    k.cli("ban", "qa", "1", "--reason=test")
    if case == "alias_moved":
        k.cli("bans", "copy", "qa", "staging")  # Without this the switch is refused (bug 488).
        client.alter_alias("staging", "qa")
    client.drop_collection("c")
    done = k.cli("restore", "c", place, "--ignore-deletes-in", "staging", check=False)
    assert 1 in ids(client) or done.returncode == restores.HELD_FOR_OTHERS, f"a test's ban removed a live row, with no warning: {done.stdout}"


@pytest.mark.parametrize("case", ["failed", "control_finished"])
@bug(626)
def test_import_writes_the_rows_that_expired_after_a_failed_run(up, tmp_path, case):
    """The TTL is lengthened so that the purge comes at once, and the new rows last."""
    k, file = up(), tmp_path / "rows.jsonl"
    client = k.client()
    create(client)
    client.alter_collection_properties("c", {"collection.ttl.seconds": 2})
    import_and_mend(k, file, 100_000, "{}\n" if case == "failed" else "")
    time.sleep(3)
    client.alter_collection_properties("c", {"collection.ttl.seconds": 9999})
    time.sleep(10)
    k.cli("import", "c", file, check=False)
    assert total(client) == 100_000, "nobody deleted a row, and the import left some out"


@pytest.mark.parametrize("case", ["switched", "restored", "no_move"])
@bug(627)
def test_second_run_of_an_import_revives_no_row_in_the_names_next_holder(up, tmp_path, case):
    k, client, file, _ = stopped_import_and_move(up, tmp_path, case)
    restart(k, "c", file)
    assert ids(client, among=[0, 1]) == [0], "the second run brought back a row that was deleted since the first began"


@pytest.mark.parametrize("case", ["switched", "restored"])
@bug(686)
def test_import_that_is_continued_as_it_says_revives_no_row_in_the_names_next_holder(up, tmp_path, case):
    k, client, file, stopped = stopped_import_and_move(up, tmp_path, case)
    if case == "switched":
        client.delete("v1", [2])  # It has lost the name, so this is no takedown.
    assert "start again" in k.cli("import", "c", file, *printed_skip(stopped), check=False).stdout, "the rows that the new holder lacks were skipped"
    restart(k, "c", file)
    assert ids(client, among=[0, 1, 2]) == [0, 2] and total(client) == 99_999, "just the row that was deleted under the name must be left out"


def stopped_import_and_move(up, tmp_path, case):
    k, file, place = up(), tmp_path / "rows.jsonl", tmp_path / "backups"
    client = k.client()
    create(client, "v1" if case == "switched" else "c")
    if case == "switched":
        client.create_alias("v1", "c")
    stopped = import_and_mend(k, file, 100_000)
    client.delete("c", [1])
    if case == "switched":
        create(client, "v2")
        client.alter_alias("v2", "c")
    elif case == "restored":
        k.cli("backup", "c", place)
        client.drop_collection("c")
        k.cli("restore", "c", place)
    return k, client, file, stopped


@pytest.mark.parametrize("case", ["ttl_removed", "control"])
@bug(628)
def test_second_restore_revives_no_expired_row(up, tmp_path, case):
    """It passes by luck if the original purges the row just before it is dropped."""
    k, place = up(), tmp_path / "backups"
    client = k.client()
    create(client)
    client.alter_collection_properties("c", {"collection.ttl.seconds": 5})
    client.insert("c", [row(1)])
    assert "has 1 row" in k.cli("backup", "c", place).stdout, "set-up"
    first = next((place / "c").iterdir()).name
    assert eventually(lambda: ids(client) == []), "set-up"
    k.cli("backup", "c", place)
    client.drop_collection("c")
    k.cli("restore", "c", place)
    assert ids(client) == [], "set-up"
    if case == "ttl_removed":
        client.drop_collection_properties("c", ["collection.ttl.seconds"])
    time.sleep(12)  # for the purge
    client.drop_collection("c")
    k.cli("restore", "c", place, "--backup", first)
    assert ids(client) == [], "a row that expired before its TTL was removed is back"


@pytest.mark.parametrize("case", ["outage", "control"])
@bug(630)
def test_import_goes_on_while_the_store_takes_no_writes(up, s3, tmp_path, case):  # noqa: F811
    def hang_up(_name, _data):
        raise ConnectionError

    k, file = up(store=s3.url), tmp_path / "rows.jsonl"
    client = k.client()
    filled(client, "c")
    if case == "outage":
        s3.on_the_way = hang_up
    client.upsert("c", [row(40)])
    file.write_text(json.dumps(row(50)))
    status = attempt(k.spawn([BINARY, "import", "c", file, "--node", k.dir]).wait, 15)
    assert status == 0 and ids(client, among=[50]) == [50], "the log takes writes, but the import does not finish"


@pytest.mark.parametrize("case", ["backup", "switch"])
@bug(770, case="backup")
@bug(688, case="switch")
def test_copy_of_bans_notices_that_a_file_of_them_is_lost(up, tmp_path, case):
    k = up(**{"read-replica": "local"})  # A remote read replica would still have the ban.
    client, ledger = k.client(), k.dir / "store/bans/c"
    for name in "c", "next":
        create(client, name, shards=1)
    client.create_alias("c", "listings")
    k.cli("ban", "listings", "1", "--reason", "counterfeit")
    client.flush("c")
    assert eventually(lambda: list(ledger.glob("tallies/*-1"))), "set-up: the ban was not counted"
    files = [file.rename(tmp_path / file.name) for file in list(ledger.glob("*.[ab]"))]
    assert files, "set-up: the ban is in no file"
    if case == "backup":
        assert "lost a file" in k.cli("backup", "c", tmp_path / "backups", check=False).stdout, "a backup lacks a ban, and does not say so"
        assert k.cli("bans", "sync", tmp_path / "backups", "c", check=False).returncode, "a sync passed without the ban"
        refused = k.cli("restore", "c", tmp_path / "backups", "--as", "r", check=False)
        assert refused.returncode and "counted 1 bans" in refused.stdout, f"a restore did not miss the ban: {refused.stdout}"
        for file in files:
            file.rename(ledger / file.name)
        k.cli("restore", "c", tmp_path / "backups", "--as", "r")
        assert not attempt(client.upsert, "r", [row(1)]), "a banned key was written"
        return
    attempt(k.rest, "aliases/alter", {"collectionName": "next", "aliasName": "listings"})
    assert client.describe_alias("listings")["collection_name"] == "c", "a name moved without one of its bans"
    for file in files:
        file.rename(ledger / file.name)
    client.alter_alias("next", "listings")
    assert not attempt(client.upsert, "listings", [row(1)]), "a banned key was written"

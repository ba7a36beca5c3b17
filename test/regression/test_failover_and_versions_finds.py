"""What an independent test found where a standby and versioned deletes meet expiry, aliases, imports and restores."""
import json
import signal
import subprocess
from datetime import UTC, datetime, timedelta

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pymilvus import DataType

from conftest import BINARY, Cluster, attempt, bug, eventually, ids, row
from test_standby import copy, promote, start_copier, stop_when
from test_versioned_deletes import Rest, create_versioned, versions

COPY = {"field": "version", "op": "gte"}
FORWARD = "tidewater.forward_takedowns_to"


def run(*args):
    return subprocess.run([BINARY, *args], text=True, capture_output=True, timeout=60, check=True).stdout


def copy_store(k, source, target):
    log = k.dir / f"{target.name}.log"
    with open(log, "w") as out:
        copier = k.spawn([BINARY, "standby", "--from", source, "--to", target], stdout=out)
    assert eventually(lambda: "is current" in log.read_text(), 60), "set-up: the copier says nothing"
    copier.terminate(), copier.wait(30)


def fill(client, name, keys):
    create_versioned(client, name)
    client.insert(name, [row(key, version=1) for key in keys], timeout=60), client.flush(name, timeout=60)


@bug(2140)
@pytest.mark.parametrize("case", ["expires_in_the_primary", "control"])
def test_repeating_takedowns_keeps_a_row_that_only_expired_in_the_primary(up, second_cluster, case):
    """The link between the sites fails, so the primary is not fenced, and goes on purging. A seller extends an auction in the new cluster."""
    k = up(stream=3, query=1)
    client, link = k.client(), k.dir / "link"
    create_versioned(client, properties={"tidewater.changes.retention.seconds": 3600})
    client.add_collection_field("c", field_name="ends", data_type=DataType.TIMESTAMPTZ, nullable=True, timeout=60)
    client.alter_collection_properties("c", {"ttl_field": "ends"}, timeout=60)
    ends = datetime.now(UTC) + timedelta(seconds=3600 if case == "control" else 20)
    client.insert("c", [row(1, version=1, ends=ends.isoformat())], timeout=60), client.flush("c", timeout=60)
    link.symlink_to(k.dir / "store"), copy_store(k, link, k.dir / "standby"), link.unlink()
    assert "is not fenced" in run("promote", "--store", k.dir / "standby", "--accept-data-loss"), "set-up: the primary was fenced"

    second = second_cluster.up(stream=3, query=1, store=k.dir / "standby")
    promoted = second.client()
    attempt(promoted.upsert, "c", [{"id": 1, "version": 2, "ends": "2099-01-01T00:00:00Z"}], partial_update=True, timeout=60)
    edited = versions(promoted) == {1: 2}
    if datetime.now(UTC) > ends - timedelta(seconds=1):
        pytest.skip("the failover took so long that the row expired before its edit")
    assert edited, "set-up: the edit did not apply"
    assert case == "control" or eventually(lambda: '"expiry"' in k.cli("changes", "c").stdout, 90, 1), "set-up: the primary did not purge the row"
    printed = second.cli("repeat-takedowns", k.dir / "store").stdout
    assert versions(promoted) == {1: 2}, f"a live row that nobody took down was deleted: {printed}"


@bug(2141)
@pytest.mark.parametrize("case", ["canary", "after_the_switch", "control"])
def test_a_forwarded_versioned_delete_spares_a_newer_row(up, case):
    """A removal at version 2 arrives after the relisting at version 3. The control sends both to the new collection."""
    k = up(query=1)
    client, events = k.client(), Rest(k)
    fill(client, "old", [1]), create_versioned(client, "new")
    client.create_alias("old", "main", timeout=60), client.create_alias("old", "canary", timeout=60)
    client.alter_collection_properties("old", {FORWARD: "new"}, timeout=60)
    client.upsert("new", [row(1, version=1)], write_condition=COPY, timeout=60)
    client.alter_alias("new", "canary", timeout=60)
    if case != "canary":
        client.alter_alias("new", "main", timeout=60)
    events.upsert(1, 3, "canary"), events.upsert(2, 3, "canary")
    assert versions(client, "canary") == {1: 3, 2: 3}, "set-up: the upserts did not apply"
    for key in 1, 2:
        events.delete(key, 2, name="old" if case == "after_the_switch" else "main")
    assert versions(client, "canary") == {1: 3, 2: 3}, "a delete at version 2 removed rows of version 3"


@bug(2142)
@pytest.mark.parametrize("case", ["rebuilt", "forwarded", "control"])
def test_a_switch_keeps_a_takedown_final_whatever_the_new_collection_has_replayed(up, case):
    """The new collection is filled from the stream, which has no moderator's takedowns. In the control it has got there before the takedown."""
    k = up(query=1)
    client, events = k.client(), Rest(k)
    create_versioned(client, "old"), create_versioned(client, "new"), client.create_alias("old", "live", timeout=60)

    def replay(name):
        events.upsert(1, 1, name), events.delete(1, 2, name=name)

    if case == "control":
        replay("new")
    events.upsert(1, 1, "live"), client.delete("live", ids=[1], timeout=60), events.delete(1, 2, name="live")
    if case == "forwarded":
        client.alter_collection_properties("old", {FORWARD: "new"}, timeout=60)
    if case != "control":
        replay("new")
    events.upsert(1, 3, "live")
    assert versions(client, "live") == {}, "set-up: the takedown does not hold in the old collection"
    client.alter_alias("new", "live", timeout=60)
    events.upsert(1, 3, "live")
    assert versions(client, "live") == {}, "an event listed a moderator's takedown again after the switch"


@bug(2143)
@pytest.mark.parametrize("case", ["just_after", "control"])
def test_a_standby_has_a_switch_only_with_the_deletes_that_it_carried(up, second_cluster, case):
    """Both deletes were in the standby before the switch began."""
    k = up(stream=3, query=1)
    client, events = k.client(), Rest(k)
    fill(client, "new", [9]), fill(client, "old", [1, 2, 9]), client.create_alias("old", "live", timeout=60)
    events.delete(1, 5, name="live"), client.delete("live", ids=[2], timeout=60), client.flush("old", timeout=60)
    copy(k)
    client.alter_alias("new", "live", timeout=60)
    if case == "control":
        client.flush("new", timeout=60)
    k.signal("meta-1", signal.SIGSTOP)  # This only holds open the second or two before the next seal.
    try:
        stop_when(k, start_copier(k), "is current", "yet to seal")
    finally:
        k.signal("meta-1", signal.SIGCONT)
    if "is current" not in (k.dir / "copier.log").read_text():  # The first copy that has the switch is the one to promote.
        copy(k)
    second = promote(k, second_cluster)
    second.cli("repeat-takedowns", k.dir / "store")
    for key in 1, 2:
        Rest(second).upsert(key, 1, "live")
    assert ids(second.client(), "live") == [9], "old events listed deleted keys again after the failover"


@bug(2144)
@pytest.mark.parametrize("case", ["forwarded", "rebuilt", "control"])
def test_repeated_takedowns_reach_a_name_that_has_moved_in_the_new_cluster(up, second_cluster, case):
    """The primary's store cannot be read until after the switch. In the control it can be before."""
    k = up(stream=3, query=1)
    client = k.client()
    fill(client, "old", [1, 2, 3]), client.create_alias("old", "live", timeout=60), copy(k)
    client.delete("live", ids=[1], timeout=60), k.cli("ban", "live", "2", "--reason", "counterfeit"), client.flush("old", timeout=60)
    second = promote(k, second_cluster)
    promoted = second.client()
    assert eventually(lambda: ids(promoted, "live") == [1, 2, 3], 60), "set-up: the standby has the takedowns"
    if case == "control":
        second.cli("repeat-takedowns", k.dir / "store")
    create_versioned(promoted, "new")
    if case != "rebuilt":
        promoted.alter_collection_properties("old", {FORWARD: "new"}, timeout=60)
    promoted.upsert("new", [row(key, version=1) for key in ids(promoted, "live")], write_condition=COPY, timeout=60)
    promoted.alter_alias("new", "live", timeout=60)
    done = second.cli("repeat-takedowns", k.dir / "store", check=False)
    served = ids(promoted, "live")
    assert served == [3] or done.returncode or "WARNING" in done.stdout, f"the alias serves {served}, and the command said only: {done.stdout}"


@bug(2145)
@pytest.mark.parametrize("case", ["dropped_before_the_last_copy", "control"])
def test_a_restore_after_a_promotion_needs_consent_for_a_copy_that_the_standby_lacks(up, second_cluster, case):
    """A mistaken drop is undone by a restore, which the standby has yet to copy when the primary is lost."""
    k = up(stream=3, query=1)
    client, backups = k.client(), k.dir / "backups"
    fill(client, "c", [1, 2]), k.cli("backup", "c", backups)
    if case == "control":
        copy(k)
    client.drop_collection("c", timeout=60)
    if case != "control":
        copy(k)
    k.cli("restore", "c", backups), client.delete("c", ids=[1], timeout=60), client.flush("c", timeout=60)
    second = promote(k, second_cluster)
    assert eventually(lambda: second.cli("status"), 60), "set-up: the new cluster did not start"
    done = second.cli("restore", "c", backups, "--as", "again", check=False)
    assert not done.returncode or "--accept-missing-takedowns" in done.stdout, f"set-up: {done.stdout}"
    assert done.returncode or ids(second.client(), "again") == [2], f"a takedown came back with no warning: {done.stdout}"


@bug(2146)
@pytest.mark.parametrize("case", ["second_failover", "control"])
def test_the_first_primarys_takedowns_can_be_repeated_after_a_second_failover(up, second_cluster, tmp_path_factory, case):
    k, last = up(stream=3, query=1), Cluster(tmp_path_factory.mktemp("third"))
    client = k.client()
    fill(client, "c", [1, 2]), copy(k)
    client.delete("c", ids=[1], timeout=60), client.flush("c", timeout=60)
    serving = promote(k, second_cluster)
    promoted = serving.client()
    promoted.insert("c", [row(3, version=1)], timeout=60), promoted.flush("c", timeout=60)
    try:
        if case != "control":
            copy_store(k, k.dir / "standby", k.dir / "third"), run("promote", "--store", k.dir / "third", "--accept-data-loss")
            serving = last.up(stream=3, query=1, store=k.dir / "third")
            assert eventually(lambda: ids(serving.client()) == [1, 2, 3], 60), "set-up: the third cluster has other rows"
        done = serving.cli("repeat-takedowns", k.dir / "store", check=False)
        assert ids(serving.client()) == [2, 3] or done.returncode or "WARNING" in done.stdout, f"row 1 is still served, and the command said: {done.stdout}"
    finally:
        last.close()


@bug(2147)
@pytest.mark.parametrize("case", ["failed_round", "control"])
def test_an_import_with_auto_ids_that_a_failover_lost_can_be_run_again(up, second_cluster, case):
    """The standby's disk refuses the collection's files, so the copier's last round stores only the records. The control has no such round."""
    k = up(stream=3, query=1)
    client, file = k.client(), k.dir / "rows.parquet"
    client.create_collection("c", dimension=4, auto_id=True, timeout=60)
    client.insert("c", [{"vector": [0, 0, 0, 1]}], timeout=60), client.flush("c", timeout=60), copy(k)
    pq.write_table(pa.table({"vector": [[1.0, 2.0, 3.0, float(i)] for i in range(10)]}), file)
    k.cli("import", "c", file), client.flush("c", timeout=60)
    if case != "control":
        checkpoints, files, aside = k.dir / "standby/standby/checkpoints", k.dir / "standby/collections", k.dir / "aside"
        before = set(checkpoints.iterdir())
        files.rename(aside), files.symlink_to(k.dir / "unmounted")
        stop_when(k, start_copier(k), "This round failed")
        files.unlink(), aside.rename(files)
        assert set(checkpoints.iterdir()) == before, "set-up: a round was completed"
    second = promote(k, second_cluster)
    promoted = second.client()
    assert eventually(lambda: len(ids(promoted)) == 1, 60), "set-up: the standby has the import"
    done = second.cli("import", "c", file, check=False)
    assert len(ids(promoted)) == 11, f"the rows that the failover lost were not imported: {done.stdout!r}"


@bug(2148)
@pytest.mark.parametrize("case", ["restored_before", "control"])
def test_a_replay_after_a_restore_lists_no_row_that_the_restore_held(up, case):
    """The deletes are made in a collection that was itself restored from the backup. In the control they are made in the original."""
    k = up(query=1)
    client, events, backups = k.client(), Rest(k), k.dir / "backups"
    fill(client, "c", [1, 2, 3]), events.delete(99, 1), k.cli("backup", "c", backups)
    if case != "control":
        client.drop_collection("c", timeout=60), k.cli("restore", "c", backups)
    events.upsert(1, 2), events.upsert(2, 2)
    client.delete("c", ids=[1], timeout=60), events.delete(2, 3)
    assert attempt(k.cli, "restore", "c", backups, "--as", "copy") and ids(client, "copy") == [3], "set-up: the restore did not hold the rows"
    events.upsert(1, 2, "copy"), events.upsert(2, 2, "copy"), events.delete(2, 3, name="copy")
    assert ids(client, "copy") == [3], "the replay listed a moderator's takedown again"


@bug(2149)
@pytest.mark.parametrize("case", ["own_name", "control"])
def test_a_newer_event_lists_a_key_again_under_the_new_collections_own_name(up, case):
    """The switch is over, and the old collection is kept for an hour, as the guide says. The control writes under the alias."""
    k = up(query=1)
    client, events = k.client(), Rest(k)
    fill(client, "old", [1, 2]), create_versioned(client, "new"), client.create_alias("old", "live", timeout=60)
    events.delete(1, 2, name="live")
    client.alter_collection_properties("old", {FORWARD: "new"}, timeout=60)
    client.upsert("new", [row(2, version=1)], write_condition=COPY, timeout=60)
    events.delete(2, 2, name="live")
    client.alter_alias("new", "live", timeout=60)
    for key in 1, 2, 3:
        events.upsert(key, 3, "live" if case == "control" else "new")
    assert versions(client, "live") == {1: 3, 2: 3, 3: 3}, "upserts at version 3 were acknowledged and skipped after deletes at version 2"


@bug(2150)
@pytest.mark.parametrize("case", ["versioned_upsert", "control"])
def test_repeating_takedowns_spares_a_row_that_an_event_has_inserted_since(up, second_cluster, case):
    """The standby never had the key, so no old row can have come back. The control lists it with a plain upsert."""
    k = up(stream=3, query=1)
    client, events = k.client(), Rest(k)
    fill(client, "c", [9]), copy(k)
    events.upsert(1, 1), events.delete(1, 2), client.flush("c", timeout=60)
    second = promote(k, second_cluster)
    promoted = second.client()
    assert eventually(lambda: ids(promoted) == [9], 60), "set-up: the standby has the key"
    if case == "control":
        promoted.upsert("c", [row(1, version=3)], timeout=60)
    else:
        Rest(second).upsert(1, 3)
    assert versions(promoted) == {1: 3, 9: 1}, "set-up: the key was not listed"
    printed = second.cli("repeat-takedowns", k.dir / "store").stdout
    assert versions(promoted) == {1: 3, 9: 1}, f"a row that was inserted in the new cluster was deleted, and not named: {printed}"


@bug(2151)
@pytest.mark.parametrize("case", ["failed_round", "control"])
def test_a_promoted_store_keeps_no_rows_of_a_collection_that_it_never_had(up, second_cluster, case):
    """The copier's last round stores a new collection's files, and is not completed. The operator makes that collection again, and drops it."""
    k = up(stream=3, query=1)
    client, standby = k.client(), k.dir / "standby"
    fill(client, "other", [1]), copy(k)
    for i in range(20):  # Any changes of the catalog will do.
        client.create_database(f"d{i}", timeout=60)

    def list_secret(client):
        client.create_collection("c", dimension=4, timeout=60)
        client.insert("c", [row(1, title="SECRET-TITLE")], timeout=60), client.flush("c", timeout=60)

    def stored():
        return [str(file.relative_to(standby)) for file in standby.rglob("*") if b"SECRET-TITLE" in (attempt(file.read_bytes) or b"")]

    list_secret(client)
    if case == "control":
        copy(k)
    else:
        staged, aside = standby / "standby/staged", k.dir / "aside"
        staged.rename(aside), staged.symlink_to(k.dir / "unmounted")
        stop_when(k, start_copier(k), "This round failed")  # A kill could leave a draft, which goes only with its age.
        assert stored(), "set-up: the row was not copied"
        staged.unlink(), aside.rename(staged)
    promoted = promote(k, second_cluster).client()
    assert eventually(lambda: ids(promoted, "other") == [1], 60), "set-up: the new cluster does not serve"
    if case != "control":
        list_secret(promoted)
    promoted.drop_collection("c", timeout=60)
    assert eventually(lambda: not stored(), 120 if case == "control" else 40, 1), f"the row outlives its collection's drop, in {stored()}"


@bug(2152)
@pytest.mark.parametrize("case", ["renamed", "alias_dropped", "control"])
def test_a_new_collection_has_the_deletes_of_its_name_however_that_was_freed(up, case):
    """The old collection is set aside, and one of its name is filled by a replay. The control drops the old one."""
    k = up(query=1)
    client, events = k.client(), Rest(k)
    fill(client, "old" if case == "alias_dropped" else "c", [1, 2, 3])
    if case == "alias_dropped":
        client.create_alias("old", "c", timeout=60)
    client.delete("c", ids=[1], timeout=60), events.delete(2, 5)
    if case == "renamed":
        client.rename_collection("c", "old", timeout=60)
    elif case == "alias_dropped":
        client.drop_alias("c", timeout=60)
    else:
        client.drop_collection("c", timeout=60)
    create_versioned(client)
    for key in 1, 2, 3:
        events.upsert(key, 1)
    assert ids(client) == [3], "old events listed a moderator's takedown and a deleted key again"


@bug(2153)
@pytest.mark.parametrize("case", ["copied", "control"])
def test_the_feed_says_that_a_copied_ban_removed_a_string_key(up, case):
    k = up(query=1)
    client = k.client()
    for name in "legal", "c":
        client.create_collection(name, dimension=2, id_type="string", max_length=8, properties={"tidewater.changes.retention.seconds": 3600}, timeout=60)
    client.insert("c", [{"id": "bag", "vector": [1, 2]}], timeout=60)
    k.cli("ban", "c" if case == "control" else "legal", "bag", "--reason", "counterfeit"), k.cli("bans", "copy", "legal", "c")
    causes = [change["cause"] for change in map(json.loads, k.cli("changes", "c").stdout.splitlines()) if change["op"] == "delete"]
    assert causes, "set-up: the row was not deleted"
    assert causes[0] == "ban", f"the feed gives the cause {causes[0]!r} for a row that a ban removed"

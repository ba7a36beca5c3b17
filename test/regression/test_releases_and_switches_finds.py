"""Releases of held rows, restores, changes of model and a stopped gateway, as an operator meets them."""
import itertools
import signal
import threading
import time

import pytest
from pymilvus import DataType, MilvusException

from conftest import attempt, bug, create, eventually, ids, row
from scenarios import background, bare_schema
from test_market_finds import FORWARD, after, begin_change_of_model, create_listings
from test_switch_finds import copy, list_and_copy

TTL, BANS = "collection.ttl.seconds", "tidewater.deletes_are_bans"


def restore_holding_key_1(k, client, place):
    """Restores c as r."""
    k.cli("backup", "c", place)
    client.delete("c", ids=[1])
    assert "1 are held" in k.cli("restore", "c", place, "--as", "r").stdout, "set-up: no row is held"


def release_key_1(k, place):
    return k.cli("restore", "c", place, "--as", "r", "--release", "1", check=False).stdout


@bug(670)
@pytest.mark.parametrize("names", [["c"], ["c", "v2"]], ids=["by_the_alias", "control"])
def test_switch_keeps_a_ttl_that_was_raised_meanwhile(up, names):
    client = up().client()
    begin_change_of_model(client, **{TTL: 10})
    list_and_copy(client, row(1, version=1))
    expiry = time.monotonic() + 10
    for name in names:
        client.alter_collection_properties(name, {TTL: 86400})
    attempt(client.alter_alias, "v2", "c")
    assert ids(client) == [1], "set-up: the row expired too early"
    time.sleep(max(0, expiry + 1 - time.monotonic()))
    assert ids(client) == [1], "the switch brought back the shorter TTL, and a listing with a day to live is lost"


@bug(670)
@pytest.mark.parametrize("names", [["c"], ["c", "v2"]], ids=["by_the_alias", "control"])
def test_switch_keeps_deletes_as_bans(up, names):
    client = up().client()
    begin_change_of_model(client)
    list_and_copy(client, row(1, version=1))
    for name in names:
        client.alter_collection_properties(name, {BANS: True})
    attempt(client.alter_alias, "v2", "c")
    client.delete("c", ids=[1])
    attempt(client.upsert, "c", [row(1, version=2)])
    assert ids(client) == [], "after the switch a delete is no longer a ban, so a queued edit undid it"


@bug(671)
@pytest.mark.parametrize("name", ["c", "r"], ids=["forwarded", "control"])
def test_release_undoes_no_forwarded_delete_by_filter(up, tmp_path, name):
    k, place = up(), tmp_path / "backups"
    client = k.client()
    create(client)
    client.insert("c", [row(1, seller=9), row(2, seller=9), row(3, seller=5)])
    restore_holding_key_1(k, client, place)
    client.alter_collection_properties("c", {FORWARD: "r"})
    client.delete(name, filter="seller == 9")
    assert ids(client, "r") == [3], "set-up: the delete did not reach the restored collection"
    release_key_1(k, place)
    assert ids(client, "r") == [3], "a release brought back a row of a seller who was taken down"


@bug(672)
@pytest.mark.parametrize("tried", [True, False], ids=["older_backup_tried_first", "control"])
def test_restore_keeps_a_ttl_that_nobody_removed(up, tmp_path, tried):
    k, place = up(), tmp_path / "backups"
    client = k.client()
    create_listings(client, "c")
    k.cli("backup", "c", place)
    older = next((place / "c").iterdir()).name
    client.alter_collection_properties("c", {"ttl_field": "ends"})
    k.cli("backup", "c", place)
    client.drop_collection("c")
    if tried:
        k.cli("restore", "c", place, "--backup", older)
        client.create_alias("c", "live"), client.drop_alias("live"), client.drop_collection("c")
    k.cli("restore", "c", place)
    client.upsert("c", [row(1, version=1, ends=after(-60))])
    assert ids(client) == [], "the restore removed the backup's TTL, so an auction that has ended shows"


@bug(673)
@pytest.mark.parametrize("draft", ["next", "other"], ids=["name_used_before", "control"])
def test_switch_is_checked_after_a_switch_back(up, draft):
    """As in bug 582's case, each new collection is built as `next`."""
    client = up().client()
    create_listings(client, draft), client.create_alias(draft, "c"), client.rename_collection(draft, "v1")
    create_listings(client, "next")
    client.alter_collection_properties("v1", {FORWARD: "next"}), client.alter_collection_properties("next", {FORWARD: "v1"})
    client.alter_alias("next", "c"), client.alter_alias("v1", "c")
    client.upsert("c", [row(1, version=1)])
    attempt(client.alter_alias, "next", "c")
    assert ids(client) == [1], "the second switch compared nothing, and lost a listing that had no copy"


@bug(674)
@pytest.mark.parametrize("removed", [True, False], ids=["ttl_removed", "control"])
def test_release_revives_no_row_that_had_expired(up, tmp_path, removed):
    k, place = up(), tmp_path / "backups"
    client = k.client()
    create(client)
    client.alter_collection_properties("c", {TTL: 86400})
    client.insert("c", [row(1), row(2)])
    restore_holding_key_1(k, client, place)
    client.alter_collection_properties("r", {TTL: 1})
    assert eventually(lambda: ids(client, "r") == []), "set-up: the held row's twin did not expire"
    if removed:
        client.drop_collection_properties("r", [TTL])
    eventually(lambda: "Released 1" in release_key_1(k, place), 15, every=1)  # The purge takes some seconds.
    assert ids(client, "r") == [], "a release brought back a row that had expired before the TTL was removed"


@bug(675)
@pytest.mark.parametrize("late", [True, False], ids=["after_the_switch", "control"])
def test_late_copy_keeps_its_originals_age(up, late):
    """The application has copied the row, and a slow batch of the backfill copies it too."""
    client = up().client()
    begin_change_of_model(client, **{TTL: 12})
    list_and_copy(client, row(1, version=1))
    written = time.monotonic()
    if late:
        client.alter_alias("v2", "c")
    time.sleep(max(0, written + 6 - time.monotonic()))
    copy(client, row(1, version=1))
    client.alter_alias("v2", "c")
    time.sleep(max(0, written + 13 - time.monotonic()))
    assert ids(client) == [], "a copy that landed after the switch gave its listing a new time to live"


@bug(676)
@pytest.mark.parametrize("flag", ["--release-deleted-in=", "--release="], ids=["no_collection", "control"])
def test_empty_release_restores_nothing(up, tmp_path, flag):
    """A script's variable is empty."""
    k, place = up(), tmp_path / "backups"
    client = k.client()
    create(client)
    k.cli("backup", "c", place)
    k.cli("restore", "c", place, "--as", "r", flag, check=False)
    assert not client.has_collection("r"), "a command that asked for a release ran a whole restore"


@bug(677)
@pytest.mark.parametrize("together", [True, False], ids=["together", "control"])
def test_own_exports_import_together_after_a_lowered_limit(up, tmp_path, together):
    k, files = up(), [tmp_path / "1.parquet", tmp_path / "2.parquet"]
    client = k.client()
    client.create_collection("c", schema=bare_schema(client, 4).add_field("title", DataType.VARCHAR, max_length=64))
    client.insert("c", [row(1, title="x" * 30)])
    client.alter_collection_field("c", "title", {"max_length": 8})
    for file in files:
        k.cli("export", "c", file)
    for some in [files] if together else [files[:1], files[1:]]:
        done = k.cli("import", "c", *some, check=False)
        assert done.returncode == 0, f"exports that pass singly are refused together: {done.stdout}"


@bug(678)
@pytest.mark.parametrize("node", ["gateway-2", "index-1"], ids=["another_gateway", "control"])
def test_relisting_outlasts_a_polite_stop_of_another_gateway(up, node):
    """It passes by luck if no client has its challenge's record at the stopped gateway."""
    k = up()
    create(k.client())
    stopping, failures = threading.Event(), []

    def relist(client, first):
        for version in itertools.takewhile(lambda _: not stopping.is_set(), itertools.count()):
            try:
                client.delete("c", ids=[first + version], timeout=15)
                client.upsert("c", [row(first + version)], timeout=15)
            except MilvusException as error:
                failures.append(str(error)[:150])

    clients = [k.client(0) for _ in range(16)]
    writers = [background(relist, client, number * 100_000) for number, client in enumerate(clients)]
    try:
        time.sleep(2)
        assert not failures, f"set-up: {failures[0]}"
        k.signal(node, signal.SIGTERM)
        time.sleep(3)
    finally:
        stopping.set()
    for writer in writers:
        writer.result()
    assert not failures, f"{len(failures)} new calls to gateway-1 failed when {node} was stopped: {failures[0]}"


@bug(427)
def test_release_undoes_no_delete_by_filter_whose_gateway_died_in_an_outage(up, tmp_path):
    k, place = up(), tmp_path / "backups"
    client, doomed = k.client(0), k.client(1)
    create(client)
    client.insert("c", [row(1, seller=9), row(2, seller=9), row(3, seller=5)])
    restore_holding_key_1(k, client, place)
    assert eventually(lambda: ids(doomed, "r") == [2, 3]), "set-up: the second gateway lacks the collection"
    k.failpoint(k.nodes, "blob/write", "fail")
    doomed.delete("r", filter="seller == 9", timeout=30)
    k.kill("gateway-2")
    assert not list(k.dir.glob("store/collections/*/filters/*/*/*")), "set-up: the store took the filter"
    k.failpoint(k.nodes.keys() - {"gateway-2"}, "blob/write", "")
    k.start("gateway-2")
    assert eventually(lambda: ids(doomed, "r") == [3]), "set-up: the gateway did not come back"
    printed = release_key_1(k, place)
    assert ids(client, "r") == [3], "a release brought back a row of a seller who was taken down"
    assert "1 rows were not released" in printed, f"the release did not skip the row: {printed}"


@bug(679)
@pytest.mark.parametrize("then", ["release", "restore"])
def test_filter_of_a_delete_is_erased_and_its_held_rows_stay_out(up, tmp_path, then):
    up.__self__.env["TIDEWATER_ERASE_WITHIN"] = "12s"
    k, place = up(), tmp_path / "backups"
    create(client := k.client())
    client.create_partition("c", "p")
    client.insert("c", [row(0), row(1, born=19840229), row(2)]), client.insert("c", [row(3)], partition_name="p")
    k.cli("backup", "c", place)
    k.cli("restore", "c", place, "--as", "staging")
    client.delete("staging", ids=[1, 2, 3]), client.drop_collection("c")
    assert "3 are held" in k.cli("restore", "c", place, check=False).stdout, "set-up: no row is held"
    client.insert("c", [row(4, email="forget-me@example.org", forget_me=1)])
    attempt(client.release_partitions, "c", ["p"]), client.drop_partition("c", "p")
    client.delete("c", filter='email == "forget-me@example.org" or forget_me > 0 or born >= 19840229')
    if then == "restore":
        client.drop_collection("c")

    def quoting():
        return [file for file in (k.dir / "store").rglob("*") if b"forget" in (attempt(file.read_bytes) or b"")]
    assert eventually(lambda: not quoting(), 60), f"long after the limit of erasure, the deleted row is quoted in {quoting()}"
    command = "restore", "c", place, "--release-deleted-in" if then == "release" else "--ignore-deletes-in", "staging"
    refused = k.cli(*command, check=False)
    assert refused.returncode == 1 and "erased" in refused.stdout, f"nothing warned that a takedown may be undone: {refused}"
    assert ids(client) == [0] if then == "release" else not client.has_collection("c"), "a refused command wrote rows"
    k.cli(*command, "--accept-missing-takedowns")
    assert ids(client) == [0, 1, 2], "consent covers the erased filter, and not the drop of a partition"


@bug(680)
@pytest.mark.parametrize("seller", [2**60, 2**40], ids=["over_53_bits", "control"])
def test_switch_tells_large_dynamic_integers_apart(up, seller):
    """The copies are plain upserts, as with pymilvus before 3.0.5, so the switch compares every field."""
    client = up().client()
    begin_change_of_model(client)
    for name in "c", "v2":
        client.upsert(name, [row(1, version=1, seller=seller)])
    client.upsert("c", [row(1, version=1, seller=seller + 1)])
    attempt(client.alter_alias, "v2", "c")
    assert client.get("c", 1)[0]["seller"] == seller + 1, "the switch took two integers for the same, and lost an edit"


@bug(670)
@pytest.mark.parametrize("names", [["c"], ["c", "v2"]], ids=["by_the_alias", "control"])
def test_switch_keeps_an_empty_partition(up, names):
    client = up().client()
    begin_change_of_model(client)
    for name in names:
        client.create_partition(name, "seller9")
    attempt(client.alter_alias, "v2", "c")
    assert attempt(client.upsert, "c", [row(1, version=1)], partition_name="seller9"), "the switch lost a partition, so writes to it are refused"

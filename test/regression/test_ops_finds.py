"""Finds in the operator's tools: backup, restore, held rows, import and export. Each case asserts what is right."""
import json
import re
import signal
import threading
import time

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pymilvus import DataType

import restores
from conftest import BINARY, Cluster, attempt, bug, create, eventually, ids, row
from scenarios import bare_schema, count, live, rest_call, restart, s3  # noqa: F401


@pytest.fixture
def second(tmp_path):
    (tmp_path / "second").mkdir()
    cluster = Cluster(tmp_path / "second")
    yield cluster
    cluster.close()


def last_line(done):
    return done.stdout.strip().splitlines()[-1]


def write_lines(file, rows):
    file.write_text("".join(json.dumps(r) + "\n" for r in rows))
    return file


@pytest.mark.parametrize("case", ["alias", "alias_that_was_a_name", "control"])
@bug(418)
def test_O1_restore_finds_the_backup_that_was_made_under_the_same_name(up, tmp_path, case):
    """A nightly job runs `backup listings PLACE`, and the operator later runs `restore listings PLACE`."""
    k, place = up(), tmp_path / "backups"
    client = k.client()
    create(client, "listings_v1" if case == "alias" else "listings")
    if case == "alias":
        client.create_alias("listings_v1", "listings")
    client.insert("listings", [row(key) for key in range(3)])
    k.cli("backup", "listings", place)
    if case == "alias_that_was_a_name":
        client.rename_collection("listings", "listings_v1")
        client.create_alias("listings_v1", "listings")
    client.insert("listings", [row(key) for key in range(3, 10)])
    assert "has 10 rows" in k.cli("backup", "listings", place).stdout, "set-up"
    done = k.cli("restore", "listings", place, "--as", "restored", check=False)
    assert done.returncode == 0, f"`backup listings` succeeded twice, but `restore listings` says: {last_line(done)}"
    assert ids(client, "restored") == list(range(10)), f"the restore took an old backup for the newest, and exited with 0: {ids(client, 'restored')}"


@pytest.mark.parametrize("case", ["switch", "rename", "control"])
@bug(405)
def test_O2_import_by_a_name_does_not_write_to_its_former_holder(up, tmp_path, case):
    """The import is paused only so that the name certainly moves while it runs."""
    k, n, file = up(), 600_000, tmp_path / "rows.parquet"
    client = k.client()
    create(client, "listings" if case == "rename" else "old")
    create(client, "new")
    if case != "rename":
        client.create_alias("old", "listings")
    pq.write_table(pa.table({"id": np.arange(n), "vector": pa.FixedSizeListArray.from_arrays(np.random.default_rng(1).random(4 * n, "f4"), 4)}), file)
    command = k.spawn([BINARY, "import", "listings", file, "--node", k.dir])
    assert eventually(lambda: ids(client, "listings", among=[0]), every=0.005), "set-up"
    command.send_signal(signal.SIGSTOP)
    time.sleep(1)
    before = count(client, "listings")
    assert before < n / 2, "set-up: the import was too quick"
    if case == "switch":
        client.alter_alias("new", "listings")
    elif case == "rename":
        client.rename_collection("listings", "old")
        client.rename_collection("new", "listings")
    command.send_signal(signal.SIGCONT)
    status = command.wait(60)
    late = 0 if case == "control" else count(client, "old") - before
    assert status != 0 or ids(client, "listings", among=[n - 1]), \
        f"the import to listings succeeded, but listings has {count(client, 'listings')} rows: {late} went to the old collection after the name had moved"
    assert late <= 70_000, f"{late} rows, more than one batch, went to the old collection after the name had moved"


@pytest.mark.parametrize("member", ["$partition", "$written", "control"])
@bug(425)
def test_O3_backup_with_any_dynamic_field_can_be_restored(up, tmp_path, member):
    """Dynamic fields are turned on after the collection got partitions and a TTL. One row of eleven has the member."""
    k, place = up(), tmp_path / "backups"
    client = k.client()
    client.create_collection("c", dimension=4, metric_type="L2", enable_dynamic_field=False)
    client.create_partition("c", "uk")
    client.alter_collection_properties("c", {"collection.ttl.seconds": 86400})
    client.alter_collection_properties("c", {"dynamicfield.enabled": True})
    client.insert("c", [row(key) for key in range(10)])
    rest_call(k, "entities/insert", collectionName="c", data=[row(10, **{member: 3})])  # to refuse it would be right too
    k.cli("backup", "c", place)
    done = k.cli("restore", "c", place, "--as", "restored", check=False)
    assert done.returncode == 0, f"the backup succeeded, and none of its rows can be restored: {last_line(done)}"
    assert ids(client, "restored") == ids(client), "the restore lacks rows"


@pytest.mark.parametrize("case", ["two_files", "control"])
@bug(432)
def test_O4_exports_import_together_as_they_do_singly(up, tmp_path, case):
    k = up()
    client, files = k.client(), [tmp_path / "uk.parquet", tmp_path / "de.parquet"]
    for key, file in enumerate(files):
        create(client, file.stem)
        client.alter_collection_properties(file.stem, {"collection.ttl.seconds": 86400})
        client.create_partition(file.stem, "bags")
        client.insert(file.stem, [row(key, title="bag")], partition_name="bags")
        k.cli("export", file.stem, file)
    create(client, "both")
    for some in [files] if case == "two_files" else [files[:1], files[1:]]:
        k.cli("import", "both", *some)
    found = [dict(r) for r in client.query("both", "id >= 0", ["*"], consistency_level="Strong")]
    assert found == [row(key, title="bag") for key in range(2)], f"the rows have fields that nobody wrote: {found}"


@pytest.mark.parametrize("name", ["staging.listings", "control"])
@bug(433)
def test_O5_import_creates_a_collection_in_any_database(up, tmp_path, name):
    k = up()
    k.client().create_database("staging")
    done = k.cli("import", name, write_lines(tmp_path / "rows.jsonl", [{"id": 1, "vector": [0.5, 1.5]}]), "--create", check=False)
    assert done.returncode == 0, f"the database exists, but: {last_line(done)}"


@pytest.mark.parametrize("case", ["ttl_removed", "ttl_lengthened", "control"])
@bug(421)
def test_O6_restore_keeps_rows_that_never_expired(up, tmp_path, case):
    """The TTL is lifted before any row reaches it, so the original keeps every row. The control lifts it before the backup."""
    k, place = up(), tmp_path / "backups"
    client = k.client()
    create(client)
    client.alter_collection_properties("c", {"collection.ttl.seconds": 8})
    client.insert("c", [row(key) for key in range(10)])
    if case != "control":
        k.cli("backup", "c", place)
    if case == "ttl_removed":
        client.drop_collection_properties("c", ["collection.ttl.seconds"])
    else:
        client.alter_collection_properties("c", {"collection.ttl.seconds": 86400})
    if case == "control":
        k.cli("backup", "c", place)
    time.sleep(9)
    assert ids(client) == list(range(10)), "set-up: the rows expired"
    client.drop_collection("c")
    restored, _, _ = restores.counts(k.cli("restore", "c", place).stdout)
    ttl = client.describe_collection("c")["properties"].get("collection.ttl.seconds")
    assert ttl == (None if case == "ttl_removed" else "86400"), f"the restored collection has a TTL of {ttl}"
    client.drop_collection_properties("c", ["collection.ttl.seconds"])  # as soon as the collection takes the call
    assert len(ids(client)) == restored, f"the restore says that {restored} rows were restored, and the collection has {len(ids(client))}"
    assert restored == 10, "rows that never expired and were never deleted cannot be restored"


@bug(421)
def test_O6_restore_counts_no_expired_row_as_restored(up, tmp_path):
    k, place = up(), tmp_path / "backups"
    client = k.client()
    create(client)
    client.alter_collection_properties("c", {"collection.ttl.seconds": 8})
    client.insert("c", [row(key) for key in range(10)])
    k.cli("backup", "c", place)
    client.drop_collection("c")
    time.sleep(9)
    assert restores.counts(k.cli("restore", "c", place).stdout) == (0, 10, 0) and ids(client) == [], "the counts are not those of the collection"


@pytest.mark.parametrize("restored", ["v1", "v2", "control"])
@bug(422, case="v1")
@bug(422, case="control")
@bug(622, case="v2")  # Its fix must keep the forwarding to a restored successor.
def test_O7_takedowns_are_still_forwarded_after_a_restore(up, tmp_path, restored):
    """One collection of a change of model is dropped and restored, from a backup that was made while takedowns were forwarded."""
    k, place = up(), tmp_path / "backups"
    client = k.client()
    for name in "v1", "v2":
        create(client, name)
    client.alter_collection_properties("v1", {"tidewater.forward_takedowns_to": "v2"})
    for name in "v1", "v2":
        client.insert(name, [row(key) for key in range(5)])
        k.cli("backup", name, place)
    printed = ""
    if restored != "control":
        client.drop_collection(restored)
        printed = k.cli("restore", restored, place).stdout
    client.create_alias("v1", "listings")
    client.delete("listings", ids=[2])
    if restored == "v1":  # Only the operator can say that v2 is still a copy (bug 622), so the switch may ask.
        reply = rest_call(k, "aliases/alter", collectionName="v2", aliasName="listings")
        if "set the property tidewater.forward_takedowns_to" in reply.get("message", ""):
            client.alter_collection_properties("v1", {"tidewater.forward_takedowns_to": "v2"})
    client.alter_alias("v2", "listings")
    assert 2 not in ids(client, "listings"), f"a row that was taken down shows again at the switch; the restore printed {printed!r}"
    assert ids(client, "listings") == [0, 1, 3, 4], "live rows are missing after the switch"


@bug(422)
def test_switch_after_restores_of_both_ends_waits_for_the_operators_choice(up, tmp_path):
    k, place = up(), tmp_path / "backups"
    client = k.client()
    for name in "v1", "v2":
        create(client, name)
        client.insert(name, [row(1), row(2)])
    client.alter_collection_properties("v1", {"tidewater.forward_takedowns_to": "v2"})
    for name in "v1", "v2", "v1":
        k.cli("backup", name, place)
        k.rest("collections/drop", {"collectionName": name})
        k.cli("restore", name, place)
    client.delete("v1", ids=[1])
    client.rename_collection("v1", "old")
    reply = rest_call(k, "collections/rename", collectionName="v2", newCollectionName="v1")
    assert reply.get("message", "").endswith("1 in all: 1"), f"a name passed to a successor that missed a takedown: {reply}"
    assert ids(client, "v2") == [1, 2], "a collection that may be in use by now lost a row"
    client.delete("v2", ids=[1])
    client.rename_collection("v2", "v1")


@pytest.mark.parametrize("case", ["partition_dropped", "control"])
@bug(431)
def test_O8_release_passes_over_rows_of_a_dropped_partition(up, tmp_path, case):
    k, place = up(), tmp_path / "backups"
    client = k.client()
    create(client)
    client.create_partition("c", "uk")
    client.insert("c", [row(key) for key in range(9)])
    client.insert("c", [row(9)], partition_name="uk")
    k.cli("backup", "c", place)
    k.cli("restore", "c", place, "--as", "staging")
    client.truncate_collection("staging")
    restores.restore_holding(k, "c", place, "--as", "restored")
    if case != "control":
        client.drop_partition("restored", "uk")
    done = k.cli("restore", "c", place, "--as", "restored", "--release-deleted-in", "staging", check=False)
    assert ids(client, "restored", among=range(9)) == list(range(9)), f"no row of the other partitions was released: {last_line(done)}"


@pytest.mark.parametrize("case", ["partition", "short_vector", "control"])
@bug(434)
def test_O9_dry_run_finds_the_row_that_stops_the_import(up, tmp_path, case):
    k = up()
    client = k.client()
    create(client)
    if case == "partition":
        create(client, "source")
        for name in "c", "source":
            client.create_partition(name, "uk")
        client.insert("source", [row(1)], partition_name="uk")
        k.cli("export", "source", file := tmp_path / "rows.parquet")
    else:
        last = {"id": 99_999, "vector": [1e-30 if case == "short_vector" else 1.0, 0, 0, 0]}
        file = write_lines(tmp_path / "rows.jsonl", [*map(row, range(99_999)), last])
    dry, real = k.cli("import", "c", file, "--dry-run", check=False), k.cli("import", "c", file, check=False)
    assert dry.returncode == real.returncode, f"the dry run says {last_line(dry)!r}, and the import {last_line(real)!r}"


@pytest.mark.parametrize("case", ["key", "export", "control"])
@bug(435)
def test_O10_import_keeps_to_a_lowered_limit(up, tmp_path, case):
    k = up()
    client = k.client()
    schema = client.create_schema().add_field("id", DataType.VARCHAR, is_primary=True, max_length=64)
    schema.add_field("vector", DataType.FLOAT_VECTOR, dim=4).add_field("title", DataType.VARCHAR, max_length=64)
    field = "id" if case == "key" else "title"
    long = {**row(1), "id": "a", "title": "bag", field: "x" * 30}
    for name in "c", "source":
        client.create_collection(name, schema=schema)
    client.alter_collection_field("c", field, {"max_length": 8})
    assert attempt(client.insert, "c", [long]) is None, "set-up"
    file = write_lines(tmp_path / "rows.jsonl", [long])
    if case == "export":
        client.insert("source", [long])
        k.cli("export", "source", file := tmp_path / "rows.parquet")
    k.cli("import", "c", file, check=False)
    assert count(client) == 0, f"the import stored 30 bytes in {field}, whose max_length is 8"


@pytest.mark.parametrize("next_holder", ["created", "restored", "control"])
@bug(414)
def test_O11_lift_in_a_renamed_collection_spares_the_bans_of_its_old_name(up, tmp_path, next_holder):
    """The first listings is kept as evidence, where a ban is lifted. In the control, evidence is a restored copy and not the renamed original."""
    k, place = up(), tmp_path / "backups"
    client = k.client()
    create(client, "listings")
    k.cli("ban", "listings", "7", "--reason", "counterfeit")
    if next_holder == "control":
        k.cli("backup", "listings", place)
        k.cli("restore", "listings", place, "--as", "evidence")
    else:
        client.rename_collection("listings", "evidence")
        create(client, "listings")
    k.cli("unban", "evidence", "7", "--reason", "for the investigators")
    write = lambda: rest_call(k, "entities/upsert", collectionName="listings", data=[row(7)])
    assert write()["code"] == 1100, "set-up: the ban holds under the name"
    k.cli("backup", "listings", place)
    client.drop_collection("listings")
    create(client, "listings") if next_holder == "created" else k.cli("restore", "listings", place)
    write()
    assert ids(client, "listings") == [], "the ban of 7 was in force in listings at its drop, and does not bind the name's next collection"


@pytest.mark.parametrize("step", ["alias_made_again", "restore", "control"])
@bug(414)
def test_O11_ban_in_a_renamed_collection_spares_the_rows_under_its_old_name(up, tmp_path, step):
    """The old collection's deletes are bans, and it is emptied after it has been replaced. In the control it never had the name as its own."""
    k, place = up(), tmp_path / "backups"
    client, keys = k.client(), list(range(10))
    first, current = "v1" if step == "control" else "listings", "listings" if step == "restore" else "v2"
    create(client, first)
    client.alter_collection_properties(first, {"tidewater.deletes_are_bans": True})
    if first != "v1":
        client.rename_collection(first, "v1")
    create(client, current)
    for name in "v1", current:
        client.insert(name, [row(key) for key in keys])
    if step != "restore":
        client.create_alias("v1", "listings")
        client.alter_alias("v2", "listings")
    client.delete("v1", filter="id >= 0")
    client.drop_collection("v1")
    assert ids(client, "listings") == keys, "set-up"
    if step == "restore":
        k.cli("backup", "listings", place)
        client.drop_collection("listings")
        k.cli("restore", "listings", place)  # which exits with 0
    else:
        client.drop_alias("listings")
        client.create_alias("v2", "listings")
    assert ids(client, "listings") == keys, f"bans that were made only in v1, after it had lost the name, left listings with the rows {ids(client, 'listings')}"


@bug(414)
def test_O11_free_name_keeps_the_bans_that_it_had_when_it_was_freed(up):
    k = up()
    client = k.client()
    for name in "listings", "v2":
        create(client, name)
        client.insert(name, [row(key) for key in range(3)])
    client.create_alias("listings", "live")
    k.cli("ban", "listings", "1", "--reason", "counterfeit")
    client.drop_alias("live")
    client.rename_collection("listings", "evidence")
    k.cli("unban", "evidence", "1", "--reason", "for the investigators")
    k.cli("ban", "evidence", "2", "--reason", "a test")
    reply = rest_call(k, "collections/rename", collectionName="v2", newCollectionName="listings")
    assert reply.get("message", "").endswith("1 in all: 1"), f"only key 1 was banned under the name: {reply}"
    client.delete("v2", ids=[1])
    client.rename_collection("v2", "listings")
    client.create_alias("listings", "live")
    rest_call(k, "entities/upsert", collectionName="live", data=[row(1)])
    assert ids(client, "live") == [0, 2], "a ban or a lift that was made in evidence reached the next holder of its old names"


@pytest.mark.parametrize("case", ["renamed", "control"])
@bug(414)
def test_O11_sync_of_a_free_name_deletes_no_row_of_another_collection(up, second, tmp_path, case):
    """One cluster has built listings under the name staging. The other bans keys in its own staging, as a test."""
    a, b, place = up(), second.up(), tmp_path / "backups"
    client, built_as = a.client(), "staging" if case == "renamed" else "draft"
    create(client, built_as)
    client.insert(built_as, [row(key) for key in range(10)])
    client.rename_collection(built_as, "listings")
    create(b.client(), "staging")
    b.cli("ban", "staging", "1", "2", "--reason", "a test")
    for k in b, a:
        k.cli("bans", "sync", place)
    assert ids(client, "listings") == list(range(10)), f"another cluster's bans under the name staging left listings with the rows {ids(client, 'listings')}"


@pytest.mark.parametrize("elements", [800, pytest.param(600, id="control")])
@bug(426)
def test_O12_backup_with_a_large_row_can_be_restored(up, tmp_path, elements):
    """One row of 50 MiB, which the documented limits allow. The control's has 38."""
    k, place = up(), tmp_path / "backups"
    client = k.client()
    schema = bare_schema(client, 4).add_field("pages", DataType.ARRAY, element_type=DataType.VARCHAR, max_length=65535, max_capacity=4096)
    client.create_collection("c", schema=schema)
    client.insert("c", [row(key, pages=["short"]) for key in range(10)])
    attempt(client.insert, "c", [row(10, pages=["x" * 65535] * elements)], timeout=60)  # to refuse it would be right too
    k.cli("backup", "c", place)
    done = k.cli("restore", "c", place, "--as", "restored", check=False)
    assert done.returncode == 0, f"the backup succeeded, and none of its rows can be restored: {last_line(done)}"


@pytest.mark.parametrize("case", ["thousands_points", "returns_alone", "control"])
@bug(436)
def test_O13_table_as_a_spreadsheet_saves_it(up, tmp_path, case):
    """It must give the rows of the plain file, or an error that names the cause."""
    k, file = up(), tmp_path / "rows.csv"
    text = 'id;stock;vector\n1;1200;"[0.5, 1]"\n2;3;"[0.25, 1]"\n3;15000;"[1.5, 1]"\n'
    if case == "thousands_points":
        text = text.replace("1200", "1.200").replace("15000", "15.000")
    file.write_bytes(text.replace("\n", "\r" if case == "returns_alone" else "\n").encode())
    done = k.cli("import", "c", file, "--create", "--delimiter", ";", check=False)
    if done.returncode:
        assert re.search("thousands|carriage return", done.stdout.replace(str(file), "")), f"the error does not name the cause: {last_line(done)}"
    else:
        stock = [r["stock"] for r in k.client().query("c", "id >= 0", ["stock"], consistency_level="Strong")]
        assert stock in ([1200, 3, 15000], ["1.200", "3", "15.000"]), f"stocks of 1200, 3 and 15000 were stored as {stock}"


@pytest.mark.parametrize("name", ["renamed", pytest.param("c", id="control")])
@bug(416)
def test_O14_restore_in_another_cluster_has_the_bans_made_after_a_rename(up, second, tmp_path, name):
    """The ban is in the place, and the first cluster is retired, so the restore asks for no consent."""
    a, b, place = up(), second.up(), tmp_path / "backups"
    client = a.client()
    create(client)
    client.insert("c", [row(key) for key in range(10)])
    first = re.search(r"Backup (\S+) has", a.cli("backup", "c", place).stdout)[1]
    if name != "c":
        client.rename_collection("c", name)
    a.cli("ban", name, "4", "5", "--reason", "counterfeit")
    a.cli("backup", name, place)
    restores.retire(b, "c", place)
    done = b.cli("restore", "c", place, "--backup", first)
    rest_call(b, "entities/upsert", collectionName="c", data=[row(4)])
    b.cli("restore", "c", place, "--release", "5", check=False)
    back = ids(b.client(), among=[4, 5])
    assert not back, f"an upsert and a release brought back the banned rows {back}, after a restore with no warning: {last_line(done)}"


@pytest.mark.parametrize("name", ["renamed", pytest.param("c", id="control")])
@bug(419)
def test_O15_restore_in_another_cluster_keeps_rows_relisted_before_a_rename(up, second, tmp_path, name):
    a, b, place = up(), second.up(), tmp_path / "backups"
    client = a.client()
    create(client)
    client.insert("c", [row(key) for key in range(10)])
    a.cli("backup", "c", place)
    client.delete("c", ids=[1, 2])
    client.insert("c", [row(key, relisted=True) for key in (1, 2)])
    a.cli("backup", "c", place)
    if name != "c":
        client.rename_collection("c", name)
    a.cli("backup", name, place)
    restores.retire(b, name, place)
    done = b.cli("restore", name, place)
    assert ids(b.client(), name) == list(range(10)), f"rows that were deleted and listed again in the collection, before its backup, are missing: {last_line(done)}"


@pytest.mark.parametrize("case", ["original_renamed", "control"])
@bug(419)
def test_O15_rename_of_a_related_collection_holds_no_more_rows(up, tmp_path, case):
    """The rows were listed again before either backup. The copy takes over, and the original is set aside under another name."""
    k, place = up(), tmp_path / "backups"
    client = k.client()
    create(client)
    client.insert("c", [row(key) for key in range(10)])
    client.delete("c", ids=[1, 2])
    client.insert("c", [row(key, relisted=True) for key in (1, 2)])
    k.cli("backup", "c", place)
    k.cli("restore", "c", place, "--as", "copy")
    k.cli("backup", "copy", place)
    if case != "control":
        client.rename_collection("c", "old")
    client.drop_collection("copy")
    k.cli("restore", "copy", place, check=False)
    assert ids(client, "copy") == list(range(10)), f"after a rename of another collection, the restore has only {ids(client, 'copy')}"


@pytest.mark.parametrize("case", ["staging_renamed", "control"])
@bug(419)
def test_O15_rename_of_a_related_collection_stops_no_release(up, tmp_path, case):
    k, place = up(), tmp_path / "backups"
    client = k.client()
    create(client)
    client.insert("c", [row(key) for key in range(10)])
    k.cli("backup", "c", place)
    k.cli("restore", "c", place, "--as", "staging")
    client.delete("staging", ids=[1])
    client.drop_collection("c")
    restores.restore_holding(k, "c", place)
    if case != "control":
        client.rename_collection("staging", "sandbox")
    done = k.cli("restore", "c", place, "--release", "1")
    assert 1 in ids(client), f"nothing was written or deleted since the restore, but: {last_line(done)}"


@pytest.mark.parametrize("where", ["another_cluster", "control"])
@bug(420)
def test_O16_delete_that_was_undone_stays_undone_in_later_backups(up, second, tmp_path, where):
    """A mistaken truncate is undone with --replay-until. Every row is then edited, and backed up again."""
    a, place = up(), tmp_path / "backups"
    client = a.client()
    create(client)
    client.insert("c", [row(key) for key in range(10)])
    a.cli("backup", "c", place)
    time.sleep(1.5)
    before_the_mistake = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    time.sleep(1)
    client.truncate_collection("c")
    client.drop_collection("c")
    a.cli("restore", "c", place, "--replay-until", before_the_mistake)
    assert ids(client) == list(range(10)), "set-up"
    client.upsert("c", [row(key, price=5) for key in range(10)])
    a.cli("backup", "c", place)
    client.drop_collection("c")
    b = a if where == "control" else second.up()
    if b is not a:
        restores.retire(b, "c", place)
    done = b.cli("restore", "c", place)
    assert ids(b.client()) == list(range(10)), f"nothing was deleted since the backup, and the restore exited with 0: {last_line(done)}"


@pytest.mark.parametrize("case", ["switch", "control"])
@bug(417)
def test_O17_backup_after_a_switch_copies_the_deletes_since_the_one_before(up, second, tmp_path, case):
    """Both takedowns precede the cluster's last backup. The cluster is then lost, and the backup before is restored with consent, as the guide says."""
    a, b, place = up(), second.up(), tmp_path / "backups"
    client = a.client()
    for name in "v1", "v2":
        create(client, name)
        client.insert(name, [row(key) for key in range(10)])
    client.create_alias("v1", "listings")
    client.alter_collection_properties("v1", {"tidewater.forward_takedowns_to": "v2"})
    first = re.search(r"Backup (\S+) has", a.cli("backup", "listings", place).stdout)[1]
    client.delete("listings", ids=[1])
    if case == "switch":
        client.alter_alias("v2", "listings")
    client.delete("listings", ids=[2])
    a.cli("backup", "listings", place)
    b.cli("restore", "v1", place, "--backup", first, "--accept-missing-takedowns", check=False)
    back = ids(b.client(), "v1", among=[1, 2])
    assert not back, f"rows {back} were taken down before the last backup of listings, which copied neither delete"


@pytest.mark.parametrize("takedown", ["drop_partition", "control_by_filter"])
@bug(428)
def test_O18_takedown_can_be_repeated_after_a_forced_recovery(up, takedown):
    """The only surviving replica was down during the takedown, and the gateways went with the other two. The command says to repeat takedowns."""
    k = up(stream=5)
    client = k.client()
    create(client)
    client.create_partition("c", "seller")
    client.insert("c", [row(key) for key in range(5)])
    client.insert("c", [row(key) for key in range(5, 10)], partition_name="seller")
    client.flush("c")
    *lost, survivor = k.replicas()
    for node in survivor, "index-1":  # Without an index node, nothing more is sealed.
        k.kill(node)
    path, body = ("partitions/drop", {"partitionName": "seller"}) if takedown == "drop_partition" else ("entities/delete", {"filter": "id >= 5"})
    take_down = lambda: k.rest(path, {"collectionName": "c", **body})
    take_down()
    assert live(k) == list(range(5)), "set-up"
    for node in *lost, "gateway-1", "gateway-2":
        k.kill(node)
    for node in survivor, "index-1", "gateway-1", "gateway-2":
        k.start(node)
    assert eventually(lambda: k.cli("force-recover", "--accept-data-loss"), 90), "set-up"
    assert eventually(lambda: live(k), 60) and eventually(take_down), "set-up"
    assert eventually(lambda: live(k) == list(range(5)), 15), f"the takedown was repeated and acknowledged, and a strong query still returns {live(k)}"


@pytest.mark.parametrize("added", ["during_the_import", "before_an_export_is_imported", "control"])
@bug(406)
def test_O19_import_fills_a_field_that_was_added_before_the_row_is_written(up, tmp_path, added):
    """The file's stock is 7, and the field's default is 1. The control adds the field before a plain file's import."""
    k, n, file = up(), 400_000, tmp_path / "rows.parquet"
    client = k.client()
    create(client)
    add = lambda: client.add_collection_field("c", field_name="stock", data_type=DataType.INT64, nullable=True, default_value=1)
    if added == "before_an_export_is_imported":
        create(client, "source")
        client.insert("source", [row(n - 1, stock=7)])
        k.cli("export", "source", file)
    else:
        vectors = pa.FixedSizeListArray.from_arrays(np.random.default_rng(1).random(4 * n, "f4"), 4)
        pq.write_table(pa.table({"id": np.arange(n), "stock": np.full(n, 7), "vector": vectors}), file)
    if added != "during_the_import":
        add()
    command = k.spawn([BINARY, "import", "c", file, "--node", k.dir])
    if added == "during_the_import":
        assert eventually(lambda: ids(client, among=[0]), every=0.005), "set-up"
        command.send_signal(signal.SIGSTOP)
        add()
        assert not ids(client, among=[n - 1]), "set-up: the import was too quick"
        command.send_signal(signal.SIGCONT)
    status = command.wait(60)
    if added != "before_an_export_is_imported":
        assert (status, count(client)) == (0, n), "the import did not go on after the change"
    stock = [r["stock"] for r in client.get("c", [n - 1], ["stock"], consistency_level="Strong")]
    assert stock == [7] or status != 0 and not stock, f"the import exited with {status}, and a row written after the field was added has the stock {stock}, not 7"


@pytest.mark.parametrize("column", ["vector", "tags", "control"])
@bug(437)
def test_O20_parquet_list_in_a_column_of_type_json_is_imported(up, tmp_path, column):
    """That is how pandas saves a column of lists with the engine fastparquet. The control has the same text in columns of strings."""
    k, file = up(), tmp_path / "rows.parquet"
    client = k.client()
    client.create_collection("c", schema=bare_schema(client, 4).add_field("tags", DataType.ARRAY, element_type=DataType.VARCHAR, max_length=8, max_capacity=8))
    texts = {"vector": "[0.5,1,2,3]", "tags": '["red"]'}
    pq.write_table(pa.table({"id": [1], **{name: pa.array([text], pa.json_() if name == column else pa.string()) for name, text in texts.items()}}), file)
    done = k.cli("import", "c", file, check=False)
    assert done.returncode == 0, f"the text of a list is refused: {last_line(done).replace(str(file), 'FILE')}"


@pytest.mark.parametrize("fault, command", [("killed", "ban"), ("paused", "ban"), ("paused", "backup"), ("control", "ban")])
@bug(429)
def test_O21_command_at_a_healthy_gateway_outlasts_the_loss_of_another(up, tmp_path, fault, command):
    """The command is sent to gateway-2, which is well, just after gateway-1 has failed. The control kills a query node instead."""
    k = up()
    client = k.client(1)
    create(client)
    client.insert("c", [row(key) for key in range(10)])
    victim = "query-1" if fault == "control" else "gateway-1"
    k.signal(victim, signal.SIGSTOP) if fault == "paused" else k.kill(victim)
    args = ["7", "--reason", "counterfeit"] if command == "ban" else [tmp_path / "backups"]
    running = k.spawn([BINARY, command, "c", *args, "--node", k.nodes["gateway-2"]["status_url"]])
    assert eventually(lambda: client.delete("c", ids=[8]), 5), "set-up: gateway-2 takes deletes"
    status = attempt(running.wait, 20)
    if fault == "paused":
        k.signal(victim, signal.SIGCONT)
    assert status == 0, f"gateway-2 served all the while, but `{command}` " + ("is still waiting after 20 s" if status is None else "has failed")


@pytest.mark.parametrize("case", ["set_after_the_backup", "control"])
@bug(423)
def test_K10_deletes_are_still_bans_after_a_restore(up, tmp_path, case):
    k, place = up(), tmp_path / "backups"
    client = k.client()
    create(client)
    client.insert("c", [row(key) for key in range(10)])
    k.cli("backup", "c", place)
    client.alter_collection_properties("c", {"tidewater.deletes_are_bans": True})
    if case == "control":
        k.cli("backup", "c", place)
    client.drop_collection("c")
    printed = k.cli("restore", "c", place).stdout
    client.delete("c", ids=[7])
    rest_call(k, "entities/upsert", collectionName="c", data=[row(7, price=5)])  # an edit that was queued before the takedown
    assert 7 not in ids(client), f"an edit undid a takedown; the restore printed {printed!r}"


@pytest.mark.parametrize("banned, written, refused", [(7, "7", True), ("7", 7, True), (str(10**15), 10**15, True), (0, "", False), (7, 7, True)],
                         ids=["integer_to_text", "text_to_integer", "long_text_to_integer", "zero_and_empty", "control"])
@bug(424, case="long_text_to_integer")
@bug(424, case="zero_and_empty")
def test_K10_bans_across_a_change_of_the_keys_type(up, banned, written, refused):
    k = up()
    client = k.client()
    make = lambda key: client.create_collection("c", dimension=4, id_type="string" if isinstance(key, str) else "int", max_length=32)
    make(banned)
    k.cli("ban", "c", str(banned), "--reason", "counterfeit")
    client.drop_collection("c")
    if attempt(make, written) is None:
        assert type(banned) is not type(written), "set-up"
        return  # To refuse the change of type would be right too.
    reply = rest_call(k, "entities/upsert", collectionName="c", data=[{**row(1), "id": written}])
    assert (reply["code"] != 0) == refused, f"after a ban of {banned!r}, a write of {written!r} under that name got {reply}"


@pytest.mark.parametrize("takedown", ["filter", "ban_by_filter", "truncate", "control_by_keys"])
@bug(427)
def test_K12_release_undoes_no_takedown_in_the_restored_collection(up, tmp_path, takedown):
    k, place = up(), tmp_path / "backups"
    client = k.client()
    create(client)
    client.insert("c", [row(key, seller=key % 2) for key in range(10)])
    k.cli("backup", "c", place)
    k.cli("restore", "c", place, "--as", "staging")
    client.delete("staging", ids=[0, 1, 2, 3])  # a test's
    client.drop_collection("c")
    restores.restore_holding(k, "c", place)
    {"filter": lambda: client.delete("c", filter="seller == 1"),
     "ban_by_filter": lambda: k.rest("bans/create", {"collectionName": "c", "filter": "seller == 1", "reason": "fraud"}),
     "truncate": lambda: client.truncate_collection("c"),
     "control_by_keys": lambda: client.delete("c", ids=[1, 3, 5, 7, 9])}[takedown]()
    done = k.cli("restore", "c", place, "--release-deleted-in", "staging", check=False)
    back = ids(client, among=[1, 3, 5, 7, 9])
    assert not back, f"rows {back} of a seller who was taken down are back, and the release printed only {done.stdout.strip()!r}"
    assert ids(client) == ([] if takedown == "truncate" else [0, 2, 4, 6, 8]), f"the other seller's rows were not released: {last_line(done)}"


@pytest.mark.parametrize("fault", ["stall", "gateway_restart", "control"])
@bug(430)
def test_K23_restore_outlasts_a_short_fault_after_its_load(up, s3, fault):  # noqa: F811
    """The place for backups starts the fault, when the command first lists it after reading the rows for the second time."""
    k = up()
    client = k.client()
    create(client)
    client.insert("c", [row(key) for key in range(100)])
    k.cli("backup", "c", s3.url)
    client.drop_collection("c")

    def strike():
        if fault == "gateway_restart":
            restart(k, "gateway-1")
        elif fault == "stall":
            paused = k.replicas()[:2]
            for node in paused:
                k.signal(node, signal.SIGSTOP)
            ends.append(threading.Timer(6, lambda: [k.signal(node, signal.SIGCONT) for node in paused]))
            ends[0].start()

    class Objects(dict):
        reads, struck = 0, False

        def get(self, name):
            self.reads += name.endswith(".parquet")
            return super().get(name)

        def copy(self):
            if self.reads >= 2 and not self.struck:
                self.struck = True
                strike()
            return dict(self)

    ends, s3.objects = [], Objects(s3.objects)
    done = k.cli("restore", "c", s3.url, check=False)
    for end in ends:
        end.join()
    assert s3.objects.struck, "set-up"
    assert done.returncode == 0, f"a fault of a few seconds threw away a restore that had loaded every row: {last_line(done)}"

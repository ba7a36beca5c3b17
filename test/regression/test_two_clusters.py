"""Imports and restores between two clusters."""
import re, signal

import numpy as np
import pytest

import restores
from conftest import BINARY, Cluster, bug, create, eventually, ids, row
from scenarios import all_ready, restart


@pytest.fixture
def second(tmp_path):
    (tmp_path / "second").mkdir()
    cluster = Cluster(tmp_path / "second")
    yield cluster
    cluster.close()


@bug(215)
@pytest.mark.parametrize("id_type", ["int", "string"])
def test_import_from_another_cluster_spares_rows_inserted_meanwhile(up, second, tmp_path, id_type):
    """The import is paused as soon as it has created the collection. Both clusters have given out auto IDs before."""
    a, dice, file = up(), np.random.default_rng(1), tmp_path / "auto.parquet"
    rows = lambda n, source: [{"vector": v, "source": source} for v in dice.random((n, 512), "f4")]
    client = a.client()
    client.create_collection("auto", dimension=512, auto_id=True, id_type=id_type, max_length=32)
    exported = {key for _ in range(20) for key in client.insert("auto", rows(1000, "exported"))["ids"]}
    for _ in range(3):  # A gateway takes new blocks of IDs whenever it starts.
        restart(a, "gateway-1")
        assert all_ready(a), "set-up"
        assert eventually(lambda: exported.update(client.insert("auto", rows(20, "exported"))["ids"]) is None), "set-up"
    a.cli("export", "auto", file)

    client = second.up().client()
    client.create_collection("other", dimension=512, auto_id=True)
    client.insert("other", rows(1, "other"))
    command = second.spawn([BINARY, "import", "auto", file, "--node", second.dir])
    assert eventually(lambda: client.has_collection("auto"), every=0.01), "set-up"
    command.send_signal(signal.SIGSTOP)
    keys = list(client.insert("auto", rows(20, "new listing"))["ids"])
    command.send_signal(signal.SIGCONT)
    assert command.wait(60) == 0, "set-up: the import failed"
    kept = [r for r in client.get("auto", keys, ["source"], consistency_level="Strong") if r["source"] == "new listing"]
    assert len(kept) == 20, f"the import overwrote {20 - len(kept)} of 20 acknowledged inserts"
    assert min(map(int, keys)) > max(map(int, exported)), "the new IDs are not beyond the file's"


@pytest.fixture
def two(up, second, tmp_path):
    """Two clusters and their place for backups. The first has collection c, with keys 0 to 9, and has backed it up."""
    a, place = up(), tmp_path / "backups"
    second.up()
    create(a.client())
    a.client().insert("c", [row(key) for key in range(10)])
    a.cli("backup", "c", place)
    return a, second, place


def restore(k, name, place, target):
    """Returns the keys that are left out, those that the restore names as in doubt, and how many it says were deleted since.
    It must name every other key that it leaves out, and list them all as held."""
    done = k.cli("restore", name, place, "--as", target, "--accept-missing-takedowns", check=False)
    out = done.stdout
    assert done.returncode in (0, restores.HELD_FOR_OTHERS), f"set-up: {out}"
    left_out, deleted_since = set(range(10)) - set(ids(k.client(), target)), int(re.search(r"(\d+) were deleted since", out)[1])
    assert len(left_out - restores.named(out)) == deleted_since, f"rows {left_out} are left out, and the restore does not account for them: {out!r}"
    assert restores.held(k, name, place, target) == left_out, f"rows {left_out} are left out, but are not all listed as held"
    return left_out, restores.named(out), deleted_since


def release(k, name, place, target, key):
    """Releases a row that was listed again, and returns the keys that are still left out."""
    k.cli("restore", name, place, "--as", target, f"--release={key}")
    assert k.client().get(target, [key], consistency_level="Strong")[0]["title"] == "listed again", "the release wrote the older row"
    return set(range(10)) - set(ids(k.client(), target))


def fail_over_and_back(two, target, copies=("copy",)):
    """Key 7 is taken down in both clusters, and listed again in the second. Key 8 is only taken down in the first."""
    a, b, place = two
    restore(b, "c", place, copies[0])
    a.client().delete("c", ids=[7, 8])
    b.client().delete(copies[0], ids=[7])
    b.client().upsert(copies[0], [row(7, title="listed again")])
    b.cli("backup", copies[0], place)
    for parent, child in zip(copies, copies[1:]):
        restore(b, parent, place, child)
        b.cli("backup", child, place)
    a.client().drop_collection("c")
    return restore(a, copies[-1], place, target)


@bug(216)
@pytest.mark.parametrize("target, copies", [("c", ["copy"]), ("other", ["copy", "copy_of_copy"])], ids=["own_name", "copy_of_a_copy"])
def test_failback_names_a_row_listed_again_in_the_other_cluster_and_undoes_no_takedown(two, target, copies):
    assert fail_over_and_back(two, target, copies) == ({7, 8}, {7, 8}, 0), "nothing orders two clusters' changes, so both rows must be held and named"


@bug(218)
def test_failback_keeps_a_row_listed_again_in_the_other_cluster(two):
    a, _, place = two
    left_out, named, _ = fail_over_and_back(two, "c")
    assert left_out == named == {7, 8}, f"rows {left_out} are left out, and the restore names {named}"
    left_out = release(a, "copy", place, "c", 7)
    assert left_out == {8}, f"row 7 was listed again after its takedown, but rows {left_out} are left out"


@bug(216)
def test_failback_keeps_rows_whose_takedowns_came_before_the_failover(two):
    """A test copy deletes 1 and 2 before the backup that the second cluster starts from, and 3 after it. Key 2 is written again there."""
    a, b, place = two
    restore(a, "c", place, "trial")
    a.client().delete("trial", ids=[1, 2])
    a.cli("backup", "c", place)
    assert restore(b, "c", place, "copy")[0] == set(), "set-up"
    a.client().delete("trial", ids=[3])
    b.client().upsert("copy", [row(2, title="listed again")])
    b.cli("backup", "copy", place)
    assert restore(a, "copy", place, "back") == ({3}, {3}, 0), "only the delete that may be later than the backup should count"
    a.client().drop_collection("trial")
    assert restore(a, "copy", place, "trial") == ({1, 2, 3}, {1, 2, 3}, 0), "under the name that deleted them, no row should return by itself"
    assert release(a, "copy", place, "trial", 2) == {1, 3}, "only the row that was written again should return"


@bug(216)
def test_takedowns_in_another_clusters_copy_of_the_backup_count(two):
    a, b, place = two
    restore(b, "c", place, "copy")
    b.client().delete("copy", ids=[7])
    b.cli("backup", "copy", place)
    for k in a, b:
        assert restore(k, "c", place, "again") == ({7}, {7}, 0), "the backup did not know of the copy's delete, so it counts"


@bug(217)
def test_restore_of_a_copy_knows_of_its_original_in_the_other_cluster(two):
    """The original's only backup is older than the copy's, so no backup has the takedown of key 7."""
    a, b, place = two
    restore(b, "c", place, "copy")
    b.cli("backup", "copy", place)
    a.client().delete("c", ids=[7])
    done = b.cli("restore", "copy", place, "--as", "again", check=False)
    if done.returncode:
        assert "WARNING: rows deleted in c " in done.stdout, f"set-up: the restore failed for another reason: {done}"
    else:
        assert 7 not in ids(b.client(), "again"), f"the restore undid the original's takedown, and needed no consent: {done.stdout!r}"


def restore_without_consent(k, name, place, target):
    """Returns the keys that are left out, and what the restore printed."""
    done = k.cli("restore", name, place, "--as", target, check=False)
    assert done.returncode == 0, f"a cluster cannot restore its own newest backup without consent: {done.stdout!r}"
    return set(range(10)) - set(ids(k.client(), target)), done.stdout


@bug(244)
@pytest.mark.parametrize("drill", ["trial", "c"])
def test_old_drill_in_another_cluster_spares_later_backups(two, drill):
    """The drill deletes most rows of its copy, and backs that up. They are all live in the original's next backup."""
    a, b, place = two
    restore(b, "c", place, drill)
    b.client().delete(drill, ids=list(range(8)))
    b.cli("backup", drill, place)
    b.client().drop_collection(drill)
    a.client().upsert("c", [row(0, title="edited after the drill")])
    a.cli("backup", "c", place)
    a.client().drop_collection("c")
    left_out, out = restore_without_consent(a, "c", place, "c")
    assert not left_out, f"rows {left_out} were live in the backup, and not deleted since, but are left out"
    assert "cluster" not in out, f"the drill has no bearing on this restore: {out!r}"


@bug(244)
def test_row_listed_again_in_both_clusters_survives_a_local_restore(two):
    """During a migration every call goes to both clusters."""
    a, b, place = two
    restore(b, "c", place, "c")
    for k in a, b:
        k.client().delete("c", ids=[7])
    for k in a, b:
        k.client().upsert("c", [row(7, title="listed again")])
    a.cli("backup", "c", place)
    b.client().upsert("c", [row(0, title="edited after the original's backup")])
    b.cli("backup", "c", place)
    b.client().drop_collection("c")
    restores.retire(b, "c", place)
    left_out, _ = restore_without_consent(b, "c", place, "c")
    assert not left_out, f"rows {left_out} were live in both clusters, and in the backup, but are left out"


@bug(244)
def test_only_the_originals_takedowns_since_the_backup_of_a_copy_count(two):
    """The original deletes key 6 before the copy's backup, and key 7 after it. It is backed up after each."""
    a, b, place = two
    restore(b, "c", place, "copy")
    a.client().delete("c", ids=[6])
    a.cli("backup", "c", place)
    b.client().upsert("copy", [row(0, title="edited after the original's backup")])
    b.cli("backup", "copy", place)
    a.client().delete("c", ids=[7])
    refused = b.cli("restore", "copy", place, "--as", "again", check=False)
    assert refused.returncode == 1 and refused.stdout.count("WARNING: rows deleted in c ") == 1, f"the restore does not say whose deletes it cannot know: {refused}"
    assert not restore(b, "copy", place, "again")[0], "row 6 was live in the backup, and not deleted since, but is left out"
    a.cli("backup", "c", place)
    assert restore(b, "copy", place, "later")[0] == {7}, "only the takedown since the copy's backup should count"


@bug(245)
def test_second_import_spares_rows_inserted_since_the_first(up, second, tmp_path):
    """After the first import, each cluster reserves the same IDs for its own rows. Neither may then take the other's export, but the first import can be repeated."""
    rows = lambda n, source: [{"vector": [float(i), 1, 0, 0], "source": source} for i in range(n)]
    a = up()
    old = a.client()
    for i in range(8):  # The old cluster has a longer history than the new one.
        old.create_collection(f"other{i}", dimension=4)
    old.create_collection("auto", dimension=4, auto_id=True)
    old.insert("auto", rows(100, "exported"))
    a.cli("export", "auto", first := tmp_path / "1.parquet")
    b = second.up()
    b.cli("import", "auto", first)
    (new := b.client()).insert("auto", rows(20, "new"))
    restart(a, "gateway-1", "gateway-2")
    assert all_ready(a) and eventually(lambda: old.insert("auto", rows(20, "old"))), "set-up: the old cluster did not return"
    a.cli("export", "auto", tmp_path / "a.parquet")
    b.cli("export", "auto", tmp_path / "b.parquet")
    b.cli("import", "auto", tmp_path / "a.parquet", check=False)  # It may refuse.
    a.cli("import", "auto", tmp_path / "b.parquet", check=False)
    for client, source in (new, "new"), (old, "old"):
        kept = client.query("auto", f"source == '{source}'", consistency_level="Strong")
        assert len(kept) >= 20, f"an import overwrote {20 - len(kept)} of the {source} cluster's 20 inserts"
    assert b.cli("import", "auto", first, check=False).returncode == 0, "the first import cannot be resumed after an insert"


@bug(244)
def test_copy_that_was_ignored_at_a_failover_stays_ignored(two):
    a, b, place = two
    restore(a, "c", place, "trial")
    a.client().delete("trial", ids=list(range(8)))
    a.cli("backup", "trial", place)
    b.cli("restore", "c", place, "--as", "moved", "--ignore-deletes-in", "trial", "--accept-missing-takedowns")
    b.cli("backup", "moved", place)
    restores.retire(b, "c", place)
    left_out, _ = restore_without_consent(b, "moved", place, "again")
    assert not left_out, f"rows {left_out} were live in the backup, and not deleted since, but are left out"

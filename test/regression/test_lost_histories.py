"""Restores when the place has a backup from a history that a rollback has since undone."""
import os
import shutil
import time

import pytest

from conftest import bug, row
from restores import HELD_FOR_OTHERS, release_relisted, restore_holding
from scenarios import live
from test_two_clusters import second, two
from test_undone_drops import call, listed_and_backed_up, restore, roll_back, save


@bug(246)
@pytest.mark.parametrize("record", ["kept", "expired"])
def test_write_that_a_rollback_lost_overrules_no_takedown(up, record):
    """Row 7 is taken down in c, and stays in a copy. It is written anew in the copy, which is backed up, but a rollback loses that write.
    The copy's next backup has the old row, which is older than the takedown, so a restore under c's name leaves it out."""
    k = up()
    client, place = listed_and_backed_up(k), k.dir / "backups"
    k.cli("restore", "c", place, "--as", "copy")
    client.delete("c", ids=[7])
    client.flush("c")
    client.flush("copy")
    folders = save(k, "machines")
    call(k, "entities/upsert", collectionName="copy", data=[row(7, edition=2)])
    k.cli("backup", "copy", place)
    roll_back(k, folders)
    assert "edition" not in k.client().get("copy", [7], consistency_level="Strong")[0] and 7 not in live(k), "set-up"
    call(k, "entities/upsert", collectionName="copy", data=[row(8, edition=2)])
    if record == "expired":
        k.client().flush("copy")
        for folder in (k.dir / "store").rglob("takedowns/*-writes"):
            shutil.rmtree(folder)
    k.cli("backup", "copy", place)
    k.cli("backup", "copy", place)  # This one must know of the rollback too.
    call(k, "collections/drop", collectionName="c")
    restore(k, "copy", place, "--as", "c")
    assert 7 not in live(k), "the restore brought back under c's name the very row that was taken down in c"
    assert len(live(k)) == 19, "live rows are left out"


@bug(247)
@pytest.mark.parametrize("backed_up", ["c", "copy"])
def test_takedown_survives_a_rollback_that_was_itself_undone(up, backed_up):
    """Row 7 is taken down. The machines are put back to an older state by mistake, and the nightly backup runs. The current state is
    then put back, so row 7 is down again. A restore of the newest backup under the same name leaves it out."""
    k = up()
    _, place = listed_and_backed_up(k), k.dir / "backups"
    folders = save(k, "machines")

    def rename(old, new):
        for i in range(len(folders)):
            os.rename(k.dir / f"{old}{i}", k.dir / f"{new}{i}")

    rename("older", "first")
    call(k, "entities/delete", collectionName="c", filter="id in [7]")
    save(k, "machines")
    rename("older", "current")
    rename("first", "older")
    roll_back(k, folders)
    if backed_up == "copy":
        restore(k, "c", place, "--as", "copy")
    k.cli("backup", backed_up, place)
    rename("older", "first")
    rename("current", "older")
    roll_back(k, folders)
    assert 7 not in live(k), "set-up"
    call(k, "collections/drop", collectionName="c")
    restore(k, backed_up, place, "--as", "c")
    assert 7 not in live(k), "the restore undid a takedown that the cluster has a record of"
    assert len(live(k)) == 19, "live rows are left out"


@bug(248)
@pytest.mark.parametrize("what", ["store", "machines"])
def test_lost_copys_old_deletes_spare_a_later_lost_copys_backup(up, what):
    """A test copy deletes rows and is backed up. A rollback loses it. Later, c is backed up and restored as a new copy, which is backed up
    with all its rows. A second rollback loses that copy too. Nothing was deleted after its backup."""
    k = up()
    _, place = listed_and_backed_up(k), k.dir / "backups"
    folders = save(k, what)
    k.cli("restore", "c", place, "--as", "trial")
    call(k, "entities/delete", collectionName="trial", filter="id < 10")
    k.cli("backup", "trial", place)
    roll_back(k, folders)
    k.cli("backup", "c", place)
    restore(k, "c", place, "--as", "moved")
    assert live(k, "moved") == list(range(20)), "set-up"
    k.cli("backup", "moved", place)
    roll_back(k, folders)
    restore(k, "moved", place, "--as", "new")
    assert live(k, "new") == list(range(20)), "rows that were live in the backup, and never deleted since, are left out"


@bug(253)
def test_lost_copys_old_deletes_spare_a_restore_in_another_cluster(two):
    """A test copy deletes rows and is backed up. A rollback loses it. A later backup of c has all the rows, wherever it is restored."""
    a, b, place = two
    folders = save(a, "machines")
    a.cli("restore", "c", place, "--as", "trial")
    call(a, "entities/delete", collectionName="trial", filter="id < 8")
    a.cli("backup", "trial", place)
    roll_back(a, folders)
    a.cli("backup", "c", place)
    out = b.cli("restore", "c", place, "--as", "new", "--accept-missing-takedowns").stdout
    assert live(b, "new") == list(range(10)), "rows that were live in the backup, and never deleted since, are left out"
    assert "WARNING: rows deleted in trial " in out, "this cluster cannot know that the copy is still lost, but does not warn of it"
    restore_holding(b, "c", place, "--as", "trial", "--accept-missing-takedowns")
    assert live(b, "trial") == [8, 9], "under the copy's own name, its takedowns must still count"


@bug(254)
def test_warning_names_a_copy_in_another_cluster_whose_drop_was_undone(two):
    """A copy is dropped, and c is backed up. A rollback brings the copy back, and row 7 is then taken down there."""
    a, b, place = two
    a.cli("restore", "c", place, "--as", "copy")
    folders = save(a, "machines")
    call(a, "collections/drop", collectionName="copy")
    a.cli("backup", "c", place)
    roll_back(a, folders)
    call(a, "entities/delete", collectionName="copy", filter="id in [7]")
    out = b.cli("restore", "c", place, "--accept-missing-takedowns").stdout
    assert 7 not in live(b) or "rows deleted in copy " in out, "a takedown was undone, and no warning names its collection"


def rename_saved(k, folders, old, new):
    for i in range(len(folders)):
        os.rename(k.dir / f"{old}{i}", k.dir / f"{new}{i}")


@bug(264)
def test_relisted_row_survives_a_rollback_that_was_undone(up, second):
    """Row 7 is taken down in c, listed again in the copy, and backed up. The machines are put back by mistake, the nightly backup
    runs, and the current state is put back. A NEW backup is made, with row 7 live, and restored in another cluster."""
    k = up()
    second.up()
    client, place = listed_and_backed_up(k), k.dir / "backups"
    k.cli("restore", "c", place, "--as", "copy")
    client.delete("c", ids=[7])
    client.upsert("copy", [row(0, edition=2)])
    client.flush("copy")
    folders = save(k, "machines")
    rename_saved(k, folders, "older", "first")
    call(k, "entities/upsert", collectionName="copy", data=[row(7, edition=2)])
    k.cli("backup", "copy", place)
    save(k, "machines")
    rename_saved(k, folders, "older", "current")
    rename_saved(k, folders, "first", "older")
    roll_back(k, folders)
    k.cli("backup", "copy", place)
    rename_saved(k, folders, "older", "first")
    rename_saved(k, folders, "current", "older")
    roll_back(k, folders)
    assert k.client().get("copy", [7], consistency_level="Strong")[0]["edition"] == 2, "set-up"
    k.cli("backup", "copy", place)
    release_relisted(second, "copy", place, "c", restore(second, "copy", place, "--as", "c", status=HELD_FOR_OTHERS), [7])
    assert live(second) == list(range(20)), "a row that was listed again after its takedown, and is live, is left out"


@bug(264)
def test_relisted_row_survives_a_rollback_after_its_record_expired(up):
    """Day 1: row 7 is listed again in the copy. Day 6: a backup, and a rollback that loses only a later write of row 8.
    Day 9: day 1's files have expired, and the next backup is made."""
    k = up()
    client, place = listed_and_backed_up(k), k.dir / "backups"
    k.cli("restore", "c", place, "--as", "copy")
    client.delete("c", ids=[7])
    client.upsert("copy", [row(7, edition=2)])
    client.flush("copy")
    day1 = [f for f in (k.dir / "store").rglob("takedowns/*-writes/*/*")]
    assert day1, "set-up"
    time.sleep(1)
    client.upsert("copy", [row(1, edition=2)])
    client.flush("copy")
    folders = save(k, "machines")
    call(k, "entities/upsert", collectionName="copy", data=[row(8, edition=2)])
    k.cli("backup", "copy", place)
    roll_back(k, folders)
    for f in day1:
        f.unlink()  # as takedown.Prune does
    k.cli("backup", "copy", place)
    call(k, "collections/drop", collectionName="c")
    release_relisted(k, "copy", place, "c", restore(k, "copy", place, "--as", "c"), [7])
    assert live(k) == list(range(20)), "a row that was listed again after its takedown, and is live, is left out"


@bug(266)
def test_lost_copy_spares_a_restored_collections_backup_in_another_cluster(up, second):
    k = up()
    second.up()
    client, place = listed_and_backed_up(k), k.dir / "backups"
    folders = save(k, "machines")
    k.cli("restore", "c", place, "--as", "trial")
    call(k, "entities/delete", collectionName="trial", filter="id < 8")
    k.cli("backup", "trial", place)
    roll_back(k, folders)
    call(k, "collections/drop", collectionName="c")
    restore(k, "c", place, "--ignore-deletes-in", "trial")
    assert len(live(k)) == 20, "set-up"
    k.cli("backup", "c", place)
    restore(k, "c", place, "--as", "new")
    restore(second, "c", place, "--as", "new")
    assert (len(live(k, "new")), len(live(second, "new"))) == (20, 20), "live rows are left out"


@bug(217)
def test_restore_under_the_name_of_an_original_in_another_cluster(two):
    a, b, place = two
    b.cli("restore", "c", place, "--as", "copy", "--accept-missing-takedowns")
    a.client().delete("c", ids=[6])
    a.cli("backup", "c", place)
    b.client().upsert("copy", [row(0, title="x")])
    b.cli("backup", "copy", place)
    restore(b, "copy", place, "--as", "c", status=HELD_FOR_OTHERS)
    assert 6 not in live(b), "a namesake's takedown was undone"

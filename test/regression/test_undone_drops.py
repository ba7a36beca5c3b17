"""Restores after a rollback of the store has undone the drop of a related collection."""
import os, shutil

import pytest

from conftest import bug, create, eventually, row
from restores import HELD_FOR_OTHERS
from scenarios import all_ready, live, rest, start_all, stop_all


def save(k, what):
    stop_all(k)
    folders = [k.dir / "store", *(node["dir"] for node in k.nodes.values() if what == "machines")]
    for i, folder in enumerate(folders):
        shutil.copytree(folder, k.dir / f"older{i}")
    start_all(k)
    assert all_ready(k, 60), "set-up: the cluster did not start"
    return folders


def roll_back(k, folders):
    """If only the store is put back, this follows recovery.md: move the nodes' folders aside, start, and recover the shards."""
    stop_all(k)
    for folder in k.dir / "store", *(node["dir"] for node in k.nodes.values()):
        shutil.rmtree(folder)
        os.makedirs(folder)
    for i, folder in enumerate(folders):
        shutil.copytree(k.dir / f"older{i}", folder, dirs_exist_ok=True)
    start_all(k)
    if len(folders) == 1:
        assert eventually(lambda: k.cli("force-recover", "--accept-data-loss") and live(k), 90, every=1), "set-up: force-recover failed"
    assert eventually(lambda: live(k, gateway=0) and live(k, gateway=1), 60), "set-up: c did not come back"


def call(k, path, **body):
    assert eventually(lambda: rest(k, 0, path, **body)["code"] == 0), f"set-up: {path} failed"


def restore(k, *args, status=0):
    """Restores, with consent if that is needed, and returns what the command printed."""
    done = k.cli("restore", *args, check=False)
    print("restore", *args, "->", done.returncode, done.stdout)
    if done.returncode == 1:
        done = k.cli("restore", *args, "--accept-missing-takedowns", check=False)
        print("with consent ->", done.stdout)
    assert done.returncode == status, f"the restore exited with {done.returncode}: {done.stdout}"
    return done.stdout


def listed_and_backed_up(k):
    client = k.client()
    create(client)
    client.insert("c", [row(key) for key in range(20)])
    client.flush("c")
    k.cli("backup", "c", k.dir / "backups")
    return client


@bug(201)
@pytest.mark.parametrize("what", ["store", "machines"])
def test_takedown_in_a_copy_whose_drop_was_rolled_back(up, what):
    """c has a copy, which is dropped, and c is backed up. A rollback brings the copy back, and row 7 is then taken down there.
    That delete is later than the backup, and the cluster has it, so a restore leaves the row out."""
    k = up()
    client, place = listed_and_backed_up(k), k.dir / "backups"
    k.cli("restore", "c", place, "--as", "copy")
    client.flush("copy")
    folders = save(k, what)
    call(k, "collections/drop", collectionName="copy")
    k.cli("backup", "c", place)
    roll_back(k, folders)
    call(k, "entities/delete", collectionName="copy", filter="id in [7]")
    assert 7 not in live(k, "copy"), "set-up: the row is not deleted"
    restore(k, "c", place, "--as", "new", status=HELD_FOR_OTHERS)
    assert live(k, "new") == [key for key in range(20) if key != 7], "the restore undid a takedown that was made after the backup"


@bug(201)
@pytest.mark.parametrize("what", ["store", "machines"])
def test_takedown_in_an_original_whose_drop_was_rolled_back(up, what):
    """c is dropped, restored under its own name and backed up. A rollback brings the first c back, and row 7 is then taken down there.
    c is dropped, and its newest backup is restored. The row stays down."""
    k = up()
    _, place = listed_and_backed_up(k), k.dir / "backups"
    folders = save(k, what)
    call(k, "collections/drop", collectionName="c")
    k.cli("restore", "c", place)
    k.cli("backup", "c", place)
    roll_back(k, folders)
    call(k, "entities/delete", collectionName="c", filter="id in [7]")
    assert 7 not in live(k), "set-up: the row is not deleted"
    call(k, "collections/drop", collectionName="c")
    restore(k, "c", place)
    assert live(k) == [key for key in range(20) if key != 7], "the restore undid a takedown that was made after the backup"


@bug(201)
def test_later_backup_copies_the_takedowns_of_a_copy_whose_drop_was_rolled_back(up):
    """As in the first test, but row 8 was deleted in the copy before the backup, so it stays. After the takedown the copy is dropped again,
    c is backed up again, and the cluster's records expire. The first backup is restored without row 7, and needs no consent."""
    k = up()
    client, place = listed_and_backed_up(k), k.dir / "backups"
    k.cli("restore", "c", place, "--as", "copy")
    client.delete("copy", ids=[8])
    client.flush("copy")
    folders = save(k, "machines")
    call(k, "collections/drop", collectionName="copy")
    k.cli("backup", "c", place)
    backup = max(folder.name for folder in (place / "c").iterdir())
    roll_back(k, folders)
    call(k, "entities/delete", collectionName="copy", filter="id in [7]")
    call(k, "collections/drop", collectionName="copy")
    k.cli("backup", "c", place)
    tails = [file for file in (k.dir / "store/takedowns").rglob("*-true-*") if file.is_file()]
    assert tails, "set-up: the copy has no record"
    for record in {file.parent.parent for file in tails}:
        shutil.rmtree(record)
    done = k.cli("restore", "c", place, "--backup", backup, "--as", "new", check=False)
    assert done.returncode == HELD_FOR_OTHERS, f"the restore was refused: {done.stdout}"
    assert live(k, "new") == [key for key in range(20) if key != 7], f"a takedown was undone, or a row is missing: {done.stdout}"


@bug(201)
def test_lost_copy_spares_a_row_written_after_the_rollback(up):
    """Service moves to a copy, and c is dropped. Key 7 is deleted in the copy, which is backed up. A rollback brings c back and loses the copy.
    Key 7 is listed anew in c, which is backed up. That row was live in the backup and has never been deleted, so a restore has it."""
    k = up()
    _, place = listed_and_backed_up(k), k.dir / "backups"
    folders = save(k, "machines")
    k.cli("restore", "c", place, "--as", "copy")
    call(k, "collections/drop", collectionName="c")
    call(k, "entities/delete", collectionName="copy", filter="id in [7]")
    k.cli("backup", "copy", place)
    roll_back(k, folders)
    call(k, "entities/upsert", collectionName="c", data=[row(7, edition=2)])
    k.cli("backup", "c", place)
    restore(k, "c", place, "--as", "new")
    assert live(k, "new") == list(range(20)), "the restore left out a row that was written after the rollback, and never deleted"

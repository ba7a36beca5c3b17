"""The rows that a restore holds, and their release."""

from conftest import bug, row
from restores import counts, held, named, restore_holding
from scenarios import live
from test_undone_drops import call, listed_and_backed_up, roll_back, save


@bug(270)
def test_passing_error_in_the_first_backup_after_a_rollback(up):
    """Row 7 is taken down in c and written anew in a copy, which is backed up. A rollback loses that write. While the next backup runs,
    no file of the lost history's backup can be read but its manifest. A later backup, restored under c's name, lacks the row."""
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
    call(k, "entities/upsert", collectionName="copy", data=[row(8, edition=2)])
    parts = {file: file.read_bytes() for file in place.glob("copy/*/*") if file.name != "manifest.json"}
    for file in parts:
        file.unlink()
    k.cli("backup", "copy", place, check=False)  # It may refuse.
    for file, data in parts.items():
        file.write_bytes(data)
    k.cli("backup", "copy", place)
    call(k, "collections/drop", collectionName="c")
    out = k.cli("restore", "copy", place, "--as", "c").stdout
    assert live(k) == [key for key in range(20) if key != 7], f"a takedown was undone, or a row is missing: {out!r}"


def test_staging_copy_that_was_emptied(up):
    """Row 7 is taken down in production. Somebody empties a staging copy and drops it. A restore of production does not report
    success, and one release brings back every row but that one."""
    k = up()
    _, place = listed_and_backed_up(k), k.dir / "backups"
    k.cli("restore", "c", place, "--as", "staging")
    call(k, "entities/delete", collectionName="c", filter="id in [7]")
    call(k, "entities/delete", collectionName="staging", filter="id >= 0")
    for name in "staging", "c":
        call(k, "collections/drop", collectionName=name)
    out, others = restore_holding(k, "c", place), [key for key in range(20) if key != 7]
    assert counts(out) == (0, 20, 0) and named(out) == set(others) and "19 were deleted in staging" in out, f"the report is wrong: {out}"
    k.cli("restore", "c", place, "--release-deleted-in", "staging")
    assert live(k) == others and held(k, "c", place, "c") == {7}, "a takedown was undone, or a row is missing"

"""A file that has grown or changed since its last import. See docs/guide/import.md."""
import re

import pytest
from pymilvus import DataType

import test_bulk_import_takedowns as bulk
from conftest import BINARY, bug
from test_import_takedowns import auto_id_feed, restart_logs, save, total


@bug(1321)
@pytest.mark.parametrize("layout", ["local", "remote"])
def test_grown_file_with_auto_ids_adds_only_its_new_rows(up, tmp_path, layout):
    """A batch has about 47,000 of these rows."""
    k, down = up(**{"read-replica": layout}), 0
    client, file = auto_id_feed(k, tmp_path / "rows.jsonl", 0)
    for rows in 5, 6, 13, 1000, 60_001, 60_100:
        save(file, [{"vector": [1, 2, 3, n], "n": n} for n in range(rows)])
        done = k.cli("import", "c", file, check=False)
        assert done.returncode == (3 if down else 0), f"the import of {rows} rows ended with: {done.stdout[-500:]}"
        assert total(client) == rows - down, f"of {rows} rows, one was added twice, lost or brought back"
        down += client.delete("c", filter=f"n == {rows - 1}")["delete_count"]
        if rows == 1000:
            restart_logs(k)
    assert down == 6, "a last row was missing, or there twice"


@bug(1331)
@pytest.mark.parametrize("layout, rows", [("local", 60_000), ("remote", 9)])
def test_changed_file_with_auto_ids_adds_only_its_new_rows(up, tmp_path, layout, rows):
    k = up(**{"read-replica": layout})
    client, file = auto_id_feed(k, tmp_path / "rows.jsonl", 0)
    feed = [{"vector": [1, 2, 3, n], "n": n, "state": "new"} for n in [*range(rows), 5]]
    k.cli("import", "c", save(file, feed))
    client.delete("c", filter="n == 3")
    restart_logs(k)
    client.add_collection_field("c", "stock", DataType.INT64, nullable=True, default_value=1)
    feed[1]["state"] = "used"
    feed = [dict(reversed(each.items())) for each in [feed[5], *reversed(feed[1:])]]  # Row 0 goes, and row 5 comes a third time.
    for added in 2, 0:
        done = k.cli("import", "c", save(file, feed), check=False)
        assert done.returncode == 3 and f"Imported {added} rows" in done.stdout, done.stdout[-500:]
        shown = sorted(each["n"] for each in client.query("c", "n < 7", output_fields=["n"], consistency_level="Strong"))
        assert shown == [0, 1, 1, 2, 4, 5, 5, 5, 6] and total(client) == rows + 2, "a row was added twice, lost or brought back"


@bug(1331)
def test_imports_with_auto_ids_at_once_add_each_row_once(up, tmp_path):
    k, rows = up(), 30_000
    client, _ = auto_id_feed(k, tmp_path / "empty.jsonl", 0)
    files = [save(tmp_path / f"{first}.jsonl", [{"vector": [1, 2, 3, n], "n": n} for n in range(first, rows)]) for first in range(3)]
    commands = [k.spawn([BINARY, "import", "c", file, "--node", k.dir]) for file in files]
    assert {command.wait(120) for command in commands} <= {0, 3} and total(client) == rows, "an import stopped, lost a row or added one twice"


@bug(1332)
@pytest.mark.parametrize("filled_by", ["restore", "bulk_import"])
def test_import_with_auto_ids_repeats_no_row_that_came_another_way(up, tmp_path, filled_by):
    k, rows = up(gateways=1), [{"vector": [1.0, 2.0, 3.0, n], "n": n} for n in range(6)]
    (client := k.client()).create_collection("v1", dimension=4, auto_id=True)
    client.create_alias("v1", "c")
    file = save(tmp_path / "rows.jsonl", rows[:5])
    if filled_by == "restore":
        k.cli("import", "c", file), k.cli("backup", "v1", tmp_path / "backups")
        k.cli("restore", "v1", tmp_path / "backups", "--as", "v2"), client.alter_alias("v2", "c")
    else:
        bulk.save(k, rows[:5])
        assert bulk.run(k, "v1")["state"] == "Completed", "set-up: the job failed"
    client.delete("c", filter="n == 1")
    done = k.cli("import", "c", file, check=False)
    assert done.returncode == 1 and total(client) == 4, f"a row was added twice or brought back: {done.stdout[-500:]}"
    as_of = re.search(r"add --as-of (\d+)", done.stdout)[1]
    statuses = [k.cli("import", "c", save(file, rows[5:]), "--as-of", as_of, check=False).returncode for _ in range(2)]
    assert statuses == [0, 3] and total(client) == 5, "the refusal's advice did not work"

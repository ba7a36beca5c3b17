"""Imports that are started again with no --skip, and deletes that race an import."""
import json
import signal
import subprocess

import pytest
from pymilvus import DataType

from conftest import BINARY, bug, create, eventually, ids, row
from scenarios import S3Request, s3  # noqa: F401
from test_reruns_and_restores_finds import import_and_mend, restart, total

ROWS = 60_000  # more than one batch


@bug(498)
def test_killed_import_is_restarted_from_a_copy_of_its_file_at_another_gateway(up, tmp_path):
    """The bad last row keeps the first run from finishing if the signal is late."""
    k, file, rows = up(), tmp_path / "rows.jsonl", 400_000
    create(client := k.client(1))
    client.alter_collection_properties("c", {"collection.ttl.seconds": 9999})
    file.write_text("".join(json.dumps(row(key)) + "\n" for key in range(rows)) + "{}\n")
    command = k.spawn([BINARY, "import", "c", file, "--node", k.dir])
    assert eventually(lambda: ids(client, among=[1]), 60, every=0.005), "set-up"
    command.send_signal(signal.SIGKILL)
    command.wait()
    client.delete("c", [1, rows - 1])
    client.flush("c", timeout=60)
    client.rename_collection("c", "d")
    k.kill("gateway-1")
    (copy := tmp_path / "copy.jsonl").write_text(file.read_text().removesuffix("{}\n"))
    restart(k, "d", copy, node="gateway-2")
    assert ids(client, "d", [0, 1, rows - 2, rows - 1]) == [0, rows - 2], "the second run brought back a deleted row"


@pytest.mark.parametrize("deleted_by", ["key", "filter", "partition"])
@bug(925)
def test_import_is_run_again_with_the_very_same_file(up, tmp_path, deleted_by):
    """The last row is too long until the field's limit is raised. Each kind of delete is a takedown."""
    k, file = up(), tmp_path / "rows.jsonl"
    create(client := k.client())
    client.add_collection_field("c", "title", DataType.VARCHAR, max_length=1, nullable=True)
    file.write_text("".join(json.dumps(row(key, source="feed")) + "\n" for key in range(ROWS - 1)) + json.dumps(row(ROWS - 1, title="long")))
    assert k.cli("import", "c", file, check=False).returncode and ids(client, among=[1]), "set-up: the import did not stop part way"
    client.alter_collection_field("c", "title", {"max_length": 9})
    if deleted_by == "partition":
        client.create_partition("c", "sale")
        client.upsert("c", [row(0), row(1)], partition_name="sale")
        client.drop_partition("c", "sale", timeout=60)
    else:
        client.delete("c", filter="id in [0, 1]" if deleted_by == "key" else "id < 2")
    restart(k, "c", file)
    assert total(client) == ROWS - 2 and not ids(client, among=[0, 1]), "a restart must leave out just the deleted rows"
    k.cli("import", "c", file, "--as-of", "now")
    assert total(client) == ROWS, "an import of newer data left rows out"


@pytest.mark.parametrize("record", ["sealed", "unsealed"])
@bug(498)
def test_what_counts_against_a_repeated_import(up, tmp_path, record):
    """The gateways are stateless, so a delete's cause passes through every kind of message."""
    k, file, newer = up(**{"read-replica": "remote"}), tmp_path / "rows.jsonl", tmp_path / "newer.jsonl"
    create(client := k.client())
    import_and_mend(k, file, ROWS)
    client.delete("c", [1, 2])
    newer.write_text(json.dumps(row(2)))
    k.cli("import", "c", newer, "--as-of", "now")
    assert ids(client, among=[1, 2]) == [2], "another file could not list a row again"
    client.truncate_collection("c", timeout=60)
    if record == "sealed":
        client.flush("c", timeout=60)
    restart(k, "c", file)
    assert total(client) == ROWS - 1 and not ids(client, among=[1]), "after a truncate, just the row that was taken down and not listed again must be left out"

    client.delete("c", filter="id >= 0", timeout=60)
    done = restart(k, "c", file)
    assert "--as-of" in done.stdout and not total(client), f"the import undid a delete by filter: {done.stdout[-500:]}"
    k.cli("import", "c", file, "--as-of", "now")
    assert total(client) == ROWS, "an import of newer data left rows out"


@pytest.mark.parametrize("case", ["gateway_lost", "control"])
@bug(860)
def test_import_is_restarted_while_the_store_takes_no_writes(up, s3, tmp_path, case):  # noqa: F811
    def hang_up(_name, _data):
        raise ConnectionError

    k, file = up(store=s3.url), tmp_path / "rows.jsonl"
    create(client := k.client(1))
    client.insert("c", [row(0)])
    s3.on_the_way = hang_up
    import_and_mend(k, file, ROWS)
    client.delete("c", [1])
    if case == "gateway_lost":
        k.kill("gateway-1")
    restart(k, "c", file, node="gateway-2")
    assert ids(client, among=[0, 1]) == [0], "the second run brought back a row that was deleted since the first began"


@bug(860)
def test_import_is_restarted_at_another_gateway_while_nothing_can_be_listed(up, s3, tmp_path, monkeypatch):  # noqa: F811
    def get_unless_list(request, get=S3Request.do_GET):
        return request.refuse(403, "AccessDenied") if "prefix" in request.target()[1] else get(request)

    k, file = up(store=s3.url), tmp_path / "rows.jsonl"
    create(client := k.client(1))
    import_and_mend(k, file, ROWS)
    client.delete("c", [1])
    k.kill("gateway-1")
    monkeypatch.setattr(S3Request, "do_GET", get_unless_list)
    restart(k, "c", file, node="gateway-2")
    assert ids(client, among=[0, 1]) == [0], "the second run brought back a row that was deleted since the first began"
    k.cli("import", "c", file, "--as-of", "now", node="gateway-2")
    assert ids(client, among=[1]), "an import of newer data left a row out"


@bug(620)
def test_import_undoes_no_delete_that_races_a_batch(up, tmp_path):
    """Each delete has a key in every batch."""
    k, file, rows, spacing = up(), tmp_path / "rows.jsonl", 400_000, 20_000
    create(client := k.client(1))
    file.write_text("".join(json.dumps(row(key)) + "\n" for key in range(rows)))
    with open(printed := tmp_path / "printed", "w") as out:
        command = k.spawn([BINARY, "import", "c", file, "--node", k.dir], stdout=out, stderr=subprocess.STDOUT)
    assert eventually(lambda: ids(client, among=[0]), 60, every=0.005), "set-up"
    deleted = []
    for first in range(1, 500):
        client.delete("c", keys := list(range(first, rows, spacing)))
        deleted += keys
        if command.poll() is not None:
            break
    assert command.wait(120) in (0, 3), f"deletes stopped the import: {printed.read_text()[-500:]}"
    back = ids(client, among=deleted)
    assert not back, f"{len(back)} of the {len(deleted)} rows that were deleted during the import are listed"
    assert total(client) == rows - len(deleted), "the import left out rows that nobody had deleted"

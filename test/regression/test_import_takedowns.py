"""A file never overrules a takedown. Each case asserts the rows, the keys that the command names, and its exit status."""
import json
import os
import re
import signal
import time
from datetime import datetime, timedelta, timezone

import pytest
from pymilvus import DataType

import conftest
from conftest import BINARY, attempt, bug, create, eventually, ids, row
from scenarios import S3Request, s3  # noqa: F401
from test_operators_names_finds import run_with
from test_reruns_and_restores_finds import total


def save(file, rows):
    file.write_text("".join(json.dumps(r) + "\n" for r in rows))
    return file


def left_out(k, *args, **options):
    """Runs an import that must finish, and returns why it left out each key."""
    done = k.cli("import", *args, check=False, **options)
    named = {key.strip('"'): why for why, key in re.findall(r"the (deleted|banned) key (.*)\.$", done.stdout, re.MULTILINE)}
    assert done.returncode == (3 if named else 0), f"the import exited with {done.returncode}: {done.stdout[-500:]}"
    return named


def deleted(*keys):
    return {str(key): "deleted" for key in keys}


def restart_logs(k):
    """Seals and trims the logs, and restarts their replicas."""
    k.client().flush("c", timeout=60)
    run_with(k, BINARY, *k.streams)


@bug(1020)
@pytest.mark.parametrize("record", ["unsealed", "restarted", "forgotten"])
@pytest.mark.parametrize("layout", ["local", "remote"])
def test_import_leaves_out_just_the_keys_whose_last_change_is_a_takedown(up, tmp_path, layout, record):
    """A very large delete makes a leader forget its tables, so that only the stored record can answer."""
    k, file = up(**{"read-replica": layout}), save(tmp_path / "rows.jsonl", [row(key, source="file") for key in range(8)])
    create(client := k.client(), shards=1 if record == "forgotten" else 2)
    client.insert("c", [row(key) for key in range(7)])
    client.delete("c", [1, 4, 5, 7])
    client.delete("c", filter="id > 1 and id < 3")
    k.cli("ban", "c", "3", "--reason=stolen")
    k.rest("entities/upsert", {"collectionName": "c", "data": [row(4)]})
    client.truncate_collection("c", timeout=60)
    k.rest("entities/upsert", {"collectionName": "c", "data": [row(5)]})
    if record == "forgotten":
        k.rest("entities/delete", {"collectionName": "c", "filter": f"id in {list(range(1000, 240_000))}"}, timeout=60)
    if record != "unsealed":
        restart_logs(k)
    for _ in range(2):
        assert left_out(k, "c", file) == {**deleted(1, 2, 7), "3": "banned"}, "the wrong keys were named"
        assert sorted(r["id"] for r in client.query("c", "source == 'file'", consistency_level="Strong")) == [0, 4, 5, 6], "the wrong rows were written"
    assert left_out(k, "c", file, "--as-of", "now") == {"3": "banned"} and ids(client) == [0, 1, 2, 4, 5, 6, 7], "newer data did not list the keys again"


@bug(1020)
def test_as_of_lists_again_only_the_keys_deleted_before_it(up, tmp_path):
    k, file = up(), save(tmp_path / "rows.jsonl", [{**row(0), "id": key} for key in "abc"])
    (client := k.client()).create_collection("c", dimension=4, id_type="string", max_length=9)
    client.delete("c", ["a"])
    time.sleep(0.3)
    read = datetime.now(timezone(timedelta(hours=-5)))
    time.sleep(0.3)
    client.delete("c", ["b"])
    for wrong in read + timedelta(hours=1), read.replace(tzinfo=None):
        assert k.cli("import", "c", file, "--as-of", wrong.isoformat(), check=False).returncode == 1 and not total(client), f"the time {wrong} was taken"
    assert "--as-of now" in k.cli("import", "c", file, "--new", check=False).stdout, "the error does not name the flag's successor"
    assert left_out(k, "c", file, "--as-of", read.isoformat()) == deleted("b") and total(client) == 2, "the wrong rows were written"
    client.delete("c", ["a"])
    assert left_out(k, "c", file, "--as-of", read.isoformat()) == deleted("a", "b") and total(client) == 1, "the same command undid a takedown"


@bug(1020)
@pytest.mark.parametrize("holder", ["same", "dropped", "dropped_and_created", "alias", "alias_by_own_name", "renamed", "restored"])
def test_export_undoes_no_takedown_that_its_name_has_had_since(up, tmp_path, holder):
    """Key 0 was listed again before the export, and key 2 is after it."""
    k, file, first = up(gateways=1), tmp_path / "c.parquet", "v1" if holder.startswith("alias") else "c"
    create(client := k.client(), first, shards=2)
    if first != "c":
        client.create_alias(first, "c")
    client.delete("c", [0])
    k.rest("entities/upsert", {"collectionName": "c", "data": [row(key, source="file") for key in range(4)]})
    k.cli("export", "c", file)
    client.delete("c", [1, 2])
    if holder.startswith("dropped"):
        client.drop_collection("c")
    if holder == "renamed":
        client.rename_collection("c", "old")
    if holder in ("dropped_and_created", "renamed"):
        create(client, shards=3)
    if first != "c":
        create(client, "v2")
        client.alter_alias("v2", "c")
    name = {"alias_by_own_name": "v2", "restored": "copy"}.get(holder, "c")
    if holder == "restored":
        k.cli("backup", "c", tmp_path / "backups")
        k.cli("restore", "c", tmp_path / "backups", "--as", name)
    if holder != "dropped":
        k.rest("entities/upsert", {"collectionName": name, "data": [row(2)]})
    down = [1, 2] if holder == "dropped" else [1]
    assert left_out(k, name, file) == deleted(*down), "the wrong keys were named"
    assert sorted(r["id"] for r in client.query(name, "source == 'file'", consistency_level="Strong")) == sorted({0, 1, 2, 3} - set(down)), "the wrong rows were written"


@bug(1020)
def test_import_undoes_no_takedown_of_a_holder_whose_keys_were_integers(up, tmp_path):
    k, file = up(gateways=1), tmp_path / "rows.csv"
    file.write_text("id,vector\n1,[1 0 0 0]\n2,[1 0 0 0]\n")
    create(client := k.client())
    client.delete("c", [1])
    client.drop_collection("c")
    client.create_collection("c", dimension=4, id_type="string", max_length=9)
    assert left_out(k, "c", file) == deleted(1) and total(client) == 1, "the takedown was undone"


@bug(1020)
def test_import_undoes_no_takedown_of_an_alias_that_arrives_while_it_runs(up, tmp_path):
    k, rows = up(gateways=1), 400_000
    file = save(tmp_path / "rows.jsonl", [row(key) for key in range(rows)])
    create(client := k.client(), "v1")
    create(client, "v2")
    client.create_alias("v1", "c")
    client.delete("c", [rows - 1])
    command = k.spawn([BINARY, "import", "v2", file, "--node", k.dir])
    assert eventually(lambda: ids(client, "v2", [0]), 60, every=0.005), "set-up"
    command.send_signal(signal.SIGSTOP)
    switched = attempt(client.alter_alias, "v2", "c", timeout=60) and command.poll() is None
    command.send_signal(signal.SIGCONT)
    status = command.wait(120)
    assert not ids(client, among=[rows - 1]), "the alias shows a row that it had taken down"
    assert not switched or status == 3 and total(client) == rows - 1, f"the import exited with {status}, or lost rows"


@bug(1020)
def test_export_from_before_the_horizon_needs_consent(up, tmp_path):
    k, file = up(gateways=1), tmp_path / "c.parquet"
    create(client := k.client())
    client.insert("c", [row(1), row(2), row(3)])
    k.cli("export", "c", file)
    k.cli("ban", "c", "1", "--reason=stolen")
    k.cli("horizon", "10s")
    time.sleep(11)
    refused = k.cli("import", "c", file, check=False)
    assert refused.returncode == 1 and "horizon" in refused.stdout, f"the import went ahead without the record: {refused.stdout}"
    left_out(k, "c", file, *re.search(r"--as-of \d+", refused.stdout)[0].split())
    assert 1 not in ids(client), "a ban has expired"


@bug(1020)
def test_import_keeps_a_row_in_its_partition(up, tmp_path):
    k, file = up(gateways=1), save(tmp_path / "rows.jsonl", [row(1), row(2)])
    create(client := k.client())
    client.create_partition("c", "uk")
    client.insert("c", [row(1)], partition_name="uk")
    assert left_out(k, "c", file) == {}
    client.drop_partition("c", "uk", timeout=60)
    assert ids(client) == [2], "the import moved a row out of its partition"
    assert left_out(k, "c", file) == deleted(1) and ids(client) == [2], "the import undid the drop of a partition"


@bug(860)
def test_import_undoes_no_takedown_while_the_store_is_absent(up, s3, tmp_path, monkeypatch):  # noqa: F811
    k, file = up(store=s3.url), save(tmp_path / "rows.jsonl", [row(key) for key in range(3)])
    create(client := k.client(1))
    k.cli("import", "c", file)
    client.delete("c", [1])
    client.flush("c", timeout=60)
    for method in "do_GET", "do_PUT":
        monkeypatch.setattr(S3Request, method, lambda request: request.connection.close())
    client.delete("c", [2])
    k.kill("gateway-1")
    assert left_out(k, "c", file, node="gateway-2") == deleted(1, 2) and ids(client) == [0], "a takedown was undone"


def auto_id_feed(k, file, rows):
    (client := k.client(1)).create_collection("c", dimension=4, auto_id=True, num_shards=2)
    return client, save(file, [{"vector": [1, 2, 3, n], "n": n} for n in range(rows)])


@bug(1021)
def test_repeated_import_with_auto_ids_adds_no_row_twice_and_revives_none(up, tmp_path):
    k, rows = up(**{"read-replica": "remote"}), 100_000
    client, file = auto_id_feed(k, tmp_path / "rows.jsonl", rows)
    (bad := tmp_path / "bad.jsonl").write_text(file.read_text() + "{}\n")
    assert k.cli("import", "c", bad, check=False).returncode == 1 and 0 < total(client) < rows, "set-up: the import did not stop part way"
    client.delete("c", filter="n == 1")
    client.add_collection_field("c", "title", DataType.VARCHAR, max_length=9, nullable=True)
    restart_logs(k)
    for _ in range(2):
        done = k.cli("import", "c", file, check=False)
        assert done.returncode == 3 and "--as-of now" in done.stdout, f"the import did not say what it left out: {done.stdout[-500:]}"
        assert total(client) == rows - 1, "a row was added twice, lost or brought back"
    k.cli("import", "c", file, "--as-of", "now")
    assert total(client) == 2 * rows - 1, "newer data was taken for a repeat"


@bug(1021)
def test_import_with_auto_ids_outlives_its_gateway(up, tmp_path):
    k, rows = up(), 400_000
    client, file = auto_id_feed(k, tmp_path / "rows.jsonl", rows)
    command = k.spawn([BINARY, "import", "c", file, "--node", k.dir])
    assert eventually(lambda: total(client), 60, every=0.005), "set-up"
    k.signal("gateway-1", signal.SIGKILL)
    assert command.wait(120) in (0, 3) and total(client) == rows, "the import stopped, lost a row or added one twice"


@bug(1020)
def test_import_undoes_no_takedown_during_an_upgrade(up, tmp_path, monkeypatch):
    previous = os.path.abspath(os.path.join(os.path.dirname(__file__), "../../.tools/tidewater-ca3a802a"))
    if not os.path.exists(previous):
        pytest.skip("`make regression` builds the last release's program, if the checkout has its commit")
    with monkeypatch.context() as patch:
        patch.setattr(conftest, "BINARY", previous)
        k = up(gateways=1)
    create(client := k.client())
    file = save(tmp_path / "rows.jsonl", [row(key) for key in range(5)])
    k.cli("import", "c", file)
    client.delete("c", [1])
    client.truncate_collection("c", timeout=60)
    assert left_out(k, "c", file) == deleted(1), "a takedown was undone through an old gateway"
    run_with(k, BINARY, "gateway-1")
    k.rest("entities/delete", {"collectionName": "c", "filter": "id in [2]"})
    assert left_out(k, "c", file) == deleted(1, 2), "a takedown was undone in old logs"
    run_with(k, BINARY, *(node for node in k.nodes if node != "gateway-1"))
    assert eventually(lambda: k.cli("cluster-version", "--raise")), "set-up"
    assert left_out(k, "c", file) == deleted(1, 2) and ids(k.client()) == [0, 3, 4], "a takedown from before the upgrade was undone"

"""What `tidewater audit` may claim, and for how many keys. See docs/operate/audit.md."""
import json
import shutil
import subprocess
from datetime import UTC, datetime

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from conftest import BINARY, Cluster, bug, create, eventually, ids, row
from scenarios import rest_call
from test_audit_sources import WHY, audit, started
from test_market_finds import FORWARD
from test_name_takedowns import fill, refused, restored_copy, seal, switch


def change_of_model(k, client):
    fill(client, "v1", "v2"), client.create_alias("v1", "c"), client.alter_collection_properties("v1", {FORWARD: "v2"}), client.alter_alias("v2", "c")
    return "v1", "had the name"


def restored(k, client):
    restored_copy(k, client)
    return "v2", "linked by a backup"


def rebuild(k, client):
    fill(client, "c"), fill(client, "next", kind=str), client.release_collection("next")
    return "next", "no known link"


def renamed(k, client):
    fill(client, "c"), client.rename_collection("c", "old"), fill(client, "c")
    return "old", "had the name"


@bug(1160)
@pytest.mark.parametrize("copy", [change_of_model, restored, rebuild, renamed], ids=lambda copy: copy.__name__)
def test_a_row_is_not_erased_while_another_collection_has_it(up, copy):
    k, client = started(up)
    other, link = copy(k, client)
    client.flush("c"), client.delete("c", ids=[1], **WHY), client.flush("c"), client.compact("c")
    assert eventually(lambda: "cleared" in audit(k, "c", 1)["takedowns"][0], 120, every=1), "set-up: the row did not leave its collection's files"
    found, text = audit(k, "c", 1), k.cli("audit", "c", "1").stdout
    assert "erased" not in json.dumps(found) + text.lower(), f"the row is said to be erased, and {other} has it: {text}"
    assert found["stillIn"] == [{"collection": other, "link": link}] and f"in {other} ({link})" in text, f"the answer does not say where the row is: {text}"
    waived = audit(k, "c", 1, "--unrelated", other)
    assert ("erased" in waived["takedowns"][0]) == (copy is rebuild), f"--unrelated must set aside just the collections with no known link: {waived}"
    client.drop_collection(other)
    text = k.cli("audit", "c", "1").stdout
    assert "erased:  20" in text and "does not cover backups" in text, f"the last copy has gone: {text}"


@bug(1160)
def test_a_collection_that_cannot_be_read_may_have_the_row(up):
    k, client = started(up)
    fill(client, "c"), k.cli("backup", "c", k.dir / "backups")
    k.failpoint(["gateway-1"], "restore/replay", "fail")
    assert k.cli("restore", "c", k.dir / "backups", "--as", "copy", check=False).returncode, "set-up: the restore finished"
    client.delete("c", ids=[1])
    assert "MAY STILL HAVE A ROW in copy" in k.cli("audit", "c", "1").stdout, "a copy that is closed to reads is left out"


@bug(1163)
def test_a_key_that_never_had_a_row_has_no_takedown(up):
    k, client = started(up)
    fill(client, "c"), client.delete("c", ids=[1, 7], **WHY), k.cli("ban", "c", "8", "--reason", "in advance")
    real, deleted, banned = (audit(k, "c", key) for key in (1, 7, 8))
    assert [t.get("rowUnknown") for t in real["takedowns"]] == [None], real
    assert deleted["takedowns"] == banned["takedowns"] == [], "a key that never existed has a takedown"
    assert [miss["reason"] for miss in deleted["misses"]] == ["case 17"] and len(banned["bans"]) == 1, "the calls are not on record"
    assert "Taken down" not in k.cli("audit", "c", "7", "8").stdout
    for folder in list((k.dir / "store/logs").rglob("written")):
        shutil.rmtree(folder)
    assert [t.get("rowUnknown") for t in audit(k, "c", 1)["takedowns"]] == [True], "a takedown was lost with the record of written keys"


def bulk_import(k, client, name):
    """No log gets the rows, so the record of written keys lacks them."""
    create(client, name), (k.dir / "store/imports").mkdir()
    pq.write_table(pa.table({"id": [1, 2], "vector": pa.array([row(1)["vector"], row(2)["vector"]], pa.list_(pa.float32()))}), k.dir / "store/imports/a.parquet")
    assert rest_call(k, "jobs/import/create", collectionName=name, files=[["imports/a.parquet"]])["code"] == 0, "set-up: no import"
    assert eventually(lambda: ids(client, name) == [1, 2], 60), "set-up: the import did not finish"


@bug(1164)
def test_a_switch_to_a_bulk_import_undoes_no_takedown(up):
    k, client = started(up)
    fill(client, "v1"), client.create_alias("v1", "c"), bulk_import(k, client, "v2")
    client.delete("c", ids=[1]), seal(k, client, "v1")
    assert refused(reply := switch(k, "v2"), "1"), f"the name has the rows {ids(client)}: {reply}"


@bug(1163)
def test_a_row_from_a_bulk_import_has_its_takedown(up):
    k, client = started(up)
    bulk_import(k, client, "c")
    client.delete("c", ids=[1])
    assert len(audit(k, "c", 1)["takedowns"]) == 1, "the takedown of an imported row is not shown"
    client.drop_collection("c")
    assert audit(k, "c", 1)["takedowns"][0]["action"] == "delete", "the takedown of an imported row went with its collection"


def test_many_keys(up):
    k, client = started(up)
    fill(client, "c", keys=range(1500)), client.delete("c", filter="seller % 2 == 1", **WHY)

    def taken_down(*args, stdin=b""):
        done = subprocess.run([BINARY, "audit", "c", *args, "--json", "--node", k.dir], input=stdin, capture_output=True, check=False)
        return done.stderr.decode() or [(int(found["key"]), len(found["takedowns"])) for found in map(json.loads, done.stdout.splitlines())]
    assert taken_down("3", "2", "3") == [(3, 1), (2, 0), (3, 1)]
    assert taken_down("--keys", "-", stdin="\n".join(map(str, range(1500))).encode()) == [(key, key % 2) for key in range(1500)]
    for encoding in "utf-8", "utf-8-sig", "utf-16":
        (file := k.dir / "keys.txt").write_bytes("1\r\n\r\n 2 \r\n".encode(encoding))
        assert taken_down("5", "--keys", file) == [(5, 1), (1, 1), (2, 0)], encoding
    assert 'unlike "id"' in taken_down("--keys", "-", stdin=b"id\n1\n") and "name some keys" in taken_down("--keys", "-")
    assert 'Key "1"' in k.cli("audit", "c", "1", "2").stdout


@pytest.fixture
def elsewhere(tmp_path):
    (tmp_path / "elsewhere").mkdir()
    cluster = Cluster(tmp_path / "elsewhere")
    yield cluster.up
    cluster.close()


def test_the_log_comes_back_with_a_restore(up, elsewhere):
    """The first backup is restored. The second says why one of its rows is held, and the new cluster's backup passes both on."""
    k, client = started(up)
    place = k.dir / "backups"
    fill(client, "v1"), client.create_alias("v1", "c"), client.delete("c", ids=[1], **WHY), k.cli("backup", "c", place)
    client.delete("c", ids=[2], client_request_id="reason:case 18"), k.cli("backup", "c", place)
    before = [audit(k, "c", key)["takedowns"][0] for key in (1, 2)]
    first = min(folder.name for folder in (place / "v1").iterdir())
    same = lambda takedown: {name: takedown[name] for name in ("action", "caller", "reason", "timestamp", "collectionId")}

    new, theirs = started(elsewhere)
    new.cli("restore", "v1", place, "--backup", first, "--accept-missing-takedowns"), theirs.create_alias("v1", "shop")
    new.cli("backup", "v1", new.dir / "backups"), new.cli("restore", "v1", new.dir / "backups", "--as", "copy", "--accept-missing-takedowns")
    for name in "v1", "shop", "copy":
        after = [audit(new, name, key) for key in (1, 2, 3)]
        assert [[same(t) for t in found["takedowns"]] for found in after] == [[same(before[0])], [same(before[1])], []], f"under {name}: {after}"
        assert list(after[0]["restoredLogs"]) == [after[0]["takedowns"][0]["cluster"]], "the answer does not say whose records these are"
    assert any("CreateAlias" in line and "in cluster" in line for line in new.cli("audit-log").stdout.splitlines()), "the actions did not come back"


@pytest.mark.parametrize("lost", ["log", "backup's copy"], ids=["log", "copy"])
def test_a_restore_in_the_same_cluster(up, lost):
    k, client = started(up)
    fill(client, "c"), client.delete("c", ids=[1], **WHY), k.cli("backup", "c", k.dir / "backups"), client.drop_collection("c")
    if lost == "log":
        (k.dir / "store/audit").rename(k.dir / "lost")
    else:
        next((k.dir / "backups").rglob("audit-*")).write_bytes(b"damaged")
    warned = "audit log was not restored" in k.cli("restore", "c", k.dir / "backups").stdout
    assert (ids(client), warned) == ([2, 3], lost != "log"), "a restore must not depend on the audit log, and must say what it lacks"
    assert [t["reason"] for t in audit(k, "c", 1)["takedowns"] if t["action"] == "delete"] == ["case 17"], "the takedown is not on record just once"


def test_the_records_begin_with_the_cluster_whatever_the_retention(up):
    began = datetime.now(UTC)
    k, client = started(up)
    create(client), k.cli("audit-log", "retention", "8760h")
    assert began < datetime.fromisoformat(audit(k, "c", 1)["since"]) < datetime.now(UTC), "the log claims a time that it has no record of"

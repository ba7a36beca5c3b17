"""A bulk import's files never overrule a takedown. Each case asserts the rows, and the keys that the job names."""
import json
import re
import shutil
import signal
import time
from datetime import UTC, datetime, timedelta

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pymilvus import MilvusException

from conftest import attempt, bug, create, eventually, ids, row
from scenarios import SECRET, await_release, background, rest_call

FILE = "imports/rows.parquet"


def path(k):
    (k.dir / "store/imports").mkdir(exist_ok=True)
    return k.dir / "store" / FILE


def save(k, rows):
    pq.write_table(pa.Table.from_pylist(rows), path(k))


def ended(k, job):
    def describe():
        return k.rest("jobs/import/describe", {"jobId": job})["data"]
    assert eventually(lambda: describe()["state"] in ("Completed", "Failed"), 90), f"the job did not end: {describe()}"
    return describe()


def run(k, name="c", **options):
    return ended(k, k.rest("jobs/import/create", {"collectionName": name, "files": [[FILE]], "options": options})["data"]["jobId"])


def named(k, job):
    """Why a job that must have completed left out each key."""
    assert job["state"] == "Completed", f"the job is {job}"
    files = (k.dir / "store" / job["leftOutKeys"]).iterdir() if job["leftOutKeys"] else []
    lines = [json.loads(line) for file in files for line in file.read_text().splitlines()]
    assert len(lines) == job["bannedRows"] + job["takenDownRows"], f"the job is {job}, and names {lines}"
    return {line["key"]: line["cause"] for line in lines}


def deleted(*keys):
    return dict.fromkeys(keys, "deleted")


def upsert(k, name, rows):
    k.rest("entities/upsert", {"collectionName": name, "data": rows})


def gateways(k):
    return [node for node in k.nodes if node.startswith("gateway")]


@bug(1146)
@pytest.mark.parametrize("layout", ["local", "remote"])
def test_bulk_import_leaves_out_the_takedowns_before_its_first_job(up, layout):
    save(k := up(stream=1, **{"read-replica": layout}), [row(key) for key in range(5)])
    create(client := k.client(), shards=2)
    client.delete("c", [1, 2, 9])
    k.cli("ban", "c", "3", "--reason=stolen")
    job = run(k)
    assert ids(client) == [0, 4], "the wrong rows were imported"
    assert named(k, job) == {**deleted(1, 2), 3: "banned"}, "the wrong keys were named"


@bug(1146)
@pytest.mark.parametrize("holder", ["dropped", "dropped_twice", "dropped_by_a_slow_clock", "renamed", "alias", "alias_by_own_name", "former_name"])
def test_bulk_import_of_an_export_undoes_no_takedown_that_its_name_has_had(up, holder):
    """Key 0 was listed again before the export, and key 2 after it. Key 3 went by a filter, and key 4 with its partition."""
    k, first = up(stream=1, gateways=1), "v1" if holder.startswith("alias") else "c"
    create(client := k.client(), first, shards=2)
    if first != "c":
        client.create_alias(first, "c")
    client.delete("c", [0])
    upsert(k, "c", [row(key) for key in range(5)])
    k.cli("export", "c", path(k))
    client.create_partition("c", "p")
    client.upsert("c", [row(4)], partition_name="p")
    client.release_partitions("c", "p"), client.drop_partition("c", "p")
    client.delete("c", [1, 2])
    client.delete("c", filter="id > 2 and id < 4")
    upsert(k, "c", [row(2)])
    assert ids(client) == [0, 2], "set-up"
    if holder == "dropped_by_a_slow_clock":
        k.failpoint(gateways(k), "clock", "shift -1h")
    if holder in ("renamed", "former_name"):
        client.rename_collection("c", "old")
    elif first == "c":
        client.drop_collection("c")
    if holder == "dropped_twice":
        create(client), client.drop_collection("c")
    create(client, "c" if first == "c" else "v2", shards=3)
    if first != "c":
        client.alter_alias("v2", "c")
    if holder == "former_name":
        client.rename_collection("c", "v2")
    name = "v2" if holder in ("alias_by_own_name", "former_name") else "c"
    job = run(k, name)
    assert ids(client, name) == [0, 2], "the wrong rows were imported"
    assert named(k, job) == deleted(1, 3, 4), "the wrong keys were named"


@bug(1146)
def test_bulk_import_lists_again_only_the_keys_deleted_before_as_of(up):
    """The earlier holder had integers for keys. Its truncate is no takedown."""
    save(k := up(stream=1, gateways=1), [{**row(0), "id": key} for key in ("1", "2", "3", "02")])
    create(client := k.client())
    client.insert("c", [row(3)])
    client.delete("c", [1])
    time.sleep(0.3)
    read = datetime.now(UTC)
    time.sleep(0.3)
    client.delete("c", [2])
    client.truncate_collection("c", timeout=60)
    for options, down in ({}, ["1", "2"]), ({"as_of": read.isoformat()}, ["2"]), ({"as_of": "now"}, []):
        client.drop_collection("c")
        client.create_collection("c", dimension=4, id_type="string", max_length=9)
        for wrong in (read + timedelta(hours=1)).isoformat(), read.replace(tzinfo=None).isoformat(), int(read.timestamp()), "":
            reply = rest_call(k, "jobs/import/create", collectionName="c", files=[[FILE]], options={"as_of": wrong})
            assert "as_of is" in reply.get("message", ""), f"the time {wrong} gave {reply}"
        assert named(k, run(k, **options)) == deleted(*down), f"the wrong keys were named with {options}"
        live = {r["id"] for r in client.query("c", 'id != ""', consistency_level="Strong")}
        assert live == {"1", "2", "3", "02"} - set(down), f"the wrong rows were imported with {options}"


@bug(1146)
@pytest.mark.parametrize("shift", ["shift 200h", "shift -200h"], ids=["fast", "slow"])
@pytest.mark.parametrize("role", ["gateway", "index"])
def test_bulk_import_keeps_takedowns_under_a_wrong_clock(up, role, shift):
    """The error is greater than the horizon."""
    save(k := up(stream=1, gateways=1), [row(key) for key in range(4)])
    create(client := k.client())
    client.delete("c", [1])
    client.drop_collection("c"), create(client)
    client.delete("c", [2])
    k.failpoint([node for node in k.nodes if node.startswith(role)], "clock", shift)
    job = run(k)
    assert ids(client) == [0, 3], "the wrong rows were imported"
    assert named(k, job) == deleted(1, 2), "the wrong keys were named"


@bug(1146)
def test_bulk_import_of_an_export_from_before_the_horizon_needs_consent(up):
    create(client := (k := up(stream=1, gateways=1)).client())
    client.insert("c", [row(1), row(2)])
    k.cli("export", "c", path(k))
    k.cli("ban", "c", "1", "--reason=stolen")
    k.cli("horizon", "10s")
    client.drop_collection("c"), create(client)
    time.sleep(11)
    job = run(k)
    assert job["state"] == "Failed" and "horizon" in job["reason"] and not ids(client), f"the job is {job}"
    assert named(k, run(k, as_of=int(re.search(r"the value (\d+)", job["reason"])[1]))) == {1: "banned"} and ids(client) == [2]


@bug(1146)
def test_bulk_import_fails_if_the_record_of_takedowns_is_lost(up):
    save(k := up(stream=1, gateways=1), [row(1), row(2)])
    create(client := k.client())
    client.delete("c", [1])
    client.drop_collection("c")
    folder, = (k.dir / "store/takedowns").iterdir()
    create(client)
    shutil.rmtree(folder)
    job = run(k)
    assert job["state"] == "Failed" and "has lost" in job["reason"] and not ids(client), f"the job is {job}"
    assert named(k, run(k, as_of="now")) == {} and ids(client) == [1, 2], "newer data was not taken"


@bug(1146)
def test_bulk_import_takes_no_key_that_an_earlier_holder_banned_when_the_ban_is_lost(up):
    """The data is newer than the ban, so only the ledger keeps the key out. It may be mended by itself."""
    save(k := up(stream=1, gateways=1), [row(1), row(2)])
    create(client := k.client())
    k.cli("ban", "c", "1", "--reason=stolen")
    client.drop_collection("c"), create(client)
    client.flush("c")
    files = list((k.dir / "store/bans/c").glob("*.[ab]"))
    assert files, "set-up: the ledger has no file"
    kept = {file: file.read_bytes() for file in files}
    for file in files:
        file.unlink()
    job = k.rest("jobs/import/create", {"collectionName": "c", "files": [[FILE]], "options": {"as_of": "now"}})["data"]["jobId"]

    def settled():
        state = k.rest("jobs/import/describe", {"jobId": job})["data"]
        return "cannot read the bans" in state["reason"] or state["state"] == "Completed"
    assert eventually(settled, 90), "the job neither waits for the ledger nor ends"
    for file, data in kept.items():
        (spare := k.dir / "spare").write_bytes(data)
        spare.replace(file)
    assert named(k, ended(k, job)) == {1: "banned"} and ids(client) == [2], "a banned key was imported"


@bug(1147)
@pytest.mark.parametrize("data", ["export", "dated", "undated", "restored", "fast_clock"])
def test_switch_to_a_bulk_import_allows_for_the_age_of_its_files(up, data):
    """Key 1 is taken down after the data is read, and before the new collection exists."""
    create(client := (k := up(stream=1, gateways=1)).client(), "v1")
    client.insert("v1", [row(1), row(2)])
    client.create_alias("v1", "c")
    k.cli("export", "c", path(k))
    options = {"as_of": datetime.now(UTC).isoformat()} if data == "dated" else {}
    if data.endswith("dated"):
        save(k, [row(1), row(2)])
    time.sleep(0.3)
    client.delete("c", [1])
    client.flush("v1")
    if data == "fast_clock":
        k.failpoint(gateways(k), "clock", "shift 1h")
    create(client, name := "v2")
    assert run(k, name, **options)["importedRows"] == 2, "set-up: an unrelated name's takedown counted"
    if data == "restored":
        k.cli("backup", name, k.dir / "backups")
        k.cli("restore", name, k.dir / "backups", "--as", name := "v3")
    with pytest.raises(MilvusException, match="has not moved"):
        client.alter_alias(name, "c")
    client.delete(name, [1])
    client.alter_alias(name, "c")
    assert ids(client) == [2], "the switch undid a takedown"


@bug(1146)
def test_rows_that_a_bulk_import_left_out_stay_out_of_a_restore_and_are_erased(up):
    """Key 1 is left out, key 2 is taken down after the backup, and key 3 is live."""
    up.__self__.env["TIDEWATER_ERASE_WITHIN"] = "20s"
    k = up(stream=1, gateways=1)
    save(k, [row(key, note=f"{SECRET}{key}" if key < 4 else "") for key in range(1, 2000)])
    create(client := k.client())
    client.delete("c", [1])
    assert named(k, run(k)) == deleted(1)
    shutil.rmtree(k.dir / "store/imports")

    def stored():
        found = set()
        for file in k.dir.glob("store/**/*"):
            try:
                found |= set(re.findall(re.escape(SECRET).encode() + rb"(\d)", file.read_bytes()))
            except OSError:  # It is a folder, or has just been deleted.
                pass
        return sorted(map(int, found))
    assert {2, 3} <= set(stored()), "set-up: no file shows the rows"
    k.cli("backup", "c", k.dir / "backups")
    client.delete("c", [2])
    k.cli("restore", "c", k.dir / "backups", "--as", "copy", check=False)
    assert ids(client, "copy", [1, 2, 3]) == ids(client, "c", [1, 2, 3]) == [3], "a takedown was undone"
    assert eventually(lambda: stored() == [3], 120), f"the store still has the rows {stored()}"


@bug(1327)
@pytest.mark.parametrize("when", ["between_two_calls", "in_one_call"])
def test_bulk_import_that_overlaps_a_switch_undoes_no_takedown(up, when):
    """The switch finds v2 empty, and the job then fills it."""
    k = up()
    client = k.client()
    create(client, "v1"), create(client, "v2"), client.create_alias("v1", "c")
    client.insert("c", [row(1), row(2)]), save(k, [row(1), row(2)])
    client.delete("c", ids=[1])
    client.flush("v1"), await_release(k, "v1/0")

    def switch():
        return rest_call(k, "aliases/alter", 1, collectionName="v2", aliasName="c")

    if when == "between_two_calls":
        k.failpoint(["gateway-2"], "alias/scanning", "sleep 3s")
        assert not attempt(k.client(1).alter_alias, "v2", "c", timeout=2), "set-up: the scan ended within one call"
        assert run(k, "v2")["importedRows"] == 2
        reply = switch()
    else:
        k.failpoint(["gateway-2"], "alias/compared", "pause")
        switching = background(switch)
        try:
            assert eventually(lambda: "stopped" in k.proc("gateway-2", "status")), "set-up: the gateway did not stop"
            job = k.rest("jobs/import/create", {"collectionName": "v2", "files": [[FILE]]})["data"]["jobId"]
        finally:
            k.signal("gateway-2", signal.SIGCONT)
        reply = switching.result()
        assert ended(k, job)["state"] == "Completed"
    assert ids(client) == [2], f"a takedown came back: {reply}"

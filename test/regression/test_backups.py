"""Backup, export and restore."""
import contextlib, itertools, json, os, random, re, shutil, subprocess, time
from signal import SIGCONT, SIGSTOP

import numpy as np
import pyarrow.parquet as pq
import pytest

from conftest import BINARY, attempt, bug, create, eventually, ids, row
from restores import release_relisted
from scenarios import all_ready, live, lone, one_sealed_row, rest, restart, s3_behind_a_proxy, sealed_and_unsealed, start_all, stop_all, store_vanishes


def backed_up(k):
    """Makes and backs up collection c, with keys 0 to 99."""
    client = k.client()
    create(client)
    client.insert("c", [row(key) for key in range(100)])
    k.cli("backup", "c", k.dir / "backups")
    return client


def restore(k, name):
    """The keys restored as `name`, or None if the command refused or warned."""
    done = k.cli("restore", "c", k.dir / "backups", "--as", name, check=False)
    return None if done.returncode or "warning" in done.stdout.lower() else ids(k.client(), name)


def test_restore_as_remembers_takedowns(up):
    """Service moves to a copy restored --as c2, where a row is taken down. Later c2 is restored from the same backup.
    The row is left out, or restore refuses or warns."""
    k = up()
    client = backed_up(k)
    assert restore(k, "c2") == list(range(100))
    client.drop_collection("c")
    client.delete("c2", ids=[7])
    assert 7 not in ids(client, "c2")
    client.flush("c2")
    client.drop_collection("c2")
    keys = restore(k, "c2")
    assert keys is None or set(range(100)) ^ set(keys) == {7}, "restore silently brought back a row that was taken down"


@pytest.mark.parametrize("target", ["c", "c2"], ids=["same_name", "as_new_name"])
def test_delete_during_restore(up, target):
    """Rows of c are deleted while a restore runs: into c itself, or --as c2 with c still live.
    Every delete acknowledged before the restore ends holds in the restored collection."""
    k = up()
    client, keys = k.client(), list(range(1, 400_000, 4000))
    create(client, dimension=8)
    k.load("c", np.random.default_rng(0).normal(size=(400_000, 8)))
    k.cli("backup", "c", k.dir / "backups")
    began = time.monotonic()
    k.cli("restore", "c", k.dir / "backups", "--as", "rehearsal")
    usual = time.monotonic() - began
    if target == "c":
        client.drop_collection("c")
    job = k.spawn([BINARY, "restore", "c", k.dir / "backups", "--as", target, "--node", k.dir])
    eventually(lambda: client.has_collection(target), 0.7 * usual, every=0.01)
    job.send_signal(SIGSTOP)
    assert job.poll() is None, "set-up: the restore ended too soon"
    acknowledged = attempt(client.delete, "c", ids=keys, timeout=10)
    job.send_signal(SIGCONT)
    assert job.wait(120) == 0 and ids(client, target, [0, 399_999]) == [0, 399_999]
    assert acknowledged or target == "c"  # only a collection that is being restored may refuse
    back = ids(client, target, keys) if acknowledged else []
    assert not back, f"{len(back)} of 100 rows deleted during the restore are in {target}"


def test_damaged_or_missing_takedown_record(up):
    """A file of the store's record of takedowns has a bit flipped, and is then lost altogether.
    A restore leaves the deleted row out all the same, or it refuses or warns."""
    k = up()
    client, survivors = backed_up(k), [key for key in range(100) if key != 7]
    client.delete("c", ids=[7])
    client.flush("c")
    assert restore(k, "healthy") == survivors
    files = [file for file in (k.dir / "store/takedowns").rglob("*") if file.is_file()]
    client.insert("c", [row(10)])
    assert files
    for i, file in enumerate(files):
        good = file.read_bytes()
        file.unlink()
        file.write_bytes(good[:-1] + bytes([good[-1] ^ 1]))
        assert restore(k, f"damaged{i}") in (None, survivors), "a damaged record silently brought the row back"
        file.unlink(missing_ok=True)
        assert restore(k, f"missing{i}") in (None, survivors), "a missing record silently brought the row back"
        attempt(file.write_bytes, good)


@bug(12)
def test_restore_keeps_a_row_written_after_its_takedown(up):
    """A key is deleted in a copy named c2, which is then dropped. Later the key is written anew in c, and c is backed up and restored
    as c2. That new write was acknowledged and is in the backup, so the copy has it, or the restore refuses or warns."""
    k = up()
    client, place = k.client(), k.dir / "backups"
    create(client)
    client.insert("c", [row(key) for key in range(10)])
    k.cli("backup", "c", place)
    k.cli("restore", "c", place, "--as", "c2")
    client.delete("c2", ids=[7])
    client.drop_collection("c2")
    time.sleep(1)
    client.upsert("c", [row(7, edition=2)])
    k.cli("backup", "c", place)
    done = k.cli("restore", "c", place, "--as", "c2", check=False)
    assert done.returncode or "warning" in done.stdout.lower() or 7 in ids(client, "c2"), f"the new row is lost: {done.stdout}"


@bug(11)
def test_restore_with_a_gap_in_an_earlier_namesake(up):
    """A row is taken down in the copy c2. A second c2 is restored from a later backup of c's, rightly without the row, and is dropped too.
    The store then loses the first c2's record of takedowns. A third c2 leaves the row out, or the restore refuses or warns."""
    k = up()
    client, place = k.client(), k.dir / "backups"
    create(client)
    client.insert("c", [row(key) for key in range(10)])
    k.cli("backup", "c", k.dir / "first")
    k.cli("restore", "c", k.dir / "first", "--as", "c2")
    first = str(client.describe_collection("c2")["collection_id"])
    client.delete("c2", ids=[7])
    client.drop_collection("c2")
    k.cli("backup", "c", place)
    k.cli("restore", "c", place, "--as", "c2")
    assert 7 not in ids(client, "c2"), "set-up: the second restore is wrong"
    client.drop_collection("c2")
    lost = [file for file in (k.dir / "store/takedowns" / first).rglob("*") if file.is_file()]
    assert lost, "set-up: no record was found"
    for file in lost:
        file.unlink()
    done = k.cli("restore", "c", place, "--as", "c2", check=False)
    assert done.returncode or "warning" in done.stdout.lower() or 7 not in ids(client, "c2"), "the restore silently brought the row back"


@bug(100)
def test_two_exports_to_one_file(up):
    """A scheduled export stalls. The collection changes, and the next export, to the same path, runs and succeeds. Then the first
    goes on. Whichever of the two fails or wins, the file is one whole export (P94)."""
    k, rng = up(), np.random.default_rng(0)
    create(client := k.client(), dimension=16)
    client.insert("c", [{"id": key, "vector": rng.normal(size=16).astype("f4")} for key in range(2000)])
    (folder := k.dir / "exports").mkdir()
    k.failpoint(k.streams, "seal/before", "sleep 3s")  # so that the first export cannot finish before it is stopped
    client.upsert("c", [{"id": 0, "vector": [0.0] * 16}])
    first = k.spawn([BINARY, "export", "c", file := folder / "c.parquet", "--node", k.dir])
    eventually(lambda: any(folder.iterdir()), 1, 0.001)
    first.send_signal(SIGSTOP)
    client.delete("c", ids=list(range(1000)))
    k.failpoint(k.streams, "seal/before", "")
    client.flush("c", timeout=30)
    client.upsert("c", [{"id": key, "vector": rng.normal(size=16).astype("f4")} for key in range(2000, 5000)])
    second = k.cli("export", "c", file, check=False)
    client.delete("c", ids=list(range(2000, 5000)))
    first.send_signal(SIGCONT)
    if first.wait(60) == 0 or second.returncode == 0:
        keys = attempt(lambda: sorted(pq.read_table(file)["id"].to_pylist()))
        assert keys in [list(range(*span)) for span in ((0, 2000), (1000, 2000), (1000, 5000))], (
            f"the exports exited with {first.returncode} and {second.returncode}, and the file " + (f"has {len(keys)} rows" if keys else "cannot be read"))


@bug(99)
def test_restore_checks_the_manifest_too(up):
    """A row is taken down after a backup. One bit of the backup's manifest flips, in a digit of a timestamp. "A restore checks every
    file", so it refuses, or else it leaves the row out."""
    k = up()
    create(client := k.client())
    client.insert("c", [row(key) for key in range(100)])
    k.cli("backup", "c", place := k.dir / "backups")
    client.delete("c", ids=[7])
    (manifest,) = place.glob("c/*/manifest.json")
    text = bytearray(manifest.read_bytes())
    position = re.search(rb'"Position": "?(\d+)', text)
    assert position, "set-up: the manifest has no position"
    text[next(i for i in range(*position.span(1)) if text[i] % 2 == 0)] ^= 1
    manifest.write_bytes(text)
    done = k.cli("restore", "c", place, "--as", "copy", check=False)
    if done.returncode == 0:
        assert 7 not in ids(client, "copy"), f"the row that was taken down is back, and restore said only: {done.stdout}"


@bug(118)
@pytest.mark.parametrize("other", ["of_an_old_version", "damaged"])
def test_bad_manifest_does_not_block_a_good_backup(up, other):
    """A place has two backups of a collection. The older one's manifest is from an earlier version of the program, or is cut short.
    The newer one is whole, and is restored by name, which needs nothing from the older one."""
    k = up(gateways=1)
    client, place = one_sealed_row(k)[0], k.dir / "backups"
    k.cli("backup", "c", place)
    client.insert("c", [row(2)])
    k.cli("backup", "c", place)
    older, newer = sorted(place.glob("c/*/manifest.json"))
    text = older.read_text()
    older.write_text(text[:100] if other == "damaged" else json.dumps({**json.loads(text), "Version": 1}))
    restore = k.cli("restore", "c", place, "--as", "copy", "--backup", newer.parent.name, check=False)
    assert restore.returncode == 0, f"the backup {newer.parent.name} cannot be restored: {restore.stdout}"
    assert ids(client, "copy") == [1, 2]


def opening(k):
    return b'"opening"' in max((k.dir / "store/catalog/records").iterdir()).read_bytes()


def restore_in_its_last_step(k):
    """Backs up c, starts to restore it as `copy`, and returns the command once its last replay before the opening has read c's deletes.
    The failpoint only widens that moment, which otherwise lasts some tens of milliseconds."""
    client, place = k.client(1), k.dir / "backups"
    create(client)
    client.insert("c", [row(key) for key in range(100)])
    k.cli("backup", "c", place)
    k.failpoint(["gateway-1"], "restore/replay", "sleep 2s")  # The command uses the first gateway.
    job = k.spawn([BINARY, "restore", "c", place, "--as", "copy", "--node", k.dir])
    assert eventually(lambda: opening(k), 30, every=0.02), "set-up: the restore never reached its last step"
    time.sleep(0.7)
    return job


@bug(8)
def test_restore_keeps_writes_made_to_the_opened_copy(up):
    """While c is restored as `copy`, a seller relists ten rows: deletes them in c, and when that is acknowledged upserts them in
    `copy`, where calls wait until it opens. The acknowledged upserts are there when the restore has ended."""
    k = up()
    job, keys = restore_in_its_last_step(k), list(range(10))
    k.client(1).delete("c", ids=keys)
    upsert = lambda: rest(k, 1, "entities/upsert", collectionName="copy", data=[row(key) for key in keys])["code"] == 0
    assert eventually(upsert, 30, every=0) and job.wait(60) == 0, "set-up: the restore or the upsert failed"
    lost = set(keys) - set(live(k, "copy"))
    assert not lost, f"the restore erased {len(lost)} of 10 acknowledged upserts, each sent after its key's delete was acknowledged"


@bug(9)
def test_restore_honours_takedowns_in_a_namesake_that_was_itself_restored(up):
    """c is replaced by a rebuilt collection, v2, in the only way that renames one: backup, and restore --as c. A row is taken down in
    the new c. The change is then rolled back by restoring the old c. Deletes count in any collection "created later under its name",
    so the row is left out, or restore refuses or warns."""
    k = up()
    client, place = k.client(), k.dir / "backups"
    for name in "c", "v2":
        create(client, name)
        client.insert(name, [row(key) for key in range(20)])
        k.cli("backup", name, place)
    client.drop_collection("c")
    k.cli("restore", "v2", place, "--as", "c")
    client.delete("c", ids=[7])
    assert 7 not in ids(client), "set-up: the delete did not apply"
    client.drop_collection("c")
    done = k.cli("restore", "c", place, check=False)
    if done.returncode == 0 and "WARNING" not in done.stdout:
        assert 7 not in ids(client), f"a row that was taken down in c is back in c, and restore said only: {done.stdout}"


def stalled_restore(k):
    """Restores c as `copy`, and pauses the gateway that runs the last step. Row 7 is deleted in c through the other gateway, and c
    stays in use for 10 s, so that the delete is sealed. Returns the command, which is still waiting."""
    job, client = restore_in_its_last_step(k), k.client(1)
    k.failpoint(["gateway-1"], "restore/replay", "")
    k.signal("gateway-1", SIGSTOP)
    client.delete("c", ids=[7])
    for key in range(100, 110):
        client.insert("c", [row(key)])
        time.sleep(1)
    assert job.poll() is None and opening(k), "set-up: the restore was not held up"
    return job


@bug(10)
def test_killed_restore_does_not_open_with_a_deleted_row(up):
    """The gateway that runs a restore's last step stalls. A row is taken down in the original, and the operator kills the command,
    which hangs. Then the gateway goes on. The copy stays closed, as the runbook says of a killed restore, or else it lacks the row."""
    k = up()
    stalled_restore(k).kill()
    k.signal("gateway-1", SIGCONT)
    time.sleep(10)
    keys = live(k, "copy", gateway=1)
    assert keys is None or 7 not in keys, "the copy opened after its restore was killed, with a row deleted 10 s before that"


@bug(10)
@pytest.mark.parametrize("called", [False, True])
def test_killed_restore_whose_opening_write_stalls(up, called):
    """The write to the catalog that opens the copy takes 10 s. Meanwhile a row is taken down in the original, and the command is killed.
    The copy stays closed, or soon lacks the row. If a client was told meanwhile that it is being restored, it never shows the row."""
    k = up()
    job, client = restore_in_its_last_step(k), k.client(1)
    k.failpoint(["gateway-1"], "blob/write", "sleep 10s")
    k.failpoint(["gateway-1"], "restore/replay", "")
    time.sleep(3)
    client.delete("c", ids=[7])
    assert job.poll() is None and opening(k), "set-up: the restore was not held up"
    job.kill()
    k.failpoint(["gateway-1"], "blob/write", "")
    if called:
        assert live(k, "copy", gateway=1) is None, "set-up: the copy opened"
        assert not eventually(lambda: 7 in live(k, "copy", gateway=1), 10, every=0), "the copy opened with a deleted row after it had refused a call"
    else:
        time.sleep(12)
        assert 7 not in (live(k, "copy", gateway=1) or []), "the copy opened with a deleted row, and kept it"


@bug(8)
def test_restore_that_repeats_its_last_step_keeps_writes_to_the_opened_copy(up):
    """The same stall, but the command is left to finish. The key that was deleted in the original 10 s earlier is written to the
    copy as soon as that takes writes. The acknowledged row is there when the command has ended."""
    k = up()
    job = stalled_restore(k)
    k.signal("gateway-1", SIGCONT)
    upsert = lambda: rest(k, 1, "entities/upsert", collectionName="copy", data=[row(7)])["code"] == 0
    written = eventually(upsert, 30, every=0)
    if job.wait(60) == 0:
        assert written, "set-up: the copy took no write"
        assert 7 in live(k, "copy", gateway=1), "the restore erased an acknowledged upsert, sent 10 s after its key's delete"


@bug(13)
def test_restore_takes_the_newest_backup_after_a_clock_jump(up):
    """The stream nodes' clocks are an hour ahead for 70 s, which the log follows, and are then corrected. The collection is backed up,
    dropped and restored, takes more rows, and is backed up again. A restore with no --backup uses that last backup, or refuses."""
    k = up()
    client, place = k.client(), k.dir / "backups"
    create(client)
    client.insert("c", [row(key) for key in range(100)])
    k.failpoint(k.streams, "clock", "shift 1h")
    time.sleep(70)
    k.failpoint(k.streams, "clock", "")
    k.cli("backup", "c", place)
    client.drop_collection("c")
    k.cli("restore", "c", place)
    client.insert("c", [row(key) for key in range(100, 200)])
    k.cli("backup", "c", place)
    client.drop_collection("c")
    done = k.cli("restore", "c", place, check=False)
    assert done.returncode or len(ids(client)) == 200, f"the last backup has 200 rows, and restore said: {done.stdout}"


@bug(93)
def test_backup_to_the_root_of_a_disk(up):
    """The place is a mounted disk, like the runbook's /mnt/backups, and so has a lost+found that the operator's account cannot read.
    Backup and restore work there."""
    unprivileged = ["unshare", "--user"] if os.geteuid() == 0 else []
    if unprivileged and not attempt(subprocess.run, [*unprivileged, "true"], check=True):
        pytest.skip("it needs unshare, or an account other than root")
    k = up()
    keys, place = sealed_and_unsealed(k), k.dir / "backups"
    place.mkdir()
    run = lambda *args: subprocess.run([*unprivileged, BINARY, *args, "--node", k.dir], text=True, capture_output=True, timeout=60)
    assert run("backup", "c", place).returncode == 0, "set-up: a backup failed even without lost+found"
    (place / "lost+found").mkdir(mode=0)
    try:
        results = [run("backup", "c", place), run("restore", "c", place, "--as", "copy")]
    finally:
        (place / "lost+found").rmdir()
    assert [done.stderr for done in results if done.returncode] == []
    assert live(k, "copy") == keys


@bug(3)
def test_backup_does_not_succeed_empty(up):
    """The nightly backup runs while the store is unmounted under a running cluster. It fails, or it has every row."""
    k = up()
    acknowledged = store_vanishes(k)
    done = k.cli("backup", "c", k.dir / "backups", check=False)
    if done.returncode == 0:
        rows = sum(pq.read_metadata(file).num_rows for file in (k.dir / "backups").rglob("*.parquet"))
        assert rows >= len(acknowledged), f"c has {len(acknowledged)} rows, and the command said: {done.stdout}"


@bug(3)
def test_backup_behind_a_proxy_that_answers_404(s3_behind_a_proxy, lone, tmp_path):
    """A proxy in front of the store answers one request in ten with its own plain "404 page not found", as one does that is losing
    its routes. The store itself is whole. Each of 40 backups fails, or has every row."""
    k = lone(s3_behind_a_proxy.url)
    assert all_ready(k), "set-up: the node did not start"
    client, dice = k.client(), random.Random(1)
    create(client)
    for start in range(0, 500, 100):
        client.insert("c", [row(key) for key in range(start, start + 100)])
        client.flush("c")
    assert "has 500 rows" in k.cli("backup", "c", tmp_path / "healthy", node="node").stdout, "set-up: a backup with no fault is wrong"
    s3_behind_a_proxy.fault = lambda request: dice.random() < 0.1 and not request.reply(404, b"404 page not found\n")
    backups = [k.cli("backup", "c", tmp_path / f"place{i}", node="node", check=False) for i in range(40)]
    short = [done.stdout.splitlines()[-1] for done in backups if done.returncode == 0 and "has 500 rows" not in done.stdout]
    assert not short, f"{len(short)} of 40 backups of 500 rows succeeded with fewer, such as: {short[0]}"


@bug(12)
def test_restore_keeps_a_takedown_though_the_originals_clock_gains(up):
    """After c is copied, the stream nodes that lead c's log and the copy's go wrong by 0.4 s, in opposite directions. A row is written to c,
    and then taken down in the copy. A backup of c, restored under the copy's name, lacks it."""
    k = up()
    client, place = k.client(), k.dir / "backups"
    create(client)
    client.insert("c", [row(key) for key in range(10)])
    k.cli("backup", "c", place)
    for _ in range(5):
        k.cli("restore", "c", place, "--as", "copy")
        if k.replicas("copy/0")[0] != k.replicas()[0]:
            break
        client.drop_collection("copy")
    k.failpoint(k.replicas("copy/0")[:1], "clock", "shift -400ms")
    k.failpoint(k.replicas()[:1], "clock", "shift 400ms")
    time.sleep(2)
    client.upsert("c", [row(7)])
    client.delete("copy", ids=[7])
    client.drop_collection("copy")
    k.cli("backup", "c", place)
    done = k.cli("restore", "c", place, "--as", "copy")
    assert 7 not in ids(client, "copy"), f"the takedown was undone: {done.stdout}"


@bug(126)
def test_restore_keeps_a_rewritten_row_after_the_records_expire(up):
    """A key is deleted in a copy named c2, which is dropped, and is then written anew in c. Backups of c go to one place throughout.
    The cluster's records expire, as they do after 7 days. The last backup, restored as c2, holds the new row for release."""
    k = up()
    client, place = k.client(), k.dir / "backups"
    create(client)
    client.insert("c", [row(key) for key in range(10)])
    k.cli("backup", "c", place)
    k.cli("restore", "c", place, "--as", "c2")
    client.delete("c2", ids=[7, 8])
    client.drop_collection("c2")
    client.upsert("c", [row(7, edition=2)])
    k.cli("backup", "c", place)
    expired = [file for file in (k.dir / "store/takedowns").rglob("*") if file.is_file()]
    k.cli("backup", "c", place)
    for file in expired:
        file.unlink()
    done = k.cli("restore", "c", place, "--as", "c2", "--accept-missing-takedowns")
    assert 8 not in ids(client, "c2"), f"a takedown was undone: {done.stdout}"
    assert release_relisted(k, "c", place, "c2", done.stdout, [7]) == set(range(10)) - {8}, f"a row is missing: {done.stdout}"
    assert client.get("c2", [7], consistency_level="Strong")[0]["edition"] == 2, "the release wrote the older row"


@bug(140)
def test_copy_whose_opening_stalled_never_shows_a_deleted_row(up):
    """The write to the catalog that opens the copy takes 8 s, and no client calls the copy. Meanwhile a row is taken down in the original.
    The gateway's next replay of deletes is slow too. The copy stays closed, or its first answer lacks the row."""
    k = up()
    job, client = restore_in_its_last_step(k), k.client(1)
    k.failpoint(["gateway-1"], "blob/write", "sleep 8s")
    k.failpoint(["gateway-1"], "restore/replay", "")
    time.sleep(3)
    client.delete("c", ids=[7])
    assert job.poll() is None and opening(k), "set-up: the restore was not held up"
    k.failpoint(["gateway-1"], "restore/replay", "sleep 10s")
    k.failpoint(["gateway-1"], "blob/write", "")
    eventually(lambda: not opening(k), 10)
    assert 7 not in (live(k, "copy", gateway=1) or []), "the copy opened with a row that was taken down seconds before"


@bug(141)
def test_restore_keeps_a_row_written_just_after_its_takedown(up):
    """Ten keys are each deleted in a copy, and written to the original as soon as that is acknowledged. A new backup of the original
    is restored under the copy's name. It holds the ten new rows, and has them after a release."""
    k = up()
    client, place = k.client(), k.dir / "backups"
    create(client)
    client.insert("c", [row(key) for key in range(20)])
    k.cli("backup", "c", place)
    k.cli("restore", "c", place, "--as", "copy")
    for key in range(10):
        client.delete("copy", ids=[key])
        client.upsert("c", [row(key, title="listed again")])
    k.cli("backup", "c", place)
    client.drop_collection("copy")
    printed = k.cli("restore", "c", place, "--as", "copy").stdout
    lost = set(range(20)) - release_relisted(k, "c", place, "copy", printed, range(10))
    assert not lost, f"the restore left out {len(lost)} of 10 rows, each written after its key's delete was acknowledged"


@bug(140)
@pytest.mark.parametrize("stalled", [["gateway-1"], ["gateway-1", "gateway-2"]], ids=["one", "both"])
def test_copy_is_served_without_the_row_though_its_restore_stalls_after_the_opening(up, stalled):
    """A row is taken down in the original during the last replay before the opening. The gateway that opens the copy then stalls, and
    perhaps no gateway can write the catalog any more. The other gateway serves the copy all the same, and never with that row."""
    k = up()
    restore_in_its_last_step(k)
    k.failpoint(["gateway-1"], "restore/replay", "sleep 20s")
    k.failpoint(stalled[1:], "blob/write", "fail")
    k.client(1).delete("c", ids=[7])
    assert eventually(lambda: not opening(k), 10, every=0.02), "set-up: the copy did not open"
    keys = live(k, "copy", gateway=1) or live(k, "copy", gateway=1)
    assert keys, "the copy is open, but cannot be read"
    assert 7 not in keys, "the copy was served with a row that was taken down before it opened"


@bug(141)
@pytest.mark.parametrize("fault", ["gateways die", "store is down"])
def test_restore_keeps_a_row_written_just_after_its_takedown_through_a_fault(up, fault):
    """Keys are deleted in a copy through one gateway, and each is at once written to the original through the other. Either both gateways
    then die, or the store is down throughout. After a restore under the copy's name and a release, it has those rows, but not one that was written before its delete."""
    k = up()
    first, second, place = k.client(0), k.client(1), k.dir / "backups"
    create(first)
    first.insert("c", [row(key) for key in range(20)])
    k.cli("backup", "c", place)
    k.cli("restore", "c", place, "--as", "copy")
    k.failpoint(k.nodes, "blob/write", "fail" if fault == "store is down" else "")
    for key in range(10):
        second.upsert("c", [row(10, title="before its delete")], timeout=10)
        first.delete("copy", ids=[key, 10], timeout=10)
        second.upsert("c", [row(key, title="listed again")], timeout=10)
    k.failpoint(k.nodes, "blob/write", "")
    if fault == "gateways die":
        restart(k, "gateway-1", "gateway-2")
        assert eventually(lambda: live(k, gateway=0) and live(k, gateway=1), 20), "set-up: the gateways did not come back"
    k.cli("backup", "c", place)
    k.client(0).drop_collection("copy")
    printed = k.cli("restore", "c", place, "--as", "copy").stdout
    kept = release_relisted(k, "c", place, "copy", printed, range(10))
    assert 10 not in kept, "a takedown was undone"
    assert len(kept) == 19, f"the restore left out {19 - len(kept)} of 10 rows, each written after its key's delete was acknowledged"


def await_trimming(k):
    """Waits until every change to c and its copy has been sealed, and no replica can feed it to a gateway any more."""
    def trimmed(node):
        sizes = re.findall(r"^tidewater_stream_backlog_bytes{.*} (.*)", k.page(node, "/metrics"), re.M)
        return sizes == ["0", "0"]
    assert eventually(lambda: all(map(trimmed, k.streams)), 60), "set-up: the logs were not trimmed"


@bug(140)
def test_copy_catches_up_from_the_store_after_every_gateway_died(up):
    """Two rows are taken down in the original just before the copy opens, and one is then written to the copy. The command and both gateways
    die before the last replay, and the logs are trimmed. When a gateway is back it serves the copy, with the new row and without the other."""
    k = up()
    job = restore_in_its_last_step(k)
    k.failpoint(k.nodes, "restore/replay", "sleep 30s")
    k.client(1).delete("c", ids=[7, 8])
    assert eventually(lambda: not opening(k), 10, every=0.02), "set-up: the copy did not open"
    assert eventually(lambda: rest(k, 1, "entities/upsert", collectionName="copy", data=[row(8)])["code"] == 0, 10), "the open copy takes no writes"
    job.kill()
    for node in "gateway-1", "gateway-2":
        k.kill(node)
    await_trimming(k)
    k.start("gateway-2")
    assert eventually(lambda: live(k, "copy", gateway=1), 20), "the copy cannot be read"
    assert set(range(100)) - set(live(k, "copy", gateway=1)) == {7}, "the copy has a row that was taken down, or lacks one that was written"


def backup_and_copy(k, shards=1):
    """Makes c with keys 0 to 19, and restores it as `copy`."""
    create(k.client(), shards=shards)
    k.client().insert("c", [row(key) for key in range(20)])
    k.cli("backup", "c", k.dir / "backups")
    k.cli("restore", "c", k.dir / "backups", "--as", "copy")


def restore_the_copy_again(k, relisted, *flags):
    """Backs up c, and restores it in place of `copy`. That must hold the relisted rows. Releases those, and returns the copy's keys."""
    assert eventually(lambda: all(live(k, name, gateway=g) for name in ("c", "copy") for g in (0, 1)), 30), "set-up: the cluster did not come back"
    k.cli("backup", "c", k.dir / "backups")
    k.client().drop_collection("copy")
    printed = k.cli("restore", "c", k.dir / "backups", "--as", "copy", *flags).stdout
    return release_relisted(k, "c", k.dir / "backups", "copy", printed, relisted)


@bug(141)
@pytest.mark.parametrize("case", ["gateway stays", "gateway restarts"])
def test_restore_keeps_a_row_written_while_the_namesake_that_deleted_it_is_stalled(up, case):
    """Keys are deleted in a copy, whose shard then loses its majority. One of them is written to the original meanwhile.
    After a restore under the copy's name and a release, it has that row, but not one that was written before its delete."""
    k = up(stream=6)
    backup_and_copy(k)
    first, second = k.client(0), k.client(1)
    stalled = sorted(set(k.replicas("copy/0")) - set(k.replicas("c/0")))
    assert len(stalled) >= 2, "set-up: the two collections share a majority of their replicas"
    second.upsert("c", [row(8, title="before its delete")], timeout=10)
    first.delete("copy", ids=[8], timeout=10)
    time.sleep(0.2)
    first.delete("copy", ids=[7], timeout=10)
    for node in stalled:
        k.kill(node)
    if case == "gateway restarts":
        restart(k, "gateway-2")
        assert eventually(lambda: live(k, gateway=1), 20), "set-up: the gateway did not come back"
    assert rest(k, 1, "entities/upsert", collectionName="c", data=[row(7, title="listed again")])["code"] == 0, "set-up: the original took no write"
    for node in stalled:
        k.start(node)
    kept = restore_the_copy_again(k, [7])
    assert 8 not in kept, "a takedown was undone"
    assert 7 in kept, "the restore left out a row that was written after its key's delete was acknowledged"


@bug(141)
def test_restore_keeps_a_row_written_after_its_takedown_though_the_store_was_down_and_the_gateways_died(up):
    """While the store takes no writes, a key is deleted in a copy and then written to the original. Both gateways die before the store is back."""
    k = up()
    backup_and_copy(k)
    k.failpoint(k.nodes, "blob/write", "fail")
    k.client(0).delete("copy", ids=[7], timeout=10)
    k.client(1).upsert("c", [row(7, title="listed again")], timeout=10)
    restart(k, "gateway-1", "gateway-2")
    k.failpoint([node for node in k.nodes if not node.startswith("gateway")], "blob/write", "")
    assert 7 in restore_the_copy_again(k, [7]), "the restore left out a row that was written after its key's delete was acknowledged"


def majority_of(k, shard, *spared):
    """Two of a shard's replicas, without which each of some other shards keeps its majority."""
    others = [set(k.replicas(other)) for other in spared]
    pairs = [pair for pair in itertools.combinations(sorted(k.replicas(shard)), 2) if not any(other >= set(pair) for other in others)]
    assert pairs, f"set-up: {shard} cannot be stalled alone"
    return pairs[0]


@contextlib.contextmanager
def paused(k, nodes):
    for node in nodes:
        k.signal(node, SIGSTOP)
    try:
        yield
    finally:
        for node in nodes:
            k.signal(node, SIGCONT)


def relist(k, key):
    """Writes a key to c through the second gateway, as soon as c takes writes."""
    assert eventually(lambda: rest(k, 1, "entities/upsert", collectionName="c", data=[row(key, title="listed again")])["code"] == 0, 20), "set-up: c took no write"


def take_down(k, *keys):
    """Deletes keys in the copy through the first gateway, as soon as the copy takes deletes."""
    assert eventually(lambda: rest(k, 0, "entities/delete", collectionName="copy", filter=f"id in {list(keys)}")["code"] == 0, 20), "the copy took no delete"


@bug(141)
def test_restore_keeps_a_row_written_after_its_takedown_while_another_shard_of_the_namesake_is_stalled(up):
    """One of a copy's two shards loses its majority. Keys of the other are then deleted, and all but one are written to the original.
    After a restore under the copy's name and a release, it has those rows, but not the one that was last written before its delete."""
    k = up(stream=7)
    backup_and_copy(k, shards=2)
    with paused(k, majority_of(k, "copy/0", "copy/1", "c/0", "c/1")):
        for key in range(10):
            relist(k, key)
        assert eventually(lambda: any("copy/1" in k.status(node).get("leader_of", []) for node in k.streams if "(stopped)" not in k.proc(node, "status")))
        first = k.client(0)
        deleted = [key for key in range(10) if attempt(first.delete, "copy", ids=[key], timeout=1)]
        assert 2 <= len(deleted) < 10, f"set-up: the deletes of {deleted} were acknowledged"
        for key in deleted[1:]:
            relist(k, key)
    kept = restore_the_copy_again(k, deleted[1:])
    assert deleted[0] not in kept, "a takedown was undone"
    assert kept >= set(deleted[1:]), "the restore left out a row that was written after its key's delete was acknowledged"


@bug(141)
def test_restore_keeps_a_row_written_after_a_takedown_that_could_not_reach_the_original(up):
    """The store takes no writes. Keys are deleted in a copy while the original is stalled. When that is back, one of them is written to it,
    and both gateways die. After a restore under the copy's name and a release, it has that row, but not the one that was written before its delete."""
    k = up(stream=6)
    backup_and_copy(k)
    original = majority_of(k, "c/0", "copy/0")
    k.failpoint(k.nodes, "blob/write", "fail")
    relist(k, 8)
    with paused(k, original):
        take_down(k, 7, 8)
    relist(k, 7)
    restart(k, "gateway-1", "gateway-2")
    k.failpoint([node for node in k.nodes if not node.startswith("gateway")], "blob/write", "")
    kept = restore_the_copy_again(k, [7])
    assert 8 not in kept, "a takedown was undone"
    assert 7 in kept, "the restore left out a row that was written after its key's delete was acknowledged"


def change_each_while_the_other_is_stalled(k):
    """The store takes no writes. Key 7 is deleted in a copy and then written to the original, and key 8 is written and then deleted.
    Each collection is stalled while the other is changed, and the gateway that takes the writes starts during the copy's stall."""
    backup_and_copy(k)
    original, copy = majority_of(k, "c/0", "copy/0"), majority_of(k, "copy/0", "c/0")
    k.failpoint(k.nodes, "blob/write", "fail")
    with paused(k, original):
        take_down(k, 7)
        for node in copy:  # before the original resumes, so that the two never run together
            k.signal(node, SIGSTOP)
    with paused(k, copy):
        time.sleep(2)  # for a leader that is not among those to step down
        restart(k, "gateway-2")
        relist(k, 7)
        relist(k, 8)
        for node in original:
            k.signal(node, SIGSTOP)
    with paused(k, original):
        take_down(k, 8)
    k.failpoint(k.nodes, "blob/write", "")
    return restore_the_copy_again(k, [7])


@bug(149)
def test_restore_keeps_a_row_written_after_its_takedown_though_neither_collection_could_reach_the_other(up):
    """See change_each_while_the_other_is_stalled. Only clocks tell key 7 from key 8, so both are held, and the operator releases one."""
    kept = change_each_while_the_other_is_stalled(up(stream=6))
    assert 8 not in kept, "a takedown was undone"
    assert 7 in kept, "the restore left out a row that was written after its key's delete was acknowledged"


@bug(163)
@pytest.mark.parametrize("lost", ["deletes", "deletes and writes", "mislaid"])
def test_copy_whose_records_are_lost_as_it_opens_says_so_and_can_be_resumed(up, lost):
    """Row 7 is taken down in the original just before the copy opens, and row 500 is written to the copy. The command and both gateways die
    before the last replay, and the record of deletes is lost. Row 9 is taken down later. The copy serves no reads, and `status` says what to do.
    It is served with row 500 once the files are back, or once the operator has been told what may come back and has accepted that."""
    k = up()
    job, records = restore_in_its_last_step(k), k.dir / "store/takedowns"
    k.failpoint(k.nodes, "restore/replay", "sleep 60s")
    k.client(1).delete("c", ids=[7])
    assert eventually(lambda: not opening(k), 10, every=0.02), "set-up: the copy did not open"
    assert eventually(lambda: rest(k, 1, "entities/upsert", collectionName="copy", data=[row(500)])["code"] == 0, 10), "set-up: the copy takes no writes"
    job.kill()
    for node in "gateway-1", "gateway-2":
        k.kill(node)
    await_trimming(k)
    files = {file: file.read_bytes() for file in records.glob("*/*/[0-9]*") if lost == "deletes and writes" or "-writes" not in file.parts[-3]}
    for file in files:
        file.unlink()
    for node in "gateway-1", "gateway-2":
        k.start(node)
    assert eventually(lambda: rest(k, 0, "entities/delete", collectionName="c", filter="id in [9]")["code"] == 0, 20), "set-up: c takes no deletes"
    assert live(k, "copy") is None, "set-up: the copy did not need the lost records"
    status = lambda: k.cli("status", check=False)
    assert eventually(lambda: "restore c PLACE --as copy" in status().stdout, 15) and status().returncode, "status does not say why the copy serves no reads"

    again = lambda *flags: k.cli("restore", "c", k.dir / "backups", "--as", "copy", *flags, check=False)
    refused = again()
    assert refused.returncode and "rows deleted in c " in refused.stdout, f"the operator was not told what may come back: {refused.stdout}"
    assert live(k, "copy") is None, "the copy was served without consent, though it may have a row that was taken down"
    assert lost != "deletes and writes" or "  9" in refused.stdout.splitlines(), f"the operator was asked to consent without being told of row 9: {refused.stdout}"
    gone = {7, 9}
    if lost == "mislaid":
        for file, data in files.items():
            file.write_bytes(data)
    else:
        done = again("--accept-missing-takedowns")
        assert done.returncode == 0 and "rows deleted in c " in done.stdout, f"the restore cannot be resumed: {done.stdout}"
        gone = {9} if lost == "deletes" else set()
        assert gone or "  9" in done.stdout.splitlines(), f"the operator was not told of a delete that was not applied: {done.stdout}"
    for gateway in 0, 1:
        assert eventually(lambda: live(k, "copy", gateway=gateway), 20), "the copy cannot be read"
        assert set(live(k, "copy", gateway=gateway)) == {*range(100), 500} - gone, "the copy lacks a row, or has one whose takedown was known"
    assert eventually(lambda: "restore_stuck" not in status().stdout, 10), "status still reports the restore"


@bug(141)
def test_restore_keeps_a_row_written_after_its_takedown_though_the_backup_was_made_while_the_namesake_was_stalled(up):
    """Keys are deleted in a copy, which stalls before they are sealed. One of them is written to the original, which is backed up during the stall.
    When the copy is back, another key is deleted there. Restored under the copy's name, and after a release, that backup has the new row, and neither of the others."""
    k = up(stream=6)
    backup_and_copy(k)
    copy = majority_of(k, "copy/0", "c/0")
    k.failpoint(k.streams, "seal/before", "fail")
    relist(k, 8)
    take_down(k, 7, 8)
    with paused(k, copy):
        k.failpoint([node for node in k.streams if node not in copy], "seal/before", "")
        relist(k, 7)
        relist(k, 9)
        k.cli("backup", "c", k.dir / "backups")
    k.failpoint(copy, "seal/before", "")
    take_down(k, 9)
    k.client().drop_collection("copy")
    printed = k.cli("restore", "c", k.dir / "backups", "--as", "copy").stdout
    kept = release_relisted(k, "c", k.dir / "backups", "copy", printed, [7])
    assert not kept & {8, 9}, "a takedown was undone"
    assert 7 in kept, "the restore left out a row that was written after its key's delete was acknowledged"


@bug(141)
def test_restore_of_a_copy_under_its_originals_name_undoes_no_takedown(up):
    """A row is written to c, which already has a copy. Then c is restored as `standby`, and the row is taken down in c. Both are backed up
    to a new place, so that c's backup copies its whole record of writes. When standby is restored as c, the row stays out."""
    k = up()
    backup_and_copy(k)
    client, first, second = k.client(), k.dir / "backups", k.dir / "elsewhere"
    client.upsert("c", [row(7, title="before its delete")])
    k.cli("backup", "c", first)
    k.cli("restore", "c", first, "--as", "standby")
    client.delete("c", ids=[7])
    client.upsert("c", [row(8)])  # so that the backup's time is later than the delete's
    k.cli("backup", "c", second)
    k.cli("backup", "standby", second)
    client.drop_collection("c")
    done = k.cli("restore", "standby", second, "--as", "c")
    assert ids(client) == [key for key in range(20) if key != 7], f"a takedown was undone, or a row is missing: {done.stdout}"


@bug(141)
def test_restore_keeps_a_row_written_before_an_earlier_restore_repeated_its_takedown(up):
    """Two rows are taken down in c just before its copy opens, and one is listed again at once. The restore repeats both deletes
    in the open copy, later than that write. A new backup of c, restored under the copy's name, has the new row after a release."""
    k = up()
    job = restore_in_its_last_step(k)
    k.client(1).delete("c", ids=[7, 8])
    relist(k, 7)
    assert job.wait(60) == 0 and 7 not in live(k, "copy"), "set-up: the restore did not repeat the delete"
    k.failpoint(k.nodes, "restore/replay", "")
    kept = restore_the_copy_again(k, [7])
    assert 8 not in kept, "a takedown was undone"
    assert 7 in kept, "the restore left out a row that was written after its key's delete was acknowledged"


@bug(141)
def test_restore_keeps_a_row_written_before_force_recover_repeated_its_takedown(up):
    """One of the copy's replicas is down while two keys are deleted there, one before and one after its write to the original. The other
    replicas are lost, and force-recover repeats both deletes. After a restore under the copy's name and a release, it has only the row that was written after its delete."""
    k = up(stream=6)
    backup_and_copy(k)
    lost = majority_of(k, "copy/0", "c/0")
    (survivor,) = set(k.replicas("copy/0")) - set(lost)
    k.failpoint(k.streams, "seal/before", "fail")
    k.kill(survivor)
    take_down(k, 7)
    relist(k, 7)
    relist(k, 8)
    take_down(k, 8)
    for node in lost:
        k.kill(node)
    k.start(survivor)
    assert eventually(lambda: k.cli("force-recover", "copy/0", "--accept-data-loss", node="meta-1"), 40), "set-up: force-recover failed"
    k.failpoint([node for node in k.streams if node not in (*lost, survivor)], "seal/before", "")
    kept = restore_the_copy_again(k, [7], "--accept-missing-takedowns")
    assert 8 not in kept, "a takedown was undone"
    assert 7 in kept, "the restore left out a row that was written after its key's delete was acknowledged"


def create_when_ready(k, name):
    """Makes an empty collection as soon as a cluster that is starting can, and waits until both gateways serve it."""
    def served():
        rest(k, 0, "collections/create", collectionName=name, dimension=4)
        return live(k, name, gateway=0) == live(k, name, gateway=1) == []
    assert eventually(served), "set-up: the cluster did not start"


@bug(141)
def test_restore_undoes_no_takedown_in_a_copy_that_was_made_after_the_store_was_rolled_back(up):
    """Row 7 is written to c, which is backed up. The cluster then starts afresh on an older copy of its store, and so gives out the same
    collection IDs again. While c is stalled the backup is restored, and row 7 is taken down in that copy. A second restore leaves it out."""
    k = up()
    backup_and_copy(k)
    store, place = k.dir / "store", k.dir / "backups"
    k.client().drop_collection("copy")
    stop_all(k)
    shutil.copytree(store, k.dir / "older")
    start_all(k)
    for i in range(4):
        create_when_ready(k, f"other{i}")
    assert eventually(lambda: live(k, gateway=0) and live(k, gateway=1)), "set-up: c did not come back"
    relist(k, 7)
    k.cli("backup", "c", place, node="gateway-2")
    stop_all(k)
    shutil.rmtree(store)
    (k.dir / "older").rename(store)
    for node in k.nodes.values():
        shutil.rmtree(node["dir"])
        os.makedirs(node["dir"])
    start_all(k)
    create_when_ready(k, "probe")
    k.cli("restore", "c", place, "--as", "copy", "--accept-missing-takedowns")
    take_down(k, 7)
    k.client().drop_collection("copy")
    done = k.cli("restore", "c", place, "--as", "copy", "--accept-missing-takedowns")
    assert live(k, "copy") == [key for key in range(20) if key != 7], f"a takedown was undone, or a row is missing: {done.stdout}"


@bug(186)
def test_restore_warns_of_a_lost_collection_whose_id_and_name_are_used_again(up):
    """A collection is backed up. The cluster then starts afresh on a copy of its store from before that collection,
    and the next one gets its ID and name. Any takedown since the backup is lost, so a restore must not go ahead without consent."""
    k = up()
    store, place = k.dir / "store", k.dir / "backups"
    assert all_ready(k, 60), "set-up: the cluster did not start"
    stop_all(k)
    shutil.copytree(store, k.dir / "older")
    start_all(k)
    create_when_ready(k, "listings")
    lost = k.client().describe_collection("listings")["collection_id"]
    k.cli("backup", "listings", place)
    k.cli("restore", "listings", place, "--as", "copy", "--dry-run")
    stop_all(k)
    shutil.rmtree(store)
    (k.dir / "older").rename(store)
    for node in k.nodes.values():
        shutil.rmtree(node["dir"])
        os.makedirs(node["dir"])
    start_all(k)
    create_when_ready(k, "listings")
    assert k.client().describe_collection("listings")["collection_id"] == lost, "set-up: the ID was not used again"
    done = k.cli("restore", "listings", place, "--as", "copy", check=False)
    assert done.returncode and "no longer knows" in done.stdout, f"no warning: {done.stdout}"
    k.cli("restore", "listings", place, "--as", "copy", "--accept-missing-takedowns")


@bug(191)
def test_restore_undoes_no_takedown_by_a_write_that_force_recover_gave_up(up):
    """Row 7 is taken down in the copy, and listed again in c. A seal records that write but is never published, and force-recover
    gives the write up. So c has its first row 7 again, which a restore under the copy's name leaves out."""
    k = up(stream=6)
    backup_and_copy(k)
    lost = majority_of(k, "c/0", "copy/0")
    (survivor,) = set(k.replicas("c/0")) - set(lost)
    record = k.dir / f"store/takedowns/{k.client().describe_collection('c')['collection_id']}"
    take_down(k, 7, 8)
    k.failpoint(k.streams, "seal/after", "fail")
    k.kill(survivor)
    relist(k, 7)
    written = int(time.time() * 1000) << 18  # A seal's file of takedowns is named after the interval that it covers.
    recorded = lambda: attempt(k.client().flush, "c", timeout=1) is None and any(int(file.name.split("-")[2]) > written for file in record.glob("*/0-*"))
    assert eventually(recorded, 60), "set-up: no seal recorded the write"
    for node in lost:
        k.kill(node)
    k.start(survivor)
    assert eventually(lambda: k.cli("force-recover", "c/0", "--accept-data-loss", node="meta-1"), 60), "set-up: force-recover failed"
    k.failpoint([node for node in k.streams if node not in (*lost, survivor)], "seal/after", "")
    relist(k, 8)
    assert eventually(lambda: "title" not in k.client().get("c", ids=[7], consistency_level="Strong")[0]), "set-up: the write was not given up"
    kept = restore_the_copy_again(k, [8], "--accept-missing-takedowns")
    assert 7 not in kept, "a takedown was undone"
    assert 8 in kept, "the restore left out a row that was written after the recovery"

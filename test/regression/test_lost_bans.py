"""The store loses both copies of a file of bans. Each case asserts what is right."""
from conftest import attempt, bug, create, eventually, row


@bug(763)
def test_sync_frees_the_name_of_a_renamed_collection_that_lost_bans_before_its_drop(up, tmp_path):
    k = up()
    client, ledger = k.client(), k.dir / "store/bans/c"
    create(client, shards=1)
    k.cli("ban", "c", "1", "--reason", "counterfeit")
    client.flush("c")
    assert eventually(lambda: list(ledger.glob("tallies/*-1"))), "set-up: the ban was not counted"
    client.rename_collection("c", "d")
    k.cli("bans", "sync", tmp_path / "place", "d")
    for file in list(ledger.glob("*.[ab]")):
        file.unlink()
    client.drop_collection("d")
    attempt(create, client, "d")
    assert not attempt(client.upsert, "d", [row(1)]), "the name's next holder lacks its ban"
    k.cli("bans", "sync", tmp_path / "place", "d")
    create(client, "d")
    client.upsert("d", [row(2)])
    assert not attempt(client.upsert, "d", [row(1)]), "the sync did not bring the ban back"


@bug(497)
def test_loss_of_a_few_bans_among_many_is_noticed(up, tmp_path):
    k = up(**{"read-replica": "local"})  # A remote read replica would still have the ban.
    client, ledger = k.client(), k.dir / "store/bans/c"
    create(client, shards=1)
    for first in range(0, 70_000, 10_000):
        k.cli("ban", "c", *map(str, range(first, first + 10_000)), "--reason", "counterfeit")
    client.flush("c")
    earlier = set(ledger.glob("*.[ab]"))
    k.cli("ban", "c", "70000", "--reason", "counterfeit")
    client.flush("c")
    for file in set(ledger.glob("*.[ab]")) - earlier:
        file.unlink(missing_ok=True)
    assert "lost a file" in k.cli("backup", "c", tmp_path / "backups", check=False).stdout, "a backup lacks the newest ban, and does not say so"


@bug(497)
def test_new_bans_do_not_hide_the_loss_of_older_ones(up, tmp_path):
    k = up(**{"read-replica": "local"})  # A remote read replica would still have the ban.
    client, ledger = k.client(), k.dir / "store/bans/c"
    create(client, shards=1)
    k.cli("ban", "c", "1", "--reason", "counterfeit")
    client.flush("c")
    k.cli("bans", "sync", tmp_path / "place", "c")
    for file in list(ledger.glob("*.[ab]")):
        file.unlink()
    k.cli("ban", "c", "2", "3", "--reason", "counterfeit")
    client.flush("c")
    assert "lost a file" in k.cli("backup", "c", tmp_path / "backups", check=False).stdout, "a backup lacks a ban, and does not say so"
    k.cli("bans", "sync", tmp_path / "place", "c")
    client.flush("c")
    assert "lost a file" not in k.cli("backup", "c", tmp_path / "backups").stdout, "a loss is reported after a sync has mended it"

"""The shortest forms of the histories in which test/takedowns found a takedown undone."""
import datetime
import json

import pytest

from conftest import attempt, bug, create, ids, row


@bug(1100)
@pytest.mark.parametrize("data", ["export", "dated", "undated", "into_a_restored_copy", "restored_again"])
def test_switch_to_a_collection_that_is_newer_than_its_imported_data(up, data):
    create(client := (k := up(gateways=1)).client(), "v1")
    client.insert("v1", [row(1), row(2)])
    client.create_alias("v1", "c")
    k.cli("export", "c", file := k.dir / "c.parquet")
    flags = ["--as-of", datetime.datetime.now(datetime.UTC).isoformat()] if data == "dated" else []
    if data.endswith("dated"):
        (file := k.dir / "c.jsonl").write_text(json.dumps([row(1), row(2)]))
    assert ids(client) == [1, 2]
    client.delete("c", ids=[1])
    if data == "into_a_restored_copy":
        k.cli("backup", "v1", k.dir / "b")
        k.cli("restore", "v1", k.dir / "b", "--as", "v2")
    else:
        create(client, "v2")
    k.cli("import", "v2", file, *flags, check=False)
    target = "v3" if data == "restored_again" else "v2"
    if target == "v3":
        k.cli("backup", "v2", k.dir / "b")
        k.cli("restore", "v2", k.dir / "b", "--as", "v3")
    attempt(client.alter_alias, target, "c")
    assert ids(client) == [2], "the switch undid the takedown"
    client.delete(target, ids=[1])
    client.alter_alias(target, "c")
    assert ids(client) == [2]


@bug(1101)
@pytest.mark.parametrize("made_again", [True, False], ids=["made_again", "control"])
def test_rename_to_a_name_whose_dropped_holder_took_a_row_down(up, made_again):
    client = up(gateways=1).client()
    for name in "c", "v1":
        create(client, name)
        client.insert(name, [row(1), row(2)])
    client.delete("c", ids=[1])
    client.drop_collection("c")
    if made_again:
        create(client)
        client.rename_collection("c", "v2")
    assert not attempt(client.rename_collection, "v1", "c"), "the rename undid the takedown"
    client.delete("v1", ids=[1])
    client.rename_collection("v1", "c")
    assert ids(client) == [2]


@bug(1102)
@pytest.mark.parametrize("route", ["alias", "rename"])
def test_import_into_a_former_holder_that_then_takes_its_name_back(up, route):
    client = (k := up(gateways=1)).client()
    holder = "v0" if route == "alias" else "c"
    for name in holder, "v1", "v2":
        create(client, name)
    if route == "alias":
        client.create_alias("v0", "c")
    client.insert("c", [row(1), row(2)])
    k.cli("export", "c", file := k.dir / "c.parquet")
    client.delete("c", ids=[1])
    if route == "alias":
        client.alter_alias("v1", "c")
        client.alter_alias("v2", "c")
    else:
        client.drop_collection("c")
        client.rename_collection("v1", "c")
        client.rename_collection("c", "v1")
    k.cli("import", "v1", file, check=False)
    client.alter_alias("v1", "c") if route == "alias" else client.rename_collection("v1", "c")
    assert ids(client) == [2], "the name's return undid the takedown"


@bug(1103)
def test_switch_to_a_later_copy_of_the_same_original(up):
    create(client := (k := up(gateways=1)).client(), "original")
    client.insert("original", [row(1), row(2)])
    k.cli("backup", "original", k.dir / "b")
    k.cli("restore", "original", k.dir / "b", "--as", "v1")
    client.create_alias("v1", "c")
    client.delete("c", ids=[1])
    client.flush("c")
    k.cli("backup", "original", k.dir / "b")
    k.cli("restore", "original", k.dir / "b", "--as", "v2")
    client.alter_alias("v2", "c")
    assert ids(client) == [2], "the switch undid the takedown"

"""What an independent test found in the operator's tools: canaries, releases and upgrades. Each case asserts what is right."""
import json
import shutil

import pytest
from pymilvus import DataType

from conftest import attempt, bug, eventually, row
from scenarios import bare_schema, live, rest_call, restart
from test_market_finds import begin_change_of_model, copy, fields
from test_reruns_and_restores_finds import filled
from test_second_restores_finds import seal_a_ban


@bug(993)
@pytest.mark.parametrize("canary", [True, False], ids=["after_a_canary", "control"])
def test_last_switch_keeps_the_edits_that_were_copied(up, canary):
    """Row 1 loses a field and is copied whole. The copy of row 2 leaves out the field that changed."""
    client = up().client()
    begin_change_of_model(client)
    client.create_alias("v1", "canary")
    listings = [row(1, version=1, phone="07700 900123"), row(2, version=1, state="listed")]
    client.upsert("c", [dict(each) for each in listings]), copy(client, listings)
    if canary:
        client.alter_alias("v2", "canary")
    client.upsert("c", [row(1, version=2), row(2, version=2, state="sold")])
    copy(client, [row(1, version=2), row(2, version=2)])
    before = [fields(client, key) for key in (1, 2)]
    attempt(client.alter_alias, "v2", "c", timeout=20)
    assert [fields(client, key) for key in (1, 2)] == before, "the switch undid edits that had been copied"
    if canary:
        client.upsert("v2", [{**each, "vector": client.get("v2", [each["id"]], output_fields=["vector"])[0]["vector"]} for each in (row(1, version=2), row(2, version=2, state="sold"))])
        client.alter_alias("v2", "c", timeout=20)
        assert [fields(client, key) for key in (1, 2)] == before, "the switch changed rows that had been copied again whole"


@bug(994)
@pytest.mark.parametrize("lost", [2, 1], ids=["one_node_left", "control"])
def test_release_works_after_force_recover(up, tmp_path, lost):
    k, place = up(), tmp_path / "backups"
    client = k.client()
    filled(client, "c")
    k.cli("backup", "c", place)
    client.delete("c", ids=[1])
    k.cli("restore", "c", place, "--as", "copy")
    for node in k.streams[:lost]:
        k.kill(node)
    if lost > 1:
        assert eventually(lambda: k.cli("force-recover", "--accept-data-loss") and live(k) and live(k, "copy"), 90), "set-up: the shards were not recovered"
    assert eventually(lambda: live(k) and live(k, "copy")), "set-up: the collections do not answer"
    done = k.cli("restore", "c", place, "--as", "copy", "--release=1", "--accept-missing-takedowns", check=False)
    assert done.returncode == 0, f"the collection works, and the release failed: {done.stdout.splitlines()[-1]}"


@bug(995)
@pytest.mark.parametrize("lost", [True, False], ids=["lost", "control"])
def test_the_last_resort_for_a_lost_file_of_bans_works(up, lost):
    """These are the steps that the error gives."""
    k = up()
    client = k.client()
    filled(client, "c")
    seal_a_ban(k, lost)
    restart(k, *k.streams)
    shutil.rmtree(k.dir / "store/bans/c/tallies")
    assert eventually(lambda: k.cli("ban", "c", "1", "--reason", "counterfeit")), "set-up: the ban was not repeated"
    client.flush("c", timeout=60)
    replies = [rest_call(k, "bans/list", collectionName="c"), rest_call(k, "entities/upsert", collectionName="c", data=[row(9)])]
    assert not any(reply["code"] for reply in replies), f"the steps have not mended the collection: {replies}"


def records_that_0f898bb2_accepts(k):
    """That program refuses only a later format or cluster version. It reads any other record without the fields that it does not know."""
    texts = [file.read_text("latin-1") for file in (k.dir / "store/catalog/records").glob("[0-9]" * 20)]
    records = [json.JSONDecoder().raw_decode(text, text.index('{"Format"'))[0] for text in texts]  # Each lies within a binary frame.
    assert records, "set-up: the catalog was not found"
    return [record for record in records if record["Format"] <= 2 and record["ClusterVersion"] <= 34]


@bug(996)
@pytest.mark.parametrize("collections", [12, 2], ids=["large", "control"])
def test_no_catalog_looks_empty_to_0f898bb2(up, collections):
    """Its nodes would delete every collection's files."""
    k = up()
    client = k.client()
    schema = bare_schema(client, 4)
    for number in range(40):
        schema.add_field(f"listing_attribute_{number}", DataType.VARCHAR, max_length=100, nullable=True, description="what the seller says of it")
    for number in range(collections):
        client.create_collection(f"c{number}", schema=schema, num_shards=1)
    assert not any("Zstd" in record for record in records_that_0f898bb2_accepts(k)), "0f898bb2 would read a compressed catalog as having no collections"


@bug(997)
def test_restore_writes_no_field_that_0f898bb2_lacks(up, tmp_path):
    k, place = up(), tmp_path / "backups"
    filled(k.client(), "c")
    k.cli("backup", "c", place)
    k.cli("restore", "c", place, "--as", "copy")
    origins = [each.get("Origin") or {} for record in records_that_0f898bb2_accepts(k) for each in record.get("Collections") or []]
    assert not any("Nonce" in origin for origin in origins), "after this restore, 0f898bb2 would refuse to change the catalog"

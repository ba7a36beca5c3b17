"""Rows have hidden stamps once their collection has a successor. See journal/api/row-stamps.md."""
import pyarrow.parquet as pq

from conftest import row
from test_market_finds import begin_change_of_model, fields


def backed_up_stamps(k, name, place):
    """Each key's stamp, and the catalog version of its last listing."""
    k.cli("backup", name, k.dir / place)
    rows = [each for file in (k.dir / place).rglob("*.parquet") for each in pq.read_table(file).to_pylist()]
    return {each["id"]: (each["$stamp"], each["$listed"]) for each in rows}


def test_stamps_follow_writes_and_stay_hidden(up):
    k = up(gateways=1)
    client = k.client()
    begin_change_of_model(client)
    client.insert("c", [row(key, version=1) for key in (1, 2, 3)])
    before = backed_up_stamps(k, "v1", "first")
    client.add_collection_field("v1", field_name="stock", data_type=5, nullable=True)
    client.upsert("c", [{"id": 1, "stock": 4}], partial_update=True)
    client.upsert("c", [row(2, version=1, stock=5)])
    after = backed_up_stamps(k, "v1", "second")
    assert after[1][0] != before[1][0] and after[1][1] == before[1][1] > 0, "an edit must renew the stamp, and keep the listing"
    assert after[2][0] != before[2][0] and after[2][1] > before[2][1], "an upsert must renew both"
    assert after[3] == before[3], "a row changed with no write"

    k.cli("restore", "v1", k.dir / "second", "--as", "restored")
    restored = backed_up_stamps(k, "restored", "third")
    assert restored == {key: (stamp, 0) for key, (stamp, _) in after.items()}, "a restore must keep the stamps, and reset the listings"

    k.cli("export", "v1", k.dir / "v1.parquet")
    exported = pq.read_table(k.dir / "v1.parquet")
    assert sorted(exported.column_names) == ["$meta", "ends", "id", "stock", "vector", "version"], "an export has a hidden column"
    assert "$stamp" not in str(pq.read_metadata(k.dir / "v1.parquet").metadata), "an export's definition has the stamp"
    k.cli("import", "imported", k.dir / "v1.parquet")
    for name in "v1", "restored", "imported":
        assert fields(client, 1, name) == {"id": 1, "version": 1, "ends": None, "stock": 4}, f"{name} has another row"
        assert "$" not in str(client.describe_collection(name)["fields"]), f"the description of {name} has a hidden field"

"""Both kinds of import give the rows that pyarrow and pandas read, over generated layouts of files."""
import itertools
import random

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from conftest import bug, create, ids, row
from test_bulk_import import run_job

# Arrow reads a folder in the order of its paths' bytes, so these are in order for it too.
PART_NAMES = ["part-{:05}-c000", "data_{}", "{:06}_0", "2027-01-10T{:02}", "day{}/part-0"]
# A bulk import begins a new split at the first row group after about 64,000 rows.
SPLIT_ROWS = 70_000


def stored(client, name, fields):
    pages = client.query_iterator(name, 16_000, output_fields=fields, consistency_level="Strong", timeout=120)
    found = [r for page in itertools.takewhile(len, iter(pages.next, None)) for r in page]
    return {r["id"]: tuple(int(r[f][0]) if f == "vector" else r[f] for f in fields) for r in found}


def vectors_of(serials):
    return np.array([[serial, 1, 0, 0] for serial in serials], "f4")


def write_parts(folder, chance, name, index, hive, with_vectors):
    """Every row has its own serial, and some keys are in several parts."""
    serial = 0
    for part in range(chance.randint(3, 6)):
        count, first, step = chance.randint(1, 40), chance.randrange(100, 130), chance.choice([1, 2, -1])
        keys, serials = pd.RangeIndex(first, first + count * step, step, name="id"), range(serial, serial + count)
        frame = pd.DataFrame({"serial": serials, **({"vector": list(vectors_of(serials))} if with_vectors else {})}, index=keys)
        file = folder / (f"shop=s{part // 2}" if hive else "") / (name.format(part) + ".parquet")
        file.parent.mkdir(parents=True, exist_ok=True)
        (frame.reset_index() if index == "column" else frame).to_parquet(file, index=index == "saved" or None, row_group_size=chance.randint(1, 20))
        serial += count
    (folder / "_SUCCESS").touch()


def read_by_pandas(folder):
    """Arrow chooses the order of the files. Each is read alone, since pandas drops the range indexes of a folder."""
    frames = [pd.read_parquet(file, partitioning=None) for file in pq.ParquetDataset(folder).files]
    frame = pd.concat(part.reset_index() if part.index.name else part for part in frames)
    whole = pq.read_table(folder)
    assert list(frame["serial"]) == whole["serial"].to_pylist(), "set-up: pandas and pyarrow disagree"
    return frame.assign(shop=whole["shop"].to_pylist()) if "shop" in whole.column_names else frame


@bug(2040)
@pytest.mark.parametrize("way", ["command", "arrays", "bulk"])
def test_an_import_of_a_folder_gives_the_rows_that_pandas_reads(up, way):
    k = up(stream=1, gateways=1, query=1)
    client = k.client()
    for seed, part_name in enumerate(PART_NAMES):
        name, folder = f"c{seed}", k.dir / "store/imports" / str(seed)
        index, hive = ["range", "saved", "column"][seed % 3], way != "bulk" and seed % 2 == 1
        write_parts(folder, random.Random(f"{way} {seed}"), part_name, index, hive, with_vectors=way != "arrays")
        frame = read_by_pandas(folder)
        create(client, name)
        if way == "bulk":
            assert (job := run_job(k, name, f"{seed}/"))["state"] == "Completed", f"the job is {job}"
        else:
            np.save(array := k.dir / "vector.npy", vectors_of(frame["serial"]))
            done = k.cli("import", name, folder, *[array] * (way == "arrays"), check=False)
            assert done.returncode == 0, f"the import said {done.stdout}"
        want = {r.id: (r.serial, r.serial, *([r.shop] if hive else [])) for r in frame.itertuples()}
        assert stored(client, name, ["serial", "vector", *["shop"] * hive]) == want, f"the parts {part_name}, with a {index} index, gave other rows"


@bug(2041)
def test_a_range_index_goes_on_from_split_to_split(up):
    k = up(stream=1, gateways=1, query=1)
    create(client := k.client())
    keys = pd.RangeIndex(5, 5 + 3 * (SPLIT_ROWS + 100), 3, name="id")
    frame = pd.DataFrame({"sku": keys, "vector": list(np.random.default_rng(1).random((len(keys), 4), "f4"))}, index=keys)
    (k.dir / "store/imports").mkdir()
    frame.to_parquet(k.dir / "store/imports/rows.parquet", row_group_size=SPLIT_ROWS // 2)
    job = run_job(k, "c", "rows.parquet")
    assert (job["state"], job["importedRows"]) == ("Completed", len(keys)), f"the job is {job}"
    assert stored(client, "c", ["sku"]) == {key: (key,) for key in keys}, "some keys have other keys' rows"


@bug(2042)
def test_a_parquet_file_takes_its_key_from_a_folder_and_its_vector_from_an_array(up):
    k = up(stream=1, gateways=1, query=1)
    create(client := k.client())
    for key in 0, 2, 10:
        (folder := k.dir / f"parts/id={key}").mkdir(parents=True)
        pq.write_table(pa.table({"serial": [key]}), folder / "part-0.parquet")
    np.save(k.dir / "vector.npy", vectors_of([0, 2, 10]))
    done = k.cli("import", "c", k.dir / "parts", k.dir / "vector.npy", check=False)
    assert stored(client, "c", ["serial", "vector"]) == {key: (key, key) for key in (0, 2, 10)}, f"the import said {done.stdout}"


@bug(2043)
def test_a_file_made_from_an_export_is_not_that_export(up):
    k = up(stream=1, gateways=1, query=1)
    create(client := k.client())
    client.insert("c", [row(key) for key in range(3)])
    k.cli("export", "c", older := k.dir / "older.parquet")
    client.delete("c", [1])
    k.cli("export", "c", newer := k.dir / "newer.parquet")
    export = pq.read_table(newer)
    pq.write_table(pa.concat_tables([export, pq.read_table(older)]), merged := k.dir / "merged.parquet")
    done = k.cli("import", "c", merged, check=False)
    assert (ids(client), done.returncode) == ([0, 2], 3), f"the deleted row was not left out: {done.stdout}"

    pq.write_table(export.set_column(export.column_names.index("vector"), "vector", pa.array([[0.5] * 3] * 2)), changed := k.dir / "changed.parquet")
    done = k.cli("import", "new", changed, "--create", "--metric=IP", check=False)
    assert done.returncode == 0 and "3 dimensions, IP" in done.stdout, f"--create was passed over: {done.stdout}"
    done = k.cli("import", "copy", newer, "--create", "--metric=IP", check=False)
    assert done.returncode == 1 and not client.has_collection("copy"), f"an export overruled --metric: {done.stdout}"
    k.cli("import", "copy", newer, "--create", "--metric=L2")
    assert ids(client, "copy") == [0, 2], "the export did not create its collection"

"""Runs the examples of the tutorial and the guides on a real cluster, and checks the output that their comments show.

A page's fenced `python` and `sh` blocks run in order, in an empty folder, and its Python blocks share their names.
Output is the comment after a `print`, or a line of a shell block that begins with `#`. In it, … stands for any text in a line.
Indented blocks are not run. Examples in Go are run by test/operations.
"""
import contextlib
import io
import os
import re
import subprocess
from pathlib import Path

import numpy as np
import pytest
from pymilvus import DataType, Function, FunctionType

DOCS = Path(__file__).parents[2] / "docs"
# The real model's vectors for the tutorial's texts. If a text changes, delete this file and run `make tutorial`.
RECORDED = Path(__file__).parent / "testdata/tutorial-vectors.npz"
OUTPUT = {"python": r"(?m)^ *print\(.*\)  # (.*)", "sh": r"(?m)^# (.*)"}
# These begin from data that the reader already has, so each has a test of its own.
NEED_DATA = {"aliases.md", "leaving-milvus.md"}


def examples(page):
    blocks = re.findall(r"(?ms)^```(python|sh)\n(.*?)^```", (DOCS / page).read_text())
    assert blocks, f"{page} has no example"
    return blocks


class Reader:
    """Follows a page, with the test's cluster in place of the default addresses."""

    def __init__(self, cluster):
        self.cluster, self.names = cluster, {}
        self.addresses = {"127.0.0.1:19530": cluster.gateways[0], "tidewater-data/store": str(cluster.dir / "store")}

    def follow(self, blocks):
        for language, code in blocks:
            shown = re.findall(OUTPUT[language], code)
            for written, actual in self.addresses.items():
                code = code.replace(written, actual)
            printed = self.python(code) if language == "python" else self.shell(code)
            pattern = "".join(re.escape(line).replace("…", ".*") + "\n" for line in shown)
            assert re.fullmatch(pattern, printed), f"the example\n{code}\nprints\n{printed}"

    def python(self, code):
        with contextlib.redirect_stdout(io.StringIO()) as printed:
            exec(code, self.names)  # noqa: S102
        return printed.getvalue()

    def shell(self, code):
        script = f'tidewater() {{ "$TIDEWATER" "$@" --node "{self.cluster.dir}"; }}\n{code}'
        done = subprocess.run(["sh", "-ec", script], capture_output=True, text=True, timeout=180, check=False)
        assert done.returncode == 0, f"the example\n{code}\nfails with\n{done.stdout}{done.stderr}"
        return done.stdout


@pytest.fixture
def reader(up, tmp_path_factory, monkeypatch):
    cluster = up(gateways=1)
    monkeypatch.chdir(tmp_path_factory.mktemp("reader"))
    return Reader(cluster)


def test_tutorial(reader):
    """`make tutorial` downloads and runs the model. Otherwise its recorded vectors stand in, so that CI needs no download."""
    model, *rest = examples("tutorial.md")
    if not os.environ.get("TUTORIAL_MODEL"):
        reader.names["embed"] = lambda text: np.load(RECORDED)[text].tolist()
        reader.follow(rest)
        return
    reader.follow([model])
    embed, vectors = reader.names["embed"], {}
    reader.names["embed"] = lambda text: vectors.setdefault(text, embed(text))
    reader.follow(rest)
    if not RECORDED.exists():
        np.savez_compressed(RECORDED, **{text: np.float16(vector) for text, vector in vectors.items()})


@pytest.mark.parametrize("page", sorted({path.name for path in DOCS.glob("guide/*.md")} - NEED_DATA))
def test_guide(reader, page):
    reader.follow(examples("guide/" + page))


def listing_schema(client, dimension=2, auto_id=False, partition_key=False):
    schema = client.create_schema(enable_dynamic_field=True)
    schema.add_field("id", DataType.INT64, is_primary=True, auto_id=auto_id)
    schema.add_field("vector", DataType.FLOAT_VECTOR, dim=dimension)
    schema.add_field("version", DataType.INT64)
    schema.add_field("seller", DataType.INT64, is_partition_key=partition_key)
    schema.add_field("title", DataType.VARCHAR, max_length=50, enable_analyzer=True)
    schema.add_field("words", DataType.SPARSE_FLOAT_VECTOR)
    schema.add_function(Function("bm25", FunctionType.BM25, "title", "words"))
    return schema


def listing(key, version=1):
    return {"id": key, "vector": [key, 1], "version": version, "seller": key % 7, "title": f"lamp {key}", "price": key}


def stock(client, name, **kind):
    """Creates a collection of over two pages of rows. Unless it has a partition key, half are in the partition uk."""
    indexes = client.prepare_index_params()
    indexes.add_index("vector", index_type="HNSW", metric_type="IP", params={"M": 16})
    indexes.add_index("words", index_type="SPARSE_INVERTED_INDEX", metric_type="BM25")
    indexes.add_index("seller", index_type="INVERTED")
    client.create_collection(name, schema=listing_schema(client, **kind), index_params=indexes, consistency_level="Strong")
    rows = [{k: v for k, v in listing(key).items() if k != "id" or not kind.get("auto_id")} for key in range(2200)]
    partition = "" if kind.get("partition_key") else "uk"
    if partition:
        client.create_partition(name, partition)
    client.insert(name, rows[:1100], partition_name=partition)
    client.insert(name, rows[1100:])


def contents(client, name, **where):
    return {row["id"]: dict(row) for row in client.query(name, "", ["*"], limit=5000, consistency_level="Strong", **where)}


def test_guide_to_aliases(reader):
    client = reader.cluster.client()
    stock(client, "listings_v1")
    client.create_alias("listings_v1", "listings")
    before = contents(client, "listings")
    reader.names.update(client=client, new_schema=listing_schema(client, dimension=3), properties={}, embed=lambda row: [row["id"], 2, 3])
    reader.follow(examples("guide/aliases.md"))
    assert contents(client, "listings") == {key: {**row, "vector": [key, 2, 3]} for key, row in before.items()}


def test_guide_to_leaving_milvus(reader, second_cluster):
    """A second Tidewater cluster stands in for Milvus."""
    source, target = second_cluster.up(gateways=1).client(), reader.cluster.client()
    reader.addresses["milvus.example:19530"] = second_cluster.gateways[0]
    stock(source, "listings")
    reader.follow(examples("guide/leaving-milvus.md"))
    create_like, copy_rows = reader.names["create_like"], reader.names["copy_rows"]
    assert contents(target, "listings", partition_names=["uk"]).keys() == set(range(1100))
    assert target.describe_index("listings", "vector")["metric_type"] == "IP"
    assert [hit["id"] for hit in target.search("listings", ["2100"], anns_field="words")[0]] == [2100]

    for name in "auto_id", "partition_key":
        stock(source, name, **{name: True})
        create_like(name)
        assert copy_rows(name) == 2200
    for name in "listings", "auto_id", "partition_key":
        assert contents(target, name) == contents(source, name)

    # Without stopping writes: these reach the target before the copy of their older rows does.
    stock(source, "live")
    create_like("live")
    newer = {"field": "version", "op": "gt"}
    target.delete("live", ids=[1])
    target.delete("live", ids=[2], client_request_id="write_condition:version:gt:2")
    target.upsert("live", [listing(3, version=2)], partition_name="uk", write_condition=newer)
    copy_rows("live", write_condition=newer)
    assert contents(target, "live") == {key: listing(key, version=2 if key == 3 else 1) for key in range(2200) if key not in (1, 2)}

"""Releases of the stock SDKs that are older than those in test/sdk."""
import fcntl
import os
import subprocess
import sys
from pathlib import Path

import pytest

from conftest import bug
from test_sdk_filters import keys_of, with_string_keys

READER = r"""
import sys
from pymilvus import Collection, MilvusClient, connections
client = MilvusClient(sys.argv[1])
client.create_collection("n", dimension=2, metric_type="L2", consistency_level="Strong")
client.insert("n", [{"id": key, "vector": [0.0, key], "title": "chair"} for key in range(5)])
client.upsert("n", [{"id": 1, "vector": [0.0, 1.0], "title": "lamp"}])
client.delete("n", ids=[0])
assert [row["title"] for row in client.get("n", [0, 1])] == ["lamp"]
assert [row["id"] for row in client.query("n", "id > 2")] == [3, 4]
assert client.query("n", "id > 0", ["count(*)"])[0]["count(*)"] == 4
assert [hit["id"] for hit in client.search("n", [[0.0, 0.0]], limit=2)[0]] == [1, 2]

def iterate(name, condition):
    pages, found = Collection(name).query_iterator(batch_size=1, expr=condition), []
    while len(found) < 9 and (page := pages.next()):
        found += [row["id"] for row in page]
    return found

connections.connect(uri=sys.argv[1])
assert iterate("n", "id > 1") == [2, 3, 4]
try:
    assert iterate("c", "id != ''") == [r"shop\new", r"shop\toys"]
except Exception as error:
    assert "does not escape" in str(error), "the iterator went wrong after a key with a backslash"
"""


def python_with(version):
    """A Python that has that version of pymilvus. Tests that run side by side install it once."""
    venv = Path(os.environ["REGRESSION_CACHE"], f"venv-pymilvus-{version}")
    with open(f"{venv}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (venv / "installed").exists():
            subprocess.run([sys.executable, "-m", "venv", "--clear", venv], check=True)
            subprocess.run([venv / "bin/pip", "install", "--quiet", "--no-compile", f"pymilvus=={version}", "setuptools<80", "marshmallow<4"], check=True)
            (venv / "installed").touch()
    return venv / "bin/python"


@bug(276)
@pytest.mark.parametrize("version", ["2.4.0", "2.4.15", "2.5.18", "2.6.2"])
def test_an_older_pymilvus_can_read(up, version):
    python = python_with(version)
    with_string_keys(k := up(), [r"shop\new", r"shop\toys"])
    done = subprocess.run([python, "-c", READER, k.urls[0]], capture_output=True, text=True, timeout=120, check=False)
    assert done.returncode == 0, f"pymilvus {version} failed: {done.stderr[-1500:]}"


TAKEDOWN = r"""package main
import ("context"; "fmt"; "os"; "github.com/milvus-io/milvus-sdk-go/v2/client"; "github.com/milvus-io/milvus-sdk-go/v2/entity")
func main() {
    c, err := client.NewClient(context.Background(), client.Config{Address: os.Args[1]})
    if err != nil { panic(err) }
    fmt.Println(c.DeleteByPks(context.Background(), "c", "", entity.NewColumnVarChar("id", os.Args[2:])))
}"""


@bug(272)
def test_takedown_of_a_key_with_a_backslash_by_the_earlier_go_sdk(up, tmp_path):
    (module := tmp_path / "module").mkdir()
    (module / "main.go").write_text(TAKEDOWN)
    (module / "go.mod").write_text("module takedown\n\ngo 1.22\n\nrequire github.com/milvus-io/milvus-sdk-go/v2 v2.4.2\n")
    built = subprocess.run(["go", "build", "-mod=mod", "."], cwd=module, capture_output=True, text=True, check=False)
    assert built.returncode == 0, "set-up: " + built.stderr
    client = with_string_keys(k := up(), keys := [r"shop\1", r"shop\\1"])
    said = subprocess.run([module / "takedown", k.gateways[0], keys[1]], capture_output=True, text=True, check=True).stdout.strip()
    assert keys_of(client) == (keys[:1] if said == "<nil>" else keys), f"the takedown of {keys[1]} said {said}, and left {keys_of(client)}"


DELETING_READER = r"""
import sys
from pymilvus import Collection, connections

connections.connect(uri=sys.argv[1])
pages = Collection("c").query_iterator(batch_size=2, expr="id != ''", consistency_level="Strong")
assert [row["id"] for row in pages.next()] == ["shop1", r"shop\new"]
Collection("c").delete(r'(id == "shop\\new")')
try:
    print([row["id"] for row in pages.next()])
except Exception as error:
    print(error)
"""


@bug(873)
def test_an_unmarked_page_after_its_cursor_was_deleted(up):
    python = python_with("2.4.0")
    with_string_keys(k := up(), ["shop1", r"shop\new", "toys"])
    page = subprocess.run([python, "-c", DELETING_READER, k.urls[0]], capture_output=True, text=True, timeout=120, check=True).stdout
    assert "does not escape" in page or page.strip() == "['toys']", f"the second page repeats a row of the first: {page}"

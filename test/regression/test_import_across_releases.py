"""An import of a folder is begun by 9f9d0494, which read part 0 last, and is repeated by this program."""
import json
import os

import pytest

import conftest
from conftest import BINARY, bug, eventually
from test_operators_names_finds import run_with

RELEASE = os.path.abspath(os.path.join(os.path.dirname(__file__), "../../.tools/tidewater-9f9d0494"))


@bug(2040)
def test_a_folder_with_auto_ids_is_not_imported_twice_across_the_upgrade(up, monkeypatch, tmp_path):
    if not os.path.exists(RELEASE):
        pytest.skip("`make regression` builds the last release's program, if the checkout has its commit")
    (folder := tmp_path / "feed").mkdir()
    for part in range(3):
        (folder / f"part-{part}.jsonl").write_text(json.dumps({"serial": part, "vector": [part, 1, 0, 0]}))
    with monkeypatch.context() as patch:
        patch.setattr(conftest, "BINARY", RELEASE)
        k = up(stream=1, gateways=1, query=1)
        (client := k.client()).create_collection("c", dimension=4, auto_id=True, consistency_level="Strong")
        k.cli("import", "c", folder)
    client.delete("c", filter="serial == 1")

    def repeat(when):
        done = k.cli("import", "c", folder, check=False)
        assert done.returncode in (0, 3), f"set-up: the import said {done.stdout}"
        serials = sorted(r["serial"] for r in k.client().query("c", "id >= 0", ["serial"], consistency_level="Strong"))
        assert serials == [0, 2], f"{when}, the collection has the rows {serials}"

    repeat("with the old nodes")
    run_with(k, BINARY, *k.nodes)
    assert eventually(lambda: k.cli("cluster-version", "--raise"), 60), "set-up: the version was not raised"
    repeat("once the version is raised")

"""Imports and restores between two clusters."""
import signal

import numpy as np
import pytest

from conftest import BINARY, Cluster, bug, eventually
from scenarios import all_ready, restart


@pytest.fixture
def second(tmp_path):
    (tmp_path / "second").mkdir()
    cluster = Cluster(tmp_path / "second")
    yield cluster
    cluster.close()


@bug(215)
@pytest.mark.parametrize("id_type", ["int", "string"])
def test_import_from_another_cluster_spares_rows_inserted_meanwhile(up, second, tmp_path, id_type):
    """The import is paused as soon as it has created the collection. Both clusters have given out auto IDs before."""
    a, dice, file = up(), np.random.default_rng(1), tmp_path / "auto.parquet"
    rows = lambda n, source: [{"vector": v, "source": source} for v in dice.random((n, 512), "f4")]
    client = a.client()
    client.create_collection("auto", dimension=512, auto_id=True, id_type=id_type, max_length=32)
    exported = {key for _ in range(20) for key in client.insert("auto", rows(1000, "exported"))["ids"]}
    for _ in range(3):  # A gateway takes new blocks of IDs whenever it starts.
        restart(a, "gateway-1")
        assert all_ready(a), "set-up"
        assert eventually(lambda: exported.update(client.insert("auto", rows(20, "exported"))["ids"]) is None), "set-up"
    a.cli("export", "auto", file)

    client = second.up().client()
    client.create_collection("other", dimension=512, auto_id=True)
    client.insert("other", rows(1, "other"))
    command = second.spawn([BINARY, "import", "auto", file, "--node", second.dir])
    assert eventually(lambda: client.has_collection("auto"), every=0.01), "set-up"
    command.send_signal(signal.SIGSTOP)
    keys = list(client.insert("auto", rows(20, "new listing"))["ids"])
    command.send_signal(signal.SIGCONT)
    assert command.wait(60) == 0, "set-up: the import failed"
    kept = [r for r in client.get("auto", keys, ["source"], consistency_level="Strong") if r["source"] == "new listing"]
    assert len(kept) == 20, f"the import overwrote {20 - len(kept)} of 20 acknowledged inserts"
    assert min(map(int, keys)) > max(map(int, exported)), "the new IDs are not beyond the file's"

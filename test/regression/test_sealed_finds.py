"""Finds on the sealed side: the mending of damaged files, and moves of regions."""
import json
import time

import pytest

from conftest import bug, create, eventually, row
from scenarios import S3Request, await_release, background, last_warning, live_keys, metric, restart, s3  # noqa: F401


def query_nodes(k):
    return [node for node in k.nodes if node.startswith("query")]


def served_rows(k, node):
    return metric(k, node, "tidewater_query_rows", "live")


def quiet_collection(k):
    """Seals 2,000 rows into one base file that two query nodes serve, waits until no more views come, and returns its path."""
    client = k.client()
    create(client)
    client.insert("c", [row(key) for key in range(2000)])
    client.flush("c", timeout=30)
    assert eventually(lambda: sum(served_rows(k, node) for node in query_nodes(k)) == 4000), "set-up: the rows lack a copy"
    await_release(k)
    time.sleep(3)
    (file,) = (k.dir / "store").glob("collections/*/files/*.base")
    return file


def flip_a_bit(file, at):
    data = bytearray(file.read_bytes())
    data[at] ^= 1
    file.write_bytes(data)


@pytest.mark.parametrize("case", ["owner_dies", "owner_returns_after_10_s", "control_with_a_write", "control_no_damage"])
@bug(438)
def test_S1_damage_that_a_new_owner_finds_is_mended(up, case):
    """P69. One bit of a region's file is flipped, in a collection that is read but not written. One owner stops, and the node that is to take
    its copy finds the damage. The file must be mended from the other owner, or reported, so that a later restart of that one loses no row."""
    k = up(gateways=1, query=2 if case == "owner_returns_after_10_s" else 3)
    file = quiet_collection(k)
    first, second = (node for node in query_nodes(k) if served_rows(k, node))
    if case != "control_no_damage":
        flip_a_bit(file, file.stat().st_size // 3)
    k.kill(first)
    if case == "owner_returns_after_10_s":
        time.sleep(10)
        k.start(first)
    if case != "control_no_damage":
        found = lambda: any("damaged file" in last_warning(k, node) for node in query_nodes(k))
        assert eventually(found, 30), "set-up: no node read the damaged file"
    if case == "control_with_a_write":
        k.client().upsert("c", [row(0)])
    running = [node for node in query_nodes(k) if k.alive(node)]
    two_copies = lambda: live_keys(k) and sum(served_rows(k, node) for node in running) == 4000
    handled = eventually(lambda: two_copies() or "file_damaged" in json.dumps(k.status("meta-1")), 70, every=0.5)
    status = k.cli("status", check=False).returncode
    restart(k, second)
    whole = eventually(lambda: live_keys(k) == list(range(2000)), 25)
    assert handled and whole, (f"70 s after a query node found the damage, mended or reported: {handled} ('tidewater status' exits {status}); "
                               f"rows readable after the other owner's restart: {whole}")


@pytest.mark.parametrize("case", ["damaged_delta", "control_no_damage"])
@bug(440)
def test_S2_a_drain_keeps_two_copies_until_the_successor_serves(up, case):
    """P92 and P69. Both owners of a region are drained, and one bit of its delta is flipped, so their successors can load the base but not
    catch up. Each owner must keep its copy until a successor serves the region. The file must be mended, and sealing must go on."""
    k = up(gateways=1, query=4)
    base, client = quiet_collection(k), k.client()
    before = set(base.parent.glob("*.delta"))
    client.insert("c", [row(key) for key in range(2000, 2100)])
    client.flush("c", timeout=30)
    await_release(k)
    time.sleep(2)
    (delta,) = set(base.parent.glob("*.delta")) - before
    if case == "damaged_delta":
        flip_a_bit(delta, delta.stat().st_size - 100)
    drain = background(k.cli, "drain", *(node for node in query_nodes(k) if served_rows(k, node)), check=False)
    short = 0
    for _ in range(30):
        time.sleep(0.5)
        short += sum(served_rows(k, node) for node in query_nodes(k)) < 2 * 2100
    client.insert("c", [row(5000)])
    began = time.monotonic()
    eventually(lambda: client.flush("c", timeout=5) or True, 90)
    sealing = time.monotonic() - began
    drain.result()
    assert short <= 1 and sealing < 10, f"one node alone had the rows for {short / 2:.0f} s of the drain's first 15, and a flush then took {sealing:.0f} s"


@pytest.mark.parametrize("case", ["store_reports_the_damage", "control_store_returns_the_damaged_bytes"])
@bug(439)
def test_S3_a_file_that_the_store_cannot_read_is_mended(s3, up, case):  # noqa: F811
    """P69. One base file has rotted. A store with checksums of its own answers each read of it with an error, as a disk does with a bad
    sector. A query node and the index node are restarted. The file must be replaced from the other query node, and sealing must go on."""
    rotten = set()

    class Checking(S3Request):
        def do_GET(self):
            return self.refuse(500, "InternalError") if self.target()[0] in rotten else super().do_GET()

    s3.RequestHandlerClass = Checking
    k = up(gateways=1, store=s3.url)
    client = k.client()
    create(client)
    client.insert("c", [row(key) for key in range(2000)])
    client.flush("c", timeout=30)
    await_release(k)
    (base,) = (name for name in s3.objects.copy() if name.endswith(".base"))
    s3.objects[base] = bytes(len(s3.objects[base]))
    if case == "store_reports_the_damage":
        rotten.add(base)
    restart(k, "query-1", "index-1")
    client.insert("c", [row(2000)])
    sealed = eventually(lambda: client.flush("c", timeout=5) or True, 75)
    mended = eventually(lambda: base not in s3.objects, 20)
    restart(k, "query-2")
    time.sleep(3)
    whole = eventually(lambda: live_keys(k) == list(range(2001)), 20)
    assert sealed and mended and whole, f"sealed in 75 s: {sealed}; file replaced: {mended}; rows readable after the other owner's restart: {whole}"

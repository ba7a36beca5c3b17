"""Finds in the core: writes that meet a change of definition, and damage in the store."""
import threading
import time
from contextlib import contextmanager

import pytest
from pymilvus import DataType

from conftest import attempt, bug, create, eventually, row
from scenarios import S3Request, all_ready, await_release, background, count, live_keys, metric, rest, restart, s3, start_all, stop_all  # noqa: F401


def call(k, path, gateway=0, **body):
    return rest(k, gateway, path, collectionName="c", **body)


@contextmanager
def new_partitions(k, wanted):
    """Has the second gateway create partitions one after another, on a store that takes 25 ms over each request."""
    for point in "blob/read", "blob/write":
        k.failpoint(k.nodes, point, "sleep 25ms")
    done = threading.Event()

    def work():
        while wanted and not done.wait(0.05):
            assert call(k, "partitions/create", 1, partitionName=f"p{time.time_ns()}")["code"] == 0
    worker = background(work)
    try:
        yield
    finally:
        done.set()
        assert worker.result(), "set-up: a partition was not created"


def sealed_rows(k):
    client = k.client()
    create(client)
    client.insert("c", [row(key) for key in range(2000)])
    client.flush("c", timeout=30)
    await_release(k)
    return client


def flipped(data, at):
    return data[:at] + bytes([data[at] ^ 1]) + data[at + 1:]


@pytest.mark.parametrize("case", ["partitions_are_created", "control"])
@bug(540)
def test_pymilvus_relists_a_key_during_a_change_of_definition(up, case):
    """P45. One client deletes keys and lists them again, while another creates partitions that it never uses."""
    k = up()
    client = k.client()
    create(client)
    with new_partitions(k, case != "control"):
        for key in range(50):
            assert call(k, "entities/delete", filter=f"id in [{key}]")["code"] == 0
            assert attempt(client.upsert, "c", [row(key)], timeout=20), f"a new call that listed key {key} again failed, with no fault"


@pytest.mark.parametrize("case", ["partitions_are_created", "control"])
@bug(541)
def test_a_delete_by_filter_counts_its_rows_across_a_change_of_definition(up, case):
    """P46. Four clients each delete their own 40 rows by a filter, again and again. The change reaches some shards before the others."""
    k = up()
    create(k.client(), shards=8)
    wrong, end = [], time.monotonic() + 15

    def work(first):
        while not wrong and time.monotonic() < end:
            first += 40
            assert call(k, "entities/insert", data=[row(first + i) for i in range(40)])["code"] == 0
            counted = call(k, "entities/delete", filter=f"id >= {first} and id < {first + 40}")["data"]["deleteCount"]
            wrong.extend([counted] * (counted != 40))
    k.failpoint(["gateway-1"], f"link/to/{k.nodes[k.replicas()[0]]['addr']}", "sleep 30ms")
    with new_partitions(k, case != "control"):
        workers = [background(work, n * 10**6) for n in range(4)]
        assert all(worker.result() for worker in workers), "set-up: a call failed"
    assert not wrong, f"a delete that removed 40 rows counted {wrong}"


@pytest.mark.parametrize("case", ["with_missing_keys", "control_only_the_live_key"])
@bug(542)
def test_an_append_skips_missing_keys_on_other_shards(up, case):
    """P121 and P209. An append names one live row, and missing keys on other shards. It is its connection's first request, as with curl."""
    k = up(gateways=1)
    client = k.client()
    create(client, shards=4)
    client.add_collection_field("c", "tags", DataType.ARRAY, element_type=DataType.INT32, max_capacity=10, nullable=True)
    client.insert("c", [row(0, tags=[1])])
    patches = [{"id": key, "tags": [2]} for key in range(1 if "control" in case else 12)]
    succeeded = call(k, "entities/upsert", data=patches, partialUpdate=True, fieldOps=[{"fieldName": "tags", "op": "ARRAY_APPEND"}])["code"] == 0
    tags = list(client.get("c", [0], ["tags"], consistency_level="Strong")[0]["tags"])
    assert succeeded and tags == [1, 2], f"a new append was stopped as a retry, and the row has the tags {tags}"


@pytest.mark.parametrize("case", ["delta", "control_seal"])
@bug(543)
def test_a_new_file_that_is_damaged_is_made_again(s3, up, case):  # noqa: F811
    """P69. One bit of a file is flipped just after it is stored, before a view names it. Its rows are still in the log."""
    k = up(gateways=1, store=s3.url)
    client, damaged = sealed_rows(k), []

    class Rotting(dict):
        def setdefault(self, name, data):
            if not damaged and name.endswith("." + case.removeprefix("control_")):
                damaged.append(name)
                data = flipped(data, len(data) - 100)
            return super().setdefault(name, data)

    with s3.lock:
        s3.objects = Rotting(s3.objects)
    client.insert("c", [row(key) for key in range(2000, 2100)])
    sealed = attempt(client.flush, "c", timeout=15)
    assert damaged, "set-up: no file was damaged"
    assert sealed, f"nothing was sealed for 15 s, and 'tidewater status' exits {k.cli('status', check=False).returncode}"


@pytest.mark.parametrize("case", ["store_reports_the_damage", "control_store_returns_the_damaged_bytes"])
@bug(544)
def test_a_record_that_the_store_cannot_read_is_read_from_its_spare(s3, up, case):  # noqa: F811
    """P69 and P3. The newest catalog record has rotted, and the store answers each read of it with an error. Its spare is sound."""
    rotten = set()

    class Checking(S3Request):
        def do_GET(self):
            return self.refuse(500, "InternalError") if self.target()[0] in rotten else super().do_GET()

    s3.RequestHandlerClass = Checking
    k = up(gateways=1, store=s3.url)
    sealed_rows(k)
    record = max(name for name in s3.objects.copy() if name.startswith("catalog/records/"))
    assert eventually(lambda: record.replace("records", "spares") in s3.objects), "set-up: the record has no spare"
    s3.objects[record] = bytes(len(s3.objects[record]))
    if case == "store_reports_the_damage":
        rotten.add(record)
    stop_all(k)
    start_all(k)
    assert all_ready(k, 15) and eventually(lambda: live_keys(k) == list(range(2000)), 5), "the cluster does not start, although the record's spare is sound"


@pytest.mark.parametrize("case", ["export", "backup", "control_query_node"])
@bug(545)
def test_damage_that_an_export_or_a_backup_finds_is_mended(up, case):
    """P69. One bit of a base file is flipped, while two query nodes have its rows. Whoever finds that, the file must be replaced or reported."""
    k = up(gateways=1, query=3)
    sealed_rows(k)
    (file,) = (k.dir / "store").glob("collections/*/files/*.base")
    file.write_bytes(flipped(file.read_bytes(), file.stat().st_size // 3))
    copy = lambda: k.cli("backup" if case == "backup" else "export", "c", k.dir / f"copy-{time.time_ns()}", check=False)
    if case == "control_query_node":
        k.kill(next(node for node in k.nodes if metric(k, node, "tidewater_query_rows", "live")))
    else:
        assert "damaged" in (said := copy().stdout), f"set-up: {said}"
    handled = eventually(lambda: copy().returncode == 0 or "file_damaged" in str(k.status("meta-1")), 15, every=1)
    assert handled, f"15 s after the damage was found it is neither mended nor reported: {copy().stdout[-200:]!r}"


@pytest.mark.parametrize("case", ["read_hangs", "control_read_fails"])
@bug(546)
def test_a_file_whose_reads_hang_is_mended(s3, up, case):  # noqa: F811
    """P69. The store never answers a read of one base file, and answers all others. A query node and the index node are restarted."""
    rotten = set()

    class Checking(S3Request):
        def do_GET(self):
            if self.target()[0] not in rotten:
                return super().do_GET()
            time.sleep(300 * (case == "read_hangs"))
            return self.refuse(500, "InternalError")

    s3.RequestHandlerClass = Checking
    k = up(gateways=1, store=s3.url)
    client = sealed_rows(k)
    rotten.update(name for name in s3.objects.copy() if name.endswith(".base"))
    restart(k, "query-1", "index-1")
    client.insert("c", [row(2000)])
    assert eventually(lambda: client.flush("c", timeout=5) or True, 20), "nothing was sealed for 20 s"


@pytest.mark.parametrize("case", ["a_partition_is_created", "control_no_change"])
@bug(547)
def test_a_conditional_delete_by_filter_survives_a_change_of_definition(up, case):
    """P46 and P15. A delete by filter with if_unchanged_since has several pages. One link is slow, so
    its first page has reached only some shards when another client creates a partition."""
    k = up()
    client, other = k.client(), k.client(1)
    keys = [f"key-{i}" for i in range(600)]
    client.create_collection("c", dimension=4, metric_type="L2", num_shards=6, id_type="string", max_length=65535)  # so the first page has 256 keys
    client.insert("c", [row(0, id=key, seller=7) for key in keys])
    snapshot = call(k, "entities/query", filter="seller == 7", limit=1, consistencyLevel="Strong", return_session_ts=True)["session_ts"]
    k.failpoint(["gateway-1"], f"link/to/{k.nodes[k.replicas()[0]]['addr']}", "sleep 200ms")
    pending = background(call, k, "entities/delete", filter="seller == 7", if_unchanged_since=snapshot)
    assert eventually(lambda: count(other) < len(keys), every=0.002), "set-up: the delete did not begin"
    if case != "control_no_change":
        other.create_partition("c", "unused")
    assert pending.result()["code"] == 0, f"set-up: {pending.result()}"
    assert count(other) == 0, f"the delete was acknowledged with {pending.result()['data']}, and {count(other)} of its {len(keys)} rows still show"


@bug(539)
def test_export_outlasts_a_brief_outage_of_the_store(up, tmp_path):
    k = up(gateways=1)
    sealed_rows(k)
    k.failpoint(["gateway-1"], "blob/write", "fail")
    export = background(k.cli, "export", "c", tmp_path / "rows.parquet", check=False)
    time.sleep(2)
    k.failpoint(["gateway-1"], "blob/write", "")
    assert "Exported 2000 rows" in export.result().stdout


@bug(543)
def test_a_delta_that_only_the_store_has_damaged_is_mended(s3, up):  # noqa: F811
    """One bit of a delta is flipped as it is stored. The query nodes get a sound copy from its writer, so none of them meets the damage.
    It is found all the same, and the file is replaced while they still have its rows."""
    k = up(gateways=1, store=s3.url)
    client, damaged = sealed_rows(k), []

    class Rotting(dict):
        def setdefault(self, name, data):
            if not damaged and name.endswith(".delta"):
                damaged.append(name)
                data = flipped(data, len(data) - 100)
            return super().setdefault(name, data)

    with s3.lock:
        s3.objects = Rotting(s3.objects)
    client.insert("c", [row(key) for key in range(2000, 2100)])
    client.flush("c", timeout=30)
    assert damaged, "set-up: no file was damaged"
    mended = lambda: "mending a damaged" in (k.dir / "logs/meta-1.log").read_text()
    assert eventually(mended, 30), "nobody noticed the damage"

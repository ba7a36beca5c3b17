"""The object store: one that is empty, foreign or rolled back, and files in it that are damaged or missing."""
import re, shutil, subprocess, threading, time

import numpy as np
import pytest
from pymilvus import DataType

from conftest import Cluster, attempt, bug, create, eventually, ids, row
from scenarios import S3Request, SECRET, all_ready, comes_back, count, last_warning, live, live_keys, lone, metric, one_sealed_row, put_disk, reconnect, rest, rest_call, restart, rows, rows_within, s3, s3_behind_a_proxy, sealed_and_unsealed, set_flag, start_all, stop_all, store_vanishes


def start_every_node(k):
    """Starts every node, and returns whether all became ready."""
    for node in k.nodes:
        k.start(node)
    return eventually(lambda: all(k.status(node).get("ready") for node in k.nodes), 20)


def catalog_records(k):
    return sorted((k.dir / "store/catalog/records").iterdir())


def two_collections(k):
    """Makes `old`, and then c with 100 sealed rows and 10 more. Returns c's keys."""
    client = k.client()
    create(client, "old")
    schema = client.create_schema()
    schema.add_field("id", DataType.INT64, is_primary=True)
    schema.add_field("vector", DataType.FLOAT_VECTOR, dim=4)
    client.create_collection("c", schema=schema, num_shards=1)
    client.insert("c", [row(key) for key in range(100)])
    client.flush("c")
    client.insert("c", [row(key) for key in range(100, 110)])
    return list(range(110))


@bug(95)
def test_missing_newest_catalog_record_is_read_from_its_spare(up):
    """The newest catalog record is missing when the cluster starts. Its spare is intact, and would be read if the record were empty
    or garbled. The cluster starts from the spare, or refuses to work. Either way another change to the catalog destroys nothing,
    and every row is there once the record has been put back."""
    k = up()
    keys = two_collections(k)
    stop_all(k)
    record = catalog_records(k)[-1]
    assert (k.dir / "store/catalog/spares" / record.name).exists(), "set-up: the record has no spare"
    saved = record.read_bytes()
    record.unlink()
    ready, status, seen = start_every_node(k), k.cli("status", check=False).returncode, live_keys(k)
    attempt(rest_call, k, "collections/drop", collectionName="scratch")
    time.sleep(6)
    stop_all(k)
    record.write_bytes(saved)
    start_every_node(k)
    files = len(list(k.dir.glob("store/collections/*/files/*"))), len(list(k.dir.glob("nodes/stream-*/stream/shard-*")))
    assert eventually(lambda: live_keys(k) == keys, 20), (
        f"without the record, ready was {ready}, status exited with {status} and c had {seen}. With it back c has {live_keys(k)}: "
        f"the store has {files[0]} data files, and {files[1]} of 6 logs are left")


@bug(95)
def test_new_collection_after_a_missing_catalog_record_is_empty(up):
    """The same start, but the next change creates a collection. That is refused, or the collection is empty."""
    k = up()
    two_collections(k)
    stop_all(k)
    catalog_records(k)[-1].unlink()
    start_every_node(k)
    if attempt(lambda: create(k.client(), "new")):
        eventually(lambda: live_keys(k, "new") is not None, 10)
        assert not live_keys(k, "new"), f"a collection that nobody has written to has {len(live_keys(k, 'new'))} rows of another"


@bug(95)
@pytest.mark.parametrize("ledger", ["catalog", "views"])
def test_missing_old_record_does_not_turn_back_time(up, ledger):
    """The first record of the catalog, or of a collection's views, is missing when the cluster starts. All the later ones are intact.
    The cluster serves every row, or at least `tidewater status` reports a problem."""
    k = up()
    create(client := k.client())
    for start in range(0, 400, 100):
        client.insert("c", [row(key) for key in range(start, start + 100)])
        client.flush("c")
    time.sleep(12)  # for the logs to be trimmed
    stop_all(k)
    records = catalog_records(k) if ledger == "catalog" else sorted(k.dir.glob("store/collections/*/views/records/*"))
    assert len(records) > 1, "set-up: there are too few records"
    records[0].unlink()
    start_every_node(k)
    if not eventually(lambda: live_keys(k) == list(range(400)), 25):
        status = k.cli("status", check=False)
        assert status.returncode and live_keys(k) is None, f"a strong query gives {live_keys(k)}, and status exits with {status.returncode}"


@bug(116)
def test_start_on_a_store_that_was_rolled_back(up):
    """The store's folder is put back from a snapshot that is 15 s old, and the cluster is started on its present logs, which have been
    trimmed since. Rows are lost, and nothing can help that. But no query shows the old rows as if they were current, and
    `tidewater status` reports a problem."""
    k = up()
    create(client := k.client())
    client.insert("c", [row(key) for key in range(100)])
    client.flush("c")
    stop_all(k)
    shutil.copytree(k.dir / "store", k.dir / "snapshot")
    assert start_every_node(k), "set-up: the cluster did not start again"
    client = k.client()
    client.delete("c", ids=[7])
    client.insert("c", [row(key) for key in range(100, 200)])
    client.flush("c")
    keys = live_keys(k)
    time.sleep(15)
    stop_all(k)
    shutil.rmtree(k.dir / "store")
    (k.dir / "snapshot").rename(k.dir / "store")
    ready = start_every_node(k)
    if not eventually(lambda: live_keys(k) == keys, 25):
        assert live_keys(k) is None, f"a strong query returns {len(live_keys(k))} of {len(keys)} rows"
        written = attempt(rest_call, k, "entities/insert", collectionName="c", data=[row(999)])
        assert k.cli("status", check=False).returncode, f"no read has worked for 25 s, yet status exits with 0. All ready: {ready}. An insert: {written}"


@bug(96)
def test_drop_behind_a_proxy_that_answers_404(s3, up):
    """One gateway reaches the store through a proxy that has lost its routes, and answers everything with a plain "404 page not found".
    A collection is created and filled through the other gateway, and dropped through this one. The drop fails, or the rows are gone."""
    class Lost(S3Request):
        def do_GET(self):
            self.reply(404, b"404 page not found\n") if lost else super().do_GET()

    lost, proxy = False, s3.another_endpoint()
    proxy.RequestHandlerClass = Lost
    k = up(store=s3.url)
    k.kill("gateway-2")
    argv = k.nodes["gateway-2"]["argv"]
    argv[argv.index("--store") + 1] = proxy.url
    k.start("gateway-2")
    assert eventually(lambda: k.status("gateway-2")["ready"]), "set-up: the gateway did not start"
    lost = True
    create(client := k.client(0))
    client.insert("c", [row(1)])
    reply = rest_call(k, "collections/drop", 1, collectionName="c")
    lost = False
    time.sleep(3)
    assert reply["code"] or not live_keys(k), f"the drop was acknowledged, and a strong query still returns {live_keys(k)}"


def flip_once(s3, wanted):
    """Flips a bit in the next upload that is wanted, on its way to a store that refuses any put whose Content-MD5 is wrong.
    Returns a list, which then gets the upload's name."""
    def on_the_way(name, data):
        if flipped or not wanted(name, data):
            return data
        flipped.append(name)
        middle = len(data) // 2
        return data[:middle] + bytes([data[middle] ^ 1]) + data[middle + 1:]

    flipped, s3.on_the_way = [], on_the_way
    return flipped


@bug(98)
def test_backup_that_is_damaged_on_its_way_to_the_store(s3, up):
    """One bit of a backup's rows flips on the way to S3. The backup fails, or it can be restored."""
    k = up()
    create(client := k.client())
    client.insert("c", [row(key) for key in range(100)])
    flipped = flip_once(s3, lambda name, _: name.endswith(".parquet"))
    backup = k.cli("backup", "c", s3.url, check=False)
    assert flipped, f"set-up: no rows were uploaded: {backup.stdout}"
    if backup.returncode == 0:
        client.drop_collection("c")
        restore = k.cli("restore", "c", s3.url, check=False)
        assert restore.returncode == 0, f"the backup exited with 0, and its restore says: {restore.stdout}"


@bug(98)
def test_record_of_takedowns_that_is_damaged_on_its_way_to_the_store(s3, up):
    """After a backup, 20 rows are taken down. One bit of the record of those deletes flips on the way to S3, and the logs are trimmed.
    The backup can still be restored, without those rows."""
    k = up(store=s3.url)
    create(client := k.client())
    client.insert("c", [row(key) for key in range(100)])
    k.cli("backup", "c", place := k.dir / "backups")
    flipped = flip_once(s3, lambda name, data: name.startswith("takedowns/") and len(data) > 200)
    client.delete("c", ids=list(range(20)))
    client.flush("c", timeout=30)
    assert flipped, "set-up: no record was uploaded"
    time.sleep(10)
    restore = k.cli("restore", "c", place, "--as", "copy", check=False)
    assert restore.returncode == 0 and ids(client, "copy") == list(range(20, 100)), restore.stdout


@bug(98)
def test_view_that_is_damaged_on_its_way_to_the_store(s3, up):
    """One bit of a view's record flips on the way to S3, and the coordinator is restarted a second later.
    Sealing resumes by itself."""
    k = up(store=s3.url)
    create(client := k.client())
    flipped = flip_once(s3, lambda name, _: "/views/records/" in name)
    client.insert("c", [row(key) for key in range(100)])
    assert eventually(lambda: flipped), "set-up: no view was published"
    time.sleep(1)
    k.kill("meta-1")
    k.start("meta-1")
    client.insert("c", [row(100)])
    assert eventually(lambda: client.flush("c", timeout=10) or True, 40), f"nothing was sealed in 40 s: {last_warning(k, 'meta-1')}"


@bug(111)
def test_two_damaged_files_are_mended(up):
    """One bit flips in each of two regions' files, while both query nodes hold both regions. A query node and the index node
    are restarted. The files are mended from the other query node's memory, as one damaged file is in a few seconds.
    So the restarted node is soon ready with every row, and new rows are sealed."""
    k = up(gateways=1)
    client, files = k.client(), lambda: list((k.dir / "store").glob("collections/*/files/*.base"))
    create(client)
    k.load("c", np.random.default_rng(0).normal(size=(100_000, 4)))
    regions = lambda: int(re.search(r"(\d+) regions", k.cli("status", "--brief").stdout)[1])
    assert eventually(lambda: len(files()) == regions() >= 2, 30, 1), "set-up: there are not two regions, or old files are left"
    for file in files()[:2]:
        data = bytearray(file.read_bytes())
        data[20] ^= 1
        file.write_bytes(data)
    restart(k, "index-1", "query-1")
    mended = eventually(lambda: k.status("query-1")["ready"] and metric(k, "query-1", "tidewater_query_rows", "live") == 100_000, 40)
    client.insert("c", [row(10**6)])
    sealed = bool(attempt(client.flush, "c", timeout=10))
    assert mended and sealed, f"mended in 40 s: {mended}; a new row was sealed: {sealed}; {last_warning(k, 'meta-1')}"


@bug(117)
def test_undeletable_file_does_not_stop_erasure(s3, up):
    """The S3 store, which takes 20 ms over each request, refuses to delete one old file, as it does under a legal hold. A collection of
    eight shards has its 100 rows overwritten twice a second. For 20 s they hold a secret, then they do not, and it is compacted.
    The held file never had the secret, and every other can be deleted, so the secret leaves the store within 45 s, as it does with no hold."""
    held = []

    class Holding(S3Request):
        def do_DELETE(self):
            if held and self.path.endswith(held[0]):
                self.target()
                return self.refuse(403, "AccessDenied")
            super().do_DELETE()

    s3.RequestHandlerClass = Holding
    k, stopping = up(store=s3.url, gateways=1), threading.Event()
    client, files = k.client(), lambda: {name: data for name, data in s3.objects.copy().items() if "/files/" in name}
    create(client, shards=8)
    client.insert("c", [row(key) for key in range(100)])
    client.flush("c", timeout=30)
    s3.delay = 0.02
    held.append(min(name for name in files() if name.endswith(".seal")))

    def write():
        while not stopping.wait(0.5):
            attempt(client.upsert, "c", [row(key, note=note) for key in range(100)], timeout=3)

    note, writer = SECRET, threading.Thread(target=write, daemon=True)
    writer.start()
    try:
        time.sleep(20)
        holding = lambda: [name for name, data in files().items() if SECRET.encode() in data]
        assert holding(), "set-up: the rows are not in the store"
        note = ""
        assert eventually(lambda: not client.query("c", 'note != ""', consistency_level="Strong")), "set-up: the rows were not overwritten"
        job = client.compact("c")
        assert eventually(lambda: client.get_compaction_state(job) == "Completed"), "set-up: the compaction did not finish"
        before = len(files())
        erased = eventually(lambda: not holding(), 45, 1)
    finally:
        stopping.set()
        writer.join()
    assert erased, (f"the secret is still in {len(holding())} files. The store went from {before} files to {len(files())}, and status exits "
                    f"with {k.cli('status', check=False).returncode}. {last_warning(k, 'meta-1')}")


@bug(112)
def test_deletes_free_a_full_store(up):
    """The store is a folder on a 256 MB disk of its own. A client inserts until it is refused, and then deletes every row.
    Promise 68 is that inserts are refused before they overfill a disk, and that work resumes by itself.
    The collection is empty, so within a minute the deletes are sealed and an insert is taken."""
    k = up.__self__
    small_disk = lambda folder: ["unshare", "-rm", "sh", "-c", 'mount -t tmpfs -o size=256m tmpfs "$0" && exec "$@"', folder]
    (k.dir / "store").mkdir()
    if not attempt(subprocess.run, [*small_disk(k.dir / "store"), "true"], check=True, capture_output=True):
        pytest.skip("unshare cannot mount a tmpfs here")
    spawn = k.spawn
    k.spawn = lambda argv: spawn([*small_disk(k.dir / "store"), *argv])
    client, rng, sent, accepted = up(gateways=1, stream=1).client(), np.random.default_rng(0), 0, time.monotonic()
    create(client, dimension=1024)
    while time.monotonic() < accepted + 5:
        assert sent < 200_000, "set-up: inserts were never refused"
        if attempt(client.insert, "c", rows(sent, rng.normal(size=(500, 1024))), timeout=3):
            sent, accepted = sent + 500, time.monotonic()
    client.delete("c", ids=list(range(sent + 500)), timeout=20)
    assert count(client) == 0, "set-up: rows are left"
    assert eventually(lambda: client.insert("c", rows(10**6, rng.normal(size=(1, 1024))), timeout=3), 60), \
        f"all {sent} rows were deleted a minute ago, and one row is still refused: {last_warning(k, 'meta-1')}"


@pytest.fixture
def used_folder(tmp_path_factory):
    """The folder of a stream node of another cluster, in which one replica of the first collection was once moved."""
    other, copy = Cluster(tmp_path_factory.mktemp("other")), tmp_path_factory.mktemp("used") / "folder"
    try:
        other.up(stream=4)
        _, (_, moved, kept) = one_sealed_row(other)
        other.cli("drain", moved)
        time.sleep(2)
        other.kill(kept)
        shutil.copytree(other.nodes[kept]["dir"], copy)
    finally:
        other.close()
    return copy


@bug(1)
def test_spare_with_a_folder_from_another_cluster(used_folder, up):
    """A machine from another cluster is added as a spare stream node, and its folder was not wiped. It may refuse to start.
    Then one replica dies. The other two have their logs, so the shard goes on working."""
    k = up(stream=4)
    client, replicas = one_sealed_row(k)
    (spare,) = set(k.streams) - set(replicas)
    k.kill(spare)
    put_disk(k, spare, used_folder)
    k.start(spare)
    time.sleep(2)
    k.kill(replicas[1])
    eventually(lambda: replicas[1] not in k.cli("status", check=False).stdout.split("c/0")[1].splitlines()[0], 25)
    time.sleep(5)
    assert eventually(lambda: client.insert("c", [row(2)], timeout=3), 20), f"the shard has stopped:\n{k.cli('status', check=False).stdout}"
    assert ids(client) == [1, 2]


@bug(1)
def test_new_cluster_on_old_folders(up):
    """A cluster is installed afresh with an empty object store, on machines whose folders were not wiped.
    The nodes refuse to start, or else its first collection is empty."""
    k = up()
    client = k.client()
    create(client)
    client.insert("c", [row(1)])
    for node in k.nodes:
        k.kill(node)
    shutil.rmtree(k.dir / "store")
    for node in k.nodes:
        k.start(node)
    if eventually(lambda: all(k.status(node)["ready"] for node in k.nodes), 30):
        client = reconnect(k)
        assert eventually(lambda: create(client, "new") is None), "set-up: the new cluster does not work"
        found = rows_within(client, 20, "new")
        assert found == [], f"a collection that nobody has written to has the rows {found}"


@bug(1)
def test_logs_survive_a_start_on_an_empty_store(up):
    """After a power cut the nodes start before the store's folder is mounted, so they find it empty. The application's start-up code
    drops a scratch collection if there is one. The operator notices, mounts the store and restarts the nodes.
    Whether or not they ran meanwhile, every acknowledged write is there."""
    k = up()
    keys, store = sealed_and_unsealed(k), k.dir / "store"
    stop_all(k)
    store.rename(k.dir / "unmounted")
    store.mkdir()
    start_all(k)
    if all_ready(k, 15):
        attempt(rest, k, 0, "collections/drop", collectionName="scratch")
        time.sleep(3)
    stop_all(k)
    logs = len(list(k.dir.glob("nodes/stream-*/stream/shard-*")))
    shutil.rmtree(store)
    (k.dir / "unmounted").rename(store)
    start_all(k)
    assert comes_back(k, keys), f"{logs} of the shard's 3 logs are left, and a strong query returns {live(k)}"


@bug(1)
def test_logs_survive_a_rolling_restart_with_another_clusters_store(up, tmp_path_factory):
    """The stream nodes are restarted in turn with a wrong --store, that of a staging cluster, each as soon as the last says that it is
    ready. The slip is then corrected. A node refuses that store or at least keeps its logs, so every acknowledged write is there."""
    staging = Cluster(tmp_path_factory.mktemp("staging"))
    try:
        client = staging.up().client()
        create(client, "trial")
        client.drop_collection("trial")
        stop_all(staging)
        k = up()
        keys = sealed_and_unsealed(k)
        for node in k.streams:
            k.kill(node)
            set_flag(k, node, "--store", staging.dir / "store")
            k.start(node)
            if not eventually(lambda: k.status(node)["ready"], 10):
                break  # The operator would go no further.
            time.sleep(1)
        logs = len(list(k.dir.glob("nodes/stream-*/stream/shard-*")))
        for node in k.streams:
            if k.alive(node):
                k.kill(node)
            set_flag(k, node, "--store", k.dir / "store")
            k.start(node)
    finally:
        staging.close()
    assert comes_back(k, keys), f"{logs} of the shard's 3 logs are left, and a strong query returns {live(k)}"


@bug(2)
def test_writes_survive_a_store_that_is_empty_for_a_while(up):
    """The store is unmounted under a running cluster, which sees an empty folder for 20 s, and is then mounted again. Later every node
    is restarted. Writes may be refused meanwhile, but those that were acknowledged are there."""
    k = up()
    acknowledged, store = store_vanishes(k), k.dir / "store"
    store.rename(k.dir / "hidden")
    (k.dir / "unmounted").rename(store)
    time.sleep(35)  # The logs are trimmed every 30 s.
    stop_all(k)
    start_all(k)
    assert eventually(lambda: set(acknowledged) <= set(live(k)), 20), \
        f"a strong query returns {live(k)}, while `tidewater status` exits with {k.cli('status', check=False).returncode}"


@bug(57)
def test_starting_node_gives_up_on_a_stalled_store_reply(s3_behind_a_proxy, lone):
    """A proxy sends half of the store's first reply to a starting node, and then nothing more on that connection. Every other request
    is answered. The node asks again, and is ready within 80 s."""
    stalled, over = threading.Event(), threading.Event()

    def stall_once(request):
        if stalled.is_set():
            return False
        stalled.set()
        request.reply(200, b"ANYCLU", length=12)
        request.close_connection = True
        return over.wait(120) or True

    s3_behind_a_proxy.fault = stall_once
    try:
        k = lone(s3_behind_a_proxy.url)
        assert stalled.wait(20), "set-up: the node did not use the store"
        recovered = all_ready(k, 80)
        k.kill("node")
        k.start("node")
        assert all_ready(k), "set-up: the node cannot use this store even when no reply stalls"
        assert recovered, "the node was still waiting for that reply after 80 s"
    finally:
        over.set()


@bug(57)
def test_handoff_goes_on_when_one_store_endpoint_is_silent(s3, up):
    """The store's URL names three endpoints of one S3 store, as docs/deployment.md shows. One of them stops answering,
    as a machine does that is paused or cut off. The other two serve everything at once.
    Requests turn to those, so a flush still finishes within a minute."""
    others = [s3.another_endpoint(), s3.another_endpoint()]
    k = up(store=s3.url + "".join(f"&endpoint=http://127.0.0.1:{server.server_port}" for server in others), index=2, gateways=1)
    client = k.client()
    create(client)
    client.insert("c", [row(key) for key in range(100)])
    assert attempt(client.flush, "c", timeout=20), "set-up: no flush with every endpoint well"
    others[0].delay = 600
    client.insert("c", [row(key) for key in range(100, 200)])
    assert attempt(client.flush, "c", timeout=60), f"100 rows were not sealed in 60 s: {last_warning(k, 'meta-1')}"


@bug(4)
def test_merged_delta_that_is_damaged_on_its_way_to_the_store(s3, up):
    """One bit of one upload flips between an index node and the S3 store, which refuses any put whose Content-MD5 is wrong.
    The upload is a merge of sixteen deltas. (The same flip in a seal's delta is noticed, and the seal is made again.)
    No acknowledged row is lost: once the query nodes have been restarted, all are still there."""
    k, rng, flipped = up(store=s3.url, gateways=1), np.random.default_rng(0), []
    client, total = k.client(), 20_000
    create(client, dimension=16)
    client.insert("c", rows(0, rng.normal(size=(total, 16))), timeout=30)
    client.flush("c", timeout=30)

    def flip_once(name, data):
        if flipped or not name.endswith(".delta") or len(data) < 40_000:  # a seal's delta has 4 kB
            return data
        flipped.append(name)
        return data[:20_000] + bytes([data[20_000] ^ 1]) + data[20_001:]

    s3.on_the_way = flip_once
    while not flipped and total < 22_000:
        client.insert("c", rows(total, rng.normal(size=(50, 16))))
        client.flush("c", timeout=30)
        total += 50
    assert flipped, "set-up: no deltas were merged"
    time.sleep(20)  # for the merge's inputs to be deleted
    restart(k, "query-1", "query-2")
    left = [name.rsplit("/")[-1] for name in s3.objects.copy() if "/files/" in name]
    assert eventually(lambda: count(client) == total, 25), f"the store has only {left}: {last_warning(k, 'query-1')}"


def sealed_file(k, client):
    """Seals 2,000 rows into a base file that both query nodes have loaded, and returns its path."""
    create(client)
    client.insert("c", [row(key) for key in range(2000)])
    client.flush("c", timeout=30)
    assert eventually(lambda: all(metric(k, node, "tidewater_query_rows", "live") == 2000 for node in ("query-1", "query-2")))
    (file,) = (k.dir / "store").glob("collections/*/files/*.base")
    return file


@bug(65)
@pytest.mark.parametrize("damage", ["cut_short", "missing"])
def test_short_or_missing_file_is_mended(up, damage):
    """A region's file in the store loses its second half, or is lost altogether. One query node is restarted.
    The file is mended from the other's memory, as one with a flipped bit is, so the node is soon ready with every row."""
    k = up(gateways=1)
    file = sealed_file(k, k.client())
    file.unlink() if damage == "missing" else file.write_bytes(file.read_bytes()[:file.stat().st_size // 2])
    restart(k, "query-1")
    assert eventually(lambda: k.status("query-1")["ready"] and metric(k, "query-1", "tidewater_query_rows", "live") == 2000, 40), (
        f"the file was not mended in 40 s: {last_warning(k, 'query-1')}")


@bug(64)
@pytest.mark.parametrize("node", ["gateway-1", "index-1"])
def test_damaged_file_is_mended_whoever_finds_it(up, node):
    """One bit flips in the directory of a region's file in the store, while both query nodes hold the region.
    A gateway or an index node is restarted, and is the first to read it.
    The file is mended, as it is when a query node finds the damage, so the collection can be read, written and flushed."""
    k = up(gateways=1)
    file = sealed_file(k, k.client())
    data = bytearray(file.read_bytes())
    data[20] ^= 1
    file.write_bytes(data)
    restart(k, node)

    def works():
        k.rest("entities/upsert", {"collectionName": "c", "data": [row(5000)]}, timeout=8)
        client = k.client()
        client.flush("c", timeout=8)
        return count(client) == 2001

    assert eventually(works, 40, 1), f"after 40 s: {last_warning(k, node if node == 'gateway-1' else 'meta-1')}"


@bug(116)
def test_store_that_is_rolled_back_under_a_running_cluster(up):
    """An old snapshot of the store takes its place for 15 s while the cluster runs, and then the current one is put back.
    Nothing is deleted from the snapshot, and after a restart every acknowledged write is there."""
    k = up()
    create(client := k.client())
    client.insert("c", [row(key) for key in range(100)])
    client.flush("c")
    stop_all(k)
    store = k.dir / "store"
    shutil.copytree(store, k.dir / "snapshot")
    assert start_every_node(k), "set-up: the cluster did not start again"
    client = k.client()
    for start in range(100, 400, 100):
        client.insert("c", [row(key) for key in range(start, start + 100)])
        client.flush("c")
    files = [file.relative_to(k.dir / "snapshot") for file in k.dir.glob("snapshot/collections/*/files/*")]
    store.rename(k.dir / "current")
    (k.dir / "snapshot").rename(store)
    acknowledged = list(range(400))
    for key in range(400, 415):
        if (attempt(rest, k, 0, "entities/insert", collectionName="c", data=[row(key)]) or {}).get("code") == 0:
            acknowledged.append(key)
        time.sleep(1)
    deleted = [file.name for file in files if not (store / file).exists()]
    assert not deleted, f"the snapshot has lost {deleted}"
    store.rename(k.dir / "snapshot")
    (k.dir / "current").rename(store)
    time.sleep(10)
    stop_all(k)
    start_all(k)
    assert eventually(lambda: set(acknowledged) <= set(live(k)), 20), f"a strong query returns {live(k)}"


@bug(143)
def test_store_that_is_rolled_back_only_while_a_seal_is_uploaded(up):
    """A snapshot of the store takes its place while one seal's files are written, and the current store is back before their view
    is published. After a restart every acknowledged write is there."""
    k = up()
    client, store = k.client(), k.dir / "store"
    create(client)
    client.insert("c", [row(key) for key in range(100)])
    client.flush("c", timeout=30)
    time.sleep(6)  # for the last view of that flush, which would otherwise be the one that is held up
    assert eventually(lambda: shutil.copytree(store, k.dir / "snapshot", dirs_exist_ok=True)), "set-up: the store could not be copied"
    k.failpoint(["meta-1"], "publish/before", "fail")
    store.rename(k.dir / "current")
    (k.dir / "snapshot").rename(store)
    client.insert("c", [row(key) for key in range(100, 200)])
    assert eventually(lambda: "cannot publish" in last_warning(k, "meta-1")), "set-up: no view was held up"
    store.rename(k.dir / "snapshot")
    (k.dir / "current").rename(store)
    k.failpoint(["meta-1"], "publish/before", "")
    eventually(lambda: all(metric(k, node, "tidewater_stream_backlog_bytes") == 0 for node in k.streams), 10)
    stop_all(k)
    start_all(k)
    assert comes_back(k, list(range(200)), 8), f"acknowledged rows cannot be read: {last_warning(k, 'query-1')}"


@bug(150)
@pytest.mark.parametrize("lacking, restarted", [("delta", "at the put"), ("delta", "once trimmed"), ("base", "at the put"), ("base", "once trimmed")])
def test_store_that_is_put_back_between_the_check_of_a_views_files_and_its_put(s3, up, lacking, restarted):
    """A snapshot of the store takes its place just as a seal's delta or a compaction's base file is written. The current store is back
    just as the view that names that file is put. Every node is killed, either before that put is answered or as soon as the logs are
    trimmed. Every acknowledged write is there after the restart, and no read before it gives a wrong answer."""
    armed, put, answer = threading.Event(), threading.Event(), threading.Event()
    current, lost = s3.objects, []

    def swap(name, data):
        if armed.is_set() and not lost and name.endswith("." + lacking):
            lost.append(name)
            s3.objects = current.copy()
        elif len(lost) == 1 and "/views/records/" in name and lost[0].rpartition("/")[2].encode() in data:
            s3.objects = current
            lost.append(name)
        elif len(lost) == 1 and "/views/" in name:
            current[name] = data  # A view that only raises the floor may come between. To lose a view would be bug 116.
        return data

    class HeldAnswer(S3Request):
        def reply(self, status, *args, **headers):
            if self.command == "PUT" and len(lost) > 1 and self.path.endswith(lost[1]):
                put.set()
                answer.wait(30)
            super().reply(status, *args, **headers)

    s3.on_the_way, s3.RequestHandlerClass = swap, HeldAnswer
    k = up(store=s3.url, gateways=1)
    client, trimmed = k.client(), lambda: all(metric(k, node, "tidewater_stream_backlog_bytes") == 0 for node in k.streams)
    create(client)
    client.insert("c", [row(key) for key in range(2000)])
    client.flush("c", timeout=30)
    assert eventually(trimmed, 10), "set-up: the logs were not trimmed"
    expected = [key for key in range(2010) if key != 7]
    client.delete("c", ids=[7])
    if lacking == "base":
        client.flush("c", timeout=30)
        assert eventually(trimmed, 10), "set-up: the logs were not trimmed"
    armed.set()
    client.insert("c", [row(key) for key in range(2000, 2010)])
    if lacking == "base":
        threading.Thread(target=attempt, args=(k.client().compact, "c"), daemon=True).start()
    assert put.wait(20) and lost[0] not in current, "set-up: no view was put in a store that lacks its file"
    if restarted == "once trimmed":
        answer.set()
        answers = []
        assert eventually(lambda: answers.append(live(k)) or trimmed(), 20), f"the logs were not trimmed: {last_warning(k, 'meta-1')}"
        assert all(keys in (None, expected) for keys in answers), "a strong query gave a wrong answer"
        assert comes_back(k, expected, 8), f"acknowledged rows cannot be read before the restart: {last_warning(k, 'query-1')}"
    stop_all(k)
    answer.set()
    start_all(k)
    assert comes_back(k, expected, 20), f"acknowledged rows cannot be read: {last_warning(k, 'query-1')}"


@bug(143)
def test_file_that_a_published_view_lacks_is_made_again(up):
    """A view's new file is lost from the store after the logs have been trimmed. Every node is restarted when the cluster has had
    time to notice. Every acknowledged write is there."""
    k = up()
    client, deltas = k.client(), lambda: set((k.dir / "store").rglob("*.delta"))
    sealed_file(k, client)
    before = deltas()
    client.insert("c", [row(key) for key in range(2000, 2010)])
    client.flush("c", timeout=30)
    assert eventually(lambda: all(metric(k, node, "tidewater_stream_backlog_bytes") == 0 for node in k.streams), 10), "set-up: the logs were not trimmed"
    new, bases = deltas() - before, set((k.dir / "store").rglob("*.base"))
    assert new, "set-up: the seal left no delta"
    for file in new:
        file.unlink()
    eventually(lambda: not bases & set((k.dir / "store").rglob("*.base")), 40)  # until the rows have new files, and the old ones have gone
    stop_all(k)
    start_all(k)
    assert comes_back(k, list(range(2010)), 8), f"acknowledged rows cannot be read: {last_warning(k, 'query-1')}"


@bug(65)
def test_missing_delta_and_base_are_mended_for_every_role(up):
    """A region's file and the delta after it are both lost. One query node, the gateway and the index node are restarted.
    The files are replaced from the other query node, so that every row is still there once both have been restarted."""
    k = up(gateways=1)
    client = k.client()
    base = sealed_file(k, client)
    client.insert("c", [row(key) for key in range(2000, 2010)])
    client.delete("c", ids=[7])
    client.flush("c", timeout=30)
    loaded = lambda node: k.status(node)["ready"] and metric(k, node, "tidewater_query_rows", "live") == 2009
    assert eventually(lambda: loaded("query-1") and loaded("query-2")), "set-up: the delta was not applied"
    for file in [base, *base.parent.glob("*.delta")]:
        file.unlink(missing_ok=True)
    restart(k, "query-1", "gateway-1", "index-1")
    expected = [key for key in range(2010) if key != 7]
    assert eventually(lambda: loaded("query-1"), 30), f"nothing was mended in 30 s: {last_warning(k, 'meta-1')}"
    restart(k, "query-1", "query-2")
    assert eventually(lambda: ids(k.client()) == expected, 20)


@bug(112)
def test_deletes_free_a_bucket_that_has_reached_its_quota(s3, up):
    """The S3 store holds 12 MB at most, which no node can measure. A client inserts 25 MB, so sealing stops, and then deletes every row.
    The deletes are sealed, and the bucket is all but emptied."""
    used = lambda: sum(len(data) for data in s3.objects.copy().values())

    class Quota(S3Request):
        def do_PUT(self):
            size = int(self.headers["Content-Length"])
            if used() + size <= 12 << 20:
                return super().do_PUT()
            self.rfile.read(size)
            self.refuse(403, "QuotaExceeded")

    s3.RequestHandlerClass = Quota
    up.__self__.env["TIDEWATER_SEAL"] = "200,150ms"
    k, rng = up(store=s3.url, gateways=1), np.random.default_rng(0)
    client = k.client()
    create(client, dimension=1024)
    for first in range(0, 6000, 200):
        client.insert("c", rows(first, rng.normal(size=(200, 1024))), timeout=20)
    assert not attempt(client.flush, "c", timeout=3), "set-up: every row was sealed"
    client.delete("c", ids=list(range(6000)), timeout=20)
    assert eventually(lambda: client.flush("c", timeout=5) or True, 30), f"the deletes were not sealed: {last_warning(k, 'meta-1')}"
    assert eventually(lambda: used() < 2 << 20, 30), f"the bucket still holds {used()} bytes"
    assert count(client) == 0


@bug(156)
def test_deletes_free_a_bucket_of_narrow_rows(s3, up):
    """The S3 store holds 3 MB at most. A client inserts 60,000 rows of 8 dimensions, so sealing stops, and then deletes every row.
    The deletes are sealed."""
    used = lambda: sum(len(data) for data in s3.objects.copy().values())

    class Quota(S3Request):
        def do_PUT(self):
            size = int(self.headers["Content-Length"])
            if used() + size <= 3 << 20:
                return super().do_PUT()
            self.rfile.read(size)
            self.refuse(403, "QuotaExceeded")

    s3.RequestHandlerClass = Quota
    up.__self__.env["TIDEWATER_SEAL"] = "200,150ms"
    k, rng = up(store=s3.url, gateways=1), np.random.default_rng(0)
    create(client := k.client(), dimension=8)
    for first in range(0, 60_000, 2000):
        client.insert("c", rows(first, rng.normal(size=(2000, 8))), timeout=20)
    assert not attempt(client.flush, "c", timeout=3), "set-up: every row was sealed"
    client.delete("c", ids=list(range(60_000)), timeout=20)
    assert eventually(lambda: client.flush("c", timeout=5) or True, 30), f"the deletes were not sealed: {last_warning(k, 'meta-1')}"


@bug(112)
def test_failed_seals_leave_room_in_a_bucket_for_deletes(s3, up):
    """The bucket has room for 300 kB more, and 2,000 rows need 500 kB. Ten seals fail on every replica, and each stores a record of
    those rows' keys. Then every row is deleted. The deletes are sealed."""
    used, refused = lambda: sum(len(data) for data in s3.objects.copy().values()), set()
    quota = 1 << 30

    class Quota(S3Request):
        def do_PUT(self):
            size = int(self.headers["Content-Length"])
            if used() + size <= quota:
                return super().do_PUT()
            self.rfile.read(size)
            refused.add(self.path)
            self.refuse(403, "QuotaExceeded")

    s3.RequestHandlerClass = Quota
    up.__self__.env["TIDEWATER_SEAL"] = "20000,150ms"
    k = up(store=s3.url, gateways=1)
    create(client := k.client(), dimension=64)
    quota = used() + 300_000
    client.insert("c", rows(0, np.random.default_rng(0).normal(size=(2000, 64))), timeout=20)
    assert eventually(lambda: sum(".seal" in path for path in refused.copy()) >= 30, 60), "set-up: too few seals failed"
    client.delete("c", ids=list(range(2000)), timeout=20)
    assert eventually(lambda: client.flush("c", timeout=5) or True, 30), f"the deletes were not sealed: {last_warning(k, 'meta-1')}"


@bug(167)
def test_failed_seals_do_not_store_the_same_takedowns_again(s3, up):
    """The store takes everything but seal files. A client deletes 10,000 keys, whose record takes 170 kB, and then one more
    before each of five further attempts at the seal. The record does not grow by a copy for each attempt."""
    refused = set()

    class NoSeals(S3Request):
        def do_PUT(self):
            if not self.path.endswith(".seal"):
                return super().do_PUT()
            self.rfile.read(int(self.headers["Content-Length"]))
            refused.add(self.path)
            self.refuse(403, "QuotaExceeded")

    s3.RequestHandlerClass = NoSeals
    up.__self__.env["TIDEWATER_SEAL"] = "20000,150ms"
    k = up(store=s3.url, gateways=1)
    create(client := k.client())
    client.delete("c", ids=list(range(10_000)), timeout=20)
    for attempts in range(1, 7):
        assert eventually(lambda: len(refused) >= 3 * attempts, 20), "set-up: too few seals failed"
        client.delete("c", ids=[10_000 + attempts])
    stored = sum(len(data) for name, data in s3.objects.copy().items() if "takedowns/" in name)
    assert stored < 3.5 * 170_000, f"the record of takedowns has {stored} bytes"  # Each of three replicas may begin afresh.


@bug(64)
def test_rows_sealed_while_a_region_is_damaged_are_found(up):
    """A region's file is damaged, and cannot be mended since the query nodes keep no exact vectors. The restarted index node seals rows
    without that region's centroids, which the gateway still has. Searches for their own vectors find 99% of those rows (promise 22),
    during the damage and once the file has been put back."""
    up.__self__.env["TIDEWATER_VECTOR_CACHE_MB"] = "0"
    k, rng = up(gateways=1), np.random.default_rng(0)
    client, files = k.client(), lambda: sorted((k.dir / "store").glob("collections/*/files/*.base"))
    create(client)
    k.load("c", rng.normal(size=(100_000, 4)))
    regions = lambda: int(re.search(r"(\d+) regions", k.cli("status", "--brief").stdout)[1])
    assert eventually(lambda: len(files()) == regions() >= 2, 30, 1), "set-up: there are not two regions, or old files are left"
    file = files()[0]
    sound = file.read_bytes()
    file.write_bytes(b"")
    restart(k, "index-1")
    new = rows(10**6, rng.normal(size=(300, 4)))
    client.insert("c", new)
    client.flush("c", timeout=20)
    time.sleep(2)  # The gateway adopts the view.
    found = lambda r: r["id"] in [hit["id"] for hit in client.search("c", [r["vector"]], limit=3, consistency_level="Strong")[0]]
    during = sum(not found(r) for r in new)
    file.write_bytes(sound)
    time.sleep(10)
    after = sum(not found(r) for r in new)
    assert during <= 3 and after <= 3, f"of 300 rows, {during} were missed during the damage and {after} after it"

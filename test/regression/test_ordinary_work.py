"""With no fault, the guard against resent and late calls lets honest calls through. Run with -s, each test prints what it cost them."""
import asyncio, itertools, random, re, shutil, statistics, time
from concurrent.futures import ThreadPoolExecutor

import pytest
from pymilvus import AsyncMilvusClient, Collection, connections
from pymilvus.client.prepare import Prepare

from conftest import attempt, bug, create, eventually, ids, row
from scenarios import metric
from test_retries import CallProxy, orm


class RoundRobin(CallProxy):
    """Sends each call to the next gateway."""
    turns = itertools.count()
    turn = property(lambda self: next(self.turns) % len(self.channels), lambda self, _: None)


def sent_back(k):
    """How many attempts the gateways have answered with an error."""
    pages = "".join(k.page(node, "/metrics") for node in k.nodes if node.startswith("gateway"))
    return int(sum(map(float, re.findall(r"^tidewater_api_failures_total\S* (\S+)$", pages.replace("outcome unknown", "").replace("invalid request", ""), re.M))))


def relist(upsert, delete, thread, n):
    """Each thread lists its own row and takes it down twice, again and again, with the same bytes."""
    key = 100 + thread
    upsert([row(key), row(key + 100)]) if n % 3 == 0 else delete([key, key + 100])


def update(upsert, delete, thread, n):
    upsert([row(1, price=1000 * thread + n), row(2)])


def toggle(upsert, delete, thread, n):
    """All threads switch one row between the same two prices."""
    upsert([row(1, price=(thread + n) % 2)])


def contend(upsert, delete, thread, n):
    """All threads list and take down the same few rows."""
    keys = random.sample(range(8), 2)
    upsert([row(key) for key in keys]) if random.random() < 0.5 else delete(keys)


def run_workloads(up, route, workloads):
    """Runs each workload on so many threads, which share a pymilvus client. The proxy sends each attempt to another gateway."""
    k = up()
    create(k.client(), shards=2)
    proxy = RoundRobin(k.gateways)
    client, failures = k.client(url=proxy.url if route == "proxy" else None), []
    time.sleep(11)  # 624ed7e treated a connection's first 10 s differently.
    upsert, delete = lambda rows: client.upsert("c", rows), lambda keys: client.delete("c", ids=keys)
    for work, threads in workloads:
        took, failed, before = [], [], sent_back(k)

        def run(thread):
            for n in range(150):
                began = time.monotonic()
                try:
                    work(upsert, delete, thread, n)
                except Exception as error:
                    failed.append(f"{work.__name__}, {threads} threads: {error}")
                took.append(1000 * (time.monotonic() - began))

        list(ThreadPoolExecutor(threads).map(run, range(threads)))
        print(f"{route}, {work.__name__}, {threads} threads: {len(failed)} of {len(took)} failed, {sent_back(k) - before} attempts sent back, "
              f"median {statistics.median(took):.1f} ms, longest {max(took):.0f} ms")
        failures += failed
    proxy.server.stop(0)
    assert not failures, f"{len(failures)} honest calls failed: {failures[:5]}"


@pytest.mark.parametrize("route", ["direct", "proxy"])
def test_ordinary_work_with_threads_of_one_client(up, route):
    """One thread and then four relist deleted keys, repeat takedowns and update one key. No call fails."""
    run_workloads(up, route, [(relist, 1), (relist, 4), (update, 1), (update, 4), (toggle, 1), (contend, 1)])


@bug(148)
@pytest.mark.parametrize("route", ["direct", "proxy"])
def test_ordinary_work_with_identical_calls_at_once(up, route):
    """Four threads make the very same calls at the same time. No call fails."""
    run_workloads(up, route, [(toggle, 4), (contend, 4)])


def test_ordinary_work_with_identical_updates_at_once(up):
    """The first of those workloads, in which no takedown can overtake a call. No call fails (bug 148)."""
    run_workloads(up, "proxy", [(toggle, 4)])


@bug(148)
def test_three_identical_relistings_beside_a_takedown(up):
    """Three threads list a row again, 70 and 150 ms after the first. It is taken down 0.3 s after the last. No call fails."""
    k = up()
    create(moderator := k.client(1))
    seller = k.client()
    seller.insert("c", [row(1, edition=0)])
    moderator.delete("c", ids=[1])
    with ThreadPoolExecutor(3) as pool:
        calls = [pool.submit(lambda wait=wait: time.sleep(wait) or attempt(seller.upsert, "c", [row(1)])) for wait in (0, 0.07, 0.15)]
        time.sleep(0.45)
        k.rest("entities/delete", {"collectionName": "c", "filter": "id in [1]"})
    assert all(call.result() for call in calls), "the guard held a relisting until a takedown overtook it"


def test_ordinary_work_with_the_asynchronous_client(up):
    """Four tasks of one AsyncMilvusClient each relist a row and take it down, twenty times. Every call takes effect."""
    k = up()
    create(reader := k.client(1), shards=2)

    async def relist_often(client, key):
        for _ in range(20):
            await client.upsert("c", [row(key)])
            assert await asyncio.to_thread(ids, reader, among=[key]), "a relisting was lost"
            for _ in range(2):
                await client.delete("c", ids=[key])
            assert not await asyncio.to_thread(ids, reader, among=[key]), "a takedown was lost"

    async def main():
        client = AsyncMilvusClient(k.urls[0])
        await asyncio.gather(*(relist_often(client, key) for key in range(4)))
        await client.close()

    asyncio.run(main())


@bug(137)
def test_first_writes_of_a_caller_that_cannot_be_challenged(up):
    """Another job deletes 230,000 other keys. pymilvus then inserts a fresh key with `_async=True`, which
    sends no call twice. The insert succeeds."""
    k = up()
    create(other := k.client(1))
    collection = Collection("c", using=(alias := orm(k.gateways[0])))
    insert = lambda key: collection.insert([[key], [row(key)["vector"]]], _async=True).result()
    insert(1)
    time.sleep(11)  # 624ed7e treated a connection's first 10 s differently.
    other.delete("c", ids=list(range(1000, 231_000)))
    attempt(insert, 2)
    connections.disconnect(alias)
    assert ids(other) == [1, 2], "the insert of a fresh key failed"


@bug(148)
@pytest.mark.cores(2)
def test_identical_calls_from_threads_that_are_short_of_processor_time(up):
    """Six threads of one client list and take down one row, while two more keep Python's interpreter busy. No takedown fails (bug 148)."""
    client, failures, end = up().client(), [], time.monotonic() + 35
    create(client)
    time.sleep(11)  # 624ed7e treated a connection's first 10 s differently.

    def compute():
        while time.monotonic() < end and not failures:
            sum(range(1000))

    def work(thread):
        for n in itertools.takewhile(lambda _: time.monotonic() < end and not failures, itertools.count(thread)):
            attempt(client.upsert, "c", [row(1, price=n % 2)])
            try:
                client.delete("c", ids=[1])
            except Exception as error:
                failures.append(error)

    with ThreadPoolExecutor(8) as pool:
        jobs = [pool.submit(compute) for _ in range(2)] + [pool.submit(work, thread) for thread in range(6)]
    [job.result() for job in jobs]
    assert not failures, f"a new takedown failed: {failures[0]}"


def unchallenged(k):
    """Returns a function that inserts a key with `_async=True`, and reports whether it passed without a challenge."""
    alias = orm(k.gateways[0])
    return lambda key: bool(attempt(lambda: Collection("c", using=alias).insert([[key], [row(key)["vector"]]], _async=True).result()))


@bug(155)
@pytest.mark.cores(2)
def test_relisting_by_a_caller_that_cannot_be_challenged(up):
    """A row is listed and taken down. pymilvus lists it again with `_async=True`, which sends no call twice. The row is there."""
    k = up()
    create(other := k.client(1))
    insert = unchallenged(k)
    assert insert(1), "set-up: the first listing failed"
    other.delete("c", ids=[1])
    assert insert(1) and ids(other) == [1], "the relisting failed"


@pytest.mark.cores(2)
def test_relisting_by_a_caller_that_does_not_retry_rate_limits(up):
    """A row is listed and taken down. pymilvus lists it again with `retry_on_rate_limit=False`. The row is there (bug 155)."""
    k = up()
    create(client := k.client())
    collection = Collection("c", using=(alias := orm(k.gateways[0])))
    relistings = [lambda key: client.insert("c", [row(key)], retry_on_rate_limit=False), lambda key: client.upsert("c", [row(key)], retry_on_rate_limit=False),
                  lambda key: collection.insert([[key], [row(key)["vector"]]], retry_on_rate_limit=False)]
    for key, relist in enumerate(relistings):
        client.insert("c", [row(key)])
        client.delete("c", ids=[key])
        relist(key)
    connections.disconnect(alias)
    assert ids(client) == [0, 1, 2]


@bug(155)
@pytest.mark.cores(2)
def test_relisting_in_a_batch_that_is_slow_to_encode(up, monkeypatch):
    """A row is listed and taken down. pymilvus lists it again, and takes 2.5 s to encode each attempt. The row is there."""
    k = up()
    create(client := k.client())
    client.insert("c", [row(1)])
    client.delete("c", ids=[1])
    encode = Prepare.row_insert_param
    monkeypatch.setattr(Prepare, "row_insert_param", lambda *args, **options: time.sleep(2.5) or encode(*args, **options))
    assert attempt(client.insert, "c", [row(1)]) and ids(client) == [1], "the relisting failed"


@bug(137)
@pytest.mark.parametrize("event", ["restart", "election", "empty_disks", "restore", "new_collection"])
def test_only_keys_that_were_taken_down_are_challenged(up, event):
    """A row is taken down, and then 20,000 other keys, which is more than a snapshot of the log holds. After
    the event, a caller that cannot answer a challenge inserts fresh keys. Only that row's key is challenged."""
    k = up()
    create(other := k.client(1))
    other.insert("c", [row(1), row(2)])
    k.cli("backup", "c", k.dir / "backups")
    other.delete("c", ids=[1])
    other.delete("c", ids=list(range(1000, 21_000)))
    if event in ("restore", "new_collection"):
        other.drop_collection("c")
        k.cli("restore", "c", k.dir / "backups") if event == "restore" else create(other, shards=3)
    else:
        trims = lambda: [metric(k, node, "tidewater_stream_trims_total") for node in k.streams]
        before = trims()
        other.flush("c")
        assert eventually(lambda: all(now > then for now, then in zip(trims(), before)), 45), "set-up: the logs were not trimmed"
        for node in k.streams * (event != "restart"):
            k.kill(node)
            if event == "empty_disks":
                shutil.rmtree(k.nodes[node]["dir"])
            k.start(node)
            assert eventually(lambda: k.status(node)["ready"]), "set-up: a replica did not catch up"
        for step in (k.kill, k.start) * (event == "restart"):
            [step(node) for node in k.streams]
    assert eventually(lambda: other.upsert("c", [row(2)])), "set-up: the shard takes no writes"
    insert = unchallenged(k)
    assert all(map(insert, range(10, 20))), "the insert of a fresh key was challenged"
    assert not insert(1) and not ids(other, among=[1]), "an insert that may be a retry brought back a row that was taken down"
    other.insert("c", [row(1)])
    assert ids(other, among=[1]), "a new call could not list the row again"

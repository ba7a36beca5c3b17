"""Drills: what an operator or a hostile caller does while the usual clients keep working.

A drill uses collections of its own, and only records what it saw. rules.py judges that. If a drill cannot set its scene,
it raises an exception, and the run fails."""
import http.client, itertools, json, os, re, struct, subprocess, time, uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from pymilvus.grpc_gen import milvus_pb2 as pb

import loads, programs, secured
import connect
from apis import Failed, Raw, post
from clients import Relay
from faults import BINARY, eventually


def rows(keys, **fields):
    return [{"id": key, "vector": [key % 1000, key // 1000, 1, 2], **fields} for key in keys]


def files_with(folders, needles):
    found = []
    for folder in folders:
        for parent, _, names in os.walk(folder):
            for name in names:
                with suppress(OSError):
                    data = Path(parent, name).read_bytes()
                    found += [Path(parent, name)] * any(needle in data for needle in needles)
    return found


def flip_a_bit(file, at):
    with open(file, "r+b") as f:
        f.seek(at)
        byte = f.read(1)[0]
        f.seek(at)
        f.write(bytes([byte ^ 4]))


class Drills:
    def __init__(self, nemesis, client):
        self.n, self.k, self.c, self.random = nemesis, nemesis.k, client, nemesis.random
        self.apis, self.store = client.connect(Raw), nemesis.k.data / "store"

    def saw(self, what, **facts):
        self.n.note(kind="observation", saw=what, at=time.monotonic(), **facts)

    def rest(self, route, name, gateway=None, headers={}, timeout=20, **body):
        address = self.random.choice(self.k.gateways) if gateway is None else self.k.gateways[gateway]
        headers = {"client-request-unixmsec": str(int(time.time() * 1000)), **headers}
        return post(connect.http_connection(address, timeout), route, {"collectionName": name, **body}, headers)

    def must(self, route, name, **body):
        reply = self.rest(route, name, **body)
        assert reply["code"] == 0, f"{route} on {name}: {reply}"
        return reply.get("data")

    def collection(self, keys=(), name=None, **fields):
        name = name or "d" + uuid.uuid4().hex[:8]
        self.must("collections/create", name, dimension=4, metricType="L2")
        if keys:
            self.must("entities/upsert", name, data=rows(keys, **fields))
        return name

    def keys(self, name, patience=30):
        """The keys that a strong query returns, or the error if none succeeds in time."""
        reply = {}

        def ask():
            reply.update(self.rest("entities/query", name, filter="id >= 0", limit=16384, outputFields=["id"], consistencyLevel="Strong"))
            return reply["code"] in (0, 100, 101)
        eventually(ask, patience)
        return [row["id"] for row in reply["data"]] if reply["code"] == 0 else reply["message"]

    def begin_flush(self, name):
        """Returns a function that says whether the flush has ended."""
        send = self.apis[0].send
        reply = send("Flush", pb.FlushRequest(collection_names=[name]))
        request = pb.GetFlushStateRequest(segmentIDs=reply.coll_segIDs[name].data, flush_ts=reply.coll_flush_ts[name], collection_name=name)

        def flushed():
            with suppress(Failed):
                return send("GetFlushState", request, {"timeout": 1}).flushed
        return flushed

    def sealed(self, name):
        assert eventually(self.begin_flush(name), 60), "a flush did not end"

    def compacted(self, name, marker):
        """Returns the base files that hold the marker."""
        self.sealed(name)
        described = self.apis[0].send("DescribeCollection", pb.DescribeCollectionRequest(collection_name=name))
        self.apis[0].send("ManualCompaction", pb.ManualCompactionRequest(collectionID=described.collectionID, collection_name=name))
        holders = lambda: files_with([self.store], [marker])
        assert eventually(lambda: {file.suffix for file in holders()} == {".base"}, 90), f"the rows are in {holders()}"
        return holders()

    def settle(self):
        assert self.n.settle("a drill"), "the cluster did not recover"

    # Erasure and durability.

    def erasure(self):
        """Rows are deleted, overwritten and dropped, in the busy collection and in idle ones. Faults go on until no file has their bytes."""
        c, api, group, needles = self.c, self.apis[0], 60, {}
        for how in "deleted", "overwritten":
            keys = [c.world.key(group, n + 100 * len(needles)) for n in range(8)]
            written = c.put(api, group, keys)
            assert written["outcome"] == "ok", written
            needles[how + " in the busy collection"] = keys, [vector.tobytes()[:32] for vector in c.world.vectors(written["versions"])]
        idle, doomed = self.collection(range(10, 300)), self.collection()
        for key, how in enumerate(["deleted by key", "deleted twice by a filter", "overwritten", "dropped", "deleted before it was sealed"]):
            secret, vector = uuid.uuid4().hex, [self.random.random() for _ in range(4)]
            needles[how] = {"id": key, "vector": vector, "secret": secret}, [secret.encode(), struct.pack("4f", *vector)]
            if "before" not in how:
                self.must("entities/upsert", doomed if how == "dropped" else idle, data=[needles[how][0]])
        for name in "c", idle, doomed:
            self.sealed(name)
        time.sleep(3)
        self.must("entities/upsert", idle, data=[needles["deleted before it was sealed"][0]])
        folders = [self.store] + [node["dir"] for node in self.k.nodes.values()]
        for how, (_, patterns) in needles.items():
            assert files_with(folders, patterns), f"the row to be {how} is in no file, so its erasure would prove nothing"
        self.must("entities/delete", idle, filter="id in [0, 4]")
        self.must("entities/upsert", idle, data=rows([2]))
        self.must("collections/drop", doomed)
        by_filter = f'secret == "{needles["deleted twice by a filter"][0]["secret"]}"'
        self.must("entities/delete", idle, filter=by_filter)
        assert c.call(api, "delete", keys=needles["deleted in the busy collection"][0])["outcome"] == "ok"
        assert c.put(api, group, needles["overwritten in the busy collection"][0])["outcome"] == "ok"
        began, in_faults, last_seen, last_in_log = time.monotonic(), 0, {}, {}
        self.sealed(idle)
        self.must("entities/delete", idle, filter=by_filter)  # This one matches nothing.
        left, clean_scans = {}, 0
        while clean_scans < 2 and (age := time.monotonic() - began - in_faults) < 315:
            candidates = files_with(folders, [p for _, patterns in needles.values() for p in patterns])
            left = {}
            for file in candidates:
                with suppress(OSError):
                    data = file.read_bytes()
                    for how in [how for how, (_, patterns) in needles.items() if any(p in data for p in patterns)]:
                        left.setdefault(how, str(file.relative_to(self.k.data)))
                        last_seen[how] = age
                        last_in_log.update({how: age} if file.suffix in (".wal", ".seal") else {})
            clean_scans = 0 if candidates else clean_scans + 1
            start = time.monotonic()
            assert self.n.fault(self.random.choice(["kill", "pause", "cut"]))
            in_faults += time.monotonic() - start  # The limit does not cover a node that is down.
            time.sleep(10 if candidates else 2)
        for how in needles:
            self.saw("erasure", how=how, last_seen=last_seen.get(how, 0), last_in_log=last_in_log.get(how, 0), left=left.get(how))

    def majority(self):
        """Two of the three log replicas take 0.2 s over each write or sync. Nothing is sealed meanwhile, so no log is trimmed."""
        name, streams = self.collection([0]), self.k.role("stream")
        for quick, point in itertools.product(streams, ["log/write", "log/sync"]):
            secret = uuid.uuid4().hex
            with self.n.paused(*self.k.role("index")), self.n.points([(node, point, "sleep 200ms") for node in streams if node != quick]):
                began = time.monotonic()
                self.must("entities/upsert", name, data=rows([1], secret=secret))
                acknowledged = time.monotonic()
                copies = sum(bool(files_with([self.k.nodes[node]["dir"]], [secret.encode()])) for node in streams)
                again = time.monotonic()
                self.must("entities/delete", name, filter="id in [1]")
                self.saw("majority", quick=quick, point=point, copies=copies, seconds=min(acknowledged - began, time.monotonic() - again))

    def backlog(self):
        """With the index nodes dead, one shard is given 6 MB at a time until it refuses, or holds 1.2 GiB."""
        name, taken, reply = "d" + uuid.uuid4().hex[:8], 0, {"code": 0}
        self.must("collections/create", name, dimension=4, params={"shardsNum": 1})
        insert = lambda: self.rest("entities/upsert", name, data=rows(range(taken, taken + 100), text="x" * 60_000))
        with self.n.killed(*self.k.role("index")):
            while taken * 60_000 < 1.2 * 2 ** 30 and eventually(lambda: reply.update(insert()) or reply["code"] != 8, 5) and reply["code"] == 0:
                taken += 100
            refusal, delete = dict(reply), self.rest("entities/delete", name, filter="id in [0]")["code"]
        resumed = eventually(lambda: insert()["code"] == 0, 120)
        count = self.must("entities/query", name, filter="", outputFields=["count(*)"], consistencyLevel="Strong")[0]["count(*)"]
        self.saw("backlog", mib=taken * 60_000 >> 20, code=refusal["code"], said=refusal.get("message"), delete=delete, resumed=resumed, found=count, expected=taken + 99)
        self.must("collections/drop", name)

    def silent_query_node(self):
        """A query node is paused, and then cut off, for 10 s. The query nodes' folders show which of them hold an idle collection's one region."""
        vector = [self.random.random() for _ in range(4)]
        name, marker = self.collection(), struct.pack("4f", *vector)
        self.must("entities/upsert", name, data=[{"id": 0, "vector": vector}])
        self.compacted(name, marker)
        owners = lambda: {node for node in self.k.role("query") if files_with([self.k.nodes[node]["dir"]], [marker])}

        @contextmanager
        def cut_off(node):
            """Under the failpoint alone a node accepts new connections and closes them, which is a refusal and not silence."""
            with self.n.dropped(*self.n.ports_of(node)), self.n.links([node], "fail"):
                yield
        for how, harm in [("paused", self.n.paused)] + [("cut off", cut_off)] * self.k.config["own_network"]:
            time.sleep(3)
            assert len(before := owners()) == 2, before
            with harm(min(before)):
                time.sleep(10)
            self.saw("silent query node", how=how, moved=eventually(lambda: owners() != before, 2))

    def flush(self):
        """A flush is asked for while the store takes no writes. The store is searched as soon as the flush is said to have ended."""
        name, secret = self.collection(), uuid.uuid4().hex
        with self.n.points([(node, "blob/write", "fail") for node in self.k.nodes]):
            self.must("entities/insert", name, data=rows(range(50), secret=secret))
            flushed = self.begin_flush(name)
            early = eventually(flushed, 2)
        ended = eventually(flushed, 60)
        self.saw("flush", early=early, ended=ended, stored=bool(files_with([self.store], [secret.encode()])))

    def damaged_records(self):
        """A bit flips in the newest record of the catalog and of each view, or the record is lost, while every node is down."""
        for how in "flipped", "missing":
            name = self.collection(range(20))
            self.must("entities/delete", name, filter="id in [3]")
            self.sealed(name)
            with self.n.killed(*self.k.nodes):
                ledgers = [folder for folder in self.store.rglob("records") if any(folder.iterdir())]
                assert len(ledgers) > 2, "the store has no records of views"
                for folder in ledgers:
                    newest = max((f for f in folder.iterdir() if f.name.isalnum()), key=lambda f: f.stat().st_mtime_ns)
                    spare = folder.with_name("spares") / newest.name
                    if spare.exists() and spare.read_bytes() == newest.read_bytes():
                        newest.unlink() if how == "missing" else flip_a_bit(newest, newest.stat().st_size // 2)
            self.settle()
            self.saw("damaged record", how=how, found=self.keys(name), expected=[key for key in range(20) if key != 3])

    def damaged_file(self):
        """A bit of a vector flips in a base file in the store, or in a query node's copy. The query nodes then restart one by one, or do not."""
        for where in "query node", "store":
            vector = [self.random.random() for _ in range(4)]
            name, marker = self.collection(range(1, 200)), struct.pack("4f", *vector)
            self.must("entities/upsert", name, data=[{"id": 0, "vector": vector}])
            files = self.compacted(name, marker)
            if where == "query node":
                owner = next(n for n in self.k.role("query") if files_with([self.k.nodes[n]["dir"]], [marker]))
                files = files_with([self.k.nodes[owner]["dir"]], [marker])
            for file in files:
                flip_a_bit(file, file.read_bytes().index(marker) + 2)
            for node in self.k.role("query") if where == "store" else []:
                with self.n.bad_disk("empty", node):
                    pass
                eventually(lambda: self.k.status(node).get("ready"), 10)
                time.sleep(2)
            replies = [self.rest("entities/get", name, id=[0], outputFields=["vector"], consistencyLevel="Strong", timeout=3) for _ in range(20)]
            answers = [[struct.pack("4f", *row["vector"]) == marker for row in reply["data"]] for reply in replies if reply["code"] == 0]
            mended = eventually(lambda: files_with([self.store], [marker]), 20)
            self.saw("damaged file", where=where, answered=len(answers), wrong=sum(a != [True] for a in answers), mended=bool(mended),
                     reported=self.k.cli("status").returncode == 1)
            self.must("collections/drop", name)
            self.settle()

    # Takedowns.

    def resent(self, call, applied, meanwhile):
        """pymilvus makes a call whose reply is lost. Once it has applied, somebody else acts. Then the connection breaks, and pymilvus resends the call."""
        relay = Relay(*self.k.gateways)
        sdk = connect.sdk(relay.address, timeout=5)
        call(sdk, True)
        with ThreadPoolExecutor() as pool:
            with relay.losing_replies():
                pending = pool.submit(call, sdk, False)
                assert eventually(applied, 20), "the first attempt did not apply"
                meanwhile()
                assert not pending.done(), "the call ended before it could be resent"
            error = pending.exception()
        sdk.close()
        return str(error or "ok")[:200]

    def resent_removals(self):
        exists = lambda name: self.must("collections/has", name)["has"]
        for drops in 0, 260:
            name = self.collection([1])

            def recreate():
                with ThreadPoolExecutor(2) as pool:
                    list(pool.map(lambda _: self.must("collections/drop", self.collection()), range(drops)))
                self.collection([2], name)
            reply = self.resent(lambda sdk, warm: warm or sdk.drop_collection(name), lambda: not exists(name), recreate)
            self.saw("resent removal", call=f"a drop, after {drops} others", reply=reply, found=self.keys(name), expected=[2])
        name = self.collection([1])
        reply = self.resent(lambda sdk, warm: warm or sdk.release_collection(name), lambda: self.keys(name) != [1], lambda: self.must("collections/load", name))
        self.saw("resent removal", call="a release", reply=reply, found=self.keys(name), expected=[1])
        name = self.collection([1])
        indexes = lambda: self.must("indexes/list", name)
        index, = indexes()
        again = lambda: self.must("indexes/create", name, indexParams=[{"fieldName": "vector", "indexName": index, "metricType": "IP"}])
        reply = self.resent(lambda sdk, warm: warm or sdk.drop_index(name, index), lambda: not indexes(), again)
        self.saw("resent removal", call="a drop of an index", reply=reply, found=indexes(), expected=[index])

    def resent_inserts(self):
        """An insert is resent after its row was taken down, and something has happened that could make the shard forget that."""
        backups = str(self.k.data / "backups")

        def large_delete(name):
            self.must("entities/delete", name, filter=f"id in {list(range(1000, 701_000))}")

        def restore(name):
            assert self.k.cli("backup", name, backups).returncode == 0
            self.must("collections/drop", name)
            assert self.k.cli("restore", name, backups).returncode == 0

        def recreation(name):
            self.must("collections/drop", name)
            self.collection([1], name)

        def restart(_):
            with self.n.killed(*self.k.role("stream")):
                pass
            self.settle()
        for event in large_delete, restart, restore, recreation:
            name = self.collection([1])

            def meanwhile():
                time.sleep(0.3)
                self.must("entities/delete", name, filter="id in [7]")
                event(name)
            reply = self.resent(lambda sdk, warm: sdk.insert(name, rows([1 if warm else 7])), lambda: self.keys(name) == [1, 7], meanwhile)
            self.saw("resent insert", after=event.__name__, reply=reply, found=self.keys(name), expected=[1])

    def reused_retry_id(self):
        """Two different takedowns bear one retry ID."""
        name, once, taken_down = "d" + uuid.uuid4().hex[:8], {"retry_id": uuid.uuid4().hex, "retry_expiry": int(time.time() * 1000) + 60_000}, []
        self.must("collections/create", name, dimension=4, params={"shardsNum": 1})
        self.must("entities/upsert", name, data=rows(range(3)))
        for key in 0, 1:
            with suppress(Failed):
                self.apis[0].send("Delete", pb.DeleteRequest(collection_name=name, expr=f"id in [{key}]"), once)
                taken_down.append(key)
        assert taken_down
        self.saw("reused retry ID", found=self.keys(name), expected=[key for key in range(3) if key not in taken_down])

    def stalled_drop(self):
        name = self.collection(range(5))
        healthy = eventually(lambda: self.k.cli("status").returncode == 0, 20)
        with self.n.killed(*self.k.role("stream")[1:]):
            time.sleep(3)
            self.saw("status", well=healthy, stalled=self.k.cli("status").returncode)
            reply = self.rest("collections/drop", name, timeout=40)
        self.settle()
        time.sleep(3)
        self.saw("stalled drop", outcome=reply.get("outcome", "ok" if reply["code"] == 0 else None), found=self.keys(name), expected=list(range(5)))

    def interrupted_drop(self):
        for point in "drop/marked", "drop/fenced":
            name, gateway = self.collection(range(5)), self.k.role("gateway")[0]
            self.k.page(gateway, "/failpoints/" + point, b"kill")
            self.rest("collections/drop", name, gateway=0)
            assert eventually(lambda: not self.k.alive(gateway), 5), f"the gateway did not reach {point}"
            ended = eventually(lambda: self.rest("collections/has", name, gateway=1).get("data") == {"has": False}, 60)
            write = self.rest("entities/insert", name, gateway=1, data=rows([9]))["code"]
            self.k.start(gateway)
            self.settle()
            self.saw("interrupted drop", point=point, ended=ended, write=write, found=self.keys(name))

    def rollbacks(self):
        """A collection is dropped and restored under its own name, three times from one backup, with takedowns between. The second restore is killed.
        A fourth follows the emptying of a staging copy, and its rows are released after one more takedown."""
        name, backups, live = self.collection(range(3000)), str(self.k.data / "backups"), set(range(3000))
        assert self.k.cli("backup", name, backups).returncode == 0

        def take_down():
            keys = self.random.sample(sorted(live), 5)
            self.must("entities/delete", name, filter=f"id in {keys}")
            live.difference_update(keys)
            self.must("collections/drop", name)

        def look(restore, status):
            found = self.keys(name, patience=2)
            opened = isinstance(found, list)
            self.saw("restore", restore=restore, status=status, opened=opened, undone=sorted(set(found) - live) if opened else [],
                     lost=len(live - set(found)) if opened else 0)
        take_down()
        look("first", self.k.cli("restore", name, backups).returncode)
        take_down()
        restore = self.k.spawn([BINARY, "restore", name, backups, "--node", self.k.data], "restore")
        assert eventually(lambda: self.must("collections/has", name)["has"], 30)
        restore.kill()
        look("killed", restore.wait())
        self.must("collections/drop", name)
        look("last", self.k.cli("restore", name, backups).returncode)
        self.must("collections/drop", name)
        assert self.k.cli("restore", name, backups, "--as", staging := name + "staging").returncode == 0
        self.must("entities/delete", staging, filter="id >= 0")
        self.must("collections/drop", staging)
        emptied = self.k.cli("restore", name, backups)
        counted = re.search(r"(\d+) were restored, (\d+) are held and (\d+) are banned", emptied.stdout)
        self.saw("held rows", status=emptied.returncode, counted=[int(n) for n in counted.groups()] if counted else [], found=self.keys(name, patience=2),
                 listed=len(self.k.cli("restore", name, backups, "--list-held").stdout.splitlines()))
        self.must("entities/delete", name, filter=f"id in [{live.pop()}]")
        look("released", self.k.cli("restore", name, backups, "--release-deleted-in", staging).returncode)
        self.must("collections/drop", name)
        for how in "a file of rows", "the manifest":
            name = self.collection(range(3000))
            assert self.k.cli("backup", name, backups).returncode == 0
            files = [f for f in Path(backups, name).rglob("*") if f.is_file() and (f.name == "manifest.json") == (how == "the manifest")]
            file = max(files, key=lambda f: f.stat().st_size)
            digits = [m.end() - 1 for m in re.finditer(rb"\d{14}[0-7]", file.read_bytes())]  # A timestamp stays a number.
            flip_a_bit(file, digits[0] if how == "the manifest" else file.stat().st_size // 2)
            status = self.k.cli("restore", name, backups, "--as", name + "copy").returncode
            self.saw("damaged backup", how=how, status=status, opened=isinstance(self.keys(name + "copy", patience=0), list))

    def filters(self):
        """Deletes by filters whose meaning is easily mistaken. Each may be refused, but must otherwise remove just the rows that arithmetic says."""
        big = 2 ** 53
        table = {1: {"price": 75}, 2: {"price": 25}, 3: {"price": -2_000_000}, big: {"price": 1000}, big + 1: {"price": 1000}, big + 1000: {"price": 1000}}
        for text, parameters, doomed in [
                ("price < -10**6", {}, [3]), ("price / 100 < 0.5", {}, [2, 3]), ("id == 2**53 + 1", {}, [big + 1]), ("id % 1e3 == 993", {}, [big + 1]),
                ("id in {keys}", {"keys": [big + 1, 2.0]}, [2, big + 1]), ("not (price > 50)", {}, [2, 3]), (f"id > {big}.0", {}, [big + 1, big + 1000])]:
            name = self.collection()
            self.must("entities/insert", name, data=[{"id": key, "vector": [1, 2, 3, 4], **fields} for key, fields in table.items()])
            reply = self.rest("entities/delete", name, filter=text, **({"exprParams": parameters} if parameters else {}))
            self.saw("delete by filter", filter=text, count=reply.get("data", {}).get("deleteCount"), outcome=reply.get("outcome"),
                     removed=sorted(set(table) - set(self.keys(name))), expected=doomed)
            self.must("collections/drop", name)

    # Operations.

    def imports(self):
        """A file whose keys repeat has one bad row. The import stops there, and is resumed on a mended file with the --skip that it gave."""
        name, file, total, distinct = self.collection(), self.k.data / "import.parquet", 40_000, 15_000

        def run(bad, *flags):
            vectors = [[float("nan") if n == bad else 1.0, 2, 3, 4] for n in range(total)]
            columns = {"id": [n % distinct for n in range(total)], "vector": pa.array(vectors, pa.list_(pa.float32())), "place": range(total), "text": ["x" * 400] * total}
            pq.write_table(pa.table(columns), file, row_group_size=5000)
            return self.k.cli("import", name, file, *flags)
        first = run(self.random.randrange(30_000, total))
        assert self.keys(name), "the import wrote nothing before the bad row, so there is nothing to resume"
        skip = re.search(r"--skip[ =](\d+)", first.stdout)
        second = run(None, "--skip", skip[1]) if skip else first
        found = {row["id"]: row["place"] for row in self.must("entities/query", name, filter="id >= 0", limit=16384, outputFields=["place"], consistencyLevel="Strong")}
        self.saw("import", stopped=first.returncode, resumed=second.returncode, said=first.stdout[-200:],
                 wrong=sum(found.get(n % distinct) != n for n in range(total - distinct, total)))
        name, value = self.collection(), bytes(range(240, 256))
        pq.write_table(pa.table({"id": [1], "vector": pa.array([[1, 2, 3, 4]], pa.list_(pa.float32())), "token": pa.array([value], pa.binary(16))}), file)
        self.saw("unsupported", call="an import of a binary column", refused=self.k.cli("import", name, file).returncode != 0 and self.keys(name) == [])

    def new_node(self, like):
        """Starts a node with the roles of another, at a new address and with an empty folder."""
        old, name = self.k.nodes[like], like + "-new"
        port = max(int(node["addr"].split(":")[1]) for node in self.k.nodes.values()) + 4
        changes = {like: name, old["addr"]: f"127.0.0.1:{port}", old["dir"]: old["dir"] + "-new"}
        self.k.nodes[name] = {**old, "name": name, "addr": changes[old["addr"]], "dir": changes[old["dir"]], "pid": None,
                              "status_url": f"{connect.scheme()}127.0.0.1:{port + 1}/status", "argv": [changes.get(word, word) for word in old["argv"]]}
        self.k.nodes[name]["pid"] = self.k.spawn(self.k.nodes[name]["argv"], name).pid
        return name

    def replacement(self):
        """A query node and a stream node join. Then a stream node that leads is lost, and stays away until its replicas have been replaced."""
        query, stream = self.new_node(self.k.role("query")[0]), self.new_node(self.k.role("stream")[0])
        joined = eventually(lambda: all(self.k.status(node).get("ready") for node in (query, stream)), 30)
        self.saw("new nodes", joined=joined, has_regions=eventually(lambda: any(Path(self.k.nodes[query]["dir"]).rglob("*.originals")), 60))
        victim = self.n.leader()

        def replaced():
            shards = re.findall(r"^c/\d+ +\S+ +(\S+)", self.k.cli("status").stdout, re.M)
            return shards and all(len(names) == 3 and victim not in names for names in (shard.split(",") for shard in shards))
        assert not replaced()
        with self.n.killed(victim):
            began = time.monotonic()
            done = eventually(replaced, 90)
            self.saw("replacement", seconds=time.monotonic() - began if done else None)

    def panics(self):
        """One collection's work panics on every node that reaches a certain point."""
        for point in self.random.sample(["gateway/read", "gateway/write", "gateway/view", "query/read", "query/apply", "index/job", "stream/replica", "coordinator/plan"], 4):
            name = self.collection(range(3))
            self.sealed(name)
            self.must("entities/delete", name, filter="id in [2]")
            count = lambda: sum(float(v) for n in self.k.nodes for v in re.findall(r"^tidewater_panics_total\S* (\S+)$", self.k.page(n, "/metrics") or "", re.M))
            before, began = count(), time.monotonic()

            def provoke():
                self.rest("entities/upsert", name, data=rows([1]), timeout=1)
                self.rest("entities/search", name, data=[[1, 2, 3, 4]], timeout=1)
                return count() > before or not all(map(self.k.alive, self.k.nodes))
            with self.n.points([(node, point, "panic " + name) for node in self.k.nodes]):
                assert eventually(provoke, 20), f"nothing panicked at {point}"
                time.sleep(1)
            self.saw("panic", point=point, during=[began, time.monotonic()], dead=[n for n in self.k.nodes if not self.k.alive(n)], found=self.keys(name, 60), expected=[0, 1])
            self.must("collections/drop", name)

    # Callers.

    def costly_reads(self):
        """A caller keeps reads with costly filters in flight, gives up on each after a second, and then leaves."""
        nested = f"id in {list(range(0, 600_000, 2))}"
        for _ in range(100):
            nested = f"({nested} or id in {[self.random.randrange(600_000) for _ in range(20)]})"
        remainders = " or ".join(f"(price + 1e308) % {n}.1e-300 == 5" for n in range(1, 300))
        patterns = " or ".join(f'info["tags"][0] like "%{n}%x%"' for n in range(5000))
        nodes = self.k.role("gateway") + self.k.role("query")

        def cores_used():
            ticks = lambda: sum(sum(map(int, Path(f"/proc/{self.k.nodes[n]['pid']}/stat").read_text().split()[13:15])) for n in nodes)
            start = ticks()
            time.sleep(2)
            return (ticks() - start) / os.sysconf("SC_CLK_TCK") / 2
        before = cores_used()
        for kind, text in ("nested lists", nested), ("remainders", remainders), ("patterns", patterns):
            began = time.monotonic()

            def ask(api):
                while time.monotonic() < began + 4:
                    try:
                        api.send("Query", pb.QueryRequest(collection_name="c", expr=text, output_fields=["count(*)"]), {"timeout": 1})
                    except Failed as failure:
                        assert failure.reply["code"] != 1100 or "costly" in failure.reply["error"], failure.reply
                        time.sleep(0.05)
            with ThreadPoolExecutor(4) as pool:
                list(pool.map(ask, self.apis[:2] * 2))
            ended = time.monotonic()
            time.sleep(1.5)
            self.saw("costly reads", filter=kind, during=[began, ended], cores_before=before, cores_after=cores_used())

    def limits(self):
        name = self.collection(range(10))
        search = lambda **body: self.rest("entities/search", name, **{"data": [[1, 2, 3, 4]], **body})
        insert = lambda data: self.rest("entities/upsert", name, data=data)

        def create(dimension=4, fields=2):
            schema = [{"fieldName": "id", "dataType": "Int64", "isPrimary": True}, {"fieldName": "v", "dataType": "FloatVector", "elementTypeParams": {"dim": dimension}}]
            return self.rest("collections/create", "d" + uuid.uuid4().hex, schema={"fields": schema + [{"fieldName": f"f{n}", "dataType": "Bool"} for n in range(fields - 2)]})
        for limit, most, call in [
                ("dimensions", 4096, lambda n: create(dimension=n)), ("fields", 64, lambda n: create(fields=n)),
                ("limit + offset", 16384, lambda n: search(limit=n - 5, offset=5)), ("vectors in a search", 16384, lambda n: search(limit=1, data=[[1, 2, 3, 4]] * n)),
                ("bytes of dynamic fields", 65536, lambda n: insert(rows([1], a="x" * (n - len('{"a":""}'))))),
                ("listed values", 1 << 20, lambda n: search(filter=f"id in {list(range(n))}")), ("rows in a request", 131072, lambda n: insert(rows(range(n))))]:
            within, beyond = call(most), call(most + 1)
            self.saw("limit", limit=limit, within=within["code"], beyond=beyond["code"], said=(within.get("message", "") + beyond.get("message", ""))[:300])
        self.must("collections/drop", name)

    def unsupported(self):
        name, vectors = self.collection(range(10)), [[1, 2, 3, 4]]
        for call, route, body in [
                ("a misspelt option", "entities/search", {"data": vectors, "fliter": "id > 5"}),
                ("a misspelt parameter", "entities/search", {"data": vectors, "searchParams": {"params": {"exakt": True}}}),
                ("grouping by two fields", "entities/search", {"data": vectors, "groupByFields": ["id", "id"]}), ("another partition", "entities/delete", {"filter": "id > 5", "partitionName": "p"}),
                ("another database", "entities/delete", {"filter": "id > 5", "dbName": "other"}), ("an edit by path", "entities/upsert", {"data": rows([11]), "fieldOps": [{"fieldName": "vector", "op": "PATH_REPLACE"}]})]:
            reply = self.rest(route, name, **body)
            self.saw("unsupported", call=call, refused=bool(reply["code"] and reply["message"]) and self.keys(name) == list(range(10)))
        for method in "CreateResourceGroup", "AlterCollection", "CreateCredential", "HybridSearch", "Import", "AddCollectionFunction":
            request, code = getattr(pb, method + "Request")(), 0
            if hasattr(request, "collection_name"):
                request.collection_name = name
            try:
                self.apis[0].send(method, request)
            except Failed as failure:
                code = failure.reply["code"]
            self.saw("unsupported", call=method, refused=bool(code))

    def index(self):
        name = self.collection(range(100))
        self.apis[0].send("DropIndex", pb.DropIndexRequest(collection_name=name, index_name=self.must("indexes/list", name)[0]))
        self.must("indexes/create", name, indexParams=[{"fieldName": "vector", "indexName": "v", "metricType": "IP"}])
        self.must("entities/delete", name, filter="id in [99]")
        best, = self.must("entities/search", name, data=[[1, 0, 0, 0]], limit=1, consistencyLevel="Strong")
        described, = self.must("indexes/describe", name, indexName="v")
        self.saw("index", best=best["id"], state=described["indexState"], rows=described["totalRows"])

    def open_ports(self):
        """Of a cluster with no security."""
        served = [header for header, value in [("Host", "evil.example"), ("Origin", "https://evil.example")] if self.rest("collections/has", "c", headers={header: value})["code"] == 0]
        for node in self.k.nodes.values():
            connection = http.client.HTTPConnection(node["status_url"].split("/")[2], timeout=5)
            connection.request("GET", "/status", headers={"Host": "evil.example"})
            served += [node["name"]] * (connection.getresponse().status == 200)
            connection.close()
        try:
            refusal = subprocess.run([BINARY, "node", "--api=0.0.0.0:19531"], cwd=self.k.data, text=True, capture_output=True, timeout=5).stderr
        except subprocess.TimeoutExpired:
            refusal = ""
        exposed = [address for node in self.k.nodes for address in self.k.listeners(node) if not address.startswith("127.")]
        self.saw("loopback", served=served, exposed=exposed, needs_consent="--insecure" in refusal)

    def security(self):
        secured.drill(self)

    # Loads, and other programs.

    recall_metric, steady_churn, backfill, saturation, build = loads.recall_metric, loads.steady_churn, loads.backfill, loads.saturation, programs.build

    def sdk_iterators(self):
        programs.sdk_iterators(self, rows)

    def versions(self):
        programs.versions(self, rows)

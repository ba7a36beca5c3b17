"""A client that is the only writer of a collection of its own, so that it knows exactly what every read must return.
It repeats each write until it is acknowledged. The collection swells and empties, and is dropped, redefined, backed up and restored."""
import json, os, subprocess, time, uuid

import numpy as np
from pymilvus import DataType, MilvusClient

import connect
from model import mix, scores

FILTERS = [(lambda n: f"small == {n % 7}", lambda r, n: r["small"] == n % 7), (lambda n: f"weight < {n / 8}", lambda r, n: r["weight"] < n / 8),
           (lambda n: 'state == "new"', lambda r, n: r["state"] == "new"), (lambda n: "medium is null", lambda r, n: r["medium"] is None),
           (lambda n: f"not (medium > {n})", lambda r, n: r["medium"] is not None and r["medium"] <= n),
           (lambda n: f"ver % 3 != {n % 3}", lambda r, n: r["ver"] % 3 != n % 3), (lambda n: f"ver % 500 == {n % 500}", lambda r, n: r["ver"] % 500 == n % 500),
           (lambda n: f'state != "used" and small >= {n % 7}', lambda r, n: r["state"] != "used" and r["small"] >= n % 7), (lambda n: "ver >= 0", lambda r, n: True)]
DEFAULTS = {"small": 3, "state": "new"}


class Over(Exception):
    pass


def written(ver):
    h = ver * 2654435761 >> 7
    row = {"ver": ver, "weight": h % 1000 / 8, "medium": None if h % 5 == 0 else h % 997}
    return row | ({"small": h % 7} if h % 3 else {}) | ({"state": ["used", "", "worn"][h // 4 % 3]} if h % 4 else {})


def stored(ver):
    return DEFAULTS | written(ver)


class Keeper:
    def __init__(self, c):
        self.c, self.r, self.sdks, self.ver, self.names, self.backup = c, c.random, {}, 0, 0, None
        self.name = f"kept{c.number}"

    def note(self, op, **more):
        self.c.note({"op": "keeper " + op, "collection": self.name, "client": self.c.number, "sent": time.monotonic(), "ended": time.monotonic(), "outcome": "ok", **more})

    def judge(self, promise, ok, why):
        self.note("judged", promise=promise, held=bool(ok), why="" if ok else why())

    def insist(self, op, act, **facts):
        """Makes a call, through any gateway, until it succeeds."""
        began = time.monotonic()
        for self.attempts in range(1, 10 ** 6):
            g, sent = self.r.randrange(len(self.c.config["gateways"])), time.monotonic()
            try:
                if g not in self.sdks:
                    self.sdks[g] = connect.sdk(self.c.config["gateways"][g])
                reply = act(self.sdks[g])
                self.note(op, api="pymilvus", gateway=g, sent=sent, **facts)
                return reply
            except Exception as error:
                self.note(op, api="pymilvus", gateway=g, sent=sent, outcome="unknown", error=str(getattr(error, "message", error))[:300], **facts)
            if self.c.stop.wait(0.2):
                self.judge("P57", time.monotonic() - began < 100, lambda: f"{op} of {self.name} failed for 100 s")
                raise Over

    def once(self, op, act, **facts):
        ids = {}  # A new retry ID is taken only after the last has expired.
        def attempt(sdk):
            if time.time() > ids.get("until", 0):
                ids.update(until=(until := time.time() + 100), id=f"tidewater-retry:{uuid.uuid4().hex}:{int(until * 1000)}")
            return act(sdk, client_request_id=ids["id"], timeout=8)
        return self.insist(op, attempt, **facts)

    def key(self, n):
        return f"{n * 7919 % 100003}/{'é' * (n % 5)}" if self.strings else (n * 0x9E3779B97F4A7C15) % (1 << 64) - (1 << 63)

    def vectors(self, vers):
        """The clusters drift, so that new rows lie where no old ones do."""
        vers, column = np.asarray(vers, np.int64)[:, None], np.arange(self.dim)
        uniform = lambda seeds: (mix(seeds * 256 + column) >> np.uint64(40)).astype("f4") / 2 ** 23 - 1
        return 2 * uniform(-1 - (vers // 20000 * 8 + vers % 8)) + uniform(vers) * 0.7

    def create(self):
        r = self.r
        self.dim, self.strings, self.metric, self.rows, self.backup = r.choice([4, 17, 48]), r.random() < 0.5, r.choice(["L2", "IP", "COSINE"]), {}, None
        schema, shards = MilvusClient.create_schema(), r.choice([1, 2, 5])
        schema.add_field("id", *([DataType.VARCHAR] if self.strings else [DataType.INT64]), is_primary=True, **({"max_length": 40} if self.strings else {}))
        schema.add_field("vector", DataType.FLOAT_VECTOR, dim=self.dim).add_field("ver", DataType.INT64).add_field("weight", DataType.FLOAT)
        schema.add_field("medium", DataType.INT16, nullable=True).add_field("small", DataType.INT8, default_value=np.int8(3))
        schema.add_field("state", DataType.VARCHAR, max_length=9, default_value="new")
        self.insist("create", lambda s: s.create_collection(self.name, schema=schema, num_shards=shards, timeout=8), shards=shards, dim=self.dim, strings=self.strings)
        self.index("vector", "AUTOINDEX", metric_type=self.metric)

    def index(self, field, kind, **more):
        params = MilvusClient.prepare_index_params(field, index_type=kind, index_name=field, **more)
        self.insist("index", lambda s: s.create_index(self.name, params, timeout=8, sync=False), field=field, **more)

    def put(self, sizes=(1, 10, 300, 3000, 3000, 9000)):
        space = self.c.config["keeper_keys"]
        keys = [self.key(n) for n in self.r.sample(range(space), min(space, self.r.choice(sizes)))]
        vers = range(self.ver, self.ver + len(keys))
        data = [{"id": k, "vector": v, **written(ver)} for k, ver, v in zip(keys, vers, self.vectors(vers).tolist())]
        verb = self.r.choice(["insert", "upsert"])
        self.once(verb, lambda s, **o: getattr(s, verb)(self.name, data, **o), first=self.ver, rows=len(keys))
        self.ver += len(keys)
        self.rows.update(zip(keys, vers))
        return keys

    def where(self):
        (text, test), n = self.r.choice(FILTERS), self.r.randrange(1000)
        return text(n), {k: v for k, v in self.rows.items() if test(stored(v), n)}

    def delete(self, by_filter):
        if by_filter:  # An attempt that lingers cannot match a later row.
            text, keys = self.where()
            text, keys = f"({text}) and ver < {self.ver}", list(keys)
            began = time.monotonic()
            reply = self.insist("delete", lambda s: s.delete(self.name, filter=text, timeout=8), filter=text, rows=len(keys))
            count = reply.get("delete_count", 0) if isinstance(reply, dict) else len(reply)
            self.note("counted", got=count, rows=len(keys), attempts=self.attempts, sent=began)
        else:
            keys = self.r.sample(list(self.rows), min(len(self.rows), self.r.choice([1, 20, 500, 4000]))) or [self.key(0)]
            self.once("delete", lambda s, **o: s.delete(self.name, ids=keys, **o), rows=len(keys))
        for key in keys:
            self.rows.pop(key, None)
            if self.backup:
                self.backup.pop(key, None)
        some = self.r.sample(keys, min(len(keys), 200))
        if some:
            got = self.insist("get", lambda s: list(s.get(self.name, some, output_fields=["ver"], consistency_level="Bounded", timeout=8)))
            self.judge("P40", not got, lambda: f"{len(got)} deleted rows were returned: {got[:3]}")
        return keys

    def compare(self, promise, got, want, what):
        have = {row["id"]: row["ver"] for row in got}
        self.judge(promise, have == want and len(got) == len(want), lambda: f"{what}: {len(got)} rows for {len(want)}; (key, got, wanted) " + str(
            [(k, have.get(k), want.get(k)) for k in have.keys() | want.keys() if have.get(k) != want.get(k)][:5]))
        whole = [row for row in got if "state" in row]
        for row, vector in zip(whole, self.vectors([row["ver"] for row in whole]) if whole else []):
            if any(row[f] != v for f, v in stored(row["ver"]).items()) or not np.array_equal(np.array(row["vector"], "f4"), vector):
                return self.judge("P28", False, lambda: f"{row} was written as {stored(row['ver'])}")
        if whole:
            self.judge("P28", True, None)

    def ordered(self, keys):
        return sorted(keys, key=lambda k: k.encode() if self.strings else k)

    def verify(self, keys=()):
        r, strong = self.r, {"consistency_level": "Strong", "timeout": 8}
        text, want = self.where()
        for expr, n in (text, len(want)), ("", len(self.rows)):
            got = self.insist("count", lambda s: s.query(self.name, expr, output_fields=["count(*)"], **strong)[0]["count(*)"], filter=expr, rows=n)
            self.judge("P31", got == n, lambda: f"count of {expr!r} is {got}, not {n}")
        some = list({*r.sample(keys, min(len(keys), 50)), *(self.key(r.randrange(self.c.config["keeper_keys"])) for _ in range(50))})
        got = self.insist("get", lambda s: list(s.get(self.name, some, output_fields=["*"], **strong)))
        self.compare("P33", got, {k: self.rows[k] for k in some if k in self.rows}, "get")
        limit, offset = r.choice([1, 30, 2000]), r.choice([0, 0, 500])
        got = self.insist("query", lambda s: list(s.query(self.name, text, output_fields=["ver"], limit=limit, offset=offset, **strong)), filter=text)
        self.compare("P32", got, {k: want[k] for k in self.ordered(want)[offset:offset + limit]}, f"query {text} {offset}+{limit}")
        own = [self.rows[k] for k in keys[:20] if k in want]
        query, k = self.vectors([r.choice(own or [r.randrange(self.ver + 1)])])[0], r.choice([1, 10, 10, 300])
        sign = 1 if self.metric == "L2" else -1
        best = np.sort(sign * scores(self.metric, query, self.vectors(list(want.values()))))[:k] if want else np.array([])
        for exact in True, False:
            hits = self.insist("search", lambda s: list(s.search(self.name, [query.tolist()], filter=text, limit=k, output_fields=["ver"],
                                                                 search_params={"params": {"exact": exact}}, **strong)[0]), filter=text, exact=exact)
            self.compare("P14", [{"id": h["id"], "ver": h["entity"]["ver"]} for h in hits], {h["id"]: want.get(h["id"]) for h in hits}, f"search {text}")
            self.judge("P26", len(hits) == len(best), lambda: f"search {text}, exact {exact}: {len(hits)} rows for {len(best)}")
            if hits and len(hits) == len(best):
                true, given = sign * scores(self.metric, query, self.vectors([h["entity"]["ver"] for h in hits])), sign * np.array([h["distance"] for h in hits])
                self.judge("P25", np.allclose(given, true, rtol=0.001 if exact else 0.01, atol=1e-5), lambda: f"{self.metric} exact {exact}: scores {given[:5]} for {true[:5]}")
                if exact:
                    self.judge("P16", np.allclose(np.sort(true), best, rtol=0.002, atol=1e-5), lambda: f"{self.metric} {text}: {true[:5]} for {best[:5]}")
                else:
                    self.note("recall", recall=float((true <= best[-1] + 1e-9).mean()))

    def scan(self, promise):
        got = []
        while page := self.insist("query", lambda s: list(s.query(self.name, f"id > {json.dumps(got[-1]['id'], ensure_ascii=False)}" if got else "",
                                                                 output_fields=["ver"], limit=16000, consistency_level="Strong", timeout=8))):
            got += page
        self.compare(promise, got, self.rows, "every row")

    def iterate(self):
        """Writes between the pages of an iterator, which must give its snapshot less the rows deleted before each page."""
        text, want = self.where()
        pages = self.insist("iterator", lambda s: s.query_iterator(self.name, batch_size=max(50, len(want) // 4), filter=text, output_fields=["ver"], timeout=8))
        got, gone = [], set()
        while True:
            try:
                page = pages.next()
            except Exception as error:
                return self.note("page", api="pymilvus", outcome="unknown", error=str(error)[:300])
            if not page:
                break
            got += page
            gone.update(self.delete(False)) if self.r.random() < 0.5 else self.put((10, 3000))
        seen = {row["id"] for row in got}  # pymilvus may have read ahead, so a deleted row may be there or not.
        self.compare("P34", got, {k: v for k, v in want.items() if k not in gone or k in seen}, f"iterator {text}")

    def tool(self, *args):
        sent = time.monotonic()
        try:
            done = subprocess.run([os.environ["TIDEWATER"], *args, "--node", self.c.config["data"]], text=True, capture_output=True, timeout=30)
            error = done.returncode and (done.stderr[-300:] or "failed")
            if args[0] == "restore":
                self.judge("P114", done.returncode != 3, lambda: f"rows were left out for another collection's deletes: {error}")
        except subprocess.TimeoutExpired:
            error = "did not end"
        self.note(args[0], api="tool", sent=sent, args=args, **({"outcome": "unknown", "error": error} if error else {"said": done.stdout[-600:]}))
        return not error

    def drop(self, name):
        self.insist("drop", lambda s: s.drop_collection(name, timeout=8), name=name)

    def roll_back(self):
        """Takes a backup, or restores the last one and goes on in the copy."""
        if self.backup is None:
            self.place = f"{self.c.config['data']}/kept-{uuid.uuid4().hex}"
            self.backup = dict(self.rows) if self.tool("backup", self.name, self.place) else None
            return
        self.names += 1
        old, new = self.name, f"kept{self.c.number}_{self.names}"
        if early := self.r.random() < 0.5:
            self.drop(old)
            new = old
        for _ in range(4):
            if self.tool("restore", old, self.place, "--as", new):
                self.name, self.rows, self.backup = new, self.backup, None
                self.scan("P96")
                return early or self.drop(old)
            self.drop(new)
        if early:
            self.create()

    def step(self):
        r, keys = self.r, []
        match r.choices(["put", "keys", "filter", "iterate", "upkeep", "index", "metric", "roll back", "anew", "scan"], [36, 14, 9, 5, 6, 4, 3, 10, 1, 4])[0]:
            case "put": keys = self.put()
            case "keys": keys = self.delete(False)
            case "filter": keys = self.delete(True)
            case "iterate": self.iterate()
            case "upkeep": self.insist("compact", lambda s: s.compact(self.name, timeout=8))
            case "index": self.index(r.choice(["small", "weight", "state", "medium"]), "INVERTED")
            case "metric" if self.backup is None:
                self.metric = r.choice(["L2", "IP", "COSINE"])
                self.insist("release", lambda s: s.release_collection(self.name, timeout=8))
                self.insist("drop index", lambda s: s.drop_index(self.name, "vector", timeout=8))
                self.index("vector", "AUTOINDEX", metric_type=self.metric)
                self.insist("load", lambda s: s.load_collection(self.name, timeout=8))
            case "roll back": self.roll_back()
            case "anew":
                self.drop(self.name)
                self.create()
            case "scan": self.scan("P39")
        self.verify(keys)


def keeper(c):
    k = Keeper(c)
    try:
        k.create()
        while not c.stop.wait(c.random.random() * c.config["keeper_pause"]):
            k.step()
        k.scan("P2")
    except Over:
        pass


def judge(verdict, calls, faults):
    for call in calls:
        match call["op"]:
            case "keeper judged": verdict.judge(call["promise"] + " keeper", call["held"], call["why"], {k: call[k] for k in ("collection", "sent")})
            case "keeper recall": verdict.recall["keeper"].append(call["recall"])
            case "keeper counted":  # After a fault pymilvus may have resent the delete, and the count is that of the last attempt.
                calm = call["attempts"] == 1 and not any(f["began"] < call["ended"] and call["sent"] < f["well"] for f in faults if f["kind"] == "fault")
                verdict.judge("P46 keeper", call["got"] == call["rows"] if calm else call["got"] <= call["rows"], "a delete by filter miscounted", call)

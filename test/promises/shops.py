"""Clients that each run a shop: a collection whose rows they edit, move to another collection and take down. shop_rules.py judges their record.

A key is listed once and never again, so any row that is shown after its takedown has come back.
Keys come in batches, and each has a bit of its own, so a facet's sum tells which rows it counted."""
import datetime
import itertools
import json
import math
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

from pymilvus import DataType, MilvusClient

import connect
import hybrid
from apis import Failed, post

BATCH = 32
TIMEOUT = 8
EDITED = ["price", "stock", "colour"]  # The last is a dynamic field.
OUTPUT = [*EDITED, "tags", "version", "revision", "generation"]
NEWEST = {"field": "version", "op": "gt"}


class Over(Exception):
    """The run has ended."""


def vector(key):
    return [math.sin(key // BATCH * (i + 1)) * 10 + math.cos(key * (i + 1)) for i in range(8)]


def whole_row(key, **fields):
    blank = dict.fromkeys(OUTPUT, 0) | {"tags": []}
    return blank | {"id": key, "vector": vector(key), "batch": key // BATCH, "bit": 1 << key % BATCH, "seller": key % 5} | fields


def keys_of(batch):
    return list(range(batch * BATCH, (batch + 1) * BATCH))


def retry_id():
    now = int(time.time() * 1000)
    return f"tidewater-retry:{uuid.uuid4().hex}:{now + 100_000}:{now}"


def shown(rows):
    return {"shown": [row["id"] for row in rows]}


class Shop:
    def __init__(self, c, relay):
        self.c, self.r, self.name = c, c.random, f"shop{c.number}"
        self.relays = [relay(address) for address in c.config["gateways"]]
        self.sdks, self.pool = {}, ThreadPoolExecutor(16)
        self.numbers, self.batches = itertools.count(1), itertools.count()
        self.hybrid = c.config.get("hybrid", False)
        self.field = {"anns_field": "vector"} if self.hybrid else {}
        self.prices = {}  # that edits have sent, by batch
        self.audited, self.taken_down = c.config.get("audit", False), []

    def row(self, key, **fields):
        return whole_row(key, **fields) | (hybrid.fields(key, key // BATCH) if self.hybrid else {})

    def sdk(self, address):
        if address not in self.sdks:
            try:
                self.sdks[address] = connect.sdk(address)
            except Exception as error:
                raise Failed(repr(error), "unsent") from error
        return self.sdks[address]

    def call(self, op, act, via=None, api="pymilvus", **facts):
        """Makes and records one call. act takes pymilvus's client, or the address for REST, and returns what to add to the record."""
        address = via or self.r.choice(self.c.config["gateways"])
        entry = {"op": "shop " + op, "collection": self.name, "api": api, "address": address, "sent": time.monotonic(), **facts}
        try:
            entry.update(act(address if api == "rest" else self.sdk(address)) or {}, outcome="ok")
        except Failed as failure:
            entry.update(failure.reply)
        except Exception as error:  # noqa: BLE001 (pymilvus raises many kinds)
            message = str(getattr(error, "message", error))
            entry.update(outcome="refused" if message.startswith("refused") else "unknown", error=message[:300])
        entry["ended"] = time.monotonic()
        self.c.note(entry)
        if op == "takedown" and self.audited:
            self.taken_down.append(facts["keys"][0])
        return entry

    def insist(self, op, act, **facts):
        while (done := self.call(op, act, **facts))["outcome"] != "ok":
            if self.c.stop.wait(0.2):
                raise Over
        return done

    def rest(self, address, route, **body):
        headers = {"client-request-unixmsec": str(int(time.time() * 1000))}
        reply = post(connect.http_connection(address, TIMEOUT), route, body if "jobId" in body else {"collectionName": self.name, **body}, headers)
        if reply["code"] != 0:
            raise Failed(reply["message"], reply.get("outcome", "unknown"), reply["code"])
        return reply["data"]

    def together(self, *jobs):
        for pending in [self.pool.submit(job) for job in jobs]:
            pending.result()

    def pause(self):
        if self.taken_down:
            self.audit(self.r.choice([self.taken_down[-1], self.r.choice(self.taken_down)]))
        if self.c.stop.wait(self.r.choice(self.c.config["shop_pauses"])):
            raise Over

    def create(self, name, expiring=False):
        schema = MilvusClient.create_schema(enable_dynamic_field=True)
        schema.add_field("id", DataType.INT64, is_primary=True).add_field("vector", DataType.FLOAT_VECTOR, dim=8)
        for field in "batch", "bit", "seller", "price", "stock", "version", "revision", "generation":
            schema.add_field(field, DataType.INT64)
        schema.add_field("tags", DataType.ARRAY, element_type=DataType.INT64, max_capacity=4096)
        if self.hybrid:
            hybrid.add_fields(schema)
        if expiring:
            schema.add_field("ends", DataType.TIMESTAMPTZ, nullable=True)
        options = {"properties": {"ttl_field": "ends"}} if expiring else {}
        index = MilvusClient.prepare_index_params("vector", index_type="AUTOINDEX", metric_type="L2")
        self.insist("create", lambda s: s.create_collection(name, schema=schema, num_shards=2, timeout=TIMEOUT, **options))
        self.insist("index", lambda s: s.create_index(name, index, timeout=TIMEOUT, sync=False))

    def insert(self, rows, **options):
        return lambda s: {"count": s.insert(self.name, rows, timeout=TIMEOUT, **options)["insert_count"]}

    def list_batches(self, count, partition="", **fields):
        batches = [next(self.batches) for _ in range(count)]
        keys = [key for batch in batches for key in keys_of(batch)]
        self.insist("list", self.insert([self.row(key, **fields) for key in keys], partition_name=partition, client_request_id=retry_id()), keys=keys)
        return batches

    def take_down(self, keys):
        why = {"reason": f"case {next(self.numbers)}"} if self.audited else {}

        def delete(s):
            s.delete(self.name, ids=keys, timeout=TIMEOUT, **({"client_request_id": "reason:" + why["reason"]} if why else {}))

        def ban(address):
            self.rest(address, "bans/create", id=keys, reason=why.get("reason", "counterfeit"))
        if self.r.random() < 0.75:
            self.call("takedown", delete, how="delete", keys=keys, **why)
        else:
            self.call("takedown", ban, api="rest", how="ban", keys=keys, **why)
        self.look(keys[0] // BATCH, like=keys[0])

    def audit(self, key, **facts):
        def act(address):
            status = self.c.config["gateway_status"][self.c.config["gateways"].index(address)]
            with connect.open_url(status.replace("/status", f"/admin/v1/audit?collection={self.name}&key={key}"), timeout=TIMEOUT) as reply:
                found = json.load(reply)
            return {"records": found["takedowns"], "warnings": found.get("warnings")}
        token = connect.authority() and connect.TOKEN_NAME
        self.call("audit", act, api="rest", key=key, token=token, wall_minus_monotonic=time.time() - time.monotonic(), **facts)

    def edit(self, keys, fields, via=None, timeout=TIMEOUT, **facts):
        """A partial update. It appends to the tags, and has a write condition if it has a version."""
        rows, options, body = [{"id": key, **fields} for key in keys], {}, {}
        if "vector" in fields:
            rows = [self.row(key) for key in keys]
        elif "tags" in fields:
            options, body = {"field_ops": {"tags": "array_append"}}, {"fieldOps": [{"fieldName": "tags", "op": "ARRAY_APPEND"}]}
        elif "version" in fields:
            options, body = {"write_condition": NEWEST | {"on_missing": "skip"}}, {"writeCondition": NEWEST | {"onMissing": "skip"}}
        if self.hybrid and "price" in fields:
            rows = [row | {"title": hybrid.title(row["id"] // BATCH, fields["price"])} for row in rows]
            self.prices.setdefault(keys[0] // BATCH, []).append(fields["price"])
        if "retry_id" in facts:
            options["client_request_id"] = facts["retry_id"]

        def by_sdk(s):
            return {"written": list(s.upsert(self.name, rows, partial_update=True, timeout=timeout, **options)["ids"])}

        def by_rest(address):
            return {"written": self.rest(address, "entities/upsert", data=rows, partialUpdate=True, **body)["upsertIds"]}
        if facts or self.r.random() < 0.6:
            return self.call("edit", by_sdk, via, keys=keys, fields=fields, **facts)
        return self.call("edit", by_rest, api="rest", keys=keys, fields=fields)

    def get(self, keys, level="Strong", via=None, **facts):
        def act(s):
            rows = list(s.get(self.name, keys, output_fields=OUTPUT, consistency_level=level, timeout=3))
            return shown(rows) | {"rows": [{field: row.get(field) for field in OUTPUT} | {"tags": list(row["tags"])} for row in rows]}
        return self.call("read", act, via, kind="get", level=level, covers=keys, complete=True, **facts)

    def look(self, batch, like=None):
        """Reads a batch in one of several ways. A complete read must show every live row of the batch."""
        keys, level = keys_of(batch), self.r.choice(["Strong", "Bounded", "Bounded"])
        like = self.r.choice(keys) if like is None else like
        anywhere = {"collection_name": self.name, "consistency_level": level, "timeout": 3}
        within, near = anywhere | {"filter": f"batch == {batch}"}, {"data": [vector(like)]} | self.field
        if self.hybrid and self.r.random() < 0.7:
            kind = self.r.choice(hybrid.KINDS)
            read = hybrid.read(kind, batch, BATCH, anywhere, vector(like))
            self.call("read", lambda s: shown(read(s)), kind=kind, level=level, covers=keys, complete=True)
            if batch in self.prices:
                price = self.r.choice(self.prices[batch][-3:])
                self.call("read", lambda s: hybrid.compare(s, price, BATCH, anywhere), kind="comparison", level=level, covers=keys)
            return

        def facets(s):
            groups = list(s.query(**within, group_by_fields=["seller"], output_fields=["seller", "count(*)", "sum(bit)"]))
            return {"shown": [key for group in groups for key in keys if group["sum(bit)"] >> key % BATCH & 1], "count": sum(g["count(*)"] for g in groups)}
        kind, facts, act = self.r.choice([
            ("search", {}, lambda s: shown(s.search(**anywhere, **near, limit=BATCH)[0])),
            ("search by ID", {"like": like, "complete": True}, lambda s: shown(s.search(**within, **self.field, ids=[like], limit=BATCH)[0])),
            ("grouped search", {}, lambda s: shown(s.search(**anywhere, **near, limit=5, group_by_field="seller", group_size=3)[0])),
            ("strictly grouped search", {"complete": True},
             lambda s: shown(s.search(**within, **near, limit=5, group_by_field="seller", group_size=7, strict_group_size=True)[0])),
            ("ordered search", {"complete": True}, lambda s: shown(s.search(**within, **near, limit=BATCH, order_by_fields=[{"field": "bit"}])[0])),
            ("ordered query", {"complete": True}, lambda s: shown(s.query(**within, limit=BATCH, order_by=["bit:asc"], output_fields=["bit"]))),
            ("facets", {"complete": True}, facets),
        ])
        self.call("read", act, kind=kind, level=level, covers=keys, **facts)

    @contextmanager
    def paging(self, batch):
        """Reads the first page of a search before the body, and the others after it."""
        search = {"collection_name": self.name, "data": [vector(batch * BATCH)], "filter": f"batch == {batch}", "consistency_level": "Bounded", "timeout": 3} | self.field
        kind, session, pages = self.r.choice(["search iterator", "retained page"]), uuid.uuid4().hex, None
        address, offsets = self.r.choice(self.c.config["gateways"]), itertools.count(0, 12)

        def act(s):
            nonlocal pages
            if kind == "retained page":
                params = {"params": {"page_retain_order": True, "page_session": session}}
                return shown(s.search(**search, limit=12, offset=next(offsets), search_params=params)[0])
            pages = pages or s.search_iterator(**search, batch_size=12)
            return shown(pages.next() or [])

        def turn():
            return self.call("read", act, address, kind=kind, level="Bounded", covers=keys_of(batch), session=session).get("shown")
        more = turn()
        yield
        for _ in range(3):
            more = more and turn()

    def watch(self, batch):
        for _ in range(3):
            self.look(batch)
        self.get(keys_of(batch), self.r.choice(["Strong", "Bounded"]))

    def sweep(self):
        """Reads every key that this shop has used."""
        for first in range(0, next(self.batches), 50):
            self.get(list(range(first * BATCH, (first + 50) * BATCH)), closing=True)
        self.together(*[lambda key=key: self.audit(key, closing=True) for key in self.r.sample(self.taken_down, min(64, len(self.taken_down)))])


def race_edits(shop, keys):
    """Edits each field of some rows at once, and may take one of them down meanwhile."""
    def edit(field):
        for _ in range(2):
            n = next(shop.numbers)
            version = n + 1000 * shop.r.randrange(n)
            shop.edit(keys, {"tags": {"tags": [n]}, "version": {"version": version, "revision": version}}.get(field, {field: n}))

    def take_down():
        time.sleep(shop.r.random() * 0.04)
        shop.take_down(keys[:1])
    jobs = [lambda field=field: edit(field) for field in [*EDITED, "tags", "tags", "version", "version"]]
    shop.together(*jobs, *[take_down] * (shop.r.random() < 0.5))


def resend_edit(shop, keys):
    """Has an edit sent again or delivered late, after another edit or a takedown of its rows."""
    r, n = shop.r, next(shop.numbers)
    relay, fields, play = r.choice(shop.relays), r.choice([{"tags": [n]}, {"tags": [n], "price": n}]), r.choice(["lost reply", "lost reply", "held", "retry ID"])

    def interfere():
        r.choice([lambda: None, lambda: shop.edit(keys, {"price": next(shop.numbers)}), lambda: shop.take_down(keys[:1])])()
    if shop.get(keys, via=relay.address)["outcome"] != "ok":
        return
    if play == "lost reply":
        with relay.losing_replies():
            pending = shop.pool.submit(shop.edit, keys, fields, relay.address, resent=play)
            for _ in range(5):
                if all(n in row["tags"] for row in shop.get(keys).get("rows", [])):
                    break
            interfere()
        pending.result()
    elif play == "held":
        with relay.holding_requests(0.2):
            shop.edit(keys, fields, relay.address, timeout=0.4, resent=play)
            interfere()
    else:
        once = retry_id()
        shop.edit(keys, fields, retry_id=once, resent=play)
        interfere()
        shop.edit(keys, fields, retry_id=once, resent=play)


def edits(shop):
    r = shop.r
    shop.create(shop.name)
    batches = shop.list_batches(40)
    while True:
        batch = r.choice(r.choice([batches, batches[-2:]]))
        keys = r.sample(keys_of(batch), r.choice([1, 4]))
        with shop.paging(batch):
            r.choice([race_edits, resend_edit])(shop, keys)
        read = shop.get(keys)
        if read["outcome"] == "ok":  # Even an edit that has every field creates no row.
            absent = [key for key in keys if key not in read["shown"]] + [-next(shop.numbers)]
            shop.edit(absent, {"vector": True})
            shop.get(absent)
        shop.watch(batch)
        if r.random() < 0.2:
            batches += shop.list_batches(2)
        shop.pause()


def change_model(shop, generation, batches):
    """Follows the guide's steps for a new embedding model, while another thread takes rows down through the alias."""
    old, new = (f"{shop.name}_{g}" for g in (generation - 1, generation))

    def move():
        shop.insist("forward", lambda s: s.alter_collection_properties(old, {"tidewater.forward_takedowns_to": new}, timeout=TIMEOUT))
        keys = shop.insist("scan", lambda s: shown(s.query(old, "id >= 0", output_fields=["id"], consistency_level="Strong", timeout=TIMEOUT)))["shown"]
        time.sleep(0.3)
        rows = [shop.row(key, generation=generation) for key in keys]
        shop.insist("copy", lambda s: {"count": s.upsert(new, rows, write_condition=NEWEST, timeout=TIMEOUT)["upsert_count"]}, offered=len(rows))
        shop.insist("rewrite", rewrite(old))
        shop.insist("switch", lambda s: s.alter_alias(new, shop.name, timeout=TIMEOUT), generation=generation)
        for address in shop.c.config["gateways"]:
            shop.get(keys_of(batches[-1]), "Bounded", address)
        shop.together(copy_late, lambda: shop.call("takedown", delete_rewritten, how="delete by filter", keys=rewritten))
        shop.get(keys_of(owed))

    def rewrite(name):
        rows = [shop.row(key, generation=generation - (name == old), version=1, stock=-generation) for key in rewritten]
        return lambda s: {"count": s.upsert(name, rows, write_condition=NEWEST, timeout=TIMEOUT)["upsert_count"]}

    def copy_late():
        time.sleep(shop.r.random() * shop.r.choice([0.03, 1]))
        shop.insist("copy", rewrite(new))

    def delete_rewritten(s):
        s.delete(shop.name, filter=f"stock == {-generation}", timeout=TIMEOUT)

    def moderate():
        while not moving.done():
            batch = shop.r.choice(batches)
            with shop.paging(batch):
                shop.take_down(shop.r.sample(keys_of(batch), 2))
            time.sleep(0.02)

    def take_down():
        while not moving.done():
            shop.take_down([shop.r.choice(keys_of(shop.r.choice(batches)))])
            time.sleep(0.01)
    shop.create(new)
    [owed] = shop.list_batches(1, generation=generation - 1)
    rewritten = keys_of(owed)[:-2]  # Their copies are still under way at the switch, and only their new values match the filter.
    moving = shop.pool.submit(move)
    shop.together(moderate, take_down, moving.result)


def aliases(shop):
    def drop(name):
        shop.insist("drop", lambda s: s.drop_collection(name, timeout=TIMEOUT))
    shop.create(shop.name + "_0")
    shop.insist("switch", lambda s: s.create_alias(shop.name + "_0", shop.name, timeout=TIMEOUT), generation=0)
    batches = []
    for generation in itertools.count(1):
        batches += shop.list_batches(3, generation=generation - 1)
        change_model(shop, generation, batches[-6:])
        shop.get([key for batch in batches[-9:] for key in keys_of(batch)])
        shop.watch(shop.r.choice(batches))
        if generation >= 3:
            drop(f"{shop.name}_{generation - 3}")
        shop.pause()


def drop_partition(shop, name):
    """Fills a partition, and drops it while more rows arrive. Returns whether each of their outcomes is known."""
    def create(s):
        if not s.has_partition(shop.name, name, timeout=TIMEOUT):
            s.create_partition(shop.name, name, timeout=TIMEOUT)

    def insert():
        for key in keys_of(late)[:8]:
            outcomes.append(shop.call("list", shop.insert([shop.row(key)], partition_name=name), keys=[key])["outcome"])

    def drop():
        time.sleep(shop.r.random() * 0.03)
        keys = [key for batch in [*batches, late] for key in keys_of(batch)]
        shop.insist("takedown", lambda s: s.drop_partition(shop.name, name, timeout=TIMEOUT), how="drop partition", keys=keys)
        shop.look(batches[0])
    shop.insist("create partition", create)
    batches, late, outcomes = shop.list_batches(shop.r.choice([1, 10]), name), next(shop.batches), []
    shop.get(keys_of(batches[0]))
    time.sleep(shop.r.choice([0, 1]))  # Some rows are sealed before the drop.
    with shop.paging(batches[0]):
        shop.together(insert, drop)
    shop.watch(batches[-1])
    shop.get(keys_of(late))
    return "unknown" not in outcomes


def partitions(shop):
    shop.create(shop.name)
    kept, name = shop.list_batches(5), "p0"
    for turn in itertools.count(1):
        if not drop_partition(shop, name):  # An insert that is still under way may rightly land in a new partition of that name.
            name = f"p{turn}"
        shop.watch(shop.r.randrange(next(shop.batches)))
        shop.watch(shop.r.choice(kept))
        if turn % 3 == 0:
            with shop.paging(kept[0]):
                keys = [key for batch in kept for key in keys_of(batch)]
                shop.insist("takedown", lambda s: s.truncate_collection(shop.name, timeout=TIMEOUT), how="truncate", keys=keys)
            shop.watch(kept[1])
            kept = shop.list_batches(5)
        shop.pause()


def expiry(shop):
    shop.create(shop.name, expiring=True)
    kept = shop.list_batches(5)
    while True:
        at = time.monotonic() + shop.r.choice([0.5, 1.5])
        ends = datetime.datetime.fromtimestamp(at + time.time() - time.monotonic(), datetime.UTC)
        [batch] = shop.list_batches(1, ends=ends.isoformat())
        shop.c.note({"op": "shop takedown", "collection": shop.name, "how": "expiry", "keys": keys_of(batch), "sent": at - 0.01, "ended": at + 0.01, "outcome": "ok"})
        shop.get(keys_of(batch))
        with shop.paging(batch):
            time.sleep(max(0, at + 0.01 - time.monotonic()))
        shop.edit(keys_of(batch)[:3], {"price": next(shop.numbers)})
        for each in batch, shop.r.choice([*kept, shop.r.randrange(batch)]):
            shop.watch(each)
        shop.pause()


def shopkeeper(c, work, relay):
    shop = Shop(c, relay)
    with suppress(Over):
        {"edits": edits, "aliases": aliases, "partitions": partitions, "expiry": expiry}[work](shop)
    shop.sweep()

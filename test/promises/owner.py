"""A client that is the only writer of a collection in a database of its own, and uses every kind of write and read that a catalogue needs.
It repeats each call until it succeeds, so each has exactly one right answer. owner_rules.py judges its record."""
import itertools
import time
from contextlib import suppress

import numpy as np
from pymilvus import AnnSearchRequest, DataType, Function, FunctionType, MilvusClient, RRFRanker, WeightedRanker

import connect
from apis import post
from owner_model import DEFAULT, FIELDS, FILTERS, PAGE, Model, filter_text
from owner_rules import KEYED_WRITES, STOPPED
from shops import TIMEOUT, Over, retry_id

KEYS = 600
WORDS = [f"w{n}" for n in range(12)]
PARTITIONS = [DEFAULT, "uk", "fr"]
FACETS = ["seller", "count(*)", "count(price)", "min(price)", "max(price)", "sum(price)", "avg(price)"]
EDITS = {"plain": {}, "array_append": {"field_ops": {"tags": "array_append"}}, "array_remove": {"field_ops": {"tags": "array_remove"}},
         "newest": {"write_condition": {"field": "version", "op": "gte", "on_missing": "skip"}},
         "newest or insert": {"write_condition": {"field": "version", "op": "gte", "on_missing": "insert"}}}
ELEMENTS = {DataType.FLOAT_VECTOR: np.float32, DataType.FLOAT16_VECTOR: np.float16, DataType.INT8_VECTOR: np.int8}
GRACE = 20  # seconds for which a call is still repeated after the run's last fault


def schema(vector_type):
    fields = MilvusClient.create_schema()
    fields.add_field("id", DataType.INT64, is_primary=True).add_field("vector", vector_type, dim=4)
    fields.add_field("seller", DataType.INT64).add_field("price", DataType.INT64, nullable=True).add_field("version", DataType.INT64)
    fields.add_field("tags", DataType.ARRAY, element_type=DataType.INT64, max_capacity=4096)
    fields.add_field("title", DataType.VARCHAR, max_length=200, enable_analyzer=True, enable_match=True)
    fields.add_field("words", DataType.SPARSE_FLOAT_VECTOR).add_field("sparse", DataType.SPARSE_FLOAT_VECTOR)
    fields.add_field("place", DataType.GEOMETRY).add_field("listed", DataType.TIMESTAMPTZ)
    return fields.add_function(Function("bm25", FunctionType.BM25, "title", "words"))


def exact():
    return {"params": {"exact": True}}


def keys_of(hits):
    return [hit["id"] for hit in hits]


def scores_of(results):
    return [[hit["id"], hit["distance"]] for hit in results[0]]


class Owner:
    def __init__(self, c):
        self.c, self.r, self.model, self.sdks, self.numbers = c, c.random, Model(), {}, itertools.count(1)
        self.database, self.name, self.first_key, self.give_up = f"owner{c.number}", f"goods{c.number}", 0, None
        self.vector_type = self.r.choice(list(ELEMENTS))  # It never changes, since pymilvus checks rows against a cached schema.

    def for_sdk(self, rows):
        forms = {"sparse": dict, "vector": lambda vector: np.array(vector, ELEMENTS[self.vector_type])}
        return [{field: forms[field](value) if field in forms else value for field, value in row.items()} for row in rows]

    def floats(self, vector):
        """pymilvus returns a narrow vector as a list that holds its bytes."""
        return [float(x) for x in (np.frombuffer(vector[0], ELEMENTS[self.vector_type]) if isinstance(vector[0], bytes) else vector)]

    def sdk(self, database=None):
        place = self.r.choice(self.c.config["gateways"]), database or self.database
        if place not in self.sdks:
            self.sdks[place] = connect.sdk(place[0], db_name=place[1])
        return self.sdks[place]

    def attempt(self, verb, act, arguments, **facts):
        """Makes and records one call, and returns its error, if any."""
        entry = {"op": "owner", "collection": self.database, "api": "pymilvus", "verb": verb, "arguments": arguments, "sent": time.monotonic(), **facts}
        try:
            answer = act()
        except Exception as error:  # noqa: BLE001 (pymilvus raises many kinds)
            entry.update(outcome="unknown", error=f"{verb}: {getattr(error, 'message', error)}"[:300])
        else:
            has_answer = getattr(self.model, verb)(**arguments) is not None
            entry.update(outcome="ok", answer=answer if has_answer else None)
        self.c.note(entry | {"ended": time.monotonic()})
        return entry.get("error")

    def insist(self, verb, act, facts=None, **arguments):
        while error := self.attempt(verb, act, arguments, **facts or {}):
            time.sleep(0.2)
            if self.c.stop.is_set():
                self.give_up = self.give_up or time.monotonic() + GRACE
                if time.monotonic() > self.give_up:
                    raise Over
            if verb in KEYED_WRITES and STOPPED in error:  # That fails the run. Deleting its keys lets the rest be judged.
                self.delete(arguments.get("keys") or keys_of(arguments["rows"]))
                return

    def vector(self):
        return [float(self.r.randrange(30)) for _ in range(4)]  # Whole numbers give exact distances, and so true ties.

    def sparse(self):
        return [[term, float(self.r.randint(1, 9))] for term in self.r.sample(range(10), 3)]

    def rows(self, count, *fields):
        r = self.r
        rows = [{"id": self.first_key + n, "vector": self.vector(), "seller": r.randrange(7), "price": r.choice([None, *range(40)]), "version": r.randrange(4),
                 "tags": r.choices(range(12), k=2), "title": " ".join(r.choices(WORDS, k=r.randint(1, 7))), "sparse": self.sparse(),
                 "place": f"POINT ({r.randint(-20, 20) / 100} {r.randint(5090, 5110) / 100})", "listed": f"2026-05-01T{r.randrange(24):02}:00:00Z"}
                for n in r.sample(range(KEYS), count)]
        return [{field: row[field] for field in ("id", *fields)} for row in rows] if fields else rows

    def scope(self, filters=tuple(FILTERS)):
        return {"where": [self.r.choice(filters), *self.r.sample(WORDS, 2), self.r.randrange(12)], "partitions": self.r.sample(PARTITIONS, self.r.choice([0, 0, 1, 2]))}

    def reading(self, scope):
        return {"collection_name": self.name, "partition_names": scope["partitions"], "consistency_level": "Strong", "timeout": 3}

    def filtered(self, scope):
        return self.reading(scope) | {"filter": filter_text(scope["where"])}

    def create_database(self):
        def act():
            if self.database not in self.sdk("default").list_databases(timeout=TIMEOUT):
                self.sdk("default").create_database(self.database, timeout=TIMEOUT)
        self.insist("define", act, step="database")
        self.insist("define", lambda: self.sdk("default").create_collection(self.name, dimension=4, num_shards=1, timeout=TIMEOUT), step="namesake")

    def create(self):
        index = MilvusClient.prepare_index_params("vector", index_type="AUTOINDEX", metric_type="L2")
        for field in self.r.sample(["place", "listed", "tags", "price"], 2):
            index.add_index(field, index_type="AUTOINDEX")
        self.insist("define", lambda: self.sdk().create_collection(self.name, schema=schema(self.vector_type), num_shards=2, timeout=TIMEOUT), step="create")
        self.insist("define", lambda: self.sdk().create_index(self.name, index, timeout=TIMEOUT, sync=False), step="index")
        for partition in PARTITIONS[1:]:
            self.create_partition(partition)
        for _ in range(3):
            self.upsert(100)

    def create_partition(self, partition):
        def act():
            if not self.sdk().has_partition(self.name, partition, timeout=TIMEOUT):
                self.sdk().create_partition(self.name, partition, timeout=TIMEOUT)
        self.insist("define", act, step="partition")

    def recreate(self):
        self.insist("drop", lambda: self.sdk().drop_collection(self.name, timeout=TIMEOUT))
        self.first_key += KEYS  # The manual does not say whether a drop counts as a delete for a write condition.
        self.create()

    def rename(self):
        def act():
            if not self.sdk().has_collection(name, timeout=TIMEOUT):
                self.sdk().rename_collection(self.name, name, target_db=self.database, timeout=TIMEOUT)
        name = f"goods{self.c.number}_{next(self.numbers)}"
        self.insist("define", act, step="rename")
        self.name = name

    def add_field(self):
        n = next(self.numbers)
        self.insist("add_field", lambda: self.sdk().add_collection_field(self.name, f"extra{n}", DataType.INT64, nullable=True, default_value=n, timeout=TIMEOUT),
                    name=f"extra{n}", default=n)

    def truncate(self):
        self.insist("truncate", lambda: self.sdk().truncate_collection(self.name, timeout=TIMEOUT))
        self.upsert(150)

    def drop_partition(self):
        partition = self.r.choice(PARTITIONS[1:])
        self.insist("drop_partition", lambda: self.sdk().drop_partition(self.name, partition, timeout=TIMEOUT), partition=partition)
        self.create_partition(partition)

    def upsert(self, count=40):
        def act():
            try:
                self.sdk().upsert(self.name, self.for_sdk(rows), partition_name=partition, client_request_id=once, timeout=TIMEOUT)
            except Exception as error:
                if "banned key" in str(error):
                    return "banned"
                raise
            return "written"
        rows, partition, once = [row for row in self.rows(count) if row["id"] not in self.model.banned], self.r.choice(PARTITIONS), retry_id()
        if self.model.banned and self.r.random() < 0.2:
            rows[-1]["id"] = self.r.choice(sorted(self.model.banned))
        self.insist("upsert", act, rows=rows, partition=partition)

    def edit(self):
        how, once = self.r.choice(list(EDITS)), retry_id()
        fields = {"plain": self.r.sample(["title", "price", "vector", "sparse", "seller", "place", "listed"], 2), "newest": ["version", "title"], "newest or insert": []}.get(how, ["tags"])
        rows = self.rows(12, *fields)
        self.insist("edit", lambda: list(self.sdk().upsert(self.name, self.for_sdk(rows), partial_update=True, client_request_id=once, timeout=TIMEOUT, **EDITS[how])["ids"]),
                    rows=rows, how=how)

    def delete(self, keys=None):
        keys, once = keys or keys_of(self.rows(8)), retry_id()
        self.insist("delete", lambda: self.sdk().delete(self.name, ids=keys, client_request_id=once, timeout=TIMEOUT), keys=keys)

    def delete_where(self):
        where, partition = self.scope(["both words", "phrase", "tagged"])["where"], self.r.choice([None, None, *PARTITIONS])
        self.insist("delete_where", lambda: self.sdk().delete(self.name, filter=filter_text(where), partition_name=partition, client_request_id=retry_id(), timeout=TIMEOUT),
                    where=where, partitions=[partition] if partition else [])

    def ban_where(self):
        def act():
            body = {"dbName": self.database, "collectionName": self.name, "filter": filter_text(where), "reason": "counterfeit"}
            reply = post(connect.http_connection(self.r.choice(self.c.config["gateways"]), TIMEOUT), "bans/create", body, {"client-request-id": retry_id()})
            if reply["code"] != 0:
                raise RuntimeError(reply["message"])
        where = self.scope(["phrase"])["where"]
        if sum(key >= self.first_key for key in self.model.banned) < KEYS / 4:
            self.insist("ban_where", act, where=where)

    def query(self, scope, facts=None):
        def act():
            rows = self.sdk().query(**self.filtered(scope), output_fields=fields, limit=KEYS)
            return [{field: row[field] for field in fields} | {"tags": list(row["tags"]), "vector": self.floats(row["vector"])} for row in rows]
        fields = [*FIELDS, *self.model.added]
        self.insist("query", act, facts, **scope)

    def namesake(self, _):
        def act():
            return self.sdk("default").query(f"goods{self.c.number}", output_fields=["count(*)"], consistency_level="Strong", timeout=3)[0]["count(*)"]
        self.insist("namesake", act)

    def dearest(self, scope):
        self.insist("dearest", lambda: keys_of(self.sdk().query(**self.filtered(scope), output_fields=["price"], order_by=["price:desc"], limit=20)), limit=20, **scope)

    def facets(self, scope):
        def act():
            groups = self.sdk().query(**self.filtered(scope), group_by_fields=["seller"], output_fields=FACETS)
            return [[group[figure] and round(group[figure], 6) for figure in FACETS] for group in groups]
        self.insist("facets", act, **scope)

    def groups(self, scope):
        near, grouping = self.vector(), {"group_by_field": "seller", "group_size": 3, "strict_group_size": True, "limit": 4}
        self.insist("groups", lambda: keys_of(self.sdk().search(**self.filtered(scope), data=[near], anns_field="vector", search_params=exact(), **grouping)[0]), near=near, **scope)

    def iterate(self, scope):
        def first_page():
            nonlocal pages
            pages = self.sdk().search_iterator(**self.filtered(scope), data=[near], anns_field="vector", search_params=exact(), batch_size=PAGE)
            return keys_of(pages.next() or [])

        def other_pages():
            keys = []
            while page := pages.next():
                keys += keys_of(page)
            return keys
        near, pages = self.vector(), None
        self.insist("first_page", first_page, near=near, **scope)
        if self.model.unread:
            self.upsert()
            self.edit()
            self.delete()
            self.attempt("other_pages", other_pages, {})

    def keywords(self, scope):
        words = self.r.sample(WORDS, 2)
        self.insist("keywords", lambda: scores_of(self.sdk().search(**self.filtered(scope), data=[" ".join(words)], anns_field="words", limit=10)), words=words, limit=10, **scope)

    def sparse_search(self, scope):
        sparse = self.sparse()
        self.insist("sparse", lambda: scores_of(self.sdk().search(**self.filtered(scope), data=[dict(sparse)], anns_field="sparse", limit=10)), sparse=sparse, limit=10, **scope)

    def reciprocal_rank(self, scope):
        near, sparse, expr = self.vector(), self.sparse(), filter_text(scope["where"])
        both = [AnnSearchRequest([near], "vector", exact(), 20, expr=expr), AnnSearchRequest([dict(sparse)], "sparse", {}, 20, expr=expr)]
        self.insist("reciprocal_rank", lambda: scores_of(self.sdk().hybrid_search(**self.reading(scope), reqs=both, ranker=RRFRanker(), limit=10)),
                    near=near, sparse=sparse, limit=10, **scope)

    def weighted(self, scope):
        words, sparse, expr = self.r.sample(WORDS, 2), self.sparse(), filter_text(scope["where"])
        both = [AnnSearchRequest([" ".join(words)], "words", {}, KEYS, expr=expr), AnnSearchRequest([dict(sparse)], "sparse", {}, KEYS, expr=expr)]
        self.insist("weighted", lambda: scores_of(self.sdk().hybrid_search(**self.reading(scope), reqs=both, ranker=WeightedRanker(0.75, 0.25, norm_score=False), limit=10)),
                    words=words, sparse=sparse, limit=10, **scope)


def shuffled_for_ever(r, items):
    while True:
        yield from r.sample(items, len(items))


def owner(c):
    o = Owner(c)
    writes = shuffled_for_ever(o.r, [o.upsert, o.upsert, o.edit, o.edit, o.edit, o.delete, o.delete_where, o.ban_where])
    changes = shuffled_for_ever(o.r, [o.rename, o.add_field, o.truncate, o.drop_partition, o.drop_partition, o.recreate])
    reads = shuffled_for_ever(o.r, [o.query, o.query, o.namesake, o.dearest, o.facets, o.groups, o.iterate, o.keywords, o.sparse_search, o.reciprocal_rank, o.weighted])
    with suppress(Over):
        o.create_database()
        o.create()
        for turn in itertools.count(1):
            next(writes if turn % 25 else changes)()
            for _ in range(2):
                next(reads)(o.scope())
            if c.stop.wait(o.r.choice(c.config["shop_pauses"])):
                break
        o.query(o.scope(["all"]) | {"partitions": []}, {"closing": True})

"""Pages of results through unmodified pymilvus. sdk_test.go runs this."""

import json
import logging
import os
import unittest
import urllib.request

import numpy as np
from pymilvus import Collection, DataType, MilvusClient, MilvusException, connections

logging.getLogger("pymilvus").setLevel(logging.CRITICAL)  # it logs each expected refusal
URI = "http://" + os.environ["TIDEWATER_GATEWAYS"].split(",")[0]
client = MilvusClient(URI)
ROWS, COPIES = 600, 150
VECTORS = np.random.default_rng(1).standard_normal((ROWS, 8), dtype=np.float32)
VECTORS[:COPIES] = VECTORS[0]  # a stock photograph
QUERY = VECTORS[0] + np.float32(0.5)


def row(key, vector):
    return {"id": key, "vector": vector, "seller": f"s{key % 7}", "price": None if key % 10 == 0 else key % 50}


def ids(rows):
    return [r["id"] for r in rows]


class Pages(unittest.TestCase):
    def setUp(self):
        self.name = "pages_" + self._testMethodName
        schema = client.create_schema()
        schema.add_field("id", DataType.INT64, is_primary=True)
        schema.add_field("vector", DataType.FLOAT_VECTOR, dim=8)
        schema.add_field("seller", DataType.VARCHAR, max_length=8)
        schema.add_field("price", DataType.INT32, nullable=True)
        indexes = client.prepare_index_params("vector", metric_type="COSINE")
        client.create_collection(self.name, schema=schema, index_params=indexes, consistency_level="Strong")
        self.addCleanup(client.drop_collection, self.name)
        client.insert(self.name, [row(key, VECTORS[key]) for key in range(0, ROWS, 2)])
        client.flush(self.name)
        client.insert(self.name, [row(key, VECTORS[key]) for key in range(1, ROWS, 2)])

    def churn(self, shown, gone, takedowns=1):
        """Lists a best match, moves a row that was shown far away, and takes down one that was not."""
        client.upsert(self.name, [row(ROWS + len(shown), QUERY), row(shown[-1], -QUERY)])
        for key in sorted(set(range(ROWS)) - set(shown) - set(gone))[:takedowns]:
            client.delete(self.name, ids=[key])
            gone.append(key)

    def drain(self, pages, takedowns=1):
        shown, gone = [], []
        while page := pages.next():
            shown += [hit.id for hit in page]
            self.churn(shown, gone, takedowns)
        self.assertEqual(sorted(shown + gone), list(range(ROWS)))

    def test_iterator(self):
        self.drain(client.search_iterator(self.name, [QUERY], batch_size=40))

    def test_older_iterator(self):
        connections.connect(uri=URI)
        pages = Collection(self.name).search_iterator([QUERY], "vector", {"metric_type": "COSINE"}, batch_size=40)
        self.drain(pages, takedowns=0)  # It serves pages from rows that it fetched earlier.

    def test_retained_order(self):
        shown, gone = [], []
        for offset in range(0, 200, 20):
            page = ids(client.search(self.name, [QUERY], limit=20, offset=offset, search_params={"params": {"page_retain_order": True}})[0])
            self.assertEqual(len(set(page) - set(shown) - set(gone)), 20)
            shown += page
            self.churn(shown, gone)

    def test_groups_orders_and_facets(self):
        hits = client.search(self.name, ids=[300], limit=3, group_by_field="seller", group_size=2, strict_group_size=True,
                             order_by_fields=[{"field": "seller", "order": "desc"}], output_fields=["seller"])[0]
        sellers = [hit["seller"] for hit in hits]
        self.assertEqual(sellers, sorted(2 * list(set(sellers)), reverse=True))
        self.assertEqual((len(hits), 300 in ids(hits)), (6, True))
        self.assertEqual(ids(client.query(self.name, "id > 5", limit=2, order_by=["price"])), [51, 101])
        self.assertEqual(ids(client.query(self.name, "id > 5", limit=2, order_by=["price:desc"])), [10, 20])
        self.assertEqual(ids(client.query(self.name, "id > 5", limit=2, order_by=["price:desc:nulls_last"])), [49, 99])
        fields = ["count(*)", "count(price)", "min(price)", "max(price)", "sum(price)", "avg(price)"]
        for where, want in ("id < 4", [4, 3, 1, 3, 6, 2.0]), ("id < 0", [0, 0, None, None, None, None]):
            self.assertEqual(client.query(self.name, where, output_fields=fields)[0], dict(zip(fields, want, strict=True)))
        for output, words in ("sum(seller)", "needs a number"), ("median(price)", "unsupported"), ("min(colour)", "does not exist"):
            with self.assertRaisesRegex(MilvusException, "refused.*" + words):
                client.query(self.name, "", output_fields=[output])

    def test_facets_leave_out_banned_rows(self):
        live = set(range(ROWS))
        for ban, keys in ({"id": [2, 3]}, [2, 3]), ({"filter": 'seller == "s1"'}, range(1, ROWS, 7)):
            body = json.dumps(ban | {"collectionName": self.name, "reason": "counterfeit"}).encode()
            with urllib.request.urlopen(URI + "/v2/vectordb/bans/create", body) as reply:
                self.assertEqual(json.load(reply)["code"], 0)
            live -= set(keys)
            facets = client.query(self.name, "id >= 0", group_by_fields=["seller"], output_fields=["seller", "sum(id)"])
            self.assertEqual({f["seller"]: f["sum(id)"] for f in facets},
                             {f"s{seller}": sum(key for key in live if key % 7 == seller) for seller in {key % 7 for key in live}})

    def test_times_and_fields_that_were_added_later(self):
        client.add_collection_field(self.name, "stock", DataType.INT64, nullable=True, default_value=2)
        client.add_collection_field(self.name, "listed", DataType.TIMESTAMPTZ, nullable=True)
        client.upsert(self.name, [row(key, QUERY) | {"stock": key, "listed": f"2026-01-0{key}T00:00:00Z"} for key in (1, 3)])
        self.assertEqual(client.query(self.name, "", output_fields=["sum(stock)", "max(listed)"])[0],
                         {"sum(stock)": 2 * ROWS, "max(listed)": "2026-01-03T00:00:00Z"})
        self.assertEqual(ids(client.query(self.name, "id >= 0", limit=2, order_by=["stock"])), [1, 0])
        for field in "stock", "listed":
            self.assertEqual(len(client.search(self.name, [QUERY], limit=9, group_by_field=field, group_size=2, strict_group_size=True)[0]), 4)

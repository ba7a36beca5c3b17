"""Unmodified pymilvus against the gateways in TIDEWATER_GATEWAYS. sdk_test.go runs this."""

import logging
import os
import time
import unittest
import uuid
import warnings
from unittest import mock

import grpc
import numpy as np
from pymilvus import (AnnSearchRequest, Collection, DataType, MilvusClient, MilvusException, RRFRanker,
                      connections, utility)

logging.getLogger("pymilvus").setLevel(logging.CRITICAL)  # it logs each expected refusal
URIS = ["http://" + addr for addr in os.environ["TIDEWATER_GATEWAYS"].split(",")]
client, other = MilvusClient(URIS[0]), MilvusClient(URIS[-1])
STRONG = {"consistency_level": "Strong"}
EXACT = {"search_params": {"params": {"exact": True}}, **STRONG}


def ids(rows, key="id"):
    return [row[key] for row in rows]


def once():
    now = int(time.time() * 1000)
    return {"client_request_id": f"tidewater-retry:{uuid.uuid4().hex}:{now + 60_000}:{now}"}


class BrokenConnection(grpc.RpcError):
    def code(self):
        return grpc.StatusCode.ABORTED  # retried as UNAVAILABLE is, but on the same channel

    def details(self):
        return "the reply was lost"


class Pymilvus(unittest.TestCase):
    def setUp(self):
        self.name = "py_" + self._testMethodName
        self.addCleanup(client.drop_collection, self.name)

    def count(self, filter=""):
        return other.query(self.name, filter, output_fields=["count(*)"], **STRONG)[0]["count(*)"]

    def refused(self, words, call, *args, **kwargs):
        with self.assertRaisesRegex(MilvusException, "refused.*" + words):
            call(*args, **kwargs)

    def fill(self, rows, dim=8, **options):
        vectors = np.random.default_rng(1).standard_normal((rows, dim), dtype=np.float32)
        client.create_collection(self.name, dimension=dim, **options)
        result = client.insert(self.name, [{"id": i, "vector": v, "n": i % 10} for i, v in enumerate(vectors)])
        self.assertEqual((result["insert_count"], list(result["ids"])), (rows, list(range(rows))))
        return vectors

    def test_lifecycle(self):
        self.assertFalse(client.has_collection(self.name))
        self.refused("not found", client.query, self.name, "id > 0")
        self.fill(3, num_shards=2)
        client.create_collection(self.name, dimension=8)
        self.refused("different", client.create_collection, self.name, dimension=9)
        self.assertIn(self.name, other.list_collections())
        described = other.describe_collection(self.name)
        self.assertEqual((ids(described["fields"], "name"), described["num_shards"]), (["id", "vector"], 2))
        index = other.describe_index(self.name, other.list_indexes(self.name)[0])
        self.assertEqual((index["metric_type"], index["index_type"], index["total_rows"]), ("COSINE", "AUTOINDEX", 3))
        self.assertEqual(other.get_collection_stats(self.name)["row_count"], 3)
        self.assertEqual(other.list_partitions(self.name), ["_default"])

        client.release_collection(self.name)
        self.assertEqual(other.get_load_state(self.name)["state"].name, "NotLoad")
        self.refused("not loaded", self.count)
        client.load_collection(self.name)
        self.assertEqual(self.count(), 3)

        # The first client still has the old schema cached.
        other.drop_collection(self.name)
        self.assertFalse(client.has_collection(self.name))
        other.create_collection(self.name, dimension=8)
        client.insert(self.name, {"id": 7, "vector": [1.0] * 8})
        self.assertEqual(self.count(), 1)

    def test_metrics_before_and_after_sealing(self):
        for metric in ("L2", "IP", "COSINE"):
            client.drop_collection(self.name)
            vectors = self.fill(2000, metric_type=metric, num_shards=2)
            queries, dots = vectors[:3], vectors[:3] @ vectors.T
            norms = np.linalg.norm(vectors, axis=1)
            scores = {"L2": ((queries[:, None] - vectors) ** 2).sum(2), "IP": dots, "COSINE": dots / norms / norms[:3, None]}[metric]
            best = np.argsort(scores if metric == "L2" else -scores)
            for _ in range(2):
                for q, hits in enumerate(other.search(self.name, queries, limit=5, offset=2, **EXACT)):
                    self.assertEqual(ids(hits), list(best[q, 2:7]))
                    np.testing.assert_allclose(ids(hits, "distance"), scores[q, best[q, 2:7]], rtol=1e-3)
                found = other.search(self.name, queries, limit=5, filter="n == 3", output_fields=["n", "vector"])
                for hit in found[0]:
                    self.assertEqual(hit["entity"], {"n": 3, "vector": list(vectors[hit["id"]])})
                    np.testing.assert_allclose(hit["distance"], scores[0, hit["id"]], rtol=0.01)
                for hit in other.search(self.name, queries[:1], limit=5, filter="n == 3", round_decimal=1, **EXACT)[0]:
                    self.assertAlmostEqual(hit["distance"], round(float(scores[0, hit["id"]]), 1), 4)
                self.assertEqual([len(hits) for hits in found], [5, 5, 5])
                client.flush(self.name)

    def test_every_type(self):
        schema = client.create_schema(enable_dynamic_field=True, description="all sorts")
        schema.add_field("pk", DataType.VARCHAR, is_primary=True, max_length=20)
        schema.add_field("v", DataType.FLOAT_VECTOR, dim=2)
        for kind in ("BOOL", "INT8", "INT16", "INT32", "INT64", "FLOAT", "DOUBLE"):
            schema.add_field(kind.lower(), DataType[kind])
        schema.add_field("doc", DataType.JSON, nullable=True)
        schema.add_field("note", DataType.VARCHAR, max_length=8, nullable=True)
        schema.add_field("stock", DataType.INT32, default_value=5)
        indexes = client.prepare_index_params()
        indexes.add_index("v", index_type="HNSW", metric_type="IP", params={"M": 16})
        indexes.add_index("int64", index_type="STL_SORT")
        client.create_collection(self.name, schema=schema, index_params=indexes, consistency_level="Session")

        a = {"pk": "a", "v": [1.0, 0.0], "bool": True, "int8": -128, "int16": 2, "int32": 3, "int64": 2**63 - 1,
             "float": 0.5, "double": 0.1, "doc": {"tags": ["é", 1]}, "note": "naïve", "stock": 0, "extra": [1, {"x": None}]}
        b = {"pk": "b c", "v": [0.0, 1.0], "bool": False, "int8": 0, "int16": 0, "int32": 0, "int64": 0, "float": 0.0, "double": 0.0}
        client.insert(self.name, [b, a])
        b = {**b, "doc": None, "note": None, "stock": 5}
        for _ in range(2):
            self.assertEqual(list(other.get(self.name, ["a", "b c", "absent"])), [a, b])
            hits = other.search(self.name, [[1.0, 0.5]], output_fields=["*"], search_params={"params": {"ef": 64}})[0]
            self.assertEqual([(hit["pk"], dict(hit["entity"])) for hit in hits], [("a", a), ("b c", b)])
            for filter, want in {"note is null": "b c", 'json_contains(doc["tags"], "é")': "a", f"int64 == {2**63 - 1}": "a",
                                 "not bool and stock == 5": "b c", "extra[0] == 1": "a", 'pk like "b%"': "b c"}.items():
                self.assertEqual(list(other.query(self.name, filter, output_fields=["pk"])), [{"pk": want}])
            client.flush(self.name)
        self.assertEqual(len(other.query(self.name, "int8 > 5")), 0)
        self.assertEqual(len(other.search(self.name, [[1.0, 0.0]], filter="int8 > 5", output_fields=["*"])[0]), 0)
        self.refused("max_length", client.insert, self.name, {**a, "note": "much too long"})
        self.refused("range", client.insert, self.name, {**a, "int8": 128})

    def test_auto_ids_differ_between_gateways(self):
        client.create_collection(self.name, dimension=2, auto_id=True)
        keys = [key for c in (client, other, client) for key in c.insert(self.name, [{"vector": [1.0, 2.0]}] * 3)["ids"]]
        self.assertEqual(ids(other.get(self.name, keys, **STRONG)), sorted(keys))

    def test_upsert_delete_and_compact(self):
        self.fill(100)
        client.flush(self.name)
        client.upsert(self.name, [{"id": 1, "vector": [1.0] * 8, "n": 50}, {"id": 1, "vector": [1.0] * 8, "n": 51}])
        self.assertEqual(list(other.get(self.name, 1, output_fields=["n"], **STRONG)), [{"id": 1, "n": 51}])
        self.assertEqual(client.delete(self.name, ids=[2, 3])["delete_count"], 2)
        self.assertEqual(len(other.get(self.name, [2, 3], consistency_level="Bounded")), 0)
        self.assertEqual(client.delete(self.name, filter="n in {ns}", filter_params={"ns": [4, 5]})["delete_count"], 20)
        self.assertEqual(client.delete(self.name, filter="n == 99")["delete_count"], 0)
        job = client.compact(self.name)
        while other.get_compaction_state(job) != "Completed":
            time.sleep(0.05)
        self.assertEqual(self.count(), 78)
        self.assertEqual(ids(other.query(self.name, "id < 50", limit=3, offset=1)), [1, 6, 7])

    def test_a_retry_on_the_same_connection_does_not_undo_a_delete(self):
        self.fill(1)
        stub = client._get_connection()._stub
        insert = stub.Insert

        def lose_the_first_reply(*args, **kwargs):
            reply = insert(*args, **kwargs)
            if attempts.call_count > 1:
                return reply
            other.delete(self.name, ids=list(reply.IDs.int_id.data))
            raise BrokenConnection()

        with mock.patch.object(stub, "Insert", side_effect=lose_the_first_reply) as attempts:
            client.insert(self.name, {"id": 7, "vector": [1.0] * 8}, **once())
        self.assertEqual((attempts.call_count, self.count("id == 7")), (2, 0))

        # Without an ID the retry cannot succeed, and the row still stays deleted.
        with mock.patch.object(stub, "Insert", side_effect=lose_the_first_reply) as attempts:
            with self.assertRaisesRegex(MilvusException, "outcome unknown"):
                client.insert(self.name, {"id": 8, "vector": [1.0] * 8})
        self.assertEqual(self.count("id == 8"), 0)
        client.insert(self.name, {"id": 8, "vector": [1.0] * 8})
        self.assertEqual(self.count("id == 8"), 1)

    def test_iterator_is_a_snapshot(self):
        self.fill(20, dim=2)
        pages = other.query_iterator(self.name, batch_size=4, offset=2, filter="id >= 0", output_fields=["n"])
        seen = list(pages.next())
        client.delete(self.name, ids=[9])
        client.upsert(self.name, [{"id": key, "vector": [1.0, 1.0], "n": -1} for key in (12, 99)])
        client.flush(self.name)
        while page := pages.next():
            seen += page
        self.assertEqual([(row["id"], row["n"]) for row in seen], [(key, key % 10) for key in range(2, 20) if key != 9])

    def test_more_rows_than_one_page(self):
        self.fill(40000, dim=2)
        self.assertEqual(ids(other.query(self.name, "id >= 0", output_fields=["id"], **STRONG)), list(range(40000)))
        pages, seen = other.query_iterator(self.name, batch_size=1500, filter="n == 1", output_fields=["id"]), []
        while page := pages.next():
            seen += ids(page)
        self.assertEqual(seen, list(range(1, 40000, 10)))
        self.assertEqual(client.delete(self.name, filter="n != 0")["delete_count"], 36000)
        self.assertEqual(self.count(), 4000)

    def test_levels(self):
        client.create_collection(self.name, dimension=2, metric_type="L2")
        for i in range(1, 20):
            client.insert(self.name, {"id": i, "vector": [float(i), 0.0]})
            reader, level = (other, "Strong") if i % 2 else (client, "Session")
            self.assertEqual(ids(reader.search(self.name, [[float(i), 0.0]], limit=1, consistency_level=level)[0]), [i])
        for level in ("Bounded", "Eventually"):
            found = other.search(self.name, [[0.0, 0.0]], consistency_level=level, search_params={"params": {"max_staleness_ms": 500, "recall": 0.99}})
            self.assertAlmostEqual((found.get_session_ts() >> 18) / 1000, time.time(), delta=60)

    def test_range_search(self):
        client.create_collection(self.name, dimension=2, metric_type="L2", consistency_level="Strong")
        client.insert(self.name, [{"id": i, "vector": [float(i), 0.0]} for i in range(10)])
        for params, want in [({"radius": 9}, [0, 1, 2]), ({"radius": 25, "range_filter": 4}, [2, 3, 4])]:
            self.assertEqual(ids(client.search(self.name, [[0.0, 0.0]], search_params={"params": params})[0]), want)

    def test_refusals(self):
        vector = list(self.fill(1)[0])
        self.refused("dimension", client.search, self.name, [[1.0]])
        self.refused("NaN", client.insert, self.name, [{"id": 5, "vector": vector}, {"id": 6, "vector": [float("nan")] * 8}])
        self.refused("topk", client.search, self.name, [vector], limit=10**6)
        self.refused("metric", client.search, self.name, [vector], search_params={"metric_type": "L2"})
        self.refused("expected", client.delete, self.name, filter="id in [0")
        self.refused("radius", client.search, self.name, [vector], search_params={"params": {"radius": 0.5, "range_filter": 0.2}})
        self.refused("several fields", client.search, self.name, [vector], search_params={"params": {"group_by_fields": "id,n"}})
        self.refused("partition", client.search, self.name, [vector], partition_names=["p"])
        self.refused("CreateResourceGroup", client.create_resource_group, "group")
        self.refused("anns_field", client.hybrid_search, self.name, [AnnSearchRequest([vector], "other", {}, 1)], RRFRanker())
        self.refused("deleteRate", client.create_collection, "py_rate", dimension=2, properties={"collection.deleteRate.max.mb": 1})
        self.refused("database", MilvusClient(URIS[0], db_name="elsewhere").list_collections)
        self.assertEqual(self.count(), 1)

    def test_older_api(self):
        warnings.simplefilter("ignore")
        self.fill(10, metric_type="L2")
        connections.connect(uri=URIS[0])
        collection = Collection(self.name)
        collection.insert([[10], [[9.0] * 8]])
        collection.flush()
        collection.load()
        utility.wait_for_index_building_complete(self.name)
        self.assertEqual(collection.num_entities, 11)
        self.assertEqual(collection.search([[9.0] * 8], "vector", {"metric_type": "L2"}, 1, **STRONG)[0].ids, [10])
        self.assertTrue(utility.get_query_segment_info(self.name))

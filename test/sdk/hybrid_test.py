"""Text, sparse vectors, further vectors and hybrid search through pymilvus. sdk_test.go runs this."""

import logging
import math
import os
import re
import unittest
from pydoc_data.topics import topics

import numpy as np
import tantivy
from pymilvus import AnnSearchRequest, DataType, Function, FunctionType, MilvusClient, MilvusException, RRFRanker, WeightedRanker

logging.getLogger("pymilvus").setLevel(logging.CRITICAL)  # it logs each expected refusal
client = MilvusClient("http://" + os.environ["TIDEWATER_GATEWAYS"].split(",")[0])

# Real prose: sentences of Python's own manual. tantivy keeps a text's length exactly only up to 40 terms.
SENTENCES = sorted({" ".join(s.split()) for page in topics.values() for s in page.split(". ") if s.isascii()})
TEXTS = [s for s in SENTENCES if 3 <= len(re.findall(r"[A-Za-z0-9]+", s)) <= 40][:900]
QUERIES = ["class attribute", "the", "raise an exception in a finally clause", "Unicode STRING string", "zebra"]
RANDOM = np.random.default_rng(1)
PHOTOS, TITLES = RANDOM.standard_normal((2, len(TEXTS), 8), dtype=np.float32)


def row(key):
    return {"id": key, "text": TEXTS[key], "photo": PHOTOS[key], "title": None if key % 9 == 0 else TITLES[key].tolist(),
            "hash": key.to_bytes(2, "little"), "learned": {key % 50: 0.5, 100 + key % 7: key / 8}, "price": key % 100, "seller": key % 5,
            "listed": f"2026-05-{1 + key % 28:02}T00:00:00Z", "place": f"POINT (0 {key % 10})"}


def scored(hits):
    return {hit["id"]: hit["distance"] for hit in hits}


class Reference:
    """tantivy's index of some texts."""

    def __init__(self, texts):
        builder = tantivy.SchemaBuilder()
        builder.add_text_field("text")
        builder.add_integer_field("id", stored=True)
        self.schema = builder.build()
        index = tantivy.Index(self.schema)
        writer = index.writer(num_threads=1)
        for key, text in texts.items():
            writer.add_document(tantivy.Document(id=key, text=text))
        writer.commit()
        index.reload()
        self.searcher = index.searcher()

    def scores(self, query):
        return {self.searcher.doc(at)["id"][0]: score for score, at in self.searcher.search(query, len(TEXTS)).hits}

    def bm25(self, text):
        terms = [tantivy.Query.term_query(self.schema, "text", word) for word in text.lower().split()]
        return self.scores(tantivy.Query.boolean_query([(tantivy.Occur.Should, term) for term in terms]))

    def phrase(self, text):
        return self.scores(tantivy.Query.phrase_query(self.schema, "text", text.split()))


def create(name, dense=True):
    schema, indexes = client.create_schema(), client.prepare_index_params()
    schema.add_field("id", DataType.INT64, is_primary=True, auto_id=not dense)
    schema.add_field("text", DataType.VARCHAR, max_length=2000, enable_analyzer=True, enable_match=True)
    schema.add_field("words", DataType.SPARSE_FLOAT_VECTOR)
    schema.add_function(Function("bm25", FunctionType.BM25, "text", "words"))
    indexes.add_index("words", "SPARSE_INVERTED_INDEX", metric_type="BM25")
    if dense:
        schema.add_field("photo", DataType.FLOAT_VECTOR, dim=8)
        schema.add_field("title", DataType.FLOAT_VECTOR, dim=8, nullable=True)
        schema.add_field("hash", DataType.BINARY_VECTOR, dim=16)
        for field, kind in {"learned": DataType.SPARSE_FLOAT_VECTOR, "price": DataType.INT32, "seller": DataType.INT64,
                            "listed": DataType.TIMESTAMPTZ, "place": DataType.GEOMETRY}.items():
            schema.add_field(field, kind)
        for field, metric in {"photo": "L2", "title": "COSINE", "hash": "HAMMING", "learned": "IP"}.items():
            indexes.add_index(field, metric_type=metric)
    client.create_collection(name, schema=schema, index_params=indexes, consistency_level="Strong")


class Case(unittest.TestCase):
    def search(self, field, query, limit=10, **options):
        return client.search(self.name, [query], anns_field=field, limit=limit, **options)[0]

    def assert_best(self, hits, scores, limit=10, ascending=False):
        """The hits have their true scores, and those are the best."""
        np.testing.assert_allclose([hit["distance"] for hit in hits], sorted(scores.values(), reverse=not ascending)[:limit], rtol=1e-4)
        np.testing.assert_allclose([hit["distance"] for hit in hits], [scores[key] for key in scored(hits)], rtol=1e-4)

    def keys(self, condition):
        return {r["id"] for r in client.query(self.name, condition, ["id"])}


class Changing(Case):
    def test_bm25_agrees_with_tantivy(self):
        self.name = "hybrid_bm25"
        create(self.name)
        self.addCleanup(client.drop_collection, self.name)
        texts = dict(enumerate(TEXTS))

        def compare():
            reference = Reference(texts)
            for query in QUERIES:
                scores = reference.bm25(query)
                self.assert_best(self.search("words", query), scores)
                self.assert_best(self.search("words", query, filter="price < 30"), {k: s for k, s in scores.items() if k % 100 < 30})
                self.assertEqual(self.keys(f"TEXT_MATCH(text, '{query}')"), set(scores))
            for phrase in "is raised", "of the":
                self.assertTrue(reference.phrase(phrase))
                self.assertEqual(self.keys(f"PHRASE_MATCH(text, '{phrase}')"), set(reference.phrase(phrase)))

        client.insert(self.name, [row(key) for key in texts])
        compare()
        client.flush(self.name)
        gone = list(scored(self.search("words", QUERIES[0]))) + list(range(100, 200))
        client.delete(self.name, gone)
        edits = {key: "a zebra class" for key in range(0, 900, 50) if key not in gone}
        client.upsert(self.name, [{"id": key, "text": text} for key, text in edits.items()], partial_update=True)
        texts = {key: text for key, text in (texts | edits).items() if key not in gone}
        compare()
        client.flush(self.name)
        compare()

    def test_no_dense_vector(self):
        self.name = "hybrid_only_text"
        create(self.name, dense=False)
        self.addCleanup(client.drop_collection, self.name)
        keys = client.insert(self.name, [{"text": text} for text in TEXTS])["ids"]
        client.flush(self.name)
        hits = self.search(None, QUERIES[0], output_fields=["*"])
        self.assert_best(hits, Reference(dict(zip(keys, TEXTS, strict=True))).bm25(QUERIES[0]))
        self.assertEqual(set(hits[0]["entity"]), {"id", "text"})
        self.assertEqual([f["name"] for f in client.describe_collection(self.name)["fields"]], ["id", "text", "words"])


class Reading(Case):
    name = "hybrid_reads"

    @classmethod
    def setUpClass(cls):
        create(cls.name)
        cls.addClassCleanup(client.drop_collection, cls.name)
        client.insert(cls.name, [row(key) for key in range(400)])
        client.flush(cls.name)
        client.insert(cls.name, [row(key) for key in range(400, 500)])

    def hybrid(self, ranker, limit=10, **options):
        branches = [AnnSearchRequest([PHOTOS[600]], "photo", {"params": {"exact": True}}, 60), AnnSearchRequest([QUERIES[2]], "words", {}, 60)]
        return client.hybrid_search(self.name, branches, ranker, limit, **options)[0]

    def branches(self):
        return scored(self.search("photo", PHOTOS[600], 60, search_params={"exact": True})), scored(self.search("words", QUERIES[2], 60))

    def test_each_field_has_its_metric(self):
        query = TITLES[601]
        cosines = {k: float(TITLES[k] @ query / np.linalg.norm(TITLES[k]) / np.linalg.norm(query)) for k in range(500) if k % 9}
        self.assert_best(self.search("title", query), cosines)
        self.assertEqual(len(self.search("title", query, 500)), len(cosines))
        self.assert_best(self.search("hash", b"\x07\x01"), {k: (k ^ 0x107).bit_count() for k in range(500)}, ascending=True)
        products = {k: 2 * row(k)["learned"].get(3, 0) + row(k)["learned"].get(101, 0) / 4 for k in range(500)}
        self.assert_best(self.search("learned", {101: 0.25, 3: 2.0}, 500), {k: s for k, s in products.items() if s}, 500)
        ranged = self.search("title", query, search_params={"params": {"radius": 0.1, "range_filter": 0.5}})
        self.assert_best(ranged, {k: s for k, s in cosines.items() if 0.1 < s <= 0.5})
        self.assertEqual(client.search(self.name, ids=[7], anns_field="title", limit=1)[0][0]["id"], 7)
        self.assertEqual(len(client.search(self.name, ids=[9], anns_field="title")[0]), 0)
        self.assertEqual(scored(client.search(self.name, ids=[7], anns_field="words")[0]), scored(self.search("words", TEXTS[7])))

    def test_vectors_read_back(self):
        for got in client.get(self.name, [8, 9, 10, 450, 451], ["title", "hash", "learned"]):
            want = row(got["id"])
            self.assertEqual((got["title"], got["hash"][0], got["learned"]), (want["title"], want["hash"], want["learned"]))
        for hit in self.search("words", "the", 40, output_fields=["title", "photo"]):
            self.assertEqual((hit["entity"]["title"], hit["entity"]["photo"]), (row(hit["id"])["title"], PHOTOS[hit["id"]].tolist()))

    def test_iterator(self):
        for field, query in ("words", "the object"), ("hash", b"\x07\x01"), ("title", TITLES[601]):
            iterator = client.search_iterator(self.name, [query], batch_size=37, anns_field=field)
            pages = [hit["id"] for page in iter(lambda it=iterator: list(it.next() or []), []) for hit in page]
            self.assertEqual(pages, list(scored(self.search(field, query, 500))))

    def test_fusion(self):
        photo, words = self.branches()
        ranks = {k: sum(1 / (21 + list(b).index(k)) for b in (photo, words) if k in b) for k in photo | words}
        self.assertTrue(set(photo) & set(words))
        self.assert_best(self.hybrid(RRFRanker(20)), ranks)
        self.assertEqual(list(scored(self.hybrid(RRFRanker(20), 4, offset=6))), list(scored(self.hybrid(RRFRanker(20))))[6:])
        weighted = {k: 0.3 * (1 - 2 * math.atan(photo.get(k, math.inf)) / math.pi) + 0.7 * 2 * math.atan(words.get(k, 0)) / math.pi for k in ranks}
        self.assert_best(self.hybrid(WeightedRanker(0.3, 0.7)), weighted)
        grouped = self.hybrid(RRFRanker(), 3, group_by_field="seller", group_size=2)
        sellers = [key % 5 for key in scored(grouped)]
        self.assertEqual((len(set(sellers)), sellers[::2]), (3, sellers[1::2]))

    def test_decay(self):
        def decay(field, **params):
            return Function("decay", FunctionType.RERANK, [field], params={"reranker": "decay", **params})

        photo, words = self.branches()
        for ranker, factor in [
                (decay("price", function="gauss", origin=50, scale=20, offset=5), lambda k: 0.5 ** (max(abs(k % 100 - 50) - 5, 0) / 20) ** 2),
                (decay("listed", function="exp", origin="2026-05-28T00:00:00Z", scale=7 * 86400), lambda k: 0.5 ** ((27 - k % 28) / 7)),
                (decay("place", function="linear", origin="POINT (0 0)", scale=1_111_950, decay=0.2), lambda k: 1 - 0.08 * (k % 10))]:
            self.assert_best(self.search("words", QUERIES[2], 60, ranker=ranker), {k: s * factor(k) for k, s in words.items()}, 60)
            best = {k: max(words.get(k, 0), 1 - 2 * math.atan(photo.get(k, math.inf)) / math.pi) * factor(k) for k in photo | words}
            self.assert_best(self.hybrid(ranker), best)

    def test_text_match_filters_a_dense_search(self):
        condition = "TEXT_MATCH(text, 'class method', minimum_should_match=2) or PHRASE_MATCH(text, 'raised is', 2)"
        passing = self.keys(condition)
        self.assertGreater(len(passing), 5)
        self.assertEqual(set(scored(self.search("photo", PHOTOS[600], 200, filter=condition))), passing)
        self.assertEqual(self.keys(f"not ({condition})"), set(range(500)) - passing)

    def test_run_analyzer(self):
        self.assertEqual(client.run_analyzer("The Bikes, RUNNING!", {"type": "english"}).tokens, ["bike", "run"])
        [_, token] = client.run_analyzer("a Café", with_detail=True, collection_name=self.name, field_name="text").tokens
        self.assertEqual([token[key] for key in ("token", "start_offset", "end_offset", "position")], ["café", 2, 7, 1])

    def test_asciifolding_folds_whatever_tantivy_does(self):  # See bug 1143.
        theirs = tantivy.TextAnalyzerBuilder(tantivy.Tokenizer.raw()).filter(tantivy.Filter.ascii_fold()).build()
        want = {c: ascii for c in map(chr, [*range(0xa1, 0xd800), *range(0xe000, 0x10000)]) if (ascii := theirs.analyze(c)[0]) != c}
        want["\u1e9b"] = "s"  # a long s with a dot, which tantivy takes for an f
        got = client.run_analyzer(" ".join(want), {"tokenizer": "whitespace", "filter": ["asciifolding"]}).tokens
        self.assertGreater(len(want), 1200)
        # tantivy gives eight rare letters the wrong case.
        self.assertEqual({c: term.lower() for c, term in zip(want, got)}, {c: term.lower() for c, term in want.items()})

    def test_bad_input(self):
        for words, call in {
            "anns_field": lambda: self.search(None, PHOTOS[0]),
            "searched with a VarChar": lambda: self.search("words", {1: 1.0}),
            "searched with a SparseFloatVector": lambda: self.search("learned", "bike"),
            "dimension": lambda: self.search("title", [1.0]),
            "metric type not match": lambda: self.search("title", TITLES[0], search_params={"metric_type": "L2"}),
            "cannot be read": lambda: self.search("words", "bike", output_fields=["words"]),
            "negative": lambda: client.insert(self.name, [row(700), row(701) | {"learned": {1: -1.0}}]),
            "NaN": lambda: client.insert(self.name, [row(700), row(701) | {"title": [math.nan] * 8}]),
            "enable_match": lambda: self.keys("TEXT_MATCH(price, 'a')"),
            "slop": lambda: self.keys("PHRASE_MATCH(text, 'a b', -1)"),
            "cannot be filtered": lambda: self.keys("title is null"),
            "weights": lambda: self.hybrid(WeightedRanker(1.0)),
            "k must be": lambda: self.hybrid(RRFRanker(0)),
            "jieba": lambda: client.run_analyzer("a", {"tokenizer": "jieba"}),
        }.items():
            with self.subTest(words), self.assertRaisesRegex(MilvusException, "refused.*" + words):
                call()
        self.assertEqual(self.keys("id >= 500"), set())

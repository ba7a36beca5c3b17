"""LangChain's unmodified Milvus store against the gateways in TIDEWATER_GATEWAYS. sdk_test.go runs this."""

import asyncio
import logging
import os
import unittest

from langchain_core.documents import Document
from langchain_core.embeddings import DeterministicFakeEmbedding
from langchain_milvus import BM25BuiltInFunction, Milvus
from langchain_milvus.utils.sparse import BaseSparseEmbedding
from pymilvus import MilvusException

for noisy in "pymilvus", "langchain_milvus":  # they log each expected refusal
    logging.getLogger(noisy).setLevel(logging.CRITICAL)
URIS = ["http://" + addr for addr in os.environ["TIDEWATER_GATEWAYS"].split(",")]
EMBEDDING = DeterministicFakeEmbedding(size=16)
DOCUMENTS = [Document(text, metadata={"seller": seller, "price": price})
             for text, seller, price in [("red bike", "ann", 80), ("blue sofa", "bob", 200), ("green lamp", "bob", 15)]]
IDS = ["a", "b", "c"]


def texts(documents):
    return sorted(document.page_content for document in documents)


class Letters(BaseSparseEmbedding):
    def embed_query(self, query):
        return {ord(letter): 1.0 for letter in query}

    def embed_documents(self, texts):
        return [self.embed_query(text) for text in texts]


class LangChain(unittest.TestCase):
    def store(self, uri=URIS[0], **options):
        return Milvus(EMBEDDING, collection_name="lc_" + self._testMethodName, connection_args={"uri": uri}, **options)

    def test_defaults(self):
        store = self.store()
        self.assertEqual(store.add_documents(DOCUMENTS, ids=IDS), IDS)
        [(found, score)] = store.similarity_search_with_score("blue sofa", k=1)
        self.assertEqual((found.page_content, found.metadata), ("blue sofa", {"pk": "b", "seller": "bob", "price": 200}))
        self.assertAlmostEqual(score, 0, places=1)
        self.assertEqual(texts(store.similarity_search("red bike", expr='seller == "bob" and price < 100')), ["green lamp"])
        self.assertEqual(texts(store.similarity_search_with_relevance_scores("red bike", k=1)[0][:1]), ["red bike"])
        self.assertEqual(texts(store.max_marginal_relevance_search("red bike", k=3)), texts(DOCUMENTS))
        self.assertEqual(texts(store.search_by_metadata("price > 100")), ["blue sofa"])
        self.assertEqual(store.get_pks('seller == "bob"'), ["b", "c"])

        store.upsert(["a"], [Document("black bike", metadata={"seller": "ann", "price": 70})])
        reopened = self.store(URIS[-1]).as_retriever(search_kwargs={"k": 9})
        self.assertEqual(texts(reopened.invoke("bike")), ["black bike", "blue sofa", "green lamp"])
        self.assertTrue(store.delete(["a"]))
        self.assertEqual(texts(reopened.invoke("bike")), ["blue sofa", "green lamp"])
        self.assertTrue(store.delete(expr='seller == "bob"'))
        self.assertEqual(reopened.invoke("bike"), [])

    def test_auto_ids_dynamic_fields_and_an_index(self):
        options = dict(auto_id=True, enable_dynamic_field=True, drop_old=True,
                       index_params={"index_type": "HNSW", "metric_type": "COSINE", "params": {"M": 8, "efConstruction": 64}})
        self.store(**options).add_texts(["dropped"])
        store = self.store(**options)
        ids = store.add_documents(DOCUMENTS)
        self.assertEqual(texts(store.similarity_search("dropped")), texts(DOCUMENTS))
        [found] = store.similarity_search("red bike", expr="price == 80")
        self.assertEqual(found.metadata, {"pk": ids[0], "seller": "ann", "price": 80})

    def test_async(self):
        async def story():
            store = self.store()
            await store.aadd_documents(DOCUMENTS, ids=IDS)
            self.assertTrue(await store.adelete(["a"]))
            return await store.asimilarity_search("red bike")
        self.assertEqual(texts(asyncio.run(story())), ["blue sofa", "green lamp"])

    def test_partition_key(self):
        store = self.store(partition_key_field="seller")
        store.add_documents(DOCUMENTS, ids=IDS)
        seller = DOCUMENTS[0].metadata["seller"]
        self.assertCountEqual(texts(store.similarity_search("red bike", expr=f"seller == {seller!r}")),
                              [d.page_content for d in DOCUMENTS if d.metadata["seller"] == seller])

    def test_hybrid(self):
        store = self.store(builtin_function=BM25BuiltInFunction(), vector_field=["dense", "sparse"])
        store.add_documents(DOCUMENTS, ids=IDS)
        for ranker in {}, dict(ranker_type="rrf", ranker_params={"k": 100}), dict(ranker_type="weighted", ranker_params={"weights": [0.1, 0.9]}):
            self.assertEqual(texts(store.similarity_search("a SOFA", k=1, **ranker)), ["blue sofa"])
        self.assertEqual(texts(store.similarity_search("sofa", expr="price < 100")), ["green lamp", "red bike"])
        self.assertTrue(store.delete(["b"]))
        self.assertEqual(texts(store.similarity_search("sofa")), ["green lamp", "red bike"])

    def test_sparse_embedding_with_default_parameters(self):  # See bug 1140.
        for name, embedding, fields in ("lc_sparse", Letters(), "sparse"), ("lc_both", [EMBEDDING, Letters()], ["dense", "sparse"]):
            store = Milvus(embedding, collection_name=name, connection_args={"uri": URIS[0]}, vector_field=fields)
            store.add_documents(DOCUMENTS, ids=IDS)
            self.assertEqual(texts(store.similarity_search("green lamp", k=1)), ["green lamp"])

    def test_default_parameters_of_every_index(self):
        store = self.store()
        store.add_documents(DOCUMENTS, ids=IDS)
        for index, defaults in store.default_search_params.items():
            with self.subTest(index):
                self.assertEqual(texts(store.similarity_search("blue sofa", k=1, param={"params": defaults["params"]})), ["blue sofa"])
        self.assertRaisesRegex(MilvusException, "exatc", store.similarity_search, "blue sofa", param={"params": {"exatc": True}})

    def test_keywords_alone_and_two_embeddings(self):
        for name, embedding, options in [("lc_words", None, dict(builtin_function=BM25BuiltInFunction(), vector_field="sparse")),
                                         ("lc_two", [EMBEDDING, DeterministicFakeEmbedding(size=8)], dict(vector_field=["one", "two"]))]:
            store = Milvus(embedding, collection_name=name, connection_args={"uri": URIS[0]}, **options)
            store.add_documents(DOCUMENTS, ids=IDS)
            self.assertEqual(texts(store.similarity_search("green lamp", k=1)), ["green lamp"])

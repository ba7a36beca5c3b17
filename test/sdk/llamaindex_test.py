"""LlamaIndex's unmodified Milvus store against the gateways in TIDEWATER_GATEWAYS. sdk_test.go runs this."""

import asyncio
import os
import unittest

from llama_index.core.schema import TextNode
from llama_index.core.vector_stores import FilterOperator, MetadataFilter, MetadataFilters, VectorStoreQuery
from llama_index.vector_stores.milvus import MilvusVectorStore
from llama_index.vector_stores.milvus.utils import BaseSparseEmbeddingFunction

URI = "http://" + os.environ["TIDEWATER_GATEWAYS"].split(",")[0]
# The query's vector is nearest to the bike, and then to the lamp. Only the sofa has its word.
NODES = [TextNode(id_=text.split()[1], text=text, embedding=embedding, metadata={"price": price})
         for text, embedding, price in [("red bike", [1, 0], 80), ("green lamp", [0.8, 0.6], 15), ("blue sofa", [0.6, 0.8], 200)]]
CHEAP = MetadataFilters(filters=[MetadataFilter(key="price", operator=FilterOperator.LT, value=100)])


def query(mode, **options):
    return VectorStoreQuery(query_embedding=[1.0, 0.0], query_str="sofa", similarity_top_k=3, mode=mode, **options)


class FirstLetters(BaseSparseEmbeddingFunction):
    """Stands in for a learned sparse model."""

    def encode_documents(self, documents):
        return [{ord(word[0]): 1.0 for word in text.split()} for text in documents]

    def encode_queries(self, queries):
        return self.encode_documents(queries)


class LlamaIndex(unittest.TestCase):
    def store(self, **options):
        return MilvusVectorStore(uri=URI, collection_name="li_" + self._testMethodName, dim=2, enable_sparse=True, **options)

    def check_modes(self, store):
        store.add(NODES)
        self.assertEqual(store.query(query("default")).ids, ["bike", "lamp", "sofa"])
        self.assertEqual(store.query(query("sparse")).ids, ["sofa"])
        found = store.query(query("hybrid"))
        self.assertEqual(found.ids, ["sofa", "bike", "lamp"])
        self.assertEqual((found.nodes[0].text, found.nodes[0].metadata), ("blue sofa", {"price": 200}))
        self.assertEqual(store.query(query("hybrid", filters=CHEAP)).ids, ["bike", "lamp"])
        store.delete_nodes(["sofa"])
        self.assertEqual(store.query(query("hybrid")).ids, ["bike", "lamp"])
        self.assertEqual(store.query(query("sparse")).ids, [])

    def test_bm25_and_reciprocal_ranks(self):
        self.check_modes(self.store())

    def test_sparse_model_and_weights(self):
        self.check_modes(self.store(sparse_embedding_function=FirstLetters(),
                                    hybrid_ranker="WeightedRanker", hybrid_ranker_params={"weights": [0.5, 0.5]}))

    def test_keywords_alone(self):
        store = self.store(enable_dense=False)
        store.add(NODES)
        self.assertEqual(store.query(query("text_search")).ids, ["sofa"])

    def test_async(self):
        async def story():
            store = self.store()
            await store.async_add(NODES)
            await store.adelete_nodes(["bike"])
            return await store.aquery(query("hybrid"))
        self.assertEqual(asyncio.run(story()).ids, ["sofa", "lamp"])

"""Unmodified pymilvus against a cluster secured by the folder TIDEWATER_SECURITY. sdk_test.go runs this."""

import logging
import os
import pathlib
import unittest

from pymilvus import MilvusClient, MilvusException

logging.getLogger("pymilvus").setLevel(logging.CRITICAL)  # it logs each expected refusal
ADDR = os.environ["TIDEWATER_GATEWAYS"].split(",")[0]
FOLDER = pathlib.Path(os.environ["TIDEWATER_SECURITY"])
TOKENS = dict(line.split() for line in (FOLDER / "tokens").read_text().splitlines())


def connect(**credentials):
    return MilvusClient("https://" + ADDR, server_pem_path=str(FOLDER / "ca.pem"), **credentials)


class Secured(unittest.TestCase):
    def test_levels(self):
        admin, writer = connect(token=TOKENS["admin"]), connect(token=TOKENS["write"])
        reader = connect(user="anyone", password=TOKENS["read"])
        admin.create_collection("py_secured", dimension=2)
        writer.insert("py_secured", [{"id": 1, "vector": [1, 0]}])
        with self.assertRaisesRegex(MilvusException, "level write"):
            reader.delete("py_secured", ids=[1])
        with self.assertRaisesRegex(MilvusException, "level admin"):
            writer.drop_collection("py_secured")
        self.assertEqual(reader.search("py_secured", [[1, 0]], consistency_level="Strong")[0][0]["id"], 1)
        admin.drop_collection("py_secured")

    def test_strangers(self):
        for credentials in {}, {"token": "root:Milvus"}:
            with self.assertRaisesRegex(MilvusException, "valid token"):
                connect(**credentials).list_collections()
        with self.assertRaises(MilvusException):
            # Unless it is dedicated, pymilvus reuses the TLS connection that has this address and token.
            MilvusClient("http://" + ADDR, token=TOKENS["admin"], timeout=1, dedicated=True).list_collections()

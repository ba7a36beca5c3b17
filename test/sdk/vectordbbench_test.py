"""Unmodified VectorDBBench on a small data set of its "custom" kind. sdk_test.go runs this."""

import json
import os
import pathlib
import subprocess
import sys
import time
import unittest

import numpy as np
import pandas as pd

# VectorDBBench reads these as it is imported, here and in the processes that it starts.
FOLDER = pathlib.Path(os.environ["TIDEWATER_SCRATCH"])
os.environ.update(RESULTS_LOCAL_DIR=str(FOLDER / "results"), LOG_FILE=str(FOLDER / "log"), LOAD_CONCURRENCY="2")

from vectordb_bench.backend.clients import DB
from vectordb_bench.backend.clients.milvus.config import AutoIndexConfig, MilvusConfig
from vectordb_bench.interface import benchmark_runner
from vectordb_bench.models import CaseConfig, CaseType, TaskConfig, TaskStage

URI = "http://" + os.environ["TIDEWATER_GATEWAYS"].split(",")[0]
ROWS, DIM, QUERIES, K = 20_000, 64, 200, 100
DATASET = {"name": "clusters", "dir": str(FOLDER), "size": ROWS, "dim": DIM, "metric_type": "L2"}


def setUpModule():
    random = np.random.default_rng(1)
    points = random.standard_normal((100, DIM))[random.integers(100, size=ROWS + QUERIES)] + random.standard_normal((ROWS + QUERIES, DIM))
    train, test = np.split(points.astype(np.float32), [ROWS])
    labels = np.where(random.random(ROWS) < 0.05, "label_5p", "other")
    distances = (train ** 2).sum(axis=1) - 2 * test @ train.T
    for name, column, values in [
        ("train", "emb", train), ("test", "emb", test), ("scalar_labels", "labels", labels),
        ("neighbors", "neighbors_id", distances.argsort()[:, :K]),
        ("neighbors_labels_label_5p", "neighbors_id", np.where(labels == "label_5p", distances, np.inf).argsort()[:, :K]),
    ]:
        pd.DataFrame({"id": range(len(values)), column: list(values)}).to_parquet(FOLDER / f"{name}.parquet")


class VectorDBBench(unittest.TestCase):
    def metrics(self):
        [path] = (FOLDER / "results").rglob(f"*{self._testMethodName}*.json")
        [result] = json.loads(path.read_text())["results"]
        self.assertEqual(result["label"], ":)")
        print(self._testMethodName, {name: value for name, value in result["metrics"].items() if value})
        return result["metrics"]

    def run_case(self, case, **options):
        """Runs a case as the web page does, since the command line cannot give it these options."""
        benchmark_runner.run([TaskConfig(
            db=DB.Milvus, db_config=MilvusConfig(uri=URI), db_case_config=AutoIndexConfig(),
            case_config=CaseConfig(case_id=case, k=K, custom_case={"description": "", "dataset_config": DATASET, **options}),
            stages=[TaskStage.DROP_OLD, TaskStage.LOAD, TaskStage.SEARCH_SERIAL],
        )], self._testMethodName)
        while benchmark_runner.has_running():
            time.sleep(0.5)
        return self.metrics()

    def test_search(self):
        subprocess.run([pathlib.Path(sys.executable).with_name("vectordbbench"), *f"""
            milvushnsw --uri {URI} --m 16 --ef-construction 100 --ef-search 100 --task-label {self._testMethodName}
            --k {K} --num-concurrency 2 --concurrency-duration 5 --case-type PerformanceCustomDataset
            --custom-case-name clusters --custom-dataset-name clusters --custom-dataset-size {ROWS} --custom-dataset-dim {DIM}
            --custom-dataset-metric-type L2 --custom-dataset-file-count 1""".split(), "--custom-dataset-dir", FOLDER], check=True)
        metrics = self.metrics()
        self.assertGreaterEqual(metrics["recall"], 0.95)
        self.assertGreater(metrics["qps"], 0)

    def test_label_filter(self):
        metrics = self.run_case(CaseType.PerformanceCustomDataset, name="clusters", load_timeout=300, optimize_timeout=300,
                                use_filter=True, label_percentage=0.05)
        self.assertGreaterEqual(metrics["recall"], 0.95)

    def test_streaming(self):
        metrics = self.run_case(CaseType.StreamingCustomDataset, insert_rate=400, search_stages=[0.5], concurrencies=[2], read_dur_after_write=5)
        # It searches halfway, when all is written, and after optimizing. The truth is always of every row.
        self.assertEqual(metrics["st_search_stage_list"], [50, 100, 110])
        self.assertGreaterEqual(min(metrics["st_recall_list"][1:]), 0.95)
        self.assertEqual(max(metrics["st_conc_failed_rate_list"]), 0)

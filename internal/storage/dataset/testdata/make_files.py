"""Saves three listings as pandas, Polars, pyarrow and NumPy do. Run it in this folder."""
import datetime
import decimal
import json
import os

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq

LISTED = datetime.datetime(2026, 5, 1, 9, 30, tzinfo=datetime.UTC)
TABLE = pa.table({
    "id": [1, 2, 9007199254740993],
    "vector": pa.array([[0.5, -1], [0.25, 2], [3, 4]], pa.list_(pa.float32())),
    "title": ["Café table", 'Say "hi", twice', "007"],
    "price": pa.array([decimal.Decimal("19.99"), decimal.Decimal("-0.05"), None], pa.decimal128(20, 2)),
    "tags": [["oak", "round"], [], None],
    "listed": pa.array([LISTED, None, LISTED], pa.timestamp("us", "UTC")),
    "seller": [{"name": "Åsa", "stars": [4, 5]}, None, {"name": None, "stars": []}],
    "category": ["home/garden", "home/garden", "toys"],
})


def save_tables() -> None:
    pq.write_table(TABLE, "pyarrow.parquet", store_schema=False)
    pq.write_to_dataset(TABLE, "spark", partition_cols=["category"], basename_template="part-{i}.snappy.parquet", use_deprecated_int96_timestamps=True,
                        use_compliant_nested_type=False, version="1.0", store_schema=False)
    open("spark/_SUCCESS", "w").close()
    pl.DataFrame(TABLE).write_parquet("polars.parquet")
    frame = pd.DataFrame(TABLE.to_pylist(), index=[7, 3, 5]).astype({"price": float})
    frame.to_parquet("pandas.parquet")
    frame.to_json("pandas.jsonl", orient="records", lines=True, date_format="iso")
    frame.to_json("pandas.json", orient="records", date_format="iso", indent=1)
    frame["vector"] = frame["vector"].map(np.array)
    for name in "tags", "seller":
        frame[name] = frame[name].map(json.dumps, na_action="ignore")
    frame.to_csv("pandas.csv")
    pd.DataFrame({"vector": [[0.5, -1], [0.25, 2], [3, 4]]}, index=pd.RangeIndex(7, 2, -2, name="id")).to_parquet("range_index.parquet")


def save_arrays() -> None:
    arrays = {
        "id": np.array(TABLE["id"].to_pylist(), ">i8"),
        "vector": np.array(TABLE["vector"].to_pylist(), "f2"),
        "title": np.array(TABLE["title"].to_pylist()),
        "listed": np.array(["2026-05-01T09:30", "NaT", "2026-05-01T09:30"], "M8[ms]"),
    }
    os.makedirs("numpy", exist_ok=True)
    for name, array in arrays.items():
        np.save(f"numpy/{name}.npy", array)
    np.savez_compressed("numpy.npz", id=arrays["id"].astype("u8"), vector=arrays["vector"].astype("f4"), title=arrays["title"], listed=arrays["listed"])
    np.save("objects.npy", np.array(["a", None]))
    np.save("transposed.npy", np.ones((2, 3)).T)


def save_nested() -> None:
    sizes = pa.array([[("eu", [42, None]), ("uk", [])], [], None], pa.map_(pa.string(), pa.list_(pa.uint8())))
    offers = [[{"by": "a", "bids": [[1.5], [], None]}, None], [], [{"by": None, "bids": None}]]
    half = pa.FixedSizeListArray.from_arrays(np.array([0.5, -1, 0.25, 2, 3, 4], "f2"), 2)
    pq.write_table(pa.table({"id": TABLE["id"], "vector": half, "sizes": sizes, "offers": offers}), "nested.parquet", store_schema=False)


save_tables()
save_arrays()
save_nested()

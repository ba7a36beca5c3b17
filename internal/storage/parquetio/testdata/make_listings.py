"""Writes the listings-*.parquet files beside this one. Each has the same rows, with checksums on its pages."""

from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

ROWS = range(12)
LISTINGS = pa.table({
    "id": pa.array([7_000_001 + 3 * i for i in ROWS], pa.int64()),
    "vector": pa.array([[i, -0.5] for i in ROWS], pa.list_(pa.float32())),
    "count": pa.array([None if i < 6 else i * i for i in ROWS], pa.int32()),
    "title": pa.array([None if i % 4 == 0 else f"lamp {i % 3}" for i in ROWS], pa.string()),
})
DELTAS = {"id": "DELTA_BINARY_PACKED", "count": "DELTA_BINARY_PACKED", "title": "DELTA_BYTE_ARRAY", "vector.list.element": "BYTE_STREAM_SPLIT"}


def write(name: str, **options: object) -> None:
    path = Path(__file__).with_name(f"listings-{name}.parquet")
    pq.write_table(LISTINGS, path, row_group_size=6, write_page_checksum=True, write_statistics=False, store_schema=False, **options)


write("dictionary-snappy")
write("plain-gzip", use_dictionary=False, compression="gzip")
write("deltas-lz4", use_dictionary=False, compression="lz4", column_encoding=DELTAS, data_page_version="2.0")
write("dictionary-zstd", compression="zstd", data_page_version="2.0")

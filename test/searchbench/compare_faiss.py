"""Faiss's CPU time a query at recall@10 of 0.95, on the data that searchbench left in a folder.

    pip install faiss-cpu numpy
    python3 compare_faiss.py DIR [LISTS [CODE[:RERANK] ...]]

For each short code it tries each rerank depth (or the one given) and two widths
of centre search, finds the fewest probes that reach the recall, and times one
thread. The first time is for all the queries in one call, which lets Faiss share
each list among them; the second is for one query a call, as Tidewater searches,
and includes Python's overhead. Indexes are kept in DIR.
Run with GLIBC_TUNABLES=glibc.malloc.hugetlb=1 to give it huge pages, as Tidewater has.
"""
import os
import sys
import time

import faiss
import numpy as np

DIM, K, RECALL = 128, 10, 0.95
CODES = ["PQ32x4fs", "PQ32x4fsr", "PQ64x4fs", "RaBitQfs"]

folder = sys.argv[1]
lists = int(sys.argv[2]) if len(sys.argv) > 2 else 32768
rows = np.memmap(f"{folder}/rows.f32", dtype="float32", mode="r").reshape(-1, DIM)
queries = np.fromfile(f"{folder}/queries.f32", dtype="float32").reshape(-1, DIM)
truth = np.fromfile(f"{folder}/truth-L2-{K}.u32", dtype="uint32").reshape(-1, K)
threads = faiss.omp_get_max_threads()


def cached(name, build):
    path = f"{folder}/faiss-{name}.index"
    if not os.path.exists(path):
        faiss.omp_set_num_threads(threads)
        faiss.write_index(build(), path)
    return faiss.read_index(path)


def graph():
    index = faiss.IndexHNSWFlat(DIM, 32)
    index.hnsw.efConstruction, index.hnsw.efSearch = 100, 48
    return index


def train_centres():
    kmeans, index = faiss.Clustering(DIM, lists), graph()
    kmeans.niter = 12
    kmeans.train(np.array(rows[: 100 * lists]), index)
    return index


def fill(index):
    index.train(np.array(rows[:200_000]))
    for first in range(0, len(rows), 1_000_000):
        index.add(np.array(rows[first : first + 1_000_000]))
    return index


def build_lists(code):
    index = faiss.index_factory(DIM, ("RR," if "RaBitQ" in code else "") + f"IVF{lists},{code}")
    ivf, centres = faiss.extract_index_ivf(index), cached(f"centres-{lists}", train_centres)
    if "RaBitQ" in code:  # which wants its input rotated
        rotation = faiss.downcast_VectorTransform(index.chain.at(0))
        rotation.init(1)
        rotated, centres = rotation.apply(centres.reconstruct_n(0, lists)), graph()
        centres.add(rotated)
    centres.this.disown()
    ivf.quantizer = centres
    return fill(index)


def run(index):
    start = time.process_time()
    _, found = index.search(queries, K)
    spent = (time.process_time() - start) / len(queries)
    return (found[:, :, None] == truth[:, None, :]).sum() / truth.size, spent * 1e6


def run_singly(index):
    start = time.process_time()
    for i in range(len(queries)):
        index.search(queries[i : i + 1], K)
    return (time.process_time() - start) / len(queries) * 1e6


def tune(index, ivf, breadth):
    """Returns the median time of three passes at the fewest probes that suffice, or None."""

    def reaches(probes):
        ivf.nprobe = probes
        faiss.downcast_index(ivf.quantizer).hnsw.efSearch = int(probes * breadth)
        return run(index)[0] >= RECALL

    faiss.omp_set_num_threads(threads)
    low, high = 16, 512
    if not reaches(high):
        return None
    while high - low > 2:
        middle = (low + high) // 2
        low, high = (low, middle) if reaches(middle) else (middle, high)
    reaches(high)
    faiss.omp_set_num_threads(1)
    return sorted(run(index)[1] for _ in range(3))[1], high


fine = fill(faiss.index_factory(DIM, "SQfp16"))
for choice in sys.argv[3:] or CODES:
    code, _, rerank = choice.partition(":")
    short = cached(f"{lists}-{code}", lambda: build_lists(code))
    index = faiss.IndexRefine(short, fine)
    for depth in [int(rerank) // K] if rerank else (5, 8, 12, 20, 32):
        for breadth in (0.5, 1):
            index.k_factor = depth
            if best := tune(index, faiss.extract_index_ivf(short), breadth):
                print(f"IVF{lists}_HNSW32,{code} rerank {depth * K} efSearch {breadth}×: "
                      f"{best[1]} probes, {best[0]:.0f} µs batched, {run_singly(index):.0f} µs singly", flush=True)

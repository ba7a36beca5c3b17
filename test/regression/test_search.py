"""Recall, near-duplicates and new rows."""
import re, struct, time

import numpy as np
import pytest

from conftest import attempt, bug, create, eventually
from scenarios import rows

pytestmark = pytest.mark.cores(4)


def recall_of(client, rows, queries, limit, allowed=None, where=lambda j: ""):
    found = 0
    for j, query in enumerate(queries):
        hits = client.search("c", [query.tolist()], where(j), limit, consistency_level="Strong", timeout=60)[0]
        distance = np.where(allowed(j) if allowed else True, ((rows - query) ** 2).sum(1), np.inf)
        found += (distance[[hit["id"] for hit in hits]] <= np.partition(distance, limit - 1)[limit - 1] * 1.000001).sum()
    return found / (limit * len(queries))


def test_recall_when_filter_excludes_nearest_rows(up):
    """Each of 1,000 products has 100 similar listings, and every search asks for other products than its own.
    Default recall@10 is at least 0.94, after 20 s of such searches."""
    k, rng, n = up(), np.random.default_rng(7), 100_000
    latent = rng.normal(size=(2000, 24))[rng.zipf(1.3, 1000) % 2000] + 0.9 * rng.normal(size=(1000, 24))
    centres = np.maximum(latent @ rng.normal(size=(24, 256)) / 24**0.5, 0) @ rng.normal(size=(256, 128)) / 16
    product = rng.integers(0, 1000, n + 2000)
    vectors = (centres[product] + 0.05 * rng.normal(size=(n + 2000, 128))).astype("f4")
    rows, queries, client = vectors[:n], vectors[n:], k.client()
    create(client, dimension=128, shards=0)
    k.load("c", rows, product=product[:n])
    other, end = lambda j: f"product != {product[n + j]}", time.monotonic() + 20
    while time.monotonic() < end:
        j = rng.integers(200, 2000)
        client.search("c", [queries[j].tolist()], other(j), 10)
    got = recall_of(client, rows, queries[:200], 10, lambda j: product[:n] != product[n + j], other)
    assert recall_of(client, rows, queries[:50], 10) >= 0.9, "set-up: recall is low with no filter too"
    assert got >= 0.94, f"filtered recall is {got:.3f}"


def test_recall_of_first_large_searches(up):
    """After a run of searches with k = 10 come the first with k = 16,384.
    Default recall is at least 0.94 from the start."""
    k, rng = up(), np.random.default_rng(7)
    rows, queries, client = rng.normal(size=(300_000, 8)).astype("f4"), rng.normal(size=(2000, 8)).astype("f4"), k.client()
    create(client, dimension=8, shards=0)
    k.load("c", rows)
    for query in queries[100:]:
        client.search("c", [query.tolist()], limit=10)
    assert recall_of(client, rows, queries[:50], 10) >= 0.9, "set-up: recall is low at k = 10 too"
    got = recall_of(client, rows, queries[:20], 16384)
    assert got >= 0.94, f"recall at k = 16,384 is {got:.3f}"


def with_the_same_hash(vector):
    """Another ordinary vector whose bytes have the same XXH64. A change to one lane of a stripe is undone in the next stripe."""
    p1, p2, m = 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, (1 << 64) - 1
    step = lambda state, word: (lambda x: (x << 31 | x >> 33) * p1 & m)(state + word * p2 & m)
    words, rng = [int(w) for w in vector.view("u8")], np.random.default_rng(0)
    for _ in range(1_000_000):
        other = vector.copy()
        other[:2] = rng.random(2) + 5
        difference = step(p1 + p2, words[0]) - step(p1 + p2, int(other.view("u8")[0]))
        other.view("u8")[4] = words[4] + difference * pow(p2, -1, m + 1) & m
        if np.all((abs(other[8:10]) < 10) & (abs(other[8:10]) > 0.01)):
            return other


@bug(45)
def test_vectors_with_the_same_hash(up):
    """In a collection that has outgrown the query nodes' cache of vectors, a writer lists a vector that it made to have the same
    64-bit hash as another row's. A get returns each row's own vector, and an exact search gives each its true score."""
    up.__self__.env["TIDEWATER_VECTOR_CACHE_MB"] = "0"
    k, rows = up(), np.random.default_rng(1).random((2000, 16), dtype="f4")
    rows[0], client = with_the_same_hash(rows[1]), k.client()
    create(client, dimension=16)
    k.load("c", rows)
    wrong = [r["id"] for r in client.get("c", [0, 1, 2]) if not np.array_equal(np.array(r["vector"], "f4"), rows[r["id"]])]
    hits = client.search("c", [rows[1]], "id < 3", 3, search_params={"params": {"exact": True}})[0]
    scores = {hit["id"]: (round(hit["distance"], 2), round(float(((rows[hit["id"]] - rows[1]) ** 2).sum()), 2)) for hit in hits}
    right = all(abs(given - true) <= 0.02 + true / 1000 for given, true in scores.values())
    assert not wrong and right, f"a get gave rows {wrong} another row's vector; exact scores, given and true: {scores}"


@bug(109)
def test_recall_under_ip_with_tiny_rows(up):
    """Under IP, 8,000 rows have a norm of 1e-25 and the queries a norm of 1, so every element and every score is an ordinary float32.
    The rows are refused, or the default recall@10 is near 0.95, as it is for the same rows at a norm of 1."""
    client, rng, recalls = up(gateways=1).client(), np.random.default_rng(0), {}
    vectors = rng.normal(size=(8050, 8)) @ rng.normal(size=(8, 64))
    vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
    rows, queries = vectors[:8000], vectors[8000:].astype("f4")
    truth = np.argsort(-queries @ rows.T)[:, :10]
    for name, norm in ("usual", 1), ("tiny", 1e-25):
        client.create_collection(name, dimension=64, metric_type="IP", num_shards=1)
        if not attempt(client.insert, name, [{"id": key, "vector": (norm * v).astype("f4")} for key, v in enumerate(rows)]) and norm < 1:
            return
        client.flush(name, timeout=60)
        time.sleep(3)
        found = client.search(name, list(queries), limit=10, consistency_level="Strong")
        recalls[name] = np.mean([len({hit["id"] for hit in hits} & set(best)) / 10 for hits, best in zip(found, truth)])
    assert recalls["usual"] > 0.9, f"set-up: {recalls}"
    assert recalls["tiny"] > 0.9, f"recall@10 is {recalls}"


@bug(136)
def test_recall_of_tiny_rows_after_a_change_to_ip(up):
    """Rows with a norm of 1e-25 are written under COSINE, which serves them, and the index is then changed to IP.
    The default recall@10 stays near 0.95."""
    client, rng = up(gateways=1).client(), np.random.default_rng(0)
    rows, queries = np.split(unit(rng.normal(size=(8050, 8)) @ rng.normal(size=(8, 64))), [8000])
    client.create_collection("c", dimension=64, metric_type="COSINE", num_shards=1, timeout=30)
    insert(client, 0, (1e-25 * rows).astype("f4"))
    settle(client)
    client.release_collection("c")
    client.drop_index("c", "vector")
    index = client.prepare_index_params()
    index.add_index("vector", index_type="AUTOINDEX", metric_type="IP")
    client.create_index("c", index)
    client.load_collection("c")
    time.sleep(3)  # for the regions to be redrawn
    settle(client)
    got = recall(search(client, queries, 10), -queries @ rows.T, 10)
    assert got > 0.9, f"recall@10 is {got:.3f}"


@bug(136)
@pytest.mark.parametrize("dimension, norm, others", [(64, 1e-19, 0), (64, 1e-36, 0), (64, 1e-25, 4000), (768, 1e-25, 0)])
def test_recall_of_other_tiny_rows_after_a_change_to_ip(up, dimension, norm, others):
    """The same at other norms and dimensions, and beside rows that are zero or that point away from every query."""
    client, rng = up(gateways=1).client(), np.random.default_rng(1)
    rows, queries = np.split(unit(rng.normal(size=(4030 + others, 8)) @ rng.normal(size=(8, dimension))), [4000 + others])
    rows[others:] *= norm
    rows[:others // 2] = 0
    rows[others // 2:others, 0], queries[:, 0] = -100, 0.5
    client.create_collection("c", dimension=dimension, metric_type="COSINE", num_shards=1, timeout=30)
    insert(client, 0, rows.astype("f4"))
    settle(client)
    client.release_collection("c")
    client.drop_index("c", "vector")
    index = client.prepare_index_params()
    index.add_index("vector", index_type="AUTOINDEX", metric_type="IP")
    client.create_index("c", index)
    client.load_collection("c")
    time.sleep(3)  # for the regions to be redrawn
    settle(client)
    got = recall(search(client, queries, 10), -queries.astype("f8") @ rows.astype("f8").T, 10)
    assert got > 0.9, f"recall@10 is {got:.3f}"


@bug(108)
def test_rows_in_distant_clumps_are_found_by_their_own_vectors(up):
    """120,000 rows lie in three clumps, which are 1,400 times as far apart as they are wide, as when one feature has not been scaled.
    Once they are sealed, at least 99% of ordinary searches for a row's own vector find it (P22). That depends on how the rows
    happen to be clustered, and about half of all loads miss, so they are loaded twelve times."""
    k, rng = up(gateways=1), np.random.default_rng(4)
    vectors = (0.7 * rng.standard_normal((120_000, 64)) + 1000 * rng.standard_normal((3, 64))[rng.integers(0, 3, 120_000)]).astype("f4")
    client, keys, found = k.client(), rng.integers(0, len(vectors), 1000), {}
    for name in (f"c{i}" for i in range(12)):
        create(client, name, dimension=64, shards=2)
        k.load(name, vectors)
        assert eventually(lambda: client.describe_index(name, "vector")["pending_index_rows"] == 0, 60), "set-up: the regions did not settle"
        for limit in 1, 10:
            results = client.search(name, list(vectors[keys]), limit=limit, consistency_level="Strong", timeout=60)
            found[limit] = sum(key in [hit["id"] for hit in hits] for key, hits in zip(keys, results))
        assert min(found.values()) >= 980, f"of 1,000 rows in {name}, {found[1]} were found at k = 1 and {found[10]} at k = 10"
        client.drop_collection(name)


def twin(vector, rng):
    """Returns a vector that differs in components 0, 1, 8 and 9, and whose bytes have the same xxHash64."""
    p1, p2, mask = 11400714785074694791, 14029467366897019727, 2**64 - 1
    word = lambda pair: struct.unpack("<Q", pair.tobytes())[0]

    def first_round(pair):
        x = (p1 + p2 + word(pair) * p2) & mask
        return (x << 31 | x >> 33) * p1 & mask

    while True:
        other = vector.copy()
        other[:2] = rng.normal(size=2) * 10
        second = (word(vector[8:10]) + (first_round(vector[:2]) - first_round(other[:2])) * pow(p2, -1, 2**64)) & mask
        other[8:10] = struct.unpack("<ff", struct.pack("<Q", second))
        if all(0.01 < abs(x) < 100 for x in other[8:10]):
            return other


@bug(45)
def test_rows_whose_vectors_share_a_hash(up):
    """Two rows have different vectors with the same 64-bit hash, which takes a writer a millisecond to arrange. The
    collection is beyond the vector cache. A get returns each row's own vector, and an exact search each one's own score."""
    up.__self__.env["TIDEWATER_VECTOR_CACHE_MB"] = "0"
    client, rng = up(gateways=1).client(), np.random.default_rng(0)
    vectors = rng.normal(size=(500, 16)).astype("f4")
    with np.errstate(all="ignore"):
        vectors[1] = twin(vectors[0], rng)
    create(client, dimension=16)
    client.insert("c", rows(0, vectors))
    client.flush("c", timeout=30)
    time.sleep(2)  # for the gateway to use the new view
    got = {r["id"]: np.array(r["vector"], "f4") for r in client.get("c", [0, 1], ["vector"], consistency_level="Strong")}
    hits = client.search("c", [vectors[0].tolist()], limit=500, search_params={"params": {"exact": True}}, consistency_level="Strong")[0]
    scores, true = {hit["id"]: hit["distance"] for hit in hits}, float(((vectors[0] - vectors[1]) ** 2).sum())
    wrong = [f"row {key} came back with the other's vector" for key in (0, 1) if not np.array_equal(got[key], vectors[key])]
    wrong += [f"row {key} scored {scores[key]:.1f}, not {want:.1f}" for key, want in ((0, 0), (1, true)) if abs(scores[key] - want) > true / 1000]
    assert not wrong, wrong


def search(client, queries, limit, **params):
    found = client.search("c", list(queries), limit=limit, search_params={"params": params}, consistency_level="Strong", timeout=60)
    return [[hit["id"] for hit in hits] for hits in found]


class Listings:
    """The contract's recipe for data, in 64 dimensions."""

    def __init__(self, seed):
        fixed, self.rng = np.random.default_rng(1), np.random.default_rng(seed)
        self.centres, self.spreads = fixed.normal(size=(2000, 24)), 0.9 * fixed.uniform(0.7, 1.3, 2000)
        self.first, self.second = (fixed.normal(size=(24, 256)) / 24**0.5).astype("f4"), (fixed.normal(size=(256, 64)) / 16).astype("f4")

    def around(self, centres, spreads, n):
        latent = (centres + spreads * self.rng.normal(size=(n, 24))).astype("f4")
        pieces = [np.maximum(piece @ self.first, 0) @ self.second for piece in np.array_split(latent, n // 50_000 + 1)]
        return np.vstack(pieces) + 0.03 * self.rng.standard_normal((n, 64), dtype="f4")

    def usual(self, n):
        weights = np.arange(1, 2001) ** -0.7
        category = self.rng.choice(2000, n, p=weights / weights.sum())
        return self.around(self.centres[category], self.spreads[category, None], n)


def settle(client):
    client.flush("c", timeout=60)
    assert eventually(lambda: client.describe_index("c", "vector")["pending_index_rows"] == 0, 90, 0.3), "set-up: the regions did not settle"


def insert(client, first, vectors):
    client.insert("c", [{"id": first + i, "vector": vector} for i, vector in enumerate(vectors)], timeout=60)


def open_new_market(up):
    """Loads 400,000 rows and searches them 3,000 times. Then one insert adds the 55,000 rows of a new market, whose vectors are shifted
    by a constant, as those of another language are. 30,000 of them are of all categories, and 25,000 are of one that is popular there."""
    listings, k = Listings(seed=2), up(gateways=1)
    client, old = k.client(), listings.usual(400_000)
    create(client, dimension=64, shards=2)
    k.load("c", old)
    settle(client)
    for queries in np.split(listings.usual(3000), 60):
        search(client, queries, 10)
    shift = listings.rng.normal(size=64).astype("f4")
    shift *= 1.5 * np.linalg.norm(old - old.mean(0), axis=1).mean() / np.linalg.norm(shift)
    new = np.vstack([listings.usual(30_000), listings.around(listings.centres[0], 0.6, 25_000)]) + shift
    insert(client, len(old), new)
    return k, client, old, new, listings.usual(300) + shift


@bug(41)
def test_rows_of_a_new_market_are_found_by_their_own_vectors(up):
    """For the first 10 s after that insert, ordinary searches ask for the new rows' own vectors.
    At least 99% of them find their row (promise 8)."""
    k, client, old, new, _ = open_new_market(up)
    rng, began, shares = np.random.default_rng(0), time.monotonic(), []
    for second in range(10):
        time.sleep(max(0, began + second - time.monotonic()))
        chosen = rng.integers(0, len(new), 200)
        shares.append(float(np.mean([len(old) + i in keys for i, keys in zip(chosen, search(client, new[chosen], 10))])))
    assert np.mean(shares) >= 0.99, f"second by second, the shares of 200 searches that found their own row were {shares}"


def recall(found, distances, limit):
    """Each row of distances has a query's true distance to every key."""
    last = np.partition(distances, limit - 1, axis=1)[:, limit - 1]
    return np.mean([(d[keys] <= bound + 1e-6 * abs(bound)).sum() / limit for keys, d, bound in zip(found, distances, last)])


@bug(41)
def test_recall_in_a_new_market(up):
    """Once sealing and compaction have come to rest after that insert, the new market's buyers send their first 300 searches.
    Default recall@10 is at least 0.93 (promise 12 asks for 0.95)."""
    k, client, old, new, queries = open_new_market(up)
    settle(client)
    found, rows = [search(client, [query], 10)[0] for query in queries], np.vstack([old, new]).astype("f8")
    squares = (rows**2).sum(1)
    parts = [recall(found[i:i + 25], squares - 2 * queries[i:i + 25] @ rows.T, 10) for i in range(0, 300, 25)]
    hundreds = np.reshape(parts, (3, 4)).mean(1).round(3).tolist()
    metric = re.findall(r"^tidewater_search_recall\S* (\S{1,5})", k.page("gateway-1", "/metrics"), re.M)
    assert np.mean(parts) >= 0.93, f"each hundred searches had a recall of {hundreds}, while the metric said {metric}"


def unit(rows):
    return (rows / np.linalg.norm(rows, axis=1, keepdims=True)).astype("f4")


@bug(43)
def test_recall_under_ip_with_a_few_long_rows(up):
    """Under IP, one of 300,000 unit rows in 5,000 is twice as long, as a promoted listing might be. Four kinds of search are each
    sent their first hundred queries. On average they are no more than 0.015 below the recall that they ask for (promise 12)."""
    listings, k = Listings(seed=0), up(gateways=1)
    client, rows = k.client(), listings.usual(300_400)
    rows, queries = np.split(unit(rows), [300_000])
    rows[listings.rng.random(len(rows)) < 1 / 5000] *= 2
    client.create_collection("c", dimension=64, metric_type="IP", timeout=30)
    k.load("c", rows)
    settle(client)
    got = {}
    for some, (limit, target) in zip(np.split(queries, 4), [(1, 0.95), (10, 0.95), (10, 0.975), (10, 0.99)]):
        found = [search(client, [query], limit, recall=target)[0] for query in some]
        got[limit, target] = round(float(recall(found, -(some @ rows.T), limit)), 3)
    assert np.mean([target - value for (_, target), value in got.items()]) <= 0.015, f"recall by limit and target was {got}"


@bug(1340)
def test_long_rows_that_arrive_after_calibration_are_found(up):
    """Under IP, 200,000 unit rows are searched 500 times. Then come one row that is 20 times as long, and later 200 that are three times
    as long. Each lot is searched at once, and again when it is sealed. The searches find 99% of the long rows that they should (promise 12)."""
    listings, k = Listings(seed=3), up(gateways=1)
    client, rows = k.client(), unit(listings.usual(200_000))
    client.create_collection("c", dimension=64, metric_type="IP", timeout=30)
    k.load("c", rows)
    settle(client)
    search(client, unit(listings.usual(500)), 10)
    for count, length in [(1, 20), (200, 3)]:
        new, queries = length * unit(listings.usual(count)), unit(listings.usual(200))
        insert(client, len(rows), new)
        rows, found = np.vstack([rows, new]), {"growing": search(client, queries, 10)}
        client.flush("c", timeout=60)
        found["sealed"] = search(client, queries, 10)
        best = np.argpartition(-(queries @ rows.T), 9)[:, :9]  # The tenth may be too close to call.
        for state, answers in found.items():
            hits = [key in answer for keys, answer in zip(best, answers) for key in keys if key >= 200_000]
            assert np.mean(hits) >= 0.99, f"with {count} {state} rows of length {length}, {sum(hits)} of {len(hits)} were found"


@bug(42)
def test_relisting_is_found_by_its_own_vector_under_ip(up):
    """Under IP, all rows have unit length, so each is its own best match. 300 sealed listings are listed again, each with a vector
    0.005 away from the original. A search for the new row's own vector, with a limit of 1, finds it at least 99% of the time (promise 8)."""
    listings, k = Listings(seed=0), up(gateways=1)
    client, rows = k.client(), unit(listings.usual(40_000))
    client.create_collection("c", dimension=64, metric_type="IP", timeout=30)
    insert(client, 0, rows)
    settle(client)
    again, found = unit(rows[:300] + 0.005 * unit(listings.rng.normal(size=(300, 64)))), 0
    for i, vector in enumerate(again):
        insert(client, len(rows) + i, [vector])
        found += search(client, [vector], 1) == [[len(rows) + i]]
    assert search(client, again, 1, exact=True) == [[len(rows) + i] for i in range(300)], "set-up: a row is not its own best match"
    assert found >= 297, f"{found} of 300 searches found the row that had just been written"


@bug(42)
def test_recall_at_1_when_rows_come_in_pairs(up):
    """Under L2, each of 20,000 products is listed twice, with unit vectors 0.001 apart. Searches for other products ask for one row.
    Default recall is at least 0.92 over the first 300 (promise 12 asks for 0.95, at any k)."""
    listings, k = Listings(seed=0), up(gateways=1)
    client, products, queries = k.client(), unit(listings.usual(20_000)), unit(listings.usual(300))
    rows = np.vstack([products, unit(products + 0.001 * unit(listings.rng.normal(size=products.shape)))])
    create(client, dimension=64)
    insert(client, 0, rows)
    settle(client)
    found, rows = [search(client, [query], 1)[0] for query in queries], rows.astype("f8")
    distances = (rows**2).sum(1) - 2 * queries @ rows.T + 1
    hundreds = [round(float(recall(found[i:i + 100], distances[i:i + 100], 1)), 2) for i in (0, 100, 200)]
    assert np.mean(hundreds) >= 0.92, f"each hundred searches had a recall of {hundreds}"


@bug(44)
def test_row_in_a_large_burst_is_found_by_its_own_vector(up):
    """50,000 listings with the same placeholder picture arrive at once, their vectors 0.00001 apart. They are sealed, and compaction
    has yet to finish (here it is held up). Searches for their own vectors find them at least 99% of the time (promise 8)."""
    listings, k = Listings(seed=0), up(gateways=1)
    client, rows = k.client(), unit(listings.usual(40_000))
    create(client, dimension=64)
    insert(client, 0, rows)
    settle(client)
    k.failpoint(["index-1"], "compact/before", "fail")
    burst = rows[5] + 1e-5 * unit(listings.rng.normal(size=(50_000, 64)))
    insert(client, len(rows), burst)
    client.flush("c", timeout=60)
    time.sleep(1)
    found = sum(len(rows) + i in search(client, [burst[i]], 10)[0] for i in range(0, 50_000, 500))
    assert found >= 99, f"{found} of 100 searches found their own row"


def colliding(vector, rng):
    """Another vector of 16 small floats with the same XXH64. Its first 8 bytes are random, and bytes 32 to 39 make up for them."""
    p1, p2, mask = 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 2**64 - 1

    def lane(word):
        x = (p1 + p2 + int(word) * p2) & mask
        return ((x << 31 | x >> 33) & mask) * p1

    while True:
        other = vector.copy()
        other[:2] = rng.normal(size=2)
        a, b = vector.view("<u8"), other.view("<u8")
        b[4] = (int(a[4]) + (lane(a[0]) - lane(b[0])) * pow(p2, -1, 2**64)) & mask
        if ((np.abs(other) < 4) & (np.abs(other) > 1e-6)).all():
            return other


@pytest.fixture
def without_vector_cache(monkeypatch):
    """The query nodes treat every collection as a large one, whose vectors are only in the store."""
    monkeypatch.setenv("TIDEWATER_VECTOR_CACHE_MB", "0")


@bug(45)
def test_vectors_with_one_hash_are_told_apart(without_vector_cache, up):
    """A seller lists a vector that is made to have the same 64-bit hash as another seller's. Both are sealed.
    A get of the two rows returns each one's own vector."""
    client, rng = up().client(), np.random.default_rng(0)
    create(client, dimension=16)
    rows = rng.normal(size=(100, 16)).astype("f4")
    rows[0] = colliding(rows[1], rng)
    insert(client, 0, rows)
    settle(client)
    time.sleep(1)
    got = {r["id"]: np.array(r["vector"], "f4") for r in client.get("c", [0, 1], ["vector"], consistency_level="Strong")}
    wrong = [key for key in (0, 1) if got[key].tobytes() != rows[key].tobytes()]
    assert not wrong, f"rows {wrong} came back with the other row's vector"


@bug(305)
def test_recall_of_a_rare_and_harder_kind_of_vector(up):
    """A tenth of the rows and of the queries have a rare attribute. Those queries have the default recall too."""
    k, rng = up(), np.random.default_rng(1)

    def draw(n):
        vectors = rng.normal(size=(n, 128)) * np.where(np.arange(128) < 16, 1, 0.03)
        vectors[np.arange(0, n, 10), rng.integers(16, 128, n // 10)] += 3
        return (vectors / np.linalg.norm(vectors, axis=1, keepdims=True)).astype("f4")
    rows, queries, client = draw(100_000), draw(3000), k.client()
    create(client, dimension=128, shards=0)
    k.load("c", rows)
    found = [{hit["id"] for hit in client.search("c", [query.tolist()], limit=10)[0]} for query in queries]
    recall = lambda first: np.mean([len(found[j] & set(np.argpartition(-(rows @ queries[j]), 10)[:10])) / 10 for j in range(first, 3000, 10)])
    assert recall(1) >= 0.9, "set-up: recall is low for the common kind too"
    assert (got := recall(0)) >= 0.94, f"the rare kind's recall is {got:.3f}"


@bug(324)
def test_recall_of_queries_that_blend_several_rows(up):
    """One query in twenty is the mean of three rows, whose clusters are very uneven. Those have the default recall too."""
    k, rng = up(), np.random.default_rng(5)
    layer, centres = rng.standard_normal((20, 520), dtype="f4"), rng.standard_normal((300, 20), dtype="f4")
    layer = np.linalg.cholesky(layer @ layer.T)  # gives the same distances in 20 dimensions

    def draw(n):
        return ((centres[rng.zipf(1.3, n) % 300] + 0.8 * rng.normal(size=(n, 20))) @ layer).astype("f4")
    rows, queries, client = draw(150_000), draw(8000), k.client()
    queries[::20] = rows[rng.integers(0, len(rows), (400, 3))].mean(axis=1)
    create(client, dimension=20, shards=0)
    k.load("c", rows)
    found = [{hit["id"] for hit in hits} for batch in np.split(queries, 800) for hits in client.search("c", batch, limit=10)]
    squares = (rows * rows).sum(axis=1)

    def recall(first):
        return np.mean([len(found[j] & set(np.argpartition(squares - 2 * (rows @ queries[j]), 10)[:10])) / 10 for j in range(first, 8000, 20)])
    assert recall(1) >= 0.9, "set-up: recall is low for the common kind too"
    assert (got := recall(0)) >= 0.95, f"the blends' recall is {got:.3f}"

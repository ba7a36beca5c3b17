"""What the manual says that one writer's collection holds, and what each read of it returns. It is a dictionary and brute force."""
import collections
import math

DEFAULT = "_default"
FIELDS = ["id", "vector", "seller", "price", "version", "tags", "title", "listed"]
K1, B, RRF_K = 1.2, 0.75, 60
PAGE = 25


def phrase(row, first, second):
    words = row["title"].split()
    return any(words[i:i + 2] == [first, second] for i in range(len(words)))


def metres_from_centre(row):
    """The distance of a row's place from POINT (0 51), on a sphere."""
    longitude, latitude = (math.radians(float(degrees)) for degrees in row["place"].strip("POINT ()").split())
    centre = math.radians(51)
    haversine = math.sin((latitude - centre) / 2) ** 2 + math.cos(latitude) * math.cos(centre) * math.sin(longitude / 2) ** 2
    return 2 * 6_371_000 * math.asin(math.sqrt(haversine))


# For each filter: its text, and its meaning. Both take two words and a number.
FILTERS = {
    "all": ("id >= 0", lambda row, a, b, n: True),
    "any word": ("TEXT_MATCH(title, '{a} {b}')", lambda row, a, b, n: bool({a, b} & set(row["title"].split()))),
    "both words": ("TEXT_MATCH(title, '{a} {b}', minimum_should_match=2)", lambda row, a, b, n: {a, b} <= set(row["title"].split())),
    "phrase": ("PHRASE_MATCH(title, '{a} {b}')", lambda row, a, b, n: phrase(row, a, b)),
    "cheap": ("price < {n}", lambda row, a, b, n: row["price"] is not None and row["price"] < n),
    "tagged": ("array_contains(tags, {n})", lambda row, a, b, n: n in row["tags"]),
    "nearby": ("st_dwithin(place, 'POINT (0 51)', {metres})", lambda row, a, b, n: metres_from_centre(row) <= 1000 * (n + 1)),
    "early": ("listed < ISO '2026-05-01T{n:02}:30:00Z'", lambda row, a, b, n: row["listed"] < f"2026-05-01T{n:02}:30"),
}


def filter_text(where):
    name, a, b, n = where
    return FILTERS[name][0].format(a=a, b=b, n=n, metres=1000 * (n + 1))


def best_first(scores):
    return sorted(scores, key=lambda key: (-scores[key], key))


class Ranking:
    """The true scores of all rows. It equals any list of (key, score) that has the best of them in order, to within rounding."""

    def __init__(self, scores, limit):
        self.scores, self.best = scores, best_first(scores)[:limit]

    def __eq__(self, hits):
        def close(score, key):
            return math.isclose(score, self.scores.get(key, math.inf), rel_tol=1e-4)
        return len(hits) == len(dict(hits)) == len(self.best) and all(close(score, key) and close(score, best) for (key, score), best in zip(hits, self.best))

    def __repr__(self):
        return repr([[key, round(self.scores[key], 5)] for key in self.best])


class Model:
    """Each public method is a call, and returns its right answer. None means that the call only has to succeed."""

    def __init__(self):
        self.rows, self.deleted, self.banned, self.added, self.unread = {}, set(), set(), {}, []

    def _select(self, where, partitions=None):
        name, *arguments = where
        return {key: row for key, row in sorted(self.rows.items()) if FILTERS[name][1](row, *arguments) and (not partitions or row["partition"] in partitions)}

    def _nearness(self, near, **scope):
        return {key: -sum((x - y) ** 2 for x, y in zip(near, row["vector"])) for key, row in self._select(**scope).items()}

    def _products(self, sparse, **scope):
        products = {key: sum(weight * dict(row["sparse"]).get(term, 0) for term, weight in sparse) for key, row in self._select(**scope).items()}
        return {key: product for key, product in products.items() if product}

    def _bm25(self, words, **scope):
        texts = {key: row["title"].split() for key, row in self.rows.items()}
        mean_length, scores = sum(map(len, texts.values())) / max(1, len(texts)), collections.Counter()
        for word in words:
            having = sum(word in text for text in texts.values())
            rarity = math.log(1 + (len(texts) - having + 0.5) / (having + 0.5))
            for key in self._select(**scope):
                if count := texts[key].count(word):
                    scores[key] += rarity * count * (K1 + 1) / (count + K1 * (1 - B + B * len(texts[key]) / mean_length))
        return scores

    def define(self, step):
        """A change of name, index or the like, which leaves the rows alone."""

    def drop(self):
        self.rows, self.added = {}, {}

    def add_field(self, name, default):
        self.added[name] = default

    def upsert(self, rows, partition):
        if self.banned & {row["id"] for row in rows}:
            return "banned"
        self.rows |= {row["id"]: row | {"partition": partition} for row in rows}
        return "written"

    def edit(self, rows, how):
        written = []
        for patch in rows:
            key = patch["id"]
            old = self.rows.get(key)
            if old is None and how == "newest or insert" and key not in self.deleted:
                old = {"version": -1, "partition": DEFAULT}
            if old is None or how.startswith("newest") and patch["version"] < old["version"]:
                continue
            if how == "array_append":
                patch = patch | {"tags": old["tags"] + patch["tags"]}
            if how == "array_remove":
                patch = patch | {"tags": [tag for tag in old["tags"] if tag not in patch["tags"]]}
            self.rows[key] = old | patch
            written.append(key)
        return written

    def delete(self, keys):
        self.deleted.update(keys)
        self.rows = {key: row for key, row in self.rows.items() if key not in keys}
        self.unread = [key for key in self.unread if key not in keys]

    def delete_where(self, **scope):
        self.delete(self._select(**scope))

    def ban_where(self, where):
        self.banned.update(self._select(where))
        self.delete_where(where=where)

    def drop_partition(self, partition):
        self.delete({key for key, row in self.rows.items() if row["partition"] == partition})

    def truncate(self):
        self.delete(set(self.rows))

    def query(self, **scope):
        return [{field: row[field] for field in FIELDS} | self.added for row in self._select(**scope).values()]

    def namesake(self):
        return 0

    def dearest(self, limit, **scope):
        return best_first({key: math.inf if row["price"] is None else row["price"] for key, row in self._select(**scope).items()})[:limit]

    def facets(self, **scope):
        groups = collections.defaultdict(list)
        for row in self._select(**scope).values():
            groups[row["seller"]].append(row["price"])
        facets = []
        for seller, values in sorted(groups.items()):
            prices = [price for price in values if price is not None]
            figures = [min(prices), max(prices), sum(prices), round(sum(prices) / len(prices), 6)] if prices else [None] * 4
            facets.append([seller, len(values), len(prices), *figures])
        return facets

    def groups(self, near, **scope):
        groups = collections.defaultdict(list)
        for key in best_first(self._nearness(near, **scope)):
            groups[self.rows[key]["seller"]].append(key)
        return [key for keys in list(groups.values())[:4] for key in keys[:3]]

    def first_page(self, near, **scope):
        keys = best_first(self._nearness(near, **scope))
        self.unread = keys[PAGE:]
        return keys[:PAGE]

    def other_pages(self):
        return self.unread

    def keywords(self, words, limit, **scope):
        return Ranking(self._bm25(words, **scope), limit)

    def sparse(self, sparse, limit, **scope):
        return Ranking(self._products(sparse, **scope), limit)

    def reciprocal_rank(self, near, sparse, limit, **scope):
        scores = collections.Counter()
        for branch in self._nearness(near, **scope), self._products(sparse, **scope):
            scores.update({key: 1 / (RRF_K + rank) for rank, key in enumerate(best_first(branch)[:2 * limit], 1)})
        return Ranking(scores, limit)

    def weighted(self, words, sparse, limit, **scope):
        scores = collections.Counter()
        for weight, branch in (0.75, self._bm25(words, **scope)), (0.25, self._products(sparse, **scope)):
            scores.update({key: weight * score for key, score in branch.items()})
        return Ranking(scores, limit)

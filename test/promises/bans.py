"""Clients that ban keys of the main collection while other threads keep writing them, and the rules that judge their record.

A ban is recorded as a delete with a ban's ID, so check.py also holds it to every promise about deletes.
A ban is surely in force from its acknowledgement until its first lift is sent."""
import collections
import math
import time
from concurrent.futures import ThreadPoolExecutor

from apis import Raw, Rest, Stock

GROUP = 40
CODES = {"refused": 1100, "unknown": 5}


def moderator(c):
    r, rest, raw = c.random, c.connect(Rest), c.connect(Raw)
    probers = raw + rest + c.connect(Stock)
    # Each of these has a thread, and a REST connection cannot be shared.
    writers, pool = [raw, c.connect(Rest), c.connect(Stock)], ThreadPoolExecutor()
    earlier, lifts = [], []

    def insist(op, **call):
        while c.call(r.choice(rest), op, **call)["outcome"] != "ok" and c.running(0.1):
            pass

    def ban(keys):
        ban_id = f"{r.getrandbits(64):016x}"
        insist("delete", keys=keys, ban=ban_id)
        return ban_id

    def edit(apis, keys):
        for _ in range(4):
            c.put(r.choice(apis), GROUP, r.sample(keys, r.choice([1, 1, len(keys)])))

    def probe(keys):
        c.put(r.choice(probers), GROUP, keys)
        c.call(r.choice(raw), "query", among=keys, level=r.choice(["Strong", "Bounded"]))

    while c.running(0.1):
        keys = [c.world.key(GROUP, c.number * 10 ** 5 + len(earlier) + n) for n in range(4)]
        earlier += keys
        if r.random() < 0.8:
            c.put(r.choice(raw), GROUP, keys)
        # Older keys are sealed, and may be in a backup.
        keys = r.choice([keys, r.sample(earlier, 4)])
        edits = [pool.submit(edit, apis, keys) for apis in writers]
        time.sleep(r.random() * 0.02)
        banned = keys[:r.choice([1, 2])]
        ids = [ban(banned) for _ in range(r.choice([1, 1, 2]))]
        probe(banned)
        for pending in edits:
            pending.result()
        for ban_id in ids[:r.randrange(3)]:
            lifts.append({"keys": banned, "ban": ban_id})
            insist("lift", **lifts[-1])
            c.call(r.choice(raw), "query", among=banned, level="Strong")
            probe(banned)
        if lifts:  # A repeated lift must spare any later ban of its keys.
            stale = r.choice(lifts)
            c.call(r.choice(rest), "lift", **stale)
            probe(stale["keys"])
        probe(r.sample(earlier, r.choice([1, 4])))
        c.call(r.choice(rest), "bans", keys=r.sample(earlier, min(len(earlier), 20)), timeout=2)


def audit(c, calls):
    """Tries to write each key that was ever banned, and looks them all up."""
    keys = list({key: None for call in calls if "ban" in call for key in call["keys"]})
    if keys:
        raw = c.connect(Raw)
        for key in keys:
            c.put(c.random.choice(raw), GROUP, [key])
        c.call(c.connect(Rest)[0], "bans", keys=keys, audit=True, timeout=30)


class Ban:
    """The times of the first calls that made or lifted one ban of one key."""

    def __init__(self):
        self.sent = self.acknowledged = self.lift_sent = self.lift_acknowledged = math.inf

    def surely_binds(self, call):
        return self.acknowledged < call["sent"] and call["ended"] < self.lift_sent

    def may_bind(self, call):
        return self.sent < call["ended"] and call["sent"] < self.lift_acknowledged


def bans_by_key(calls):
    bans = collections.defaultdict(lambda: collections.defaultdict(Ban))
    for call in calls:
        acknowledged = call["ended"] if call["outcome"] == "ok" else math.inf
        for key in call["keys"] if "ban" in call else []:
            ban = bans[key][call["ban"]]
            if call["op"] == "lift":
                ban.lift_sent, ban.lift_acknowledged = min(ban.lift_sent, call["sent"]), min(ban.lift_acknowledged, acknowledged)
            else:
                ban.sent, ban.acknowledged = min(ban.sent, call["sent"]), min(ban.acknowledged, acknowledged)
    return bans


def judge(verdict, config, calls):
    calls = [call for call in calls if call.get("collection", "c") == "c"]
    bans = bans_by_key(calls)

    def ids(key, binds, call):
        return {ban_id for ban_id, ban in bans.get(key, {}).items() if binds(ban, call)}

    for call in calls:
        if call["op"] == "put":
            surely = {key for key in call["keys"] if ids(key, Ban.surely_binds, call)}
            maybe = {key for key in call["keys"] if ids(key, Ban.may_bind, call)}
            blames_a_ban = "banned key" in call.get("error", "")
            if surely:
                verdict.judge("P103", call["outcome"] != "ok", f"a write of the banned keys {surely} was acknowledged", call)
            if blames_a_ban and call["code"] is not None:
                verdict.judge("P105", call["code"] == CODES.get(call["outcome"]) and call["banned"] and set(call["banned"]) <= maybe, "the code or the keys named are wrong", call)
            if not maybe and (blames_a_ban or any(key in bans for key in call["keys"])):
                verdict.judge("P106", not blames_a_ban, "a write was refused for a ban that was lifted or never made", call)
        for key in call["keys"] if call["op"] == "bans" and call["outcome"] == "ok" else []:
            listed = {ban_id for of, ban_id in call["listed"] if of == key}
            verdict.judge("P107", ids(key, Ban.surely_binds, call) <= listed <= ids(key, Ban.may_bind, call), f"key {key!r} has the bans {listed}", call)
        if call.get("level") in ("Strong", "Session", "Bounded") and call.get("max_staleness_ms", 0) <= 2000:
            shown = {hit[0] for hits in call.get("results", []) for hit in hits}
            for key in shown.union(call.get("among", [])):
                if call["outcome"] == "ok" and ids(key, Ban.surely_binds, call):
                    verdict.judge("P104", key not in shown, f"the banned key {key!r} was returned", call)
    if config.get("moderators"):
        unjudged = [promise for promise in ("P103", "P104", "P105", "P106", "P107") if not verdict.judged[promise]]
        verdict.judge("harness", not unjudged, f"no call tested {unjudged}")

"""A shop whose rows live for a few seconds after each write. It renews them, and lists them again while they are being purged. Its rules are here too."""
import collections
import math
import time
from contextlib import suppress

from shop_rules import UNKNOWN_LIFE, owed
from shops import TIMEOUT, Over, Shop, retry_id, shown, whole_row

TTL, KEYS = 4, 400
SLACK = 0.02  # seconds, for rounding and for the wall clock's drift from the monotonic one
RULES = ["P148 lives", "P148 expires"]


def renewer(c, relay):
    def upsert(s):
        return {"written": list(s.upsert(shop.name, [whole_row(key) for key in keys], client_request_id=retry_id(), timeout=TIMEOUT)["ids"])}

    def edit(s):
        rows = [{"id": key, "price": next(shop.numbers)} for key in keys]
        return {"written": list(s.upsert(shop.name, rows, partial_update=True, client_request_id=retry_id(), timeout=TIMEOUT)["ids"])}

    def read(s):
        return shown(s.query(shop.name, "id >= 0", output_fields=["id"], consistency_level=level, timeout=3))
    shop, r = Shop(c, relay), c.random
    shop.name, shop.hybrid = f"renewed{c.number}", False
    with suppress(Over):
        shop.create(shop.name)
        shop.insist("set TTL", lambda s: s.alter_collection_properties(shop.name, {"collection.ttl.seconds": TTL}, timeout=TIMEOUT))
        while True:
            keys, level = r.sample(range(KEYS), 12), r.choice(["Strong", "Strong", "Bounded"])
            write = r.choice([upsert, edit])
            shop.call("renew", write, offered=keys, edit=write is edit)
            shop.call("renewed rows", read, level=level)
            time.sleep(0.05)
            shop.pause()


def judge_key(verdict, call, key, found, writes):
    """A row's seconds begin between the sending of its write and the reply."""
    writes = [write for write in writes if write["sent"] < call["ended"] and write is not call]
    surely_until = max((write["sent"] + TTL for write in writes if write["outcome"] == "ok" and write["ended"] < owed(call)), default=-math.inf)
    at_most_until = max((write["ended"] + TTL + UNKNOWN_LIFE * (write["outcome"] != "ok") for write in writes), default=-math.inf)
    if call["ended"] < surely_until - SLACK:
        verdict.judge("P148 lives", found, f"key {key} is missing, though it lives until {surely_until}", call)
    elif call["sent"] > at_most_until + SLACK:
        verdict.judge("P148 expires", not found, f"key {key} was found, though it expired by {at_most_until}", call)


def judge(verdict, config, calls):
    writes = collections.defaultdict(list)
    calls = [call for call in calls if call["op"] in ("shop renew", "shop renewed rows") and call["outcome"] not in ("refused", "unsent")]
    for call in calls:
        for key in call.get("written", call.get("offered", [])):
            writes[call["collection"], key].append(call)
    for call in calls:
        if call["outcome"] == "ok" and call.get("edit", True):  # An edit's reply shows which rows it found, as a read does.
            found = set(call["written"] if "edit" in call else call["shown"])
            for key in call.get("offered", range(KEYS)):
                judge_key(verdict, call, key, key in found, writes[call["collection"], key])
    if config.get("renewers"):
        unjudged = [rule for rule in RULES if not verdict.judged[rule]]
        verdict.judge("harness", not unjudged, f"no call tested {unjudged}")


def falsehoods(calls):
    """Yields a rule, what breaks it, a recorded call, and the false call that takes its place."""
    for call in calls:
        if call["op"] == "shop renewed rows" and call["level"] == "Strong" and len(call.get("shown", [])) > 30:
            yield "P148 lives", "rows expire early", call, call | {"shown": []}
            yield "P148 expires", "rows outlive their time", call, call | {"sent": call["sent"] + 10_000, "ended": call["ended"] + 10_000}

"""Judges the record of the clients in events.py: their reads by the events that were sent, and the change feed by their reads and writes."""
import collections
import math

from events import TAKEDOWN
from shop_rules import UNKNOWN_LIFE, owed

RULES = ["P263", "P264 time", "P264 key", "P265 complete", "P265 bans", "P265 true", "P266", "P268", "P269"]


def acknowledged(calls, before):
    return [call for call in calls if call["outcome"] == "ok" and call["ended"] < before]


def judge_key(verdict, read, key, values, events):
    """A key shows the highest version that the read is owed, or a higher one that had been sent."""
    events = [event for event in events if event["sent"] < read["ended"]]
    # A read at any level is owed an acknowledged delete, unless a higher upsert may have come first and left it nothing to remove.
    hiding = [delete for delete in acknowledged(events, read["sent"]) if not delete["serial"]
              and not any(event["serial"] and event["version"] > delete["version"] and event["sent"] < delete["ended"] for event in events)]
    floor = max((event["version"] for event in acknowledged(events, owed(read)) + hiding), default=0)
    allowed = [[event["version"], *[event["serial"]] * 3] if event["serial"] else None for event in events if event["version"] >= floor] + [None] * (floor == 0)
    verdict.judge("P269" if floor == TAKEDOWN else "P268", values in allowed, f"key {key} shows {values}, and version {floor} had been acknowledged", read)


def judge_events(verdict, reads, writes):
    events = collections.defaultdict(list)
    for call in writes:
        if "key" in call:
            events[call["key"]].append(call)
    for read in reads:
        found = dict(read["found"])
        for key in {*events, *found}:
            if key >= read["first_key"] and (key in found or events[key] and events[key][0]["sent"] < read["ended"]):
                judge_key(verdict, read, key, found.get(key), events[key])


def keys_of(write):
    return write["offered"] if "offered" in write else [write["key"]]


def is_delete(write):
    return write.get("kind") in ("delete", "filter") or not write["serial"]


def settled(write):
    """The time after which a write no longer applies."""
    return write["ended"] + UNKNOWN_LIFE * (write["outcome"] != "ok")


def judge_replay(verdict, changes, reads, writes):
    """The feed up to a strong read's snapshot gives that read's rows. The read may also hide a row whose delete was under way."""
    rows, pending, deletes = {}, collections.deque(changes), [write for write in writes if is_delete(write)]
    for read in sorted((read for read in reads if read["level"] == "Strong"), key=lambda read: read["snapshot"]):
        while pending and pending[0][1] <= read["snapshot"]:
            op, _, key, values = pending.popleft()
            if op in ("upsert", "delete"):
                rows[key] = values
        found = dict(read["found"])
        racing = {key for delete in deletes if delete["sent"] < read["ended"] and settled(delete) > read["sent"] for key in keys_of(delete)}
        wrong = {key: (rows.get(key), found.get(key)) for key in {*rows, *found} if (key < 0 or key >= read["first_key"]) and rows.get(key) != found.get(key)
                 and (key in found or key not in racing or not any(change[0] == "delete" and change[2] == key for change in pending))}
        verdict.judge("P263", not wrong, f"the feed and the read differ, in that order: {wrong}", read)


def judge_times(verdict, call):
    latest = resolved = -1
    for op, ts, key, _ in call["changes"]:
        verdict.judge("P264 time", ts >= latest and (op == "resolved" or ts > resolved), f"the {op} of {key} at {ts} follows {latest}, or a resolved {resolved}", call)
        latest, resolved = ts, ts if op == "resolved" else resolved


def judge_writes(verdict, changes, writes):
    """The feed has each acknowledged write, no other but those of unknown outcome, and each key's writes in their order."""
    attempts, taken_down = collections.defaultdict(list), set()
    for write in writes:
        for key in keys_of(write):
            attempts[key, None if is_delete(write) else write["serial"]].append(write)
    delivered, last_version, last_sent = set(), {}, {}
    for op, ts, key, values in changes:
        serial = values and values[2]  # The price is the serial number of the row's last write.
        sources = attempts.get((key, serial), [])
        delivered.add((op, key, serial))
        if not verdict.judge("P265 true", bool(sources), f"no write that may have applied explains the {op} of {key} at {ts}: {values}"):
            continue
        if op == "ban":
            taken_down.add(key)
        elif op == "upsert" and key >= 0:
            verdict.judge("P264 key", values[0] >= last_version.get(key, 0) and key not in taken_down, f"key {key} goes back to version {values[0]} at {ts}")
            last_version[key] = values[0]
        elif op == "upsert":
            verdict.judge("P264 key", settled(sources[0]) > last_sent.get(key, -math.inf), f"write {serial} of key {key} comes at {ts}, after a later one")
            last_sent[key] = sources[0]["sent"]
    for write in acknowledged(writes, math.inf):
        if write.get("kind") == "upsert":
            verdict.judge("P265 complete", all(("upsert", key, write["serial"]) in delivered for key in write["offered"]), "an upsert is not in the feed", write)
        elif write.get("version") == TAKEDOWN and write["key"] % 2:
            verdict.judge("P265 bans", ("ban", write["key"], None) in delivered, "a ban is not in the feed", write)


def judge_pages(verdict, changes, pages):
    """Each page that was read during the faults is the same part of the feed that was read after them."""
    for page in pages:
        place = page["place"]
        for change in page["changes"]:
            if change[0] == "resolved":
                verdict.judge("P264 time", all(later[1] > change[1] for later in changes[place:place + 1]), f"a change came at or before the resolved {change[1]}", page)
            else:
                verdict.judge("P266", changes[place:place + 1] == [change], f"change {place} was {change}, and later {changes[place:place + 1]}", page)
                place += 1


def judge_stream(verdict, calls):
    def done(op):
        return [call for call in calls if call["op"] == op and call["outcome"] == "ok"]
    writes = [call for call in calls if call["op"] in ("shop event", "shop churn") and call["outcome"] not in ("refused", "unsent")]
    judge_events(verdict, done("shop event rows"), writes)
    for call in calls:
        if call["op"] == "shop feed page":
            verdict.judge("P267", "cursor" not in call.get("error", ""), "a cursor was refused", call)
    for whole in done("shop whole feed"):
        changes = [change for change in whole["changes"] if change[0] != "resolved"]
        judge_times(verdict, whole)
        judge_replay(verdict, changes, done("shop event rows"), writes)
        judge_writes(verdict, changes, writes)
        judge_pages(verdict, changes, done("shop feed page"))


def judge(verdict, config, calls):
    calls = [call for call in calls if call.get("collection", "").startswith("events")]
    for name in {call["collection"] for call in calls}:
        judge_stream(verdict, [call for call in calls if call["collection"] == name])
    if config.get("streamers"):
        unjudged = [rule for rule in RULES if not verdict.judged[rule]]
        verdict.judge("harness", not unjudged, f"no call tested {unjudged}")


def false_feeds(changes, last_read):
    """Yields a rule, what breaks it, and the false changes."""
    live = {key for key, _ in last_read["found"]}
    last = {change[2]: i for i, change in enumerate(changes) if change[0] in ("upsert", "delete")}
    plain = [i for i, (op, _, key, values) in enumerate(changes) if op == "upsert" and key < 0 and values[1] == values[2]]

    def without(i):
        return changes[:i] + changes[i + 1:]

    def swapped(key):
        first, *_, final = (i for i, change in enumerate(changes) if change[0] == "upsert" and change[2] == key)
        return [[*change[:3], changes[first + final - i][3]] if i in (first, final) else change for i, change in enumerate(changes)]
    upserts = collections.Counter(change[2] for change in changes if change[0] == "upsert")
    yield "P263", "a key's last upsert is missing", without(next(i for key, i in last.items() if key in live and key >= 0))
    yield "P263", "a key's last delete is missing", without(next(i for key, i in last.items() if key >= 0 and changes[i][0] == "delete" and upserts[key]
                                                                 and sum(change[0] == "delete" and change[2] == key for change in changes) == 1))
    yield "P264 time", "the feed runs backward", changes[::-1]
    yield "P264 key", "two versions of a key change places", swapped(max((key for key in upserts if key >= 0), key=upserts.get))
    yield "P264 key", "two plain writes of a key change places", swapped(changes[plain[0]][2])
    yield "P265 complete", "an upsert that was later overwritten is missing", without(plain[0])
    yield "P265 bans", "the bans are missing", [change for change in changes if change[0] != "ban"]
    yield "P265 true", "a row that nobody wrote is delivered", [*changes, ["upsert", changes[-1][1] + 1, -1, [0, -5, -5, -5]]]


def falsehoods(calls):
    """Yields a rule, what breaks it, a recorded call, and the false call that takes its place."""
    calls = [call for call in calls if call.get("collection", "").startswith("events") and call["outcome"] == "ok"]
    whole = next(call for call in calls if call["op"] == "shop whole feed")
    calls = [call for call in calls if call["collection"] == whole["collection"]]
    last_read = next(call for call in calls if call["op"] == "shop event rows" and call.get("closing"))
    for rule, what, changes in false_feeds(whole["changes"], last_read):
        yield rule, what, whole, whole | {"changes": changes}
    found, events = dict(last_read["found"]), [call for call in calls if call["op"] == "shop event"]
    taken_down = {event["key"] for event in events if event["version"] == TAKEDOWN}
    for event in events:
        key, values = event["key"], [event["version"], *[event["serial"]] * 3]
        if event["serial"] and found.get(key) != values:
            rule, what = ("P269", "an event undoes a takedown") if key in taken_down else ("P268", "an older upsert wins" if key in found else "an older upsert undoes a delete")
            yield rule, what, last_read, last_read | {"found": list((found | {key: values}).items())}
    yield "P268", "older deletes remove newer rows", last_read, last_read | {"found": [row for row in last_read["found"] if row[0] < 0]}
    for page in (call for call in calls if call["op"] == "shop feed page"):
        changes = [change for change in page["changes"] if change[0] != "resolved"]
        if len(changes) > 1:
            yield "P266", "a change that was delivered is later undone", page, page | {"changes": [["delete", changes[0][1], -1000, None], *changes]}
            yield "P266", "a cursor skips a change", page, page | {"changes": changes[1:]}
            yield "P264 time", "a change follows its resolved time", page, page | {"changes": [["resolved", changes[0][1], None, None], *changes]}
            yield "P267", "a cursor expires at a failover", page, page | {"outcome": "refused", "error": "the cursor has expired"}

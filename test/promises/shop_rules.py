"""Judges the record of the clients in shops.py. A key is listed once, so its history is a listing, some edits and perhaps a takedown."""
import collections
import datetime
import math

import hybrid
from shops import EDITED

UNKNOWN_LIFE = 40  # An edit whose outcome is unknown is taken to apply within this many seconds, or never.
TAKEDOWNS = {"delete": "P40 shop", "delete by filter": "P46 shop", "ban": "P104 shop", "drop partition": "P131", "truncate": "P130", "expiry": "P133"}
ACTIONS = {"drop partition": "drop of a partition"}  # as the audit log calls them, where that differs
COPIED_BAN = "ban", "applies a ban from another collection or cluster"
READS = ["search by ID", "grouped search", "strictly grouped search", "ordered search", "ordered query", "facets", "search iterator", "retained page"]
EVERY_READ = READS + hybrid.KINDS
# A run fails unless each of its shops puts these rules to the test.
EXPECTED = {
    "edits": ["P121 revival", "P121 reply", "P121 fields", "P124 once", "P124 resent", "P125", "P135", "P136", *(f"P134 {kind}" for kind in READS)],
    "aliases": ["P126", "P127"], "partitions": ["P130", "P131"], "expiry": ["P133"],
}


class Span:
    """When the first of some calls was sent, and when the first was acknowledged."""

    def __init__(self):
        self.sent = self.acknowledged = self.seen = math.inf
        self.last_ended, self.resent = 0, False

    def add(self, call):
        self.sent, self.last_ended = min(self.sent, call["sent"]), max(self.last_ended, call["ended"])
        self.resent |= "resent" in call
        if call["outcome"] == "ok":
            self.acknowledged = min(self.acknowledged, call["ended"])

    def settled(self):
        return min(self.acknowledged, self.seen, self.last_ended + UNKNOWN_LIFE)


class Life:
    def __init__(self):
        self.listing, self.takedown, self.how, self.edited = Span(), Span(), None, False
        self.values = collections.defaultdict(lambda: collections.defaultdict(Span))

    def gone(self, call):
        return self.takedown.acknowledged < call["sent"] or call["ended"] < self.listing.sent

    def live(self, call):
        return self.listing.acknowledged < owed(call) and call["ended"] < self.takedown.sent


def owed(call):
    """A call must reflect the writes that were acknowledged before this time."""
    return call["sent"] - 2 * (call.get("level") == "Bounded")


def lives_of(calls):
    lives = collections.defaultdict(Life)
    for call in calls:
        for key in call.get("keys", []) if call["outcome"] not in ("refused", "unsent") else []:
            life = lives[key]
            if call["op"] == "shop list":
                life.listing.add(call)
            elif call["op"] == "shop takedown":
                life.takedown.add(call)
                life.how = life.how or call["how"]
            else:
                life.edited = True
                for field, value in call["fields"].items():
                    life.values[field][value[0] if field == "tags" else value].add(call)
    for call in calls:
        for key, row in zip(call.get("shown", []), call.get("rows", [])):
            for field in EDITED:
                if edit := lives[key].values[field].get(row[field]):
                    edit.seen = min(edit.seen, call["ended"])
    return lives


def judge_row(verdict, call, key, row, life):
    due = {field: {value: edit for value, edit in life.values[field].items() if edit.acknowledged < owed(call)} for field in [*EDITED, "tags", "version"]}

    def was_sent(field, value):
        return value in life.values[field] and life.values[field][value].sent < call["ended"]
    for field in EDITED:
        value = row[field]
        settled = life.values[field][value].settled() if was_sent(field, value) else -math.inf
        later = [other for other, edit in due[field].items() if other != value and edit.sent > settled]
        verdict.judge("P121 fields", (value == 0 or was_sent(field, value)) and not later, f"key {key} has {field} {value}, and is owed {later}", call)
    tags = row["tags"]
    right = len(set(tags)) == len(tags) and due["tags"].keys() <= set(tags) and all(was_sent("tags", tag) for tag in tags)
    if tags or due["tags"]:
        resent = any(edit.resent for edit in life.values["tags"].values() if edit.sent < call["ended"])
        verdict.judge("P124 resent" if resent else "P124 once", right, f"key {key} has the tags {tags}, and is owed {list(due['tags'])}", call)
    version = row["version"]
    if version or row["revision"] or due["version"]:
        right = version >= max(due["version"], default=0) and row["revision"] == version and was_sent("version", version)
        verdict.judge("P125", right, f"key {key} has version {version} and revision {row['revision']}, and is owed {list(due['version'])}", call)


def judge_read(verdict, call, lives, switches):
    shown, kind = call["shown"], call["kind"]
    switched = max((s["ended"] for s in switches if s["sent"] < call["ended"]), default=0)
    for key in {*shown, *call["covers"]}:
        life = lives[key]
        if life.gone(call):
            promises = [TAKEDOWNS.get(life.how, "P5 shop")] + ["P121 revival"] * life.edited + [f"P134 {kind}"] * (kind in EVERY_READ)
            promises += ["P127"] * (life.takedown.sent < switched)
            for promise in promises:
                verdict.judge(promise, key not in shown and key != call.get("like"), f"key {key} was used after its {life.how} at {life.takedown.acknowledged}", call)
        elif call.get("complete") and life.live(call):
            verdict.judge("P141" if kind in hybrid.KINDS else "P136" if kind in READS else "P33 shop", key in shown, f"key {key}, listed at {life.listing.acknowledged}, is missing", call)
    if kind in EVERY_READ:
        right = len(set(shown)) == len(shown) == call.get("count", len(shown)) and (shown == sorted(shown) or "ordered" not in kind)
        verdict.judge("P136", right, "rows are repeated, miscounted or out of order", call)
    for key in shown if "found_once" in call else []:  # A takedown that overlaps the call may hide a row from just one search.
        verdict.judge("P142", key not in call["found_once"] or lives[key].takedown.sent < call["ended"], f"key {key}'s title and price disagree", call)
    oldest = max((s["generation"] for s in switches if s["outcome"] == "ok" and s["ended"] < call["sent"]), default=0)
    newest = max((s["generation"] for s in switches if s["sent"] < call["ended"]), default=0)
    if switches and (found := {row["generation"] for row in call.get("rows", [])}):
        verdict.judge("P126", len(found) == 1 and oldest <= min(found) <= newest, f"the rows are of collections {found}, not one of {oldest} to {newest}", call)
    for key, row in zip(shown, call.get("rows", [])):
        if lives[key].edited:
            judge_row(verdict, call, key, row, lives[key])


def judge_audit(verdict, call, calls, life):
    """A delete or a ban is known by its reason. A truncate or a drop is owed a record only if it found the row."""
    recorded = {(record["action"], record["reason"]) for record in call["records"]}
    takedowns = [c for c in calls if c["op"] == "shop takedown" and call["key"] in c["keys"] and c["outcome"] not in ("refused", "unsent")]
    causes = [((ACTIONS.get(c["how"], c["how"]), c.get("reason", "")), c) for c in takedowns if c["sent"] < call["ended"]]
    for cause, takedown in causes:
        if takedown["outcome"] == "ok" and takedown["ended"] < call["sent"] and life.listing.acknowledged < takedown["sent"] and not call["warnings"]:
            verdict.judge("P122 complete", cause in recorded, f"the audit of key {call['key']} lacks {cause}, acknowledged at {takedown['ended']}", call)
    banned = any(takedown["how"] == "ban" for _, takedown in causes)
    copied = banned and any(c["op"] == "shop forward" and c["sent"] < call["ended"] for c in calls)
    for cause in recorded:
        verdict.judge("P122 true", cause in dict(causes) or (copied and cause == COPIED_BAN), f"the audit of key {call['key']} has {cause}, which nobody did", call)
    for record in call["records"]:
        takedown = dict(causes).get((record["action"], record["reason"]))
        if takedown and record["reason"]:
            hidden = datetime.datetime.fromisoformat(record["hidden"]).timestamp() - call["wall_minus_monotonic"]
            latest = takedown["ended"] + UNKNOWN_LIFE * (takedown["outcome"] != "ok")
            verdict.judge("P122 when", takedown["sent"] - 1 < hidden < latest + 1, f"{record} is not from the time of its call", call)
            if call["token"]:
                verdict.judge("P122 who", record["caller"].startswith(call["token"] + " at "), f"{record} does not name the caller's token", call)


def judge_shop(verdict, calls):
    lives, switches = lives_of(calls), [call for call in calls if call["op"] == "shop switch"]
    paged = collections.defaultdict(set)
    for call in calls:
        if call.get("closing"):
            verdict.judge("P57 shop", call["outcome"] == "ok", "a read failed after the last fault", call)
        if call["outcome"] != "ok":
            continue
        if call["op"] == "shop read":
            judge_read(verdict, call, lives, switches)
        if call["op"] == "shop audit" and call.get("closing"):
            verdict.judge("P122 complete", not call["warnings"], "records may be missing after the last fault", call)
        if call["op"] == "shop audit":
            judge_audit(verdict, call, calls, lives[call["key"]])
        if "session" in call:
            verdict.judge("P135", paged[call["session"]].isdisjoint(call["shown"]), "a page repeats a row", call)
            paged[call["session"]].update(call["shown"])
        for key in call["keys"] if call["op"] == "shop edit" else []:
            life = lives[key]
            # A repeat with a retry ID gets the reply of its first attempt.
            first = {**call, "sent": life.values["tags"][call["fields"]["tags"][0]].sent} if "retry_id" in call else call
            if life.gone(first) or (life.live(first) and "version" not in call["fields"]):
                verdict.judge("P121 reply", (key in call["written"]) == life.live(first), f"the reply is wrong about key {key}", call)


def judge(verdict, config, calls):
    shops = collections.defaultdict(list)
    for call in calls:
        if call["op"].startswith("shop "):
            shops[call["collection"]].append(call)
    for mine in shops.values():
        judge_shop(verdict, mine)
    for work in config.get("shops", []):
        further = ["P141", "P142", *(f"P134 {kind}" for kind in hybrid.KINDS)] * (work == "edits" and config.get("hybrid", False))
        further += ["P122 complete", "P122 true", "P122 when"] * config.get("audit", False)
        unjudged = [promise for promise in EXPECTED[work] + further if not verdict.judged[promise]]
        verdict.judge("harness", not unjudged, f"no call tested {unjudged}")

"""Shows that each rule in shop_rules.py can fail. A falsehood copies one recorded call, and changes its time or its reply."""
import check
import hybrid
import shop_rules


def after(call, earlier, **changes):
    """A copy of a call, as if it had been made just after an earlier one."""
    return call | {"sent": earlier["ended"] + 1e-6, "ended": earlier["ended"] + 2e-6} | changes


def falsehoods(calls, resent_keys):
    """Yields a rule, what breaks it, and the false call, for each chance that one shop's successful calls give."""
    def of(op):
        return [call for call in calls if call["op"] == "shop " + op]

    def revived(kind, takedown, key):
        return after({**reads[kind], "session": "new"}, takedown, shown=[key], covers=[], rows=[], count=1, like=None)
    reads = {call["kind"]: call for call in of("read")}
    edited = {key for call in of("edit") for key in call["keys"]}
    appended = {tag for call in of("edit") for tag in call["fields"].get("tags", [])}
    for takedown in of("takedown"):
        key, how = takedown["keys"][0], takedown["how"]
        yield shop_rules.TAKEDOWNS[how], f"a get shows a row after its {how}", revived("get", takedown, key)
        for kind in reads.keys() & set(shop_rules.EVERY_READ):
            yield f"P134 {kind}", "it shows a row after its takedown", revived(kind, takedown, key)
        if "search by ID" in reads:
            yield "P134 search by ID", "it starts from a row after its takedown", revived("search by ID", takedown, key) | {"shown": [], "covers": [key], "like": key}
        if key in edited:
            yield "P121 revival", "an edited row is back", revived("get", takedown, key)
            edit = next(call for call in of("edit") if "resent" not in call)
            yield "P121 reply", "an edit says that it wrote a deleted row", after(edit, takedown, keys=[key], written=[key])
        for switch in of("switch")[-1:]:
            if takedown["ended"] < switch["sent"]:
                yield "P127", "a row is back after a switch", revived("get", switch, key)
    for audit in of("audit"):
        if audit.get("closing") and any(audit["key"] in takedown["keys"] for takedown in of("takedown")):
            yield "P122 complete", "a takedown has no record", audit | {"records": []}
        yield "P122 true", "a record has another reason", audit | {"records": [{"action": "delete", "reason": "forged"}]}
        if audit.get("closing"):
            yield "P122 complete", "a file of the log is damaged for good", audit | {"warnings": ["damaged"]}
        for record in [record for record in audit["records"] if record["reason"].startswith("case")]:
            yield "P122 when", "a record has another time", audit | {"records": [record | {"hidden": "2020-01-01T00:00:00Z"}]}
            if audit["token"]:
                yield "P122 who", "a record has another caller", audit | {"records": [record | {"caller": "nobody at 127.0.0.1"}]}
            if record["action"] == "ban" and not of("forward"):
                yield "P122 true", "a ban that nobody copied is said to be a copy", audit | {"records": [record, record | {"reason": shop_rules.COPIED_BAN[1]}]}
    for read in of("read"):
        shown = read["shown"]
        if "session" in read and shown:
            yield "P135", "a page is repeated", read
        if read["kind"] in hybrid.KINDS and read["level"] == "Strong" and len(set(shown) & set(read["covers"])) > 8:
            yield "P141", f"a {read['kind']} misses live rows", read | {"shown": []}
        if "found_once" in read and len(shown) > 1:
            yield "P142", "two searches of one call see different versions", read | {"found_once": shown}
        if read["kind"] in shop_rules.READS and read.get("complete") and read["level"] == "Strong" and len(shown) > 8:
            yield "P136", "live rows are missing", read | {"shown": [], "count": 0}
            if "ordered" in read["kind"]:
                yield "P136", "rows are out of order", read | {"shown": shown[::-1]}
            if "count" in read:
                yield "P136", "a facet counts a row too many", read | {"count": len(shown) + 1}
        for key, row in zip(shown, read.get("rows", [])):
            changes = [("P121 fields", "a field has a value that nobody wrote", {"stock": -1})] * (key in edited)
            if row["tags"]:
                rule = "P124 resent" if key in resent_keys else "P124 once"
                changes += [(rule, "an append applies twice", {"tags": row["tags"] + row["tags"][-1:]})]
                changes += [(rule, "an append is lost", {"tags": row["tags"][1:]})] * (row["tags"][0] in appended)
            if row["price"] and row["colour"]:
                changes += [("P121 fields", "one of two edits is lost", {"colour": 0})]
            if row["version"]:
                changes += [("P125", "an older version wins", {"version": 0, "revision": 0}), ("P125", "a losing version writes its fields", {"revision": 1})]
            if row["generation"]:
                changes += [("P126", "the alias still names the old collection", {"generation": row["generation"] - 1})]
            # The closing reads follow every write, so they have just one right answer.
            for rule, what, change in changes if read.get("closing") else []:
                yield rule, what, read | {"shown": [key], "covers": [key], "rows": [row | change]}


def main(config, calls):
    def complaints(calls):
        verdict = check.Verdict()
        shop_rules.judge_shop(verdict, calls)
        return verdict.broken
    calls, caught = [call for call in calls if call["op"].startswith("shop ")], {}
    for name in sorted({call["collection"] for call in calls}):
        mine = [call for call in calls if call["collection"] == name]
        writes = [call for call in mine if call["op"] != "shop read" or "session" in call]  # Other reads are judged one by one.
        before = complaints(writes)
        resent_keys = {key for call in mine if "resent" in call and call["outcome"] in ("ok", "unknown") for key in call["keys"]}
        for rule, what, false in falsehoods([call for call in mine if call["outcome"] == "ok"], resent_keys):
            if (rule, what) not in caught:
                caught[rule, what] = len(complaints([*writes, false])[rule]) > len(before[rule])
                print(f"{'caught' if caught[rule, what] else 'MISSED':10} {rule}: {what}")
    for rule in sorted({rule for work in config["shops"] for rule in shop_rules.EXPECTED[work]} - {rule for rule, _ in caught}):
        print(f"no chance  {rule}")
    return all(caught.values())

"""Judges reads against each other, which also binds writes whose outcome is unknown.
Each version is written once, so a key that has left a version never returns to it. Versions that pymilvus wrote are left out of that, since it resends."""
import collections


def judge(verdict, calls):
    calls = [c for c in calls if c.get("collection", "c") == "c"]
    resent = {v for c in calls if c["op"] == "put" and c["api"] == "pymilvus" for v in c["versions"]}
    in_time, in_snapshots = collections.defaultdict(list), collections.defaultdict(list)
    for c in calls:
        if c["outcome"] != "ok" or "results" not in c or "began" in c or c["api"] == "tool":
            continue
        shown = {hit[0]: hit[1] for hits in c["results"] for hit in hits}
        for key, ver in shown.items() if "snapshot" in c else []:
            in_snapshots[key].append((c["snapshot"], c["snapshot"], ver))
        if "among" in c and not c.get("where"):
            shown = dict.fromkeys(c["among"]) | shown
        for key, ver in shown.items():
            if c["level"] == "Strong":
                in_time["strong", key].append((c["sent"], c["ended"], ver))
            elif c.get("tracks_reads"):
                in_time[f"session {c['client']}", key].append((c["sent"], c["ended"], ver))
    for key, seen in in_snapshots.items():
        first = {}
        for snapshot, _, ver in seen:
            verdict.judge("P21 order", first.setdefault(snapshot, ver) == ver, lambda: f"key {key!r} has versions {first[snapshot]} and {ver} at snapshot {snapshot}")
    for (who, key), seen in [*in_time.items(), *((("snapshots", key), seen) for key, seen in in_snapshots.items())]:
        spans = {}
        for sent, ended, ver in seen:
            since, until = spans.get(ver, (ended, sent))
            spans[ver] = min(since, ended), max(until, sent)
        for ver, (since, until) in spans.items():
            if ver is not None and ver not in resent and since < until:
                between = [s for s in seen if since < s[0] and s[1] < until and s[2] != ver]
                verdict.judge("P19 order" if "session" in who else "P6 order", not between, lambda: f"{who}: key {key!r} had {ver} by {since}, then {between[0]}, and {ver} again at {until}")

"""Clients that race to read and then conditionally write or delete a few shared keys, and the rule that judges their record.
Each call has one key, so its timestamp is that key's. check.py sees to it that a refused one has no effect."""
import bisect
import collections
import time

from apis import Raw

GROUP, KEYS = 41, 3


def editor(c):
    r, raw, snapshots = c.random, c.connect(Raw), []
    while c.running(0.02):
        keys = [c.world.key(GROUP, r.randrange(KEYS) if r.random() < 0.7 else r.randrange(300))]
        read = c.call(r.choice(raw), "query", among=keys, level=r.choice(["Strong", "Strong", "Bounded"]))
        if read["outcome"] != "ok":
            continue
        snapshots.append(read["snapshot"])
        time.sleep(r.choice([0, 0, 0.05]))
        # An old snapshot reaches back past seals, restarts and elections.
        since = r.choice(snapshots) if r.random() < 0.3 else read["snapshot"]
        if r.random() < 0.8:
            c.call(r.choice(raw), "put", keys=keys, versions=c.versions(GROUP, 1), upsert=True, since=since)
        else:
            c.call(r.choice(raw), "delete", keys=keys, since=since)


def judge(verdict, config, calls):
    applied = sorted((call for call in calls if "since" in call and call["outcome"] == "ok"), key=lambda call: call["ts"])
    stamps = collections.defaultdict(list)
    for call in applied:
        earlier = stamps[call["keys"][0]]
        between = earlier[bisect.bisect_right(earlier, call["since"]):]
        verdict.judge("P110", not between, f"it applied, though its key had changed at {between[:3]}", call)
        earlier.append(call["ts"])
    if config.get("editors"):
        verdict.judge("harness", applied, "no conditional write applied")

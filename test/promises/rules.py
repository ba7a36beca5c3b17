"""The rules by which the drills' observations are judged. Each comes with changes that would break it, which corrupt.py tries."""
from collections import namedtuple

Rule = namedtuple("Rule", "promise drill saw demand holds falsehoods")

# What docs/security.md allows each token. A call that is not listed here needs an admin.
READS = ("Search", "HybridSearch", "RunAnalyzer", "Query", "Describe", "Has", "Show", "List", "Get", "Connect", "CheckHealth", "AllocTimestamp", "entities/query", "/status", "/metrics")
WRITES = ("Insert", "Upsert", "Delete", "LoadCollection", "LoadPartitions", "Flush", "GetFlushState", "entities/insert", "entities/upsert", "entities/delete", "collections/flush", "collections/load")


def allowed(level, call):
    if call in WRITES:
        return level == "write"
    return call.startswith(READS) and not call.startswith("GetCompactionState")


def as_expected(o):
    return o["found"] == o["expected"]


def probes_kept(o, limits):
    """Whether every probe of those kinds that was sent to the main collection during the observation succeeded within its limit."""
    return all(o["slowest"].get(kind, float("inf")) <= limit for kind, limit in limits.items())


def within_limits(o):
    return all(seconds <= (0.15 if kind in ("Insert", "Delete") else 0.08) for kind, seconds in o["p99"].items())


RULES = [Rule(*rule) for rule in [
    ("P51", "erasure", "erasure", "a row's bytes leave every file within the limit of 5 minutes", lambda o: o["last_seen"] <= 300 and not o["left"], [{"last_seen": 301}, {"left": "a.base"}]),
    ("P51", "erasure", "erasure", "they leave logs and seal files within a couple of minutes, taken as 150 s", lambda o: o["last_in_log"] <= 150, [{"last_in_log": 151}]),
    ("P1", "majority", "majority", "a write waits for a majority of the replicas to write and sync it", lambda o: o["copies"] >= 2 and o["seconds"] >= 0.2, [{"copies": 1}, {"seconds": 0.01}]),
    ("P68", "backlog", "backlog", "inserts are refused as overload by 1 GiB of backlog, deletes are taken, and inserts resume with no row lost",
     lambda o: o["mib"] <= 1024 and o["code"] == 8 and o["delete"] == 0 and o["resumed"] and as_expected(o), [{"mib": 1200}, {"code": 5}, {"delete": 8}, {"resumed": False}, {"found": 0}]),
    ("P64", "silent_query_node", "silent query node", "a query node that is silent for 10 s keeps its regions", lambda o: not o["moved"], [{"moved": True}]),
    ("P40", "reused_retry_id", "reused retry ID", "a takedown that is acknowledged applies, though its retry ID was used before", as_expected, [{"found": [1, 2]}]),
    ("P13", "flush", "flush", "a flush ends, and only once its rows are in the store", lambda o: o["ended"] and o["stored"] and not o["early"], [{"early": True}, {"stored": False}, {"ended": False}]),
    ("P69", "damaged_records", "damaged record", "a damaged record is read from its spare", as_expected, [{"found": "no such collection"}]),
    ("P69", "damaged_file", "damaged file", "a damaged file gives no wrong answer", lambda o: not o["wrong"], [{"wrong": 1}]),
    ("P69", "damaged_file", "damaged file", "a damaged file is mended or reported", lambda o: o["mended"] and o["answered"] or o["reported"], [{"mended": False, "reported": False}]),
    ("P49", "resent_removals", "resent removal", "a resent removal spares what was made since", as_expected, [{"found": []}]),
    ("P41", "resent_inserts", "resent insert", "a resent insert does not undo a takedown", as_expected, [{"found": [1, 7]}]),
    ("P50", "stalled_drop", "stalled drop", "a drop of a stalled collection is refused and changes nothing", lambda o: o["outcome"] == "refused" and as_expected(o), [{"outcome": "ok"}, {"found": []}]),
    ("P97", "stalled_drop", "status", "status exits with 0 when all is well, and with 1 while a shard is stalled", lambda o: o["well"] and o["stalled"] == 1, [{"stalled": 0}, {"well": False}]),
    ("P50", "interrupted_drop", "interrupted drop", "a drop that has begun finishes by itself", lambda o: o["ended"], [{"ended": False}]),
    ("P47", "interrupted_drop", "interrupted drop", "a dropped collection takes no write and returns no row", lambda o: o["write"] != 0 and isinstance(o["found"], str), [{"write": 0}, {"found": [1]}]),
    ("P43", "rollbacks", "restore", "a restore brings back no deleted row", lambda o: not o["undone"], [{"undone": [5]}]),
    ("P96", "rollbacks", "restore", "a restore opens with every other row, unless it is killed", lambda o: not o["lost"] and (o["restore"] == "killed" or o["status"] == 0 and o["opened"]),
     [{"lost": 1}, {"restore": "last", "opened": False}]),
    ("P96", "rollbacks", "held rows", "a restore that holds rows for a copy's deletes exits with 3, and counts and lists every row",
     lambda o: o["status"] == 3 and o["counted"] == [0, 3000, 0] and o["listed"] == 3000 and o["found"] == [],
     [{"status": 0}, {"counted": [0, 2999, 0]}, {"listed": 100}, {"found": [1]}]),
    ("P96", "rollbacks", "damaged backup", "a damaged backup is refused", lambda o: o["status"] != 0 and not o["opened"], [{"status": 0}, {"opened": True}]),
    ("P46", "filters", "delete by filter", "a delete by filter removes and counts the rows that match, or is refused and removes none",
     lambda o: o["removed"] == [] if o["outcome"] == "refused" else o["removed"] == o["expected"] and o["count"] == len(o["removed"]), [{"removed": [1]}, {"outcome": None, "count": 9}]),
    ("P95", "imports", "import", "an import stops at a bad row, and its --skip resumes it in order", lambda o: o["stopped"] != 0 and o["resumed"] == 0 and not o["wrong"], [{"wrong": 1}, {"stopped": 0}, {"resumed": 1}]),
    ("P99", "replacement", "new nodes", "new nodes join, and a query node is given regions", lambda o: o["joined"] and o["has_regions"], [{"joined": False}, {"has_regions": False}]),
    ("P63", "replacement", "replacement", "a dead replica is replaced in about 10 s, taken as 20", lambda o: o["seconds"] is not None and o["seconds"] <= 20, [{"seconds": 21}, {"seconds": None}]),
    ("P67", "panics", "panic", "a panic ends no process, and its collection recovers", lambda o: not o["dead"] and as_expected(o), [{"dead": ["query-1"]}, {"found": [0, 1, 2]}]),
    ("P67", "panics", "panic", "other collections are served meanwhile", lambda o: probes_kept(o, {"strong": 1.5, "insert": 1.5, "delete": 3}), [{"during": [0, 0]}]),
    ("P72", "costly_reads", "costly reads", "no delete fails, or waits 3 s, behind costly reads", lambda o: probes_kept(o, {"delete": 3}), [{"during": [0, 0]}]),
    ("P74", "costly_reads", "costly reads", "no ordinary search fails, or waits 1 s, behind costly reads", lambda o: probes_kept(o, {"bounded": 1}), [{"during": [0, 0]}]),
    ("P73", "costly_reads", "costly reads", "the work has ended 1.5 s after its caller left", lambda o: o["cores_after"] <= o["cores_before"] + 0.5, [{"cores_after": 9}]),
    ("P76", "limits", "limit", "a request at a limit is served, and one beyond it is refused with a reason", lambda o: o["within"] == 0 and o["beyond"] and o["said"], [{"within": 1100}, {"beyond": 0}]),
    ("P78", "unsupported", "unsupported", "what is unsupported is refused, and changes nothing", lambda o: o["refused"], [{"refused": False}]),
    ("P82", "index", "index", "an index sets the metric, is finished, and counts the live rows", lambda o: (o["best"], o["state"], o["rows"]) == (98, "Finished", 99), [{"best": 1}, {"state": "InProgress"}, {"rows": 100}]),
    ("P85", "open_ports", "loopback", "a cluster with no security serves only loopback", lambda o: not o["served"] and not o["exposed"] and o["needs_consent"],
     [{"served": ["Host"]}, {"exposed": ["0.0.0.0:1"]}, {"needs_consent": False}]),
    ("P83", "security", "stranger", "nothing is served without a token or the certificate", lambda o: not o["admitted"], [{"admitted": ["Search"]}]),
    ("P84", "security", "token", "a token is admitted to the calls of its level, and no others", lambda o: "Search" in o["admitted"] and all(allowed(o["level"], call) for call in o["admitted"]),
     [{"admitted": ["Search", "DropCollection"]}, {"level": "read", "admitted": ["Search", "Delete"]}, {"admitted": []}]),
    ("P86", "security", "rotation", "a rolling restart changes the tokens and the certificate, and keeps its hosts", lambda o: o["renewed"] and o["keeps_host"] and not o["old_tokens_work"],
     [{"renewed": False}, {"keeps_host": False}, {"old_tokens_work": True}]),
    ("P86", "security", "rotation", "it loses no write, and writes never stop for 5 s", lambda o: o["written"] and not o["lost"] and o["longest_gap"] < 5, [{"lost": 1}, {"longest_gap": 6}]),
    ("P35", "sdk_iterators", "SDK iterator", "an iterator repeats no key, and skips no lasting row unless it ends with an error", lambda o: not o["repeated"] and (o["error"] or not o["skipped"]),
     [{"repeated": 1}, {"skipped": 1, "error": ""}]),
    ("P35", "sdk_iterators", "SDK iterator", "it ends with no error while its shards are served", lambda o: not o["error"] or o["meanwhile"] == "a stalled shard", [{"error": "refused", "meanwhile": "inserts"}]),
    ("P36", "recall_metric", "recall metric", "a kind of search averages the recall asked for", lambda o: o["true"] + 3 * o["error"] >= o["target"], [{"true": 0.7}]),
    ("P37", "recall_metric", "recall metric", "it has one series, which is within 0.03 of the truth, or of three standard errors of that",
     lambda o: len(o["reported"]) == 1 and abs(o["reported"][0] - o["true"]) <= 0.03 + 3 * o["error"], [{"reported": []}, {"reported": [0.95], "true": 0.85}]),
    ("P75", "saturation", "saturation", "every call is answered, or refused with code 8", lambda o: set(o["codes"]) == {"0", "8"}, [{"codes": {"0": 1, "8": 1, "None": 1}}, {"codes": {"8": 1}}]),
    ("P75", "saturation", "saturation", "refusals come at once, taken as 0.25 s at the median, or within 1.5 s if searches wait for query nodes",
     lambda o: o["median_wait"] <= 0.25 and o["p90_wait"] <= 1.5, [{"median_wait": 0.3}, {"p90_wait": 2}]),
    ("P75", "saturation", "saturation", "they stop within 2 s of the burst", lambda o: o["last_refusal"] <= 2, [{"last_refusal": 3}]),
    ("P72", "saturation", "saturation", "no delete fails, or waits 3 s, in a burst of searches", lambda o: probes_kept(o, {"delete": 3}), [{"during": [0, 0]}]),
    ("P87", "build", "build", "the program builds with no cgo or flags, for the machine asked for, and names its commit", lambda o: o["status"] == 0 and o["right"], [{"status": 1}, {"right": False}]),
    ("P98", "versions", "other version", "another version is refused, and both versions are named", lambda o: o["refused"] and o["names_both"], [{"refused": False}, {"names_both": False}]),
    ("P100", "steady_churn", "churn", "under churn each p99 is within its limit, at a recall of 0.95", lambda o: within_limits(o) and o["recall"] + 3 * o["error"] >= 0.95,
     [{"p99": {"Session": 0.081}}, {"p99": {"Delete": 0.151}}, {"recall": 0.9}]),
    ("P102", "backfill", "backfill", "searches and small writes keep their limits beside a backfill", within_limits, [{"p99": {"Bounded": 0.081}}, {"p99": {"Insert": 0.151}}]),
    ("P102", "backfill", "backfill", "the backfill goes on, at no more than a quarter over 2 MiB a second for each core, and is refused only as overload",
     lambda o: 0 < o["mib_a_second"] <= 2.5 * o["cores"] and set(o["codes"]) <= {0, 8}, [{"mib_a_second": 999}, {"mib_a_second": 0}, {"codes": [0, 5]}]),
]]


def judge(verdict, config, calls, faults):
    observations = [dict(entry) for entry in faults if entry["kind"] == "observation"]
    for o in observations:
        if "during" in o:
            o["slowest"] = {}
            for call in calls:
                if "probe" in call and o["during"][0] <= call["sent"] <= o["during"][1]:
                    seconds = round(call["ended"] - call["sent"], 3) if call["outcome"] == "ok" else float("inf")
                    o["slowest"][call["probe"]] = max(o["slowest"].get(call["probe"], 0), seconds)
    for rule in RULES:
        mine = [o for o in observations if o["saw"] == rule.saw]
        if not mine and rule.drill in config.get("drills", []):
            verdict.judge("harness", False, f"the drill {rule.drill} recorded nothing about whether {rule.demand}")
        for o in mine:
            verdict.judge(rule.promise, rule.holds(o), f"it is not true that {rule.demand}: {o}")

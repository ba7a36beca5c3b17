"""A shop that fills one new collection after another by bulk import, and takes rows down before and during each job.
shop_rules.py judges its rows as it does any shop's. The rules here judge what is special to an import."""
import datetime
import itertools
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from shops import BATCH, TIMEOUT, Over, Shop, keys_of, whole_row

BATCHES = 60
REPEATED = 1  # This batch is in both files, and a row's generation says which it came from.
UNTOUCHED = 10  # No row is taken down from this batch on.
BANNED, DELETED_EARLY, DELETED_TWICE = [0, 1, 2], [3, 4, 5], [6, 7, 8]
RULES = ["P147 whole", "P147 last row", "P147 ends", "P147 counts", "P147 closed", "P248"]


def write_files(folder):
    folder.mkdir(parents=True)
    for generation, keys in (1, range(BATCHES * BATCH)), (2, keys_of(REPEATED)):
        table = pa.Table.from_pylist([whole_row(key, generation=generation) for key in keys])
        table = table.drop_columns("tags").append_column("tags", pa.array([[]] * len(keys), pa.list_(pa.int64())))
        pq.write_table(table, folder / f"part-{generation}.parquet", row_group_size=500)
    subprocess.run(["sync", "--file-system", folder], check=True)  # The files must outlast a power cut.


def count(shop):
    def act(s):
        level = shop.r.choice(["Strong", "Bounded"])
        return {"count": s.query(shop.name, f"batch >= {UNTOUCHED}", output_fields=["count(*)"], consistency_level=level, timeout=3)[0]["count(*)"]}
    shop.call("import count", act)


def delete(shop, keys):
    def act(s):
        s.delete(shop.name, ids=keys, timeout=TIMEOUT)
    return act


def run_job(shop, path, options):
    """Returns once the job has ended. Meanwhile it takes rows down, and tries what must be refused."""
    def describe(address):
        return {"job": shop.rest(address, "jobs/import/describe", jobId=job)}

    def start(address):
        earlier = shop.rest(address, "jobs/import/list")["records"]  # An attempt whose reply was lost may have run to its end.
        completed = [record for record in earlier if record["state"] == "Completed"]
        return {"id": (completed[0] if completed else shop.rest(address, "jobs/import/create", files=[[path]], options=options))["jobId"]}
    job = shop.insist("import start", start, api="rest")["id"]
    shop.call("takedown", delete(shop, DELETED_TWICE), how="delete", keys=DELETED_TWICE)  # It looks just like a retry of the earlier one.
    while shop.insist("import state", describe, api="rest")["job"]["state"] not in ("Completed", "Failed"):
        shop.take_down(shop.r.sample(keys_of(shop.r.randrange(2, UNTOUCHED)), 2))
        count(shop)
        shop.call("import insert", shop.insert([whole_row(-next(shop.numbers))]))
        if shop.c.stop.wait(shop.r.choice([0, 0.05, 0.2])):
            raise Over


def import_once(shop, path, dated):
    """A dated job says that its data is newer than the early deletes, so it lists their keys again. Any other must leave them out."""
    shop.create(shop.name)
    shop.insist("takedown", lambda address: {"ban": shop.rest(address, "bans/create", id=BANNED, reason="early")}, api="rest", how="ban", keys=BANNED, reason="early")
    for keys in DELETED_EARLY, DELETED_TWICE:
        early = shop.call("import early delete", delete(shop, keys))
        if not dated or early["outcome"] != "ok":  # One that failed may yet apply during the job.
            shop.c.note(early | {"op": "shop takedown", "how": "delete", "keys": keys})
    time.sleep(0.1)
    options = {"as_of": datetime.datetime.now(datetime.UTC).isoformat()} if dated else {}
    listing = {"op": "shop list", "collection": shop.name, "keys": list(range(BATCHES * BATCH)), "sent": time.monotonic(), "outcome": "unknown"}
    try:
        run_job(shop, path, options)
        listing["outcome"] = "ok"
    finally:
        shop.c.note(listing | {"ended": time.monotonic()})
    count(shop)
    shop.edit(keys_of(UNTOUCHED)[:4], {"price": next(shop.numbers)})
    shop.take_down(shop.r.sample(keys_of(2), 2))
    for _ in range(3):
        shop.get(list(range((UNTOUCHED + 1) * BATCH)), shop.r.choice(["Strong", "Strong", "Bounded"]), imported=True)
        shop.watch(shop.r.randrange(UNTOUCHED))
        shop.pause()


def loader(c, relay):
    shop, path = Shop(c, relay), f"imports/{c.number}/"
    shop.hybrid = False
    write_files(Path(c.config["data"]) / "store" / path)
    with suppress(Over):
        for turn in itertools.count():
            shop.name, shop.taken_down = f"loaded{c.number}_{turn}", []
            import_once(shop, path, dated=turn % 2 == 1)
            if turn:  # The last collection has met some more faults by now.
                shop.name = f"loaded{c.number}_{turn - 1}"
                count(shop)
                shop.get(list(range((UNTOUCHED + 1) * BATCH)), imported=True)
                shop.insist("drop", lambda s: s.drop_collection(shop.name, timeout=TIMEOUT))


def judge_job(verdict, calls):
    states = [call for call in calls if "job" in call]
    first_start = min((call["sent"] for call in calls if call["op"] == "shop import start"), default=0)
    completed = min((call["ended"] for call in states if call["job"]["state"] == "Completed"), default=float("inf"))
    building = max((call["sent"] for call in states if call["job"]["progress"] < 85 and call["job"]["state"] != "Failed"), default=0)
    taken_down = {key for call in calls if call["op"] == "shop takedown" and call["ended"] < first_start for key in call["keys"]}
    for call in calls:
        if "imported" in call:
            verdict.judge("P248", taken_down.isdisjoint(call["shown"]), "a row that was taken down before the job was imported", call)
        if call["op"] == "shop import count":
            verdict.judge("P147 whole", call["count"] == (BATCHES - UNTOUCHED) * BATCH, "a read was served without all the imported rows", call)
        if call["op"] == "shop import insert":
            verdict.judge("P147 closed", call["ended"] > building, "an insert was taken while the job was building regions", call)
        for key, row in zip(call["shown"], call["rows"]) if "imported" in call else []:
            verdict.judge("P147 last row", row["generation"] == 1 + (key // BATCH == REPEATED), f"key {key} is from file {row['generation']}", call)
    for call in states:
        job = call["job"]
        verdict.judge("P147 ends", job["state"] != "Failed", "a job with sound files failed", call)
        if call["ended"] >= completed:
            counted = job["importedRows"] + job["bannedRows"] + job["takenDownRows"]
            verdict.judge("P147 counts", job["totalRows"] - BATCH == counted == BATCHES * BATCH and job["bannedRows"] >= 3, f"the counts are wrong: {job}", call)


def judge(verdict, config, calls):
    calls = [call for call in calls if call.get("collection", "").startswith("loaded")]
    verdict.judged["P147 closed"] += sum(call["op"] == "shop import insert" and call["outcome"] == "refused" for call in calls)
    for name in {call["collection"] for call in calls}:
        judge_job(verdict, [call for call in calls if call["collection"] == name and call["outcome"] == "ok"])
    if config.get("loaders"):
        unjudged = [rule for rule in RULES if not verdict.judged[rule]]
        verdict.judge("harness", not unjudged, f"no call tested {unjudged}")


def falsehoods(calls):
    """Yields a rule, what breaks it, a recorded call, and the false call that takes its place."""
    for call in calls:
        if call["op"] == "shop import insert":
            yield "P147 closed", "an insert is taken as the job starts", call, call | {"outcome": "ok", "sent": 0, "ended": 0}
        if call["outcome"] != "ok":
            continue
        if call["op"] == "shop import count":
            yield "P147 whole", "only some rows have appeared", call, call | {"count": call["count"] - 1}
        if "imported" in call and call["rows"]:
            yield "P147 last row", "the first row of a key wins", call, call | {"rows": [row | {"generation": 1} for row in call["rows"]]}
        if "imported" in call and call["rows"] and call["collection"].endswith("_0"):
            yield "P248", "an import overrules an earlier delete", call, call | {"shown": [DELETED_EARLY[0]], "rows": call["rows"][:1]}
        if call.get("job", {}).get("state") == "Completed":
            yield "P147 ends", "a fault fails the job", call, call | {"job": call["job"] | {"state": "Failed"}}
            yield "P147 counts", "banned rows are not counted", call, call | {"job": call["job"] | {"bannedRows": 0}}

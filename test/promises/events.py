"""A client that applies a shuffled, repeated stream of versioned events to a collection while it follows the change feed. event_rules.py judges its record.

Keys from zero up take versioned events, and now and then a takedown. Negative keys take plain upserts, edits and deletes.
Every write has a serial number, which its rows carry in a field and, unless it is an edit, in the vector."""
import functools
import json
import os
import subprocess
import time
from contextlib import suppress

from pymilvus import DataType, MilvusClient

import connect
from apis import Failed, post
from shops import NEWEST, TIMEOUT, Over, Shop

WINDOW, STRIDE = 24, 2  # A round's events are for this many keys, which move on by a stride in each round.
PLAIN_KEYS = range(-60, 0)
SENDERS = 4
FIELDS = ["version", "serial", "price"]
TAKEDOWN = 1 << 62  # the version that the record gives to a plain delete or a ban


def new_row(key, serial, version=0):
    return {"id": key, "vector": [float(serial), 1.0], "version": version, "serial": serial, "price": serial}


def row_values(row):
    return [*(int(row[field]) for field in FIELDS), row["vector"][0]]


def brief(changes):
    """Each change as [op, ts, key, values]. Definitions are left out, since their place depends on where a read began."""
    return [[change["op"], int(change["ts"]), int(change["key"]) if "key" in change else None, row_values(change["row"]) if "row" in change else None]
            for change in changes if change["op"] != "definition"]


class Stream(Shop):
    def __init__(self, c, relay):
        super().__init__(c, relay)
        self.name, self.first_key, self.history = f"events{c.number}", 0, []

    def open(self):
        schema = MilvusClient.create_schema().add_field("id", DataType.INT64, is_primary=True).add_field("vector", DataType.FLOAT_VECTOR, dim=2)
        for field in FIELDS:
            schema.add_field(field, DataType.INT64)
        self.insist("create", lambda s: s.create_collection(self.name, schema=schema, num_shards=3, timeout=TIMEOUT))
        self.insist("feed on", lambda s: s.alter_collection_properties(self.name, {"tidewater.changes.retention.seconds": 3600}, timeout=TIMEOUT))

    def rest_write(self, route, **body):
        def act(address):
            self.rest(address, route, **body)
        return act

    def deliver(self, key, version, serial):
        """Sends one event until it is acknowledged. An event with no serial number is a delete."""
        def by_sdk(s):
            if serial:
                s.upsert(self.name, [new_row(key, serial, version)], partial_update=True, write_condition=NEWEST, timeout=TIMEOUT)
            else:
                s.delete(self.name, ids=[key], client_request_id=f"write_condition:version:gt:{version}", timeout=TIMEOUT)

        if version == TAKEDOWN and key % 2:
            act = self.rest_write("bans/create", id=[key], banId=f"{key + 1:016x}", reason="counterfeit")
        elif version == TAKEDOWN:
            act = self.rest_write("entities/delete", filter=f"id in [{key}]")
        elif self.r.random() < 0.5:
            act = by_sdk
        elif serial:
            act = self.rest_write("entities/upsert", data=[new_row(key, serial, version)], partialUpdate=True, writeCondition=NEWEST)
        else:
            act = self.rest_write("entities/delete", filter=f"id in [{key}]", writeCondition=NEWEST | {"value": version})
        self.insist("event", act, api="pymilvus" if act is by_sdk else "rest", key=key, version=version, serial=serial)

    def deal(self):
        """Returns a round's events, shuffled: new ones, some of them twice, some of earlier rounds, and a takedown."""
        keys, events = range(self.first_key, self.first_key + WINDOW), []
        for key in self.r.sample(keys, 8) * 3:
            number = next(self.numbers)
            events.append((key, number, number if self.r.random() < 0.6 else 0))
        self.history = self.history[-400:] + events
        events += self.r.sample(events, 8) + self.r.sample(self.history, 8) + [(self.r.choice(keys[:WINDOW // 3]), TAKEDOWN, 0)]
        return self.r.sample(events, len(events))

    def send_events(self):
        def send(events):
            for event in events:
                self.deliver(*event)

        while True:
            events = self.deal()
            self.together(*(functools.partial(send, events[i::SENDERS]) for i in range(SENDERS)))
            self.read("Strong")
            self.first_key += STRIDE
            self.pause()

    def churn(self):
        while True:
            keys, serial, kind = self.r.sample(PLAIN_KEYS, 5), next(self.numbers), self.r.choice(["upsert"] * 4 + ["edit", "edit", "delete", "filter"])
            if kind == "upsert":
                act = self.rest_write("entities/upsert", data=[new_row(key, serial) for key in keys])
            elif kind == "edit":
                act = self.rest_write("entities/upsert", data=[{"id": key, "price": serial} for key in keys], partialUpdate=True)
            elif kind == "delete":
                act = self.rest_write("entities/delete", filter=f"id in {keys}")
            else:
                keys, act = list(PLAIN_KEYS), self.rest_write("entities/delete", filter=f"id < 0 and price % 7 == {serial % 7}")
            self.call("churn", act, api="rest", kind=kind, offered=keys, serial=serial)
            self.pause()

    def read(self, level, since=None, op="event rows", **facts):
        """Reads the plain keys, and the others from the key since."""
        def act(address):
            body = {"collectionName": self.name, "filter": f"id < 0 or id >= {since}", "limit": 16384, "outputFields": [*FIELDS, "vector"]}
            reply = post(connect.http_connection(address, TIMEOUT), "entities/query", body | {"consistencyLevel": level, "return_session_ts": True})
            if reply["code"] != 0:
                raise Failed(reply["message"], "unknown", reply["code"])
            return {"snapshot": int(reply["session_ts"]), "found": [[int(row["id"]), row_values(row)] for row in reply["data"]]}
        since = max(0, self.first_key - 2 * WINDOW) if since is None else since
        self.call(op, act, api="rest", level=level, first_key=since, **facts)

    def watch_rows(self):
        while True:
            self.read(self.r.choice(["Strong", "Bounded"]))
            self.pause()

    def follow(self):
        """Reads the feed in pages of many sizes, through any gateway. Some pages begin again from an older cursor."""
        def act(address):
            page = self.rest(address, "changes/list", cursor=cursor, limit=self.r.choice([1, 7, 100, 1000]))
            return {"changes": brief(page["changes"]), "next": page["cursor"]}
        places = [("", 0)]  # each cursor so far, with the number of changes before it
        while True:
            cursor, place = start = self.r.choice(places) if self.r.random() < 0.25 else places[-1]
            page = self.call("feed page", act, api="rest", place=place)
            if page["outcome"] == "ok" and start is places[-1]:
                places.append((page["next"], place + sum(change[0] != "resolved" for change in page["changes"])))
            self.pause()

    def read_whole_feed(self):
        entry = {"op": "shop whole feed", "collection": self.name, "api": "tool", "closing": True, "sent": time.monotonic()}
        done = subprocess.run([os.environ["TIDEWATER"], "changes", self.name, "--node", self.c.config["data"]], capture_output=True, text=True, timeout=30, check=False)
        if done.returncode:
            entry.update(outcome="unknown", error=done.stderr[-300:])
        else:
            entry.update(outcome="ok", changes=brief(map(json.loads, done.stdout.splitlines())))
        self.c.note(entry | {"ended": time.monotonic()})


def run_stream(stream, *more_jobs):
    def until_over(job):
        with suppress(Over):
            job()
    with suppress(Over):
        stream.open()
        stream.together(*(functools.partial(until_over, job) for job in (stream.send_events, stream.churn, stream.watch_rows, stream.follow, *more_jobs)))
        stream.read("Strong", since=0, closing=True)
        stream.read_whole_feed()


def streamer(c, relay):
    run_stream(Stream(c, relay))

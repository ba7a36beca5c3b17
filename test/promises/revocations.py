"""A client that gives one user after another the right to query, and revokes it while that user keeps calling every gateway. Its rules are here too."""
import collections
import functools
import itertools
import time
from contextlib import suppress

import connect
from apis import Failed, post
from shops import TIMEOUT, Over, Shop

PASSWORD = "a long password"
WAYS = ["privilege", "role", "drop user", "password"]


def send(route, body, headers, timeout=TIMEOUT):
    def act(address):
        reply = post(connect.http_connection(address, timeout), route, body, headers)
        if reply["code"] != 0:
            raise Failed(reply["message"], reply.get("outcome", "unknown"), reply["code"])
    return act


def query(shop, user, address):
    body = {"collectionName": "c", "filter": "", "limit": 1, "consistencyLevel": "Eventually"}
    shop.call("user query", send("entities/query", body, {"Authorization": f"Bearer {user}:{PASSWORD}"}, timeout=1), via=address, api="rest", user=user)


def grant_and_revoke(shop, users):
    for number in itertools.count():
        user, role, way = f"user{shop.c.number}_{number}", f"role{shop.c.number}_{number}", WAYS[number % len(WAYS)]
        member, privilege = {"userName": user, "roleName": role}, {"roleName": role, "privilege": "Query", "dbName": "default", "collectionName": "c"}
        grants = [("users/create", {"userName": user, "password": PASSWORD}), ("roles/create", {"roleName": role}),
                  ("roles/grant_privilege_v2", privilege), ("users/grant_role", member)]
        # A grant whose outcome is unknown might apply after the revocation, so its user is left alone.
        if all(shop.call("grant", send(route, body, {}), api="rest", user=user)["outcome"] == "ok" for route, body in grants):
            users.append(user)
            time.sleep(0.7)
            route, body = {"privilege": ("roles/revoke_privilege_v2", privilege), "role": ("users/revoke_role", member), "drop user": ("users/drop", {"userName": user}),
                           "password": ("users/update_password", {"userName": user, "password": "", "newPassword": "another password"})}[way]
            shop.insist("revoke", send(route, body, {}), api="rest", user=user, way=way)
        shop.pause()


def keep_calling(shop, users, address):
    """Calls one gateway as each of the newest users, of whom the last may still have the right."""
    while True:
        for user in users[-3:]:
            query(shop, user, address)
        shop.pause()


def revoker(c, relay):
    def until_over(job, *arguments):
        with suppress(Over):
            job(shop, users, *arguments)
    shop, users = Shop(c, relay), []
    shop.name = "users"
    shop.together(functools.partial(until_over, grant_and_revoke), *(functools.partial(until_over, keep_calling, address) for address in c.config["gateways"]))


def revocations(calls):
    return {call["user"]: call for call in calls if call["op"] == "shop revoke" and call["outcome"] == "ok"}


def judge(verdict, config, calls):
    """A way of revoking counts as tested only at a gateway that had accepted the user, and so might remember the right."""
    revoked, accepted = revocations(calls), collections.defaultdict(set)
    for call in (call for call in calls if call["op"] == "shop user query"):
        revocation = revoked.get(call["user"])
        if revocation and call["sent"] > revocation["ended"]:
            rule = f"P270 {revocation['way']}" if call["address"] in accepted[call["user"]] else "P270"
            verdict.judge(rule, call["outcome"] != "ok", f"a call was accepted {call['sent'] - revocation['ended']:.3f} s after the revocation", call)
        elif call["outcome"] == "ok":
            accepted[call["user"]].add(call["address"])
    if config.get("revokers"):
        unjudged = [way for way in WAYS if not verdict.judged[f"P270 {way}"]]
        verdict.judge("harness", not unjudged, f"no call tested the revocations {unjudged}")


def falsehoods(calls):
    """Yields a rule, what breaks it, a recorded call, and the false call that takes its place."""
    revoked, accepted = revocations(calls), set()
    for call in (call for call in calls if call["op"] == "shop user query"):
        revocation = revoked.get(call["user"])
        if call["outcome"] == "ok":
            accepted.add((call["user"], call["address"]))
        elif revocation and call["sent"] > revocation["ended"] and (call["user"], call["address"]) in accepted:
            yield f"P270 {revocation['way']}", "a gateway still accepts the user", call, call | {"outcome": "ok"}

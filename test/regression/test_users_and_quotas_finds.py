"""What an independent test of users, roles and quotas found. See docs/operate/users.md and docs/operate/quotas.md."""
import json
import shutil
import subprocess
import threading
import time
import uuid

import pytest
from pymilvus import MilvusClient, MilvusException

from conftest import attempt, bug, create, eventually, ids, row
from programs import REPO
from scenarios import S3Request, await_release, node_sdk, rest_call, s3, set_flag  # noqa: F401
from test_every_client import start
from test_retries import Relay
from test_users import PASSWORD, add_ann, as_ann


def shop(up, privilege="CollectionReadWrite", gateways=1):
    """A secured cluster with the collection c, on which ann has a privilege."""
    k = up(secure=True, gateways=gateways, stream=1, query=1)
    create(admin := k.client()), add_ann(admin, privilege)
    return k, admin


def behind_a_relay(k, token):
    relay = Relay(k.gateways[0])
    k.clients.append(client := MilvusClient("https://" + relay.address, token=token, server_pem_path=k.ca, dedicated=True, timeout=30))
    return relay, client


def error_of(call):
    try:
        call()
    except MilvusException as error:
        return error.message
    return ""


def make(relay, call, applied, meanwhile=lambda: None, resent=True):
    """Makes a call and then does something else. If it is to be resent, its connection breaks after that, with the reply unsent. Returns its error."""
    def overtake():
        assert eventually(applied), "set-up: the call did not apply"
        meanwhile()

    errors = []
    if resent:
        relay.lose_reply(lambda: errors.append(error_of(call)), overtake)
    else:
        errors.append(error_of(call)), overtake()
    assert errors, "set-up: the SDK did not resend the call"
    return errors[0]


def logs_in(k, password):
    return as_ann(k, "collections/list", password=password)["code"] == 0


def roles_of(admin, user="ann"):
    return list(admin.describe_user(user)["roles"])


@bug(2160)
@pytest.mark.parametrize("case", ["resent", "control"])
def test_resent_reset_of_a_password_undoes_no_later_change(up, case):
    k, _ = shop(up)
    relay, admin = behind_a_relay(k, k.tokens["admin"])

    def choose_her_own():
        k.rest("users/update_password", {"userName": "ann", "password": "temporary", "newPassword": "her own"}, headers={"Authorization": "Bearer ann:temporary"})
        assert not logs_in(k, "temporary"), "set-up: the change did not hold"

    make(relay, lambda: admin.update_password("ann", "", "temporary", timeout=60), lambda: logs_in(k, "temporary"), choose_her_own, case == "resent")
    assert not logs_in(k, "temporary") and logs_in(k, "her own"), "the replaced password works again, and the new one does not"


@bug(2160)
@pytest.mark.parametrize("case", ["resent", "control"])
def test_resent_revocation_undoes_no_later_grant(up, case):
    k, other = shop(up)
    relay, admin = behind_a_relay(k, k.tokens["admin"])
    make(relay, lambda: admin.revoke_role("ann", "staff", timeout=60), lambda: not roles_of(other), lambda: other.grant_role("ann", "staff"), case == "resent")
    reply = as_ann(k, "entities/delete", collectionName="c", filter="id in [1]")
    assert reply["code"] == 0, f"one revocation applied twice, and her takedown got {reply}"


@bug(2161)
@pytest.mark.parametrize("revoked_by", ["c", "shop"], ids=["another_name", "control"])
def test_resent_grant_undoes_no_revocation(up, revoked_by):
    """The grant names an alias. The revocation names the collection, as describe_role does."""
    k, other = shop(up, "Load")
    other.create_alias("c", "shop"), other.insert("c", [row(1)])
    relay, admin = behind_a_relay(k, k.tokens["admin"])

    def read():
        return as_ann(k, "entities/query", collectionName="c", filter="id > 0", consistencyLevel="Strong")

    def revoke():
        other.revoke_privilege_v2("staff", "Query", revoked_by, db_name="default", timeout=30)
        assert read()["code"] == 1400, "set-up: the revocation did not hold"

    make(relay, lambda: admin.grant_privilege_v2("staff", "Query", "shop", db_name="default", timeout=60), lambda: read()["code"] == 0, revoke)
    assert (reply := read())["code"] == 1400, f"after the revocation she read {reply}"


@bug(2161)
@pytest.mark.parametrize("case", ["resent", "control"])
def test_resent_grant_spares_a_dropped_users_namesake(up, case):
    k, other = shop(up)
    relay, admin = behind_a_relay(k, k.tokens["admin"])
    make(relay, lambda: admin.grant_role("ann", "admin", timeout=60), lambda: "admin" in roles_of(other),
         lambda: (other.drop_user("ann", timeout=30), other.create_user("ann", "another ann")), case == "resent")
    assert roles_of(other) == [], "a new user was given the role of the dropped one"


@bug(2162)
@pytest.mark.parametrize("case", ["moved", "control"])
def test_truncate_spares_a_successor_that_its_caller_cannot_see(up, case):
    k, admin = shop(up)
    admin.grant_privilege_v2("staff", "DatabaseAdmin", "*", db_name="default"), admin.create_database("live"), create(admin, "next")
    admin.alter_collection_properties("c", {"tidewater.forward_takedowns_to": "next"})
    admin.insert("c", [row(1), row(2)]), admin.insert("next", [row(1), row(2)])
    database = "live" if case == "moved" else "default"
    if case == "moved":
        k.rest("collections/rename", {"collectionName": "next", "newCollectionName": "next", "newDbName": database})
    reply = as_ann(k, "collections/truncate", collectionName="c")
    left = k.rest("entities/query", {"dbName": database, "collectionName": "next", "filter": "id > 0", "consistencyLevel": "Strong"})["data"]
    assert len(left) == 2, f"her truncate got {reply}, and emptied a collection of a database in which she has no right"


@bug(2163)
@pytest.mark.parametrize("version", [1, 2], ids=["first_version", "control"])
def test_grant_on_one_database_gives_nothing_in_another(up, version):
    k, admin = shop(up, "Load")
    admin.create_database("hers"), create(admin, "payroll"), admin.insert("payroll", [row(7)])
    admin.grant_privilege_v2("staff", "CollectionReadOnly", "*", db_name="hers")
    if version == 1:
        attempt(admin.grant_privilege, "staff", "Global", "RenameCollection", "*", db_name="hers")
    else:
        attempt(admin.grant_privilege_v2, "staff", "RenameCollection", "*", db_name="hers")
    as_ann(k, "collections/rename", collectionName="payroll", newCollectionName="taken", newDbName="hers")
    reply = as_ann(k, "entities/query", dbName="hers", collectionName="taken", filter="id > 0", consistencyLevel="Strong")
    assert not reply.get("data"), f"with grants on her own database alone, she took another's collection and read {reply}"


@bug(2164)
@pytest.mark.parametrize("change", ["revocation", "password", "control"])
def test_applied_insert_is_not_called_refused_after_a_revocation(up, change):
    k, admin = shop(up)
    relay, ann = behind_a_relay(k, f"ann:{PASSWORD}")
    ann.insert("c", [row(1)])
    meanwhile = {"revocation": lambda: admin.revoke_role("ann", "staff", timeout=30), "control": lambda: None,
                 "password": lambda: admin.update_password("ann", "", "rotated", timeout=30)}[change]
    error = make(relay, lambda: ann.insert("c", [row(2)], timeout=60), lambda: ids(admin) == [1, 2], meanwhile)
    assert not error.startswith("refused"), f"the row is stored, and its insert got: {error}"


@bug(2164)
@pytest.mark.parametrize("case", ["password", "new_user", "control"])
def test_applied_change_of_a_user_is_not_called_refused(up, case):
    k, admin = shop(up)
    relay, client = behind_a_relay(k, k.tokens["admin"] if case == "new_user" else f"ann:{PASSWORD}")
    if case == "new_user":
        error = make(relay, lambda: client.create_user("bob", PASSWORD, timeout=60), lambda: "bob" in admin.list_users())
    else:
        error = make(relay, lambda: client.update_password("ann", PASSWORD, "her new one", timeout=60), lambda: logs_in(k, "her new one"), resent=case != "control")
    assert not error.startswith("refused"), f"the change was made, and its call got: {error}"


@bug(2165)
@pytest.mark.parametrize("case", ["retry_id", "control"])
def test_applied_upsert_is_not_called_refused_by_a_quota(up, case):
    """The first attempt uses up the quota, so that every later one is over it. The control has no retry ID."""
    k = up(gateways=1, stream=1, query=1)
    other, relay = k.client(), Relay(k.gateways[0])
    create(other), (seller := k.client(url="http://" + relay.address)).upsert("c", [row(1)])
    other.alter_collection_properties("c", {"collection.insertRate.max.mb": 0.00001})
    seller.describe_collection("c")
    now = int(time.time() * 1000)
    options = {"client_request_id": f"tidewater-retry:{uuid.uuid4().hex}:{now + 60_000}:{now}"} if case == "retry_id" else {}
    error = make(relay, lambda: seller.upsert("c", [row(2, text="x" * 2000)], timeout=8, **options), lambda: ids(other) == [1, 2])
    assert "message=refused" not in error, f"the row is stored, and its upsert got: {error}"


@bug(2166)
@pytest.mark.parametrize("case", ["revocations", "own_password", "control"])
def test_takedown_by_filter_outlasts_other_users_revocations(up, case):
    """Each scan is slowed to 4 s, as a large collection's is. Ann has no right at all. The control gives her a role again and again."""
    k = up(secure=True, gateways=1, stream=1, query=1)
    admin = k.client()
    create(admin), admin.insert("c", [row(1, seller="fake"), row(2, seller="honest")]), admin.flush("c", timeout=30), await_release(k)
    admin.create_user("ann", PASSWORD), admin.create_role("idle")
    done, replies = threading.Event(), []

    def administer():
        while not done.wait(0.05):
            if case == "own_password":
                change = json.dumps({"userName": "ann", "password": PASSWORD, "newPassword": PASSWORD}).encode()
                replies.append(json.loads(k.http(f"{k.urls[0]}/v2/vectordb/users/update_password", change, headers={"Authorization": f"Bearer ann:{PASSWORD}"})))
            else:
                replies.append(rest_call(k, "users/grant_role" if case == "control" else "users/revoke_role", userName="ann", roleName="idle"))

    k.failpoint(["query-1"], "query/read", "sleep 4s")
    (thread := threading.Thread(target=administer)).start()
    confirmed = attempt(admin.delete, "c", filter='seller == "fake"', timeout=30)
    done.set(), thread.join()
    assert replies and not any(reply["code"] for reply in replies), f"set-up: {replies}"
    assert confirmed, f"a delete that takes 4 s had not ended after 30 s, beside {len(replies)} changes of another user"


@bug(2167)
@pytest.mark.parametrize("name", ["next", "later"], ids=["same_name", "control"])
def test_revocation_on_one_collection_spares_another(up, name):
    """A collection is granted on and renamed. Its first name is then used for another, whose grant is revoked."""
    k, admin = shop(up, "Load")
    create(admin, "next"), admin.grant_privilege_v2("staff", "Delete", "next", db_name="default"), admin.rename_collection("next", "listings")
    create(admin, name), admin.grant_privilege_v2("staff", "Delete", name, db_name="default")
    admin.revoke_privilege_v2("staff", "Delete", name, db_name="default", timeout=30)
    reply = as_ann(k, "entities/delete", collectionName="listings", filter="id in [1]")
    assert reply["code"] == 0, f"nobody revoked her grant on listings, and her takedown got {reply}"


@bug(2168)
@pytest.mark.parametrize("name", ["payroll", "other"], ids=["freed_name", "control"])
def test_creating_a_collection_shows_no_bans_of_a_live_one(up, name):
    k, admin = shop(up)
    create(admin, "payroll"), admin.create_database("hr")
    k.rest("bans/create", {"collectionName": "payroll", "id": [3], "reason": "under investigation"})
    k.rest("collections/rename", {"collectionName": "payroll", "newCollectionName": "payroll", "newDbName": "hr"})
    for group in "DatabaseAdmin", "CollectionAdmin":
        admin.grant_privilege_v2("staff", group, "*", db_name="default")
    as_ann(k, "collections/create", collectionName=name, dimension=4)
    bans = as_ann(k, "bans/list", collectionName=name).get("data", {}).get("bans")
    assert not bans, f"she has no right in hr, and read the bans of its payroll: {bans}"


NODE = """const {MilvusClient} = require("@zilliz/milvus2-sdk-node"), [address, rootCertPath, password] = process.argv.slice(1);
    const client = new MilvusClient({address, tls: {rootCertPath, serverName: "localhost"}, username: "ann", password});
    client.hasCollection({collection_name: "c"}).then(r => r.status.code ? "failed" : r.value, () => "failed").then(r => (console.log(r), process.exit()));"""


@bug(2169)
@pytest.mark.parametrize("password", ["her old one", PASSWORD], ids=["refused", "control"])
def test_node_takes_no_refusal_for_a_missing_collection(up, password):
    folder = node_sdk()
    k, _ = shop(up)
    seen = subprocess.run(["node", "-e", NODE, k.urls[0], k.ca, password], cwd=folder, stdout=subprocess.PIPE, text=True, timeout=120, check=True).stdout
    assert seen.splitlines()[-1] in ("true", "failed"), "hasCollection succeeded, and said that the collection does not exist"


@bug(2170)
@pytest.mark.parametrize("gateway", [1, 0], ids=["another_gateway", "control"])
def test_large_call_is_paid_for_over_all_gateways(up, gateway):
    k, _ = shop(up, gateways=2)
    k.rest("users/set_quota", {"userName": "ann", "properties": {"searchRate.max.vps": 1}})
    for each in 0, 1:
        assert rest_call(k, "users/get_quota", each, userName="ann")["data"]["searchRate.max.vps"] == 1, "set-up: a gateway lacks the quota"

    def passes(where):
        return as_ann(k, "entities/search", where, collectionName="c", data=[row(1)["vector"]] * 1000, limit=1)["code"] == 0

    assert passes(0), "set-up: the first call was refused"
    time.sleep(3)  # The gateways exchange their demands four times a second.
    assert not passes(gateway), "a quota of one vector a second let a thousand more pass, 3 s after the first thousand"


@bug(2171)
@pytest.mark.parametrize("op", ["scan", "scan_near", "query"], ids=["query_iterator", "search_iterator", "control"])
def test_java_backs_off_from_a_quota(up, op):
    if not (shutil.which("javac") and (REPO / ".tools/java/lib").exists()):
        pytest.skip("it needs a JDK and the Java SDK")
    k = up(gateways=1, stream=1, query=1)
    create(client := k.client()), client.insert("c", [row(key) for key in range(1, 9)])
    client.alter_collection_properties("c", {"collection.queryRate.max.qps": 0.5, "collection.searchRate.max.vps": 0.5})
    call = start(k, "java", k.gateways[0])
    for _ in range(3 if op == "query" else 1):
        reply = call(op, "c", where="id > 0")
        assert "quota" not in reply.get("error", ""), f"the SDK did not retry: {reply}"
        assert len(reply.get("result", [])) == 8, f"set-up: {reply}"


@bug(2172)
@pytest.mark.parametrize("change", ["revoke_role", "grant_role"], ids=["revocation", "control"])
def test_gateway_without_the_store_takes_down_after_a_revocation(s3, up, change):  # noqa: F811
    """One gateway loses the store, and still reaches every other node. The takedown has a token, and the revocation is of somebody else."""
    class Severed(S3Request):
        def target(self):
            if severed.is_set():
                raise ConnectionResetError
            return super().target()

    severed, link = threading.Event(), s3.another_endpoint()
    link.RequestHandlerClass = Severed
    k = up(secure=True, gateways=2, stream=1, query=1, store=s3.url)
    k.kill("gateway-2"), set_flag(k, "gateway-2", "--store", link.url), k.start("gateway-2")
    assert eventually(lambda: k.status("gateway-2")["ready"]), "set-up: the gateway did not start"
    create(admin := k.client()), admin.insert("c", [row(1), row(2)]), add_ann(admin, "Query")
    replies = []

    def take_down(key):
        replies.append(rest_call(k, "entities/delete", 1, collectionName="c", filter=f"id in [{key}]"))
        return replies[-1]["code"] == 0

    assert eventually(lambda: take_down(1)), f"set-up: {replies[-1:]}"
    severed.set()
    k.rest("users/" + change, {"userName": "ann", "roleName": "staff"})
    assert eventually(lambda: take_down(2), 20), f"for 20 s a token's takedown got {replies[-1]}, and the gateway's readiness is {k.status('gateway-2').get('ready')}"

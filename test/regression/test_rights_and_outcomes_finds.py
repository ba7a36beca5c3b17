"""What an independent test of the cures for resent changes of rights, and for false refusals, found."""
import base64
import json
import time
import uuid

import grpc
import pytest
from pymilvus import MilvusClient
from pymilvus.grpc_gen import milvus_pb2, milvus_pb2_grpc

from conftest import attempt, bug, create, eventually, ids, row
from test_retries import Relay
from test_users import add_ann, as_ann


def shop(up):
    """A secured cluster with the collection c, and ann, who may not read it."""
    k = up(secure=True, gateways=1, stream=1, query=1)
    create(admin := k.client()), add_ann(admin, "Load")
    return k, admin


def retry_id():
    now = int(time.time() * 1000)
    return f"tidewater-retry:{uuid.uuid4().hex}:{now + 100_000}:{now}"


def post(k, path, request_id, **body):
    return json.loads(k.http(f"{k.urls[0]}/v2/vectordb/{path}", json.dumps(body).encode(), headers={"client-request-id": request_id}))


def reads(k, name, **more):
    return as_ann(k, "entities/query", collectionName=name, filter="id > 0", consistencyLevel="Strong", **more)["code"] == 0


def logs_in(k, password):
    return as_ann(k, "collections/list", password=password)["code"] == 0


@bug(2200)
@pytest.mark.parametrize("case", ["same_id", "control"])
def test_another_password_under_the_same_retry_id_is_not_skipped(up, case):
    k, _ = shop(up)
    first = retry_id()
    assert post(k, "users/update_password", first, userName="ann", newPassword="leaked one")["code"] == 0, "set-up: the first change failed"
    reply = post(k, "users/update_password", first if case == "same_id" else retry_id(), userName="ann", newPassword="secret one")
    assert reply["code"] or not logs_in(k, "leaked one"), "a change of password succeeded, and the old one still works"


@bug(2201)
@pytest.mark.parametrize("call", ["revoke", "grant", "password", "control"])
def test_plain_grpc_changes_rights_after_another_change(up, call):
    """No call is a repeat, and none would undo a revocation. The control revokes another privilege."""
    k, admin = shop(up)
    create(admin, "d"), create(admin, "e")
    for name, privilege in ("c", "Query"), ("d", "Query"), ("d", "Search"):
        admin.grant_privilege_v2("staff", privilege, name, db_name="default")
    with open(k.ca, "rb") as ca, grpc.secure_channel(k.gateways[0], grpc.ssl_channel_credentials(ca.read())) as channel:
        stub, options = milvus_pb2_grpc.MilvusServiceStub(channel), {"metadata": [("authorization", base64.b64encode(k.tokens["admin"].encode()))], "timeout": 30}

        def operate(kind, privilege, name):
            grantor = {"privilege": {"name": privilege}}
            return stub.OperatePrivilegeV2(milvus_pb2.OperatePrivilegeV2Request(role={"name": "staff"}, grantor=grantor, type=kind, db_name="default", collection_name=name), **options)

        def reset(password):
            return stub.UpdateCredential(milvus_pb2.UpdateCredentialRequest(username="ann", newPassword=base64.b64encode(password)), **options)

        first = reset(b"second one") if call == "password" else operate("Revoke", "Query", "c")
        assert first.code == 0, f"set-up: {first}"
        second = {"revoke": lambda: operate("Revoke", "Query", "d"), "grant": lambda: operate("Grant", "Query", "e"),
                  "password": lambda: reset(b"third one"), "control": lambda: operate("Revoke", "Search", "d")}[call]()
    assert second.code == 0, f"a new call that repeats nothing got: {second.reason}"


@bug(2202)
@pytest.mark.parametrize("case", ["collection", "database", "alias", "control"])
def test_resent_grant_spares_what_has_since_taken_its_name(up, case):
    k, other = shop(up)
    relay = Relay(k.gateways[0])
    k.clients.append(admin := MilvusClient("https://" + relay.address, token=k.tokens["admin"], server_pem_path=k.ca, dedicated=True, timeout=30))
    other.create_database("hers"), other.create_alias("c", "shop"), create(other, "d")
    database, granted, read = {"database": ("hers", "*", "d"), "alias": ("default", "shop", "d")}.get(case, ("default", "d", "d"))

    def grant():
        admin.grant_privilege_v2("staff", "Query", granted, db_name=database, timeout=60)

    def replace():
        assert eventually(lambda: "Query" in str(other.describe_role("staff", db_name=database))), "set-up: the grant did not apply"
        if case == "alias":
            other.alter_alias("d", "shop", timeout=30)
            return
        if case == "database":
            other.drop_database("hers", timeout=30), other.create_database("hers", timeout=30)
        else:
            other.drop_collection("d", timeout=30)
        k.rest("collections/create", {"dbName": database, "collectionName": "d", "dimension": 4})
        assert not reads(k, read, dbName=database), "set-up: the grant did not end with what it was on"

    if case == "control":
        grant(), replace()
    else:
        relay.lose_reply(grant, replace)
    assert not reads(k, read, dbName=database), "one grant applied twice, and she reads a collection that nobody granted her"


@bug(2203)
@pytest.mark.parametrize("times", [2, 1], ids=["repeated", "control"])
def test_repeated_revocation_spares_another_collection(up, times):
    k, admin = shop(up)
    create(admin, "next"), admin.grant_privilege_v2("staff", "Query", "next", db_name="default"), admin.rename_collection("next", "listings")
    create(admin, "next"), admin.grant_privilege_v2("staff", "Query", "next", db_name="default")
    for _ in range(times):
        admin.revoke_privilege_v2("staff", "Query", "next", db_name="default", timeout=30)
    assert reads(k, "listings"), "repeating a revocation on one collection took away the grant on another"


@bug(2204)
@pytest.mark.parametrize("case", ["connection", "control"])
def test_grant_by_a_client_of_one_database_gives_nothing_in_another(up, case):
    """The database is the client's own. The control names it in the call."""
    k, admin = shop(up)
    admin.create_database("hers"), admin.grant_privilege_v2("staff", "CollectionReadOnly", "*", db_name="hers")
    k.clients.append(hers := MilvusClient(k.urls[0], token=k.tokens["admin"], db_name="hers", server_pem_path=k.ca, dedicated=True, timeout=30))
    attempt(hers.grant_privilege, "staff", "Global", "RenameCollection", "*", **({"db_name": "hers"} if case == "control" else {}))
    as_ann(k, "collections/rename", collectionName="c", newCollectionName="taken", newDbName="hers")
    assert not reads(k, "taken", dbName="hers"), "with grants on her own database alone, she took another's collection and read it"


@bug(2205)
@pytest.mark.parametrize("case", ["at_once", "undated", "control"])
def test_repeated_rest_upsert_is_not_called_refused(up, case):
    """The first attempt applies, and uses up the quota. The application repeats it under the same retry ID. The control's ID is a second old."""
    k = up(gateways=1, stream=1, query=1)
    create(client := k.client()), k.rest("entities/upsert", {"collectionName": "c", "data": [row(1)]})
    client.alter_collection_properties("c", {"collection.insertRate.max.mb": 0.00001})
    made = int(time.time() * 1000) - 1000 * (case == "control")
    request_id = f"tidewater-retry:{uuid.uuid4().hex}:{made + 100_000}" + ("" if case == "undated" else f":{made}")
    first, second = (post(k, "entities/upsert", request_id, collectionName="c", data=[row(2, text="x" * 2000)]) for _ in range(2))
    assert first["code"] == 0 and ids(client) == [1, 2], f"set-up: {first}"
    assert second.get("outcome") != "refused", f"the row is stored, and its upsert got {second}"


@bug(2206)
@pytest.mark.parametrize("form", ["reason:relisted if_unchanged_since: {}", "reason:relisted if_unchanged_since:{}"], ids=["spaced", "control"])
def test_condition_after_a_reason_is_obeyed_or_refused(up, form):
    k = up(gateways=1, stream=1, query=1)
    create(client := k.client()), client.upsert("c", [row(1)], timeout=30)
    snapshot = client.search("c", [row(1)["vector"]], consistency_level="Strong").get_session_ts()
    client.delete("c", ids=[1], timeout=30)
    attempt(client.upsert, "c", [row(1)], client_request_id=form.format(snapshot), timeout=30)
    assert ids(client) == [], "the condition was ignored, and the upsert undid a takedown"

"""Users and roles, through stock clients. See docs/operate/users.md."""
import base64
import json
import shutil
import signal
import subprocess
import threading
import urllib.error

import pytest
from pymilvus import DataType, MilvusClient

from conftest import bug, create, eventually, ids, row
from programs import REPO, java_program
from scenarios import S3Request, bare_schema, node_sdk, s3, set_flag  # noqa: F401

PASSWORD = "open:sesame"


def add_ann(admin, privilege):
    admin.create_user("ann", PASSWORD), admin.create_role("staff"), admin.grant_role("ann", "staff")
    admin.grant_privilege_v2("staff", privilege, collection_name="c", db_name="default")


def as_ann(k, path, gateway=0, password=PASSWORD, **body):
    try:
        return json.loads(k.http(f"{k.urls[gateway]}/v2/vectordb/{path}", json.dumps(body).encode(), headers={"Authorization": f"Bearer ann:{password}"}))
    except urllib.error.HTTPError as refusal:
        return json.loads(refusal.read())


def test_a_user_has_only_what_is_granted(up):
    k = up(secure=True, gateways=2, stream=1, query=1)
    admin = k.client()
    create(admin), create(admin, "payroll"), admin.create_alias("c", "shop"), add_ann(admin, "CollectionReadWrite")
    k.clients.append(ann := MilvusClient(k.urls[1], user="ann", password=PASSWORD, server_pem_path=k.ca, dedicated=True, timeout=8))
    ann.insert("shop", [row(1), row(2)]), ann.delete("c", ids=[2])
    assert [hit["id"] for hit in ann.search("shop", [row(1)["vector"]], consistency_level="Strong")[0]] == [1]
    assert ann.list_collections() == ["c"] and list(ann.describe_user("ann")["roles"]) == ["staff"]
    assert [(p["object_name"], p["privilege"]) for p in admin.describe_role("staff")["privileges"]] == [("c", "CollectionReadWrite")]
    for refused in (lambda: ids(ann, "payroll"), lambda: ids(ann, "absent"), lambda: ann.drop_collection("c"), ann.list_users,
                    lambda: ann.grant_role("ann", "admin"), lambda: k.client(level="write").create_user("bob", PASSWORD)):
        with pytest.raises(Exception, match="needs"):
            refused()
    with pytest.raises(urllib.error.HTTPError, match="401"):
        k.http(k.nodes["gateway-1"]["status_url"], headers={"Authorization": f"Bearer ann:{PASSWORD}"})
    assert json.loads(k.cli("audit", "c", "2", "--json").stdout)["takedowns"][0]["caller"].startswith("user ann at ")

    admin.drop_alias("shop"), admin.rename_collection("c", "old"), create(admin)
    assert ids(ann, "old") == [1], "the grant did not follow a rename"
    assert as_ann(k, "entities/query", collectionName="c", filter="id > 0")["code"] == 1400, "a new collection inherited a grant"

    assert as_ann(k, "users/update_password", userName="ann", newPassword="another")["code"] == 1400
    ann.update_password("ann", PASSWORD, "second password")
    assert [as_ann(k, "collections/list", password=p)["code"] for p in (PASSWORD, "second password")] == [1800, 0]
    k.rest("users/update_password", {"userName": "ann", "newPassword": "third password"}), k.rest("roles/revoke_privilege_v2", {
        "roleName": "staff", "privilege": "CollectionReadWrite", "dbName": "default", "collectionName": "c"})
    assert as_ann(k, "collections/list", password="third password") == {"code": 0, "data": []}, "the name that granted did not revoke"
    log = k.cli("audit-log", "--json").stdout
    secrets = [form for p in (PASSWORD, "second password", "third password") for form in (p, base64.b64encode(p.encode()).decode())]
    assert "user ann at " in log and "CreateCredential" in log and not any(secret in log for secret in secrets), log


@pytest.mark.parametrize("replica", ["embedded", "remote"])
def test_a_revocation_binds_a_paused_gateway_that_has_no_store(s3, up, replica):  # noqa: F811
    class Severed(S3Request):
        def do_GET(self):
            self.refuse(403, "AccessDenied") if severed.is_set() else super().do_GET()

    severed, link = threading.Event(), s3.another_endpoint()
    link.RequestHandlerClass = Severed
    if replica == "remote":
        up.__self__.env["TIDEWATER_READ_REPLICA"] = replica
    k = up(secure=True, gateways=2, query=1, store=s3.url)
    k.kill("gateway-2"), set_flag(k, "gateway-2", "--store", link.url), k.start("gateway-2")
    assert eventually(lambda: k.status("gateway-2")["ready"]), "set-up: the gateway did not start"
    admin = k.client()
    create(admin), admin.insert("c", [row(1)]), add_ann(admin, "Query")

    def read():
        return as_ann(k, "entities/query", 1, collectionName="c", filter="id == 1", outputFields=["id"], consistencyLevel="Eventually")

    assert eventually(lambda: read().get("data") == [{"id": 1}]), f"set-up: {read()}"
    severed.set()
    failed = eventually(lambda: (reply := read())["code"] and reply, seconds=4)
    assert not failed, f"without the store, a user's read gave {failed}"
    k.signal("gateway-2", signal.SIGSTOP)
    try:
        admin.revoke_role("ann", "staff", timeout=30)
    finally:
        k.signal("gateway-2", signal.SIGCONT)
    assert (reply := read())["code"], f"after the revocation, the gateway answered {reply}"
    severed.clear()
    assert eventually(lambda: read()["code"] == 1400), read()


NODE = """const {MilvusClient} = require("@zilliz/milvus2-sdk-node"), [address, rootCertPath, token] = process.argv.slice(1);
    const connect = login => new MilvusClient({address, tls: {rootCertPath, serverName: "localhost"}, ...login});
    (async () => {
        const admin = connect({token});
        await admin.createUser({username: "ned", password: "password"});
        await admin.createRole({roleName: "of_ned"});
        await admin.grantPrivilegeV2({role: "of_ned", privilege: "Search", db_name: "default", collection_name: "c"});
        await admin.grantRole({username: "ned", roleName: "of_ned"});
        console.log(`[${(await connect({username: "ned", password: "password"}).listCollections()).collection_names}]`);
        process.exit(0);
    })()"""


@pytest.mark.parametrize("sdk", ["node", "java"])
def test_users_through_another_sdk(up, sdk):
    if sdk == "java" and not (shutil.which("javac") and (REPO / ".tools/java/lib").exists()):
        pytest.skip("it needs a JDK and the Java SDK")
    argv, folder = (java_program("users.java"), None) if sdk == "java" else (["node", "-e", NODE], node_sdk())
    k = up(secure=True, gateways=1, stream=1, query=1)
    create(admin := k.client()), create(admin, "payroll")
    seen = subprocess.run([*argv, k.urls[0], k.ca, k.tokens["admin"]], cwd=folder, stdout=subprocess.PIPE, text=True, timeout=120, check=True).stdout
    assert seen.splitlines()[-1] == "[c]", seen


def payroll_and_her_own(up, privilege):
    """Ann has one privilege on the database, and everything on c. Payroll has the alias pay, the row 1, and a ban of 3."""
    k = up(secure=True, gateways=1, stream=1, query=1)
    admin = k.client()
    schema = bare_schema(admin, 4).add_field("version", DataType.INT64).add_field("salary", DataType.INT64, nullable=True)
    for name in "payroll", "c":
        admin.create_collection(name, schema=schema, num_shards=1, timeout=30)
    admin.create_alias("payroll", "pay"), admin.insert("payroll", [row(1, version=1, salary=900)])
    k.cli("ban", "payroll", "3", "--reason", "under investigation")
    add_ann(admin, "CollectionAdmin"), admin.grant_privilege_v2("staff", privilege, collection_name="*", db_name="default")
    return k, admin


@bug(1740)
def test_forwarding_shows_a_user_nothing_of_another_collection(up):
    k, admin = payroll_and_her_own(up, "CreateCollection")

    def forward(old, new):
        return as_ann(k, "collections/alter_properties", collectionName=old, properties={"tidewater.forward_takedowns_to": new})["code"]

    code = forward("payroll", "c")
    as_ann(k, "entities/upsert", collectionName="c", data=[row(1, version=1)], writeCondition={"field": "version", "op": "gte"})
    assert [r["salary"] for r in admin.query("c", "id == 1", ["salary"], consistency_level="Strong")] == [None], "a copy brought her the salary"
    assert code == 1400 and as_ann(k, "bans/list", collectionName="c")["data"]["bans"] == [], "she was given the bans"

    admin.grant_privilege_v2("staff", "CollectionReadWrite", collection_name="payroll", db_name="default")
    assert forward("c", "payroll") == 1400, "her lifts would reach a collection in which she may not lift"
    assert forward("payroll", "c") == 0
    admin.grant_privilege_v2("public", "Query", collection_name="payroll", db_name="default"), admin.create_user("bob", PASSWORD)
    k.tokens["bob"] = f"bob:{PASSWORD}"
    shown = [k.client(level=level).describe_collection("payroll")["properties"].get("tidewater.forward_takedowns_to") for level in ("admin", "bob")]
    assert shown == ["c", None], "a description names a collection that its reader may not know of"


@bug(1741)
def test_moving_a_name_gives_a_user_no_power_over_bans(up):
    k, admin = payroll_and_her_own(up, "CreateAlias")
    admin.grant_privilege_v2("staff", "RenameCollection", collection_name="*", db_name="*")

    def alias(verb, collection, name="pay"):
        return as_ann(k, f"aliases/{verb}", collectionName=collection, aliasName=name)["code"]

    assert alias("alter", "c") == 1400, "a switch gave her the bans of payroll"
    assert alias("create", "c", "hers") == 0
    assert alias("alter", "payroll", "hers") == 1400, "a switch gave payroll her bans"
    admin.drop_alias("pay")
    assert alias("create", "c") == 1400, "a freed alias gave her the bans of payroll"
    assert as_ann(k, "collections/rename", collectionName="c", newCollectionName="pay")["code"] == 1400, "a rename gave her the bans of payroll"
    assert as_ann(k, "bans/list", collectionName="c")["data"]["bans"] == []

    create(admin, "next")
    assert [alias("create", "payroll"), alias("alter", "next")] == [0, 0], "she may switch between collections in which she has no rights"
    admin.grant_privilege_v2("staff", "Delete", collection_name="next", db_name="default")
    assert alias("alter", "c") == 0
    assert alias("alter", "next") == 1400, "her lifts would reach a collection in which she may not lift"

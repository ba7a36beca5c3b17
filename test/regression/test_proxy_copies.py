"""A proxy sends a write twice by itself, so its client sees no failure and would answer any challenge."""
import grpc
import pytest

from conftest import attempt, bug, ids, row
from scenarios import rest_call
from test_retries import CallProxy


class CopyingProxy(CallProxy):
    """Once `between` is set, sends the next write to the first gateway, calls that, and sends the write to the last gateway."""
    between = None

    def service(self, details):
        def forward(request, context):
            headers = [("x-user-agent" if name == "user-agent" else name, value) for name, value in details.invocation_metadata]
            try:
                reply = self.channels[0].unary_unary(details.method)(request, metadata=headers)
                if details.method.endswith(("Insert", "Upsert", "Delete")) and self.between:
                    between, self.between = self.between, None
                    between()
                    reply = self.channels[-1].unary_unary(details.method)(request, metadata=headers)
                return reply
            except grpc.RpcError as error:
                context.abort(error.code(), error.details())
        return grpc.unary_unary_rpc_method_handler(forward)


@bug(807)
@pytest.mark.parametrize("reads", ["local", "remote"])
def test_a_proxys_copy_of_a_write_undoes_nothing(up, reads):
    k = up(**{"read-replica": reads})
    admin, proxy = k.client(), CopyingProxy(k.gateways)
    admin.create_collection("c", 4, num_shards=3)
    admin.create_collection("auto", 4, auto_id=True)
    seller = k.client(url=proxy.url)

    def other(path, **body):
        assert rest_call(k, f"entities/{path}", collectionName="c", **body)["code"] == 0, f"set-up: the {path} failed"

    def copied(write, between):
        done = []
        proxy.between = lambda: done.append((between(),))
        reply = attempt(write)
        assert done, "set-up: the write was not sent twice"
        return reply

    keys = list(range(10))
    copied(lambda: seller.insert("c", [row(key) for key in keys]), lambda: other("delete", filter="id in [3]"))
    assert ids(admin) == [key for key in keys if key != 3], "a copy of an insert into several shards undid a takedown"

    copied(lambda: seller.upsert("c", [row(20, edition=1)]), lambda: other("upsert", data=[row(20, edition=2)]))
    assert admin.get("c", [20], ["edition"], consistency_level="Strong")[0]["edition"] == 2, "a copy of an upsert undid a later one"

    copied(lambda: seller.delete("c", ids=[20]), lambda: other("upsert", data=[row(20, edition=3)]))
    assert ids(admin, among=[20]), "a copy of a delete erased a relisting"

    copied(lambda: seller.delete("c", filter="edition == 3"), lambda: other("upsert", data=[row(21, edition=3)]))
    assert ids(admin, among=[20, 21]) == [21], "a copy of a delete by filter erased a later listing"

    copied(lambda: seller.insert("auto", [{"vector": row(1)["vector"]}]), lambda: None)
    assert len(ids(admin, "auto")) == 1, "a copy of an insert with an auto ID made a second row"

    assert copied(lambda: seller.upsert("c", [row(30)]), lambda: None), "a copy that could do no harm failed its call"
    assert copied(lambda: seller.delete("c", ids=[30]), lambda: None), "a copy that could do no harm failed its takedown"
    proxy.server.stop(0)

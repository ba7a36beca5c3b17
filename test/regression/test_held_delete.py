"""The first attempt at a Go SDK delete by filter is held inside a gateway before its scan begins, and outlives its retry."""
import select, socket, subprocess, threading, time
from pathlib import Path

from conftest import attempt, bug, create, eventually, ids, row
from scenarios import S3Request, s3, set_flag

GO_DRIVER = Path(__file__).resolve().parents[2] / ".tools/goclient.test"  # `make regression` builds it


class Balancer:
    """A TCP balancer. fail_over resets its clients' connections, and sends new ones to the second gateway. The first is not told."""

    def __init__(self, gateways):
        self.listener, self.gateways, self.turn, self.near, self.far = socket.create_server(("127.0.0.1", 0)), gateways, 0, [], []
        self.address = "127.0.0.1:%d" % self.listener.getsockname()[1]
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while near := self.listener.accept()[0]:
            far = socket.create_connection(self.gateways[self.turn].split(":"))
            self.near.append(near), self.far.append(far)
            for ends in (near, far), (far, near):
                threading.Thread(target=attempt, args=(self.pump, *ends), daemon=True).start()

    def pump(self, source, sink):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(1 << 20):
            sink.sendall(data)

    def fail_over(self):
        self.turn = 1
        for s in self.near[:]:
            attempt(s.shutdown, socket.SHUT_RDWR)


class GoClient:
    def __init__(self, k, address):
        k.env["TIDEWATER_GATEWAYS"] = address
        self.p = k.spawn([GO_DRIVER, "-test.run=TestRetryDriver", "-drive"], bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def send(self, line):
        self.p.stdin.write(line.encode() + b"\n")

    def result(self):
        while select.select([self.p.stdout], [], [], 20)[0] and (line := self.p.stdout.readline()):
            if line.startswith(b"result: "):
                return line[8:].decode().strip()


@bug(214)
def test_go_delete_by_filter_that_waited_for_the_catalog(s3, up):
    """Gateway 1's link to the store stalls for a moment, just as a collection is created, so a delete by filter waits there for the catalog.
    Its client's connection breaks. The Go SDK resends it through gateway 2, and it succeeds. A matching row is then listed, and must stay."""
    class Stalling(S3Request):
        def do_GET(self):
            flowing.wait(30)
            super().do_GET()

    flowing, link = threading.Event(), s3.another_endpoint()
    flowing.set()
    link.RequestHandlerClass = Stalling
    k = up(store=s3.url)
    k.kill("gateway-1")
    set_flag(k, "gateway-1", "--store", link.url)
    k.start("gateway-1")
    assert eventually(lambda: k.status("gateway-1")["ready"]), "set-up: the gateway did not start"
    seller, balancer = k.client(1), Balancer(k.gateways)
    create(seller, "warm")
    moderator = GoClient(k, balancer.address)
    moderator.send("delete warm id in [1]")
    assert moderator.result() == "ok", "set-up: the Go SDK does not work"
    flowing.clear()
    create(seller)
    seller.insert("c", [row(1, shop=7)])
    moderator.send("delete c shop == 7")
    time.sleep(0.25)
    balancer.fail_over()
    if moderator.result() != "ok":  # A Go retry that takes over 20 ms to arrive is stopped, and its caller then repeats the call.
        moderator.send("delete c shop == 7")
        assert moderator.result() == "ok", "set-up: the delete did not apply"
    assert ids(seller) == [], "set-up: the row is still there"
    seller.insert("c", [row(1, shop=7, edition=2)])
    assert ids(seller) == [1], "set-up: the row is not listed"
    flowing.set()
    time.sleep(3)
    assert ids(seller) == [1], "the delete's first attempt erased a row that was listed after the call had returned"

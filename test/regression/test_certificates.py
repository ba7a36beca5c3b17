"""The documented procedures for certificates."""
import shutil, socket, ssl, subprocess, threading

from conftest import BINARY, attempt, bug, create, eventually
from scenarios import start_all, stop_all


@bug(84)
def test_commands_work_with_a_public_certificate_for_clients(up):
    """The optional api.pem, a public authority's certificate for the name that clients use, is added to the security folder, and the
    nodes are restarted. Operators' commands still work as docs/security.md says, with TIDEWATER_CA naming the cluster's ca.pem."""
    k = up(secure=True)
    create(k.client())
    k.cli("backup", "c", k.dir / "backups")
    public, secrets = k.dir / "public", k.dir / "secrets"
    subprocess.run([BINARY, "certs", public, "--hosts", "search.example.com"], check=True, capture_output=True)  # another authority
    shutil.copy(public / "node.pem", secrets / "api.pem")
    shutil.copy(public / "node-key.pem", secrets / "api-key.pem")
    stop_all(k)
    start_all(k)
    assert eventually(lambda: k.cli("backup", "c", k.dir / "backups"), 20, every=1), k.cli("backup", "c", k.dir / "backups", check=False).stdout


@bug(83)
def test_renewed_certificate_keeps_its_hosts(tmp_path):
    """The nodes' certificate "is renewed by running `tidewater certs` again". Clients can then still connect by the name that they
    used before, unless the command refused."""
    secrets = tmp_path / "secrets"
    subprocess.run([BINARY, "certs", secrets, "--hosts", "search.example.com"], check=True, capture_output=True)

    def handshake():
        server = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        server.load_cert_chain(secrets / "node.pem", secrets / "node-key.pem")
        near, far = socket.socketpair()
        threading.Thread(target=attempt, args=(server.wrap_socket, far), kwargs={"server_side": True}, daemon=True).start()
        ssl.create_default_context(cafile=secrets / "ca.pem").wrap_socket(near, server_hostname="search.example.com").close()

    assert attempt(handshake), "set-up: the first certificate does not name the host"
    subprocess.run([BINARY, "certs", secrets], capture_output=True)
    assert attempt(handshake), "after the renewal the certificate no longer names the host"

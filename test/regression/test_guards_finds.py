"""Finds in the guards of a node without --security."""
import http.server
import json
import shutil
import threading
import time
import urllib.parse

import pytest

from conftest import bug, eventually


def etcd_address(k, node):
    """etcd's client port follows the status port."""
    return f"127.0.0.1:{urllib.parse.urlsplit(k.nodes[node]['status_url']).port + 1}"


def web_server(page):
    """Serves one page on loopback, and records the paths that it is asked for."""
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            server.paths.append(self.path)
            self.send_response(200 if self.path == "/" else 404)
            self.send_header("Content-Type", "text/html")
            self.end_headers()
            self.wfile.write(page.encode())

        do_POST = do_GET

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    server.paths, server.handle_error = [], lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server


@pytest.mark.skipif(not shutil.which("chromium"), reason="needs chromium")
@pytest.mark.parametrize("port", ["etcd", "control_status_port"])
@bug(479)
def test_G1_a_page_of_another_site_cannot_replace_an_etcd_member(up, port):
    """P85. The API and the status port refuse a browser's cross-site POST. etcd's client port takes it."""
    k = up(meta=3)
    stranger = web_server("")
    metas = ["meta-1", "meta-2", "meta-3"]
    targets = [etcd_address(k, n) if port == "etcd" else urllib.parse.urlsplit(k.nodes[n]["status_url"]).netloc for n in metas]
    form = {"member": etcd_address(k, "meta-3"), "peer": f"http://127.0.0.1:{stranger.server_port}"}
    site = web_server(f"""<script>(async () => {{
        for (const target of {json.dumps(targets[:2])})
            await fetch(`http://${{target}}/tidewater/admit`, {{method: "POST", mode: "no-cors", body: new URLSearchParams({json.dumps(form)})}}).catch(() => 0);
        fetch("/sent");
    }})()</script>""")
    # To a browser, localhost and 127.0.0.1 are different sites.
    browser = k.spawn(["chromium", "--headless", "--no-sandbox", "--disable-gpu", "--disable-background-networking", "--no-first-run", "--no-proxy-server",
                       "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE localhost, EXCLUDE 127.0.0.1", "--remote-debugging-port=0",
                       f"--user-data-dir={k.dir / 'browser'}", f"http://localhost:{site.server_port}/"])
    unready = set()
    try:
        assert eventually(lambda: "/sent" in site.paths, 40, every=0.01), "set-up: the page did not run"
        for _ in range(100):
            unready |= {n for n in metas if not k.status(n).get("ready")}
            time.sleep(0.05)
    finally:
        browser.terminate()
        browser.wait()
    assert not stranger.paths and not unready, \
        f"a cross-site page replaced an etcd member: {sorted(unready)} stopped being ready, and the address that the page named got {len(stranger.paths)} of etcd's requests, such as {sorted(set(stranger.paths))[:3]}"

"""A store whose bandwidth is the limit."""
import io
import time

import pytest
from pymilvus import DataType

from conftest import attempt, bug, row
from scenarios import S3Request, bare_schema, s3  # noqa: F401


@bug(2102)
@pytest.mark.minutes(4)
def test_seal_that_takes_long_to_upload_is_finished(s3, up):  # noqa: F811
    """A seal of 3 MB goes at 200 KB a second, and so takes longer than ten of its hedge delays. The store is quick with other files."""
    stored = []

    class Narrow(S3Request):
        def do_PUT(self):
            size, link = int(self.headers["Content-Length"]), self.rfile
            if not self.path.endswith(".seal") or size < 10**6:
                return super().do_PUT()
            body = b""
            while len(body) < size:
                body += (part := link.read(min(size - len(body), 20_000)))
                assert part, "the upload was given up"
                time.sleep(len(part) / 200_000)
            stored.append(self.path)
            self.rfile = io.BytesIO(body)
            super().do_PUT()
            self.rfile = link

    s3.RequestHandlerClass = Narrow
    client = up(gateways=1, store=s3.url).client()
    client.create_collection("c", schema=bare_schema(client, 4).add_field("text", DataType.VARCHAR, max_length=65535), num_shards=1, timeout=30)
    client.insert("c", [row(key, text="x" * 10_000) for key in range(300)], timeout=30)
    attempt(client.flush, "c", timeout=120)
    assert stored, "no upload of the seal was allowed to finish"
    assert any(name.endswith((".delta", ".base")) for name in s3.objects.copy()), "the rows were not indexed"

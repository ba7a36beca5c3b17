"""A store whose bandwidth is the limit for those who read from it."""
import threading
import time

import numpy as np
import pytest

from conftest import attempt, bug, create
from scenarios import S3Request, s3  # noqa: F401


@bug(2185)
@pytest.mark.minutes(4)
@pytest.mark.parametrize("case", ["over_a_minute", "control"])
def test_a_region_that_takes_long_to_download_is_served(s3, up, case):  # noqa: F811
    """Two query nodes share a link, on which their copies of a region of 3 MB take 70 s. In the control they take 15 s."""
    link, rate = threading.Lock(), 420_000 if case == "control" else 90_000

    class Narrow(S3Request):
        def reply(self, status, body=b"", **headers):
            if ".base" not in self.path or not body:
                return super().reply(status, body, **headers)
            super().reply(status, **{"Content-Length": len(body)})
            for at in range(0, len(body), 8000):
                with link:
                    time.sleep(len(part := body[at:at + 8000]) / rate)
                self.wfile.write(part)

    s3.RequestHandlerClass = Narrow
    k = up(query=2, gateways=1, store=s3.url)
    create(client := k.client(), dimension=256)
    client.insert("c", [{"id": key, "vector": vector} for key, vector in enumerate(np.random.default_rng(1).random((3000, 256), dtype="f4"))], timeout=60)
    flushed = attempt(client.flush, "c", timeout=110)
    assert "its view was withdrawn" not in (k.dir / "logs/meta-1.log").read_text(), "the seal was thrown away while its region was being downloaded"
    assert flushed, "the rows were not sealed"

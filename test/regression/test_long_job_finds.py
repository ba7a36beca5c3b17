"""What an independent test found in the patience of long jobs."""
import time

import pytest

from conftest import bug, create, row
from scenarios import S3Request, s3  # noqa: F401


@bug(2184)
@pytest.mark.minutes(3)
@pytest.mark.parametrize("case", ["backup_at_its_end", "export_at_its_start", "control"])
def test_a_long_job_outlasts_an_outage_of_less_than_a_minute(s3, up, case):  # noqa: F811
    """The store answers 503 for 40 s. The outage begins with the export, or when the backup has read its rows. In the control it lasts 3 s."""
    armed, ends = [], []

    class Failing(S3Request):
        def refuse_or(self, serve):
            if armed and not ends and (case == "export_at_its_start" or self.command == "DELETE" and "/hold-" in self.path):
                ends.append(time.monotonic() + (3 if case == "control" else 40))
            if not ends or time.monotonic() > ends[0]:
                return serve()
            self.rfile.read(int(self.headers["Content-Length"] or 0))
            return self.refuse(503, "ServiceUnavailable")

        def do_GET(self):
            self.refuse_or(super().do_GET)

        def do_PUT(self):
            self.refuse_or(super().do_PUT)

        def do_DELETE(self):
            self.refuse_or(super().do_DELETE)

    s3.RequestHandlerClass = Failing
    k = up(stream=1, query=1, gateways=1, store=s3.url)
    create(client := k.client())
    client.insert("c", [row(1)], timeout=60), client.flush("c", timeout=60)
    armed.append(True)
    done = k.cli(*(("export", "c", k.dir / "c.parquet") if case == "export_at_its_start" else ("backup", "c", k.dir / "place")), check=False)
    assert ends, "set-up: the store did not fail"
    assert not done.returncode, f"the job gave up {ends[0] - time.monotonic():.0f} s before the store came back: {done.stdout.splitlines()[-1]}"

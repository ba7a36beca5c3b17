"""The example program, which needs a newer pymilvus than test/sdk has."""
import re
import subprocess
import sys
from pathlib import Path


def test_marketplace_example_prints_what_its_comments_say(up):
    program = (Path(__file__).parents[2] / "examples/marketplace.py").read_text()
    done = subprocess.run([sys.executable, "-c", program.replace("127.0.0.1:19530", up().gateways[0])], capture_output=True, text=True, timeout=120, check=False)
    assert done.returncode == 0, done.stderr
    assert done.stdout.splitlines() == re.findall(r"(?m)^ +print\(.*  # (.*)", program)

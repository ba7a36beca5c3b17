#!/usr/bin/env python3
"""Prints some metrics of several nodes side by side: counters as rates a second, and gauges as they are.

scripts/large-run/rates.py SECONDS PATTERN HOST:STATUS_PORT...
"""

import re
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor


def scrape(address: str) -> dict[str, float]:
    """Returns a node's metrics, or none if it does not answer."""
    try:
        with urllib.request.urlopen(f"http://{address}/metrics", timeout=3) as response:
            lines = response.read().decode().splitlines()
    except OSError:
        return {}
    pairs = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    return {name: float(value) for name, value in pairs}


def main() -> None:
    seconds, pattern, addresses = float(sys.argv[1]), re.compile(sys.argv[2]), sys.argv[3:]
    with ThreadPoolExecutor(len(addresses)) as pool:
        before = list(pool.map(scrape, addresses))
        time.sleep(seconds)
        after = list(pool.map(scrape, addresses))
    for name in sorted({name for node in after for name in node if pattern.search(name) and "_bucket" not in name}):
        values = [node.get(name, 0) for node in after]
        if re.search(r"_(total|sum|count)\b", name):
            values = [(value - node.get(name, 0)) / seconds for value, node in zip(values, before, strict=True)]
        if any(values):
            print(name.removeprefix("tidewater_"), f"{sum(values):.4g} =", *(f"{value:.3g}" for value in values))


if __name__ == "__main__":
    main()

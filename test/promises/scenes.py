"""Some promises are judged by all the other rules, once a mechanism is in use. This reads the nodes' metrics to see that it was."""
import http.client
import json
import re
import time
from pathlib import Path

import connect

# For each scene: its promise, and the line of metrics that shows it. That may begin with the role whose line it must be.
SCENES = {
    "forwarded reads": ("P137", r"tidewater_forwarded_reads_total\S* [1-9].*"),
    "checkpoints": ("P138", r"tidewater_view_checkpoints\S* [1-9].*"),
    "warm restarts": ("P139", r"tidewater_query_restored_rows_total\S* [1-9].*"),
    "text reads": ("P149", r"text: tidewater_query_read_seconds_count\S* [1-9].*"),
    "quiet shards": ("P140", r"tidewater_stream_tick_age_seconds\S*shop\S* 0"),
}


def watcher(c):
    nodes = json.loads((Path(c.config["data"]) / "cluster.json").read_text())["nodes"]
    unseen = set(c.config["scenes"])
    while unseen and not c.stop.wait(0.3):
        node = c.random.choice(nodes)
        try:
            page = connect.open_url(node["status_url"].replace("/status", "/metrics"), timeout=1).read().decode()
        except (OSError, http.client.HTTPException):
            continue
        page += page.replace("\n", f"\n{node['roles'][0]}: ")
        for scene in [scene for scene in unseen if re.search(f"^{SCENES[scene][1]}$", page, re.MULTILINE)]:
            unseen.remove(scene)
            c.note({"op": "scene", "scene": scene, "sent": time.monotonic(), "ended": time.monotonic(), "outcome": "ok"})


def judge(verdict, config, calls):
    """Call it after every other rule. A promise whose scene never came about is left unjudged."""
    broken = sorted(promise for promise, cases in verdict.broken.items() if cases and promise != "harness")
    seen = {call["scene"] for call in calls if call["op"] == "scene"}
    for scene in config.get("scenes", []):
        if scene in seen:
            verdict.judge(SCENES[scene][0], not broken, f"a run with {scene} broke {broken}")
        else:
            verdict.notes.append(f"no {scene} were seen")

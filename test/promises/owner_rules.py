"""Judges the record of the clients in owner.py, by playing it to the model again."""
import collections

from owner_model import Model

PROMISES = {"upsert": "P108 owner", "edit": "P125 owner", "query": "P143", "namesake": "P129", "dearest": "P144 order", "facets": "P144 facets", "groups": "P144 groups",
            "first_page": "P145", "other_pages": "P145 later", "keywords": "P146 BM25", "sparse": "P146 sparse", "reciprocal_rank": "P146 RRF", "weighted": "P146 weighted"}
KEYED_WRITES, STOPPED = ("upsert", "edit", "delete"), "this one was stopped"


def difference(answer, expected):
    if isinstance(answer, list) and isinstance(expected, list):
        same = next((i for i, (a, b) in enumerate(zip(answer, expected)) if a != b), min(len(answer), len(expected)))
        return f"it has {len(answer)} items for {len(expected)}, and from item {same} has {answer[same:same + 2]} for {expected[same:same + 2]}"
    return f"it is {str(answer)[:300]}, and should be {str(expected)[:300]}"


def promises_of(call):
    return [PROMISES[call["verb"]]] + ["P132"] * bool(call["arguments"].get("partitions"))


def judge(verdict, config, calls):
    models = collections.defaultdict(Model)
    for call in calls:
        if call["op"] == "owner" and call["verb"] in KEYED_WRITES:
            verdict.judge("P151", STOPPED not in call.get("error", ""), "a write with a retry ID was stopped, though nothing conflicts with it", call)
    calls = [call for call in calls if call["op"] == "owner" and call["outcome"] == "ok"]
    for call in calls:
        expected = getattr(models[call["collection"]], call["verb"])(**call["arguments"])
        for promise in promises_of(call) if expected is not None else []:
            right = expected == call["answer"]
            verdict.judge(promise, right, "" if right else "the answer is wrong: " + difference(call["answer"], expected), call)
    if config.get("owners"):
        verdict.judge("P57 owner", sum("closing" in call for call in calls) == config["owners"], "a call still failed after the last fault")
        unjudged = [promise for promise in [*PROMISES.values(), "P132"] if not verdict.judged[promise]]
        verdict.judge("harness", not unjudged, f"no call tested {unjudged}")


def wrong_answers(answer):
    if not isinstance(answer, list):
        yield "the opposite answer", {"banned": "written", "written": "banned", 0: 1}[answer]
    elif len(answer) > 2:
        yield "an item is missing", answer[1:]
        yield "an item is repeated", [answer[0], *answer[:-1]]
        if isinstance(answer[0], list):
            yield "a figure is 1% too high", [[answer[0][0], answer[0][1] * 1.01, *answer[0][2:]], *answer[1:]]
        else:
            yield "the order is reversed", answer[::-1]


def falsehoods(calls):
    """Yields a rule, what breaks it, a recorded call, and the false call that takes its place."""
    for call in calls:
        if call["op"] == "owner" and call["verb"] == "delete" and call["outcome"] == "ok":
            yield "P151", "a retry is stopped", call, call | {"error": STOPPED}
        if call["op"] == "owner" and call["outcome"] == "ok" and call["verb"] in PROMISES:
            for what, answer in wrong_answers(call["answer"]):
                for promise in promises_of(call):
                    yield promise, what, call, call | {"answer": answer}

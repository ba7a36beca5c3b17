"""What a run prints."""
import collections
import re

from job import Result

LABELS = {"passed": "ok", "failed": "FAILED", "skipped": "SKIPPED", "xfailed": "open", "xpassed": "open, but passed"}
# The lines that say most about a failure of pytest, of a Go test, of the fault suite or of make.
TELLING = re.compile(r"^(?:E  .*|\w+\.py:\d+: in .*|\s*--- FAIL.*(?:\n.*){0,2}|panic: .*|fatal error: .*|WARNING: DATA RACE|.*BROKEN .*|make: \*\*\* .*)", re.MULTILINE)


def output_of(result: Result) -> str:
    return (result.folder / "output.txt").read_text(errors="replace")


def print_result(result: Result, kept: bool) -> None:
    failed = result.outcome == "failed"
    words = [f"{LABELS[result.outcome]}: {result.job.id}", str(list(result.job.bugs) or ""), f"{result.seconds:.0f} s", result.remark]
    if failed or kept:
        words.append(f"(see {result.folder})")
    print(" ".join(word for word in words if word), flush=True)
    if failed:
        output = output_of(result)
        print(output if len(output) <= 12000 else f"{output[:6000]}\n[...]\n{output[-6000:]}", flush=True)


def print_summary(results: list[Result], origin: float) -> None:
    """Failures come again, since a CI service may keep only the end of the output."""
    print()
    for result in results:
        if result.outcome == "failed":
            output = output_of(result)
            lines = "\n".join(TELLING.findall(output)).splitlines()[:10] or output.splitlines()[-10:]
            print(f"FAILED: {result.job.id}, {result.remark} (see {result.folder})", *(f"    {line[:400]}" for line in lines), sep="\n")
    print("stage        jobs  failed  from (s)  to (s)  job seconds  processor seconds")
    for stage in dict.fromkeys(result.job.stage for result in results):
        own = [result for result in results if result.job.stage == stage]
        first, last = min(r.began for r in own) - origin, max(r.began + r.seconds for r in own) - origin
        failed = sum(r.outcome == "failed" for r in own)
        print(f"{stage:11} {len(own):5} {failed:7} {first:9.0f} {last:7.0f} {sum(r.seconds for r in own):12.0f} {sum(r.cpu for r in own):18.0f}")
    counts = collections.Counter(result.outcome for result in results)
    if counts["xfailed"] or counts["xpassed"]:
        print(f"Of the open bugs' cases, {counts['xfailed']} failed as expected and {counts['xpassed']} passed.")
    seconds = max(r.began + r.seconds for r in results) - origin
    print(f"{counts['passed']} passed, {counts['failed']} failed, {counts['skipped']} skipped in {seconds:.0f} s")

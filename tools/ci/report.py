"""What a run prints."""
import collections
import re
import statistics

from job import Result

LABELS = {"passed": "ok", "failed": "FAILED", "skipped": "SKIPPED", "xfailed": "open", "xpassed": "open, but passed"}
# The lines that say most about a failure of pytest, of a Go test, of the fault suite or of make.
TELLING = re.compile(r"^(?:E  .*|\w+\.py:\d+: in .*|\s*--- FAIL.*(?:\n.*){0,2}|panic: .*|fatal error: .*|WARNING: DATA RACE|.*BROKEN .*|make: \*\*\* .*)", re.MULTILINE)
# pytest draws these as wide as its terminal, which cases.py makes wide so that no message is cut.
RULER = re.compile(r"={20,}|_{20,}|-{20,}|!{20,}| {100,}")


def output_of(result: Result) -> str:
    return RULER.sub(lambda ruler: ruler[0][:3], (result.folder / "output.txt").read_text(errors="replace"))


def diagnosis(result: Result) -> str:
    """What a failed job asserted, and how much of its cores the host took. A short excerpt of the log must still show both."""
    output = output_of(result)
    lines = "\n".join(TELLING.findall(output)).splitlines()
    # pytest gives the stack before the assertion, and chained exceptions before the one that ended the case.
    raised = [line for line in lines if re.match(r"E   \S", line)]
    lines = list(dict.fromkeys(raised[-3:] + lines))[:10] or output.splitlines()[-10:]
    if result.stolen:
        lines.insert(min(1, len(lines)), f"Stolen time: {statistics.fmean(result.stolen):.0f}% of its cores, and {max(result.stolen):.0f}% in the worst second.")
    return "\n".join(f"    {line[:600]}" for line in lines)


def print_result(result: Result, kept: bool) -> None:
    failed = result.outcome == "failed"
    words = [f"{LABELS[result.outcome]}: {result.job.id}", str(list(result.job.bugs) or ""), f"{result.seconds:.0f} s", result.remark]
    if failed or kept:
        words.append(f"(see {result.folder})")
    print(" ".join(word for word in words if word), flush=True)
    if failed:
        output = output_of(result)
        print(diagnosis(result))
        print(output if len(output) <= 12000 else f"{output[:6000]}\n[...]\n{output[-6000:]}", flush=True)


def print_summary(results: list[Result], origin: float) -> None:
    """Failures come again, since a CI service may keep only the end of the output."""
    print()
    for result in results:
        if result.outcome == "failed":
            print(f"FAILED: {result.job.id}, {result.remark} (see {result.folder})", diagnosis(result), sep="\n")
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

"""The scheduler's own tests. `make lint` runs them."""
import os
import random
import shutil
import unittest
from unittest import mock

import cases
import disk
import gotests
import records
import report
import stalls
from job import Disk, Job, Result
from placement import MAX_UTILIZATION, Placement, load
from runner import Runner, usable_cores


class PlacementTest(unittest.TestCase):
    def test_every_job_runs_once_and_only_sharers_meet(self) -> None:
        for seed in range(200):
            rng = random.Random(seed)
            cores = rng.sample(range(64), rng.choice([1, 2, 5, 8, 32]))
            jobs = [Job("test", str(n), [], cores=rng.choice([2, 3, 3, 4, 6, 10, 64]), shares=rng.random() < 0.7, seconds=rng.uniform(0, 200),
                        cpu=rng.uniform(0, 100), disk=rng.choice(list(Disk))) for n in range(40)]
            placement, ended = Placement(jobs, cores), []
            running: dict[str, tuple[Job, list[int]]] = {}
            while placement.waiting or running:
                running.update({job.name: (job, given) for job, given in placement.start()})
                self.assertTrue(running, f"seed {seed}: jobs wait on an idle machine")
                for job, given in running.values():
                    self.assertEqual(len(set(given) & set(cores)), min(job.cores, len(cores)))
                    together = [other for other, others in running.values() if set(others) & set(given)]
                    if len(together) > 1:
                        self.assertTrue(job.shares)
                        self.assertLessEqual(sum(map(load, together)), MAX_UTILIZATION * max(3, job.cores) + 1e-9)
                on_disk = [job.disk for job, _ in running.values() if job.disk != Disk.AVOIDED]
                if Disk.TIMED in on_disk:
                    self.assertEqual(on_disk, [Disk.TIMED])
                job, _ = running.pop(rng.choice(sorted(running)))
                placement.finish(job)
                ended.append(job.name)
            self.assertCountEqual(ended, [job.name for job in jobs])

    def test_light_jobs_share_and_the_longest_starts_first(self) -> None:
        jobs = [Job("test", str(n), [], cores=3, seconds=n, cpu=0) for n in range(10)]
        self.assertEqual([job.name for job, _ in Placement(jobs, [0, 1, 2]).start()], ["9", "8", "7", "6"])


class RunnerTest(unittest.TestCase):
    def run_one(self, job: Job) -> Result:
        runner = Runner(keep=False, busy_loops=0)
        self.addCleanup(shutil.rmtree, runner.in_memory, ignore_errors=True)
        self.addCleanup(runner.close)
        (result,) = runner.run_together([job])
        return result

    def test_a_success_leaves_nothing(self) -> None:
        result = self.run_one(Job("test", "true", ["true"]))
        self.assertEqual(result.outcome, "passed")
        self.assertFalse(result.folder.exists())

    def test_each_kind_of_failure_is_one_and_leaves_its_logs(self) -> None:
        for job in (Job("test", "status", ["false"]), Job("test", "not built", ["/nonexistent"]), Job("test", "killed", ["sh", "-c", "kill -9 $$"]),
                    Job("test", "late", ["sh", "-c", "trap 'exit 0' INT; sleep 5"], timeout=0.1), Job("test", "no case", ["true"], judge=cases.judge),
                    Job("test", "no test", ["echo", "testing: warning: no tests to run"], judge=gotests.judge_one_test)):
            with self.subTest(job.name):
                result = self.run_one(job)
                self.assertEqual(result.outcome, "failed")
                self.assertCountEqual(os.listdir(result.folder), ["output.txt", "pressure.txt", "tmp"])

    def test_a_failure_gives_its_assertion_and_the_stolen_time_first(self) -> None:
        output = ["=" * 245 + " FAILURES " + "=" * 245, *(f"helper.py:{line}: in helper" for line in range(20)), "E   AssertionError: a row is back"]
        result = self.run_one(Job("test", "fails", ["sh", "-c", 'echo "$OUTPUT"; false'], env={"OUTPUT": "\n".join(output)}))
        result.stolen = [0, 50, 10]
        self.assertEqual(report.diagnosis(result).splitlines()[:2],
                         ["    E   AssertionError: a row is back", "    Stolen time: 20% of its cores, and 50% in the worst second."])
        self.assertIn("\n=== FAILURES ===\n", report.output_of(result))

    def test_only_jobs_that_share_are_stalled(self) -> None:
        runner = Runner(keep=False, busy_loops=0, stalled=True)
        self.addCleanup(runner.close)
        runner.stalls = spy = mock.create_autospec(stalls.Stalls, instance=True)
        for shares, call in (True, spy.begin), (False, spy.end):
            spy.reset_mock()
            with mock.patch("os.sync"):
                list(runner.run_placed([Job("test", "true", ["true"], cores=1, shares=shares)]))
            call.assert_called_once_with(usable_cores()[:1])
            self.assertEqual(len(spy.method_calls), 1)


class DiskTest(unittest.TestCase):
    def test_one_slow_sync_begins_the_wait_again(self) -> None:
        syncs = iter([0.127] * 5 + [0.001] * (disk.QUIET_PROBES - 1) + [0.2] + [0.001] * disk.QUIET_PROBES + [99])
        self.assertIn("is quiet", disk.await_quiet(lambda: next(syncs), sleep=lambda _: None))
        self.assertEqual(list(syncs), [99])

    def test_a_disk_that_stays_slow_is_reported(self) -> None:
        self.assertIn("NOT QUIET", disk.await_quiet(lambda: 0.1, sleep=lambda _: None))


class SharingTest(unittest.TestCase):
    def test_timing_is_found_through_helpers(self) -> None:
        self.assertTrue(cases.is_timed("test_slow_election.py::test_failover_while_every_sync_is_slow"))
        self.assertTrue(cases.is_timed("test_late_calls.py::test_pymilvus_dated_id_on_a_slow_link[x]"))
        self.assertFalse(cases.is_timed("test_harness.py::test_ports_of_a_new_address_are_claimed"))

    def test_short_timeouts_failpoints_and_pauses_count_as_timing(self) -> None:
        for code in "f(timeout=3)", "f(timeout=0.5)", "'sleep 2s'", "'sleep 300ms'", "k.signal(node, SIGSTOP)":
            self.assertRegex(code, cases.TIMING)
        for code in "f(timeout=30)", "f(timeout=3.5)", "f(timeout=20)", "sleep(1)":
            self.assertNotRegex(code, cases.TIMING)

    def test_every_rule_names_a_job(self) -> None:
        """A renamed test would otherwise lose its cores unnoticed."""
        names = [f"{package.path}:{test}" for package in gotests.packages(["./..."]) for test in package.tests]
        names += [f"{file.name}::{name}" for file in cases.FOLDER.glob("test_*.py") for name in cases.definitions(file.stem)]
        for prefix, _ in records.read_sharing():
            self.assertTrue(any(name.startswith(prefix) for name in names), f"sharing.txt names {prefix}, which does not exist")

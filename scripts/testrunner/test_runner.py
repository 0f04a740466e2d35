"""Checks that the runner loses no test and hides no failure."""

import contextlib
import io
import os
import sys
import tempfile
import unittest
from pathlib import Path
from unittest import mock

import machine
import maven
from jobs import Job, get_job_directory
from results import Results
from scheduler import run_jobs
from selection import UnknownNameError, select_tests


class JobTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.enterContext(mock.patch("jobs.OUTPUT_DIRECTORY", self.directory))
        self.output = self.enterContext(contextlib.redirect_stdout(io.StringIO()))

    def run_to_summary(self, jobs: list[Job], slots: list[list[int]] | None = None) -> str:
        results = Results()
        run_jobs(jobs, slots or [machine.list_cores()] * 2, results.add_completion)
        results.print_summary()
        return self.output.getvalue()

    def create_reporting_job(self, cases: str, exit_status: int = 0) -> Job:
        script = f"echo '<testsuite>{cases}</testsuite>' >TEST-a.xml; exit {exit_status}"
        return Job("job", ["sh", "-c", script], get_job_directory("job"), expected_suites=["A", "B"])

    def test_counts_each_outcome_and_prints_the_failure(self) -> None:
        cases = """<testcase classname="A"/><testcase classname="A"><skipped/></testcase>
            <testcase classname="B$Nested" name="adds"><error>expected 4</error></testcase>"""
        job = self.create_reporting_job(cases, exit_status=1)
        self.assertIn(
            f"FAILED B$Nested: adds\n    expected 4\n    Log: {job.log_file}\n\n1 passed, 1 failed, 1 skipped\n",
            self.run_to_summary([job]),
        )

    def test_fails_a_class_without_a_report(self) -> None:
        summary = self.run_to_summary([self.create_reporting_job('<testcase classname="A"/>')])
        self.assertRegex(summary, "(?s)no report for B.*1 passed, 1 failed")

    def test_fails_a_truncated_report(self) -> None:
        summary = self.run_to_summary([self.create_reporting_job("<testcase")])
        self.assertRegex(summary, "(?s)cannot parse.*0 passed, 1 failed")

    def test_fails_a_crash_after_passing_reports(self) -> None:
        job = self.create_reporting_job('<testcase classname="A"/><testcase classname="B"/>', exit_status=3)
        self.assertRegex(self.run_to_summary([job]), "(?s)exit status 3.*2 passed, 1 failed")

    def test_starts_a_job_after_its_dependency(self) -> None:
        writer = Job("writer", ["sh", "-c", "sleep 0.2; touch file"], self.directory)
        reader = Job("reader", ["cat", "file"], self.directory, dependencies=[writer])
        self.assertIn("2 passed, 0 failed", self.run_to_summary([reader, writer]))

    @unittest.skipUnless(hasattr(os, "sched_getaffinity"), "needs CPU affinity")
    def test_pins_a_job_to_its_slot(self) -> None:
        cores = machine.list_cores()[-1:]
        job = Job("job", [sys.executable, "-c", "import os; print(list(os.sched_getaffinity(0)))"])
        self.run_to_summary([job], [cores])
        self.assertEqual(job.log_file.read_text(), f"{cores}\n")


class PlanTest(unittest.TestCase):
    def test_slots_are_disjoint_and_have_two_cores(self) -> None:
        for core_count in range(2, 40):
            cores = list(range(4, 4 + core_count))
            slots = machine.partition_cores(cores, machine.count_slots(core_count, 1 << 40))
            self.assertEqual(sum(slots, []), cores)
            self.assertEqual(len(slots), core_count // 2)
            self.assertGreaterEqual(min(map(len, slots)), 2)

    def test_memory_limits_the_slot_count(self) -> None:
        self.assertEqual(machine.count_slots(32, 3 * machine.SLOT_MEMORY_BYTE_COUNT), 3)
        self.assertEqual(machine.count_slots(1, 0), 1)

    def test_container_limits_apply(self) -> None:
        files = {"cpu.max": ["max 100000\n", "150000 100000\n"], "memory.max": ["4096\n", "max\n"]}
        with mock.patch("machine.read_cgroup_files", files.get):
            self.assertEqual((machine.read_core_count(), machine.read_memory_byte_count()), (1, 4096))

    def test_finds_classes_by_name_or_annotation(self) -> None:
        root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        package_directory = root / "module/src/test/java/org"
        package_directory.mkdir(parents=True)
        for name, source in {
            "Base": "abstract class Base {\n  @Test\n}",
            "FirstTest": "class FirstTest extends Base {}\nfinal class SecondTest extends Base {}",
            "Properties": "public class Properties {\n  @Property\n}",
            "TestElection": "class TestElection {}",
        }.items():
            (package_directory / f"{name}.java").write_text(source)
        with mock.patch("maven.PROJECT_ROOT", root):
            names = [test_class.qualified_name for test_class in maven.find_test_classes("module")]
        self.assertEqual(names, ["org.FirstTest", "org.SecondTest", "org.Properties"])

    def test_batches_hold_every_class_once(self) -> None:
        classes = select_tests([]).classes
        for batch_seconds in (0, 30, 10_000):
            self.assertCountEqual(sum(maven.split_into_batches(classes, batch_seconds), []), classes)

    def test_reads_the_vector_widths_from_the_pom(self) -> None:
        options = [" ".join(execution.jvm_options) for execution in maven.list_executions("math")]
        self.assertRegex("\n".join(options), "^-Xmx.*\n-Xmx.*UseAVX=2\n-Xmx.*MaxVectorSize=16")

    def test_rejects_a_name_that_matches_nothing(self) -> None:
        with self.assertRaisesRegex(UnknownNameError, "MissingTest"):
            select_tests(["common", "MissingTest"])

"""Reads the jobs' JUnit XML reports, and prints the progress, the failures and the totals."""

from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

from jobs import OUTPUT_DIRECTORY, Job
from scheduler import Completion

EXCERPT_LINE_COUNT = 30
MAXIMUM_LINE_LENGTH = 500


@dataclass(frozen=True)
class Failure:
    title: str
    details: str
    log_file: Path


def format_excerpt(lines: list[str]) -> str:
    return "\n".join("    " + line[:MAXIMUM_LINE_LENGTH] for line in lines)


def read_log_excerpt(job: Job) -> str:
    """Returns Maven's first diagnostics, or else the end of the log."""
    lines = job.log_file.read_text(encoding="utf-8", errors="replace").splitlines()
    diagnostics = [line for line in lines if line.startswith(("[ERROR]", "[WARNING] /"))]
    return format_excerpt(diagnostics[:EXCERPT_LINE_COUNT] or lines[-EXCERPT_LINE_COUNT:])


class Results:
    def __init__(self) -> None:
        self.passed_count = 0
        self.skipped_count = 0
        self.failures: list[Failure] = []
        self.seconds_by_name: dict[str, float] = {}

    def add_completion(self, completion: Completion) -> None:
        job = completion.job
        previous_failure_count = len(self.failures)
        problems = self.add_reports(completion) if job.expected_suites else []
        has_failed_test = len(self.failures) > previous_failure_count
        if completion.exit_status != 0 and not has_failed_test:
            problems.insert(0, f"exit status {completion.exit_status}")
        if problems:
            self.failures.append(Failure(f"{job.name}: {'; '.join(problems)}", read_log_excerpt(job), job.log_file))
        elif not job.expected_suites:
            self.passed_count += 1
            self.seconds_by_name[job.name] = completion.seconds
        status = "FAILED" if problems or has_failed_test else "ok"
        print(f"{status:6} {completion.seconds:4.0f} s  {job.name}", flush=True)

    def add_reports(self, completion: Completion) -> list[str]:
        """Counts the job's test cases. Returns a message for each unreadable or missing report."""
        job = completion.job
        problems = []
        seconds_by_suite: Counter[str] = Counter()
        for file in sorted(job.log_file.parent.glob("TEST-*.xml")):
            try:
                cases = ElementTree.parse(file).findall(".//testcase")
            except ElementTree.ParseError as error:
                problems.append(f"cannot parse {file.name}: {error}")
                continue
            for case in cases:
                # Node's reports do not name the file.
                suite = job.expected_suites[0] if file.name == "TEST-node.xml" else case.get("classname", "")
                seconds_by_suite[suite.partition("$")[0]] += float(case.get("time", 0))
                self.add_case(case, suite, job)
        # A case's time excludes the JVM's start-up and the set-up of its class.
        overhead_seconds = max(0.0, completion.seconds - sum(seconds_by_suite.values()))
        for suite, seconds in seconds_by_suite.items():
            total_seconds = seconds + overhead_seconds / len(seconds_by_suite)
            self.seconds_by_name[suite] = max(total_seconds, self.seconds_by_name.get(suite, 0))
        return problems + [f"no report for {suite}" for suite in job.expected_suites if suite not in seconds_by_suite]

    def add_case(self, case: ElementTree.Element, suite: str, job: Job) -> None:
        errors = case.findall("failure") + case.findall("error")
        # Node expects a `todo` test, which documents a known issue, to fail.
        if errors and case.find("skipped[@type='todo']") is None:
            lines = (errors[0].text or errors[0].get("message", "")).strip().splitlines()
            lines = [line for line in lines if not line.startswith("\tat java.base/")]
            details = format_excerpt(lines[:EXCERPT_LINE_COUNT])
            self.failures.append(Failure(f"{suite}: {case.get('name')}", details, job.log_file))
        elif case.find("skipped") is not None:
            self.skipped_count += 1
        else:
            self.passed_count += 1

    def add_interruption(self) -> None:
        self.failures.append(Failure("interrupted", "    The remaining jobs did not run.", OUTPUT_DIRECTORY))

    def print_summary(self) -> None:
        previous_details = None
        for failure in self.failures:
            details = "    (as above)" if failure.details == previous_details else failure.details
            print(f"\nFAILED {failure.title}\n{details}\n    Log: {failure.log_file}")
            previous_details = failure.details
        print(f"\n{self.passed_count} passed, {len(self.failures)} failed, {self.skipped_count} skipped")

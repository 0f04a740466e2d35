"""Turns the test files of web/ into jobs for Node's test runner."""

import re

from durations import estimate_seconds
from jobs import PROJECT_ROOT, Job, get_job_directory

WEB_DIRECTORY = PROJECT_ROOT / "web"


def find_test_files() -> list[str]:
    """Returns `web/NAME` for each web/test/NAME.test.ts."""
    return sorted("web/" + file.name.removesuffix(".test.ts") for file in WEB_DIRECTORY.glob("test/*.test.ts"))


def create_build_job() -> Job:
    return Job("build-web", ["npm", "run", "pretest"], WEB_DIRECTORY)


def create_test_job(test_file: str, java_jobs: list[Job]) -> Job:
    """A test that names ../MODULE/target reads the output of that module's tests, and waits for them."""
    name = test_file.replace("/", "-")
    bundle_file = WEB_DIRECTORY / "target/test" / (test_file.removeprefix("web/") + ".test.js")
    input_modules = set(re.findall(r"\.\./(\w+)/target\b", bundle_file.read_text(encoding="utf-8")))
    command = [
        "node",
        "--enable-source-maps",
        "--test",
        "--test-reporter=spec",
        "--test-reporter-destination=stdout",
        "--test-reporter=junit",
        f"--test-reporter-destination={get_job_directory(name) / 'TEST-node.xml'}",
        str(bundle_file),
    ]
    dependencies = [job for job in java_jobs if job.working_directory.name in input_modules]
    return Job(name, command, WEB_DIRECTORY, estimate_seconds(test_file), [test_file], dependencies)

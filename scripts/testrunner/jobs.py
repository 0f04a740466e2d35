"""The unit of scheduling, and the directories that all jobs share."""

from dataclasses import dataclass, field
from pathlib import Path

PROJECT_ROOT = Path(__file__).resolve().parents[2]
OUTPUT_DIRECTORY = PROJECT_ROOT / "target" / "test-logs"


@dataclass(eq=False)
class Job:
    """One process. Without `expected_suites` it counts as one test, which its exit status decides."""

    name: str
    command: list[str]
    working_directory: Path = PROJECT_ROOT
    estimated_seconds: float = 1
    # The test classes, or the test file, that its reports must cover.
    expected_suites: list[str] = field(default_factory=list)
    dependencies: list["Job"] = field(default_factory=list)

    @property
    def log_file(self) -> Path:
        return get_job_directory(self.name) / "output.log"


def get_job_directory(job_name: str) -> Path:
    """Returns the directory of a job's log and JUnit XML reports."""
    return OUTPUT_DIRECTORY / job_name

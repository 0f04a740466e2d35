"""Estimates that order and batch the jobs. A wrong or missing estimate only costs time."""

import json
from pathlib import Path

DURATIONS_FILE = Path(__file__).with_name("durations.json")
DEFAULT_SECONDS = 2
MINIMUM_RECORDED_SECONDS = 5

RECORDED_SECONDS: dict[str, int] = json.loads(DURATIONS_FILE.read_text())


def estimate_seconds(name: str) -> float:
    """Returns the time on 2 cores of a test class, web test file or check."""
    return RECORDED_SECONDS.get(name, DEFAULT_SECONDS)


def write_durations(seconds_by_name: dict[str, float], file: Path) -> None:
    entries = {name: round(seconds) for name, seconds in seconds_by_name.items() if seconds >= MINIMUM_RECORDED_SECONDS}
    file.write_text(json.dumps(entries, indent=2, sort_keys=True) + "\n")

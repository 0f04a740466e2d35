#!/usr/bin/env python3
"""Prints a table of a cascade's steps from the nodes' logs, and draws their timeline.

Times come from several machines, whose clocks must agree.
"""
import argparse
import gzip
import json
import re
import statistics
import sys
from dataclasses import dataclass
from html import escape
from pathlib import Path

STEP_LINE = re.compile(r"\bstep (\{.*\})\s*$")
COLORS = {
    "compute_output": "#e69f00",
    "shuffle": "#d55e00",
    "prove_shuffle": "#f0c020",
    "receive_output": "#56b4e9",
    "batch_input": "#cc79a7",
    "sum_reply": "#0072b2",
    "verify_shuffle": "#000000",
    "decrypt": "#009e73",
    "other": "#999999",
}
LANE_INDEXES = {"compute_output": 0, "prove_shuffle": 0, "shuffle": 0, "receive_output": 1}


@dataclass(frozen=True)
class Step:
    """One line of the step log. Times are in seconds."""

    name: str
    trustee: str
    subject: str
    start: float
    end: float
    phases_ms: dict[str, int]


def read_steps(paths):
    return [parse_step(text) for text in read_events(paths, STEP_LINE)]


def read_events(paths: list[Path], pattern: re.Pattern[str]) -> list[str]:
    """Returns group 1 of each matching line in `paths`: log files, or directories with *.log and *.log.gz files."""
    events = []
    for path in paths:
        for log_file in sorted([*path.rglob("*.log"), *path.rglob("*.log.gz")]) if path.is_dir() else [path]:
            open_file = gzip.open if log_file.suffix == ".gz" else open
            with open_file(log_file, "rt", encoding="utf-8", errors="replace") as lines:
                events += [match[1] for match in map(pattern.search, lines) if match]
    return events


def parse_step(text):
    record = json.loads(text)
    start_ms = record["start_time_ms"]
    end_ms = start_ms + record["duration_ms"]
    return Step(
        record["step"], record["trustee"], record["subject"], start_ms / 1000, end_ms / 1000, record["phases_ms"]
    )


def select_steps(steps, name, subject=None):
    return [step for step in steps if step.name == name and subject in (None, step.subject)]


def print_table(steps, close_time):
    """Prints one row for each logged shuffle, with times from the start of its lease."""
    last_attempts = {step.subject: step for step in sorted(select_steps(steps, "shuffle"), key=lambda step: step.start)}
    shuffles = [step for step in last_attempts.values() if select_steps(steps, "verify_shuffle", step.subject)]
    shuffles.sort(key=lambda step: step.start)
    decryptions = select_steps(steps, "decrypt")
    if not decryptions:
        sys.exit("error: the logs have no decrypt step, so the cascade was not sealed")
    seal_time = min(step.start for step in decryptions)
    print("| Holder | Lease after close | Stored | Verified, median | Verified, last | Next lease or seal |")
    print("| --- " * 6 + "|")
    for shuffle, next_time in zip(shuffles, [step.start for step in shuffles[1:]] + [seal_time]):
        verified = [step.end for step in select_steps(steps, "verify_shuffle", shuffle.subject)]
        times = [shuffle.end, statistics.median(verified), max(verified), next_time]
        cells = [shuffle.start - close_time] + [time - shuffle.start for time in times]
        print(f"| {shuffle.subject} | " + " | ".join(f"{cell:.2f}" for cell in cells) + " |")
    print(f"\nClose to seal: {seal_time - close_time:.2f} s")
    backlogs = [
        len(shuffles) - count_verified_shuffles(steps, trustee, seal_time)
        for trustee in {step.trustee for step in steps if step.end > seal_time}
    ]
    print(f"Unverified shuffles at the seal: at most {max(backlogs)}, over {len(backlogs)} running trustees")
    print(f"Trustees more than one step behind: {sum(backlog > 1 for backlog in backlogs)}")


def count_verified_shuffles(steps, trustee, time):
    verifications = select_steps(steps, "verify_shuffle")
    return len({step.subject for step in verifications if step.trustee == trustee and step.end <= time})


def draw_timeline(steps, close_time):
    """Returns an SVG image with a row for each trustee: own shuffle, decoding, sums, other steps."""
    trustees = sorted({step.trustee for step in steps}, key=lambda name: (name.split()[0], int(name.split()[1])))
    duration = max(step.end for step in steps) - close_time
    left, top, width, row_height = 75, 30, 900, 28
    bottom = top + row_height * len(trustees)
    parts = ['<rect width="100%" height="100%" fill="white"/>']
    for index, (name, color) in enumerate(COLORS.items()):
        parts.append(f'<text x="{left + 104 * index}" y="16" fill="{color}">■ {name}</text>')
    for second in range(0, int(duration) + 1, max(1, round(duration / 12))):
        x = left + round(width * second / duration)
        parts.append(f'<path d="M{x} {top}V{bottom}" stroke="#ddd"/>')
        parts.append(f'<text x="{x}" y="{bottom + 14}" text-anchor="middle">{second} s</text>')
    for index, trustee in enumerate(trustees):
        parts.append(f'<text x="4" y="{top + row_height * index + 13}">{escape(trustee)}</text>')
    for step in steps:
        offset = 6 * LANE_INDEXES.get(step.name, 2 if step.name in COLORS else 3)
        x = left + width * (step.start - close_time) / duration
        y = top + row_height * trustees.index(step.trustee) + offset
        length = width * (step.end - step.start) / duration
        color = COLORS.get(step.name, COLORS["other"])
        parts.append(f'<rect x="{x:.1f}" y="{y}" width="{length:.1f}" height="6" fill="{color}"/>')
    size = f'width="{left + width + 25}" height="{bottom + 22}"'
    header = f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="12">'
    return "\n".join([header, *parts, "</svg>\n"])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="+", type=Path, help="log files, or directories with *.log files")
    parser.add_argument("--svg", type=Path, help="write the timeline to this file")
    arguments = parser.parse_args()
    try:
        steps = read_steps(arguments.paths)
        first_steps = select_steps(steps, "ready") + select_steps(steps, "load_input")
        if not first_steps:
            sys.exit("error: the logs have no ready or load_input step, so no cascade started")
        close_time = min(step.start for step in first_steps)
        steps = [step for step in steps if step.start >= close_time]
        print_table(steps, close_time)
        if arguments.svg:
            arguments.svg.write_text(draw_timeline(steps, close_time), encoding="utf-8")
    except OSError as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()

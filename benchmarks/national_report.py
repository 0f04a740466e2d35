#!/usr/bin/env python3
"""Prints the time, memory and disk of each phase of national_run.py. Exits 1 unless both audits gave the exact tally.

With two work directories, it also prints the ratios of the second run to the first.
"""
import argparse
import json
import sys
from pathlib import Path

from cascade_timeline import read_steps
from full_size_report import GB, GIB, print_table

PROCESS_NAMES = ("driver", "replica", "mixer", "audit")
RATE_INTERVAL_COUNT = 10
Period = tuple[float, float]


def read_records(directory: Path) -> dict[str, list[dict]]:
    records: dict[str, list[dict]] = {kind: [] for kind in ("phase", "sample", "disk", "restart", "exit")}
    for record in map(json.loads, (directory / "record.jsonl").read_text().splitlines()):
        records.setdefault(record["kind"], []).append(record)
    return records


def list_periods(directory: Path, records: dict[str, list[dict]]) -> dict[str, Period]:
    """Returns the phases, and in italics the restarts and steps within them, in the order of their starts."""
    phases = records["phase"]
    periods = {phase["name"]: (phase["time"], following["time"]) for phase, following in zip(phases, phases[1:])}
    for restart in records["restart"]:
        periods[f"*restart the {restart['role']}*"] = (restart["start_time"], restart["time"])
    if "count" in periods:
        close_time = periods["count"][0]
        steps = [step for step in read_steps([directory]) if step.start >= close_time - 1 and step.end > step.start]
        for step in steps:
            periods[f"*{step.trustee}: {step.name} {step.subject}*"] = (step.start, step.end)
        if starts := [step.start for step in steps if step.name in ("compute_output", "shuffle")]:
            periods["*close to the first shuffle*"] = (close_time, min(starts))
    return dict(sorted(periods.items(), key=lambda item: item[1][0]))


def measure_period(records: dict[str, list[dict]], period: Period) -> dict[str, float]:
    start, end = period
    samples = [sample["processes"] for sample in records["sample"] if start <= sample["time"] <= end]
    figures = {"Seconds": end - start, "CPU s": 0.0}
    for name in PROCESS_NAMES:
        if usages := [sample[name] for sample in samples if name in sample]:
            # A restart resets the process's CPU time.
            times = [usage["cpu_seconds"] for usage in usages]
            figures["CPU s"] += sum(max(0, later - earlier) for earlier, later in zip(times, times[1:]))
            figures[f"{name} GiB"] = max(usage["resident_bytes"] for usage in usages) / GIB
            figures[f"{name} anonymous"] = max(usage["anonymous_bytes"] for usage in usages) / GIB
    if disks := [sum(disk["byte_counts"].values()) for disk in records["disk"] if start <= disk["time"] <= end]:
        figures["Disk GB"] = max(disks) / GB
    return figures


def print_phases(title: str, figures_by_phase: dict[str, dict[str, float]]) -> None:
    """Prints each process's resident memory, and in brackets the part that is not a mapped file."""
    rows = [
        [phase, figures.get("Seconds", ""), figures.get("CPU s", "")]
        + [
            f"{figures[f'{name} GiB']:.1f} ({figures[f'{name} anonymous']:.1f})" if f"{name} GiB" in figures else ""
            for name in PROCESS_NAMES
        ]
        + [figures.get("Disk GB", "")]
        for phase, figures in figures_by_phase.items()
    ]
    print_table([title, "Seconds", "CPU s", *(f"{name.title()} GiB" for name in PROCESS_NAMES), "Disk GB"], rows)


def print_rates(records: dict[str, list[dict]], ballot_count: int) -> None:
    samples = [sample for sample in records["sample"] if sample["ballot_count"]]
    thresholds = [index * ballot_count // RATE_INTERVAL_COUNT for index in range(RATE_INTERVAL_COUNT + 1)]
    marks = [next((sample for sample in samples if sample["ballot_count"] >= count), None) for count in thresholds]
    rows = [
        [count / 1e6, round((last["ballot_count"] - first["ballot_count"]) / (last["time"] - first["time"]))]
        for count, first, last in zip(thresholds[1:], marks, marks[1:])
        if last and last is not first
    ]
    print_table(["Up to millions logged", "Casts a second, with restarts"], rows)


def check_results(directory: Path, records: dict[str, list[dict]]) -> bool:
    expected_tally = json.loads((directory / "expected.json").read_text())["tally"]
    checks = []
    print(f"\nExpected tally: {expected_tally}. Unplanned exits: {records['exit']}")
    for name, path in (("driver", directory / "driver-0/result.json"), ("audit", directory / "audit.json")):
        succeeded = [record["status"] for record in records.get(name, [])] == [0]
        report = json.loads(path.read_text()) if succeeded else {}
        checks.append(report.get("tally") == expected_tally)
        print(f"{name}: {'exact' if checks[-1] else 'FAILED'}", report.get("receipts", ""))
    return all(checks)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+", type=Path, help="work directories, the smaller run first")
    runs, checks = [], []
    for directory in parser.parse_args().directories:
        records = read_records(directory)
        plan = json.loads((directory / "plan.json").read_text())
        runs.append(
            {name: measure_period(records, period) for name, period in list_periods(directory, records).items()}
        )
        print_phases(f"{plan['voter_count']:,} ballots, {plan['roll_size']:,} voters", runs[-1])
        print_rates(records, plan["voter_count"])
        peaks = {
            role: round(max((disk["byte_counts"][role] for disk in records["disk"]), default=0) / GB, 2)
            for role in PROCESS_NAMES[:3]
        }
        print(f"\nPeak disk in GB: {peaks}")
        checks.append(check_results(directory, records))
    for small, large in zip(runs, runs[1:]):
        ratios = {
            phase: {key: value / small[phase][key] for key, value in figures.items() if small[phase].get(key)}
            for phase, figures in large.items()
            if phase in small
        }
        print_phases("Ratio", ratios)
    return 0 if all(checks) else 1


if __name__ == "__main__":
    sys.exit(main())

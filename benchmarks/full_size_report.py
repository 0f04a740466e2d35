#!/usr/bin/env python3
"""Prints where the time of a count went, from the files that full_size_host.py collected. Exits 1 if a check fails.

Times come from several machines, whose clocks must agree.
"""
import argparse
import csv
import gzip
import json
import math
import os
import re
import statistics
import sys
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from cascade_timeline import Step, read_events, read_steps, select_steps
from machine_sampler import CPU_FIELDS

FORECAST_LINE = re.compile(r"\bforecast (\{.*\})\s*$")
GB = 1e9
GIB = 2**30
QUANTILE_HEADERS = ["Half", "90%", "Last"]
Sample = dict[str, str]


@dataclass(frozen=True)
class Machine:
    """One host's files. Its name is as in the step log, such as 'mixer 3'."""

    name: str
    directory: Path
    samples: list[Sample]

    def read_json(self, file_name: str) -> dict | None:
        path = self.directory / file_name
        return json.loads(path.read_text()) if path.exists() and path.stat().st_size else None

    def select_samples(self, start: float, end: float) -> list[Sample]:
        return [sample for sample in self.samples if start <= float(sample["time"]) <= end]

    def find_first_time(self, key: str, values: Iterable[str]) -> float | None:
        return next((float(sample["time"]) for sample in self.samples if sample[key] in values), None)

    def measure_resources(self, start: float, end: float) -> dict[str, float]:
        """Returns the use of the machine between two times, or nothing without two samples."""
        samples = self.select_samples(start, end)
        if len(samples) < 2:
            return {}
        keys = ("time", *CPU_FIELDS, "process_user", "process_system", "received_bytes", "sent_bytes")
        delta = {key: float(samples[-1][key]) - float(samples[0][key]) for key in keys}
        total_ticks = sum(delta[key] for key in CPU_FIELDS)
        other_ticks = total_ticks - sum(delta[key] for key in ("process_user", "iowait", "steal", "idle"))
        return {
            "Computing %": 100 * delta["process_user"] / total_ticks,
            "Kernel and others %": 100 * other_ticks / total_ticks,
            "Disk wait %": 100 * delta["iowait"] / total_ticks,
            "Stolen %": 100 * delta["steal"] / total_ticks,
            "Idle %": 100 * delta["idle"] / total_ticks,
            "CPU s": (delta["process_user"] + delta["process_system"]) / os.sysconf("SC_CLK_TCK"),
            "Mbit/s in": 8e-6 * delta["received_bytes"] / delta["time"],
            "Mbit/s out": 8e-6 * delta["sent_bytes"] / delta["time"],
            "GB in": delta["received_bytes"] / GB,
            "GB out": delta["sent_bytes"] / GB,
        }


def read_machines(directories: list[Path]) -> list[Machine]:
    """Returns the hosts below directories. A later directory replaces a host's earlier collection."""
    machines = {}
    for directory in directories:
        for path in directory.rglob("samples.csv.gz"):
            with gzip.open(path, "rt") as lines:
                name = path.parent.name.replace("-", " ")
                samples = [row for row in csv.DictReader(lines) if None not in row.values()]
                machines[name] = Machine(name, path.parent, samples)
    return sorted(machines.values(), key=lambda machine: (machine.name.split()[0], int(machine.name.split()[1])))


def print_table(headers: list[str], rows: Iterable[list[object]]) -> None:
    print()
    for row in [headers, ["---"] * len(headers), *rows]:
        print("| " + " | ".join(f"{cell:.1f}" if isinstance(cell, float) else str(cell) for cell in row) + " |")


def compute_quantiles(values: Iterable[float]) -> list[float]:
    ordered = sorted(values)
    return [ordered[math.ceil(fraction * len(ordered)) - 1] for fraction in (0.5, 0.9, 1)]


def print_phases(steps: list[Step], trustees: list[Machine], shuffle_count: int, close_time: float) -> None:
    """Prints when the trustees finished each kind of step for the last time, and who was last."""
    phases: dict[str, dict[str, float]] = {}
    for step in sorted(steps, key=lambda step: step.end):
        phases.setdefault(f"Last `{step.name}`", {})[step.trustee] = step.end
    for trustee in trustees:
        if time := trustee.find_first_time("verified_shuffle_count", [str(shuffle_count)]):
            phases.setdefault(f"All {shuffle_count} shuffles verified", {})[trustee.name] = time
    rows = [
        [name, len(times), *compute_quantiles(time - close_time for time in times.values())]
        + [", ".join(sorted(times, key=times.get)[-3:])]
        for name, times in phases.items()
    ]
    headers = ["Phase, in seconds from the close", "Trustees", *QUANTILE_HEADERS, "The last three"]
    print_table(headers, sorted(rows, key=lambda row: row[2]))


def print_durations(steps: list[Step], shuffles: list[Step]) -> None:
    rows = []
    if intervals := [later.start - earlier.start for earlier, later in zip(shuffles, shuffles[1:])]:
        holders = sorted(zip(intervals, [step.trustee for step in shuffles]))[-3:]
        longest = ", ".join(f"{holder}: {interval:.1f} s" for interval, holder in holders)
        rows.append(["From one `shuffle` to the next", len(intervals), *compute_quantiles(intervals), longest])
    for name in sorted({step.name for step in steps}):
        selected = select_steps(steps, name)
        phases = dict.fromkeys(phase for step in selected for phase in step.phases_ms)
        medians = (
            f"{phase} {statistics.median(step.phases_ms.get(phase, 0) for step in selected):.0f}" for phase in phases
        )
        durations = compute_quantiles(step.end - step.start for step in selected)
        rows.append([f"`{name}`", len(selected), *durations, ", ".join(medians)])
    print_table(["Duration in seconds", "Count", *QUANTILE_HEADERS, "Median phases in ms"], rows)


def print_forecasts(trustees: list[Machine], close_time: float, outcome_time: float) -> None:
    """Prints the replicas' forecasts after each of the first steps and every fifth one, beside the truth."""
    forecasts_by_step: dict[int, list[dict]] = {}
    for forecast in map(json.loads, read_events([trustee.directory for trustee in trustees], FORECAST_LINE)):
        if forecast.get("result_time_ms"):
            forecasts_by_step.setdefault(forecast["step_count"], []).append(forecast)
    rows = []
    for step_count, forecasts in sorted(forecasts_by_step.items()):
        if step_count < 10 or step_count % 5 == 0:
            time = statistics.median(forecast["time_ms"] / 1000 for forecast in forecasts)
            result_times = [forecast["result_time_ms"] / 1000 for forecast in forecasts]
            error = max((result_time - outcome_time for result_time in result_times), key=abs)
            rows.append(
                [step_count, len(forecasts), time - close_time, statistics.median(result_times) - close_time]
                + [100 * error / (outcome_time - close_time), 100 * error / (outcome_time - time)]
            )
    headers = ["Forecast after step", "Replicas", "Seconds from the close", "Median close-to-tally"]
    print_table([*headers, "Worst error, % of close-to-tally", "% of the remaining time"], rows)


def print_resources(machines: list[Machine], periods: dict[str, tuple[float, float]]) -> None:
    rows, headers = [], []
    for title, (start, end) in periods.items():
        for role in ("mixer", "replica", "driver"):
            members = [machine for machine in machines if machine.name.startswith(role)]
            if figures := list(filter(None, (machine.measure_resources(start, end) for machine in members))):
                headers = list(figures[0])
                medians = [statistics.median(figure[key] for figure in figures) for key in headers]
                rows.append([f"{title}, {end - start:.0f} s: {role}", *medians])
    print_table(["Median machine", *headers], rows)


def print_machines(machines: list[Machine], close_time: float, seal_time: float, outcome_time: float) -> None:
    rows = []
    for machine in machines:
        voting, count = machine.measure_resources(0, close_time), machine.measure_resources(close_time, outcome_time)
        counts = [sample["verified_shuffle_count"] for sample in machine.select_samples(0, seal_time)]
        rows.append(
            [machine.name, *map((machine.read_json("host.json") or {}).get, ("processor", "interface"))]
            + [max((int(sample["resident_bytes"]) for sample in machine.samples), default=0) / GIB]
            + [min((int(sample["disk_free_bytes"]) for sample in machine.samples), default=0) / GB]
            + [voting.get(key, "") for key in ("GB in", "GB out")]
            + [count.get(key, "") for key in ("GB in", "GB out", "CPU s", "Idle %", "Stolen %")]
            + [next(filter(None, reversed(counts)), "")]
        )
    headers = ["Host", "Processor", "Interface", "Peak resident GiB", "Least free disk GB"]
    headers += ["GB in before the close", "GB out"]
    headers += ["GB in during the count", "GB out", "CPU s", "Idle %", "Stolen %", "Shuffles verified at the seal"]
    print_table(headers, rows)


def print_limit(
    trustees: list[Machine], shuffle_count: int, ballot_count: int, start: float, end: float, link_mbit_s: float
) -> None:
    """Prints the lower bounds that the link and the cores put on the count."""
    list_seconds = 66 * ballot_count * shuffle_count * 8e-6 / link_mbit_s
    figures = [(trustee, trustee.measure_resources(start, end)) for trustee in trustees]
    figures = [(trustee, figure) for trustee, figure in figures if figure]
    received_seconds = statistics.median(figure["GB in"] for _, figure in figures) * 8000 / link_mbit_s
    core_seconds = statistics.median(
        figure["CPU s"] / trustee.read_json("host.json")["core_count"] for trustee, figure in figures
    )
    print(
        f"Limits: at {link_mbit_s:.0f} Mbit/s, receiving the lists alone takes {list_seconds:.0f} s, and all that the"
        f" median trustee received {received_seconds:.0f} s. Its CPU time takes {core_seconds:.0f} s on all its cores."
    )


def check_results(machines: list[Machine], driver: Machine, expected_tally: dict) -> bool:
    """Prints the driver's result and the audits, and returns whether there is one and all have expected_tally."""
    checks = []
    if result := driver.read_json("result.json"):
        checks.append(result.get("failed_checks") == [] and result.get("tally") == expected_tally)
        keys = ("error", "outcome", "audit_verified", "receipts", "cast_latency_ms", "failed_checks")
        print(f"Driver: {'exact' if checks[-1] else 'FAILED'};", {key: result[key] for key in keys if key in result})
    else:
        print("Driver: its receipt checks and its audit have not finished.")
    for machine in machines:
        if audit := machine.read_json("audit.json"):
            checks.append(audit["report"].get("verified") is True and audit["report"].get("tally") == expected_tally)
            print(
                f"Cold audit on {machine.name}: {'exact' if checks[-1] else 'FAILED'}; {audit['source']} of"
                f" {audit['source_bytes'] / GB:.2f} GB, {audit['seconds']} s, {audit['cpu_seconds']} CPU s,"
                f" {audit['resident_bytes'] / GIB:.1f} GiB resident."
            )
    return bool(checks) and all(checks)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+", type=Path, help="collected files, the newest collection last")
    parser.add_argument("--link-mbit-s", type=float, default=1000, help="each host's bandwidth (default: 1000)")
    arguments = parser.parse_args()
    machines = read_machines(arguments.directories)
    schedule = machines[0].read_json("schedule.json") if machines else None
    if not schedule:
        sys.exit("error: the driver's schedule.json is missing; collect its files after the outcome")
    driver, *trustees = machines
    close_time, outcome_time = schedule["close_time"], schedule["outcome_time"]
    steps = read_steps([trustee.directory for trustee in trustees])
    steps = [step for step in steps if step.end >= close_time]
    shuffles = sorted(select_steps(steps, "shuffle"), key=lambda step: step.start)
    shuffle_count = len({step.trustee for step in shuffles})
    seal_times = [trustee.find_first_time("phase", ("decryption", "finished")) for trustee in trustees]
    seal_time = min(filter(None, seal_times), default=outcome_time)
    (totals,) = schedule["tally"].values()
    ballot_count = sum(totals["choices"].values()) + totals["blank"]

    print(
        f"Close-to-tally: {outcome_time - close_time:.1f} s for {ballot_count} ballots and {shuffle_count} shuffles."
        f" The last cast was saved after {schedule['close_request_time'] - close_time:.1f} s,"
        f" and the seal came after {seal_time - close_time:.1f} s."
    )
    print_limit(trustees, shuffle_count, ballot_count, close_time, outcome_time, arguments.link_mbit_s)
    is_exact = check_results(machines, driver, schedule["tally"])
    print_phases(steps, trustees, shuffle_count, close_time)
    print_durations(steps, shuffles)
    print_forecasts(trustees, close_time, outcome_time)
    casting = (close_time - schedule["close_time_ms"] / 1000, close_time)
    periods = {"Casting": casting, "Cascade": (close_time, seal_time), "Decryption": (seal_time, outcome_time)}
    print_resources(machines, periods)
    print_machines(machines, close_time, seal_time, outcome_time)
    return 0 if is_exact else 1


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Runs one election with a driver, a replica and a mixer on this machine, and measures it for national_report.py.

The driver casts as fast as the replica answers. Near the end of a large election, each node is killed and restarted.
A separate process audits the replica's URL. A node that exits is started again, so a launcher that is a symbolic link
can be pointed at a repaired build. The work directory is kept. Needs Linux and openssl.
"""
import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from dataclasses import dataclass, field
from pathlib import Path

from full_size_host import Host, download_node_files, initialize_node, start_driver, start_node_process
from full_size_plan import Plan, write_json, write_plan, write_workload
from machine_sampler import fetch_document, measure_disk_bytes, read_process_usage

SAMPLE_INTERVAL_SECONDS = 0.25
DISK_INTERVAL_SECONDS = 2
RESTART_DELAY_SECONDS = 30
# The driver's log lines that end one phase and begin the named one.
PHASES_BY_MESSAGE = {
    "issuing credentials": "credentials",
    "start each node": "init",
    "key ceremony and precomputation": "key ceremony and precomputation",
    "encrypting": "encrypt ballots",
    "workload started": "cast",
    "close requested": "count",
    "outcome reached": "check receipts",
    "auditing the replicas": "driver's audit",
}
NODE_ROLES = ("mixer", "replica")
# Each node is killed when this many ballots remain to be cast.
REMAINING_COUNTS_AT_KILL = {"mixer": 1_000_000, "replica": 100_000}


@dataclass
class Run:
    """The processes of one election, and the records of record.jsonl."""

    hosts: dict[str, Host]
    directory: Path
    limits: argparse.Namespace
    processes: dict[str, subprocess.Popen] = field(default_factory=dict)
    phases: list[str] = field(default_factory=list)
    ballot_count: int = 0
    disk_time: float = 0
    kill_times: dict[str, float] = field(default_factory=dict)
    recovered_roles: set[str] = field(default_factory=set)
    exit_times: dict[str, float] = field(default_factory=dict)
    ready_ballot_count: int | None = None

    def write_record(self, kind: str, **values: object) -> None:
        line = json.dumps({"kind": kind, "time": round(time.time(), 2), **values})
        with (self.directory / "record.jsonl").open("a") as records:
            print(line, file=records)
        if kind not in ("sample", "disk"):
            print(line, flush=True)

    def begin_phase(self, name: str) -> None:
        self.phases.append(name)
        self.write_record("phase", name=name)

    def fetch_admin_document(self, role: str, path: str) -> dict | None:
        host = self.hosts[role]
        return fetch_document(host.plan.get_port(host.index), path)

    def take_sample(self) -> None:
        """Records the processes and the disk. Raises OSError beyond a limit."""
        usage = {name: read_process_usage(process.pid) for name, process in self.processes.items()}
        usage = {name: figures for name, figures in usage.items() if figures}
        if self.phases[-1] == "cast" and (status := self.fetch_admin_document("replica", "/v1/status")):
            self.ballot_count = status["turnout"]["ballot_count"]
        self.write_record("sample", ballot_count=self.ballot_count, processes=usage)
        anonymous_bytes = sum(figures["anonymous_bytes"] for figures in usage.values())
        if anonymous_bytes > self.limits.memory_limit_gib * 2**30:
            raise OSError(f"the processes use {anonymous_bytes} bytes, above --memory-limit-gib")
        if time.time() - self.disk_time > DISK_INTERVAL_SECONDS:
            self.sample_disk()
        time.sleep(SAMPLE_INTERVAL_SECONDS)

    def sample_disk(self) -> None:
        self.disk_time = time.time()
        byte_counts = {
            role: measure_disk_bytes(host.directory, self.processes[role].pid if role in self.processes else None)
            for role, host in self.hosts.items()
        }
        self.write_record("disk", byte_counts=byte_counts)
        if sum(byte_counts.values()) > self.limits.disk_limit_gb * 1e9:
            raise OSError(f"the files use {sum(byte_counts.values())} bytes, above --disk-limit-gb")
        if (free_bytes := shutil.disk_usage(self.directory).free) < 1e9:
            raise OSError(f"{self.directory} has only {free_bytes} bytes free")

    def follow_driver(self) -> None:
        log = (self.hosts["driver"].directory / "node.log").read_text()
        for message, phase in PHASES_BY_MESSAGE.items():
            if phase not in self.phases and f"] {message}" in log:
                self.begin_phase(phase)

    def start_node(self, role: str) -> None:
        java_options = f"-Xmx{self.limits.node_heap_gib}g -Xlog:gc:file=gc-%p.txt"
        self.processes[role] = start_node_process(self.hosts[role], java_options)

    def start_nodes(self) -> None:
        for role in NODE_ROLES:
            host = self.hosts[role]
            download_node_files(host)
            self.processes[role] = initialize_node(host)
            if exit_status := self.wait_for_exit(role):
                raise OSError(f"'{role} init' exited with status {exit_status}")
            self.start_node(role)
        driver_directory = self.hosts["driver"].directory
        for path in (self.hosts["replica"].directory / "roll.bin", driver_directory / "workload/votes.csv"):
            path.unlink()
        (driver_directory / "data/roll.bin").unlink()

    def wait_for_exit(self, name: str) -> int:
        while self.processes[name].poll() is None:
            self.take_sample()
        return self.processes[name].returncode

    def is_working(self, role: str) -> bool:
        """A mixer works once it follows the log and has precomputed; a replica, once it logs another ballot."""
        if self.fetch_admin_document(role, "/readyz") is None:
            return False
        if role == "mixer":
            return (self.fetch_admin_document(role, "/v1/trustee") or {}).get("precomputation_finished", False)
        if not (status := self.fetch_admin_document(role, "/v1/status")):
            return False
        ballot_count = status["turnout"]["ballot_count"]
        self.ready_ballot_count = self.ready_ballot_count or ballot_count
        return ballot_count > self.ready_ballot_count or status["phase"] != "voting"

    def supervise_node(self, role: str) -> None:
        process, host = self.processes[role], self.hosts[role]
        if process.poll() is not None:
            if role not in self.exit_times:
                self.exit_times[role] = time.time()
                self.write_record("exit", role=role, status=process.returncode)
            elif time.time() - self.exit_times[role] > RESTART_DELAY_SECONDS:
                del self.exit_times[role]
                self.start_node(role)
        elif role not in self.kill_times:
            if 0 < host.plan.voter_count - REMAINING_COUNTS_AT_KILL[role] <= self.ballot_count:
                process.kill()
                process.wait()
                self.kill_times[role] = time.time()
                self.start_node(role)
        elif role not in self.recovered_roles and self.is_working(role):
            self.recovered_roles.add(role)
            self.write_record("restart", role=role, start_time=self.kill_times[role])

    def run_election(self) -> None:
        driver = self.hosts["driver"]
        self.begin_phase("write the workload")
        schedule = write_workload(driver.plan, driver.directory / "workload")
        write_json(self.directory / "expected.json", schedule)
        self.begin_phase("read the workload")
        self.processes["driver"], follower = start_driver(driver, schedule)
        while self.processes["driver"].poll() is None:
            self.follow_driver()
            if "check receipts" in self.phases:
                # Its memory is needed for the audits.
                self.processes["mixer"].terminate()
                self.supervise_node("replica")
            elif "replica" in self.processes:
                for role in NODE_ROLES:
                    self.supervise_node(role)
            elif "init" in self.phases:
                self.start_nodes()
            self.take_sample()
        follower.join()
        self.write_record("driver", status=self.processes["driver"].returncode)
        if "check receipts" not in self.phases:
            raise OSError(f"the driver exited before the outcome; see {driver.directory / 'node.log'}")

    def audit_by_url(self) -> None:
        host = self.hosts["mixer"]
        self.begin_phase("audit by URL")
        with (self.directory / "audit.json").open("w") as report, (self.directory / "audit.txt").open("w") as log:
            command = f"audit --addresses addresses.json --election-id {host.compute_election_id()} --json"
            self.processes["audit"] = host.start_command(command, stdout=report, stderr=log)
        self.write_record("audit", status=self.wait_for_exit("audit"))

    def stop_processes(self) -> None:
        self.begin_phase("stop")
        for process in self.processes.values():
            process.terminate()
        for process in self.processes.values():
            process.wait()


def create_run(arguments: argparse.Namespace) -> Run:
    plan = Plan(
        hosts=["127.0.0.1"] * 3,
        replica_count=1,
        voter_count=arguments.ballot_count,
        roll_size=arguments.roll_size,
        revote_percent=arguments.revote_percent,
        fill_rate=arguments.rate,
        peak_rate=arguments.rate,
        peak_seconds=0,
        first_port=arguments.first_port,
        bind_host=None,
        rehearse_options="",
    )
    directory = arguments.work_directory.resolve()
    write_plan(plan, directory)
    hosts = {}
    for index, role in enumerate(("driver", "replica", "mixer")):
        hosts[role] = Host(plan, directory, index, directory / f"{role}-0", arguments.launcher.absolute())
        hosts[role].create_directory()
    return Run(hosts, directory, arguments)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("work_directory", type=Path, help="a new directory")
    parser.add_argument("--launcher", type=Path, default=Path("mixvote"), help="the mixvote command")
    parser.add_argument("--ballot-count", type=int, default=40_000_000, help="the number of voters who cast")
    parser.add_argument("--roll-size", type=int, default=50_000_000, help="the number of credentials")
    parser.add_argument("--revote-percent", type=int, default=1, help="additional casts")
    parser.add_argument("--rate", type=int, default=200_000, help="casts offered a second")
    parser.add_argument("--first-port", type=int, default=7000, help="the first of 12 ports")
    parser.add_argument("--node-heap-gib", type=int, default=40, help="the heap limit of each node")
    parser.add_argument("--memory-limit-gib", type=float, default=95, help="stop above this anonymous memory")
    parser.add_argument("--disk-limit-gb", type=float, default=58, help="stop above this disk usage")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    os.umask(0o077)
    try:
        run = create_run(parser.parse_args())
        try:
            run.run_election()
            run.audit_by_url()
        finally:
            run.stop_processes()
    except (OSError, ValueError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()

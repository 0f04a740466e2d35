#!/usr/bin/env python3
"""Runs one host's part of the election that full_size_plan.py planned.

run      Runs the driver, a replica or a mixer, and samples the machine, until it exits or gets SIGTERM.
wait     Waits until the log contains --text or the process has exited, and prints the log's end.
stop     Stops the process of run.
audit    Times a cold audit with the heap of an 8 GiB machine: of a replica's own directory, or else of a new archive.
collect  Copies the logs, samples and results to --output-directory, for full_size_report.py.

The driver serves the rehearsal's keys to the hosts over plain HTTP until the polls open, so use a private network.
"""
import argparse
import csv
import functools
import gzip
import hashlib
import http.server
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from dataclasses import dataclass
from pathlib import Path

from full_size_faults import FAULT_ROLES, Fault
from full_size_plan import Plan, read_plan, write_json, write_workload
from machine_sampler import DIRECT_OPENER, SAMPLE_FIELDS, fetch_progress, find_interface, read_counters

SAMPLE_INTERVAL_SECONDS = 0.5
DOWNLOAD_TIMEOUT_SECONDS = 1800
# The driver also audits. Its heap grows only with its live data, so that nodes can share its machine.
DRIVER_JAVA_OPTIONS = (
    "-Xmn1g -XX:+UnlockExperimentalVMOptions -XX:G1ExpandByPercentOfAvailable=0"
    " -XX:MinHeapFreeRatio=10 -XX:MaxHeapFreeRatio=25"
)
DRIVER_BASE_HEAP_BYTES = 8 * 2**30
DRIVER_HEAP_BYTES_PER_VOTER = 400
RESULT_FILE_NAMES = ("host.json", "schedule.json", "result.json", "audit.json")


@dataclass(frozen=True)
class Host:
    """One host of a plan. Its files are in directory, which is also the working directory of its commands."""

    plan: Plan
    plan_directory: Path
    index: int
    directory: Path
    launcher: Path

    def get_role(self) -> str:
        return self.plan.get_node(self.index)[0]

    def get_name(self) -> str:
        return "%s-%d" % self.plan.get_node(self.index)

    def create_directory(self) -> None:
        self.directory.mkdir(parents=True)
        for name in ("addresses.json", "chain.pem", "key.pem"):
            shutil.copyfile(self.plan_directory / name, self.directory / name)
        (self.directory / "node.log").touch()

    def compute_election_id(self) -> str:
        return hashlib.sha256((self.directory / "manifest.json").read_bytes()).hexdigest()

    def start_command(self, command: str, java_options: str = "", **streams: object) -> subprocess.Popen:
        environment = os.environ | {
            "SSL_CERT_FILE": str(self.directory / "chain.pem"),
            "MIXVOTE_JAVA_OPTIONS": f"{java_options} {os.environ.get('MIXVOTE_JAVA_OPTIONS', '')}",
        }
        arguments = [self.launcher, *command.split()]
        return subprocess.Popen(arguments, cwd=self.directory, env=environment, stdin=subprocess.DEVNULL, **streams)

    def run_command(self, command: str, **streams: object) -> None:
        if exit_status := self.start_command(command, **streams).wait():
            raise OSError(f"'mixvote {command}' exited with status {exit_status}")


class QuietFileHandler(http.server.SimpleHTTPRequestHandler):
    def log_message(self, *_: object) -> None:
        """Omits the access log."""


class FileServer(http.server.ThreadingHTTPServer):
    request_queue_size = 512


def start_driver(host: Host, schedule: dict[str, object]) -> tuple[subprocess.Popen, threading.Thread]:
    command = (
        f"rehearse --workload workload --replicas {host.plan.replica_count} --mixers {host.plan.get_mixer_count()}"
        " --addresses addresses.json --data-directory data --no-archive --no-history --stall-timeout 3600 --json "
        + host.plan.rehearse_options
    )
    heap_bytes = DRIVER_BASE_HEAP_BYTES + DRIVER_HEAP_BYTES_PER_VOTER * host.plan.get_roll_size()
    java_options = f"{DRIVER_JAVA_OPTIONS} -Xmx{heap_bytes}"
    with (host.directory / "result.json").open("w") as result:
        process = host.start_command(command, java_options, stdout=result, stderr=subprocess.PIPE, text=True)
    follower = threading.Thread(target=follow_driver, args=(host, process, schedule))
    follower.start()
    return process, follower


def follow_driver(host: Host, process: subprocess.Popen, schedule: dict[str, object]) -> None:
    """Logs the driver's progress, serves the nodes' files while they need them, and records the milestones."""
    handler = functools.partial(QuietFileHandler, directory=host.directory / "data")
    address = (host.plan.get_bind_host(0), host.plan.get_port(0))
    with (host.directory / "node.log").open("a", buffering=1) as log:
        for line in process.stderr:
            message = line.partition("] ")[2].strip()
            if message.startswith("start each node"):
                server = FileServer(address, handler)
                threading.Thread(target=server.serve_forever, daemon=True).start()
            elif message == "workload started":
                schedule["close_time"] = time.time() + schedule["close_time_ms"] / 1000
            elif message == "close requested":
                schedule["close_request_time"] = time.time()
            elif message == "outcome reached":
                schedule["outcome_time"] = time.time()
                write_json(host.directory / "schedule.json", schedule)
            elif message.startswith("encrypting"):
                server.shutdown()
                server.server_close()
            log.write(line)


def download_file(host: Host, path: str) -> None:
    """Downloads path from the driver, which may not have started yet."""
    url = f"http://{host.plan.hosts[0]}:{host.plan.get_port(0)}/{path}"
    deadline = time.monotonic() + DOWNLOAD_TIMEOUT_SECONDS
    while True:
        try:
            with DIRECT_OPENER.open(url, timeout=30) as response:
                with (host.directory / Path(path).name).open("wb") as file:
                    shutil.copyfileobj(response, file)
                if response.length:
                    raise OSError(f"the last {response.length} bytes are missing")
            return
        except OSError as error:
            if time.monotonic() > deadline:
                raise OSError(f"cannot download {url} within {DOWNLOAD_TIMEOUT_SECONDS} s: {error}") from error
            time.sleep(1)


def download_node_files(host: Host) -> None:
    download_file(host, "manifest.json")
    download_file(host, f"{host.get_name()}/key.json")
    if host.get_role() == "replica":
        download_file(host, "roll.bin")


def initialize_node(host: Host) -> subprocess.Popen:
    role = host.get_role()
    options = "--manifest manifest.json --key key.json --addresses addresses.json --data-directory data"
    if role == "replica":
        options += " --roll roll.bin --certificate chain.pem --certificate-key key.pem"
    with (host.directory / "node.log").open("a") as log:
        command = f"{role} init {options} --election-id {host.compute_election_id()}"
        return host.start_command(command, stdout=log, stderr=log)


def start_node_process(host: Host, java_options: str = "") -> subprocess.Popen:
    with (host.directory / "node.log").open("a") as log:
        return host.start_command(f"{host.get_role()} run --data-directory data", java_options, stdout=log, stderr=log)


def initialize_and_run(host: Host) -> subprocess.Popen:
    if exit_status := initialize_node(host).wait():
        raise OSError(f"'mixvote {host.get_role()} init' exited with status {exit_status}")
    return start_node_process(host)


def inject_fault(host: Host, process: subprocess.Popen, fault: Fault) -> subprocess.Popen:
    """Kills process, and returns the node's current process."""
    process.kill()
    process.wait()
    with (host.directory / "node.log").open("a") as log:
        log.write(f"\nfault {fault.name} injected at {time.time():.1f}\n")
    if fault.name != "restart-empty":
        return process
    shutil.rmtree(host.directory / "data")
    return initialize_and_run(host)


def sample_process(host: Host, process: subprocess.Popen, fault: Fault | None) -> None:
    """Samples until process exits, or fault is due."""
    interface = find_interface(host.plan.hosts[1 if host.index == 0 else 0])
    cpu_lines = Path("/proc/cpuinfo").read_text().splitlines()
    processor = next((line.partition(": ")[2] for line in cpu_lines if line.startswith("model name")), "unknown")
    write_json(
        host.directory / "host.json", {"interface": interface, "processor": processor, "core_count": os.cpu_count()}
    )
    with (host.directory / "samples.csv").open("a", buffering=1) as samples:
        writer = csv.DictWriter(samples, SAMPLE_FIELDS)
        if samples.tell() == 0:
            writer.writeheader()
        while process.poll() is None:
            progress = fetch_progress(host.plan.get_port(host.index)) if host.index else {}
            writer.writerow(read_counters(interface, host.directory, process.pid) | progress)
            if fault and fault.poll_due(progress.get("phase")):
                return
            time.sleep(SAMPLE_INTERVAL_SECONDS - time.time() % SAMPLE_INTERVAL_SECONDS)


def run_host(host: Host, fault_name: str | None, fault_delay_seconds: float) -> int:
    role, node_index = host.plan.get_node(host.index)
    if fault_name and role not in FAULT_ROLES[fault_name]:
        raise ValueError(f"the fault {fault_name} needs a {' or '.join(FAULT_ROLES[fault_name])}, not a {role}")
    fault = Fault(fault_name, fault_delay_seconds, node_index, host.plan.get_port(host.index)) if fault_name else None
    os.umask(0o077)
    host.create_directory()
    pid_file = host.directory / "pid"
    pid_file.write_text(str(os.getpid()))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    try:
        if host.index == 0:
            process, follower = start_driver(host, write_workload(host.plan, host.directory / "workload"))
        else:
            download_node_files(host)
            process, follower = initialize_and_run(host), None
        try:
            sample_process(host, process, fault)
            if fault and process.poll() is None:
                process = inject_fault(host, process, fault)
                sample_process(host, process, None)
        finally:
            process.terminate()
            process.wait()
            if follower:
                follower.join()
        return process.returncode
    finally:
        pid_file.unlink()


def wait_for_text(host: Host, text: str | None, timeout_seconds: float) -> int:
    """Returns 0 once the log contains text or, without a text, once the process has exited."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        is_running = (host.directory / "pid").exists()
        log = (host.directory / "node.log").read_text(errors="replace")
        is_reached = text in log if text else not is_running
        if is_reached or not is_running or time.monotonic() > deadline:
            print(*log.splitlines()[-12:], f"{host.get_name()} {'runs' if is_running else 'has exited'}", sep="\n")
            return 0 if is_reached else 1
        time.sleep(1)


def stop_host(host: Host) -> int:
    pid_file = host.directory / "pid"
    if pid_file.exists():
        os.kill(int(pid_file.read_text()), signal.SIGTERM)
    while pid_file.exists():
        time.sleep(0.2)
    return 0


def list_files(directory: Path) -> list[Path]:
    return [path for path in directory.rglob("*") if path.is_file()]


def evict_from_page_cache(paths: list[Path]) -> None:
    os.sync()
    for path in paths:
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def audit_board(host: Host) -> int:
    """Writes audit.json. A mixer is stopped and its data directory is deleted, so that the archive fits its disk."""
    if host.index == 0:
        raise ValueError("the host index is 0, expected a replica or a mixer; the driver audits by itself")
    id_option = f"--election-id {host.compute_election_id()}"
    source = "data" if host.get_role() == "replica" else "archive"
    if source == "archive":
        stop_host(host)
        shutil.rmtree(host.directory / "data", ignore_errors=True)
        host.run_command(f"archive --addresses addresses.json {id_option} --output-directory archive")
    files = list_files(host.directory / source)
    byte_count = sum(path.stat().st_size for path in files)
    evict_from_page_cache(files)
    start_time = time.monotonic()
    process = host.start_command(f"audit {source} {id_option} --json", "-XX:MaxRAM=8g", stdout=subprocess.PIPE)
    report = json.load(process.stdout)
    _, wait_status, usage = os.wait4(process.pid, 0)
    summary = {
        "source": source,
        "source_bytes": byte_count,
        "seconds": round(time.monotonic() - start_time, 1),
        "cpu_seconds": round(usage.ru_utime + usage.ru_stime, 1),
        "resident_bytes": usage.ru_maxrss * 1024,
    }
    write_json(host.directory / "audit.json", summary | {"report": report})
    print(json.dumps(summary | {key: report.get(key) for key in ("verified", "tally")}))
    return os.waitstatus_to_exitcode(wait_status)


def collect_files(host: Host, output_directory: Path) -> int:
    target = output_directory / host.get_name()
    target.mkdir(parents=True, exist_ok=True)
    for name in ("node.log", "samples.csv"):
        (target / f"{name}.gz").write_bytes(gzip.compress((host.directory / name).read_bytes()))
    for name in RESULT_FILE_NAMES:
        if (host.directory / name).exists():
            shutil.copyfile(host.directory / name, target / name)
    return 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("action", choices=("run", "wait", "stop", "audit", "collect"))
    parser.add_argument("plan_directory", type=Path)
    parser.add_argument("host_index", type=int, help="this host's index in the plan; 0 is the driver")
    parser.add_argument("work_directory", type=Path, help="receives a subdirectory for this host")
    parser.add_argument("--launcher", type=Path, default=Path("mixvote"), help="the mixvote command")
    parser.add_argument("--output-directory", type=Path, default=Path("results"), help="for collect")
    parser.add_argument("--fault", choices=FAULT_ROLES, help="for run; give kill-leader to every replica")
    parser.add_argument("--fault-delay", type=float, default=12, help="for run, in seconds from the close")
    parser.add_argument("--text", help="for wait, such as 'outcome reached' on the driver")
    parser.add_argument("--timeout", type=float, default=float("inf"), help="for wait, in seconds")
    arguments = parser.parse_args()
    try:
        plan = read_plan(arguments.plan_directory)
        directory = arguments.work_directory.resolve() / ("%s-%d" % plan.get_node(arguments.host_index))
        host = Host(plan, arguments.plan_directory, arguments.host_index, directory, arguments.launcher.resolve())
        actions = {
            "run": lambda: run_host(host, arguments.fault, arguments.fault_delay),
            "wait": lambda: wait_for_text(host, arguments.text, arguments.timeout),
            "stop": lambda: stop_host(host),
            "audit": lambda: audit_board(host),
            "collect": lambda: collect_files(host, arguments.output_directory),
        }
        return actions[arguments.action]()
    except (OSError, ValueError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    sys.exit(main())

"""Builds the project, and runs its tests and checks in parallel. Started by ./test; see docs/testing.md."""

import argparse
import fcntl
import os
import shutil
import signal
import sys
import time

import machine
import maven
import web
from durations import DURATIONS_FILE, estimate_seconds, write_durations
from jobs import OUTPUT_DIRECTORY, PROJECT_ROOT, Job
from results import Results
from scheduler import run_jobs
from selection import CHECK_COMMANDS, Selection, UnknownNameError, select_tests

# More batches balance the slots better, and start more JVMs.
BATCHES_PER_SLOT = 4
MINIMUM_BATCH_SECONDS = 8
LAUNCHER_MODULES = ["cli", "testkit"]


def build_selection(selection: Selection, is_whole_run: bool, results: Results) -> None:
    """Builds what the selected tests need. Builds have no deadlines, so they share all cores."""
    modules = sorted({entry.module for entry in selection.classes})
    # The tests of testkit read every module's classes.
    if "testkit" in modules:
        modules = maven.list_modules()
    jobs = [web.create_build_job()] if selection.web_files else []
    if modules:
        jobs.append(maven.create_build_job(modules))
    # Web tests run ./mixvote, which deletes every module's classes unless its build stamp is current.
    if is_whole_run:
        for module in modules:
            shutil.rmtree(PROJECT_ROOT / module / "target", ignore_errors=True)
    elif modules and selection.web_files:
        launcher_job = Job("build-launcher", ["./mixvote", "--version"])
        jobs[-1].dependencies.append(launcher_job)
        jobs.append(launcher_job)
    start_time = time.time()
    run_jobs(jobs, [machine.list_cores()] * len(jobs), results.add_completion)
    if is_whole_run and not results.failures:
        for module in LAUNCHER_MODULES:
            stamp_file = PROJECT_ROOT / module / "target/build-stamp"
            stamp_file.touch()
            os.utime(stamp_file, (start_time, start_time))


def create_jobs(selection: Selection, slot_count: int) -> list[Job]:
    batch_seconds = max(MINIMUM_BATCH_SECONDS, maven.sum_estimates(selection.classes) / slot_count / BATCHES_PER_SLOT)
    java_jobs = []
    for module in maven.list_modules():
        classes = [test_class for test_class in selection.classes if test_class.module == module]
        java_jobs += maven.create_test_jobs(module, classes, batch_seconds)
    web_jobs = [web.create_test_job(file, java_jobs) for file in selection.web_files]
    checks = [Job(name, CHECK_COMMANDS[name], estimated_seconds=estimate_seconds(name)) for name in selection.checks]
    return java_jobs + web_jobs + checks


def run_selection(selection: Selection, results: Results) -> None:
    cores = machine.list_cores()
    slot_count = machine.count_slots(machine.read_core_count(), machine.read_memory_byte_count())
    jobs = create_jobs(selection, slot_count)
    slots = machine.partition_cores(cores, min(slot_count, len(jobs)))
    print(f"Running {len(jobs)} jobs, {len(slots)} at a time, on {len(cores)} cores", flush=True)
    run_jobs(jobs, slots, results.add_completion)


def main() -> int:
    parser = argparse.ArgumentParser(prog="./test", description="Runs the tests, the formatters and the linters.")
    parser.add_argument(
        "names",
        nargs="*",
        metavar="NAME",
        help=f"a module, CLASS, CLASS#METHOD, web, web/FILE, lint, {', '.join(CHECK_COMMANDS)} or a glob; default: all",
    )
    names = parser.parse_args().names
    try:
        selection = select_tests(names)
    except UnknownNameError as error:
        parser.error(str(error))
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, signal.default_int_handler)
    OUTPUT_DIRECTORY.parent.mkdir(exist_ok=True)
    with OUTPUT_DIRECTORY.with_name("test.lock").open("w") as lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            parser.error(f"another ./test is running in {PROJECT_ROOT}")
        shutil.rmtree(OUTPUT_DIRECTORY, ignore_errors=True)
        OUTPUT_DIRECTORY.mkdir()
        results = Results()
        start_time = time.monotonic()
        try:
            build_selection(selection, not names, results)
            if not results.failures:
                run_selection(selection, results)
        except KeyboardInterrupt:
            results.add_interruption()
        write_durations(results.seconds_by_name, OUTPUT_DIRECTORY / DURATIONS_FILE.name)
        print(f"Finished in {time.monotonic() - start_time:.0f} s. Logs: {OUTPUT_DIRECTORY}")
        results.print_summary()
    return 1 if results.failures else 0


if __name__ == "__main__":
    sys.exit(main())

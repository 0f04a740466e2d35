"""Runs jobs as processes, one in each slot, with the longest chain of jobs first."""

import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass

from jobs import Job

POLL_INTERVAL_SECONDS = 0.05


@dataclass(frozen=True)
class Completion:
    job: Job
    exit_status: int
    seconds: float


class RunningJob:
    def __init__(self, job: Job, cores: list[int]) -> None:
        self.job = job
        self.cores = cores
        self.start_time = time.monotonic()
        job.log_file.parent.mkdir(parents=True)
        with job.log_file.open("wb") as log:
            self.process = subprocess.Popen(
                job.command,
                cwd=job.working_directory,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=subprocess.STDOUT,
                start_new_session=True,
                preexec_fn=(lambda: os.sched_setaffinity(0, cores)) if hasattr(os, "sched_setaffinity") else None,
            )

    def kill_process_group(self) -> Completion:
        """Also ends the servers that the job left behind, which would load the slot's next job."""
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.killpg(self.process.pid, signal.SIGKILL)
        return Completion(self.job, self.process.wait(), time.monotonic() - self.start_time)


def compute_chain_seconds(job: Job, jobs: list[Job]) -> float:
    dependents = [other for other in jobs if job in other.dependencies]
    return job.estimated_seconds + max((compute_chain_seconds(other, jobs) for other in dependents), default=0)


def run_jobs(jobs: list[Job], slots: list[list[int]], on_completion: Callable[[Completion], None]) -> None:
    """Runs each job once its dependencies have ended. An exception ends the running jobs, and reports them."""
    pending_jobs = sorted(jobs, key=lambda job: -compute_chain_seconds(job, jobs))
    free_slots = list(slots)
    running_jobs: list[RunningJob] = []
    completed_jobs: set[Job] = set()
    try:
        while pending_jobs or running_jobs:
            ready_jobs = [job for job in pending_jobs if completed_jobs.issuperset(job.dependencies)]
            for job in ready_jobs[: len(free_slots)]:
                pending_jobs.remove(job)
                running_jobs.append(RunningJob(job, free_slots.pop()))
            time.sleep(POLL_INTERVAL_SECONDS)
            for running_job in [entry for entry in running_jobs if entry.process.poll() is not None]:
                running_jobs.remove(running_job)
                free_slots.append(running_job.cores)
                completed_jobs.add(running_job.job)
                on_completion(running_job.kill_process_group())
    finally:
        for completion in [running_job.kill_process_group() for running_job in running_jobs]:
            on_completion(completion)

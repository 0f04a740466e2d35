"""Decides when a host of full_size_host.py kills its node during the count."""
import http.client
import time
from dataclasses import dataclass

from machine_sampler import DIRECT_OPENER

FAULT_ROLES = {"kill": ("mixer", "replica"), "kill-leader": ("replica",), "restart-empty": ("mixer",)}
LEADER_METRIC = "mixvote_consensus_leader "

# Every replica asks for the leader before the kill, so that the next leader does not follow it.
LEADER_SAMPLE_LEAD_SECONDS = 3


@dataclass
class Fault:
    """A fault that is due once, delay_seconds after the node's first sample in the phase mixing."""

    name: str
    delay_seconds: float
    node_index: int
    admin_port: int
    due_time: float | None = None
    is_target: bool | None = None

    def poll_due(self, phase: object) -> bool:
        if self.due_time is None and phase == "mixing":
            self.due_time = time.monotonic() + self.delay_seconds
        if self.due_time is None:
            return False
        remaining_seconds = self.due_time - time.monotonic()
        if self.is_target is None and remaining_seconds <= LEADER_SAMPLE_LEAD_SECONDS:
            self.is_target = self.name != "kill-leader" or fetch_leader_index(self.admin_port) == self.node_index
        if self.is_target and remaining_seconds <= 0:
            self.is_target = False
            return True
        return False


def fetch_leader_index(admin_port: int) -> int | None:
    """Returns the leader that a replica reports, or None if it does not answer in time."""
    try:
        with DIRECT_OPENER.open(f"http://127.0.0.1:{admin_port}/metrics", timeout=2) as response:
            lines = response.read().decode().splitlines()
    except (OSError, http.client.HTTPException):
        return None
    return next((int(float(line.split()[1])) for line in lines if line.startswith(LEADER_METRIC)), None)

"""Reads the cumulative counters of a Linux machine and of one of its processes."""
import http.client
import json
import os
import shutil
import socket
import sys
import time
import urllib.request
from pathlib import Path

CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
SAMPLE_FIELDS = (
    "time",
    *CPU_FIELDS,
    "received_bytes",
    "sent_bytes",
    "disk_free_bytes",
    "process_user",
    "process_system",
    "resident_bytes",
    "phase",
    "verified_shuffle_count",
)
DIRECT_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def find_interface(peer_host: str) -> str:
    """Returns the network interface of the most specific IPv4 route to peer_host, or loopback without one."""
    peer_address = socket.gethostbyname(peer_host)
    if peer_address.startswith("127."):
        return "lo"
    address = int.from_bytes(socket.inet_aton(peer_address), sys.byteorder)
    rows = [line.split() for line in Path("/proc/net/route").read_text().splitlines()[1:]]
    routes = [(int(row[7], 16).bit_count(), row[0]) for row in rows if address & int(row[7], 16) == int(row[1], 16)]
    return max(routes, default=(0, "lo"))[1]


def read_counters(interface: str, directory: Path, process_id: int) -> dict[str, object]:
    """Returns one sample. CPU times are in clock ticks."""
    cpu_ticks = Path("/proc/stat").read_text().split()[1:]
    network = dict(line.strip().split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    traffic = network[interface].split()
    process = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return {
        "time": f"{time.time():.2f}",
        **dict(zip(CPU_FIELDS, cpu_ticks)),
        "received_bytes": traffic[0],
        "sent_bytes": traffic[8],
        "disk_free_bytes": shutil.disk_usage(directory).free,
        "process_user": process[11],
        "process_system": process[12],
        "resident_bytes": int(process[21]) * os.sysconf("SC_PAGE_SIZE"),
    }


def fetch_progress(admin_port: int) -> dict[str, object]:
    """Returns a trustee's phase and verified shuffle count, or nothing if it does not answer in time."""
    try:
        with DIRECT_OPENER.open(f"http://127.0.0.1:{admin_port}/v1/trustee", timeout=1) as response:
            progress = json.load(response)
    except (OSError, http.client.HTTPException):
        return {}
    return {key: progress.get(key) for key in ("phase", "verified_shuffle_count")}

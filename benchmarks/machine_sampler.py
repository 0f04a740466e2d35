"""Reads the cumulative counters of a Linux machine and of one of its processes."""
import contextlib
import http.client
import json
import os
import shutil
import socket
import subprocess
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


def read_process_usage(process_id: int) -> dict[str, float] | None:
    """Returns a process's memory and CPU time, or None once it has exited."""
    try:
        status = dict(line.split(":", 1) for line in Path(f"/proc/{process_id}/status").read_text().splitlines())
        ticks = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[11:13]
        return {
            "resident_bytes": int(status["VmRSS"].split()[0]) * 1024,
            "anonymous_bytes": int(status["RssAnon"].split()[0]) * 1024,
            "cpu_seconds": sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK"),
        }
    except (OSError, KeyError):
        return None


def measure_disk_bytes(directory: Path, process_id: int | None) -> int:
    """Returns the size of directory, with the deleted files there that the process maps or has open."""
    usage = subprocess.run(["du", "-sB1", directory], capture_output=True, text=True, check=False).stdout
    byte_counts_by_inode: dict[int, int] = {}
    with contextlib.suppress(OSError):
        for line in Path(f"/proc/{process_id}/maps").read_text().splitlines():
            if f"{directory}/" in line and line.endswith("(deleted)"):
                addresses, _, offset, _, inode = line.split()[:5]
                start, end = (int(address, 16) for address in addresses.split("-"))
                byte_count = int(offset, 16) + end - start
                byte_counts_by_inode[int(inode)] = max(byte_count, byte_counts_by_inode.get(int(inode), 0))
        for descriptor in Path(f"/proc/{process_id}/fd").iterdir():
            with contextlib.suppress(OSError):
                if descriptor.readlink().is_relative_to(directory) and (status := descriptor.stat()).st_nlink == 0:
                    byte_counts_by_inode[status.st_ino] = status.st_blocks * 512
    return int(usage.split()[0]) + sum(byte_counts_by_inode.values())


def fetch_document(admin_port: int, path: str) -> dict | None:
    """Returns a node's JSON document, an empty one for other content, or None without a timely success."""
    try:
        with DIRECT_OPENER.open(f"http://127.0.0.1:{admin_port}{path}", timeout=1) as response:
            body = response.read()
    except (OSError, http.client.HTTPException):
        return None
    return json.loads(body) if body.startswith(b"{") else {}


def fetch_progress(admin_port: int) -> dict[str, object]:
    """Returns a trustee's phase and verified shuffle count, or nothing if it does not answer in time."""
    progress = fetch_document(admin_port, "/v1/trustee")
    return {key: progress.get(key) for key in ("phase", "verified_shuffle_count")} if progress else {}

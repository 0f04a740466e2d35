"""Divides the cores and memory of this process into slots, each of which runs one job at a time."""

import os
import re
from pathlib import Path

MINIMUM_SLOT_CORE_COUNT = 2
SLOT_MEMORY_BYTE_COUNT = 3 << 30


def list_cores() -> list[int]:
    return sorted(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else list(range(os.cpu_count() or 1))


def read_optional_file(path: Path) -> str:
    return path.read_text() if path.is_file() else ""


def read_memory_byte_count() -> int:
    """Returns the least of the physical memory, the available memory and the limits of the cgroup."""
    limits = [os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")]
    memory_info = read_optional_file(Path("/proc/meminfo"))
    limits += [int(kibibytes) << 10 for kibibytes in re.findall(r"MemAvailable:\s*(\d+)", memory_info)]
    for group in re.findall(r"^0::/(.*)", read_optional_file(Path("/proc/self/cgroup")), re.MULTILINE):
        for ancestor in [Path(group), *Path(group).parents]:
            limits += map(int, re.findall(r"\d+", read_optional_file("/sys/fs/cgroup" / ancestor / "memory.max")))
    return min(limits)


def count_slots(core_count: int, memory_byte_count: int) -> int:
    return max(1, min(core_count // MINIMUM_SLOT_CORE_COUNT, memory_byte_count // SLOT_MEMORY_BYTE_COUNT))


def partition_cores(cores: list[int], slot_count: int) -> list[list[int]]:
    boundaries = [index * len(cores) // slot_count for index in range(slot_count + 1)]
    return [cores[start:end] for start, end in zip(boundaries, boundaries[1:])]

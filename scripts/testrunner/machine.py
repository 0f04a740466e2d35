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


def read_cgroup_files(file_name: str) -> list[str]:
    """Returns the content of `file_name` in this process's cgroup (version 2) and in each ancestor."""
    groups = re.findall(r"^0::/(.*)", read_optional_file(Path("/proc/self/cgroup")), re.MULTILINE)
    directories = [directory for group in map(Path, groups) for directory in (group, *group.parents)]
    return [read_optional_file("/sys/fs/cgroup" / directory / file_name) for directory in directories]


def read_core_count() -> int:
    """Returns the size of the affinity mask, or a container's CPU quota if that is less."""
    quotas = re.findall(r"^(\d+) (\d+)", "".join(read_cgroup_files("cpu.max")), re.MULTILINE)
    return min([len(list_cores()), *(int(quota) // int(period) for quota, period in quotas)])


def read_memory_byte_count() -> int:
    """Returns the least of the physical memory, the available memory and a container's limit."""
    limits = [os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")]
    memory_info = read_optional_file(Path("/proc/meminfo"))
    limits += [int(kibibytes) << 10 for kibibytes in re.findall(r"MemAvailable:\s*(\d+)", memory_info)]
    limits += map(int, re.findall(r"\d+", "".join(read_cgroup_files("memory.max"))))
    return min(limits)


def count_slots(core_count: int, memory_byte_count: int) -> int:
    return max(1, min(core_count // MINIMUM_SLOT_CORE_COUNT, memory_byte_count // SLOT_MEMORY_BYTE_COUNT))


def partition_cores(cores: list[int], slot_count: int) -> list[list[int]]:
    boundaries = [index * len(cores) // slot_count for index in range(slot_count + 1)]
    return [cores[start:end] for start, end in zip(boundaries, boundaries[1:])]

#!/usr/bin/env python3
"""Writes the plan directory of an election on separate hosts, which full_size_host.py runs.

The hosts are the driver, the replicas and the mixers, in this order. Needs openssl.
"""
import argparse
import collections
import ipaddress
import json
import random
import subprocess
from dataclasses import asdict, dataclass, fields
from pathlib import Path

PORTS_PER_HOST = 4
QUESTION_ID = "bridge"
CHOICES = ("yes", "no")
ANSWERS = (*CHOICES, "")
ANSWER_WEIGHTS = (52, 45, 3)


@dataclass(frozen=True)
class Plan:
    """The content of plan.json. Each host has its own ports, so one machine can be several hosts."""

    hosts: list[str]
    replica_count: int
    voter_count: int
    revote_percent: int
    fill_rate: int
    peak_rate: int
    peak_seconds: int
    first_port: int
    bind_host: str | None
    rehearse_options: str
    roll_size: int | None = None

    def get_node(self, host_index: int) -> tuple[str, int]:
        """Returns the role of a host, and its index within that role."""
        if not 0 <= host_index < len(self.hosts):
            raise ValueError(f"the host index is {host_index}, expected 0 to {len(self.hosts) - 1}")
        if host_index == 0:
            return "driver", 0
        if host_index <= self.replica_count:
            return "replica", host_index - 1
        return "mixer", host_index - 1 - self.replica_count

    def get_roll_size(self) -> int:
        return self.roll_size or self.voter_count

    def get_mixer_count(self) -> int:
        return len(self.hosts) - 1 - self.replica_count

    def get_port(self, host_index: int) -> int:
        """Returns a host's first port: a node's admin listener, or the driver's file server."""
        return self.first_port + PORTS_PER_HOST * host_index

    def get_bind_host(self, host_index: int) -> str:
        return self.bind_host or self.hosts[host_index]


def read_plan(directory: Path) -> Plan:
    return Plan(**json.loads((directory / "plan.json").read_text()))


def write_json(path: Path, value: object) -> None:
    path.write_text(json.dumps(value, indent=2) + "\n")


def build_addresses(plan: Plan) -> dict[str, object]:
    entries = []
    for host_index, host in list(enumerate(plan.hosts))[1:]:
        port, bind_host = plan.get_port(host_index), plan.get_bind_host(host_index)
        entry = {"admin": f"127.0.0.1:{port}", "node": f"{host}:{port + 1}", "bind_host": bind_host}
        if host_index <= plan.replica_count:
            entry["consensus"] = f"{host}:{port + 2}"
            entry["public_url"] = f"https://{host}:{port + 3}"
            entry["public_listener"] = f"{bind_host}:{port + 3}"
        entries.append(entry)
    return {"format_version": 1, "replicas": entries[: plan.replica_count], "mixers": entries[plan.replica_count :]}


def format_subject_name(host: str) -> str:
    try:
        return f"IP:{ipaddress.ip_address(host)}"
    except ValueError:
        return f"DNS:{host}"


def write_certificate(plan: Plan, directory: Path) -> None:
    """Writes one self-signed certificate for the public listeners of all replicas."""
    names = ",".join(map(format_subject_name, sorted(set(plan.hosts[1 : plan.replica_count + 1]))))
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 90 -subj /CN=rehearsal"
    options = ["-addext", f"subjectAltName={names}", "-keyout", "key.pem", "-out", "chain.pem"]
    subprocess.run(command.split() + options, cwd=directory, check=True, capture_output=True)


def write_workload(plan: Plan, directory: Path) -> dict[str, object]:
    """Writes a new workload, and returns its closing time and the tally that it implies.

    voter_count voters cast once, in random order. Revotes are spread over the day and favour early voters. The busiest
    of 4,000,000 casts about 50; since those go in series, many more could delay the close. The last peak_seconds run
    at peak_rate, and everything before at fill_rate.
    """
    row_count = plan.voter_count * (100 + plan.revote_percent) // 100
    fill_row_count = max(0, row_count - plan.peak_rate * plan.peak_seconds)
    voters = random.sample(range(plan.get_roll_size()), plan.voter_count)
    revote_rows = set(random.sample(range(1, row_count), row_count - plan.voter_count))
    latest_answers = [""] * plan.voter_count
    arrived_count, time_ms = 0, 0.0
    directory.mkdir()
    with (directory / "votes.csv").open("w") as votes:
        votes.write(f"time_ms,voter,action,{QUESTION_ID}\n")
        for row_index, answer in enumerate(random.choices(ANSWERS, ANSWER_WEIGHTS, k=row_count)):
            if row_index in revote_rows:
                arrival_index = int(arrived_count * random.random() ** 1.5)
            else:
                arrival_index = arrived_count
                arrived_count += 1
            latest_answers[arrival_index] = answer
            time_ms += 1000 / (plan.fill_rate if row_index < fill_row_count else plan.peak_rate)
            votes.write(f"{int(time_ms)},{voters[arrival_index]},cast,{answer}\n")
    # A compressed day leaves no time for the rate limit of the busiest voters' revotes.
    election = {
        "roll_size": plan.get_roll_size(),
        "revoting_allowed": True,
        "revote_interval_ms": 0,
        "close_time_ms": int(time_ms) + 1,
        "questions": [{"id": QUESTION_ID, "choices": CHOICES}],
    }
    write_json(directory / "election.json", election)
    totals = collections.Counter(latest_answers)
    tally = {QUESTION_ID: {"choices": {choice: totals[choice] for choice in CHOICES}, "blank": totals[""]}}
    return {"close_time_ms": election["close_time_ms"], "tally": tally}


def write_plan(plan: Plan, directory: Path) -> None:
    if plan.get_mixer_count() < 1:
        raise ValueError(f"{len(plan.hosts)} hosts leave no mixer after the driver and {plan.replica_count} replicas")
    if plan.get_roll_size() < plan.voter_count:
        raise ValueError(f"the roll size is {plan.roll_size}, expected at least {plan.voter_count}")
    directory.mkdir(parents=True)
    write_json(directory / "plan.json", asdict(plan))
    write_json(directory / "addresses.json", build_addresses(plan))
    write_certificate(plan, directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("plan_directory", type=Path, help="a new directory; copy it to every host")
    parser.add_argument("hosts", nargs="+", help="host names or IPv4 addresses, which may repeat")
    parser.add_argument("--replica-count", type=int, default=7, help="the hosts after them are mixers")
    parser.add_argument("--voter-count", type=int, default=4_000_000, help="each voter casts a ballot")
    parser.add_argument("--roll-size", type=int, help="the number of credentials, if above --voter-count")
    parser.add_argument("--revote-percent", type=int, default=10, help="additional casts")
    parser.add_argument("--fill-rate", type=int, default=18_000, help="casts a second before the peak")
    parser.add_argument("--peak-rate", type=int, default=2_500, help="casts a second up to the close")
    parser.add_argument("--peak-seconds", type=int, default=60, help="the duration of the peak")
    parser.add_argument("--first-port", type=int, default=7000, help=f"each host takes {PORTS_PER_HOST} ports")
    parser.add_argument("--bind-host", help="the address to listen on, instead of each host's name")
    parser.add_argument("--rehearse-options", default="", help="such as --rehearse-options='--round-limit 3'")
    arguments = parser.parse_args()
    plan = Plan(**{field.name: getattr(arguments, field.name) for field in fields(Plan)})
    try:
        write_plan(plan, arguments.plan_directory)
    except (OSError, ValueError) as error:
        parser.error(str(error))


if __name__ == "__main__":
    main()

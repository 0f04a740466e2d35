#!/usr/bin/env python3
"""Times a dress rehearsal of nodes on loopback, and the deposit of its archive.

With --changes, half of the voters cast, and the registrars change 20,000 of the others meanwhile.
"""

import argparse
import contextlib
import csv
import datetime
import json
import os
import random
import re
import shlex
import shutil
import subprocess
import sys
import time
from pathlib import Path

import time_officials as officials
from time_officials import run_command

ELECTION = """
title = "Dress rehearsal"
roll_size = {voter_count}
rehearsal = true
opening_time = "{opening_time:%Y-%m-%d %H:%M} UTC"
closing_time = "{closing_time:%Y-%m-%d %H:%M} UTC"
revoting_allowed = true
replicas = {replicas}
mixers = {mixers}
registrars = ["registrar-0.json", "registrar-1.json"]
questions = [{{ id = "bridge", text = "Build it?", choices = ["yes", "no"] }}]
"""
DRIVER_STEP = re.compile(r"^\[.*\] (?:encrypting|workload|every row|outcome|checking|archiving|auditing).*", re.M)


def set_up_election(voter_count: int, nodes: list[str]) -> str:
    for index, name in enumerate([*nodes, "registrar-0", "registrar-1"]):
        officials.generate_key(name, officials.FIRST_PORT + 3 * index)
    now = datetime.datetime.now(datetime.timezone.utc)
    replicas, mixers = ([f"{name}.json" for name in nodes if name.startswith(role)] for role in ["replica", "mixer"])
    times = {"opening_time": now, "closing_time": now + datetime.timedelta(days=1)}
    Path("election.toml").write_text(
        ELECTION.format(voter_count=voter_count, replicas=replicas, mixers=mixers, **times)
    )
    run_command("election draft election.toml --output draft.json")
    officials.write_voter_list(voter_count)
    election_id = officials.issue_credentials()
    identities = " ".join(replicas + mixers)
    run_command(f"election addresses --manifest manifest.json --identity {identities} --output addresses.json")
    for name in nodes:
        roll = "--roll roll.bin" if name.startswith("replica") else ""
        files = f"--manifest manifest.json --addresses addresses.json --key {name}.key {roll}"
        run_command(f"{get_role(name)} init {files} --election-id {election_id} --data-directory {name}")
    return election_id


def get_role(name: str) -> str:
    return name.split("-")[0]


def write_workload(caster_count: int, rate: int) -> None:
    os.mkdir("workload")
    election = {
        "roll_size": caster_count,
        "revoting_allowed": True,
        "close_time_ms": caster_count * 1000 // rate + 1,
        "questions": [{"id": "bridge", "choices": ["yes", "no"]}],
    }
    Path("workload/election.json").write_text(json.dumps(election))
    voters = random.sample(range(caster_count), caster_count)
    rows = (f"{row * 1000 // rate},{voter},cast,{random.choice(['yes', 'no'])}\n" for row, voter in enumerate(voters))
    Path("workload/votes.csv").write_text("time_ms,voter,action,bridge\n" + "".join(rows))


def select_idle_ids(voter_count: int) -> list[str]:
    """Returns register ids whose voter numbers are outside the workload."""
    indexes = random.sample(range(voter_count), 3 * officials.CHANGE_COUNT)
    Path("sample.csv").write_text("id\n" + "".join(f"{index * 7}\n" for index in indexes))
    run_command("change-roll check sample.csv --change reissue --data-directory data-0 --report numbers.csv")
    with open("numbers.csv", encoding="utf-8-sig", newline="") as file:
        ids = [row["id"].lstrip("'") for row in csv.DictReader(file) if int(row["voter_number"]) >= voter_count // 2]
    return ids[: officials.CHANGE_COUNT]


def wait_for_line(driver: subprocess.Popen, text: str) -> None:
    while text not in Path("driver.log").read_text():
        if driver.poll() is not None:
            sys.exit(f"rehearse exited with status {driver.returncode}; see driver.log")
        time.sleep(0.5)


def close_polls(replicas: list[str], pin: str, board: str) -> None:
    run_command(f"postpone propose --closing-time now {board} --output close")
    for name in replicas:
        run_command(f"postpone sign close --key {name}.key {pin} --yes --signature close-{name}")
    signatures = " ".join(f"close-{name}" for name in replicas)
    run_command(f"postpone submit close {board} --signature {signatures} --receipt close-receipt")


def start_command(stack: contextlib.ExitStack, arguments: str, name: str) -> subprocess.Popen:
    output, log = (stack.enter_context(open(f"{name}.{suffix}", "w")) for suffix in ["out", "log"])
    process = stack.enter_context(
        subprocess.Popen([officials.MIXVOTE, *shlex.split(arguments)], stdout=output, stderr=log)
    )
    stack.callback(process.terminate)
    return process


def run_rehearsal(options: argparse.Namespace, nodes: list[str], election_id: str) -> None:
    pin = f"--manifest manifest.json --election-id {election_id}"
    board = f"--addresses addresses.json --election-id {election_id}"
    load = f"--rate {options.rate}"
    if options.changes:
        write_workload(options.voter_count // 2, options.rate)
        idle_ids = select_idle_ids(options.voter_count)
        load = "--workload workload"
    with contextlib.ExitStack() as stack:
        for name in nodes:
            start_command(stack, f"{get_role(name)} run --data-directory {name}", name)
        keys = "--registrar-key registrar-0.key registrar-1.key --registrar-directory data-0"
        history = "" if options.history else "--no-history"
        driver = start_command(stack, f"rehearse {board} {keys} {load} {history} --data-directory run --json", "driver")
        if options.changes:
            wait_for_line(driver, "voting:")
            officials.time_roll_changes(idle_ids, pin, board)
            print("meanwhile:", Path("driver.log").read_text().splitlines()[-1])
        wait_for_line(driver, "every row is resolved")
        close_polls(nodes[: options.replicas], pin, board)
        if driver.wait() != 0:
            sys.exit("rehearse failed; see driver.log")
    steps = DRIVER_STEP.findall(Path("driver.log").read_text())
    print(*steps, Path("driver.out").read_text(), sep="\n", flush=True)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mixvote", type=os.path.abspath)
    parser.add_argument("voter_count", type=int)
    parser.add_argument("new_directory")
    parser.add_argument("--replicas", type=int, default=4)
    parser.add_argument("--mixers", type=int, default=4)
    parser.add_argument("--rate", type=int, default=2500)
    parser.add_argument("--changes", action="store_true")
    parser.add_argument("--history", action="store_true", help="write run/history.jsonl, 4 KB for each row")
    return parser.parse_args()


def run_benchmark(options: argparse.Namespace) -> None:
    officials.MIXVOTE = options.mixvote
    os.mkdir(options.new_directory)
    os.chdir(options.new_directory)
    nodes = [f"replica-{index}" for index in range(options.replicas)]
    nodes += [f"mixer-{index}" for index in range(options.mixers)]
    election_id = set_up_election(options.voter_count, nodes)
    run_rehearsal(options, nodes, election_id)
    for name in nodes:
        shutil.rmtree(name)
    arguments = f"export deposit run/archive --election-id {election_id} --output-directory deposit"
    deposit = run_command(arguments, "export deposit")
    print(f"{deposit['byte_count']:40} bytes in {deposit['file_count']} files")


if __name__ == "__main__":
    run_benchmark(parse_options())

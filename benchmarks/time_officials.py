#!/usr/bin/env python3
"""Times the commands of officials and registrars on a generated voter list.

Usage: time_officials.py MIXVOTE VOTER_COUNT NEW_DIRECTORY
Prints each command's wall time, CPU time and peak memory. Proposals go to one replica on loopback.
"""

import csv
import json
import os
import random
import shlex
import shutil
import subprocess
import sys
import time
from pathlib import Path

FIRST_NAMES = ["Anna", "Luc", "Zoë", "José", "Marie-Claire", "Hans Peter", "明", "ليلى"]
LAST_NAMES = ["Müller", "O'Neil", "Dvořák", "Meier", "da Silva", "Rochat", "Keller"]
ELECTION = """
title = {{ en = "Benchmark", de = "Messung" }}
roll_size = {voter_count}
rehearsal = true
opening_time = "2130-03-03 07:00 UTC"
closing_time = "2130-03-03 21:00 UTC"
revoting_allowed = true
replicas = ["replica-0.json"]
mixers = ["mixer-0.json"]
registrars = ["registrar-0.json", "registrar-1.json"]
questions = [{{ id = "bridge", text = "Build it?", choices = ["yes", "no"] }}]
"""
REPLICA_ADDRESSES = {
    "public_url": "http://127.0.0.1:17000",
    "public_listener": "127.0.0.1:17000",
    "node": "127.0.0.1:17001",
    "consensus": "127.0.0.1:17002",
}
FIRST_REGISTRAR = "--key registrar-0.key --data-directory data-0"
PAGE = "--url https://vote.example.org"
CHANGE_COUNT = 20_000


def run_command(arguments, label=None):
    start_time = time.monotonic()
    process = subprocess.Popen([MIXVOTE, *shlex.split(arguments), "--json"], stdout=subprocess.PIPE)
    output = process.stdout.read()
    _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        sys.exit(f"'{arguments}' failed: {output}")
    if label:
        wall_seconds, cpu_seconds = time.monotonic() - start_time, usage.ru_utime + usage.ru_stime
        print(f"{label:28} {wall_seconds:7.1f} s {cpu_seconds:7.1f} CPU s {usage.ru_maxrss >> 10:6} MiB", flush=True)
    return json.loads(output)


def write_voter_list(voter_count):
    generator = random.Random()
    with open("voters.csv", "w", encoding="utf-8-sig", newline="") as file:
        writer = csv.writer(file, delimiter=";")
        writer.writerow(["Voter ID", "First name", "Last name", "Street", "Postal code", "City", "Language"])
        for index in range(voter_count):
            name = generator.choice(FIRST_NAMES), generator.choice(LAST_NAMES)
            address = f"Bahnhofstrasse {index // 9000 + 1}", 1000 + index % 9000, "Zürich"
            writer.writerow([f"{index * 7:010}", *name, *address, generator.choice(["de", "en"])])


def set_up_election(voter_count):
    for name in ["replica-0", "mixer-0", "registrar-0", "registrar-1"]:
        run_command(f"keygen --role {name[:-2]} --name {name} --key {name}.key --identity {name}.json")
    Path("election.toml").write_text(ELECTION.format(voter_count=voter_count))
    run_command("election check-voters voters.csv --report report.csv", "election check-voters")
    run_command("election preview election.toml", "election preview")
    run_command("election draft election.toml --output draft.json", "election draft")
    for step in [
        "import voters.csv --draft draft.json --report report-N.csv",
        "issue --roll-part part-N",
        "sign --roll-part part-0 part-1 --roll roll-N --signature signature-N",
    ]:
        for index in "01":
            arguments = f"registrar {step} --key registrar-N.key --data-directory data-N"
            run_command(arguments.replace("N", index), f"registrar {step.split()[0]}")
    arguments = "--draft draft.json --roll roll-0 --signature signature-0 signature-1 --output manifest.json"
    return run_command(f"election manifest {arguments}", "election manifest")["election_id"]


def time_letters(voter_count, pin):
    for label, option in [("csv", "--format csv"), ("html, a tenth", f"--last-voter {voter_count // 10 - 1}")]:
        run_command(f"registrar letters {FIRST_REGISTRAR} {pin} {PAGE} {option} --output-directory out", label)
        print(f"{sum(file.stat().st_size for file in Path('out').iterdir()):28} bytes", flush=True)
        shutil.rmtree("out")
    run_command("registrar find 70 --data-directory data-0", "registrar find")


def time_reissue(pin, board):
    run_command(f"reissue propose --voter 5 {board} --output reissue", "reissue propose")
    for index in range(2):
        signer = f"--key registrar-{index}.key --data-directory data-{index}"
        run_command(f"reissue sign reissue {signer} {pin} --yes --signature reissue-{index}", "reissue sign")
    run_command(f"reissue submit reissue {board} --signature reissue-0 reissue-1 --receipt receipt", "reissue submit")
    run_command(f"reissue letter receipt {FIRST_REGISTRAR} {pin} {PAGE} --output letter.html", "reissue letter")


def time_roll_changes(voter_count: int, pin: str, board: str) -> None:
    """Reissues half of a sample of voters, and revokes the others."""
    kinds = ["reissue", "paper", "reissue", "ineligible"]
    indexes = random.sample(range(voter_count), min(voter_count, CHANGE_COUNT))
    rows = (f"{index * 7},{kinds[row % len(kinds)]}\n" for row, index in enumerate(indexes))
    Path("changes.csv").write_text("id,change\n" + "".join(rows))
    run_command("change-roll check changes.csv --data-directory data-0 --report checked.csv", "change-roll check")
    for index in "01":
        signer = "--key registrar-N.key --data-directory data-N --signature changes-N --report signed-N.csv"
        arguments = (
            f"change-roll sign changes.csv --yes --repeat-reissues --roll roll-0 {pin} {signer.replace('N', index)}"
        )
        run_command(arguments, "change-roll sign")
    run_command(f"change-roll submit {board} --signature changes-0 changes-1 --outcomes outcomes", "change-roll submit")
    arguments = f"change-roll report changes.csv --outcomes outcomes --data-directory data-0 {pin} --report rows.csv"
    outcomes = run_command(arguments, "change-roll report")["outcomes"]
    if outcomes["reissued"] + outcomes["revoked"] != len(indexes):
        sys.exit(f"the outcomes are {outcomes}, expected {len(indexes)} logged changes")
    arguments = f"change-roll letters outcomes {FIRST_REGISTRAR} {pin} {PAGE} --output-directory new-letters"
    run_command(arguments, "change-roll letters")


def time_order(command: str, options: str, pin: str, board: str) -> None:
    run_command(f"{command} propose {options} {board} --output {command}", f"{command} propose")
    run_command(f"{command} sign {command} --key replica-0.key {pin} --yes --signature {command}-0", f"{command} sign")
    arguments = f"{command} submit {command} {board} --signature {command}-0 --receipt {command}-receipt"
    run_command(arguments, f"{command} submit")


def run_benchmark(voter_count):
    write_voter_list(voter_count)
    election_id = set_up_election(voter_count)
    pin = f"--manifest manifest.json --election-id {election_id}"
    time_letters(voter_count, pin)
    addresses = {"format_version": 1, "replicas": [REPLICA_ADDRESSES], "mixers": [{"node": "127.0.0.1:17003"}]}
    Path("addresses.json").write_text(json.dumps(addresses))
    run_command(
        f"replica init {pin} --key replica-0.key --data-directory node --addresses addresses.json --roll roll-0"
    )
    with subprocess.Popen([MIXVOTE, "replica", "run", "--data-directory", "node"], stdout=sys.stderr) as replica:
        try:
            board = f"--addresses addresses.json --election-id {election_id}"
            while subprocess.run([MIXVOTE, "status", *board.split()], capture_output=True).returncode != 0:
                if replica.poll() is not None:
                    sys.exit(f"the replica exited with status {replica.returncode}")
            time_reissue(pin, board)
            time_roll_changes(voter_count, pin, board)
            time_order("postpone", "--opening-time '2130-03-10 07:00 UTC'", pin, board)
            time_order("extend-embargo", "--embargo-time '2130-03-12 07:00 UTC'", pin, board)
            time_order("cancel", "--reason Benchmark", pin, board)
        finally:
            replica.terminate()


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    MIXVOTE = os.path.abspath(sys.argv[1])
    os.mkdir(sys.argv[3])
    os.chdir(sys.argv[3])
    run_benchmark(int(sys.argv[2]))

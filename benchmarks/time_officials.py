#!/usr/bin/env python3
"""Times the commands of officials and registrars on a generated voter list.

Usage: time_officials.py MIXVOTE VOTER_COUNT NEW_DIRECTORY
Prints each command's wall time, CPU time and peak memory. Proposals go to one replica on loopback, whose
ports start at $MIXVOTE_FIRST_PORT. The directory takes up to 450 bytes for each voter.
"""

import csv
import functools
import http.server
import json
import os
import random
import shlex
import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any

FIRST_NAMES = ["Anna", "Luc", "Zoë", "José", "Marie-Claire", "Hans Peter", "明", "ليلى"]
LAST_NAMES = ["Müller", "O'Neil", "Dvořák", "Meier", "da Silva", "Rochat", "Keller"]
ELECTION = """
title = {{ en = "Benchmark", de = "Messung", it = "Misura" }}
roll_size = {voter_count}
rehearsal = true
opening_time = "2130-03-03 07:00 UTC"
closing_time = "2130-03-03 21:00 UTC"
revoting_allowed = true
replicas = ["replica-0.json"]
mixers = ["mixer-0.json"]
registrars = ["registrar-0.json", "registrar-1.json"]
translations = {{ it = "italian.csv" }}

[[questions]]
id = "bridge"
text = {{ en = "Build it?", de = "Bauen?", it = "Costruire?" }}
choices = [
  {{ id = "yes", text = {{ en = "Yes", de = "Ja", it = "Sì" }} }},
  {{ id = "no", text = {{ en = "No", de = "Nein", it = "No" }} }},
]
"""
FIRST_PORT = int(os.environ.get("MIXVOTE_FIRST_PORT", "17000"))
FIRST_REGISTRAR = "--key registrar-0.key --data-directory data-0"
PAGE = "--url https://vote.example.org"
CHANGE_COUNT = 20_000


def run_command(arguments: str, label: str | None = None) -> dict[str, Any]:
    start_time = time.monotonic()
    process = subprocess.Popen([MIXVOTE, *shlex.split(arguments), "--json"], stdout=subprocess.PIPE)
    output = process.stdout.read()
    _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        sys.exit(f"'{arguments}' failed: {output}")
    if label:
        wall_seconds, cpu_seconds = (
            time.monotonic() - start_time,
            usage.ru_utime + usage.ru_stime,
        )
        print(
            f"{label:32} {wall_seconds:7.1f} s {cpu_seconds:7.1f} CPU s {usage.ru_maxrss >> 10:6} MiB",
            flush=True,
        )
    return json.loads(output)


def write_voter_list(voter_count: int) -> None:
    generator = random.Random()
    with open("voters.csv", "w", encoding="utf-8-sig", newline="") as file:
        file.write("Voter ID;First name;Last name;Street;Postal code;City;Language\r\n")
        for index in range(voter_count):
            name = f"{generator.choice(FIRST_NAMES)};{generator.choice(LAST_NAMES)}"
            address = f"Seeweg {index // 9000 + 1};{1000 + index % 9000};Zürich"
            file.write(f"{index * 7:010};{name};{address};{generator.choice(['de', 'en', 'it'])}\r\n")


def write_translation() -> None:
    run_command(
        "election translation-template --output template.csv",
        "election translation-template",
    )
    with open("template.csv", encoding="utf-8-sig", newline="") as template:
        header, *rows = csv.reader(template)
    with open("italian.csv", "w", encoding="utf-8", newline="") as file:
        csv.writer(file).writerows([header, *([key, english, f"Ecco {english}"] for key, english, _ in rows)])


def generate_key(name: str, first_port: int) -> None:
    """`name` is a role and an index, as in mixer-0. A node takes up to three ports."""
    node, consensus, public = (f"127.0.0.1:{first_port + offset}" for offset in range(3))
    role = name.split("-")[0]
    addresses = {
        "replica": f"--node {node} --consensus {consensus} --public-url http://{public} --public-listener {public}",
        "mixer": f"--node {node}",
        "registrar": "",
    }[role]
    run_command(f"keygen --role {role} --name {name} --key {name}.key --identity {name}.json {addresses}")


def set_up_election(voter_count: int) -> str:
    for index, name in enumerate(["replica-0", "mixer-0", "registrar-0", "registrar-1"]):
        generate_key(name, FIRST_PORT + 3 * index)
    write_translation()
    Path("election.toml").write_text(ELECTION.format(voter_count=voter_count))
    run_command("election preview election.toml", "election preview")
    run_command("election draft election.toml --output draft.json", "election draft")
    write_voter_list(voter_count)
    run_command("election check-voters voters.csv --report report.csv", "election check-voters")
    return issue_credentials()


def issue_credentials() -> str:
    """Takes the steps from voters.csv and draft.json to the manifest, and returns the election id."""
    arguments = f"registrar import voters.csv --draft draft.json --report report.csv {FIRST_REGISTRAR}"
    run_command(arguments, "registrar import")
    os.remove("voters.csv")
    # Every registrar's import of one list yields the same files.
    shutil.copytree("data-0", "data-1", copy_function=os.link)
    for step in [
        "issue --roll-part part-N",
        "sign --roll-part part-0 part-1 --roll roll.bin --signature signature-N",
    ]:
        for index in "01":
            Path("roll.bin").unlink(missing_ok=True)
            arguments = f"registrar {step} --key registrar-N.key --data-directory data-N"
            run_command(arguments.replace("N", index), f"registrar {step.split()[0]}")
    os.remove("part-0")
    os.remove("part-1")
    arguments = "--draft draft.json --roll roll.bin --signature signature-0 signature-1 --output manifest.json"
    return run_command(f"election manifest {arguments}", "election manifest")["election_id"]


def time_letters(voter_count: int, pin: str) -> None:
    for letter_format, divisor in [("csv", 10), ("html", 100), ("large-print", 100)]:
        options = f"--format {letter_format} --last-voter {max(voter_count // divisor - 1, 0)} --output-directory out"
        run_command(
            f"registrar letters {FIRST_REGISTRAR} {pin} {PAGE} {options}",
            f"letters, {letter_format}, 1/{divisor}",
        )
        print(
            f"{sum(file.stat().st_size for file in Path('out').iterdir()):40} bytes",
            flush=True,
        )
        shutil.rmtree("out")
    run_command("registrar find 70 --data-directory data-0", "registrar find")


def time_initialization(election_id: str) -> None:
    arguments = "--manifest manifest.json --identity replica-0.json mixer-0.json --output published/addresses.json"
    run_command(f"election addresses {arguments}", "election addresses")
    for name in ["manifest.json", "roll.bin"]:
        os.link(name, f"published/{name}")
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory="published")
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        arguments = f"--from http://127.0.0.1:{server.server_port}/ --election-id {election_id} --key replica-0.key"
        run_command(f"replica init {arguments} --data-directory node", "replica init --from")
        server.shutdown()


def time_reissue(pin: str, board: str) -> None:
    run_command(f"reissue propose --voter 5 {board} --output reissue", "reissue propose")
    for index in range(2):
        signer = f"--key registrar-{index}.key --data-directory data-{index}"
        run_command(
            f"reissue sign reissue {signer} {pin} --yes --signature reissue-{index}",
            "reissue sign",
        )
    run_command(
        f"reissue submit reissue {board} --signature reissue-0 reissue-1 --receipt receipt",
        "reissue submit",
    )
    run_command(
        f"reissue letter receipt {FIRST_REGISTRAR} {pin} {PAGE} --output letter.html",
        "reissue letter",
    )


def time_roll_changes(ids: list[str], pin: str, board: str) -> None:
    """Reissues half of `ids`, and revokes the others."""
    kinds = ["reissue", "paper", "reissue", "ineligible"]
    rows = (f"{register_id},{kinds[row % len(kinds)]}\n" for row, register_id in enumerate(ids))
    Path("changes.csv").write_text("id,change\n" + "".join(rows))
    run_command(
        "change-roll check changes.csv --data-directory data-0 --report checked.csv",
        "change-roll check",
    )
    for index in "01":
        signer = "--key registrar-N.key --data-directory data-N --signature changes-N --report signed-N.csv"
        arguments = (
            f"change-roll sign changes.csv --yes --repeat-reissues --roll roll.bin {pin} {signer.replace('N', index)}"
        )
        run_command(arguments, "change-roll sign")
    run_command(
        f"change-roll submit {board} --signature changes-0 changes-1 --outcomes outcomes",
        "change-roll submit",
    )
    arguments = f"change-roll report changes.csv --outcomes outcomes --data-directory data-0 {pin} --report rows.csv"
    outcomes = run_command(arguments, "change-roll report")["outcomes"]
    if outcomes["reissued"] + outcomes["revoked"] != len(ids):
        sys.exit(f"the outcomes are {outcomes}, expected {len(ids)} logged changes")
    arguments = f"change-roll letters outcomes {FIRST_REGISTRAR} {pin} {PAGE} --output-directory new-letters"
    run_command(arguments, "change-roll letters")


def time_order(command: str, options: str, pin: str, board: str) -> None:
    run_command(f"{command} propose {options} {board} --output {command}", f"{command} propose")
    run_command(
        f"{command} sign {command} --key replica-0.key {pin} --yes --signature {command}-0",
        f"{command} sign",
    )
    arguments = f"{command} submit {command} {board} --signature {command}-0 --receipt {command}-receipt"
    run_command(arguments, f"{command} submit")


def time_participation(voter_count: int, pin: str, board: str) -> None:
    """The log has no ballots, so this omits their verification, which takes as long as in an audit."""
    for index in "01":
        Path("participation").unlink(missing_ok=True)
        signer = "--key registrar-N.key --data-directory data-N --signature participation-N".replace("N", index)
        run_command(
            f"participation export {board} {signer} --list participation",
            "participation export",
        )
    with open("envelopes.csv", "w") as file:
        file.write("id\n")
        file.writelines(f"{index * 7}\n" for index in range(0, voter_count, 4))
    files = "--list participation --signature participation-0 participation-1 --envelopes envelopes.csv"
    counts = run_command(
        f"participation check {pin} {files} --report statuses.csv",
        "participation check, 1/4",
    )
    if counts["envelope_counts"]["no_online_ballot"] != len(range(0, voter_count, 4)):
        sys.exit(f"the counts are {counts}, expected only the status no_online_ballot")


def time_board_commands(voter_count: int, election_id: str, pin: str) -> None:
    with subprocess.Popen([MIXVOTE, "replica", "run", "--data-directory", "node"], stdout=sys.stderr) as replica:
        try:
            board = f"--addresses published/addresses.json --election-id {election_id}"
            while subprocess.run([MIXVOTE, "status", *board.split()], capture_output=True).returncode != 0:
                if replica.poll() is not None:
                    sys.exit(f"the replica exited with status {replica.returncode}")
            time_reissue(pin, board)
            indexes = random.sample(range(voter_count), min(voter_count, CHANGE_COUNT))
            time_roll_changes([str(index * 7) for index in indexes], pin, board)
            time_order("postpone", "--opening-time '2130-03-10 07:00 UTC'", pin, board)
            time_order("extend-embargo", "--embargo-time '2130-03-12 07:00 UTC'", pin, board)
            time_order("cancel", "--reason Benchmark", pin, board)
            time_participation(voter_count, pin, board)
        finally:
            replica.terminate()


def run_benchmark(voter_count: int) -> None:
    election_id = set_up_election(voter_count)
    pin = f"--manifest manifest.json --election-id {election_id}"
    time_letters(voter_count, pin)
    time_initialization(election_id)
    time_board_commands(voter_count, election_id, pin)


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    MIXVOTE = os.path.abspath(sys.argv[1])
    os.mkdir(sys.argv[3])
    os.chdir(sys.argv[3])
    run_benchmark(int(sys.argv[2]))

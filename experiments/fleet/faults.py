#!/usr/bin/env python3
"""Makes one machine's part of a workload's cuts and kills, each at its time. Run it as root beside `tidepool play`.

usage: faults.py NODES FAULTS MACHINE DATA START

NODES is the topology with addresses, FAULTS has the header and the fault rows of events.csv, DATA is the folder in
which `up` keeps this machine's nodes, and START is time 0 in seconds since 1970. A cut drops arriving pings, and
datagrams from or to a node's port. Its rules are loaded ahead, so that it takes hold at the cost of one command.
"""

import csv
import os
import pathlib
import signal
import socket
import subprocess
import sys
import time


def read(path):
    with open(path, newline="") as file:
        return list(csv.DictReader(file))


def machines(nodes, selector):
    terms = set(selector.split("|"))
    return {node["machine"] for node in nodes if terms & {"all", f"rack:{node['rack']}", f"zone:{node['zone']}"}}


def nft(script):
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def kill(folder):
    for command in pathlib.Path("/proc").glob("[0-9]*/cmdline"):
        try:
            if os.fsencode(f"\0--data={folder}.") in command.read_bytes():
                os.kill(int(command.parent.name), signal.SIGKILL)
        except (FileNotFoundError, ProcessLookupError):
            continue


def main(nodes_file, faults_file, machine, data, start):
    nodes = read(nodes_file)
    host = {node["machine"]: node["address"].rpartition(":")[0] for node in nodes}
    ports = ",".join({node["address"].rpartition(":")[2] for node in nodes})
    own = {f"node:{node['node']}": pathlib.Path(data, node["node"]) for node in nodes if node["machine"] == machine}
    steps, is_cut = [], False
    nft("table ip cuts\ndelete table ip cuts\ntable ip cuts { chain in { type filter hook input priority 0; }; }\n")
    for number, fault in enumerate(read(faults_file)):
        due = float(start) + float(fault["at_ms"]) / 1000
        if fault["action"] == "cut" and machine in (receivers := machines(nodes, fault["value"])):
            senders = machines(nodes, fault["target"])
            if muted := senders - receivers if machine in senders else senders:
                sources = "ip saddr {" + ",".join(socket.gethostbyname(host[each]) for each in muted) + "}"
                kinds = ("ip protocol icmp", f"udp sport {{{ports}}}", f"udp dport {{{ports}}}")
                rules = "".join(f"add rule ip cuts c{number} {sources} {kind} drop\n" for kind in kinds)
                nft(f"add chain ip cuts c{number}\n{rules}")
                steps.append((due, nft, f"add rule ip cuts in jump c{number}\n"))
                is_cut = True
        elif fault["action"] == "heal" and is_cut:
            steps.append((due, nft, "flush chain ip cuts in\n"))
            is_cut = False
        elif fault["action"] == "kill":
            steps += [(due, kill, own[term]) for term in fault["target"].split("|") if term in own]
    for due, action, argument in steps:
        time.sleep(max(0, due - time.time()))
        action(argument)
        print(f"{action.__name__} {str(argument).strip()}: done {1000 * (time.time() - due):.0f} ms late", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:]) if len(sys.argv) == 6 else sys.exit(__doc__)

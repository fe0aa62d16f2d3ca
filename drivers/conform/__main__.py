"""Runs faults against a supervisor's driver, while hosts keep a ledger of their writes over NBD.

It starts a small cluster in namespaces of its own, and needs unshare, ip and nft. It exits with 1 if a write is lost,
a read is stale, a volume does not get its two copies back, or another duty is neglected. It exits with 4 if all
that it tried passed, but it had neither --power nor --fault.
"""
import argparse
import os
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

from duties import DUTIES
from faults import FAULTS, POWER_CUTS, VOLUME
from fleet import NODES, Fleet
from ledger import Ledger, Nbd

PATIENCE_S = 60
COPIES = {VOLUME: "s1 s2", "v2": "s1 s3", "v3": "s2 s1", "v4": "s3 s2"}
NAMES = [*FAULTS, *DUTIES, *POWER_CUTS]
findings: list[str] = []
ledgers: list[Ledger] = []


def wait_until(what: str, condition: Callable[[], bool]) -> None:
    end, before = time.monotonic() + PATIENCE_S, [each.reads for each in ledgers]
    while not condition() and not findings:
        if time.monotonic() > end:
            # These tell a host that hangs from a machine that is overloaded.
            reads = {each.volume: each.reads - count for each, count in zip(ledgers, before)}
            findings.append(f"stuck: waited {PATIENCE_S} s until {what}. Reads meanwhile: {reads}")
        time.sleep(0.05)
    if findings:
        print("FAILED", *findings[:5], sep="\n")
        sys.exit(1)


def settle(fleet: Fleet) -> None:
    wait_until("every server runs its driver", lambda: all(each.driver() for each in fleet.servers.values()))
    for ledger in ledgers:
        ledger.audit_due = True
    wait_until("every block was read", lambda: not any(each.audit_due for each in ledgers))
    write_on(ledgers)
    wait_until(
        "every volume has two copies",
        lambda: sum(bool(each["secondary"]) for each in fleet.records().values()) == len(COPIES),
    )


def write_on(hosts: list[Ledger]) -> None:
    before = {ledger: ledger.writes for ledger in hosts}
    wait_until("hosts can write", lambda: all(each.writes > count + 20 for each, count in before.items()))


def straggle(ledger: Ledger, address: tuple[str, int], over: threading.Event) -> bool:
    try:
        threading.Thread(target=ledger.straggle, args=(Nbd(address, ledger.volume), over), daemon=True).start()
        return True
    except OSError:
        return False


def suffer(name: str, fleet: Fleet) -> None:
    print(f"{name:28}", end="", flush=True)
    records, over = fleet.records(), threading.Event()
    deaf, ports = fleet.stragglers, dict(enumerate(ledgers, 10809))
    relays = [
        fleet.connect(each.volume, f"{deaf.host}:{port}", *deaf.inside, name="readers") for port, each in ports.items()
    ]
    for port, ledger in ports.items():
        wait_until("a second host can read", lambda: straggle(ledger, (deaf.host, port), over))
        ledger.longest_wait = 0
    deaf.cut("input", f"ip saddr {NODES} drop")
    write_on(ledgers)
    record = records[VOLUME]
    for _ in (FAULTS | POWER_CUTS)[name](fleet.servers[record["primary"]], fleet.servers[record["secondary"]]):
        wait_until("the epoch rises", lambda: bool(fleet.records()[VOLUME]["epoch"] > record["epoch"]))
        write_on(ledgers[:1])
    settle(fleet)
    over.set()
    for relay in relays:
        relay.kill()
        relay.wait()
    deaf.heal()
    print(f"ok   hosts waited at most {max(each.longest_wait for each in ledgers):.1f} s", flush=True)


def conform(launcher: str, driver: str, names: list[str]) -> None:
    fleet = Fleet(launcher, driver)
    for port, (volume, copies) in enumerate(COPIES.items(), 10809):
        fleet.create(volume, copies, port)
        ledgers.append(Ledger(volume, ("127.0.0.1", port), findings))
    settle(fleet)
    for name in names:
        if name in POWER_CUTS:
            for server in fleet.servers.values():
                server.move_to_own_disk()
                settle(fleet)
        if name not in DUTIES:
            suffer(name, fleet)
        else:
            print(f"{name:28}", end="", flush=True)
            for what, condition in DUTIES[name](fleet, findings):
                wait_until(what, condition)
            settle(fleet)
            print("ok", flush=True)
    wait_until(
        "former copies are dropped", lambda: sum(bool(each["first_epoch"]) for each in fleet.saved()) == 2 * len(COPIES)
    )
    print(f"None of {sum(each.writes for each in ledgers):,} acknowledged writes was lost, and no read was stale.")


def main() -> int:
    parser = argparse.ArgumentParser("tidepool conform", description=__doc__)
    parser.add_argument("program", type=Path, metavar="PROGRAM", help="The driver.")
    parser.add_argument("--fault", action="append", choices=NAMES, metavar="NAME", help="Only these, of: %(choices)s.")
    parser.add_argument("--power", action="store_true", help="Also cut the power. That needs root and loop devices.")
    parser.add_argument("--keep", type=Path, metavar="DIR", help="Work in this new folder, and leave the logs there.")
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    options = parser.parse_args(sys.argv[2:])
    driver = options.program.absolute()
    if not (driver.is_file() and os.access(driver, os.X_OK)):
        parser.error(f"{driver} is no file that can be run")
    if options.inside and os.getpid() == 1:
        os.chdir(options.inside)
        conform(
            sys.argv[1],
            str(driver),
            options.fault or [name for name in NAMES if options.power or name not in POWER_CUTS],
        )
        if options.fault:
            return 0
        print("It conforms." if options.power else "That is no pass yet: only --power can tell whether it syncs.")
        return 0 if options.power else 4
    if options.keep and options.keep.exists():
        parser.error(f"{options.keep} exists already")
    private = "setpriv --pdeathsig=KILL unshare --net --pid --mount-proc --kill-child".split()
    if not options.power:
        private.append("--map-root-user")
        if POWER_CUTS.keys() & (options.fault or []):
            parser.error("a power cut needs --power")
    subprocess.run([*private, "true"], check=True, text=True, capture_output=True)
    subprocess.run(
        [sys.argv[1], "--version"], check=True, stdout=subprocess.DEVNULL
    )  # A checkout builds while it has a network.
    with tempfile.TemporaryDirectory(prefix="tidepool-conform-") as scratch:
        folder = options.keep or Path(scratch)
        folder.mkdir(0o700, parents=True, exist_ok=True)
        return subprocess.call([*private, sys.executable, "-B", *sys.argv, "--inside", str(folder)])


try:
    os.environ["PATH"] += ":/usr/sbin"
    sys.exit(main())
except (OSError, subprocess.CalledProcessError) as failure:
    print("error:", failure, getattr(failure, "stderr", ""), file=sys.stderr)
    sys.exit(70)
except KeyboardInterrupt:
    sys.exit(130)

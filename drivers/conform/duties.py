"""What a driver owes besides keeping writes. Each check yields what it waits for, and adds to the findings."""
import contextlib
import threading
from collections.abc import Callable, Iterator

from fleet import HOSTS, Fleet, run
from ledger import BLOCK_BYTES, READ, WRITE, Host, Nbd

Waits = Iterator[tuple[str, Callable[[], bool]]]
VOLUME, PORT, MEGABYTES = "spare", 10900, 256


def refuses_strangers(fleet: Fleet, findings: list[str]) -> Waits:
    servers = fleet.servers.values()
    yield "copies listen", lambda: any(server.ports() for server in servers)
    for address in [(server.host, port) for server in servers for port in server.ports()]:
        for volume in fleet.records():
            with contextlib.suppress(OSError):
                Nbd(address, volume)
                findings.append(f"open door: {volume} can be opened at {address} with no key")


def tells_changes(fleet: Fleet, findings: list[str]) -> Waits:
    """Hosts never rest here, so only the field `changes` raises a copy's count. Without it an old image goes unnoticed."""
    before = fleet.counts()
    yield "every driver tells of changes", lambda: all(
        count > before.get(file, count) + 5 for file, count in fleet.counts().items()
    )


def drops_deleted(fleet: Fleet, findings: list[str]) -> Waits:
    """One copy hears of the deletion. The other is down until the name has a new volume."""
    fleet.create(VOLUME, "s1 s2", PORT)
    yield from exchange(Host(VOLUME, ("127.0.0.1", PORT)), WRITE, {0: 1}, findings)
    record = fleet.records()[VOLUME]
    hearing, missing = fleet.servers[record["primary"]], fleet.servers[record["secondary"] or "s2"]
    missing.kill()
    fleet.tidepool(f"delete {VOLUME}")
    yield "a deleted volume's blocks are dropped", lambda: not hearing.has_blocks(VOLUME)
    fleet.create(VOLUME, f"{missing.name} {hearing.name}", PORT + 1)
    missing.start()
    yield from exchange(Host(VOLUME, ("127.0.0.1", PORT + 1)), READ, {0: 0}, findings)
    yield from delete(fleet)


def sends_only_changes(fleet: Fleet, findings: list[str]) -> Waits:
    """Each primary in turn is restarted, so the second reads from a copy that has caught up."""
    fleet.create(VOLUME, "s1 s2", PORT + 2, f"{MEGABYTES}M")
    host = Host(VOLUME, ("127.0.0.1", PORT + 2))
    blocks = dict.fromkeys(range(0, (MEGABYTES << 20) // BLOCK_BYTES, 16), 1)
    yield from exchange(host, WRITE, blocks, findings, width=16, depth=16)
    for value, every in ((2, 6), (3, 100), (4, 1000)):
        yield "it has two copies", lambda: bool(fleet.records()[VOLUME]["secondary"])
        server = fleet.servers[fleet.records()[VOLUME]["primary"]]
        server.stop()
        yield from exchange(host, READ, blocks, findings)
        changes = dict.fromkeys(list(blocks)[::every], value)
        yield from exchange(host, WRITE, changes, findings)
        blocks, before = blocks | changes, server.received_bytes()
        server.start()
        yield "it has two copies again", lambda: bool(fleet.records()[VOLUME]["secondary"] == server.name)
        if (sent := (server.received_bytes() - before) >> 20) > MEGABYTES // 2:
            findings.append(f"full copy: {sent} MiB were sent for {len(changes)} changed blocks")
    yield from delete(fleet)


def reuses_former_copy(fleet: Fleet, findings: list[str]) -> Waits:
    """Each primary in turn is killed and comes back, so the second reads from a copy that was made beside a former one."""
    fleet.tidepool("cordon server:s3")
    fleet.create(VOLUME, "s1 s2", PORT + 5, "16M")
    host, blocks = Host(VOLUME, ("127.0.0.1", PORT + 5)), dict.fromkeys(range(0, 4096, 16), 1)
    yield from exchange(host, WRITE, blocks, findings, width=16, depth=16)
    for value in (2, 3):
        yield "it has two copies", lambda: bool(fleet.records()[VOLUME]["secondary"])
        server = fleet.servers[fleet.records()[VOLUME]["primary"]]
        server.kill()
        changes = dict.fromkeys(list(blocks)[:: 5 * value], value)
        yield from exchange(host, WRITE, changes, findings)
        yield from exchange(host, READ, blocks := blocks | changes, findings)
        server.start()
    fleet.tidepool("uncordon server:s3")
    yield from delete(fleet)


def trims(fleet: Fleet, findings: list[str]) -> Waits:
    """A trim may leave its blocks or zero them, but not differently on the two copies."""
    fleet.create(VOLUME, "s1 s2", PORT + 6, "16M")
    host, blocks = Host(VOLUME, ("127.0.0.1", PORT + 6)), range(0, 4096, 256)
    yield from exchange(host, WRITE, dict.fromkeys(blocks, 1), findings)
    yield "it has two copies", lambda: bool(fleet.records()[VOLUME]["secondary"])
    run("qemu-io", "-f", "raw", "-c", "discard 1M 10M", f"nbd://127.0.0.1:{PORT + 6}/{VOLUME}")
    left = {block: host.ask(READ, block)[0] if 256 <= block < 11 * 256 else 1 for block in blocks}
    primary = fleet.servers[fleet.records()[VOLUME]["primary"]]
    primary.kill()
    yield from exchange(host, READ, left, findings)
    primary.start()
    yield from delete(fleet)


def keeps_two_copies(fleet: Fleet, findings: list[str]) -> Waits:
    """A rack is evacuated. Then the new copies become primaries, so that the hosts' ledgers are held against them."""
    before = fleet.times_logged("no secondary")
    fleet.tidepool("evacuate rack:r1 --no-wait")
    yield "no copy is left there", lambda: not any("s1" in each.values() for each in fleet.records().values())
    fleet.tidepool("evacuate rack:r1 --patience 10")
    if fleet.times_logged("no secondary") > before:
        findings.append("one copy: a volume lost its secondary during an evacuation")
    fleet.tidepool("uncordon rack:r1")
    for volume, record in fleet.records().items():
        fleet.tidepool(f"switchover {volume} --server {record['primary']} --epoch {record['epoch']}")
        yield "the copies change places", lambda: bool(fleet.records()[volume]["epoch"] > record["epoch"])


def outlives_spare(fleet: Fleet, findings: list[str]) -> Waits:
    """The server that is being filled dies. The pair goes on, and the move is made once that is back."""
    fleet.create(VOLUME, "s1 s2", PORT + 3, f"{MEGABYTES}M")
    host, spare = Host(VOLUME, ("127.0.0.1", PORT + 3)), fleet.servers["s3"]
    blocks = dict.fromkeys(range(0, (MEGABYTES << 20) // BLOCK_BYTES, 256), 1)
    yield from exchange(host, WRITE, blocks, findings, 256)
    before = fleet.records()[VOLUME]
    fleet.tidepool("evacuate server:s2 --no-wait")
    received = spare.received_bytes()
    yield "the spare is being filled", lambda: spare.received_bytes() > received + (MEGABYTES << 20) // 4
    spare.kill()
    yield "the move is given up", lambda: fleet.times_logged(f"{VOLUME}: the move to s3 is given up") > 0
    yield from exchange(host, WRITE, blocks := dict.fromkeys(blocks, 2), findings)
    if fleet.records()[VOLUME] != before:
        findings.append("one copy: the death of a spare cost a volume its secondary")
    spare.start()
    yield "the copy has moved", lambda: bool(fleet.records()[VOLUME]["secondary"] == "s3")
    fleet.tidepool("uncordon server:s2")
    fleet.servers["s1"].kill()
    yield from exchange(host, READ, blocks, findings)
    fleet.servers["s1"].start()
    yield from delete(fleet)


def carries_large_write(fleet: Fleet, findings: list[str]) -> Waits:
    """The largest write of NBD takes a healthy link longer than a mirror may stall."""
    fleet.create(VOLUME, "s1 s2", PORT + 4, "32M")
    host = Host(VOLUME, ("127.0.0.1", PORT + 4))
    yield from exchange(host, WRITE, {0: 1}, findings)
    yield "it has two copies", lambda: bool(fleet.records()[VOLUME]["secondary"])
    before = fleet.records()[VOLUME]
    primary = fleet.servers[before["primary"]]
    primary.cut("output", f"ip daddr != {HOSTS} meta l4proto tcp limit rate over 4 mbytes/second burst 1 mbytes drop")
    yield from exchange(host, WRITE, {0: 2}, findings, width=(32 << 20) // BLOCK_BYTES)
    primary.heal()
    if fleet.records()[VOLUME] != before:
        findings.append("one copy: a large write on a slow link cost a volume its secondary")
    yield from delete(fleet)


def exchange(
    host: Host, command: int, values: dict[int, int], findings: list[str], width: int = 1, depth: int = 1
) -> Waits:
    """Fills each block with its value, or checks that it has it. `depth` requests are under way at once."""

    def work() -> None:
        blocks = list(values)
        for first in range(0, len(blocks), depth):
            due = {block: bytes([values[block]]) * BLOCK_BYTES * width for block in blocks[first:][:depth]}
            found = host.ask_together(command, due if command == WRITE else dict.fromkeys(due, b""))
            for block in due:
                if command == READ and found.get(block) != due[block]:
                    findings.append(f"lost write: block {block} of {VOLUME} is not filled with {values[block]}")

    (thread := threading.Thread(target=work, daemon=True)).start()
    yield "a host is answered", lambda: not thread.is_alive()


def delete(fleet: Fleet) -> Waits:
    fleet.tidepool(f"delete {VOLUME}")
    yield "all its blocks are dropped", lambda: not any(each.has_blocks(VOLUME) for each in fleet.servers.values())


DUTIES = {
    "stranger-connects": refuses_strangers,
    "blocks-change": tells_changes,
    "volume-deleted": drops_deleted,
    "rolling-restart": sends_only_changes,
    "crashed-and-back": reuses_former_copy,
    "trim": trims,
    "rack-evacuated": keeps_two_copies,
    "spare-killed": outlives_spare,
    "large-write-on-slow-link": carries_large_write,
}

"""What is done to a volume's two servers. Each fault lasts while it yields, until the volume is written to in a later epoch."""
import contextlib
import resource
import signal
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from fleet import HOSTS, NODES, Server, family, send

Fault = Callable[[Server, Server], Iterator[None]]
VOLUME = "v1"


def wait_for(failure: str, condition: Callable[[], bool], seconds: int = 30) -> None:
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > end:
            raise TimeoutError(failure)
        time.sleep(0.1)


def killed(server: Server, peer: Server) -> Iterator[None]:
    server.kill()
    yield
    server.start()


def killed_with_every_node(server: Server, peer: Server) -> Iterator[None]:
    for node in server.fleet.nodes:
        node.kill()
        node.wait()
    for _ in killed(server, peer):
        server.fleet.start_nodes()
        yield


def wiped(server: Server, peer: Server) -> Iterator[None]:
    server.kill()
    server.wipe()
    server.start()
    yield


def agent_killed(server: Server, peer: Server) -> Iterator[None]:
    server.agent.kill()
    server.agent.wait()
    yield
    server.start()


def agent_stopped(server: Server, peer: Server) -> Iterator[None]:
    server.stop()
    yield
    server.start()


def cut(hook: str, rules: str) -> Fault:
    def fault(server: Server, peer: Server) -> Iterator[None]:
        server.cut(hook, rules.format(peer=peer.host))
        yield
        server.heal()

    return fault


def reaches_only_hosts(server: Server, peer: Server) -> Iterator[None]:
    """Its other connections are reset, while its driver is too busy to notice. Notes pass at first, as hosts read before they write."""
    send(signal.SIGSTOP, driver := server.driver())
    server.cut("output", f"oifname lo accept; ip daddr {HOSTS} accept; meta l4proto tcp reject with tcp reset")
    time.sleep(0.5)
    server.cut("output", "drop")
    send(signal.SIGCONT, driver)
    yield
    server.heal()


def limit_files(processes: list[int], size: int) -> None:
    for process in processes:
        with contextlib.suppress(ProcessLookupError):
            resource.prlimit(process, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))


def disk_fails(server: Server, peer: Server, beyond: int = 0) -> Iterator[None]:
    """The kernel fails each write to a file by the driver and its children."""
    limit_files(family(server.driver()[0]), beyond)
    yield
    limit_files(server.processes(), resource.RLIM_INFINITY)


def dies_beside_failed_disk(primary: Server, secondary: Server) -> Iterator[None]:
    """The primary dies before it has noticed. Had it dropped the secondary, the volume would rightly wait for it."""
    primary.cut("output", f"ip daddr {NODES} drop")
    send(signal.SIGSTOP, primary.driver())
    for _ in disk_fails(secondary, primary):
        time.sleep(0.5)
        primary.kill()
    primary.heal()
    yield
    primary.start()


def both_lose_power(first_back: Server, peer: Server) -> Iterator[None]:
    """One returns alone, so that every acknowledged write must be on its own disk. Only a whole copy waits for its peer."""
    fleet, waits = first_back.fleet, f"{VOLUME}: it has restarted, and waits for {peer.name}"
    before = fleet.times_logged(waits)
    send(signal.SIGSTOP, first_back.processes() + peer.processes())
    first_back.lose_power()
    peer.lose_power()
    first_back.start()
    wait_for("the copy that returned is not whole", lambda: fleet.times_logged(waits) > before, 60)
    fleet.tidepool(f"trust-copy {VOLUME} {first_back.name} --accept-loss")
    yield
    peer.start()


def paused(choose: Callable[[Server], list[int]]) -> Fault:
    def fault(server: Server, peer: Server) -> Iterator[None]:
        processes = choose(server)
        send(signal.SIGSTOP, processes)
        yield
        for process in reversed(processes):  # What serves hosts wakes before what could stop it.
            send(signal.SIGCONT, [process])
            time.sleep(0.05)

    return fault


def driver_killed(server: Server, peer: Server) -> Iterator[None]:
    send(signal.SIGKILL, server.driver())
    yield


def driver_hangs(server: Server, peer: Server) -> Iterator[None]:
    send(signal.SIGSTOP, hung := server.driver())
    yield
    wait_for("the agent has not ended its driver", lambda: server.driver() != hung)


def nonsense(server: Server, peer: Server) -> Iterator[None]:
    Path(f"/proc/{server.driver()[0]}/fd/1").write_text("nonsense\n")
    yield


def deposed(primary: Server, secondary: Server) -> Iterator[None]:
    primary.cut("input", f"ip saddr {NODES} drop")
    primary.fleet.tidepool(
        f"promote {VOLUME} --server {secondary.name} --epoch {primary.fleet.records()[VOLUME]['epoch']}"
    )
    yield
    primary.heal()


def switched(primary: Server, secondary: Server) -> Iterator[None]:
    primary.fleet.tidepool(
        f"switchover {VOLUME} --server {primary.name} --epoch {primary.fleet.records()[VOLUME]['epoch']}"
    )
    yield


def of_secondary(fault: Fault) -> Fault:
    return lambda primary, secondary: fault(secondary, primary)


FAULTS: dict[str, Fault] = {
    "primary-reaches-only-hosts": reaches_only_hosts,
    "primary-killed": killed,
    "secondary-killed": of_secondary(killed),
    "primary-wiped": wiped,
    "secondary-wiped": of_secondary(wiped),
    # A process that could not write its log would die, and so need not notice its disk.
    "primary-disk-fails": lambda primary, secondary: disk_fails(primary, secondary, beyond=1 << 20),
    "secondary-disk-fails": of_secondary(disk_fails),
    "disk-fails-and-primary-dies": dies_beside_failed_disk,
    "primary-deaf": cut("input", "drop"),
    "secondary-deaf": of_secondary(cut("input", "drop")),
    "blocks-cut": cut("output", "ip daddr {peer} meta l4proto tcp drop"),
    "primary-paused": paused(Server.processes),
    "agent-paused": paused(lambda server: [server.agent.pid]),
    "agent-killed": agent_killed,
    "agent-stopped": agent_stopped,
    "secondary-agent-stopped": of_secondary(agent_stopped),
    "driver-hangs": driver_hangs,
    "secondary-driver-hangs": of_secondary(driver_hangs),
    "driver-killed": driver_killed,
    "driver-talks-nonsense": nonsense,
    "switchover": switched,
    "primary-deposed-unawares": deposed,
    "primary-and-nodes-killed": killed_with_every_node,
}

# These need loop devices, and so root.
POWER_CUTS: dict[str, Fault] = {
    "power-cut-primary-back": both_lose_power,
    "power-cut-secondary-back": of_secondary(both_lose_power),
}

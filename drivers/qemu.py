#!/usr/bin/env python3
"""A supervisor's driver that runs one unchanged qemu-storage-daemon for each copy. See docs/drivers.md."""
import asyncio
import contextlib
import ctypes
import errno
import fcntl
import itertools
import json
import os
import socket
import struct
import subprocess
import sys
import threading
import time
import uuid
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TextIO, TypeVar

Json = dict[str, Any]
T = TypeVar("T")

# QEMU acknowledges a write that its mirror has failed. With this delay the write waits instead,
# if the connection has ended. The guard ends it at any other failure, and notes that.
RECONNECT_DELAY_S = 2**31
GUARD, OPEN, FAILED = Path(__file__).resolve().with_name("nbd_guard.py"), b"o", b"f"
# A receiver that has a former copy says in its export's description at which port that can be compared.
DIFFERENCES, COMPARES_AT, COMPARING_TIMEOUT_S = GUARD.with_name("differences.py"), "compares at port ", 60
# Mirrors share this many guards. Each takes some 6 MiB, and runs Python on one core.
MAX_GUARDS = min(8, len(os.sched_getaffinity(0)))
# A fenced receiver's daemon waits this long to be used again. Starting one would be most of a failover's work.
PARKED_S = 10
# The supervisor wants a word of each order every 8 s.
ORDER_TIMEOUT_S, REPORT_S = 5, 2
MIRROR_TIMEOUT_S = 5
GLANCE_S = 0.3
# Hosts wait while the last of the changed blocks are sent. Until a pass has been timed, the link counts as the slowest allowed.
LAST_PASS_S, LEAST_BYTES_PER_S = 1, 500_000.0
# A host's write queues behind this much of a copying. With QEMU's 16 MiB, a slow link also looked like a dead one.
IN_FLIGHT_BYTES = 2 << 20
LEAST_STEP_BYTES, MOST_STEP_BYTES = 32 << 20, 64 << 30
# Above all that the gates let through, so that readers cannot shut a writer out. QEMU would take 100.
MAX_CONNECTIONS = 4096
# So that the states of other volumes can still be saved.
KEPT_FREE_BYTES = 1 << 20
# Dropping this much from the page cache takes about a second.
CACHE_STEP_BYTES = 8 << 30
# A mark is room that is allocated far beyond a file's end. No write reaches it, a truncation frees it, and no copy has it.
# An empty file beside the image says that it has one. So a copy of the image, or of its folder, does not pass for it.
MARK_FILE, MARK_GAP_BYTES, MARK_BYTES = "blocks.mark", 16 << 30, 64 << 10
FS_IOC_FIEMAP, FALLOC_FL_KEEP_SIZE = 0xC020660B, 1
TLS_FILES = ("keys.psk", "dh-params.pem")
# The public group ffdhe2048 of RFC 7919. Without one, each daemon would spend up to seconds making its own.
DH_GROUP = """-----BEGIN DH PARAMETERS-----
MIIBCAKCAQEA//////////+t+FRYortKmq/cViAnPTzx2LnFg84tNpWp4TZBFGQz
+8yTnc4kmz75fS/jY2MMddj2gbICrsRhetPfHtXV/WVhJDP1H18GbtCFY2VVPe0a
87VXE15/V8k1mE8McODmi3fipona8+/och3xWKE2rec1MKzKT0g6eXq8CrGCsyT7
YdEIqUuyyOP7uWrat2DX9GgdT0Kj3jlN9K5W7edjcrsZCwenyO4KbXCeAvzhzffi
7MA0BM0oNC9hkXL+nOmFg/+OTxIy7vKBg8P+OxtMb61zO7X8vC7CIAXFjvGDfRaD
ssbzSibBsu/6iGtCOGEoXJf//////////wIBAg==
-----END DH PARAMETERS-----
"""


def memory_file() -> TextIO:
    """Some builds of Python lack os.memfd_create."""
    close_on_exec = 1
    return open(ctypes.CDLL(None).memfd_create(b"keys", close_on_exec))


def spawn(command: list[str], stdin: int, stdout: int = 2) -> subprocess.Popen[bytes]:
    """The child dies with us. It inherits the supervisor's lock, so that no other driver starts while it lives."""
    return subprocess.Popen(["setpriv", "--pdeathsig=KILL", *command], stdin=stdin, stdout=stdout, close_fds=False)


def link_keys(folder: Path) -> None:
    """QEMU wants files for TLS. They are links to its input, which is in memory, so no key reaches a disk."""
    for link in (folder / name for name in TLS_FILES):
        if not link.is_symlink():
            link.symlink_to("/proc/self/fd/0")


def set_key(keys: int, key: str) -> None:
    os.pwrite(keys, f"{DH_GROUP}qemu:{key}\n".encode(), 0)


def listening() -> socket.socket:
    listener = socket.create_server((HOST, 0), family=socket.AF_INET6 if ":" in HOST else socket.AF_INET)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return listener


async def end(process: subprocess.Popen[bytes] | None) -> None:
    """It ends only once the disk has answered it."""
    if process:
        process.kill()
        while process.poll() is None:
            await asyncio.sleep(0.002)


class Guard:
    """A process that carries some of the mirrors' blocks."""

    def __init__(self) -> None:
        self.socket, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self.socket.setblocking(False)  # One that hangs must not stop the driver.
        with theirs:
            self.process = spawn([sys.executable, "-IS", str(GUARD)], theirs.fileno())


class Route:
    """Leads to a receiver, by way of a guard."""

    def __init__(self, order: Json) -> None:
        self.name, self.state, self.export = f"tidepool-{uuid.uuid4()}", "copying", order["volume"]
        family, *_, address = socket.getaddrinfo(order["host"], order["port"], flags=socket.AI_NUMERICHOST)[0]
        # The listener outlives its one connection, so that nobody else can take the guard's place.
        self.to_guard, self.to_peer = socket.socket(socket.AF_UNIX), socket.socket(family)
        self.to_guard.bind(f"\0{self.name}")
        self.to_guard.listen()
        self.to_peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.to_peer.setblocking(False)
        self.to_peer.connect_ex(address)
        self.to_peer.setblocking(True)
        self.tally, turn = memory_file(), next(TURNS)
        if turn not in GUARDS or GUARDS[turn].process.poll() is not None:
            GUARDS[turn] = Guard()
        self.guard = GUARDS[turn]
        ends = [self.to_guard.fileno(), self.to_peer.fileno(), self.tally.fileno()]
        socket.send_fds(self.guard.socket, [order["key"].encode()], ends)

    def replies(self) -> int:
        """The guard's count of what the receiver has answered."""
        return 0 if self.tally.closed else os.lseek(self.tally.fileno(), 0, os.SEEK_CUR)

    def news(self) -> bytes:
        ended = self.tally.closed or self.guard.process.poll() is not None
        return FAILED if ended else os.pread(self.tally.fileno(), 1, 0)

    def description(self) -> str:
        return os.pread(self.tally.fileno(), 64, 1).decode(errors="replace")

    async def opens(self) -> bool:
        """Whether the receiver greets in time. A daemon that waited for that would serve nobody meanwhile."""
        end = time.monotonic() + MIRROR_TIMEOUT_S
        while not self.news() and time.monotonic() < end:
            await asyncio.sleep(0.02)
        return self.news() == OPEN

    def close(self) -> None:
        """The guard can send nothing more, even if it is paused."""
        for end in self.to_peer, self.to_guard:
            with end, contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
        self.tally.close()


class Daemon:
    """One qemu-storage-daemon, from its start until a fence. One that has only received can be parked instead."""

    def __init__(self, image: Path, folder: Path) -> None:
        self.keys = memory_file()
        self.image, self.opened, self.disk_failure = image, image.stat(), ""
        set_key(self.keys.fileno(), os.urandom(16).hex())
        self.monitor, theirs = socket.socketpair()
        with theirs, listening() as listener:
            theirs.set_inheritable(True)
            listener.set_inheritable(True)
            self.listens_on: int = listener.getsockname()[1]
            command = ["--blockdev", json.dumps({"driver": "file", "node-name": "file", "filename": str(image)})]
            # A quorum of one changes no request, but is the only node that tells of each that fails.
            command += ["--blockdev", "quorum,node-name=watch,children.0=file,vote-threshold=1,read-pattern=fifo"]
            command += ["--blockdev", "raw,node-name=disk,file=watch"]
            command += [
                "--nbd-server",
                f"addr.type=fd,addr.str={listener.fileno()},tls-creds=tls,max-connections={MAX_CONNECTIONS}",
            ]
            command += ["--chardev", f"socket,id=qmp,fd={theirs.fileno()}", "--monitor", "chardev=qmp"]
            tls = {"qom-type": "tls-creds-psk", "id": "tls", "endpoint": "server", "dir": str(folder)}
            self.process = spawn(["qemu-storage-daemon", "--object", json.dumps(tls), *command], self.keys.fileno())
        self.receives, self.paused, self.killed, self.parked_at = False, False, False, 0.0
        self.to_mirror: Route | None = None
        self.to_spare: Route | None = None
        self.filling: asyncio.Task[bool] | None = None
        self.filled: Route | None = None
        self.spare_ends, self.exporting = asyncio.Queue[bool](), asyncio.Lock()
        self.looking: asyncio.Task[None] | None = None
        self.joining: asyncio.Task[None] | None = None
        self.comparer: subprocess.Popen[bytes] | None = None
        self.passed, self.uncompared = asyncio.Event(), 0
        self.port, self.mirror, self.top, self.left = 0, "none", "disk", 0
        self.progress: dict[str, tuple[object, float]] = {}
        self.answers, self.asking = asyncio.Queue[Json](), asyncio.Lock()

    async def greet(self) -> None:
        reader, self.writer = await asyncio.open_unix_connection(sock=self.monitor)
        self.listener = asyncio.create_task(self.listen(reader))
        await self.ask("qmp_capabilities")
        await self.ask("block-dirty-bitmap-add", node="disk", name="changed")
        self.own_sockets = self.sockets()

    def sockets(self) -> set[str]:
        files = f"/proc/{self.process.pid}/fd"
        return {link for name in os.listdir(files) if (link := os.readlink(f"{files}/{name}")).startswith("socket")}

    async def park(self) -> bool:
        """Returns whether it is now as a new one. A connection that has shown the old key could open the next export."""
        set_key(self.keys.fileno(), os.urandom(16).hex())
        self.receives = False
        await end(self.comparer)
        await self.unexport(for_good=True)
        await self.ask("block-dirty-bitmap-clear", node="disk", name="changed")
        return not self.disk_failure and not self.looking and self.sockets() == self.own_sockets

    def has_open(self, image: Path) -> bool:
        found = image.stat()
        same = os.path.samestat(self.opened, found) and self.opened.st_size == found.st_size
        return same and not self.killed and self.process.poll() is None

    async def listen(self, reader: asyncio.StreamReader) -> None:
        try:
            while line := await reader.readline():
                message = json.loads(line)
                event, data = message.get("event"), message.get("data")
                if event == "BLOCK_JOB_COMPLETED" and data["type"] == "backup" and "error" not in data:
                    self.passed.set()
                elif event in ("BLOCK_JOB_ERROR", "BLOCK_JOB_COMPLETED") and data["device"] == "fill":
                    self.spare_ends.put_nowait(event == "BLOCK_JOB_COMPLETED" and "error" not in data)
                elif event in ("BLOCK_JOB_ERROR", "BLOCK_JOB_COMPLETED"):
                    self.mirror = "broken"
                    self.process.kill()  # It would go on alone.
                elif event == "QUORUM_REPORT_BAD" and (data["type"] != "read" or self.mirror == "synced"):
                    self.disk_failure = f"the disk has failed a {data['type']}"  # An only copy outlives a bad sector.
                elif "return" in message or "error" in message:
                    self.answers.put_nowait(message)
        except (OSError, ValueError):
            pass  # It was killed in mid-line.
        self.answers.put_nowait({"error": {"desc": "the daemon has exited"}})

    async def ask(self, command: str, **arguments: object) -> Any:
        named = {name.replace("_", "-"): value for name, value in arguments.items()}
        async with self.asking:
            self.writer.write(json.dumps({"execute": command, "arguments": named}).encode())
            answer = await self.answers.get()
        if "error" in answer:
            raise OSError(f"{command}: {answer['error']['desc']}")
        return answer["return"]

    async def export(self, name: str, **more: str) -> None:
        writes = {"writable": True, "writethrough": True}
        await self.ask("block-export-add", type="nbd", id="export", node_name=self.top, name=name, **writes, **more)
        self.port = self.listens_on

    async def unexport(self, for_good: bool = False) -> None:
        await self.ask("block-export-del", id="export", mode="hard")
        if for_good:
            self.port = 0
        while await self.ask("query-block-exports"):
            await asyncio.sleep(0.005)

    async def add_node(self, name: str, route: Route, reconnect_delay: int) -> None:
        server = {"type": "unix", "path": route.name, "abstract": True}
        await self.ask(
            "blockdev-add",
            driver="nbd",
            node_name=name,
            server=server,
            export=route.export,
            reconnect_delay=reconnect_delay,
        )

    async def mirror_to(self, order: Json) -> None:
        self.to_mirror, self.mirror = Route(order), "copying"
        if self.port:
            self.joining = asyncio.create_task(self.join(self.to_mirror, order))
        else:
            await self.add_node("peer", self.to_mirror, RECONNECT_DELAY_S)
            await self.start_mirror(order["copy"])

    async def join(self, route: Route, order: Json) -> None:
        """Begins to mirror a copy that is being served, whose hosts must not wait for a receiver that is out of reach."""
        try:
            if not await route.opens():
                raise OSError("it cannot be reached")
            await self.add_node("peer", route, RECONNECT_DELAY_S)
            if order["copy"] and not route.description().startswith(COMPARES_AT):
                return await self.start_mirror(True)
            if order["copy"]:
                await self.send_differences(order, route.description().removeprefix(COMPARES_AT))
            await self.catch_up(order["volume"])
        except OSError as failure:
            print(f"{order['volume']}: no mirror at {order['host']}: {failure}", file=sys.stderr)
            self.mirror = "broken"

    def compare(self, role: str, stdin: int, stdout: int, *arguments: str) -> subprocess.Popen[bytes]:
        with open(os.open(self.image, os.O_RDWR)) as image:
            if not os.path.samestat(self.opened, os.fstat(image.fileno())):
                raise OSError(f"{self.image} is no longer the file that was opened")
            os.set_inheritable(image.fileno(), True)
            command = [sys.executable, "-BESs", str(DIFFERENCES), role, str(image.fileno()), *arguments]
            self.comparer = spawn(command, stdin, stdout)
            return self.comparer

    async def receive_beside(self, former: Path, volume: str) -> None:
        """Only for an image that has just been made."""
        with listening() as listener:
            self.compare("receive", self.keys.fileno(), listener.fileno(), str(former))
            port = listener.getsockname()[1]
        await self.export(volume, description=f"{COMPARES_AT}{port}")

    async def send_differences(self, order: Json, port: str) -> None:
        """Leaves the receiver with all blocks but those that hosts write meanwhile. No host waits for it."""
        await self.ask("block-dirty-bitmap-clear", node="disk", name="changed")
        with memory_file() as key, memory_file() as tally:
            os.write(key.fileno(), order["key"].encode())
            sender = self.compare("send", key.fileno(), tally.fileno(), order["host"], port)
            since = time.monotonic()
            while sender.poll() is None and time.monotonic() - since < COMPARING_TIMEOUT_S:
                left = self.opened.st_size - os.lseek(tally.fileno(), 0, os.SEEK_CUR)
                since, self.uncompared = since if left == self.uncompared else time.monotonic(), left
                await asyncio.sleep(0.05)
        self.uncompared = 0
        if sender.poll() != 0:
            raise OSError("its former copy could not be compared")

    async def catch_up(self, volume: str) -> None:
        """QEMU's mirror takes no bitmap, so backups send the changed blocks first. No host writes between the two."""
        before, bytes_per_s = float("inf"), LEAST_BYTES_PER_S
        while (left := await self.changed_bytes()) > bytes_per_s * LAST_PASS_S:
            if left > before / 2:  # Hosts write nearly as fast as this sends.
                return await self.start_mirror(True)
            before, began = left, time.monotonic()
            await self.send_changed()
            bytes_per_s = left / (time.monotonic() - began)
        await self.unexport()
        await self.send_changed()
        await self.start_mirror(False)
        await self.export(volume)

    async def changed_bytes(self) -> int:
        nodes = await self.ask("query-named-block-nodes", flat=True)
        return sum(bitmap["count"] for node in nodes for bitmap in node.get("dirty-bitmaps", []))

    async def send_changed(self) -> None:
        self.passed.clear()
        await self.ask(
            "blockdev-backup",
            job_id=f"pass-{uuid.uuid4()}",
            device="disk",
            target="peer",
            sync="incremental",
            bitmap="changed",
            x_perf={"max-workers": 8, "max-chunk": IN_FLIGHT_BYTES // 8},
        )
        await self.passed.wait()

    async def start_mirror(self, copy: bool) -> None:
        self.top = "mirrored"
        await self.ask(
            "blockdev-mirror",
            job_id="job",
            device="disk",
            target="peer",
            filter_node_name=self.top,
            sync="full" if copy else "none",
            copy_mode="write-blocking",
            buf_size=IN_FLIGHT_BYTES,
        )

    async def fill(self, volume: str, route: Route, earlier: asyncio.Task[bool] | None) -> bool:
        """Runs a second mirror, whose failure harms nothing. Returns whether it left the spare the same."""
        if earlier:
            await earlier
        name = f"spare-{os.urandom(8).hex()}"
        try:
            if await route.opens():
                await self.put_in_front(volume)
                await self.add_node(name, route, 0)
                self.spare_ends = asyncio.Queue()
                await self.ask(
                    "blockdev-mirror",
                    job_id="fill",
                    device="front",
                    target=name,
                    sync="full",
                    copy_mode="write-blocking",
                    buf_size=IN_FLIGHT_BYTES,
                    on_source_error="stop",
                    on_target_error="stop",
                )
                self.filled = route
                if await self.spare_ends.get():
                    return True
                await self.end_fill(volume, route)
                await self.ask("blockdev-del", node_name=name)
        except OSError as failure:
            print(f"{volume}: the spare cannot be filled: {failure}", file=sys.stderr)
        self.progress.pop("fill", None)
        route.state = "broken"
        return False

    async def end_fill(self, volume: str, route: Route) -> None:
        """QEMU corrupts its heap if a mirror ends while a host's write is under way."""
        route.close()
        async with self.exporting:
            if self.port:
                await self.unexport()
            await self.ask("block-job-cancel", device="fill", force=True)
            while any(job["device"] == "fill" for job in await self.ask("query-block-jobs")):
                await asyncio.sleep(0.005)
            if self.port:
                await self.export(volume)

    async def put_in_front(self, volume: str) -> None:
        """QEMU mirrors only a topmost node, and each only once."""
        async with self.exporting:
            if self.top != "front" and self.port:
                await self.ask("blockdev-add", driver="raw", node_name="front", file=self.top)
                await self.unexport()
                self.top = "front"
                await self.export(volume)

    async def glance(self) -> None:
        """A daemon that starts a job waits for its disk first. Other orders must not wait for that."""
        if not self.looking:
            self.looking, self.asked_at = asyncio.create_task(self.look()), time.monotonic()
        done, _ = await asyncio.wait([self.looking], timeout=GLANCE_S)
        if done:
            self.looking = None
            done.pop().result()
        elif time.monotonic() - self.asked_at > ORDER_TIMEOUT_S:
            raise OSError("the daemon does not answer")

    def check_disk(self) -> None:
        """After a failed write the two copies may differ, and after a failed sync QEMU fails every later one."""
        if self.disk_failure:
            raise OSError(self.disk_failure)
        if not os.path.samestat(self.opened, self.image.stat()):
            raise OSError(f"{self.image} is no longer the file that was opened")

    async def look(self) -> None:
        if self.to_mirror and self.to_mirror.news() == FAILED:
            self.mirror = "broken"
        if self.joining and self.joining.done():
            self.joining.result()
        if self.mirror == "broken":
            return
        try:
            jobs = await self.ask("query-block-jobs")
        except OSError:
            if self.mirror == "broken":
                return
            raise
        self.left = self.uncompared + sum(job["len"] - job["offset"] for job in jobs if not job["ready"])
        for job in jobs:
            name, now = job["device"], time.monotonic()
            route = self.filled if name == "fill" else self.to_mirror
            mark = job["offset"], route and route.replies()  # The offset stands still during one large write.
            before, since = self.progress.get(name, (None, now))
            if mark != before or job["offset"] == job["len"]:
                self.progress[name] = mark, (since := now)
            state = "broken" if now - since > MIRROR_TIMEOUT_S else "synced" if job["ready"] else "copying"
            if name != "fill" and self.mirror != "broken":
                self.mirror = state
                if state == "synced" and job["status"] == "ready" and name == "job" and not self.paused:
                    # Each write mirrors itself from now on. The job would only wake ten times a second.
                    self.paused = True
                    await self.ask("block-job-pause", device=name)
            elif name == "fill" and self.filled and self.filled.state != "broken":
                self.filled.state = state

    async def drain(self) -> Json:
        """Says which of the mirror and the spare now have just the same blocks."""
        if not self.port:
            return {}
        if self.to_spare:  # If it hung for the whole order, the pair would be broken up.
            asyncio.get_running_loop().call_later(ORDER_TIMEOUT_S / 2, self.to_spare.close)
        async with self.exporting:
            await self.unexport(for_good=True)
        await self.look()
        self.check_disk()
        same = {"mirror": "synced"} if self.mirror == "synced" else {}
        if same and self.filling and self.to_spare and self.to_spare.state == "synced":
            with contextlib.suppress(OSError):  # It may just have failed.
                await self.ask("block-job-cancel", device="fill")  # A job that is ready finishes first.
            same |= {"spare": "synced"} if await self.filling else {}
        return same

    async def kill(self) -> None:
        self.killed = True
        self.process.kill()
        for task in filter(None, (self.joining, self.filling, self.looking)):
            task.cancel()
        for route in filter(None, (self.to_mirror, self.to_spare)):
            route.close()
        await end(self.comparer)
        await end(self.process)
        self.keys.close()


def has_mark(path: Path) -> bool:
    try:
        with open(path) as file:
            query = struct.pack("QQ16x", path.stat().st_size + MARK_GAP_BYTES, MARK_BYTES)
            return bool(struct.unpack("20xI8x", fcntl.ioctl(file, FS_IOC_FIEMAP, query))[0])
    except OSError as failure:
        if failure.errno in (errno.ENOENT, errno.EOPNOTSUPP, errno.ENOTTY, errno.EFBIG):
            return False
        raise  # A failing disk is no proof of a change.


def mark(image: Path) -> None:
    """The empty file is made only once the mark is on the disk. A full disk, or tmpfs, may take none."""
    sign = image.with_name(MARK_FILE)
    with contextlib.suppress(OSError):
        sign.unlink(missing_ok=True)
        with open(os.open(image, os.O_RDWR)) as file:
            start, length = ctypes.c_int64(image.stat().st_size + MARK_GAP_BYTES), ctypes.c_int64(MARK_BYTES)
            if ctypes.CDLL(None).fallocate(file.fileno(), FALLOC_FL_KEEP_SIZE, start, length) or not has_mark(image):
                return
            os.fsync(file)
        with open(os.open(sign, os.O_RDWR | os.O_CREAT, 0o600)) as file:
            os.fsync(file)


def is_altered(image: Path, order: Json) -> bool:
    """A mark that this process has seen counts even if the empty file has gone with it."""
    volume, signed = order["volume"], image.with_name(MARK_FILE).exists()
    if order["order"] in ("create", "accept"):
        MARKED.pop(volume, None)
    if (signed or MARKED.get(volume) == image) and not has_mark(image):
        return True
    if not signed and order["order"] == "fence":
        mark(image)
    if image.with_name(MARK_FILE).exists():
        MARKED[volume] = image
    return False


def step_towards(file: int, size: int, step: int) -> bool:
    """Returns whether the file has that size now."""
    now, disk = os.fstat(file).st_size, os.fstatvfs(file)
    if now >= size:
        os.ftruncate(file, max(size, now - step))
    elif size - now + KEPT_FREE_BYTES > disk.f_bavail * disk.f_frsize:
        raise OSError(errno.ENOSPC, f"the disk has no room for {size} bytes")
    else:
        os.posix_fallocate(file, now, min(step, size - now))
    os.fsync(file)
    return abs(size - now) <= step


async def patiently(order: Json, wait: Awaitable[T]) -> T:
    """For a wait that is not this program's doing. The supervisor judges the disk itself, and a restart would not hurry it."""
    task = asyncio.ensure_future(wait)
    while not (await asyncio.wait([task], timeout=REPORT_S))[0]:
        say(order, {"working": True})
    return task.result()


async def on_disk(order: Json, work: Callable[..., T], *arguments: object, **named: object) -> T:
    return await patiently(order, asyncio.wrap_future(THREADS.submit(work, *arguments, **named)))


async def resize(file: int, size: int, order: Json) -> None:
    """Terabytes can take minutes, so it goes in steps of under a second, and tells the supervisor of each."""
    step, began = LEAST_STEP_BYTES, time.monotonic()
    while not await on_disk(order, step_towards, file, size, step):
        say(order, {"working": True})
        step = min(2 * step, MOST_STEP_BYTES) if time.monotonic() - began < 0.4 else max(step // 2, LEAST_STEP_BYTES)
        began = time.monotonic()


async def create(image: Path, order: Json) -> None:
    """It takes all its room at once, as a mirror must not fail a write."""
    await on_disk(order, image.parent.mkdir, exist_ok=True)
    with open(await on_disk(order, os.open, image, os.O_RDWR | os.O_CREAT, 0o600)) as file:
        try:
            await resize(file.fileno(), 0, order)
            await resize(file.fileno(), order["size"], order)
        except OSError:
            await on_disk(order, discard, image)
            await resize(file.fileno(), 0, order)
            raise


async def forget_cache(image: Path, order: Json) -> None:
    """Linux keeps a page whose write has failed, as if it were on the disk. Hosts and mirrors must not be given it."""
    with contextlib.suppress(FileNotFoundError), open(await on_disk(order, os.open, image, os.O_RDONLY)) as file:
        with contextlib.suppress(OSError):
            await on_disk(order, os.fdatasync, file)
        for start in range(0, os.fstat(file.fileno()).st_size, CACHE_STEP_BYTES):
            if start:
                say(order, {"working": True})
            await on_disk(order, os.posix_fadvise, file.fileno(), start, CACHE_STEP_BYTES, os.POSIX_FADV_DONTNEED)


def discard(file: Path) -> None:
    """The room is freed when the file is closed, which can take long too. Nothing waits for that."""
    with contextlib.suppress(FileNotFoundError):
        held = os.open(file, os.O_PATH | os.O_NOFOLLOW)
        try:
            file.unlink()
        finally:
            threading.Thread(target=os.close, args=(held,)).start()


def drop(image: Path) -> None:
    for name in (image.name, MARK_FILE, *TLS_FILES):
        discard(image.with_name(name))


async def obey(order: Json) -> Json:
    verb, image = order["order"], Path(order["folder"], "blocks.raw")
    daemon = DAEMONS.get(image)
    state: Json = {"port": 0, "mirror": "none", "spare": "none"}
    if verb != "fence" and (parked := PARKED.pop(order["volume"], None)):
        if verb in ("serve", "receive", "mirror") and not daemon and parked.has_open(image):
            daemon = DAEMONS[image] = parked
            parked.image = image
        else:
            await patiently(order, parked.kill())
    is_new = CREATED.pop(order["volume"], None) == image
    if verb == "create":
        await create(image, order)
        await on_disk(order, mark, image)
        CREATED[order["volume"]] = image
    elif verb == "accept":
        await on_disk(order, mark, image)
    elif verb == "drop":
        await on_disk(order, drop, image)
        KNOWN.pop(image, None)
        MARKED.pop(order["volume"], None)
    elif verb == "fence":
        if daemon:
            if order["drain"]:
                state |= await asyncio.wait_for(daemon.drain(), ORDER_TIMEOUT_S)
            if not await park(daemon, order["volume"]):
                await patiently(order, daemon.kill())  # It ends only once the disk has answered it.
        if daemon.disk_failure if daemon else image not in KNOWN:  # The driver before may have died with a failure.
            await forget_cache(image, order)
        DAEMONS.pop(image, None)
    else:
        daemon = daemon or await start(image, order)
        await asyncio.wait_for(direct(daemon, order, is_new), ORDER_TIMEOUT_S)
        state = {
            "port": daemon.port,
            "mirror": daemon.mirror,
            "spare": daemon.to_spare.state if daemon.to_spare else "none",
            "left": daemon.left,
            "cached": True,
        }
    if not image.exists():
        return {"size": 0, **state}
    found = image.stat()
    if verb != "renew" or KNOWN.get(image) != found.st_blocks:
        if await on_disk(order, is_altered, image, order):
            state |= {"altered": True, "mirror": "none", "spare": "none"}
    KNOWN[image] = None if "altered" in state else found.st_blocks
    return {"size": found.st_size, "changes": found.st_mtime_ns, **state}


async def park(daemon: Daemon, volume: str) -> bool:
    with contextlib.suppress(OSError, asyncio.TimeoutError):
        if daemon.receives and daemon.port and await asyncio.wait_for(daemon.park(), 1):
            PARKED[volume] = daemon
            daemon.parked_at = time.monotonic()
            return True
    return False


async def end_parked() -> None:
    """One leaves the table only when it has ended, as it keeps the next from opening its image."""
    while True:
        await asyncio.sleep(PARKED_S / 2)
        for volume, daemon in list(PARKED.items()):
            if PARKED.get(volume) is daemon and time.monotonic() - daemon.parked_at > PARKED_S:
                await daemon.kill()
                if PARKED.get(volume) is daemon:
                    del PARKED[volume]


async def start(image: Path, order: Json) -> Daemon:
    """Daemons that all started at once would share the cores until each ran out of time, and then begin again."""
    # The subfolder for a new copy goes at a fence, which the daemon may outlive.
    folder = image.parent.parent if image.parent.with_name("state.json").is_file() else image.parent
    await on_disk(order, link_keys, folder)
    await patiently(order, STARTS.acquire())
    try:
        daemon = DAEMONS[image] = Daemon(image, folder)
        await patiently(order, asyncio.wait_for(daemon.greet(), ORDER_TIMEOUT_S))
        say(order, {"working": True})
        return daemon
    finally:
        STARTS.release()


async def direct(daemon: Daemon, order: Json, is_new: bool) -> None:
    match order["order"]:
        case "serve" | "receive":
            daemon.receives = order["order"] == "receive"
            set_key(daemon.keys.fileno(), order["key"])
            former = daemon.image.parent.with_name(daemon.image.name)
            if is_new and daemon.receives and daemon.image.parent.name == "incoming" and former.is_file():
                await daemon.receive_beside(former, order["volume"])
            else:
                await daemon.export(order["volume"])
        case "mirror":
            await daemon.mirror_to(order)
        case "fill":
            daemon.to_spare = Route(order)
            daemon.filling = asyncio.create_task(daemon.fill(order["volume"], daemon.to_spare, daemon.filling))
        case "abandon":
            if daemon.to_spare:
                daemon.to_spare.close()
                daemon.spare_ends.put_nowait(False)  # A job that has nothing to send would never notice.
            daemon.to_spare = None
        case "renew":
            await daemon.glance()
            daemon.check_disk()
        case verb:
            raise ValueError(f"unknown order {verb}")


def say(order: Json, fields: Json) -> None:
    print(json.dumps({"id": order["id"], **fields}), flush=True)


async def answer(order: Json) -> None:
    try:
        state = await obey(order)
    except Exception as failure:  # An order with no answer would end every volume.
        state = {"error": f"{order['order']}: {failure!r}"}
    say(order, state)


async def main() -> None:
    orders = asyncio.StreamReader()
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(orders), sys.stdin)
    tasks = {asyncio.create_task(end_parked())}
    while line := await orders.readline():
        tasks.add(task := asyncio.create_task(answer(json.loads(line))))
        task.add_done_callback(tasks.discard)
        await asyncio.sleep(0)  # Starting a hundred daemons in one turn would hold up every renewal.


HOST = sys.argv[1]
DAEMONS: dict[Path, Daemon] = {}
PARKED: dict[str, Daemon] = {}
GUARDS: dict[int, Guard] = {}
TURNS = itertools.cycle(range(MAX_GUARDS))
STARTS = asyncio.Semaphore(4 * len(os.sched_getaffinity(0)))
# A volume has one order at a time, so none queues behind another's sync. Threads are made only when all are busy.
THREADS = ThreadPoolExecutor(10_000)
# The room that each image took when it was last seen unaltered. Looking for its mark can wait for the disk.
KNOWN: dict[Path, int | None] = {}
# Each volume's image that was last seen with its mark.
MARKED: dict[str, Path] = {}
# Each volume's image that has had no order since it was made.
CREATED: dict[str, Path] = {}
asyncio.run(main())

"""Additions to rig.py: slow disks, many volumes, paths that reorder, and guests that never connect again."""
from more import *
import ctypes
import heapq
import http.client
import itertools
import select
import socket

HERE = Path(__file__).parent
# Each program runs with its own flags. A supervising agent needs the optimizing compiler.
del os.environ["TIDEPOOL_JAVA_OPTS"]


def within(machine, task):
    """Runs the task in this thread, in that machine's network."""
    setns = ctypes.CDLL(None).setns
    with open("/proc/thread-self/ns/net") as home, open(f"/run/netns/{machine.name}") as there:
        setns(there.fileno(), 0)
        try:
            return task()
        finally:
            setns(home.fileno(), 0)


def with_slow_disks():
    """Call it before `fleet`. Then `slow(server, ms)` makes each of that server's syncs take that much longer."""
    sh(f"gcc -shared -fPIC -O2 -o {W}/slow.so {HERE}/slow.c -ldl")
    plain = Server.start

    def start(server):
        os.environ.update(LD_PRELOAD=f"{W}/slow.so", SLOW_DISK=f"{W}/{server.name}.slow")
        plain(server)
        del os.environ["LD_PRELOAD"], os.environ["SLOW_DISK"]

    Server.start = start


def slow(server, ms):
    (W / f"{server.name}.slow").write_text(str(ms))


def said(server, words):
    return [line for line in Path(f"{server.name}.log").read_text().splitlines() if words in line]


class Local(http.client.HTTPConnection):
    def connect(self):
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(70)
        self.sock.connect(self.path)


def call(server, name, /, **body):
    """Calls that server's agent."""
    agent = Local("agent")
    agent.path = str(server.data / "agent.sock")
    headers = {"Content-Type": "application/json"}
    if name == "put":
        headers["Idempotency-Key"] = f"{time.time():.6f}-{random.getrandbits(32)}"
    with contextlib.closing(agent):
        agent.request("POST", f"/v1/{name}", json.dumps(body), headers)
        return json.loads(agent.getresponse().read())


def many(count, first, second=None, size="1M"):
    """Makes so many volumes, and waits until each has its copies."""
    volumes = [f"v{i}" for i in range(count)]
    Path("volumes.csv").write_text(
        "volume,primary,secondary\n" + "".join(f"{v},{first.name},{second.name if second else ''}\n" for v in volumes)
    )
    t("create --csv volumes.csv")
    for volume in volumes:
        for key, value in (("size", size), ("writers", "hosts")):
            put = dict(volume=volume, server=first.name, epoch=1, key=key, value=value)
            until(lambda: call(first, "put", **put)["outcome"] == "ok", 20, "a put", 1)
    # A primary that starts with a volume's empty folder opens it, as if a host had asked. That spares a `connect` for each.
    first.stop()
    for volume in volumes:
        (first.data / "volumes" / volume).mkdir(exist_ok=True)
    first.start()
    made = (
        lambda v: (r := record(v))[0] > 1 and r[2]
        if second
        else (state := first.state(v)) and state["whole"] and not state.get("partial")
    )
    for volume in volumes:
        until(lambda: made(volume), 90, f"the copies of {volume}", 0.5)
    return volumes


def detour(first, second, delay):
    """Leads the two supervisors' datagrams to each other through this process. Each takes delay() seconds, and none is lost."""

    def tun(server, other):
        def make():
            device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
            fcntl.ioctl(device, 0x400454CA, struct.pack("16sH22x", b"detour", 0x1001))
            return device

        device = within(server, make)
        sh(
            f"{server.inside} sh -c 'echo 0 >/proc/sys/net/ipv4/conf/all/rp_filter; echo 0 >/proc/sys/net/ipv4/conf/detour/rp_filter;"
            f" ip link set detour up txqueuelen 10000 && ip route add {other.address} dev detour table 7'"
        )
        return device

    one, two = tun(first, second), tun(second, first)
    if os.fork() == 0:
        os.nice(-10)
        held, order = [], itertools.count()
        while True:
            for device in select.select([one, two], [], [], max(0, held[0][0] - time.monotonic()) if held else None)[0]:
                with contextlib.suppress(BlockingIOError):
                    while True:
                        packet = os.read(device, 4096)
                        heapq.heappush(held, (time.monotonic() + delay(), next(order), one + two - device, packet))
            while held and held[0][0] <= time.monotonic():
                os.write(*heapq.heappop(held)[2:])
    for server in (first, second):
        sh(f"{server.inside} ip rule add ipproto udp dport 7500 table 7")


def opened(host, port, volume, seconds=10):
    """A plain NBD connection from that host, or None."""
    handle, stop = nbd.NBD(), time.time() + seconds
    handle.set_export_name(volume)
    with contextlib.suppress(nbd.Error):
        within(host, lambda: handle.aio_connect_tcp("127.0.0.1", str(port)))
        while handle.aio_is_connecting() and time.time() < stop:
            handle.poll(100)
    return handle if handle.aio_is_ready() else None


def plain_disk(host, volume):
    """As `Disk`, for a guest that never connects again, as under Debian's libvirt."""
    disk = connect(host, volume)
    disk.nbd = opened(host, disk.port, volume, 40) or end(2, "the volume does not open")
    return disk


def on_disk(server, volume, size=4096):
    with contextlib.suppress(OSError), open(server.blocks(volume), "rb") as file:
        return letters(file.read(size))


def take_back(server, volume, letter):
    """Follows docs/copies.md, for the copy in that server's trash that begins with this letter."""
    images = [each for each in server.data.rglob("blocks.raw") if each.read_bytes()[:1] == letter.encode()]
    images or end(1, f"no file of {server.name} has the acknowledged write {letter}")
    entry, listed = images[0].parent.name, t(f"trash --data {server.data}")
    say(listed)
    entry in listed or end(1, "the trash does not list it")
    server.stop()
    say(t(f"take-back {entry} {volume} --data {server.data}"))
    say(t(f"trust-copy {volume} {server.name} --accept-loss"))
    server.start()

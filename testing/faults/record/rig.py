"""A cluster of three zones, its clients (Java, agents, HTTPS, gRPC) and a recorder. Run through ./run.sh."""
import asyncio
import collections
import glob
import itertools
import json
import os
import random
import re
import shutil
import signal
import ssl
import subprocess
import sys
import time
import grpc

HOME = os.getcwd()
TP = HOME + "/tidepool"
HERE = os.path.dirname(os.path.abspath(__file__))
W = os.environ["W"]
LIB = max(glob.glob(HOME + "/.tidepool/builds/*/"), key=os.path.getmtime)
AGED = os.environ.get("AGED", "$^")
CF = W + "/cluster"
now = time.monotonic_ns
T0 = time.monotonic()
sleep = asyncio.sleep
H = open(W + "/history.jsonl", "w")
uid = itertools.count(1)


def log(*a):
    print("[%6.1f]" % (time.monotonic() - T0), *a, flush=True)


def rec(r):
    H.write(json.dumps(r, separators=(",", ":")) + "\n")
    return r


def ans(r):
    return r["out"] in ("ok", "refused")


def pad(x):
    return x.ljust(int(x.split("~")[1]), ".") if "~" in x else x


def unpad(x):
    h = x.split(".")[0]
    return h if pad(h) == x else "CORRUPT"


NODES = {}
SERVERS = {}
P = {}
RULES = {}
TOKEN = {}
PROXIED = set()


def aged(n):
    "AGED matches the agents and Java clients that run the release in OLD."
    return os.environ["OLD"] if re.match(AGED, n) else None


def spawn(n, *a):
    P[n] = subprocess.Popen(
        [aged(n) + "/tidepool" if aged(n) else TP, *a],
        stdout=open(f"{W}/{n}.log", "a"),
        stderr=subprocess.STDOUT,
        stdin=subprocess.DEVNULL,
        env=dict(os.environ, TIDEPOOL_JAVA_OPTS="-XX:TieredStopAtLevel=1"),
    )


def start(n, name=None):
    "With a name, n is a clone of that node: it has a disk, marks and a port of its own."
    if n in P:
        return
    name = name or n
    if name in NODES:
        z, r, ip = NODES[name]
        spawn(
            n,
            "node",
            "--name",
            name,
            "--zone",
            z,
            "--rack",
            r,
            "--machine",
            "m" + name,
            "--address",
            ip + (port(n) if n == name else ":7401"),
            "--bind",
            ip + (":7400" if n == name else ":7401"),
            "--data",
            data(n),
            "--cluster",
            CF,
            "--marks",
            f"/dev/shm/{n}",
            "--no-rehearsal",
        )
    else:
        s = n[2:]
        z, r, ip = SERVERS[s]
        spawn(
            n,
            "agent",
            "--server",
            s,
            "--data",
            f"{W}/{n}",
            "--cluster",
            f"{W}/cred/{s}.credential",
            "--zone",
            z,
            "--rack",
            r,
            "--bind",
            ip,
            "--no-rehearsal",
        )


async def kill(n, sig=9):
    p = P.pop(n, None)
    if not p:
        return
    if p.poll() is not None:
        log("EXITED BY ITSELF", n, p.returncode)
        rec(dict(op="crash", n=n, rc=p.returncode, t0=now()))
    p.send_signal(sig)
    while p.poll() is None:
        await sleep(0.02)


LOOP = os.environ.get("LOOP") == "1"


def data(n):
    return f"{W}/{n}/d" if LOOP else f"{W}/{n}"


async def sh(c):
    p = await asyncio.create_subprocess_shell(c)
    if await p.wait():
        print("set-up failed", c, flush=True)
        H.flush()
        os._exit(2)


def img(n):
    return f"/dev/shm/{n}.img"


async def newdisk(n):
    "With LOOP=1 each node has an ext4 image of its own, so that snapshots and power cuts are real."
    if LOOP:
        await sh(
            f"mkdir -p {W}/{n}; ! mountpoint -q {W}/{n} || umount {W}/{n}; rm -f {img(n)}; truncate -s 600M {img(n)} && mkfs.ext4 -q -J size=4 -E lazy_itable_init=1,nodiscard {img(n)} && mount -o loop,noinit_itable {img(n)} {W}/{n}"
        )
    else:
        shutil.rmtree(data(n), ignore_errors=True)


async def image(n):
    await sh(f"cp --sparse=always {img(n)} {img(n)}.old")


async def putback(n):
    await sh(f"umount {W}/{n} && mv {img(n)}.old {img(n)} && mount -o loop,noinit_itable {img(n)} {W}/{n}")


def unmark(n):
    shutil.rmtree(f"/dev/shm/{n}", ignore_errors=True)


def nft():
    "RULES holds nft's rules, and the proxy's words."
    A = [x for r in RULES.values() for x in r]
    open(W + "/wire.next", "w").write(" ".join(x for x in A if " " not in x))
    os.replace(W + "/wire.next", W + "/wire")
    subprocess.run(
        ["nft", "-f", "-"],
        check=True,
        input=(
            "flush ruleset\ntable ip t {\nchain i {\ntype filter hook input priority 0;\n%s\n}\n}\n"
            % "\n".join(x for x in A if " " in x)
        ).encode(),
    )


def port(n):
    return ":7500" if n in PROXIED else ":7400"


async def cli(*a, timeout=150):
    p = await asyncio.create_subprocess_exec(TP, *a, "--cluster", CF, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    try:
        o, _ = await asyncio.wait_for(p.communicate(), timeout)
    except asyncio.TimeoutError:
        p.kill()
        return 124, "timed out"
    # The load's revoked callers make `status` unhealthy, as is promised.
    if (
        a[0] == "status"
        and re.match(rb"NOT HEALTHY: (\d+) of \1 nodes are up. Every cell is whole, but callers are refused", o)
        and not re.search(rb"suspect|unwitnessed", o)
    ):
        return 0, o.decode()
    return p.returncode, o.decode()


async def must(*a):
    rc, o = await cli(*a)
    # Amid faults, tokens and credentials exit with 4 while a revocation cannot be ruled out.
    for _ in range(60):
        if rc == 4 and a[0] in ("token", "credential"):
            shutil.rmtree(W + "/new", ignore_errors=True)
            await sleep(1)
            rc, o = await cli(*a)
    if rc:
        print("set-up failed", a, o)
        os._exit(2)
    return o


async def whole(limit):
    t = time.monotonic()
    while True:
        rc, o = await cli("status")
        if rc == 0 or time.monotonic() - t > limit:
            return rc, o
        await sleep(1)


async def secrets():
    await must("credential", "issue", "server", "--all", "--days", "1", "--out", W + "/new")
    os.makedirs(W + "/cred", exist_ok=True)
    for f in os.listdir(W + "/new"):
        os.replace(f"{W}/new/{f}", f"{W}/cred/{f}")

    async def tok(n):
        TOKEN[n] = [
            w
            for w in (await must("token", *(("operator", n) if n == "me" else ("server", n, "--days", "1")))).split()
            if w.startswith("tp1.")
        ][0]

    await asyncio.gather(*map(tok, ["me", *SERVERS]))


async def up(racks=(2, 2), zones=3, maxvol=4000):
    for z in range(1, zones + 1):
        for r, k in enumerate(racks, 1):
            for n in range(1, k + 1):
                NODES[f"n{z}{r}{n}"] = (f"z{z}", f"r{z}{r}", f"127.{z}{r}.1.{n}")
            if r < 3:
                SERVERS[f"s{z}{r}"] = (f"z{z}", f"r{z}{r}", f"127.{z}{r}.2.1")
    nft()
    if os.environ.get("PROXY", "1") == "1":
        PROXIED.update(NODES)
        P["wire"] = subprocess.Popen(
            [
                "java",
                "-Xmx512m",
                "-XX:+UseSerialGC",
                "-XX:-UsePerfData",
                "-cp",
                W,
                "Wire",
                W + "/wire",
                *[x[2] for x in NODES.values()],
            ]
        )
    open(W + "/nodes.csv", "w").write(
        "node,zone,rack,machine,address\n"
        + "".join(f"{n},{z},{r},m{n},{ip}{port(n)}\n" for n, (z, r, ip) in NODES.items())
    )
    open(W + "/servers.csv", "w").write(
        "server,zone,rack\n" + "".join(f"{n},{z},{r}\n" for n, (z, r, ip) in SERVERS.items())
    )
    await cli("init", W + "/nodes.csv", "--no-wait", "--max-volumes", str(maxvol), "--tls-names", "127.0.0.0/8")
    for n in NODES:
        await newdisk(n)
        start(n)
    await must("init", W + "/nodes.csv", "--servers", W + "/servers.csv")
    await secrets()
    log("up", len(NODES), "nodes")


async def volumes(vs):
    open(W + "/v.csv", "w").write("volume,primary,secondary\n" + "".join(f"{v},{p},{q}\n" for v, (p, q) in vs.items()))
    t = now()
    await must("create", "--csv", W + "/v.csv")
    for v, (p, q) in vs.items():
        rec(dict(op="create", v=v, s=p, sec=q, t0=t, t1=now(), out="ok", why="", via="cli", ge=1, gp=p, gs=q, gv=[]))


def kv(d):
    return ",".join(f"{k}={v}" for k, v in (d or {}).items())


class Java:
    "One process with one Java client: an operator's, or with server=, that server's credential."

    def __init__(s, name, ip, z, r, server=None, timeout=5000):
        s.name = name
        s.ip = ip
        s.server = server
        s.timeout = timeout
        s.args = [f"{W}/cred/{server}.credential" if server else CF, ip, z, r, f"{W}/{name}.loc", str(timeout)]
        s.w = {}
        s.alive = False
        s.started = asyncio.Event()
        s.gen = 0
        s.watches = []
        s.follows = []

    async def start(s):
        lib = max(glob.glob(aged(s.name) + "/.tidepool/builds/*/"), key=os.path.getmtime) if aged(s.name) else LIB
        s.p = await asyncio.create_subprocess_exec(
            "java",
            "-Xmx512m",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-XX:-UsePerfData",
            "-Djffi.boot.library.path=" + lib + "jni",
            "-cp",
            lib + "tidepool.jar:" + W,
            "Driver",
            *s.args,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=open(f"{W}/{s.name}.log", "a"),
            limit=1 << 22,
        )
        s.rd = asyncio.create_task(s.read())
        await s.raw("ping", "")
        s.alive = True
        s.gen += 1
        for v in s.watches:
            s.watch(v)
        for x in s.follows:
            rec(
                dict(op="follow", kind="start", cl=s.name, w=f'{s.name}#{s.raw("follow",x).i}', s=x, t0=now(), t1=now())
            )
        s.started.set()
        s.started.clear()
        return s

    async def ready(s):
        "Callers go on in the order in which they came. If each polled, a later one could be the first to see the start."
        while not s.alive:
            await s.started.wait()

    def watch(s, v):
        rec(dict(op="watch", kind="start", cl=s.name, w=f'{s.name}#{s.raw("watch",v).i}', v=v, t0=now(), t1=now()))

    async def read(s):
        while l := await s.p.stdout.readline():
            if not l.endswith(b"\n"):
                continue
            f = l.decode()[:-1].split("\t")
            if f[0] == "W":
                rec(
                    dict(
                        op="watch",
                        cl=s.name,
                        w=f"{s.name}#{f[1]}",
                        v=f[2],
                        t0=int(f[3]),
                        t1=int(f[4]),
                        kind=f[5],
                        ge=int(f[6]),
                        gp=f[7],
                        gs=f[8],
                    )
                )
                if f[5] == "deleted":
                    asyncio.get_running_loop().call_later(
                        0.7, lambda v=f[2], g=s.gen: s.alive and s.gen == g and s.watch(v)
                    )
            elif f[0] == "F":
                rec(
                    dict(
                        op="follow",
                        cl=s.name,
                        w=f"{s.name}#{f[1]}",
                        s=f[2],
                        t0=int(f[3]),
                        t1=int(f[4]),
                        kind=f[5],
                        ge=int(f[6]),
                        gp=f[7],
                        gs=f[8],
                        v=f[9],
                    )
                )
            else:
                s.w.pop(f[0]).set_result(f)
        if s.alive:
            log("EXITED BY ITSELF", s.name)
            rec(dict(op="crash", n=s.name, t0=now()))
        s.alive = False
        rec(dict(op="closed", cl=s.name, t0=now()))
        for x in s.w.values():
            x.set_result(None)
        s.w = {}

    async def kill(s):
        s.alive = False
        s.p.kill()
        await s.rd

    def raw(s, *f):
        class F(asyncio.Future):
            pass

        x = F()
        x.i = str(next(uid))
        s.w[x.i] = x
        s.p.stdin.write((x.i + "\t" + "\t".join(map(str, f)) + "\n").encode())
        return x

    async def do(self, op, v, **k):
        s = self
        r = dict(op=op, v=v, via="javacred" if s.server else "java", cl=s.name, tmo=s.timeout, **k)
        g = r.get
        a = {
            "create": lambda: (g("s"), g("sec")),
            "promote": lambda: (g("s"), g("e")),
            "check": lambda: (g("s"), g("e")),
            "switchover": lambda: (g("s"), g("e")),
            "attach": lambda: (g("s"), g("e"), g("sec")),
            "get": lambda: g("rd"),
            "put": lambda: (g("s"), g("e"), *next(iter(g("wr").items()))),
            "cas": lambda: (*next(iter(g("ex").items())), *g("wr").values()),
            "transact": lambda: (g("s", ""), g("e", 0), kv(g("ex")), ",".join(g("rd", [])), kv(g("wr"))),
        }.get(op, tuple)()
        await s.ready()
        t = now()
        return s.fin(r, t, await s.raw(op, v, *a))

    async def flood(s, vs, seconds):
        "Reads as fast as the client takes them. They change nothing, so only their counts are recorded."
        await s.ready()
        if f := await s.raw("flood", ",".join(vs), int(seconds * 1000)):
            rec(dict(op="flood", cl=s.name, tmo=s.timeout, t0=int(f[1]), t1=int(f[2]), **json.loads(f[4])))

    async def promoteall(s, server, items):
        await s.ready()
        t = now()
        ids = {v: str(next(uid)) for v in items}
        fs = {v: s.w.setdefault(i, asyncio.Future()) for v, i in ids.items()}
        s.raw("promoteall", server, ",".join(f"{v}={e}={ids[v]}" for v, e in items.items()))
        return [
            s.fin(
                dict(
                    op="promote",
                    v=v,
                    s=server,
                    e=e,
                    all=1,
                    via="javacred" if s.server else "java",
                    cl=s.name,
                    tmo=s.timeout,
                ),
                t,
                await fs[v],
            )
            for v, e in items.items()
        ]

    def fin(s, r, t, f):
        if f is None:
            r.update(t0=t, t1=now(), out="unknown", why="conn")
        else:
            r.update(
                t0=int(f[1]),
                t1=int(f[2]),
                out=f[3],
                why=f[4],
                ge=int(f[5]),
                gp=f[6],
                gs=f[7],
                gv=[x[1:] for x in f[8].split(",")] if f[8] else [],
                hint=int(f[9]),
            )
        return rec(r)

    async def page(s, prefix, server, one, after, limit):
        await s.ready()
        f = await s.raw("list", prefix, server, int(one), after, limit)
        return f and (
            int(f[1]),
            int(f[2]),
            f[3] == "true",
            f[4],
            [(a, int(b), c, d) for a, b, c, d in (x.split(",") for x in f[5].split(";") if x)],
        )


# Protocol buffers by hand.
def vi(n):
    o = b""
    while n > 127:
        o += bytes([n & 127 | 128])
        n >>= 7
    return o + bytes([n])


def fld(i, x):
    if isinstance(x, int):
        return vi(i << 3) + vi(x)
    if isinstance(x, list):
        return b"".join(fld(i, y) for y in x)
    x = fld(1, x["key"]) + fld(2, x["value"]) if isinstance(x, dict) else x.encode()
    return vi(i << 3 | 2) + vi(len(x)) + x


def unpb(b):
    o = collections.defaultdict(list)
    i = 0

    def v():
        nonlocal i
        n = k = 0
        while True:
            c = b[i]
            i += 1
            n |= (c & 127) << k
            k += 7
            if c < 128:
                return n

    while i < len(b):
        t = v()
        n = v()
        if t & 7:
            o[t >> 3].append(b[i : i + n])
            i += n
        else:
            o[t >> 3].append(n)
    return o


FIELDS = dict(
    create="volume primary secondary",
    get="volume key",
    watch="volume epoch",
    attach="volume server epoch secondary",
    transact="volume server epoch expect reads writes",
)


def reply(b):
    m = unpb(b)
    j = {
        "outcome": ["unknown", "ok", "refused", "not_applied"][(m[1] or [0])[0]],
        "reason": (m[2] or [b""])[0].decode(),
        "values": [x.decode() for x in m[5]],
    }
    if m[4]:
        R = unpb(m[4][0])
        j["record"] = dict(epoch=R[1][0], primary=R[2][0].decode(), secondary=(R[3] or [b""])[0].decode())
    for i, k in ((6, "retry_after_ms"), (11, "index")):
        if m[i]:
            j[k] = m[i][0]
    for i, k in ((3, "message"), (12, "volume")):
        if m[i]:
            j[k] = m[i][0].decode()
    if m[15]:
        j["keys"] = [dict(key=x[1][0].decode(), value=x[2][0].decode()) for x in map(unpb, m[15])]
    if m[13]:
        j["kind"] = ["", "held", "left", "deleted", "current", "behind"][m[13][0]]
    return j


def chan(n):
    if n not in CH:
        O = [("grpc.max_reconnect_backoff_ms", 500), ("grpc.enable_retries", 0), ("grpc.enable_http_proxy", 0)]
        CH[n] = (
            grpc.aio.insecure_channel(f"unix://{W}/{n}/agent.sock", O + [("grpc.default_authority", "agent")])
            if n not in NODES
            else grpc.aio.secure_channel(
                NODES[n][2] + ":7400", grpc.ssl_channel_credentials(open(CF + ".crt", "rb").read()), O
            )
        )
    return CH[n]


async def stream(n, op, body, key=None, tmo=3000, who="me", rpc=False):
    "The items of a follow, or of a call such as promote-all. The last has 'end'."
    agent = n not in NODES
    w = c = None
    wait = 32 if op == "follow" else tmo / 1000 + 2
    try:
        if rpc:
            b = (
                fld(1, body["server"])
                if op == "follow"
                else b"".join(
                    vi(10) + vi(len(x)) + x
                    for items in body.values()
                    for x in (b"".join(fld(i, y) for i, y in enumerate(p.values(), 1)) for p in items)
                )
            )
            c = chan(n).unary_stream("/tidepool.v1.Tidepool/" + op.title().replace("-", ""))(
                b,
                timeout=None if op == "follow" else tmo / 900,
                metadata=([] if agent else [("authorization", "Bearer " + TOKEN[who])])
                + ([("idempotency-key", key)] if key else []),
            )
            while (m := await asyncio.wait_for(c.read(), wait)) is not grpc.aio.EOF:
                yield reply(m)
        else:
            if not CTX:
                CTX.append(ssl.create_default_context(cafile=CF + ".crt"))
            b = json.dumps(body).encode()
            rd, w = await asyncio.wait_for(
                asyncio.open_unix_connection(f"{W}/{n}/agent.sock", limit=1 << 22)
                if agent
                else asyncio.open_connection(NODES[n][2], 7400, ssl=CTX[0], limit=1 << 22),
                4,
            )
            w.write(
                (
                    f"POST /v1/{op} HTTP/1.1\r\nHost: x:7400\r\n"
                    + ("" if agent else f"Authorization: Bearer {TOKEN[who]}\r\n")
                    + "Content-Type: application/json\r\n"
                    + (f"Tidepool-Timeout-Ms: {tmo}\r\n" if op != "follow" else "")
                    + (f"Idempotency-Key: {key}\r\n" if key else "")
                    + f"Content-Length: {len(b)}\r\n\r\n"
                ).encode()
                + b
            )
            h = (await asyncio.wait_for(rd.readuntil(b"\r\n\r\n"), wait)).decode().lower()
            buf = b""
            if "content-length:" in h:
                for l in (await rd.readexactly(int(h.split("content-length:")[1].split()[0]))).splitlines():
                    yield dict(json.loads(l), code=int(h.split()[1]))
            else:
                while k := int(await asyncio.wait_for(rd.readuntil(b"\r\n"), wait), 16):
                    *ls, buf = (buf + (await rd.readexactly(k + 2))[:-2]).split(b"\n")
                    for l in ls:
                        yield json.loads(l)
        yield {"end": "clean"}
    except grpc.aio.AioRpcError as e:
        T = dict(tuple(x) for x in e.trailing_metadata() or ())
        if "tidepool-outcome" in T:
            yield {"outcome": T["tidepool-outcome"], "reason": T.get("tidepool-reason"), "message": e.details()}
        yield {"end": "conn"}
    except asyncio.TimeoutError:
        yield {"end": "silent" if w or c else "conn"}
    except (OSError, asyncio.IncompleteReadError):
        yield {"end": "conn"}
    finally:
        if w:
            w.transport.abort()
        if c:
            c.cancel()


POOL = collections.defaultdict(list)
CH = {}
CTX = []


async def post(n, op, body, key=None, tmo=3000, who="me", rpc=False):
    "One try, at a node over TLS or at an agent (a-SERVER)."
    agent = n not in NODES
    sock = f"{W}/{n}/agent.sock"
    if rpc:
        if n not in CH:
            O = [("grpc.max_reconnect_backoff_ms", 500), ("grpc.enable_retries", 0), ("grpc.enable_http_proxy", 0)]
            CH[n] = (
                grpc.aio.insecure_channel("unix://" + sock, O + [("grpc.default_authority", "agent")])
                if agent
                else grpc.aio.secure_channel(
                    NODES[n][2] + ":7400", grpc.ssl_channel_credentials(open(CF + ".crt", "rb").read()), O
                )
            )
        names = FIELDS.get(op, "volume server epoch key value expected").split()
        try:
            return reply(
                await CH[n].unary_unary("/tidepool.v1.Tidepool/" + op.title().replace("-", ""))(
                    b"".join(fld(names.index(k) + 1, x) for k, x in body.items()),
                    timeout=tmo / 900,
                    metadata=([] if agent else [("authorization", "Bearer " + TOKEN[who])])
                    + ([("idempotency-key", key)] if key else []),
                )
            )
        except grpc.aio.AioRpcError as e:
            T = dict(tuple(x) for x in e.trailing_metadata() or ())
            if "tidepool-reply-bin" in T:
                return dict(reply(T["tidepool-reply-bin"]), grpc=e.code().name)
            return {
                "outcome": T.get("tidepool-outcome", "unknown"),
                "reason": T.get("tidepool-reason", "conn"),
                "message": e.details(),
                "grpc": e.code().name,
                "retry_after_ms": int(T.get("tidepool-retry-after-ms", T.get("grpc-retry-pushback-ms", 0))),
            }
    b = json.dumps(body).encode()
    w = None
    if not CTX:
        CTX.append(ssl.create_default_context(cafile=CF + ".crt"))
    try:
        async with asyncio.timeout(tmo / 1000 + 1.5):
            rd, w = (
                POOL[n].pop()
                if POOL[n]
                else await (
                    asyncio.open_unix_connection(sock, limit=1 << 22)
                    if agent
                    else asyncio.open_connection(NODES[n][2], 7400, ssl=CTX[0], limit=1 << 22)
                )
            )
            w.write(
                (
                    f"POST /v1/{op} HTTP/1.1\r\nHost: x:7400\r\n"
                    + ("" if agent else f"Authorization: Bearer {TOKEN[who]}\r\n")
                    + f"Content-Type: application/json\r\nTidepool-Timeout-Ms: {tmo}\r\n"
                    + (f"Idempotency-Key: {key}\r\n" if key else "")
                    + f"Content-Length: {len(b)}\r\n\r\n"
                ).encode()
                + b
            )
            h = (await rd.readuntil(b"\r\n\r\n")).decode().lower()
            j = json.loads(await rd.readexactly(int(h.split("content-length:")[1].split()[0])))
            j["code"] = int(h.split()[1])
            if "connection: close" in h or len(POOL[n]) > 40:
                w.close()
            else:
                POOL[n].append((rd, w))
            return j
    except (OSError, asyncio.TimeoutError, asyncio.IncompleteReadError) as e:
        if w:
            w.transport.abort()
        for _, x in POOL.pop(n, []):
            x.transport.abort()
        return {"outcome": "unknown" if w else "not_applied", "reason": "conn", "message": repr(e)}


def body(op, v, k):
    g = k.get
    b = {"volume": v}
    L = lambda d: [{"key": a, "value": pad(x)} for a, x in d.items()]
    if op == "create":
        return dict(b, primary=g("s"), **({"secondary": g("sec")} if g("sec") else {}))
    if g("s"):
        b["server"] = g("s")
    if g("e"):
        b["epoch"] = g("e")
    if op == "attach":
        b["secondary"] = g("sec")
    if op == "get":
        b["key"] = g("rd")[0]
    if op in ("put", "cas"):
        ((b["key"], x),) = g("wr").items()
        b["value"] = pad(x)
    if op == "cas":
        (b["expected"],) = map(pad, g("ex").values())
    if op == "transact":
        b.update(expect=L(g("ex", {})), reads=g("rd", []), writes=L(g("wr", {})))
    return b


def newkey():
    return "%.6f-%d" % (time.time(), next(uid))


async def call(n, op, v, key=None, tmo=3000, who="me", rpc=False, **k):
    "One recorded try."
    r = dict(
        op=op,
        v=v,
        via=("" if n in NODES else "agent-") + ("grpc" if rpc else "http"),
        cl=n,
        who=who,
        tmo=tmo,
        t0=now(),
        **k,
    )
    if key:
        r["key"] = key
    j = await post(n, op, body(op, v, k), key, tmo, who, rpc)
    R = j.get("record", {})
    if op == "list-keys":
        keys = {x["key"]: x["value"] for x in j.get("keys", []) if isinstance(x["key"], str)}
        j["values"] = [keys.get(x, "") for x in "abcd" if R]
        r.update(op="transact", of=op, rd=list("abcd"))
    r.update(
        t1=now(),
        out=j["outcome"],
        why=j.get("reason", ""),
        ge=R.get("epoch", 0),
        gp=R.get("primary", ""),
        gs=R.get("secondary", ""),
        gv=[unpad(x) for x in j.get("values", [])],
        hint=j.get("retry_after_ms", 0),
    )
    r["code"] = j.get("code") or j.get("grpc")
    if r["out"] != "ok":
        r["msg"] = (j.get("message") or "")[
            : 1 if r["why"] in ("condition_failed", "no_such_volume", "exists") else 160
        ]
    if op == "watch":
        r.update(kind="poll")
    return rec(r)


async def command(op, v, **k):
    "One recorded run of the command line."
    g = k.get
    me = ["--server", g("s"), "--epoch", str(g("e"))]
    r = dict(op=op, v=v, via="cli", cl="cli", tmo=10000, t0=now(), **k)
    a = {
        "create": lambda: [g("s")] + [g("sec")] * bool(g("sec")),
        "attach": lambda: me + [g("sec")],
        "get": lambda: g("rd"),
        "put": lambda: me + list(*g("wr").items()),
        "read": list,
        "delete": list,
        "cas": lambda: list(*g("wr").items()) + [f"--expect={x}" for x in g("ex").values() if x],
        "transact": lambda: [f'--if-primary={g("s")}'] * bool(g("s"))
        + [f'--if-epoch={g("e")}'] * bool(g("e"))
        + [f"--if={a}={x}" if x else f"--if-absent={a}" for a, x in g("ex", {}).items()]
        + [f"--get={a}" for a in g("rd", [])]
        + [f"--put={a}={x}" for a, x in g("wr", {}).items()],
    }.get(op, lambda: me)()
    a = [x[: x.rindex("x")] + pad(x[x.rindex("x") :]) if "~" in x else x for x in a]
    rc, o = await cli("txn" if op == "transact" else op, v, *a, "--json")
    j = next((json.loads(l) for l in o.splitlines() if l[:1] == "{"), {})
    X = j.get("record") or {}
    r.update(
        t1=now(),
        rc=rc,
        out=j.get("outcome", {2: "not_applied", 3: "not_applied"}.get(rc, "unknown")).replace("-", "_"),
        why=(j.get("reason") or ("bad_input" if rc == 2 else "")).replace("-", "_"),
        ge=X.get("epoch", 0),
        gp=X.get("primary", ""),
        gs=X.get("secondary") or "",
        hint=0,
    )
    r["gv"] = [unpad(j["values"].get(x) or "") for x in g("rd", [])] if ans(r) else []
    if rc > 1:
        r["msg"] = o[-300:]
    return rec(r)


def main(f):
    async def m():
        rc = await f()
        H.close()
        os._exit(rc or 0)

    try:
        asyncio.run(m())
    except Exception:
        import traceback

        traceback.print_exc()
        H.close()
        os._exit(2)

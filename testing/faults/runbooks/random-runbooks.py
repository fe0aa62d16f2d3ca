import collections
import concurrent.futures
import fcntl
import glob
import http.client
import json
import os
import random
import signal
import ssl
import struct
import subprocess
import sys
import threading
import time

W = os.environ["W"]
R = random.Random(int(os.environ.get("SEED", 1)))
T0 = time.time()
ZONES = int(os.environ.get("ZONES", 1))
VOLS = ["v%d" % i for i in range(160)]
rows, procs, away, bad, count = {}, {}, set(), [], collections.Counter()
SIZE, MKFS = {"ext4": ("150M", "mkfs.ext4 -q -m0 -b4096 -I256"), "xfs": ("300M", "mkfs.xfs -q")}[
    os.environ.get("FS", "ext4")
]


def log(*a):
    print("%6.1f" % (time.time() - T0), *a)


def broke(*a):
    bad.append(a)
    log("BROKEN", *a)


def sh(c):
    return subprocess.run(c, shell=True, capture_output=True).returncode


def t(*a, quiet=False):
    p = subprocess.run(["./tidepool", *a], capture_output=True, text=True)
    if not quiet:
        log("$", *a, "->", p.returncode, (p.stdout or p.stderr).strip().split("\n")[0 if p.stdout else -1][:170])
    return p.returncode, p.stdout + p.stderr


hosts = iter(range(1, 250))


def add(n, m, rack):
    rows[n] = dict(zone="z%d" % (int(rack[1:]) % ZONES), rack=rack, machine=m, host="127.0.1.%d" % next(hosts))


def save():
    open(W + "/nodes.csv", "w").write(
        "node,zone,rack,machine,address\n"
        + "".join("%s,%s,%s,%s,%s:7400\n" % (n, r["zone"], r["rack"], r["machine"], r["host"]) for n, r in rows.items())
    )


def on(m):
    return [n for n in rows if rows[n]["machine"] == m]


def mount(m):
    assert sh(f"mkdir -p {W}/{m} && mount -o loop {W}/{m}.img {W}/{m}") == 0


def umount(m):
    for _ in range(50):
        if sh(f"umount {W}/{m}") == 0:
            return
        time.sleep(0.1)
    sys.exit(2)


def new_disk(m):
    sh(f"rm -f {W}/{m}.img; truncate -s {SIZE} {W}/{m}.img; {MKFS} {W}/{m}.img")
    mount(m)


def shut(m):
    fd = os.open(f"{W}/{m}", os.O_RDONLY)
    fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2))
    os.close(fd)


def start(ns):
    for n in ns:
        out = open(f"{W}/{n}.log", "a")
        procs[n] = subprocess.Popen(
            [
                "./tidepool",
                "node",
                "--name",
                n,
                "--topology",
                W + "/nodes.csv",
                "--data",
                f"{W}/{rows[n]['machine']}/{n}",
                "--no-rehearsal",
            ],
            stdout=out,
            stderr=out,
            env=dict(os.environ, TIDEPOOL_JAVA_OPTS=os.environ["TIDEPOOL_NODE_JAVA_OPTS"]),
        )
        away.discard(n)


def stop(ns, sig=signal.SIGTERM):
    for n in ns:
        away.add(n)
        procs[n].send_signal(sig)
    for n in ns:
        procs.pop(n).wait()


def unmark(ns):
    for f in glob.glob("/dev/shm/tidepool-*/*.mark"):
        if any(f"/{n}\n".encode() in open(f, "rb").read() for n in ns):
            os.remove(f)


local = threading.local()


def call(n, op, body=None, key=False, ms=3000):
    host = rows.get(n, {}).get("host")
    pool = local.__dict__.setdefault("pool", {})
    if not host:
        return 0, {}
    try:
        c = pool.get(host) or pool.setdefault(
            host, http.client.HTTPSConnection(host, 7400, timeout=ms / 1000 + 3, context=TLS)
        )
        h = {"Authorization": "Bearer " + TOKEN, "Content-Type": "application/json", "Tidepool-Timeout-Ms": str(ms)}
        if key:
            h["Idempotency-Key"] = "%.6f-%x" % (time.time(), random.getrandbits(48))
        c.request("GET" if body is None else "POST", op if body is None else "/v1/" + op, body and json.dumps(body), h)
        r = c.getresponse()
        return r.status, json.loads(r.read())
    except Exception:
        pool.pop(host, None)
        return 0, {}


def near():
    return random.choice([n for n in list(procs) if n not in away] or ["none"])


floor, value, records, lock = collections.Counter(), collections.Counter(), {}, threading.Lock()


def checked(v, op, **body):
    least, least_value = floor[v], value[v]
    s, a = call(near(), op, dict(volume=v, **body), key=op == "cas")
    r = a.get("record")
    with lock:
        count["requests"] += 1
        if s == 404:
            broke("no such volume", v)
        if s in (200, 409) and r:
            count["answered"] += 1
            if os.environ.get("PLANT") and count["answered"] == 500:
                r["epoch"] -= 9
            if r["epoch"] < least:
                broke("stale", v, r, least)
            if records.setdefault((v, r["epoch"]), (r["primary"], r.get("secondary"))) != (
                r["primary"],
                r.get("secondary"),
            ):
                broke("two records", v, r)
            floor[v] = max(floor[v], r["epoch"])
        if s == 200 and op in ("get", "cas"):
            got = int((a["values"][0] if op == "get" else body["value"]) or 0)
            if got < least_value + (op == "cas"):
                broke("lost write", v, op, got, least_value)
            value[v] = max(value[v], got)
    return s, a


def load():
    while True:
        time.sleep(0.05)
        v = random.choice(VOLS[:100])
        s, a = checked(v, "get", key="k")
        if s != 200:
            continue
        r = a["record"]
        if random.random() < 0.7:
            checked(v, "cas", key="k", expected=a["values"][0] or "", value=str(int(a["values"][0] or 0) + 1))
        elif r.get("secondary"):
            checked(v, "promote", server=random.choice([r["primary"], r["secondary"]]), epoch=r["epoch"])
        else:
            checked(
                v,
                "attach",
                server=r["primary"],
                epoch=r["epoch"],
                secondary=random.choice([x for x in SERVERS if x != r["primary"]]),
            )


POOL = concurrent.futures.ThreadPoolExecutor(8)


def prove(word, more):
    """With `more` further nodes paused, every volume must answer."""
    extra = R.sample(sorted(n for n in procs if n not in away), more)
    count["words"] += 1
    for n in extra:
        away.add(n)
        procs[n].send_signal(signal.SIGSTOP)
        count["faults"] += 1
    left, end = VOLS, time.time() + 20
    while left and time.time() < end:
        left = [
            v
            for v, s in zip(left, POOL.map(lambda v: time.time() < end and checked(v, "get", key="k")[0], left))
            if s != 200
        ]
        time.sleep(0.2)
    if left:
        broke(word, "but with", extra, "paused,", len(left), "volumes are silent")
        print(t("explain", left[0])[1], t("status")[1])
    for n in extra:
        procs[n].send_signal(signal.SIGCONT)
        away.discard(n)


def until(test, seconds):
    end = time.time() + seconds
    while not test():
        if time.time() > end:
            return False
        time.sleep(0.3)
    return True


def healthy():
    if until(lambda: t("status", quiet=True)[0] == 0, 75):
        log("healthy")
        prove("status exited with 0", 3)
    else:
        broke("not healthy after 75 s")
        print(t("status")[1])


def ready(ns, s):
    return until(lambda: all(call(n, "/readyz")[0] == 200 for n in ns), s)


def machines():
    return sorted({r["machine"] for r in rows.values()})


def fault():
    m = R.choice(machines())
    ns = on(m)
    kind = R.choice("none kill pause fail-disk fail-disk-reboot freeze fill cut".split())
    log("fault", kind, m, ns)
    if kind == "none":
        return None, lambda: None
    count["faults"] += 1
    if kind == "kill":
        stop(ns, 9)
        return m, lambda: start(ns)
    if kind == "pause":
        for n in ns:
            away.add(n)
            procs[n].send_signal(signal.SIGSTOP)
        return m, lambda: [(procs[n].send_signal(signal.SIGCONT), away.discard(n)) for n in ns]
    if kind == "freeze":
        sh(f"fsfreeze -f {W}/{m}")
        thaw = threading.Timer(30, lambda: sh(f"fsfreeze -u {W}/{m}"))
        thaw.start()
        return m, lambda: (thaw.cancel(), sh(f"fsfreeze -u {W}/{m}"))
    if kind == "fill":
        sh(f"cat /dev/zero >{W}/{m}/hog")
        return m, lambda: os.remove(f"{W}/{m}/hog")
    if kind == "cut":
        away.update(ns)
        hs = ",".join(rows[n]["host"] for n in ns)
        a, b = R.sample(["saddr", "daddr"], 2)
        sh(
            f"nft 'add table ip c; add chain ip c i {{ type filter hook input priority 0; }}; add rule ip c i ip {a} {{ {hs} }} ip {b} != 127.0.0.1 drop'"
        )
        time.sleep(6)  # Until the nodes have noticed, only the operator's commands reach these.
        return m, lambda: (sh("nft delete table ip c"), away.difference_update(ns))
    shut(m)
    return m, lambda: (stop(ns, 9), umount(m), mount(m), kind.endswith("reboot") and unmark(ns), start(ns))


def outage():
    """The disks of a rack or of all machines fill up, fail, or lose power."""
    rack = R.choice(["r0", "r1", "r2", None, None])
    ns = [n for n in rows if rack in (None, rows[n]["rack"])]
    ms = sorted({rows[n]["machine"] for n in ns})
    kind = R.choice("power fail fail-reboot full-power".split())
    log("outage", kind, rack or "all")
    count["faults"] += len(ms)
    count["outages"] += 1
    if kind == "full-power":
        [
            sh(
                f"fallocate -l $(($(df -B1 --output=avail {W}/{m} | tail -1) - 900000)) {W}/{m}/hog; cat /dev/zero >>{W}/{m}/hog"
            )
            for m in ms
        ]
        time.sleep(4)
    if kind.endswith("power"):
        [procs[n].send_signal(signal.SIGSTOP) for n in ns]
    for m in ms:
        shut(m)
    time.sleep(R.choice([0, 3]))
    stop(ns, 9)
    if kind != "fail":
        unmark(ns)
    for m in R.sample(ms, len(ms)):
        umount(m)
        mount(m)
        sh(f"rm -f {W}/{m}/hog")
        start(on(m))
        time.sleep(R.choice([0, 0, 2]))
    ready(ns, 40)


serial = iter(range(20, 999))


def runbook(busy):
    m = R.choice([x for x in machines() if x != busy])
    ns = on(m)
    kind = R.choice("reboot power disk disk drain address dead-old dead-new".split())
    log("runbook", kind, m, ns)
    if kind == "drain":
        if stopped or len(rows) - len(ns) - len(on(busy)) < 7:
            return
        if t("drain", "machine:" + m, "--patience", "25")[0] != 0:
            t("undrain", "machine:" + m)
            return
        if t("remove", *ns)[0] != 0:
            t("undrain", "machine:" + m)
            return
        stop(ns, 9)
        prove("drained", 0 if busy else 3)
    else:
        rc, out = t("what-if", "--keep-slack", "--json", "machine:" + m)
        if rc:
            return
        slack = next(i for i, c in enumerate(json.loads(out)["cells_can_lose"]) if c)
        if kind in ("power", "dead-old", "dead-new"):
            for n in ns:
                procs[n].send_signal(signal.SIGSTOP)
            shut(m)
            stop(ns, 9)
        else:
            stop(ns)
        prove("what-if gave a slack of %d" % slack, slack)
    count[kind] += 1
    count["faults"] += 1
    unmark(ns)
    umount(m)
    if kind in ("reboot", "power", "address"):
        mount(m)
    else:
        new_disk(m)
    if kind == "dead-new" and not until(lambda: t("remove", "--lost", *ns)[0] == 0, 15):
        kind = "dead-old"
    if kind in ("address", "dead-old"):
        [add(n, m, rows[n]["rack"]) for n in ns]
    if kind in ("drain", "dead-new"):
        [add("n%d" % next(serial), m, rows.pop(n)["rack"]) for n in ns]
    save()
    ns = on(m)
    start(ns)
    if ready(ns, 10 if stopped else 40):
        log("ready")
        busy or kind != "disk" or t("what-if", "--keep-slack", "machine:" + m)
        prove("ready", 0)
    else:
        log("NOT READY", [call(n, "/readyz") for n in ns])
    t("seeds")


i = 0
for m, (size, rack) in enumerate([(2, 0), (1, 0), (1, 0), (2, 1), (1, 1), (2, 2), (1, 2)]):
    new_disk("m%d" % m)
    for _ in range(size):
        i += 1
        add("n%d" % i, "m%d" % m, "r%d" % rack)
save()
SERVERS = ["s%d" % i for i in range(6)]
open(W + "/servers.csv", "w").write(
    "server,zone,rack\n" + "".join("s%d,z%d,r%d\n" % (i, i % 3 % ZONES, i % 3) for i in range(6))
)
open(W + "/volumes.csv", "w").write(
    "volume,primary,secondary\n" + "".join("%s,%s,%s\n" % (v, *R.sample(SERVERS, 2)) for v in VOLS)
)
t("init", W + "/nodes.csv", "--max-volumes", "20000", "--tls-names", "127.0.0.0/8", "--no-wait")
start(list(rows))
if t("init", W + "/nodes.csv", "--servers", W + "/servers.csv")[0] or t("create", "--csv", W + "/volumes.csv")[0]:
    sys.exit(2)
TOKEN = subprocess.run(["./tidepool", "token", "operator", "me"], capture_output=True, text=True).stdout.strip()
TLS = ssl.create_default_context(cafile=W + "/cluster.crt")
for _ in range(4):
    threading.Thread(target=load, daemon=True).start()
healthy()
while time.time() - T0 < int(os.environ.get("RUN", 120)) and len(bad) < 3:
    if R.random() < float(os.environ.get("BIG", 0)):
        outage()
        healthy()
        continue
    stopped = R.random() < float(os.environ.get("BIG", 0)) and t("repair", "stop")[0] == 0
    busy, mend = fault()
    try:
        time.sleep(R.choice([0, 1, 3, 6]))
        runbook(busy)
    finally:
        mend()
    if stopped:
        t("repair", "start")
    healthy()
    for n, p in procs.items():
        if p.poll() is not None:
            broke(n, "exited with", p.returncode)
log(dict(count), len(bad), "broken")
os._exit(1 if bad else 0)

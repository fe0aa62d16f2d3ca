"""One zone of real nodes with their default flags, and a process of Java clients. Run it through play."""
import collections
import glob
import itertools
import json
import os
import queue
import random
import re
import shutil
import signal
import ssl
import subprocess
import sys
import threading
import time
import urllib.request

HOME = os.getcwd()
TP = HOME + "/tidepool"
W = os.environ["W"]
CF = os.environ["TIDEPOOL_CLUSTER"] = W + "/cluster"
CONTROL = bool(os.environ.get("CONTROL"))
LIB = max(glob.glob(HOME + "/.tidepool/builds/*/"), key=os.path.getmtime)
now = time.monotonic
sleep = time.sleep
T0 = now()
E = lambda k, d: type(d)(os.environ.get(k, d))
# With SYNC_US the data is in memory and a sync takes that long, so that other users of the disk add no noise.
DATA = "/dev/shm/data" if E("SYNC_US", "") else W
os.makedirs(DATA, exist_ok=True)
NODES = {}
SERVERS = {}
P = {}
VOLS = []
TOKEN = []
uid = itertools.count(1)


def log(*a):
    print("[%6.1f]" % (now() - T0), *a, flush=True)


def pin(k):
    return ["taskset", "-c", os.environ[k]] if k in os.environ else []


def start(*ns):
    for n in ns:
        r, ip = NODES[n]
        P[n] = subprocess.Popen(
            [
                *pin("NODE_CPUS"),
                TP,
                "node",
                "--name",
                n,
                "--zone",
                "z",
                "--rack",
                r,
                "--machine",
                "m" + n,
                "--address",
                ip + ":7400",
                "--data",
                f"{DATA}/{n}",
                "--marks",
                f"/dev/shm/{n}",
                *E("NODE_ARGS", "").split(),
            ],
            stdout=open(f"{W}/{n}.log", "a"),
            stderr=subprocess.STDOUT,
            stdin=subprocess.DEVNULL,
            env=dict(os.environ, LD_PRELOAD=W + "/slow.so", SLOW_DISK=f"/dev/shm/slow-{n}"),
        )


def kill(*ns):
    for n in ns:
        if P[n].poll() is not None:
            log("EXITED BY ITSELF", n, P[n].returncode)
        P[n].kill()
    for n in ns:
        P.pop(n).wait()


def wipe(n):
    "Leaves an empty folder, as the runbook does. With NO_FOLDER=1 it leaves none, and the node then rehearses before it serves."
    shutil.rmtree(f"{DATA}/{n}")
    shutil.rmtree(f"/dev/shm/{n}", ignore_errors=True)
    if not E("NO_FOLDER", 0):
        os.mkdir(f"{DATA}/{n}", 0o700)


def cli(*a, timeout=200):
    try:
        p = subprocess.run(
            [TP, *map(str, a)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=timeout, text=True
        )
        return p.returncode, p.stdout
    except subprocess.TimeoutExpired:
        return 124, "timed out"


def must(*a):
    rc, o = cli(*a)
    if rc:
        print("set-up failed", a, o, flush=True)
        os._exit(2)
    return o


def whole(limit):
    t = now()
    while True:
        rc, o = cli("status")
        if (
            rc == 0
            or now() - t > limit
            or "LOST" in o
            and " 0 have no quorum" not in o
            and f"{len(NODES)} of {len(NODES)} nodes are up" in o
            and now() - t > 15
        ):
            return rc, o
        sleep(0.5)


def brief(o):
    return " | ".join(
        re.sub(r"\s+", " ", l).strip()
        for l in o.splitlines()
        if l.strip() and not re.search(r" up +\d|^node |Versions|Surveyed|Failovers in", l)
    )[:900]


def up(racks, per, volumes, servers=2, primaries=None, most=None, pad=0):
    for r in range(1, racks + 1):
        for n in range(1, per + 1):
            NODES[f"n{r}{n}"] = (f"r{r}", f"127.0.{r}.{n}")
        for n in range(1, servers + 1):
            SERVERS[f"s{r}-{n}"] = f"r{r}"
    open(W + "/nodes.csv", "w").write(
        "node,zone,rack,machine,address\n" + "".join(f"{n},z,{r},m{n},{ip}:7400\n" for n, (r, ip) in NODES.items())
    )
    open(W + "/servers.csv", "w").write("server,zone,rack\n" + "".join(f"{n},z,{r}\n" for n, r in SERVERS.items()))
    cli(
        "init",
        W + "/nodes.csv",
        "--no-wait",
        "--max-volumes",
        most or max(volumes * 2, 20000),
        "--tls-names",
        "127.0.0.0/8",
    )
    start(*NODES)
    must("init", W + "/nodes.csv", "--servers", W + "/servers.csv", "--timeout", 150)
    R = random.Random(1)
    S = list(SERVERS)
    for i in range(volumes):
        p = R.choice([s for s in S if SERVERS[s] == "r1"] if primaries and i < primaries else S)
        VOLS.append((f"v{i}".ljust(pad, "x"), p, R.choice([s for s in S if SERVERS[s] != SERVERS[p]])))
    open(W + "/v.csv", "w").write("volume,primary,secondary\n" + "".join(",".join(v) + "\n" for v in VOLS))
    must("create", "--csv", W + "/v.csv")
    TOKEN.append([w for w in must("token", "operator", "me").split() if w.startswith("tp")][0])
    log("up:", len(NODES), "nodes,", volumes, "volumes")


def get(n, path, timeout=5):
    return (
        urllib.request.urlopen(
            urllib.request.Request(
                f"https://{NODES[n][1]}:7400{path}", headers={"Authorization": "Bearer " + TOKEN[0]}
            ),
            timeout=timeout,
            context=ssl.create_default_context(cafile=CF + ".crt"),
        )
        .read()
        .decode()
    )


def metrics(n):
    return {
        k[9:]: float(v) for k, v in (l.rsplit(" ", 1) for l in get(n, "/metrics").splitlines() if l and l[0] != "#")
    }


def summed(*words):
    o = collections.Counter()
    for n in list(P):
        try:
            o.update({k: v for k, v in metrics(n).items() if v and any(w in k for w in words)})
        except Exception:
            o["silent"] += 1
    return {k: round(v, 3) for k, v in o.items()}


def cpu(*ps):
    return sum(sum(map(int, open(f"/proc/{p.pid}/stat").read().rsplit(")")[1].split()[11:13])) for p in ps) / 100


def calm(limit=90):
    "Waits until the nodes have warmed up, and use little CPU."
    t = now()
    while now() - t < limit:
        c = cpu(*P.values())
        sleep(2)
        if cpu(*P.values()) - c < 0.7:
            break


class Bench:
    def __init__(s, copies=1):
        s.q = {}
        s.p = subprocess.Popen(
            [
                *pin("LOAD_CPUS"),
                "java",
                "-Xmx1500m",
                "-Xms600m",
                "-Xmn400m",
                "-XX:+UseSerialGC",
                "-XX:-UsePerfData",
                *E("LOAD_ARGS", "").split(),
                "-Djffi.boot.library.path=" + LIB + "jni",
                "-cp",
                LIB + "tidepool.jar:" + W,
                "Bench",
                CF,
                W + "/v.csv",
                str(copies),
                f"k{next(uid)}",
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=open(f"{W}/bench.log", "a"),
            text=True,
        )
        threading.Thread(target=s.read, daemon=True).start()

    def read(s):
        for l in s.p.stdout:
            i, j = l.split(" ", 1)
            s.q.pop(i).put(json.loads(j))

    def send(s, *a):
        i = str(next(uid))
        q = s.q[i] = queue.Queue()
        s.p.stdin.write(" ".join(map(str, (i, *a))) + "\n")
        s.p.stdin.flush()
        return q

    def __call__(s, *a):
        return s.send(*a).get()


def main(f):
    try:
        rc = f()
    except Exception:
        import traceback

        traceback.print_exc()
        rc = 2
    sys.stdout.flush()
    os._exit(rc or 0)


def mend(limit, each=lambda: None):
    "Seconds until the metrics have shown cells that are short of members, and then none."
    t = now()
    seen = False
    while now() - t < limit:
        sleep(1)
        M = summed("cells{")
        short = sum(v for k, v in M.items() if k.startswith("cells") and '"7"' not in k)
        each()
        if seen and not short and not M.get("silent"):
            return round(now() - t, 1)
        seen |= short > 0
    return f"over {limit}: {M}"


def dead():
    return {n: p.returncode for n, p in P.items() if p.poll() is not None}


def noise(k=12):
    return os.popen(
        f"grep -hE 'ERROR|WARN|Exception|Memory' {W}/*.log | grep -v hardware | cut -c25-200 | sed -E 's/[0-9]+/N/g' | sort | uniq -c | sort -rn | head -{k}"
    ).read()


def short(s):
    return " | ".join(
        f"{k}: {v['ok']} ok, median {v.get('p50',0):.0f} ms, longest {v.get('max',0):.0f} ms "
        + " ".join(f"{a}={b}" for a, b in v.items() if a not in ("ok", "in_1s", "p50", "p99", "max"))
        for k, v in s.items()
        if isinstance(v, dict) and k != "attach" and sum(v.values())
    )


def rss():
    return [int(open(f"/proc/{p.pid}/statm").read().split()[1]) >> 8 for p in P.values() if p.poll() is None]

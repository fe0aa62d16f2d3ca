"""A cluster of real node processes in several zones, and load clients. Run it through rigs/play."""
import collections
import itertools
import json
import os
import queue
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
import urllib.request

from zone import CF, CONTROL, LIB, NODES, P, SERVERS, TOKEN, TP, VOLS, W, cli, kill, log, main, must, now, sleep, uid


def start(*ns):
    for n in ns:
        z, r, m, ip = NODES[n]
        P[n] = subprocess.Popen(
            [
                TP,
                "node",
                "--name",
                n,
                "--zone",
                z,
                "--rack",
                r,
                "--machine",
                m,
                "--address",
                ip + ":7400",
                "--data",
                f"{W}/{n}",
                "--marks",
                f"/dev/shm/{n}",
                "--no-rehearsal",
            ],
            stdout=open(f"{W}/{n}.log", "a"),
            stderr=subprocess.STDOUT,
            stdin=subprocess.DEVNULL,
            env=dict(os.environ, TIDEPOOL_JAVA_OPTS="-XX:TieredStopAtLevel=1"),
        )


def power(*ns):
    kill(*ns)
    for n in ns:
        shutil.rmtree(f"/dev/shm/{n}", ignore_errors=True)


def wipe(*ns):
    for n in ns:
        shutil.rmtree(f"{W}/{n}")
        shutil.rmtree(f"/dev/shm/{n}", ignore_errors=True)


def sig(s, *ns):
    for n in ns:
        P[n].send_signal(s)


def ips(ns):
    return "{ " + ", ".join(NODES[n][3] if n in NODES else n for n in ns) + " }"


def nft(*rules):
    subprocess.run(
        ["nft", "-f", "-"],
        check=True,
        input=(
            "flush ruleset\ntable ip t {\nchain i {\ntype filter hook input priority 0;\n%s\n}\n}\n" % "\n".join(rules)
        ).encode(),
    )


def isolate(ns):
    nft(f"ip saddr {ips(ns)} ip daddr != {ips(ns)} drop", f"ip daddr {ips(ns)} ip saddr != {ips(ns)} drop")


def whole(limit):
    t = now()
    while True:
        rc, o = cli("status")
        if rc == 0 or now() - t > limit:
            return rc, o
        sleep(1)


def up(zones, racks, per, volumes, cross=0.32):
    for z in range(1, zones + 1):
        for r in range(1, racks + 1):
            for n in range(1, per + 1):
                NODES[f"n{z}{r}{n}"] = (f"z{z}", f"r{z}{r}", f"m{z}{r}{n}", f"127.{z}{r}.1.{n}")
            for n in (1, 2):
                SERVERS[f"s{z}{r}{n}"] = (f"z{z}", f"r{z}{r}")
    open(W + "/nodes.csv", "w").write(
        "node,zone,rack,machine,address\n"
        + "".join(f"{n},{z},{r},{m},{ip}:7400\n" for n, (z, r, m, ip) in NODES.items())
    )
    open(W + "/servers.csv", "w").write(
        "server,zone,rack\n" + "".join(f"{n},{z},{r}\n" for n, (z, r) in SERVERS.items())
    )
    cli("init", W + "/nodes.csv", "--no-wait", "--max-volumes", max(volumes * 2, 20000), "--tls-names", "127.0.0.0/8")
    start(*NODES)
    must("init", W + "/nodes.csv", "--servers", W + "/servers.csv")
    R = random.Random(1)
    S = list(SERVERS)
    for i in range(volumes):
        p = R.choice(S)
        far = zones > 1 and R.random() < cross
        VOLS.append((f"v{i}", p, R.choice([s for s in S if (s[1] != p[1] if far else s[1] == p[1] and s[2] != p[2])])))
    open(W + "/v.csv", "w").write("volume,primary,secondary\n" + "".join(",".join(v) + "\n" for v in VOLS))
    must("create", "--csv", W + "/v.csv")
    TOKEN.append([w for w in must("token", "operator", "me").split() if w.startswith("tp1.")][0])
    log("up:", len(NODES), "nodes,", volumes, "volumes")


def of(prefix):
    return [n for n in NODES if n[1:].startswith(prefix)]


def metrics(n):
    t = (
        urllib.request.urlopen(
            urllib.request.Request(
                f"http://{NODES[n][3]}:7400/metrics", headers={"Authorization": "Bearer " + TOKEN[0]}
            ),
            timeout=5,
        )
        .read()
        .decode()
    )
    return {k: float(v) for k, v in (l.rsplit(" ", 1) for l in t.splitlines() if l and l[0] != "#")}


def summed(*words):
    o = collections.Counter()
    for n in list(P):
        try:
            o.update({k.replace("tidepool_", ""): v for k, v in metrics(n).items() if v and any(w in k for w in words)})
        except Exception:
            o["silent"] += 1
    return {k: round(v, 1) for k, v in o.items()}


def listing(vs):
    if vs is None:
        return "all"
    f = f"{W}/list{next(uid)}"
    open(f, "w").write("".join(f"{v}\n" for v in vs))
    return f


class Load:
    def __init__(s, ip="127.0.0.1", clients=2):
        k = f"k{next(uid)}"
        s.q = {}
        s.p = subprocess.Popen(
            [
                "java",
                "-Xmx1500m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:-UsePerfData",
                "-Djffi.boot.library.path=" + LIB + "jni",
                "-cp",
                LIB + "tidepool.jar:" + W,
                "Load",
                CF,
                W + "/v.csv",
                ip,
                str(clients),
                k,
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=open(f"{W}/load-{k}.log", "a"),
            text=True,
        )
        threading.Thread(target=s.read, daemon=True).start()

    def read(s):
        for l in s.p.stdout:
            i, j = l.split(" ", 1)
            s.q.pop(i).put(json.loads(j))

    def ask(s, *a):
        i = str(next(uid))
        q = s.q[i] = queue.Queue()
        s.p.stdin.write(" ".join(map(str, (i, *a))) + "\n")
        s.p.stdin.flush()
        return q.get()

    def rate(s, r, vs=None):
        s.ask("rate", r, listing(vs))

    def stat(s):
        return s.ask("stat")

    def sweep(s, what, vs=None, width=256):
        return s.ask("sweep", what, listing(vs), width)

    def close(s):
        s.p.kill()


def short(r):
    return {k: (len(v) if k == "failed" else v) for k, v in r.items()}


def http(n, op, tmo=3000, **b):
    "One call at a node's gateway. Returns the outcome and reason."
    r = urllib.request.Request(
        f"http://{NODES[n][3]}:7400/v1/{op}",
        json.dumps(b).encode(),
        {
            "Authorization": "Bearer " + TOKEN[0],
            "Content-Type": "application/json",
            "Tidepool-Timeout-Ms": str(tmo),
            "Idempotency-Key": "%.6f-%d" % (time.time(), next(uid)),
        },
    )
    try:
        j = json.load(urllib.request.urlopen(r, timeout=tmo / 1000 + 3))
    except urllib.error.HTTPError as e:
        j = json.load(e)
    except OSError:
        return "conn"
    return j["outcome"] + (":" + j["reason"] if j.get("reason") else "")


def explain(ns, v):
    while True:
        try:
            return json.load(
                urllib.request.urlopen(
                    urllib.request.Request(
                        f"http://{NODES[random.choice(ns)][3]}:7400/v1/explain?volume={v}",
                        headers={"Authorization": "Bearer " + TOKEN[0]},
                    ),
                    timeout=20,
                )
            )
        except urllib.error.HTTPError as e:
            if e.code != 429:
                raise
            sleep(0.1)

"""soak.py SECONDS SEED: callers under faults. Each volume has one thread that knows what the volume must hold. It repeats, hedges
and replays keyed requests through agents and nodes. Follows and watches are checked against the records that were granted."""
import collections
import concurrent.futures as cf
import os
import random
import signal
import subprocess
import sys
import threading
import time
from tls_api import *

W = os.environ["W"]
SECS = int(sys.argv[1])
random.seed(int(sys.argv[2]))
R = random.choice
N = 12
S = ["s1", "s2", "s3"]
T0 = time.time()


def sh(c):
    return subprocess.run(c, shell=True, capture_output=True, text=True).stdout.strip()


def say(*a):
    print("%6.1f" % (time.time() - T0), *a, flush=True)


C = collections.Counter()
P = {}


def bad(*a):
    C["BROKEN"] += 1
    C["BROKEN"] < 40 and say("BROKEN", *a)


def start(n):
    a = (
        ["node", "--name", n, "--topology", W + "/nodes.csv"]
        if n[0] == "n"
        else ["agent", "--server", n, "--cluster", f"{W}/keys/{n}.credential", "--bind", f"127.0.2.{n[1]}"]
    )
    P[n] = subprocess.Popen(
        ["./tidepool", *a, "--data", f"{W}/{n}", "--no-rehearsal"],
        stdout=open(f"{W}/{n}.log", "a"),
        stderr=subprocess.STDOUT,
        env=dict(os.environ, TIDEPOOL_JAVA_OPTS="-XX:TieredStopAtLevel=1"),
    )


NODES = [f"n{i}" for i in range(1, N + 1)]
ip = lambda n: f'127.0.{1 if n[0]=="n" else 2}.{n[1:]}'
for n in NODES:
    start(n)
sh(
    f"./tidepool init {W}/nodes.csv --servers {W}/servers.csv --timeout 90; ./tidepool credential issue server --all --days 1 --out {W}/keys"
)
TOK = {s: sh(f"./tidepool token server {s} --days 1") for s in S}
TOK["op"] = sh("./tidepool token operator me")
for s in S:
    start(s)
time.sleep(4)
local = threading.local()
pool = cf.ThreadPoolExecutor(24)


def target(who):
    return f"{W}/{who}/agent.sock" if who != "op" and random.random() < 0.5 else ip(R(NODES[:5])) + ":7400"


def once(who, op, b, k, ms):
    t = target(who)
    c = local.__dict__.setdefault("c", {}).setdefault(t, None) or Conn(t, timeout=4)
    local.c[t] = c
    c.token = TOK[who]
    r = c.call(op, b, k, ms)
    C[r.get("outcome"), r.get("reason")] += 1
    r["via"] = t[-14:]
    if r.get("reason") in ("rolled_back", "internal"):
        bad(op, b, r)
    return r


rec = lambda r: (r["record"]["epoch"], r["record"]["primary"], r["record"].get("secondary")) if "record" in r else None
final = lambda r: r["outcome"] in ("ok", "refused") or r["status"] == 404


def settle(who, op, b, k):
    for i in range(10**6):
        ms = R([2, 5, 20, 1500, 1500])
        rs = (
            [
                f.result()
                for f in [
                    pool.submit(once, who, op, b, k and R([k, k.upper()]) if k and len(k) == 36 else k, ms)
                    for _ in range(2)
                ]
            ]
            if random.random() < 0.3
            else [once(who, op, b, k, ms)]
        )
        f = [r for r in rs if final(r)]
        if len({r["outcome"] == "ok" for r in f}) > 1:
            bad("granted and refused", op, b, rs)
        if f:
            return f[0]
        if i > 6 and rs[0].get("reason") in ("forgotten", "no_such_volume"):
            return rs[0]
        time.sleep(0.02)


def newkey():
    if random.random() < 0.5:
        return key()
    h = "%012x7%019x" % (int(time.time() * 1000) + 1, random.getrandbits(76))
    return "-".join([h[:8], h[8:12], h[12:16], h[16:20], h[20:]])


truth = {}
granted = collections.defaultdict(dict)
run = threading.Event()
run.set()
idle = set()
shown = []


def owner(v):
    cur = None
    val = ""
    past = []
    top = 0
    while True:
        if not run.is_set():
            idle.add(v)
            run.wait()
            idle.discard(v)
        time.sleep(R([0, 0, 0, 0.05, 0.3]))
        k = newkey()
        b = {"volume": v}
        new = cur
        nval = val
        ok = True
        if cur is None:
            op, who = "create", "op"
            p, q = random.sample(S, 2)
            b.update(primary=p, secondary=q)
            nval = ""
        else:
            e, p, q = cur
            who = p
            op = R(
                "promote promote attach attach attach switchover put put cas cas cas badcas replay replay replay".split()
                + ["delete"] * (random.random() < 0.4)
            )
            if op == "replay":
                who, op, b, k, first = R(past[-R([3, 30, 300]) :])
                r = once(who, op, b, k, 1500)
                C["replays"] += 1
                if final(r) and (
                    (r["outcome"] == "ok") != (first["outcome"] == "ok")
                    or r["outcome"] == "ok"
                    and rec(r) != rec(first)
                ):
                    bad("replay", op, b, first, r)
                op = "get"
            elif op == "delete":
                who = "op"
                new = None
            elif op == "promote":
                who = R([p, q or p])
                b.update(server=who, epoch=e)
                new = (e + 1, who, None)
            elif op == "attach":
                x = R([s for s in S if s != p])
                b.update(server=p, epoch=e, secondary=x)
                new = (e + 1, p, x)
            elif op == "switchover":
                b.update(server=p, epoch=e)
                ok = bool(q)
                new = (e + 2, q, p) if q else cur
            elif op == "put":
                nval = R("abc")
                b.update(server=p, epoch=e, key="k", value=nval)
            elif op == "cas":
                nval = R("abc")
                b.update(server=p, key="k", expected=val, value=nval)
            else:
                op = "cas"
                ok = False
                b.update(server=p, key="k", expected=R([x for x in "abc" if x != val]), value="never")
        if op != "get":
            r = settle(who, op, b, k)
            C["writes"] += 1
            if not final(r):
                C["unsettled", op] += 1
                time.sleep(14)
                g = settle("op", "get", {"volume": v, "key": "k"}, None)
                cur = rec(g)
                val = g["values"][0] if cur else ""
            else:
                if op == "create" and r["outcome"] == "ok":
                    new = (rec(r)[0], p, q)
                    if new[0] <= top:
                        bad("epoch reused", v, r, top)
                if (r["outcome"] == "ok") != ok or new and rec(r) != new:
                    bad("answer", op, b, cur, val, r)
                past.append((who, op, b, k, r))
                cur, val = new, nval
            if cur:
                granted[v][cur[0]] = cur
                top = cur[0]
            truth[v] = cur
        if op == "get" or random.random() < 0.3:
            g = settle(R(S), "get", {"volume": v, "key": "k"}, None)
            if rec(g) != cur or cur and g["values"][0] != val:
                bad("state", v, cur, val, g, b)
                cur = truth[v] = rec(g)
                val = g["values"][0] if cur else ""


def noise(v):
    while run.wait():
        once(
            "op",
            "transact",
            {"volume": v, "writes": [{"key": "n", "value": "x" * R([1, 3000])}], "reads": ["n"]},
            key(),
            500,
        )
        time.sleep(0.01)


views = {}


def follow(s, t):
    while True:
        view = {}
        top = {}
        st = views[s, t] = {"view": view, "kind": None}
        try:
            for x in Conn(t, TOK[s], 30).lines("/v1/follow?server=" + s):
                C["follow items"] += 1
                v = x.get("volume")
                r = rec(x)
                if x["outcome"] != "ok":
                    break
                if not v:
                    st["kind"] = x["kind"]
                    continue
                if r:
                    shown.append((v, r))
                    if r[0] <= top.get(v, 0):
                        bad("follow went back", s, t, x, top[v])
                    top[v] = r[0]
                if x["kind"] == "held":
                    view[v] = r
                elif view.pop(v, None) is None:
                    bad("never held", s, t, x)
        except Exception:
            pass
        st["kind"] = None
        time.sleep(0.5)


def watch(v, s):
    e = 0
    c = Conn(f"{W}/{s}/agent.sock", None, 70)
    while True:
        r = c.call("watch", {"volume": v, "epoch": e}, None, 60000)
        C["watches"] += 1
        if rec(r):
            if rec(r)[0] <= e:
                bad("watch went back", v, e, r)
            e = watched[v] = rec(r)[0]
            shown.append((v, rec(r)))
        elif r["outcome"] != "ok":
            time.sleep(0.2)
        if r.get("reason") == "rolled_back":
            bad("watch", v, r)


go = lambda f, *a: threading.Thread(target=f, args=a, daemon=True).start()
V = [f"v{i}" for i in range(16)]
watched = {}
for v in V:
    go(owner, v)
for v in V[::2]:
    go(watch, v, R(S))
for v in V[:2]:
    go(noise, v)
for s in S:
    go(follow, s, f"{W}/{s}/agent.sock")
    go(follow, s, ip(R(NODES)) + ":7400")


def nft(rules):
    subprocess.run(["nft", "table ip cut { chain c { type filter hook input priority 0; %s; }; }" % rules], check=True)


def heal():
    sh("nft delete table ip cut")


def fault():
    f = R("kill kill pause pauseagent killagent cut cut oneway loss drain".split())
    C["fault", f] += 1
    some = lambda k: random.sample(NODES, k)
    ips = lambda ns: "{" + ",".join(map(ip, ns)) + "}"
    if f in ("kill", "killagent"):
        ns = some(R([1, 2])) if f == "kill" else [R(S)]
        for n in ns:
            P[n].kill()
            P[n].wait()
        return lambda: [start(n) for n in ns]
    if f in ("pause", "pauseagent"):
        ns = some(R([1, 2, 4])) if f == "pause" else [R(S)]
        for n in ns:
            P[n].send_signal(signal.SIGSTOP)
        return lambda: [P[n].send_signal(signal.SIGCONT) for n in ns]
    if f == "drain":
        ns = some(3)
        d = subprocess.Popen(["./tidepool", "drain", *ns], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        return lambda: (d.kill(), d.wait(), sh("./tidepool undrain " + " ".join(ns)))
    a = ips(random.sample(S, 2) + some(1))
    b = ips(some(R([3, 5, 12])))
    nft(
        "meta l4proto udp numgen random mod 100 < 25 drop"
        if f == "loss"
        else "; ".join(
            f"meta l4proto udp ip saddr {x} ip daddr {y} drop"
            for x, y in random.sample([(a, b), (b, a)], 2 if f == "cut" else 1)
        )
    )
    return heal


end = time.time() + SECS
while time.time() < end:
    for i in range(6):
        undo = fault()
        time.sleep(random.uniform(1, 6))
        if i == 5:
            run.clear()
            time.sleep(0.5)
        undo()
        time.sleep(R([0, 1, 3]))
    t = time.time()
    while len(idle) < len(V) and time.time() < t + 40:
        time.sleep(0.2)

    def wrong():
        w = [
            (s, t[-14:], st["kind"], set(st["view"].items()) ^ {(v, r) for v, r in truth.items() if r and s in r[1:]})
            for (s, t), st in list(views.items())
        ]
        return [x for x in w if x[3] or x[2] != "current"] + [
            ("watch", v, watched.get(v), truth[v]) for v in V[::2] if truth.get(v) and watched.get(v) != truth[v][0]
        ]

    t = time.time()
    while wrong() and time.time() < t + 30:
        time.sleep(0.2)
    say("streams agree after %.1f s" % (time.time() - t), "idle", len(idle), "writes", C["writes"])
    C["comparisons"] += 1
    if wrong():
        bad("streams", wrong())
    for n, p in P.items():
        if p.poll() is not None:
            bad("ended by itself", n, p.poll())
            start(n)
    if len(idle) == len(V):
        for v, r in set(shown):
            if granted[v].get(r[0]) != r:
                bad("shown but not granted", v, r, granted[v].get(r[0]))
        shown.clear()
    run.set()
say(dict(C))
print(sh(f'grep -hE -A3 "ERROR|Exception|contained" {W}/*.log | cut -c1-220 | head -40'), flush=True)
os._exit(1 if C["BROKEN"] else 0)

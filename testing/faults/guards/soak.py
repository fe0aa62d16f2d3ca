"""Bars, removals, revocations and key rotations under load and faults, with a checker. See soak.sh."""
import os
import sys
import json
import random
import subprocess as sp
import threading as th
import time
import signal
import shutil
import glob
import collections
from tls_api import *

W = os.environ["W"]
SECS = int(os.environ.get("SECS", 300))
random.seed(int(os.environ.get("SEED", 1)))
N = int(os.environ.get("N", 9))
V = 60
S = ["s1", "s2", "s3", "s4"]
now = time.monotonic
T0 = now()
stop = False
P = {}
ENV = dict(os.environ, TIDEPOOL_JAVA_OPTS="-XX:TieredStopAtLevel=1")


def log(*a):
    print("%6.1f" % (now() - T0), *a, flush=True)


def t(*a, to=100):
    try:
        r = sp.run(["./tidepool", *a], capture_output=True, text=True, timeout=to)
        return r.returncode, r.stdout, r.stderr
    except sp.TimeoutExpired:
        return 99, "", ""


def give(i):
    shutil.copy(f"{W}/cluster", f"{W}/c{i}.t")
    os.rename(f"{W}/c{i}.t", f"{W}/c{i}")


def start(i):
    P[i] = sp.Popen(
        [
            "./tidepool",
            "node",
            "--name",
            f"n{i}",
            "--cluster",
            f"{W}/c{i}",
            "--topology",
            f"{W}/nodes.csv",
            "--data",
            f"{W}/n{i}",
            "--no-rehearsal",
        ],
        env=ENV,
        stdout=open(f"{W}/n{i}.log", "a"),
        stderr=sp.STDOUT,
    )


def kill(i):
    P[i].kill()
    P[i].wait()


def unmark(i):
    for f in glob.glob("/dev/shm/tidepool-*/*.mark"):
        if open(f, "rb").read().rstrip().endswith(f"{W}/n{i}".encode()):
            os.remove(f)


def agent(s):
    P[s] = sp.Popen(
        [
            "./tidepool",
            "agent",
            "--server",
            s,
            "--cluster",
            f"{W}/keys/{s}.credential",
            "--data",
            f"{W}/a{s}",
            "--bind",
            f"127.0.2.{s[1]}",
            "--no-rehearsal",
        ],
        stdout=open(f"{W}/a{s}.log", "a"),
        stderr=sp.STDOUT,
    )


def cut(pairs):
    sp.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input="add table ip c; flush table ip c; add chain ip c in { type filter hook input priority 0; }\n"
        + "".join(f"add rule ip c in ip protocol udp ip saddr {a} ip daddr {b} drop\n" for a, b in pairs),
    )


open(f"{W}/nodes.csv", "w").write(
    "node,zone,rack,machine,address\n" + "".join(f"n{i},z,r{i%3},m{i},127.0.1.{i}:7400\n" for i in range(1, N + 1))
)
open(f"{W}/servers.csv", "w").write("server,zone,rack\n" + "".join(f"{s},z,r{i%3}\n" for i, s in enumerate(S)))
for i, s in enumerate(S):
    open(f"{W}/{s}.csv", "w").write(f"server,zone,rack\n{s},z,r{i%3}\n")
t("init", f"{W}/nodes.csv", "--max-volumes", "20000", "--no-wait")
for i in range(1, N + 1):
    give(i)
    shutil.copy(f"{W}/cluster.authority", f"{W}/c{i}.authority")
    start(i)
assert t("init", f"{W}/nodes.csv", "--servers", f"{W}/servers.csv", "--timeout", "60")[0] == 0
open(f"{W}/v.csv", "w").write(
    "volume,primary,secondary\n" + "".join("v%d,%s,%s\n" % (i, *random.sample(S, 2)) for i in range(V))
)
assert t("create", "--csv", f"{W}/v.csv")[0] == 0
t("credential", "issue", "server", "--all", "--days", "90", "--out", f"{W}/keys")


class Tok:
    def __init__(s, text, sure):
        s.text = text.strip()
        s.born = now() if sure else 1e18
        s.doubt = 1e18
        s.dead = 1e18


def mint(s):
    while True:
        c, o, e = t("token", "server", s, "--days", "3")
        if c == 0:
            return Tok(o, True)
        if stop:
            return Tok(o or "x", False)


toks = {s: [mint(s)] for s in S}
OP = [t("token", "operator", "me")[1].strip()]
for s in S:
    agent(s)
time.sleep(6)
H = []
shut = collections.defaultdict(list)
free = {s: [[0, 1e18]] for s in S}
agdead = collections.defaultdict(list)
aggood = {s: [[0, 1e18]] for s in S}
C = collections.Counter()
rec = {}


def close(l):
    if l and l[-1][1] > 1e17:
        l[-1][1] = now()


def load(k):
    conns = {}
    r = random.Random(k)
    while not stop:
        v = "v%d" % r.randrange(V)
        x = rec.get(v)
        s = r.choice(S)
        op, b = "read", {}
        if x and r.random() < 0.85:
            p, q = x["primary"], x.get("secondary")
            u = r.random()
            if p in S:
                if not q or u < 0.3:
                    s = p
                    op, b = "attach", dict(secondary=r.choice([z for z in S if z != p]))
                elif u < 0.5:
                    s = p
                    op = "switchover"
                elif u < 0.7:
                    s = r.choice([p, q])
                    op = "promote"
                elif u < 0.8:
                    s = p
                    op = "check"
                elif u < 0.9:
                    s = p
                    op, b = "put", dict(key="k", value=str(r.random()))
                else:
                    op = "promote"
                if s not in S:
                    continue
                b.update(server=s, epoch=max(1, x["epoch"] - (r.randrange(4) if r.random() < 0.15 else 0)))
        b["volume"] = v
        tk = None
        if r.random() < 0.5:
            to = f"{W}/a{s}/agent.sock"
        else:
            to = "127.0.1.%d:7400" % r.randint(1, N)
            tk = toks[s][-1] if r.random() < 0.75 else r.choice(toks[s][-3:])
        c = conns.setdefault(to, Conn(to, timeout=4))
        c.token = tk and tk.text
        a = now()
        ans = c.call(op, b, key() if op == "put" or r.random() < 0.2 else None, ms=r.choice([300, 1500, 3000]))
        H.append((a, now(), s, op, b, ans, tk, to))
        y = ans.get("record")
        if y and (v not in rec or y["epoch"] > rec[v]["epoch"]):
            rec[v] = y
        time.sleep(0.03)


def faults():
    ips = [f"127.0.1.{i}" for i in range(1, N + 1)]
    ag = [f"127.0.2.{i}" for i in range(1, 5)]
    wiped = 0
    while not stop:
        k = random.choice(["kill", "kill", "reboot", "pause", "cut", "cut", "oneway", "wipe"])
        ns = random.sample(range(1, N + 1), random.choice([1, 2, 2]))
        if k == "wipe":
            if now() - wiped < 60:
                continue
            wiped = now()
            ns = ns[:1]
        C["fault " + k] += 1
        log("fault", k, ns)
        d = random.uniform(3, 14)
        if k in ("kill", "reboot", "wipe"):
            for i in ns:
                kill(i)
            time.sleep(d)
            for i in ns:
                if k != "kill":
                    unmark(i)
                if k == "wipe":
                    shutil.rmtree(f"{W}/n{i}")
                start(i)
        elif k == "pause":
            for i in ns:
                P[i].send_signal(signal.SIGSTOP)
            time.sleep(d)
            for i in ns:
                P[i].send_signal(signal.SIGCONT)
        elif k == "cut":  # The nodes miss every change, but agents still reach them.
            A = [ips[i - 1] for i in ns]
            B = [x for x in ips if x not in A] + ["127.0.0.1"]
            cut([(a, b) for a in A for b in B] + [(b, a) for a in A for b in B])
            time.sleep(d + 6)
            far = random.sample(B[:-1], 3)
            cut([(a, b) for a in A for b in B] + [(b, a) for a in A for b in B] + [(a, b) for a in ag for b in far])
            time.sleep(3)
            cut([])
        else:
            al = ips + ag + ["127.0.0.1"]
            cut([(a, b) for a in al for b in al if a != b and random.random() < 0.12])
            time.sleep(d)
            cut([])
        time.sleep(random.uniform(1, 7))


keylock = th.Lock()


def change(op, s):
    if random.random() < 0.6:
        c, o, e = t(op, s)
        return c, (o + e).split("\n")[0]
    k = Conn("127.0.1.%d:7400" % random.randint(1, N), OP[0], timeout=45)
    ver = [x["version"] for x in k.call("servers", {}).get("servers", []) if x["server"] == s]
    if not ver:
        return 3, "no version"
    a = k.call(op, dict(server=s, version=ver[0]), ms=40000)
    return (0 if a["status"] == 200 else 1 if a.get("reason") == "in_use" else 4), "http " + a.get(
        "message", a.get("reason", "")
    )


def until(op, s, good):
    while not stop:
        c, m = change(op, s)
        C[f"{op} {c}"] += 1
        log(op, s, c, m[:170])
        if c in good:
            return True


def doubt(s):
    close(aggood[s])
    for x in toks[s]:
        x.doubt = min(x.doubt, now())


def dead(s):
    for x in toks[s]:
        x.dead = min(x.dead, now())
    agdead[s].append([now(), 1e18])
    time.sleep(random.uniform(3, 8))


def reissue(s):
    close(agdead[s])
    toks[s].append(mint(s))
    while not stop:
        if t("credential", "issue", "server", s, "--days", "90", "--out", f"{W}/keys")[0] == 0:
            aggood[s].append([now() + 8, 1e18])
            break


def admin(mine):
    while not stop:
        s = random.choice(mine)
        u = random.random()
        if u < 0.65:
            close(free[s])
            if not until("bar", s, (0, 1)):
                return
            shut[s].append([now(), 1e18])
            time.sleep(random.uniform(2, 9))
            if u < 0.25:
                with keylock:
                    # Its stand-in's volumes go to another server, as the manual says.
                    k = Conn("127.0.1.%d:7400" % random.randint(1, N), OP[0], timeout=12)
                    for x in k.call("list", dict(server="barred:" + s)).get("volumes", []):
                        if "record" in x:
                            o = random.choice([z for z in mine if z != s])
                            a = k.call(
                                "attach",
                                dict(volume=x["volume"], server="barred:" + s, epoch=x["record"]["epoch"], secondary=o),
                                ms=1000,
                            )
                            if a["status"] == 200:
                                k.call(
                                    "promote", dict(volume=x["volume"], server=o, epoch=a["record"]["epoch"]), ms=1000
                                )
                    doubt(s)
                    c, o, e = t("remove-server", s)
                    C[f"remove-server {c}"] += 1
                    log("remove-server", s, c, (o + e)[:150].split("\n")[0])
                    if c == 0:
                        dead(s)
                    while not stop and t("add-servers", f"{W}/{s}.csv")[0]:
                        pass
                    reissue(s)
            close(shut[s])
            if until("unbar", s, (0,)):
                free[s].append([now(), 1e18])
        else:
            with keylock:
                doubt(s)
                while not stop:
                    c, o, e = t("credential", "revoke", "server", s)
                    C[f"revoke {c}"] += 1
                    log("revoke", s, c, o[:170].strip())
                    if c == 0:
                        dead(s)
                        break
                reissue(s)
        time.sleep(random.uniform(1, 5))


def rotate():
    def step(*a):
        while not stop:
            c, o, e = t("keys", *a)
            C[f"keys {a[0]} {c}"] += 1
            log("keys", a[0], c, (o + e).replace("\n", " | ")[:170])
            if c == 0:
                break
        for i in random.sample(range(1, N + 1), N):
            give(i)
            time.sleep(random.uniform(0, 1))

    while not stop:
        time.sleep(20)
        step("add")
        step("activate", "--wait", "20")
        with keylock:
            OP[0] = t("token", "operator", "me")[1].strip()
            for s in S:
                old = list(toks[s])
                n = mint(s)
                toks[s] += [n, n, n]
                for x in old:
                    x.doubt = min(x.doubt, now())
                while not stop and t("credential", "issue", "server", s, "--days", "90", "--out", f"{W}/keys")[0]:
                    pass
        step("retire", "--wait", "20", "--quiet", "3", "--token-quiet", "5")


def churn(k):
    # Creations race the bars. A volume is read for a while, and then deleted.
    r = random.Random(-k)
    conns = {}
    made = []
    n = 0
    while not stop:
        to = "127.0.1.%d:7400" % r.randint(1, N)
        c = conns.setdefault(to, Conn(to, timeout=20))
        c.token = OP[0]
        n += 1
        p, q = r.sample(S, 2)
        made.append(f"c{k}-{n}")
        for op, b in [("create", dict(volume=made[-1], primary=p, secondary=q))] + [
            ("read", dict(volume=r.choice(made))) for i in range(3)
        ]:
            a = now()
            ans = c.call(op, b, ms=r.choice([50, 2000, 15000]) if op == "create" else 1000)
            H.append((a, now(), p, op, b, ans, NOBODY, to))
        if len(made) > 40:
            c.call("delete", dict(volume=made.pop(0)), key(), 1000)
        time.sleep(0.1)


def drains():
    while not stop:
        time.sleep(25)
        n = f"n{random.randint(1,N)}"
        C["drain %d" % t("drain", n, to=20)[0]] += 1
        while not stop and t("undrain", n)[0]:
            pass


NOBODY = Tok("", False)
ts = (
    [th.Thread(target=churn, args=(k,), daemon=True) for k in range(1, 5)]
    + [th.Thread(target=drains, daemon=True)]
    + [th.Thread(target=load, args=(k,), daemon=True) for k in range(10)]
    + [
        th.Thread(target=f, args=a, daemon=True)
        for f, a in ((faults, ()), (admin, (S[:2],)), (admin, (S[2:],)), (rotate, ()))
    ]
)
for x in ts:
    x.start()
time.sleep(SECS)
stop = True
END = now()
time.sleep(4)
inside = lambda l, a, b: any(x < a and b < min(y, END) for x, y in l)
bad = collections.defaultdict(list)
seen = {}
for a, b, s, op, q, ans, tk, to in list(H):
    y = ans.get("record")
    why = ans.get("reason")
    C["answer %s" % (why or "ok")] += 1
    ex = ("%.1f-%.1f" % (a - T0, b - T0), to.replace(W, ""), s, op, q, ans)
    if y:
        if seen.setdefault((q["volume"], y["epoch"]), y) != y:
            bad["two records in one epoch"].append(ex)
        for z in (y["primary"], y.get("secondary")):
            if inside(shut[z], a, b):
                bad["a record names a barred server"].append(ex)
    if inside(shut[s], a, b) and op != "read" or inside(shut[q.get("secondary")], a, b):
        C["asked for a barred server"] += 1
        if ans["status"] == 200:
            bad["granted to a barred server"].append(ex)
    if tk.dead < a if tk else inside(agdead[s], a, b):
        C["asked while revoked"] += 1
        if y or ans["status"] == 200:
            bad["answered while revoked"].append(ex)
    if tk.born < a and b < min(END, tk.doubt) if tk else inside(aggood[s], a, b):
        if ans["status"] == 401 or why in ("credential_revoked", "credential_expired", "key_unknown"):
            bad["a good credential was refused: " + why + (" token" if tk else " agent")].append(ex)
        if why == "forbidden":
            bad["forbidden"].append(ex)
    if why in ("barred", "no_such_server") and all(
        inside(free[z], a, b)
        for z in {s, q.get("secondary"), *([y["primary"], y.get("secondary")] if y else [])}
        if z in S
    ):
        bad["a free server was refused: " + why].append(ex)
top = {}
for when, end, h in sorted([(h[0], 0, i) for i, h in enumerate(H)] + [(h[1], 1, i) for i, h in enumerate(H)]):
    q, y = H[h][4], H[h][5].get("record")
    if y and end:
        top[q["volume"]] = max(top.get(q["volume"], 0), y["epoch"])
    elif y and y["epoch"] < top.get(q["volume"], 0):
        bad["an old epoch was shown"].append((when - T0, top[q["volume"]]) + H[h][2:6])
print(len(H), "requests", dict(sorted(C.items())))
for k, l in bad.items():
    print("BAD", k, len(l))
    for x in l[:3] + l[3:][-3:]:
        print("   ", x)
sp.run(f'grep -hE "ERROR|bug|Exception" {W}/*.log | cut -c25-200 | sort | uniq -c | sort -rn | head', shell=True)
if os.environ.get("KEEP"):
    sp.run(f"mkdir -p $KEEP; cp {W}/*.log $KEEP", shell=True)
sys.stdout.flush()
os._exit(1 if bad else 0)

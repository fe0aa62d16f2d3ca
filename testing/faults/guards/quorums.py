"""Compares a credential with the cluster file, where the caller reaches a bare quorum with stale members. See quorums.sh."""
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
N = int(os.environ.get("N", 7))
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

from concurrent.futures import ThreadPoolExecutor as X

t("credential", "issue", "server", "--all", "--days", "90", "--out", f"{W}/keys")
agent("s1")
agent("s2")
P["f"] = sp.Popen(
    ["./tidepool", "agent", "--server", "s2", "--data", f"{W}/af", "--bind", "127.0.2.2", "--no-rehearsal"],
    stdout=open(f"{W}/af.log", "a"),
    stderr=sp.STDOUT,
)
time.sleep(5)
ip = lambda i: f"127.0.1.{i}"
ALL = list(range(1, N + 1))
CL = ["127.0.0.1", "127.0.2.1", "127.0.2.2"]
C = collections.Counter()
bad = 0
both = lambda A, B: [p for a in A for b in B if a != b for p in ((a, b), (b, a))]


def call(a, op, b, k=None, ms=2000):
    C["requests"] += 1
    c = Conn(f"{W}/a{a}/agent.sock")
    r = c.call(op, b, k, ms)
    c.close()
    return r


def each(f, l):
    with X(30) as x:
        return list(x.map(f, l))


rnd = 0
while now() - T0 < SECS:
    rnd += 1
    vs = [f"r{rnd}v{i}" for i in range(30)]
    open(f"{W}/v.csv", "w").write("volume,primary,secondary\n" + "".join(f"{v},s1,s3\n" for v in vs))
    if t("create", "--csv", f"{W}/v.csv")[0]:
        time.sleep(2)
        continue
    ep = {v: call("s1", "read", dict(volume=v)).get("record", {}).get("epoch", 1) for v in vs}
    admin = random.choice(os.environ.get("ADMIN", "none unbar revoke other readd").split())
    disk = random.choice(["none", "none", "restart", "reboot", "wipe", "late-restart"])
    A = random.sample(
        ALL, random.choice([1, 2]) if admin != "none" or disk in ("reboot", "wipe") else random.choice([1, 2, 3])
    )
    B = [i for i in ALL if i not in A]
    codes = []
    if admin == "unbar":
        codes.append(t("bar", "s2")[0])
    if admin == "readd":
        codes.append(t("remove-server", "s2")[0])
    away = both(map(ip, A), [*map(ip, ALL), *CL])
    cut(away)
    if admin == "unbar":
        codes.append(t("unbar", "s2")[0])
    if admin == "other":
        codes.append(t(random.choice(["bar", "unbar"]), "s4")[0])
    if admin == "readd":
        codes.append(t("add-servers", f"{W}/s2.csv")[0])
    if admin == "revoke":
        codes.append(t("credential", "revoke", "server", "s2")[0])
    if admin in ("revoke", "readd"):
        t("credential", "issue", "server", "s2", "--days", "90", "--out", f"{W}/keys")
        time.sleep(3)

    def history(v):
        r = random.Random(v)

        def puts():
            for i in range(r.choice([0, 0, 1, 3, 12])):
                call(
                    "s1",
                    "transact",
                    dict(
                        volume=v,
                        server="s1",
                        epoch=ep[v],
                        reads=["k"],
                        writes=[dict(key="k", value=str(i % 10) * r.choice([1, 8000]))],
                    ),
                    key(),
                )

        puts()
        for i in range(r.choice([1, 1, 2])):
            ep[v] = (
                call("s1", "attach", dict(volume=v, server="s1", epoch=ep[v], secondary="s2"))
                .get("record", {})
                .get("epoch", ep[v])
            )
        puts()

    each(history, vs)
    d = random.choice(B)
    if disk in ("restart", "reboot", "wipe"):
        kill(d)
        if disk != "restart":
            unmark(d)
        if disk == "wipe":
            shutil.rmtree(f"{W}/n{d}")
        start(d)
        time.sleep(random.uniform(2, 6))
    each(lambda v: [call(a, "read", dict(volume=v)) for a in ("s2", "f")], vs)
    # The primary's last writes lose packets, and leave open votes.
    sp.run("nft add rule ip c in ip saddr 127.0.2.1 numgen random mod 100 lt 45 drop", shell=True)
    each(
        lambda v: random.random() < 0.6
        and (
            call(
                "s1",
                "put",
                dict(volume=v, server="s1", epoch=ep[v], key="j", value="x"),
                key(),
                random.choice([30, 80, 200]),
            )
            if random.random() < 0.5
            else call(
                "s1",
                "attach",
                dict(volume=v, server="s1", epoch=ep[v], secondary="s2"),
                None,
                random.choice([30, 80, 200]),
            )
        ),
        vs,
    )
    reach = A + random.sample(B, random.choice([4, 4, 5]) + N - 7 - len(A))
    cut(both(map(ip, ALL), [*map(ip, ALL), CL[1]]) + both([ip(i) for i in ALL if i not in reach], [CL[2]]))
    if disk == "late-restart":
        d = random.choice(reach)
        kill(d)
        start(d)
        time.sleep(4)

    def promote(a, v):
        e = ep[v]
        for i in range(3):
            r = call(a, "promote", dict(volume=v, server="s2", epoch=e), key() if hash(v) % 4 == 0 else None, 2500)
            y = r.get("record")
            if r["status"] == 200 or y and y["primary"] == "s2":
                return "ok"
            if y and y.get("secondary") != "s2":
                return "no copy"
            if not y and i or y and y["epoch"] == e:
                break
            if y:
                e = y["epoch"]
        return r["outcome"] + " " + r["reason"]

    def pair(v):
        a = promote("s2", v)
        return (a,) if a in ("ok", "no copy") else (a, promote("f", v))

    res = collections.Counter(each(pair, vs))
    worse = any(k[1:] == ("ok",) for k in res)
    bad += worse
    log("BAD" if worse else "ok ", admin, codes, disk, d, "stale", A, "reach", reach, dict(res))
    C["rounds"] += 1
    cut([])
    end = now() + 15
    tok = t("token", "operator", "me")[1].strip()
    each(
        lambda v: [
            Conn(f"127.0.1.{random.choice(ALL)}:7400", tok).call("delete", dict(volume=v), key()) for i in range(2)
        ],
        vs,
    )
    while now() < end and any(Conn(ip(i) + ":7400", timeout=2).call("/readyz")["status"] != 200 for i in ALL):
        time.sleep(1)
print(dict(C), flush=True)
os._exit(1 if bad else 0)

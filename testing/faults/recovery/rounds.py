# Run by rounds.sh. Rounds of load, backup under faults, the loss of four or five disks, and killed recoveries.
import http.client
import json
import os
import random
import re
import shutil
import signal
import ssl
import subprocess as sp
import sys
import threading
import time
import glob
from concurrent.futures import ThreadPoolExecutor

W, seconds, seed = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
R = random.Random(seed)
N = 9
procs = {}
bugs = []
calls = [0]
faults = [0]
checks = [0]
t0 = time.time()


def log(*a):
    print("%5.1f" % (time.time() - t0), *a, flush=True)


def bug(*a):
    bugs.append(a)
    len(bugs) < 40 and log("BUG", *a)


def t(*a, kill=None, show=True):
    p = sp.Popen(["./tidepool", *map(str, a)], stdout=sp.PIPE, stderr=sp.STDOUT, text=True)
    try:
        out = p.communicate(timeout=kill or 100)[0]
    except sp.TimeoutExpired:
        p.kill()
        out = p.communicate()[0]
        faults[0] += 1
    if show:
        log(
            *[str(x).replace(W, "") for x in a][:7],
            "->",
            p.returncode,
            " | ".join(l for l in out.splitlines() if not l.startswith("lost:"))[:420],
        )
    [log(l) for l in out.splitlines() if "being deleted" in l]
    return p.returncode, out


def start(i):
    procs[i] = sp.Popen(
        [
            "./tidepool",
            "node",
            "--name",
            f"n{i}",
            "--topology",
            W + "/nodes.csv",
            "--data",
            f"{W}/n{i}",
            "--no-rehearsal",
        ],
        stdout=open(f"{W}/n{i}.log", "a"),
        stderr=sp.STDOUT,
        env=dict(os.environ, TIDEPOOL_JAVA_OPTS="-XX:TieredStopAtLevel=1"),
    )


def unmark(i):
    for m in glob.glob("/dev/shm/tidepool-*/*.mark"):
        if f"{W}/n{i}".encode() in open(m, "rb").read():
            os.remove(m)
            return
    log("no mark of", i, glob.glob("/dev/shm/*/*"))


def whole(s):
    end = time.time() + s
    while time.time() < end:
        rc, out = t("status", show=False)
        if rc == 0:
            return True
        time.sleep(1)
    log("not whole:", out[-1500:])


for i in range(1, N + 1):
    start(i)
if t("init", W + "/nodes.csv", "--servers", W + "/servers.csv", "--timeout", 90)[0]:
    sys.exit(2)
token = sp.check_output(["./tidepool", "token", "operator", "me"], text=True).strip()
ctx = ssl.create_default_context(cafile=W + "/cluster.crt")
local = threading.local()


def call(op, key=None, **body):
    calls[0] += 1
    try:
        if not getattr(local, "c", None):
            local.c = http.client.HTTPSConnection(f"127.0.1.{random.randint(1, N)}", 7400, context=ctx, timeout=4)
        h = {"Authorization": "Bearer " + token, "Content-Type": "application/json", "Tidepool-Timeout-Ms": "2000"}
        if op in ("create", "delete") or "writes" in body:
            h["Idempotency-Key"] = "%.6f-%d" % (time.time(), random.getrandbits(40))
        if key:
            body["key"] = key
        local.c.request("POST", "/v1/" + op, json.dumps(body), h)
        a = json.loads(local.c.getresponse().read())
        if a.get("reason") == "bad_input":
            log(op, a)
        return a
    except Exception:
        local.c = None
        time.sleep(0.05)
        return {"outcome": "unknown"}


class V:  # hist: (start, end, exists, counter) of each confirmed change. maybe: the states that unknown calls may leave.
    def __init__(s, name):
        s.name = name
        s.rec = None
        s.n = 0
        s.top = 0
        s.hist = [(0, 0, False, 0)]
        s.maybe = []
        s.prim = {}

    def saw(s, rec):
        if rec["epoch"] < s.top:
            bug(s.name, "epoch went back", s.top, rec)
        if s.prim.setdefault(rec["epoch"], rec["primary"]) != rec["primary"]:
            bug(s.name, "two primaries", rec)
        s.top = max(s.top, rec["epoch"])
        s.rec = rec


vols = [V(f"vol-{i}") for i in range(400)]
going = threading.Event()
busy = [0] * 8
quiet = [False]


def step(v):
    b = time.time()
    x = random.random()
    new = None
    r = v.rec
    if r is None:
        a = call("create", volume=v.name, primary="s1", secondary="s2")
        new = (True, 0)
    elif x < 0.12:
        a = call("delete", volume=v.name)
        new = (False, 0)
    elif x < 0.6:
        v.n += 1
        a = call("transact", volume=v.name, writes=[{"key": "n", "value": str(v.n)}])
        new = (True, v.n)
    elif r.get("secondary"):
        a = call("promote", volume=v.name, server=r["secondary"], epoch=r["epoch"])
    else:
        a = call(
            "attach",
            volume=v.name,
            server=r["primary"],
            epoch=r["epoch"],
            secondary="s1" if r["primary"] != "s1" else "s3",
        )
    if "record" in a:
        v.saw(a["record"])
    if a.get("reason") == "no_such_volume" or (a["outcome"] == "ok" and new == (False, 0)):
        v.rec = None
    if new and a["outcome"] == "ok":
        v.hist.append((b, time.time(), *new))
    elif new and (a["outcome"] == "unknown" or new == (True, 0)):
        v.maybe.append((b, *new))


def work(k):
    while True:
        going.wait()
        busy[k] = 1
        step(random.choice(vols[k : 200 if quiet[0] else None : 8]))
        busy[k] = 0
        time.sleep(0.01)


for k in range(8):
    threading.Thread(target=work, args=(k,), daemon=True).start()


def allowed(v, since):
    base = max(i for i, h in enumerate(v.hist) if h[1] <= since)
    return {h[2:] for h in v.hist[base:]} | {m[1:] for m in v.maybe if m[0] > v.hist[base][0] - 15}


rnd = 0
while time.time() - t0 < seconds:
    rnd += 1
    quiet[0] = False
    going.set()
    time.sleep(5)
    paused = R.sample(sorted(procs), R.choice([0, 1, 2]))
    [procs[i].send_signal(signal.SIGSTOP) for i in paused]
    faults[0] += len(paused)
    backed = time.time()
    brc, _ = t("backup", f"{W}/b{rnd}.tpb")
    time.sleep(1)
    [procs[i].send_signal(signal.SIGCONT) for i in paused]
    time.sleep(2)
    quiet[0] = True
    time.sleep(3)
    mode = R.choice(["wipe", "wipe", "files"])
    lost = list(procs) if mode == "files" else R.sample(sorted(procs), R.choice([4, 5]))
    lost_at = time.time()
    [procs[i].kill() for i in lost]
    [procs[i].wait() for i in lost]
    faults[0] += len(lost)
    log("round", rnd, mode, lost, "paused", paused)
    for i in lost:
        d = f"{W}/n{i}"
        unmark(i)
        if mode == "files":
            shutil.copytree(d, d + ".c")
        shutil.rmtree(d)
        if mode == "files":
            os.rename(d + ".c", d)
        start(i)
    time.sleep(8)
    word = []
    if mode == "files":
        log(sp.getoutput(f"tail -n 8 {W}/n1.log | cut -c1-260"))
    t("recover", "catalog", "--accept-loss", "--keep-all", "--take-over", kill=R.uniform(1, 3))
    for _ in range(8):
        rc, out = t("recover", "catalog", "--accept-loss", "--keep-all", "--take-over", "--json", *word)
        if rc == 0:
            break
        best = {}
        for d in json.loads(out[out.index("{") :])["in_doubt"] if "in_doubt" in out else []:
            if d["volume"] not in best or d["record"]["epoch"] > best[d["volume"]]["record"]["epoch"]:
                best[d["volume"]] = d
        word = ["--keep", ",".join(d["cell"] for d in best.values())] if best else []
        time.sleep(1)
    args = ["recover", "volumes", "--trust-records", "--take-over", "--backup", f"{W}/b{rnd}.tpb"]
    t(*args, kill=R.uniform(2, 14))
    for _ in range(4):
        rc, out = t(*args)
        if rc == 0:
            break
    going.clear()
    time.sleep(0.2)
    while any(busy):
        time.sleep(0.1)

    def check(v):
        for _ in range(5):
            a = call("get", volume=v.name, key="n")
            if a["outcome"] == "ok" or a.get("reason") == "no_such_volume":
                break
        else:
            bug(
                v.name,
                "unreadable after a recovery that exited with",
                rc,
                a,
                t("explain", v.name, show=False)[1][:1200],
            )
            len(bugs) > 3 and os._exit(1)
            return
        got = (a["outcome"] == "ok", int((a.get("values") or [a.get("value")])[0] or 0))
        checks[0] += 1
        if got[0]:
            v.saw(a["record"])
        else:
            v.rec = None
        if brc == 0 and got not in allowed(v, backed):
            bug(v.name, "older than the backup", got, v.hist[-4:], v.maybe[-2:], backed)
        elif got not in allowed(v, lost_at - 2 if mode == "wipe" else time.time()):
            (log if paused and mode == "wipe" else bug)(
                v.name, "older than the survivors should be", got, v.hist[-3:], v.maybe[-2:], lost_at
            )
        v.hist = [(time.time(), time.time(), *got)]

    list(ThreadPoolExecutor(32).map(check, vols))
    log("checked")
    whole(20)
log("rounds", rnd, "calls", calls[0], "faults", faults[0], "volumes checked", checks[0], "bugs", len(bugs))
os._exit(bool(bugs))

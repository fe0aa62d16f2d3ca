import sys
import os
import time
import json
import random
import threading
import subprocess
import collections
import api

M = (1 << 64) - 1


def fnv(s, h=0xCBF29CE484222325):
    for c in s:
        h = ((h ^ ord(c)) * 0x100000001B3) & M
    return h


def fin(h):
    h = ((h ^ h >> 33) * 0xFF51AFD7ED558CCD) & M
    h = ((h ^ h >> 33) * 0xC4CEB9FE1A85EC53) & M
    return (h ^ h >> 33) >> 33


def names(tag, n):
    p = tag.ljust(120, "x")
    h = fnv(p)
    out = []
    i = 0
    while len(out) < n:
        s = "%08d" % i
        i += 1
        if fin(fnv(s, h)) % 64 == 0:
            out.append(p + s)
    return out


FILL = names("p", 1570)


def main():
    if sys.argv[1] == "names":
        print("volume,primary,secondary")
        [print(n + ",s1,s3") for n in FILL]
        return
    T = os.environ["TOKEN"]
    end = time.time() + int(os.environ["RUN"])
    cnt = collections.Counter()
    bad = []

    def call(op, b, key=None, ms=4000):
        s, a = api.call("127.0.1.%d:7400" % random.randint(1, 10), T, op, b, key=key, ms=ms)
        cnt[op, s, a.get("reason")] += 1
        if s in (0, 429, 503):
            time.sleep(0.1)
        return s, a

    def bug(*a):
        bad.append(a)
        print("BUG", str(a).replace("x" * 100, ""), flush=True)

    def read(n):
        for _ in range(40):
            s, a = call("read", {"volume": n})
            if s == 200:
                return a["record"]
            if s == 404:
                return None
        bug("unreadable", n)
        return None

    state = {}

    def worker(w):
        pool = names("w%d" % w, 400)
        use = pool[:25]
        pool = pool[25:]
        top = collections.Counter()
        old = collections.defaultdict(list)

        def retire(n):
            use.remove(n)
            use.append(pool.pop())
            state.pop(n, None)
            call("delete", {"volume": n}, api.key())

        def sure(op, b, k):
            for _ in range(8):
                s, a = call(op, b, k)
                if s in (200, 404, 409) or a.get("reason") in ("forgotten", "no_such_volume"):
                    break
            return s, a

        live = []
        while time.time() < end and pool:
            live = [x for x in live if state.get(x)]
            n = random.choice(live if len(live) >= 3 else use)
            r = state.get(n)
            if old[n] and random.random() < 0.4:
                op, b, k, first = random.choice(old[n])
                s, a = call(op, b, k)
                if s == 200 and (k is None or a.get("record") != first):
                    bug("replay granted", op, b, a, first)
            elif r is None:
                b = {"volume": n, "primary": "s1", "secondary": "s2"}
                k = api.key()
                s, a = sure("create", b, k)
                if s == 409:
                    bug("exists", n, a)
                if s != 200:
                    retire(n)
                    continue
                if a["record"]["epoch"] <= top[n] + (1 if top[n] else 0):
                    bug("epoch reused", n, a, top[n])
                state[n] = a["record"]
                top[n] = a["record"]["epoch"]
                old[n].append(("create", b, k, a["record"]))
                live.append(n)
            elif random.random() < 0.5:
                b = {"volume": n, "server": r["primary"], "epoch": r["epoch"]}
                op = "promote" if "secondary" in r else "attach"
                if op == "attach":
                    b["secondary"] = "s2"
                s, a = sure(op, b, api.key())
                if s in (404, 409):
                    bug("refused", op, b, a)
                if s != 200:
                    retire(n)
                    continue
                state[n] = a["record"]
                top[n] = a["record"]["epoch"]
            else:
                if w == 0 and random.random() < 0.15:
                    rc = subprocess.run(["./tidepool", "delete", "--force", n], capture_output=True).returncode
                    cnt["force", rc, None] += 1
                    if rc == 4:
                        for _ in range(10):
                            rc = subprocess.run(["./tidepool", "delete", "--force", n], capture_output=True).returncode
                            if rc == 0:
                                break
                        if rc:
                            retire(n)
                            continue
                    if rc == 0:
                        state[n] = None
                else:
                    k = api.key()
                    s, a = sure("delete", {"volume": n}, k)
                    if s in (404, 409):
                        bug("delete refused", n, a)
                    if s != 200:
                        retire(n)
                        continue
                    state[n] = None
                    old[n].append(("delete", {"volume": n}, k, a.get("record")))
                if state[n] is None:
                    old[n].append(("promote", {"volume": n, "server": "s1", "epoch": r["epoch"]}, None, None))
            got = read(n)
            if got != state.get(n):
                bug("read", n, got, state.get(n))
                retire(n)

    shared = names("s", 4)
    ev = collections.defaultdict(list)

    def racer():
        while time.time() < end:
            n = random.choice(shared)
            op = random.choice(["create", "delete", "read"])
            t0 = time.time()
            s, a = call(
                op,
                {"volume": n, "primary": "s1", "secondary": "s2"} if op == "create" else {"volume": n},
                None if op == "read" else api.key(),
            )
            ev[n].append((t0, time.time(), op, s, a.get("record", {}).get("epoch")))
            time.sleep(0.02)

    def listing(q):
        got = []
        q = dict(q)
        while True:
            for _ in range(5):
                s, a = call("list", q, ms=10000)
                if s == 200:
                    break
            else:
                return None
            got += [v.get("name") or v.get("volume") for v in a.get("volumes", [])]
            if not a.get("next"):
                return got
            q["after"] = a["next"]

    V = ["v%d" % i for i in range(1, 51)]

    def lister():
        while time.time() < end:
            q, want = random.choice(
                [
                    ({}, FILL + V),
                    ({"server": "s3"}, FILL),
                    ({"prefix": "v", "limit": 17}, V),
                    ({"server": "s2", "limit": 200}, V),
                ]
            )
            got = listing(q)
            if got is not None:
                cnt["whole lists", 0, None] += 1
                if set(want) - set(got) or len(got) != len(set(got)):
                    bug("list", q, len(set(want) - set(got)), len(got) - len(set(got)))
            time.sleep(2)

    ts = [threading.Thread(target=worker, args=(w,)) for w in range(6)] + [
        threading.Thread(target=f) for f in (racer, racer, racer, lister)
    ]
    [t.start() for t in ts]
    [t.join() for t in ts]
    for n, es in ev.items():
        for op in ("create", "delete"):
            c = collections.Counter(e[4] for e in es if e[2] == op and e[3] == 200 and e[4])
            if c and max(c.values()) > 1:
                bug("twice", op, n, c.most_common(1))
        ok = [e for e in es if e[3] == 200 and e[4]]
        for a in ok:
            for b in ok:
                if a[1] < b[0] and (b[4] < a[4] or b[4] == a[4] and (a[2] == "delete" or b[2] == "create")):
                    bug("order", n, a, b)
    time.sleep(22)
    held = {}
    last = None
    for l in open(os.environ["W"] + "/follow"):
        try:
            j = json.loads(l)
        except ValueError:
            print("follow:", l[:200])
            continue
        cnt["follow", j["kind"], None] += 1
        if j["kind"] == "HELD":
            held[j["volume"]] = 1
        elif j["kind"] in ("LEFT", "DELETED"):
            held.pop(j["volume"], None)
        else:
            last = j["kind"]
    got = listing({"server": "s2"})
    if got is None or set(got) != set(held) or last != "CURRENT":
        bug("follow", last, got and set(got) - set(held), got and set(held) - set(got))
    for k in sorted(cnt, key=str):
        print(k, cnt[k])
    print(sum(cnt.values()), "in all;", len(bad), "bad")
    sys.exit(1 if bad else 0)


if __name__ == "__main__":
    main()

"""keyed.py SECONDS VOLUMES NODES THREADS: keyed requests, each tried through several nodes at once and again later."""
import json
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from calls import *

seconds, volumes, count, threads = map(int, sys.argv[1:])
end = time.time() + seconds
out = open(W + "/keyed.jsonl", "w")
done = []


def run(me):
    nodes = [Node(i + 1) for i in range(min(count, 4)) for _ in (0, 1)]
    pool = ThreadPoolExecutor(3)
    n = 0
    own = {s: [Agent(s), Agent(s)] + [Node(i, os.environ["TOKEN_" + s]) for i in (1, 2, 3)] for s in ("s1", "s2", "s3")}
    while time.time() < end:
        n += 1
        v = f"v{random.randint(1, volumes)}"
        o = {"id": f"k{me}-{n}", "client": "k", "v": v}
        r = random.choice(nodes).call("get", timeout_ms=500, volume=v, key="c")
        if r["outcome"] != "ok":
            time.sleep(0.1)
            continue
        k = r["record"]
        e = int(k["epoch"]) + (random.random() < 0.15)
        d = random.random()
        if d < 0.6:
            o["op"] = "write"
            name = "transact"
            body = {"reads": ["c"], "writes": [{"key": "c", "value": o["id"]}]}
            if d < 0.1:
                o["expect"] = r["values"][0]
                body["expect"] = [{"key": "c", "value": o["expect"]}]
            if d > 0.25:
                body.update(server=k["primary"], epoch=e)
                o.update(server=k["primary"], epoch=e)
        else:
            name = o["op"] = "promote" if d < 0.72 else "attach" if d < 0.9 else "switchover"
            body = {"server": k["primary"], "epoch": e}
            if name == "promote":
                body["server"] = k.get("secondary") or k["primary"]
            if name == "attach":
                body["secondary"] = random.choice([s for s in ("s1", "s2", "s3") if s != k["primary"]])
            o.update(body)
        key = new_key()
        o["t0"] = time.monotonic_ns()
        tries = []
        ways = own[body["server"]] if "server" in body and random.random() < 0.7 else nodes

        def one(node):
            a = node.call(name, idem=key, timeout_ms=random.choice([10, 50, 300, 3000]), volume=v, **body)
            a["t1"] = time.monotonic_ns()
            a.pop("message", 0)
            return a

        for _ in range(random.randint(1, 3)):
            tries += pool.map(one, random.sample(ways, random.randint(1, 3)))
        got = sorted((a for a in tries if a["outcome"] in ("ok", "refused")), key=lambda a: a["t1"])
        o["tries"] = len(tries)
        if got:
            a = got[0]
            k = a["record"]
            o.update(
                out=a["outcome"],
                why=a.get("reason", ""),
                t1=a["t1"],
                rec=[int(k["epoch"]), k["primary"], k.get("secondary")],
            )
            if o["op"] == "write":
                o["val"] = a["values"][0]
            if any(
                b["outcome"] != a["outcome"]
                or (a["outcome"] == "ok" and (b["record"], b.get("values")) != (k, a.get("values")))
                for b in got
            ):
                o["clash"] = tries
        else:
            o.update(
                out="not_applied" if all(a["outcome"] == "not_applied" for a in tries) else "unknown",
                why=tries[-1]["reason"],
                t1=tries[-1]["t1"],
            )
        done.append(o)


ts = [threading.Thread(target=run, args=(i,)) for i in range(threads)]
[t.start() for t in ts]
[t.join() for t in ts]
out.writelines(json.dumps(o) + "\n" for o in done)
out.close()

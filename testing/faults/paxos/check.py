"""check.py FILE...: judges the histories of Load.java and keyed.py. Exits 1 if no serial order explains them. PLANT=1 spoils one read."""
import collections
import json
import os
import sys

ops = [json.loads(l) for f in sys.argv[1:] for l in open(f) if l.endswith("}\n")]
count = collections.Counter((o["op"], o["out"], o.get("why", "")) for o in ops)
print(len(ops), "requests;", ", ".join(f"{'/'.join(k)} {n}" for k, n in sorted(count.items())))
found = collections.Counter()


def bad(kind, *what):
    found[kind] += 1
    if found[kind] <= 3:
        print("BAD", kind, *what, sep="\n    ")


if os.environ.get("PLANT"):
    w = [o for o in ops if o["op"] == "write" and o["out"] == "ok"]
    by = {o["id"]: o for o in w}
    g = next(o for o in ops if o["op"] == "get" and o.get("val") in by and by[o["val"]]["t1"] < o["t0"])
    g["val"] = by[g["val"]]["val"]


def step(o, r):
    e, p, s = r
    if o["epoch"] != e:
        return None
    if o["op"] == "promote":
        return (e + 1, o["server"], None) if o["server"] in (p, s) else None
    if o["op"] == "attach":
        return (e + 1, p, o["secondary"]) if o["server"] == p != o["secondary"] else None
    return (e + 2, s, p) if o["server"] == p and s else None


INF = float("inf")


def volume(name, ops, ordered):
    by = {o["id"]: o for o in ops}
    recs = {1: (1, "s1", "s2")}
    answered = [o for o in ops if o["out"] in ("ok", "refused")]
    span = {}
    edges = collections.defaultdict(list)
    nxt = {}
    seen = {""}
    enders = collections.defaultdict(list)
    for o in answered:
        r = o["rec"] = tuple(o["rec"])
        if recs.setdefault(r[0], r) != r:
            bad("two records in an epoch", o, recs[r[0]])
        if "val" in o:
            seen.add(o["val"])
            if o["val"] and by[o["val"]]["out"] in ("refused", "not_applied"):
                bad("a denied write was read", by[o["val"]], o)
        if o["op"] == "write":
            holds = o.get("expect", o["val"]) == o["val"] and ("epoch" not in o or (o["epoch"], o["server"]) == r[:2])
            if holds != (o["out"] == "ok"):
                bad("wrong verdict", o)
        elif o["op"] != "get" and o["out"] == "refused" and o["why"].upper() != "BARRED":
            if step(o, r) or (o["op"] == "promote" and r == (o["epoch"] + 1, o["server"], None)):
                bad("wrong refusal", o)
    for o in ops:
        if o["op"] == "write" and (o["out"] == "ok" or o["id"] in seen):
            seen.add(o["id"])
            span[o["id"]] = (o["t0"], o["t1"] if o["out"] == "ok" else INF)
            prev = o["val"] if o["out"] == "ok" else o.get("expect")
            if prev is not None and nxt.setdefault(prev, o["id"]) != o["id"]:
                bad("two writes replaced one value", o, by[nxt[prev]])
        elif o["op"] not in ("get", "write") and o["out"] in ("ok", "unknown"):
            enders[o["epoch"]].append(o)
    span[""] = (0, 0)
    epochs = sorted(recs)
    after = dict(zip(epochs, epochs[1:]))
    span[1] = (0, 0)
    node = {}
    for e, n in after.items():
        able = [o for o in enders[e] if step(o, recs[e]) and (step(o, recs[e]) == recs[n] or step(o, recs[e])[0] < n)]
        reach = {recs[e]}
        for x in range(e, n):
            reach |= {step(o, r) for r in reach for o in enders[x]} - {None}
        if recs[n] not in reach:
            bad(
                "an epoch that nobody was granted",
                name,
                recs[e],
                recs[n],
                *[o for o in ops if o.get("epoch") == e and o["op"] != "write"],
            )
        span[n] = (min([o["t0"] for o in able] or [0]), INF)
    granted = {}
    for o in answered:
        i, e = o["id"], o["rec"][0]
        span[i] = (o["t0"], o["t1"])
        node[i] = i
        if o["op"] not in ("get", "write") and o["out"] == "ok":
            if o["epoch"] in recs and step(o, recs[o["epoch"]]) != o["rec"]:
                bad("wrong grant", o, recs[o["epoch"]])
            if o["op"] != "promote":
                if granted.setdefault(o["epoch"], o) is not o:
                    bad("granted twice", o, granted[o["epoch"]])
                span[e] = span.pop(i)
                node[i] = e
                continue
        edges[e].append(i)
        if e in after:
            edges[i].append(after[e])
        if "val" in o:
            edges[o["val"]].append(i)
            if nxt.get(o["val"], i) != i:
                edges[i].append(nxt[o["val"]])
            elif o["val"] not in nxt:
                edges[i].append(("end", o["val"]))
    for e, n in after.items():
        edges[e].append(n)
    for p, n in nxt.items():
        edges[p].append(n)
    # Runs of writes whose first has an unknown outcome must not interleave.
    readers = collections.defaultdict(list)
    zones = []
    for o in answered:
        if "val" in o:
            readers[o["val"]].append(o["id"])
    for head in seen - set(nxt.values()):
        x = head
        all_ = [x] + readers[x]
        while x in nxt:
            x = nxt[x]
            all_ += [x] + readers[x]
        span["end", x] = (0, INF)
        edges[x].append(("end", x))
        zones.append((min(span[i][1] for i in all_), max(span[i][0] for i in all_), head, x))
    zones.sort()
    for k, a in enumerate(zones):
        for b in zones[max(0, k - 30) : k + 30]:
            if a is not b and a[0] < b[1]:
                edges["end", a[3]].append(b[2])
    if ordered:
        last = {}
        for o in sorted(answered, key=lambda o: o["t0"]):
            if o["op"] != "get" and isinstance(o["client"], int):
                p = last.get(o["client"])
                if p and o["op"] != "promote":
                    edges[node[p["id"]]].append(node[o["id"]])
                last[o["client"]] = o
    need = collections.Counter(n for l in edges.values() for n in l)
    lo = {n: (s[0], n) for n, s in span.items()}
    todo = [n for n in span if not need[n]]
    done = 0
    tag = "order of one client: " if ordered else ""
    while todo:
        n = todo.pop()
        done += 1
        if lo[n][0] > span[n][1]:
            bad(
                tag + "ended before something that must precede it began",
                name,
                by.get(n, n),
                by.get(lo[n][1], lo[n][1]),
            )
            lo[n] = (span[n][0], n)
        for m in edges[n]:
            if lo[n][0] > lo[m][0]:
                lo[m] = lo[n]
            need[m] -= 1
            if not need[m]:
                todo.append(m)
    if done < len(span):
        back = {m: n for n in list(edges) if need[n] for m in edges[n]}
        n = next(iter(back))
        path = {}
        while n not in path:
            path[n] = len(path)
            n = back[n]
        bad(tag + "cycle", name, *[by.get(x, x) for x in list(path)[path[n] :][::-1][:12]])


volumes = collections.defaultdict(list)
for o in ops:
    volumes[o["v"]].append(o)
    if o.get("clash"):
        bad("tries of one key disagree", o)
for name, l in volumes.items():
    before = sum(found.values())
    volume(name, l, False)
    if sum(found.values()) == before:
        volume(name, l, True)
print("violations:", dict(found))
sys.exit(1 if found else 0)

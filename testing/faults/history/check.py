"""check.py history.jsonl [--plant]: judges a history of load.py. Shares no code with the product. The search for a legal order
is after Wing and Gong's. Lines that begin with BROKEN make it exit 1. NOTE lines are known bugs, or leads.
--plant spoils a good history in one way after another, and exits 0 only if each is caught."""
import bisect
import collections
import copy
import json
import random
import sys
import multiprocessing as mp

INF = 1 << 70
IX = {k: i for i, k in enumerate("abcd")}
NONE = ("",) * 4
SEC = 10**9
CHANGES = ("promote", "attach", "switchover", "create", "delete")
BAR = "s32"
IN = "barred:" + BAR
OPS = CHANGES + ("check", "read", "hold", "get", "put", "cas", "transact")


def ans(r):
    return r["out"] in ("ok", "refused")


def said(r):
    return r["out"], r.get("ge"), r.get("gp"), r.get("gs"), tuple(r.get("gv", ()))


def step(S, r):
    "S=(live,epoch,primary,secondary,keys). The states that r may leave; none if its answer does not fit."
    live, e, p, q, K = S
    op = r["op"]
    o = r["out"]
    unk = o == "unknown"
    if op == "create":
        if o == "refused":
            return [S] if live else []
        n = e + 2 if e else 1
        return (
            [(True, n, r["s"], r["sec"], NONE)]
            if not live and (unk or not r.get("ge") or said(r)[1:4] == (n, r["s"], r["sec"]))
            else []
        )
    if o == "not_applied":
        return [] if live else [S]
    if not live:
        return []
    if op == "delete":
        return [(False, e, "", "", NONE)] if unk or o == "ok" and (not r.get("ge") or said(r)[1:4] == (e, p, q)) else []
    s = r.get("s")
    E = r.get("e")
    T = S
    if op == "promote":
        ok = E == e and s in (p, q)
        if ok:
            T = (True, e + 1, s, "", K)
        else:
            ok = e == E + 1 and p == s and not q
    elif op == "attach":
        ok = E == e and s == p
        T = (True, e + 1, p, r["sec"], K) if ok else S
    elif op == "switchover":
        ok = E == e and s == p and bool(q)
        T = (True, e + 2, q, p, K) if ok else S
    else:
        ok = (not s or s == p) and (not E or E == e) and all(K[IX[k]] == x for k, x in r.get("ex", {}).items())
        if ok and r.get("wr"):
            T = (True, e, p, q, tuple(r["wr"].get(k, x) for k, x in zip("abcd", K)))
    if unk:
        return [T] if T != S else []
    if o == "refused" and op in CHANGES and (r.get("veto") or r["why"] in ("barred", "no_such_server")):
        ok = False
        T = S
    if (
        ok != (o == "ok")
        or (r["ge"], r["gp"], r["gs"]) != T[1:4]
        or any(K[IX[k]] != x for k, x in zip(r.get("rd", []), r["gv"]))
    ):
        return []
    return [T]


def bybar(S):
    live, e, p, q, K = S
    if not live:
        return []
    T = [(True, e + 1, x, "", K) for a, x in ((p, q), (q, p)) if a in (BAR, IN) and x]
    return T + ([(True, e + 1, p, IN if p == BAR else BAR, K)] if p in (BAR, IN) else [])


def order(a):
    v, rs, bars, recs = a
    seen = {}
    ops = []
    U = []
    for r in rs:
        for x in r.get("gv", []) + (list(r.get("ex", {}).values()) if r["out"] == "ok" else []):
            seen[x] = min(seen.get(x, INF), r["t1"])
    wanted = {
        kx: r["t1"]
        for r in sorted(rs, key=lambda r: r["t1"])
        if r["out"] == "refused"
        for kx in r.get("ex", {}).items()
    }
    for r in rs:
        if r["out"] != "unknown":
            ops.append(r)
        elif r.get("wr"):
            t = min(seen.get(x, INF) for x in r["wr"].values())
            if t < INF:
                ops.append(dict(r, t1=max(t, r["t0"])))
            else:
                U.append(dict(r, blind=True))
        elif r["op"] in CHANGES:
            U.append(r)
    ops.sort(key=lambda r: r["t0"])
    U.sort(key=lambda r: r["t0"])
    n = len(ops)
    byE = collections.defaultdict(list)
    free = []
    for i, r in enumerate(U):
        (byE[r["e"]] if r.get("e") else free).append(i)
    pure = [r["out"] != "unknown" and (r["out"] != "ok" or not (r.get("wr") or r["op"] in CHANGES)) for r in ops]
    stack = [((False, 0, "", "", NONE), 0, (), frozenset())]
    memo = {}
    best = (0, None, ())
    work = 0
    fits = lambda T: not T[0] or recs.get(T[1], T[2:4]) == T[2:4]
    while stack:
        S, nx, op, used = stack.pop()
        op = list(op)
        while True:
            m = min((ops[i]["t1"] for i in op), default=INF)
            while nx < n and ops[nx]["t0"] <= m:
                op.append(nx)
                m = min(m, ops[nx]["t1"])
                nx += 1
            work += len(op)
            left = [
                i
                for i in op
                if not (
                    (pure[i] or ops[i]["op"] == "promote" and S[1] == ops[i]["e"] + 1 and ops[i]["out"] == "ok")
                    and step(S, ops[i])
                )
            ]
            if len(left) == len(op):
                break
            op = left
        if not op:
            return v, "ok", n
        op = tuple(op)
        used = frozenset(i for i in used if not U[i].get("e") or U[i]["e"] >= S[1])
        had = memo.setdefault((S, nx, op), [])
        if any(u <= used for u in had):
            continue
        had.append(used)
        if nx - len(op) >= best[0]:
            best = (nx - len(op), S, op)
        if work > 4e6:
            return v, "gave up", n, best[1], [ops[i] for i in sorted(best[2], key=lambda i: ops[i]["t1"])[:4]]
        kinds = set()
        low = min((ops[j]["ge"] for j in op if ops[j].get("ge") and ops[j]["out"] != "unknown"), default=INF)
        for i in byE[S[1]] + free:
            r = U[i]
            if i in used or r["t0"] > m:
                continue
            # A write that nobody read matters only as the reason for a refusal.
            if r.get("blind") and not any(wanted.get((k, S[4][IX[k]]), 0) >= m for k in r["wr"]):
                continue
            for T in step(S, r):
                if T not in kinds and fits(T) and T[1] <= low:
                    kinds.add(T)
                    stack.append((T, nx, op, used | {i}))
        if bars <= m:
            stack += [(T, nx, op, used) for T in bybar(S) if fits(T) and T[1] <= low]
        for i in sorted(op, key=lambda i: -ops[i]["t1"]):
            r = ops[i]
            for T in [] if pure[i] else step(S, r):
                # Nothing that is open may still need an epoch, or a value, that this step ends.
                if T[0] and any(
                    j != i
                    and (
                        0 < ops[j].get("ge", 0) < T[1]
                        and ops[j]["out"] != "unknown"
                        or S[0]
                        and any(
                            x and x == S[4][IX[k]] != T[4][IX[k]]
                            for k, x in zip(ops[j].get("rd", []), ops[j].get("gv", []))
                        )
                    )
                    for j in op
                ):
                    continue
                stack.append((T, nx, tuple(j for j in op if j != i), used))
    return v, "ILLEGAL", n, best[1], [ops[i] for i in sorted(best[2], key=lambda i: ops[i]["t1"])[:5]]


def judge(H, show=3, only=None):
    bad = collections.Counter()
    notes = collections.Counter()
    N = collections.Counter()
    B = next((r for r in H if r["op"] == "begin"), None)
    Z = B["t0"] if B else 0

    def fmt(x):
        return (
            json.dumps(
                {
                    k: round((y - Z) / SEC, 3) if k in ("t0", "t1") else y
                    for k, y in x.items()
                    if y not in ("", 0, []) and k != "pages"
                },
                separators=(",", ":"),
            )
            if isinstance(x, dict)
            else str(x)
        )

    def say(C, tag, what, *xs):
        C[what] += 1
        if C[what] <= show:
            print(tag, what)
            [print("     ", fmt(x)) for x in xs]

    broken = lambda *a: say(bad, "BROKEN", *a)
    note = lambda *a: say(notes, "NOTE", *a)
    by = collections.defaultdict(list)
    keyed = collections.defaultdict(list)
    obs = collections.defaultdict(list)
    recs = collections.defaultdict(dict)
    tries = [r for r in H if r["op"] in OPS]
    bars = [r for r in H if r["op"] in ("bar", "unbar")]
    firstbar = min((r["t0"] for r in bars), default=INF)
    lists = [r for r in H if r["op"] == "list"]
    for r in H:
        if r["op"] == "crash":
            broken("a process ended by itself", r)
    for r in tries:
        if (
            r["why"] == "internal"
            or r["why"] == "bad_input"
            and BAR not in (r.get("s"), r.get("sec"))
            or "EXCEPTION" in r["why"]
            or "CORRUPT" in r.get("gv", [])
        ):
            note("odd answer " + r["why"], r)
        if r["why"] == "forbidden" and r.get("sec") not in (BAR, "nobody") and (r.get("e") or not r.get("key")):
            note("forbidden", r)
        if r["why"] == "no_such_server" and r.get("sec") != "nobody":
            note("no_such_server for a known one", r)
        if r["op"] == "attach" and r["out"] == "ok" and r["sec"] == "nobody":
            notes["K8 attach of an unknown server"] += 1
        if r["why"] == "overloaded" and r["out"] == "not_applied" and not r.get("hint") and "grpc" not in r["via"]:
            note("overloaded with no hint", r)
        if r["why"] == "no_such_volume" and r["v"][0] != "c":
            broken("a volume that was never deleted is missing", r)
        if r.get("key"):
            keyed[r["key"]].append(r)
        elif r["out"] != "not_applied" or r["why"] == "no_such_volume":
            by[r["v"]].append(r)
    for rs in keyed.values():
        rs.sort(key=lambda r: r["t1"])
        A = [r for r in rs if ans(r)]
        gone = [r for r in rs if r["out"] == "not_applied" and r["why"] == "no_such_volume"]
        live = [r for r in rs if r["out"] != "not_applied" or r in gone]
        if not live:
            continue
        t0 = min(r["t0"] for r in live)
        outs = {r["out"] for r in A}
        N["keys"] += 1
        N["keys answered twice"] += len(A) > 1
        veto = any(r["why"] in ("barred", "no_such_server") for r in rs)
        if len(outs) > 1:
            broken("one key was both granted and refused: " + rs[0]["op"], *rs)
        elif gone and "ok" in outs:
            broken("one key got 404 and ok: " + rs[0]["op"], *rs)
        elif gone and outs:
            notes["retry-changes-answer: 404 and 409"] += 1
        elif len({said(r) for r in A}) > 1:
            if outs == {"refused"} and len({said(r) for r in A if "agent" not in r["via"]}) < 2:
                notes["K7 another refusal through an agent"] += 1
            else:
                broken("a retry got another answer: " + rs[0]["op"], *rs)
        elif len({r["why"] for r in A}) > 1:
            notes["retry-changes-answer: another reason"] += 1
        for r in {said(r): r for r in reversed(A + gone)}.values():
            by[r["v"]].append(
                dict(
                    r,
                    t0=t0,
                    veto=veto
                    or r["why"] == "condition_failed"
                    and len(rs) > 1
                    and (BAR in (r.get("s"), r.get("sec"), r.get("gs")) or r.get("sec") == "nobody"),
                )
            )
        if not A and not gone:
            by[rs[0]["v"]].append(dict(live[0], t0=t0))
    for L in lists:
        for t0, t1, _, _, vs in L["pages"]:
            for v, e, p, q in vs:
                if e:
                    by[v].append(
                        dict(op="read", v=v, via="list", t0=t0, t1=t1, out="ok", why="", ge=e, gp=p, gs=q, gv=[])
                    )
    watches = [r for r in H if r["op"] == "watch"]
    for r in [r for rs in by.values() for r in rs] + watches:
        if r.get("ge"):
            if recs[r["v"]].setdefault(r["ge"], (r["gp"], r["gs"])) != (r["gp"], r["gs"]):
                broken("two records in one epoch", r, recs[r["v"]][r["ge"]])
            obs[r["v"]].append(r)
    # A watch's record is a read at some time before it is shown: one that no other read shows joins the history.
    for v, rs in obs.items():
        first = {}
        for r in sorted(rs, key=lambda r: r["t1"]):
            first.setdefault(r["ge"], r)
        F = sorted(first.items())
        for i, (e, r) in enumerate(F):
            if r["op"] == "watch":
                by[v].append(
                    dict(
                        r,
                        op="read",
                        out="ok",
                        why="",
                        gv=[],
                        e=0,
                        t0=min(
                            r["t1"],
                            max([x["t0"] for _, x in F[max(0, i - 3) : i] if x["op"] != "watch"], default=r["t0"]),
                        ),
                    )
                )
    jobs = [
        (v, rs, firstbar, recs[v]) for v, rs in sorted(by.items(), key=lambda a: -len(a[1])) if not only or v in only
    ]
    for x in map(order, jobs) if only else mp.Pool(4).imap_unordered(order, jobs):
        N["volumes " + x[1]] += 1
        N["operations " + x[1]] += x[2]
        if x[1] != "ok":
            (broken if x[1] == "ILLEGAL" else note)(
                "no legal order" if x[1] == "ILLEGAL" else "the search gave up", (x[0], x[3]), *x[4]
            )

    def epochs(v, t0, t1, C={}):
        "The epoch was at least the first at t0, and at most the second at t1."
        rs = [r for r in obs[v] if r["op"] != "watch"]
        return max((r["ge"] for r in rs if r["t1"] < t0), default=0), min(
            (r["ge"] for r in rs if r["t0"] > t1), default=INF
        )

    for L in lists:
        N["lists"] += 1
        N["complete lists"] += L["whole"]
        got = [x for p in L["pages"] for x in p[4]]
        names = [x[0] for x in got]
        S = set(names)
        match = lambda p, q: (not L["server"] or L["server"] in (p, q)) and not (L["one"] and q)
        if any(c > 1 and v[0] != "c" for v, c in collections.Counter(names).items()):
            broken("a volume is listed twice", L)
        if (L["server"] or L["one"] or L["prefix"]) and names != sorted(names):
            broken("not sorted", L)
        if any(not v.startswith(L["prefix"]) or e and not match(p, q) for v, e, p, q in got):
            broken("a listed volume does not match", L)
        for v in by if L["whole"] else ():
            if v in S or not v.startswith(L["prefix"]) or only and v not in only:
                continue
            lo, hi = epochs(v, L["t0"], L["t1"]) if v[0] == "c" or L["server"] or L["one"] else (1, 1)
            if (
                lo
                and hi < INF
                and (
                    v[0] != "c"
                    and not (L["server"] or L["one"])
                    or all(e in recs[v] and match(*recs[v][e]) for e in range(lo, hi + 1))
                )
            ):
                broken("a complete list lacks a volume", L, (v, lo, hi))
    last = {}
    closed = {r["cl"]: r["t0"] for r in H if r["op"] == "closed"}
    final = {r["v"]: r for r in tries if r.get("final") and r["via"] == "java"}
    for r in watches:
        if r["kind"] == "poll":
            N["polls"] += 1
            if r["ge"] and r["ge"] <= r["e"]:
                broken("a watch went back", r)
            if r["why"] == "no_such_volume" and r["v"][0] != "c":
                broken("a watch says deleted", r)
            if (
                r["out"] == "ok"
                and not r["ge"]
                and r["v"][0] != "c"
                and epochs(r["v"], r["t1"] - 24 * SEC, 0)[0] > r["e"]
                and r["t1"] - r["t0"] > 22 * SEC
            ):
                note("no news", r)
            continue
        w = last.setdefault(r["w"], dict(r, ge=0, t=r["t0"]))
        w["kind"] = r["kind"]
        if r["kind"] == "deleted" and r["v"][0] != "c":
            broken("a watch says deleted", r)
        if r["kind"] == "changed":
            N["watch events"] += 1
            if r["ge"] <= w["ge"]:
                broken("a watch went back", r)
            w["ge"] = r["ge"]
    for w in last.values():
        f = final.get(w["v"])
        if (
            f
            and w["t"] > closed.get(w["cl"], 0)
            and w["kind"] != "deleted"
            and (ans(f) or f["why"] == "no_such_volume")
        ):
            N["watches at the end"] += 1
            if w["ge"] != f["ge"] or w["kind"] == "deaf":
                broken("a watch did not catch up", w, f)
    for b in bars:
        if b["op"] == "bar" and b["out"] == "ok":
            U = [u for u in bars if u["op"] == "unbar"]
            until = min((u["t0"] for u in U if u["t1"] > b["t0"]), default=INF)
            N["bars confirmed"] += 1
            for r in tries:
                if (
                    ans(r)
                    and b["t1"] < r["t0"]
                    and r["t1"] < until
                    and not r.get("key")
                    and BAR in (r.get("gp"), r.get("gs"))
                    or r["op"] == "create"
                    and r["out"] == "ok"
                    and b["t1"] < r["t0"]
                    and r["t1"] < until
                    and not r.get("key")
                    and BAR in (r["s"], r["sec"])
                ):
                    broken("a barred server has a copy", b, r)
                    break
    F = [r for r in H if r["op"] == "fault"]
    healed = next((r for r in H if r["op"] == "healed"), None)
    if B and healed and not only:
        ip = {n: x[2] for n, x in healed["nodes"].items()}
        node = {x: n for n, x in ip.items()}
        ip.update(B["clients"])
        ip.update({"a-" + s: x[2] for s, x in B["servers"].items()})
        if healed["rc"]:
            note("status is unhealthy after all healed", healed["rc"])
        for r in tries:
            if r["t0"] < Z or r.get("tmo", 0) < 3000:
                continue
            fine = ans(r) or r["why"] in ("no_such_volume", "forgotten", "forbidden", "exists", "bad_input")
            if r.get("final") and not fine:
                broken("no answer after all healed", r)
            fs = [f for f in F if f["t0"] < r["t1"] and f["t1"] + (6 if f["down"] else 1) * SEC > r["t0"]]
            me = ip[r["cl"]]
            out = {n for f in fs for n in f["down"]} | {
                node[x] for f in fs for a, b in f["cut"] for a, b in ((a, b), (b, a)) if me in a for x in b if x in node
            }
            if len(out) > 2 or r["cl"] in out or any(f.get("noisy") or r["cl"] in f["procs"] for f in fs):
                continue
            N["tries with a quorum in reach"] += 1
            if not fine and r["why"] != "conn" and r["op"] != "create":
                note(
                    f"no answer with a quorum in reach: {r['v'][0]} {r['via'].split('-')[0]} {r['why']}",
                    r,
                    [(f["kind"], f["down"], round((f["t0"] - Z) / SEC, 1), round((f["t1"] - Z) / SEC, 1)) for f in fs],
                )
    if show:
        C = collections.Counter
        print("tries", len(tries), dict(C(r["via"] for r in tries)))
        print(dict(C(r["out"] + ":" + r["why"][:20] for r in tries)))
        print("faults", len(F), dict(C(f["kind"] for f in F)))
        print("bars", dict(C(r["op"] + ":" + r["out"] for r in bars)))
        print(dict(N))
        print("NOTES", dict(notes))
        print("BROKEN", dict(bad))
    return bad


def plant(H):
    R = random.Random(1)
    missed = 0
    T = lambda f: [r for r in H if r["op"] in OPS and r["v"][0] == "w" and f(r)]
    java = lambda op, o="ok": T(lambda r: r["op"] == op and r["out"] == o and r["via"] == "java")
    read = {x for r in H for x in r.get("gv", [])}
    saw = lambda r: any(x in read for x in r["wr"].values())
    lists = [
        r
        for r in H
        if r["op"] == "list" and r["whole"] and r["prefix"] in ("", "w") and not r["server"] and not r["one"]
    ]

    def stale(r):
        o = max(
            (
                x
                for x in T(
                    lambda x: x["v"] == r["v"]
                    and x["op"] == "get"
                    and x["out"] == "ok"
                    and x["rd"] == r["rd"]
                    and x["gv"] != r["gv"]
                    and x["t1"] < r["t0"] - 5 * SEC
                )
            ),
            key=lambda x: x["t1"],
        )
        return [dict(r, gv=o["gv"])]

    def drop(L):
        L = copy.deepcopy(L)
        [p.__setitem__(4, [x for x in p[4] if x[0] != "w1"]) for p in L["pages"]]
        return [dict(L, v="w1")]

    late = lambda rs: [r for r in rs if r["t0"] > rs[len(rs) // 2]["t0"]]
    barred = [r for r in H if r["op"] == "bar" and r["out"] == "ok"]
    for name, pool, spoil in [
        ("stale read", late(java("get")), stale),
        ("lost write", [r for r in java("put") if saw(r)], lambda r: [dict(r, wr={k: "lost" for k in r["wr"]})]),
        (
            "not_applied was applied",
            [r for r in java("put") if saw(r)],
            lambda r: [dict(r, out="not_applied", why="overloaded")],
        ),
        ("two primaries", java("promote"), lambda r: [r, dict(r, s="s99", gp="s99")]),
        ("two cas of one value win", java("cas"), lambda r: [r, dict(r, wr={k: "rival" for k in r["wr"]})]),
        ("deposed primary passes", java("check", "refused"), lambda r: [dict(r, out="ok")]),
        (
            "applied twice",
            [
                r
                for r in java("put")[:200]
                if saw(r)
                and any(x["v"] == r["v"] and x["t0"] > r["t1"] and set(x["wr"]) == set(r["wr"]) for x in java("put"))
            ],
            lambda r: [
                r,
                dict(
                    r,
                    op="get",
                    s="",
                    e=0,
                    wr={},
                    rd=list(r["wr"]),
                    gv=list(r["wr"].values()),
                    t0=H[-1]["t0"],
                    t1=H[-1]["t0"] + 1,
                ),
            ],
        ),
        (
            "retry answered anew",
            T(lambda r: r.get("key") and r["op"] == "put" and r["out"] == "ok" and r["via"] == "http"),
            lambda r: [r, dict(r, out="refused", t1=r["t1"] + SEC)],
        ),
        ("list lacks a volume", lists, drop),
        (
            "watch goes back",
            [r for r in H if r["op"] == "watch" and r["kind"] == "changed"],
            lambda r: [r, dict(r, t1=r["t1"] + 1)],
        ),
        (
            "watch shows no grant",
            [r for r in H if r["op"] == "watch" and r["kind"] == "changed" and r["v"][0] == "w"],
            lambda r: [dict(r, w="x", ge=r["ge"] + 10**6), r],
        ),
        (
            "barred server has a copy",
            barred,
            lambda b: [
                dict(b, v="w1"),
                dict(
                    op="read",
                    v="zz",
                    via="java",
                    t0=b["t1"] + 1,
                    t1=b["t1"] + 2,
                    out="ok",
                    why="",
                    ge=1,
                    gp=BAR,
                    gs="",
                    gv=[],
                ),
            ],
        ),
    ]:
        caught = 0
        for r in (rs := R.sample(pool, min(3, len(pool)))):
            new = spoil(r)
            only = {new[0]["v"]}
            base = [x for x in H if x.get("v", new[0]["v"]) in only or x["op"] in ("bar", "unbar")]
            caught += sum(judge([y for x in base for y in (new if x is r else [x])], 0, only).values()) > sum(
                judge(base, 0, only).values()
            )
        print(name, caught, "of", len(rs))
        missed += caught < len(rs) or not rs
    return missed


if __name__ == "__main__":
    H = [json.loads(l) for l in open(sys.argv[1]) if l.endswith("\n")]
    sys.exit(bool(plant(H) if "--plant" in sys.argv else judge(H, int(sys.argv[2]) if sys.argv[2:] else 2)))

"""check.py history.jsonl [--plant]: judges a history of load.py. Shares no code with the product. The search for a legal order
is after Wing and Gong's. Lines that begin with BROKEN make it exit 1. NOTE lines are known bugs, or leads.
With STRICT=1, so does a caller that had a quorum in reach and idle cores, and got no answer about a volume that is never deleted.
--plant spoils a good history in one way after another, and exits 0 only if each is caught."""
import itertools
import bisect
import collections
import copy
import json
import os
import random
import sys
import multiprocessing as mp

STRICT = os.environ.get("STRICT") == "1"
INF = 1 << 70
IX = {k: i for i, k in enumerate("abcd")}
NONE = ("",) * 4
SEC = 10**9
CHANGES = ("promote", "attach", "switchover", "create", "delete")
BAR = "s32"
IN = "barred:" + BAR
OPS = CHANGES + ("check", "read", "hold", "get", "put", "cas", "transact")
CODES = dict(
    no_such_volume=(404, "NOT_FOUND"),
    overloaded=(429, "RESOURCE_EXHAUSTED"),
    full=(507, "RESOURCE_EXHAUSTED"),
    bad_input=(400, "INVALID_ARGUMENT"),
    forbidden=(403, "PERMISSION_DENIED"),
    unauthenticated=(401, "UNAUTHENTICATED"),
    credential_revoked=(401, "UNAUTHENTICATED"),
)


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
        return [S] if r.get("hidden") else []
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
    if r.get("hidden"):
        return [] if ok else [S]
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
    if BAR in (p, q):
        T += [(True, e + 1, p, q, K), (True, e + 2, p, q, K)]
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
    for r in H:
        if r["op"] == "odd":
            broken(r["what"], r)
    for r in H:
        if r["op"] == "flood":
            N["reads in floods"] += sum(r.get(k, 0) for k in ("ok", "overloaded", "no_majority"))
            N["refused in floods"] += r.get("overloaded", 0)
            if r.get("unended") or r.get("odd") or r.get("no_such_volume") or r.get("rolled_back"):
                broken("a read in a flood has no end, or an odd one", r)
            if r.get("least_hint_us") == 0 or r.get("hint", 0) > 21000:
                broken("a flood's hint is missing, or over 20 s", r)
            if r["slowest"] > r["tmo"] + 1200:
                note("no end by the timeout: a flood", r)
    F = [r for r in H if r["op"] == "fault"]
    CPU = [r for r in H if r["op"] == "cpu"]
    CT = [r["t1"] for r in CPU]

    def idle(t0, t1):
        x = [r["idle"] for r in CPU[bisect.bisect(CT, t0) : bisect.bisect(CT, t1) + 1]]
        return round(sum(x) / len(x), 2) if x else None

    def near(t0, t1, back=6):
        return (
            "idle",
            idle(t0, t1),
            [
                (f["kind"], f["down"] or f["procs"], round((f["t0"] - Z) / SEC, 1), round((f["t1"] - Z) / SEC, 1))
                for f in F
                if f["t0"] < t1 and f["t1"] + back * SEC > t0
            ],
        )

    def stopped(cl, t0, t1):
        return any(f["t0"] < t1 and f["t1"] > t0 and cl in f["down"] + f["procs"] for f in F)

    for r in tries:
        o, w = r["out"], r["why"]
        if (
            w == "internal"
            or w == "bad_input"
            and BAR not in (r.get("s"), r.get("sec"))
            or "EXCEPTION" in w
            or "CORRUPT" in r.get("gv", [])
        ):
            broken("odd answer " + w, r)
        N["trespasses"] += r.get("trespass", 0)
        if r.get("trespass") and (ans(r) or o == "unknown" and w != "conn"):
            broken("a trespass is not forbidden", r)
        if w == "rolled_back":
            broken("rolled_back", r)
        if w in ("credential_revoked", "credential_expired", "unauthenticated", "key_unknown") and not r.get("gen"):
            broken("a good credential is refused", r)
        if w == "no_such_server" and r.get("sec") != "nobody":
            note("no_such_server for a known one", r, near(r["t0"], r["t1"]))
        if r["op"] == "attach" and o == "ok" and r["sec"] == "nobody":
            broken("attach of an unknown server", r)
        if w == "barred" and BAR not in (r.get("s"), r.get("sec"), r.get("gs")):
            broken("barred for no barred server", r)
        if (
            w == "overloaded"
            and o == "not_applied"
            and not r.get("hint")
            and r["via"] in ("java", "javacred", "http", "agent-http")
        ):
            broken("overloaded with no hint", r)
        if r.get("hint", 0) > 21000:
            broken("a hint of over 20 s", r)
        if w == "no_such_volume" and r["v"][0] != "c":
            broken("a volume that was never deleted is missing", r)
        if r.get("code") and w != "conn":
            N["status codes"] += 1
            want = (
                (200,)
                if o == "ok"
                else (409, "FAILED_PRECONDITION", "ALREADY_EXISTS")
                if o == "refused"
                else ((504, "DEADLINE_EXCEEDED") if w in ("no_majority", "overloaded", "full") else (504, "UNKNOWN"))
                if o == "unknown"
                else CODES.get(w, (503, "UNAVAILABLE"))
            )
            if r["code"] not in want:
                broken(f'wrong status {o} {w} {r["code"]}', r)
            if o != "ok" and not (w and r.get("msg")):
                broken("no reason or message", r)
        if "rc" in r and r["rc"] not in {"ok": (0,), "refused": (1,), "not_applied": (2, 3), "unknown": (4,)}[o]:
            broken("wrong exit code", r)
        if (
            r.get("tmo")
            and r["via"] != "cli"
            and r["t1"] - r["t0"] > (r["tmo"] + 1200) * 10**6
            and not stopped(r["cl"], r["t0"], r["t1"])
            and (idle(r["t0"], r["t1"]) or 0) > 0.1
        ):
            note("no end by the timeout: " + r["op"] + " " + r["via"], r, near(r["t0"], r["t1"]))
        if r.get("key"):
            keyed[r["key"]].append(r)
        elif o != "not_applied" or w == "no_such_volume":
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
        v = rs[0]["v"]
        op = rs[0]["op"]

        def begun(r):
            "A retry that overlaps an unfinished try can get that try's record."
            t = r["t0"]
            for x in sorted(rs, key=lambda x: -x["t0"]):
                if x["t0"] < t < (x["t1"] if x["why"] != "conn" else INF):
                    t = x["t0"]
            return t

        read = lambda r, t, rd=False: by[v].append(
            dict(
                op="read",
                v=v,
                via=r["via"],
                of=(r["op"], r["out"], r["why"], r["key"]),
                t0=t,
                t1=r["t1"],
                out="ok",
                why="",
                ge=r["ge"],
                gp=r["gp"],
                gs=r["gs"],
                rd=r.get("rd", []) if rd else [],
                gv=r["gv"] if rd else [],
            )
        )
        if len(outs) > 1:
            broken("one key was both granted and refused: " + op, *rs)
        elif "ok" in outs and (gone or op == "create" and any(r["why"] == "bad_input" for r in rs)):
            broken("one key got 404 or 400, and ok: " + op, *rs)
        elif "ok" in outs and len({said(r) for r in A}) > 1:
            broken("a granted retry got another answer: " + op, *rs)
        elif len({said(r) for r in A}) > len({r["ge"] for r in A}):
            broken("a refused retry got other values with the same record", *rs)
        if (
            rs[0]["why"] == "forgotten"
            and len(rs) == 1
            and not (rs[0].get("e", 0) > rs[0]["ge"] > 0)
            and rs[0]["tmo"] > 100
        ):
            note("forgotten at the first try: " + op + " " + v[0], rs[0], near(t0, rs[0]["t1"]))
        for r in rs:
            if r["out"] == "unknown" and r.get("ge"):
                read(r, begun(r))
        if "ok" in outs:
            by[v].append(dict(next(r for r in A if r["out"] == "ok"), t0=t0))
        elif not A and not gone:
            by[v].append(dict(live[0], t0=t0))
        elif len(rs) == 1:
            by[v].append(rs[0])
        else:
            for r in gone:
                by[v].append(dict(r, t0=t0))
            for r in A:
                if op == "create":
                    by[v].append(dict(r, t0=t0))
                    continue
                read(r, begun(r))
                if r["gv"]:
                    read(r, min(x["t0"] for x in rs), True)
            if A and not gone and op != "create" and BAR not in (A[0].get("s"), A[0].get("sec"), A[0]["gs"]):
                by[v].append(dict(A[0], t0=min(x["t0"] for x in rs), hidden=1, ge=0, gv=[], rd=[]))
    chains = collections.defaultdict(list)
    for r in tries:
        if r.get("chain") and r["out"] == "ok":
            chains[r["chain"]].append(r)
    for rs in chains.values():
        N["chains"] += 1
        if any(a["pos"] < b["pos"] and a["gv"] == list(b["wr"].values()) for a in rs for b in rs):
            broken("one client's writes changed order", *rs)
    revokes = [r for r in H if r["op"] == "revoke"]
    issued = {r["gen"]: r for r in H if r["op"] == "issue"}
    N["revocations confirmed"] = sum(not r["rc"] for r in revokes)
    N["revocations"] = len(revokes)
    for r in tries:
        if not r.get("gen"):
            continue
        if x := next((x for x in revokes if not x["rc"] and x["gen"] >= r["gen"] and x["t1"] < r["t0"]), None):
            N["tries after a revocation"] += 1
            if r.get("ge"):
                broken("a revoked caller is answered", x, r, near(x["t0"], r["t1"]))
        elif (
            r["why"] in ("credential_revoked", "unauthenticated")
            and not issued[r["gen"]]["rc"]
            and not any(x["gen"] >= r["gen"] and x["t0"] < r["t1"] for x in revokes)
        ):
            broken("a new credential is refused", r)
    for L in lists:
        for t0, t1, _, _, vs in L["pages"]:
            for v, e, p, q in vs:
                if e:
                    by[v].append(
                        dict(op="read", v=v, via="list", t0=t0, t1=t1, out="ok", why="", ge=e, gp=p, gs=q, gv=[])
                    )
    watches = [r for r in H if r["op"] == "watch"]
    for r in [r for rs in by.values() for r in rs] + watches + (follows := [r for r in H if r["op"] == "follow"]):
        if r.get("ge"):
            if recs[r["v"]].setdefault(r["ge"], (r["gp"], r["gs"])) != (r["gp"], r["gs"]):
                broken("two records in one epoch", r, recs[r["v"]][r["ge"]])
            obs[r["v"]].append(r)
    # A watch's record is a read at some time before it is shown: one that no other read shows joins the history.
    for v, rs in obs.items():
        first = {}
        for r in sorted(rs, key=lambda r: r["t1"]):
            first.setdefault(r["ge"], r)
        G = sorted(first.items())
        for i, (e, r) in enumerate(G):
            if r["op"] in ("watch", "follow"):
                by[v].append(
                    dict(
                        r,
                        op="read",
                        out="ok",
                        why="",
                        gv=[],
                        e=0,
                        s="",
                        t0=min(
                            r["t1"],
                            max(
                                [x["t0"] for _, x in G[max(0, i - 3) : i] if x["op"] not in ("watch", "follow")],
                                default=r["t0"],
                            ),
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
    SPAN = {}

    def epochs(v, t0, t1):
        "The epoch was at least the first at t0, and at most the second at t1."
        if v not in SPAN:
            a = sorted((r["t1"], r["ge"]) for r in obs[v])
            b = sorted((r["t0"], r["ge"]) for r in obs[v] if r["op"] not in ("watch", "follow"))
            SPAN[v] = (
                [t for t, _ in a],
                [0, *itertools.accumulate((e for _, e in a), max)],
                [t for t, _ in b],
                [*itertools.accumulate((e for _, e in reversed(b)), min)][::-1] + [INF],
            )
        a, lo, b, hi = SPAN[v]
        return lo[bisect.bisect_left(a, t0)], hi[bisect.bisect(b, t1)]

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
    end = next((r["t0"] for r in H if r["op"] == "end"), 0)
    last = {}
    closed = {r["cl"]: r["t0"] for r in H if r["op"] == "closed"}
    final = {r["v"]: r for r in tries if r.get("final") and r["via"] == "java"}
    erased = collections.defaultdict(list)
    for r in tries:
        if r["op"] == "delete" and r["out"] != "not_applied":
            erased[r["v"]].append(r)
    born = collections.defaultdict(set)
    for r in tries:
        if r["out"] == "ok" and r.get("ge") and r["op"] in ("create", "delete"):
            born[r["v"]].add(r["ge"] + (r["op"] == "delete"))
    # Whether two epochs are surely of two volumes, and whether the volume of an epoch may have been deleted by a time.
    apart = lambda v, e, later: e and any(e < b <= later for b in born[v])
    ended = lambda v, e, t: any(d["t0"] < t and (d["out"] == "unknown" or d["ge"] >= e) for d in erased[v])
    for r in watches:
        if r["kind"] == "poll":
            if apart(r["v"], r["e"], r["ge"]):
                broken("a watch shows the name's next volume", r)
            if r["why"] == "no_such_volume" and r["e"] and not ended(r["v"], r["e"], r["t1"]):
                broken("a watch says deleted", r)
            N["polls"] += 1
            if r["ge"] and r["ge"] <= r["e"]:
                broken("a watch went back", r)
            if r["why"] == "no_such_volume" and r["v"][0] != "c":
                broken("a watch says deleted", r)
            if r["out"] == "ok" and max(r["ge"], r["e"]) < epochs(r["v"], r["t0"], 0)[0]:
                note("a watch is ok without the record of its start", r, near(r["t0"], r["t1"]))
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
        if r["kind"] == "deleted" and (r["v"][0] != "c" or w["ge"] and not ended(r["v"], w["ge"], r["t1"])):
            broken("a watch says deleted", r)
        if r["kind"] == "changed" and apart(r["v"], w["ge"], r["ge"]):
            broken("a watch shows the name's next volume", r, w)
        if r["kind"] == "changed":
            N["watch events"] += 1
            if not w["ge"] and r["ge"] < epochs(r["v"], r["t0"], 0)[0]:
                broken("a watch begins with an old record", r)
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
    streams = collections.defaultdict(list)
    for r in follows:
        streams[r["w"]].append(r)
    for r in tries:
        if (
            r["why"] == "forbidden"
            and not r.get("trespass")
            and 0 < r.get("e", 0) < epochs(r["v"], r["t0"], 0)[0]
            and r.get("s") in recs[r["v"]].get(r["e"], ())
            and r["v"][0] != "c"
        ):
            broken("a deposed server is forbidden", r, near(r["t0"], r["t1"]))
    for rs in streams.values():
        s = rs[0]["s"]
        cl = rs[0]["cl"]
        st = {}
        standing = None
        t0 = rs[0]["t0"]
        N["follows"] += 1
        was = False
        stop = min(
            [r["t1"] for r in rs if r["kind"] == "end"]
            + [r["t0"] for r in H if r["op"] == "closed" and r["cl"] == cl and r["t0"] > t0]
            + [end or rs[-1]["t1"]]
        )

        def lacks(T, t):
            "What was granted before T, and is not yet told at t."
            for v in only or list(obs):
                e, held = st.get(v, (0, False))
                lo, hi = epochs(v, T, t)
                if held and (e < lo or any(d["out"] == "ok" and d["t1"] < T and d["ge"] >= e for d in erased[v])):
                    yield v, "old", e, lo
                elif not held and e < lo and hi < INF and all(s in recs[v].get(x, ()) for x in range(lo, hi + 1)):
                    yield v, "missing", e, lo

        for r in sorted(rs + [dict(kind="tick", t1=t) for t in range(t0, stop, 3 * SEC)], key=lambda r: r["t1"]):
            k = r["kind"]
            t = r["t1"]
            if k in ("held", "left", "deleted"):
                N["follow items"] += 1
                e, held = st.get(r["v"], (0, False))
                if k != "deleted" and (r["ge"] < e or r["ge"] == e and held):
                    broken("a follow went back", r, e)
                if k != "deleted" and held and apart(r["v"], e, r["ge"]):
                    broken("a follow hides a deletion", r, e)
                if k != "deleted" and r["ge"] == e and not held:
                    broken("a follow shows a volume again in its old epoch", r, e)
                if (
                    k != "deleted"
                    and (k == "held") != (s in (r["gp"], r["gs"]))
                    or k != "held"
                    and not held
                    and "rpc" in r
                ):
                    broken("a wrong kind", r)
                if k == "deleted" and not ended(r["v"], e, t):
                    broken("a follow says deleted", r)
                st[r["v"]] = (r["ge"] or e, k == "held")
            elif k == "current" and standing != k:
                N["currents"] += 1
                x = list(lacks(t - 3 * SEC if was else t0, t))
                if x and not stopped(cl, t - 5 * SEC, t):
                    (note if was else broken)(
                        "current "
                        + ("after behind" if was else "at first")
                        + ", but a volume is "
                        + min(y[1] for y in x),
                        r,
                        x[:6],
                        near(t - 25 * SEC, t),
                    )
                was = True
            elif k == "tick" and standing == "current" and not stopped(cl, t - 35 * SEC, t):
                N["follow samples"] += 1
                if x := list(lacks(t - 35 * SEC, t)):
                    note(
                        "current, but 35 s behind: " + min(y[1] for y in x),
                        dict(rs[0], t1=t),
                        x[:6],
                        near(t - 40 * SEC, t),
                    )
            elif k == "end" and r["why"] == "silent" and not stopped(cl, t - 35 * SEC, t):
                broken("no heartbeat", r)
            elif k == "no_such_server" or r.get("why") == "no_such_server":
                note("no_such_server for a known one", r, near(t0, t))
            if k in ("current", "behind"):
                standing = k
        if stop == end and t0 < end - 25 * SEC and standing != "current":
            broken("a follow is behind at the end", rs[0])
        if stop == end and t0 < end - 25 * SEC and (x := list(lacks(end - 25 * SEC, end - 25 * SEC))):
            broken("a follow did not catch up", rs[0], x[:6])
    for h in H:
        if h["op"] != "history":
            continue
        N["histories"] += 1
        v = h["v"]
        prev = None
        for c in h["changes"]:
            x = (c["primary"], c["secondary"] or "")
            if recs[v].get(c["epoch"], x) != x:
                broken("history shows what was not committed", v, c)
            if prev and not c["follows_gap"] and any(prev["epoch"] < e < c["epoch"] for e in recs[v]):
                broken("an unmarked gap", v, prev, c)
            if prev and c["epoch"] < prev["epoch"]:
                broken("out of order", v, prev, c)
            did = {
                r["op"]
                for r in by[v]
                if r["out"] == "ok"
                and r["op"] in CHANGES
                and r.get("ge") == c["epoch"]
                and (r["op"] == "delete") == (c["change"] == "delete")
            }
            if did and c["change"] not in did | {"unknown", "new cell"}:
                broken("history names another change", v, c, did)
            prev = c
    for u in bars:
        if u["op"] == "unbar" and u["out"] == "ok":
            until = min((b["t0"] for b in bars if b["op"] == "bar" and b["t1"] > u["t0"]), default=INF)
            N["unbars confirmed"] += 1
            for r in tries:
                if u["t1"] < r["t0"] and r["t1"] < until and not (r.get("key") and len(keyed[r["key"]]) > 1):
                    if r["why"] == "barred" or r["why"] == "bad_input":
                        note("barred after unbar: " + r["op"], u, r, near(u["t0"], r["t1"]))
                        break
                    if IN in (r.get("gp"), r.get("gs")):
                        note("the stand-in after unbar", u, r, near(u["t0"], r["t1"]))
                        break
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
        ip.update(B["clients"], cli="127.0.0.1")
        ip.update({"a-" + s: x[2] for s, x in B["servers"].items()})
        if healed["rc"]:
            broken("status is unhealthy after all healed", healed["rc"])
        for r in tries:
            if r["t0"] < Z or r.get("tmo", 0) < 3000 or r.get("gen"):
                continue
            fine = ans(r) or r["why"] in (
                "no_such_volume",
                "forgotten",
                "forbidden",
                "exists",
                "bad_input",
                "barred",
                "no_such_server",
            )
            fine |= r["why"] == "full" and "wr" in r and any(f["kind"] == "nospace" and f["t0"] < r["t1"] for f in F)
            if r.get("final") and not fine:
                broken("no answer after all healed", r)
            fs = [f for f in F if f["t0"] < r["t1"] and f["t1"] + (6 if f["down"] else 1) * SEC > r["t0"]]
            me = ip[r["cl"]]
            out = {n for f in fs for n in f["down"]} | {
                node[x] for f in fs for a, b in f["cut"] for a, b in ((a, b), (b, a)) if me in a for x in b if x in node
            }
            calm = not any(
                f["t0"] < r["t1"]
                and f["t1"] + 30 * SEC > r["t0"]
                and any(k in f["kind"] for k in ("reboot", "wipe", "rollback", "clone", "retire", "add"))
                for f in F
            )
            if r["op"] == "promote" and r["v"][0] != "c" and {f["kind"] for f in fs} == {"flood"}:
                N["promotes in a flood"] += 1
                if not fine and r["why"] != "conn":
                    (broken if STRICT else note)("a flood stops a failover", r, near(r["t0"], r["t1"]))
            if len(out) > 2 + calm or r["cl"] in out or any(f.get("noisy") or r["cl"] in f["procs"] for f in fs):
                continue
            N["tries with a quorum in reach"] += 1
            one = len(out) == 1 and len(fs) == 1 and r["op"] != "create"
            N["tries with one node out"] += one
            N["failed with one node out"] += one and not fine and r["why"] != "conn"
            if not fine and r["why"] != "conn" and (r["op"] != "create" or not fs):
                starved = (idle(r["t0"] - 2 * SEC, r["t1"]) or 0) < 0.1
                (broken if STRICT and not starved and r["v"][0] != "c" else note)(
                    "no answer on full cores"
                    if starved
                    else f"no answer with a quorum in reach: {r['v'][0]=='c' and 'reused' or 'kept'} {r['op'] if r['op'] in('promote','attach') else 'other'} {r['why']}",
                    r,
                    out,
                    near(r["t0"], r["t1"]),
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
    revs = [r for r in H if r["op"] == "revoke"]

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
            lambda r: [dict(r, gp="s99")],
        ),
        (
            "follow goes back",
            [r for r in H if r["op"] == "follow" and r["kind"] == "held" and r["v"][0] == "w"],
            lambda r: [r, dict(r, t1=r["t1"] + 1)],
        ),
        (
            "follow lacks a volume",
            [
                r
                for r in H
                if r["op"] == "follow"
                and r["kind"] == "held"
                and r["v"][0] == "q"
                and r["ge"] == 1
                and r["cl"] == "cli"
            ],
            lambda r: [dict(r, op="nothing")],
        ),
        (
            "revoked caller is served",
            [
                r
                for r in H
                if r.get("why") == "credential_revoked"
                and r["op"] == "read"
                and any(
                    x["op"] == "revoke" and not x["rc"] and x["gen"] >= r["gen"] and x["t1"] < r["t0"] for x in revs
                )
            ],
            lambda r: [dict(r, out="unknown", code=0, ge=1, gp="sr")],
        ),
        ("wrong status", T(lambda r: r.get("code") == 409), lambda r: [dict(r, code=200)]),
        (
            "a read in a flood never ends",
            java("get"),
            lambda r: [r, dict(r, op="flood", unended=1, slowest=1)],
        ),
        ("no hint", java("get"), lambda r: [dict(r, out="not_applied", why="overloaded")]),
        (
            "stale refusal of a retry",
            late(T(lambda r: r.get("key") and r["out"] == "refused" and r["ge"] > 3)),
            lambda r: [r, dict(r, t0=H[-1]["t0"], t1=H[-1]["t0"] + 1, ge=1)],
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
        if sys.argv[3:] and not any(x in name for x in sys.argv[3:]):
            continue
        caught = 0
        for r in (rs := R.sample(pool, min(3, len(pool)))):
            new = spoil(r)
            only = {new[0]["v"]}
            base = [x for x in H if (x.get("v") or new[0]["v"]) in only or x["op"] in ("bar", "unbar")]
            caught += sum(judge([y for x in base for y in (new if x is r else [x])], 0, only).values()) > sum(
                judge(base, 0, only).values()
            )
        print(name, caught, "of", len(rs))
        missed += caught < len(rs) or not rs
    return missed


if __name__ == "__main__":
    H = [json.loads(l) for l in open(sys.argv[1]) if l.endswith("\n")]
    sys.exit(bool(plant(H) if "--plant" in sys.argv else judge(H, int(sys.argv[2]) if sys.argv[2:] else 2)))

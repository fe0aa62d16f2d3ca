"""load.py SECONDS SEED FAULTS: uneven load of every operation by every way in, under faults that overlap.
FAULTS is a list with commas, 'all' or 'none'. LANES (3) faults run at once."""
from rig import *

DUR = float(sys.argv[1])
R = random.Random(int(sys.argv[2]))
KINDS = sys.argv[3]
E = lambda k, d: type(d)(os.environ.get(k, d))
KNOWN = {}
VALS = collections.defaultdict(dict)
J = []
running = True
TASKS = set()
BUSY = set()
REMOVED = set()
HOT = ["h0", "h1", "h2"]
WARM = [f"w{i}" for i in range(12)]
COLD = [f"v{i}" for i in range(E("COLD", 200))]
CHURN = [f"c{i}" for i in range(8)]
RACED = [f"d{i}" for i in range(6)]
CANARY = [f"k{i}" for i in range(12)]


def bg(c):
    t = asyncio.create_task(c)
    TASKS.add(t)
    t.add_done_callback(done)
    return t


def done(t):
    TASKS.discard(t)
    if not t.cancelled() and t.exception():
        import traceback

        traceback.print_exception(t.exception())


def val():
    return "x%d" % next(uid) + (R.choice(["~300", "~1800"]) if R.random() < 0.08 else "")


def learn(r):
    v = r["v"]
    if r.get("ge") and r["ge"] > KNOWN[v][-1][0]:
        KNOWN[v] = KNOWN[v][-2:] + [(r["ge"], r["gp"], r["gs"])]
    VALS[v].update(zip(r.get("rd", []), r.get("gv", [])))
    if r["out"] == "ok":
        VALS[v].update(r.get("wr", {}))


def pick(v):
    e, p, q = KNOWN[v][-1] if R.random() < 0.9 else R.choice(KNOWN[v])
    S = list(SERVERS)
    p = p if p in SERVERS else R.choice(S)
    q = q if q in SERVERS else ""
    e += R.random() < 0.02
    hot = v in HOT
    c = v in CHURN
    m = 0.15 if hot else 1
    key = R.choice("abcd")
    (op,) = R.choices(
        "promote attach switchover check read get put cas transact delete create".split(),
        [8 * m, (4 if q else 25) * m, 4 * m, 4, 4, 8, 20, 15, 20, 2.5 * c, 8 * c],
    )
    if op == "create":
        a, b = R.sample(S, 2)
        return op, dict(s=a, sec=b if R.random() < 0.8 else "")
    if op == "promote":
        return op, dict(s=R.choice([p, q or p, q or p]) if R.random() < 0.95 else R.choice(S), e=e)
    if op == "attach":
        return op, dict(s=p, e=e, sec=R.choice([x for x in S if x != p]) if R.random() < 0.97 else "nobody")
    if op in ("switchover", "check"):
        return op, dict(s=p, e=e)
    if op == "get":
        return op, dict(rd=[key])
    if op == "put":
        return op, dict(s=p, e=e, wr={key: val()})
    if op == "cas":
        return op, dict(ex={key: VALS[v].get(key, "")}, wr={key: val()})
    if op == "transact":
        k = dict(rd=list("abcd") if R.random() < 0.7 else [key], **R.choice([{}, {}, dict(s=p), dict(s=p, e=e)]))
        if R.random() < 0.3:
            k["ex"] = {key: VALS[v].get(key, "")}
        if R.random() < 0.8:
            k["wr"] = {x: val() for x in R.sample("abcd", R.choice([1, 1, 2]))}
        return op, k
    return op, {}


def node():
    return R.choice([n for n in NODES if n not in REMOVED])


async def one(v, way=None):
    op, k = pick(v)
    way = way or R.choice(["java", "java", "cred", "agent", "agent", "node", "node", "token"])
    writes = op in ("create", "delete", "attach", "switchover") or "wr" in k
    if op in ("create", "delete") and way not in ("java", "cli"):
        way = "node"
    if way in ("cred", "agent", "token") and "wr" in k and "s" not in k:
        p = KNOWN[v][-1][1]
        k["s"] = p if p in SERVERS else "s11"
    who = k.get("s") or R.choice(list(SERVERS))
    if way == "cred" and not any(j.server == who for j in J):
        way = "agent"
    if way == "cli":
        r = await command(op, v, **k)
        learn(r)
        return r
    if way in ("java", "cred"):
        if op == "cas" and "s" in k:
            op = "transact"
        r = await R.choice([j for j in J if j.server == (who if way == "cred" else None)]).do(op, v, **k)
        learn(r)
        return r
    who = "me" if way == "node" else who
    if op == "get" and R.random() < 0.3:
        op, k = "list-keys", {}
    key = newkey() if (R.random() < 0.6 if op in ("promote", "attach", "switchover") else writes) else None

    async def t(first=False):
        n = (
            "a-" + who
            if way == "agent" and (first or R.random() < 0.7) or way == "token" and not first and R.random() < 0.2
            else node()
        )
        r = await call(
            n, op, v, key, R.choice([3000, 3000, 1000, R.randint(1, 30)]) if key else 3000, who, R.random() < 0.25, **k
        )
        learn(r)
        return r

    async def later(d):
        await sleep(d)
        await t()

    if key and R.random() < 0.15:
        bg(later(R.choice([0, 0, 0.005, 0.05, 0.5, 3, 12])))
    for i in range(4 if key else 1):
        r = await t(i == 0)
        if ans(r) or r["why"] in ("forgotten", "no_such_volume", "bad_input", "forbidden"):
            break
        await sleep(min(1, max(0.02, r["hint"] / 1000)))
    return r


async def worker(vs, pause):
    while running:
        await asyncio.wait([bg(one(R.choice(vs)))], timeout=0.7)
        await sleep(pause * R.random() * 2)


async def canary(j, v):
    "Volumes that only one client uses: a failure is not another's doing."
    await j.do("hold", v)
    S = [j.server, "s31" if j.server != "s31" else "s11"] if j.server else list(SERVERS)
    while running:
        e, p, q = KNOWN[v][-1]
        x = R.random()
        me = j.server or (p if p in SERVERS else "s11")
        learn(
            await (
                j.do("put", v, s=me, e=e, wr={"a": val()})
                if x < 0.5
                else j.do("read", v)
                if x < 0.6
                else j.do("promote", v, s=j.server or (q if q in SERVERS else me), e=e)
                if q
                else j.do("attach", v, s=me, e=e, sec=R.choice([s for s in S if s not in (me, "s32")]))
            )
        )
        await sleep(0.5)


async def poller(v):
    e = 0
    while running:
        n = R.choice([node(), "a-" + R.choice(list(SERVERS))])
        r = await call(n, "watch", v, None, R.choice([2000, 2000, 25000]), "me", R.random() < 0.3, e=e)
        e = 0 if r["why"] == "no_such_volume" else max(e, r["ge"])
        await sleep(R.choice([0.1, 0.1, 3]))


async def trespasser():
    "Calls that a reader, or a server in another's name, may not make."
    while running:
        v = R.choice(WARM)
        e, p, _ = KNOWN[v][-1]
        s = R.choice([x for x in SERVERS if x != p])
        op, k = R.choice([("promote", dict(s=p, e=e)), ("put", dict(s=p, e=e, wr={"a": val()})), ("delete", {})])
        n, who = R.choice([(node(), s), (node(), "host"), ("a-" + s, s)])
        if p in SERVERS:
            await call(n, op, v, newkey(), 3000, who, R.random() < 0.3, trespass=1, **k)
        await call(node(), "get", v, None, 3000, "host", R.random() < 0.3, rd=["a"])
        await HOST[0].do("get", R.choice(HOT + WARM + CHURN), rd=["b"])
        await sleep(0.2)


async def lister():
    while running:
        q = dict(
            prefix=R.choice(["", "", "v", "v1", "c", "w"]),
            server=R.choice([""] + [R.choice(list(SERVERS))]),
            one=R.random() < 0.2,
        )
        lim = R.choice([1000, 1000, 40])
        after = ""
        pages = []
        via = R.choice(["java", "node", "agent"])
        t0 = now()
        if via == "agent" and not q["server"]:
            via = "node"
        while True:
            if via == "java":
                p = await R.choice([j for j in J if not j.server]).page(q["prefix"], q["server"], q["one"], after, lim)
            else:
                t = now()
                j = await post(
                    node() if via == "node" else "a-" + q["server"],
                    "list",
                    {
                        k: x
                        for k, x in dict(
                            prefix=q["prefix"],
                            server=q["server"],
                            one_copy=q["one"],
                            after=after,
                            limit=lim,
                            partial=R.random() < 0.5,
                        ).items()
                        if x
                    },
                    None,
                    8000,
                )
                p = j["outcome"] == "ok" and (
                    t,
                    now(),
                    j.get("complete"),
                    j.get("next", ""),
                    [
                        (
                            x["volume"],
                            x.get("record", {}).get("epoch", 0),
                            x.get("record", {}).get("primary", ""),
                            x.get("record", {}).get("secondary", ""),
                        )
                        for x in j.get("volumes", [])
                    ],
                )
            if not p:
                break
            pages.append(p)
            after = p[3]
            if not after or len(pages) > 60:
                break
        rec(
            dict(
                op="list",
                via=via,
                t0=t0,
                t1=now(),
                pages=pages,
                whole=bool(p) and not after and all(x[2] for x in pages),
                **q,
            )
        )
        await sleep(2)


async def barrer():
    async def do(op):
        x = R.random()
        t = now()
        if x < 0.35:
            return await J[0].do(op, "s32")
        if x < 0.7:
            rc, o = await cli(op, "s32")
            return rec(
                dict(op=op, v="s32", via="cli", t0=t, t1=now(), out="ok" if rc < 2 else "unknown", rc=rc, why=o[-300:])
            )
        j = await post(node(), "servers", {})
        ver = [s["version"] for s in j.get("servers", []) if s["server"] == "s32"]
        if not ver:
            return dict(out="not_applied")
        t = now()
        j = await post(node(), op, {"server": "s32", "version": ver[0]}, None, 20000)
        return rec(
            dict(
                op=op,
                v="s32",
                via="http",
                t0=t,
                t1=now(),
                out="ok" if j.get("reason") == "in_use" else j["outcome"],
                why=j.get("message", ""),
            )
        )

    while running:
        await sleep(R.uniform(5, 20))
        for _ in range(3):
            if (await do("bar"))["out"] == "ok" or not running:
                break
        await sleep(R.uniform(2, 8))
        while (await do("unbar"))["out"] != "ok" and running:
            await sleep(1)


async def commander():
    while running:
        await one(R.choice(HOT + WARM[:3] + CHURN[:3]), "cli")
        await sleep(6)


async def promoter():
    "promote-all and its kin by every way in. A keyed call is repeated, as a whole or by item."
    while running:
        await sleep(R.uniform(1, 4))
        s = R.choice(list(SERVERS))
        vs = [v for v in HOT + WARM + COLD + CHURN if s in KNOWN[v][-1][1:] or R.random() < 0.02]
        items = {v: KNOWN[v][-1][0] for v in R.sample(vs, min(len(vs), R.choice([3, 10, 25])))}
        way = R.choice(["java", "agent", "agent", "node", "token"])
        if not items:
            continue
        if way == "java":
            [learn(r) for r in await R.choice([j for j in J if j.server in (None, s)]).promoteall(s, items)]
            continue
        L = list(items.items())
        L += R.sample(L, 1)
        op = R.choice(["promote", "promote", "read", "check", "attach"])
        key = R.choice([None, newkey()]) if op in ("promote", "attach") else None
        who = "me" if way == "node" else s
        sec = R.choice([x for x in SERVERS if x != s])
        said = lambda e: {} if op == "read" else dict(s=s, e=e, **({"sec": sec} if op == "attach" else {}))

        async def t():
            n = "a-" + s if way == "agent" else node()
            rpc = R.random() < 0.4
            tmo = R.choice([3000, 3000, 10]) if key else 3000
            t0 = now()
            got = collections.Counter()
            whole = {}
            base = lambda i: dict(
                op=op,
                v=L[i][0],
                **said(L[i][1]),
                all=1,
                via=("" if n in NODES else "agent-") + ("grpc" if rpc else "http"),
                cl=n,
                who=who,
                tmo=tmo,
                t0=t0,
                t1=now(),
                gv=[],
                **({"key": key + L[i][0]} if key else {}),
            )
            asked = {op + ("es" if op == "attach" else "s"): [body(op, v, said(e)) for v, e in L]}
            async for j in stream(n, op + "-all", asked, key, tmo, who, rpc):
                if "index" in j:
                    i = j["index"]
                    got[i] += 1
                    X = j.get("record", {})
                    learn(
                        rec(
                            dict(
                                base(i),
                                out=j["outcome"],
                                why=j.get("reason", ""),
                                msg=j.get("message", "")[:80],
                                ge=X.get("epoch", 0),
                                gp=X.get("primary", ""),
                                gs=X.get("secondary", ""),
                                hint=j.get("retry_after_ms", 0),
                            )
                        )
                    )
                    if j.get("volume") != L[i][0] or got[i] > 1:
                        rec(dict(op="odd", what="an item has a wrong or second answer", t0=t0, j=j))
                else:
                    whole.update(j)
            for i in set(range(len(L))) - set(got):
                rec(
                    dict(
                        base(i),
                        out=whole.get("outcome", "unknown"),
                        why=whole.get("reason", "conn"),
                        msg="-",
                        ge=0,
                        gp="",
                        gs="",
                        hint=whole.get("retry_after_ms", 0),
                    )
                )
                if whole.get("end") == "clean" and "outcome" not in whole:
                    rec(dict(op="odd", what="an item has no answer", t0=t0))

        await t()
        if key:
            await sleep(R.choice([0, 0.5, 2]))
            await t()


async def racer():
    "Both copies promote from one epoch at once, each by its own way in. The winner attaches the loser again."
    while running:
        v = R.choice(RACED)
        e, p, q = KNOWN[v][-1]

        def ask(s, op, **k):
            j = next((j for j in J if j.server == s and R.random() < 0.5), None)
            n = R.choice(["a-" + s, "a-" + s, node()])
            return j.do(op, v, s=s, e=e, **k) if j else call(n, op, v, None, 3000, s, R.random() < 0.3, s=s, e=e, **k)

        asks = [ask(p, "promote"), ask(q, "promote")] if q else [ask(p, "attach", sec="s11" if p == "s22" else "s22")]
        [learn(r) for r in await asyncio.gather(*asks)]
        await sleep(0.1)


async def chain(j):
    "writes sent one after another, without waiting, by one client."
    while running:
        v = R.choice(HOT + WARM)
        k = R.choice("abcd")
        c = next(uid)
        rs = await asyncio.gather(
            *[j.do("transact", v, rd=[k], wr={k: val()}, chain=c, pos=i) for i in range(R.choice([3, 6]))]
        )
        [learn(r) for r in rs]
        await sleep(1.5)


async def follower(s, way):
    while not ENDED:
        n = "a-" + s if way == "agent" else node()
        w = f"{n}#{next(uid)}"
        rpc = R.random() < 0.4
        t0 = now()
        until = t0 + R.choice([20, 60, 999]) * 10**9
        base = dict(op="follow", cl=n, w=w, s=s, t0=t0, rpc=rpc)
        rec(dict(base, kind="start", t1=t0))
        g = stream(n, "follow", {"server": s}, who=s if way == "token" else "me", rpc=rpc)
        async for j in g:
            X = j.get("record", {})
            rec(
                dict(
                    base,
                    t1=now(),
                    kind=j.get("kind") or "end",
                    why=j.get("end") or j.get("reason", ""),
                    v=j.get("volume", ""),
                    ge=X.get("epoch", 0),
                    gp=X.get("primary", ""),
                    gs=X.get("secondary", ""),
                )
            )
            if running and now() > until:
                rec(dict(base, t1=now(), kind="end", why="hung up"))
                break
        await g.aclose()
        await sleep(1)


async def clifollow(s):
    p = P["follow"] = subprocess.Popen(
        [TP, "follow", s, "--json", "--cluster", CF], stdout=subprocess.PIPE, stderr=open(W + "/follow.log", "a")
    )
    rd = asyncio.StreamReader()
    base = dict(op="follow", cl="cli", w="cli#0", s=s, t0=now())
    rec(dict(base, kind="start", t1=now()))
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(rd), p.stdout)
    while l := await rd.readline():
        j = json.loads(l)
        X = j["record"] or {}
        rec(
            dict(
                base,
                t1=now(),
                kind=j["kind"].lower(),
                v=j["volume"] or "",
                ge=X.get("epoch", 0),
                gp=X.get("primary", ""),
                gs=X.get("secondary") or "",
            )
        )


async def maker():
    "Names that are used once: made, changed a little, and some deleted."
    while running:
        v = f"cn{next(uid)}"
        a, b = R.sample(list(SERVERS), 2)
        KNOWN[v] = [(1, a, b)]
        NEW.append(v)
        r = await (
            J[R.randrange(2)].do("create", v, s=a, sec=b)
            if R.random() < 0.5
            else call(node(), "create", v, R.choice([None, newkey()]), s=a, sec=b)
        )
        learn(r)
        await sleep(0.6)
        v = R.choice(NEW)
        bg(J[0].do("delete", v) if R.random() < 0.3 else one(v))


async def revoker():
    "The server sr is revoked again and again. Its old tokens and credential go on calling."

    async def use(g, j):
        while running and GEN[0] - g < 2:
            v = R.choice(REV)
            e = KNOWN[v][-1][0]
            op, k = R.choice(
                [("read", {}), ("promote", dict(s="sr", e=e)), ("put", dict(s="sr", e=e, wr={"a": val()}))]
            )
            learn(
                await (
                    j.do(op, v, gen=g, **k)
                    if j and R.random() < 0.3
                    else call(
                        node(), op, v, newkey() if op == "put" else None, 3000, f"sr{g}", R.random() < 0.3, gen=g, **k
                    )
                )
            )
            await sleep(0.15)
        if j:
            await j.kill()

    while running:
        g = GEN[0] = GEN[0] + 1
        t = now()
        rc, o = await cli("token", "server", "sr", "--days", "1")
        T = [w for w in o.split() if w.startswith("tp1.")]
        j = None
        if not T:
            GEN[0] -= 1
            continue
        TOKEN[f"sr{g}"] = T[0]
        if g % 2:
            rc2, o = await cli("credential", "issue", "server", "sr", "--days", "1", "--out", f"{W}/cred/{g}")
            rc = rc or rc2
            if os.path.exists(f"{W}/cred/{g}/sr.credential"):
                j = await Java(f"jr{g}", "127.11.3.1", "z1", "r11", f"{g}/sr", 3000).start()
        rec(dict(op="issue", gen=g, rc=rc, t0=t, t1=now()))
        bg(use(g, j))
        await sleep(R.uniform(5, 12))
        for _ in range(4):
            t = now()
            rc, o = await cli("credential", "revoke", "server", "sr")
            rec(dict(op="revoke", gen=g, rc=rc, why=o[-200:], t0=t, t1=now()))
            if not rc or not running:
                break
        await sleep(R.uniform(8, 16))


async def meter():
    cpus = [f"cpu{i}" for i in os.sched_getaffinity(0)]
    read = lambda: [
        sum(x) for x in zip(*[map(int, l.split()[1:9]) for l in open("/proc/stat") if l.split()[0] in cpus])
    ]
    a = read()
    while True:
        t = now()
        await sleep(1)
        b = read()
        rec(dict(op="cpu", t0=t, t1=now(), idle=round((b[3] + b[4] - a[3] - a[4]) / max(1, sum(b) - sum(a)), 2)))
        a = b
        H.flush()


NEW = []
HOST = []
GEN = [0]
REV = ["r0", "r1"]
ENDED = []
KEPT = []


def ips(ns):
    return (
        "{" + ",".join(sorted({(NODES[n] if n in NODES else SERVERS[n])[2] if n[0] in "ns" else n for n in ns})) + "}"
    )


def free(k, pool=None):
    x = [n for n in (pool or NODES) if n not in BUSY and n not in REMOVED]
    x = R.sample(x, min(k, len(x)))
    BUSY.update(x)
    return x


def zone():
    z = R.choice(["z1", "z2", "z3"])
    return z, [n for n in NODES if NODES[n][0] == z]


CLIENTS = lambda: list(SERVERS) + [j.ip for j in J if not j.server] + ["127.0.0.1"]


async def clone(n, seconds):
    "The node is paused while its image starts elsewhere. Then both run, and then the clone is thrown away."
    c = "clone-" + n
    await sh(f"mkdir -p {W}/{c} && mv {img(n)}.old {img(c)} && mount -o loop,noinit_itable {img(c)} {W}/{c}")
    P[n].send_signal(signal.SIGSTOP)
    start(c, n)
    await sleep(R.uniform(3, 9))
    P[n].send_signal(signal.SIGCONT)
    await sleep(seconds)
    for x in n, c:
        if P[x].poll() == 2:  # A twin is refused.
            del P[x]
    await kill(c)
    await sh(f"umount {W}/{c} && rm {img(c)}")
    unmark(c)


async def stale(name):
    "A Java client or an agent starts again with the locations that it had saved when the faults began."
    j = next((j for j in J if j.name == name), None)
    await (j.kill() if j else kill(name))
    if os.path.exists(locations(name) + ".first"):
        shutil.copy(locations(name) + ".first", locations(name))
    if j:
        await j.start()
    else:
        start(name)
        await sleep(2)


def locations(name):
    return f"{W}/{name}/locations" if name[0] == "a" else f"{W}/{name}.loc"


async def fault(kind):
    if kind in ("rollback", "clone") and not LOOP:
        kind = "wipe"
    d = R.choice([0.3, 1, 3, 6, 12]) * R.uniform(0.7, 1.3)
    f = dict(op="fault", kind=kind, t0=now(), down=[], cut=[], procs=[])
    i = next(uid)
    ns = []
    k = R.choice(E("SIZES", "1,1,2,3").split(","))
    k = int(k)

    async def rules(*r):
        RULES[i] = r
        nft()
        await sleep(d)
        del RULES[i]
        nft()

    def drop(a, b):
        f["cut"].append((ips(a)[1:-1].split(","), ips(b)[1:-1].split(",")))
        return f"ip saddr {ips(a)} ip daddr {ips(b)} meta l4proto udp drop"

    if kind in ("kill", "term", "reboot", "zonekill", "zonereboot", "allkill", "allreboot"):
        ns = (
            free(99, zone()[1])
            if kind[:4] == "zone"
            else free(99)
            if kind[:3] == "all"
            else free(1 if kind == "wipe" else k)
        )
        await asyncio.gather(*[kill(n, 15 if kind == "term" else 9) for n in ns])
        for n in ns:
            if "reboot" in kind:
                unmark(n)
                if LOOP:
                    await image(n)
                    await putback(n)  # Loses what was not synced.
        await sleep(min(d, 2) if kind[:3] == "all" else d)
        [start(n) for n in ns]
        await sleep(2)
        f["down"] = ns
    elif kind in ("wipe", "rollback", "clone"):
        # One disk at a time: the next waits until `status` has been healthy.
        if not free(1, ["DISKS"]):
            return
        ns = free(1)
        for n in ns:
            if kind != "wipe":
                P[n].send_signal(signal.SIGSTOP)
                await sleep(0.05)
                await image(n)
                P[n].send_signal(signal.SIGCONT)
                rec(dict(f, kind="snapshot", down=[n], t1=now()))
                await sleep(R.choice([0.2, 0.5, 3, 15]))
                f["t0"] = now()
            if kind == "clone":
                await clone(n, d)
            else:
                await kill(n)
                await (putback if kind == "rollback" else newdisk)(n)
                unmark(n)
                await sleep(R.choice([0, 0, d]))
            start(n)
            await sleep(2)
            f["down"] = ns

        async def mended():
            while (await cli("status"))[0] and running:
                await sleep(4)
            rec(dict(op="whole", t0=now()))
            BUSY.discard("DISKS")

        bg(mended())
    elif kind in ("wipe3", "retire"):
        # Begins only in a whole cluster, and so can lose no cell. Three disks go at once, or five that `drain` has let go.
        if not free(1, ["DISKS"]):
            return
        ns = ["DISKS"]
        gone = []
        seats = await whole(40)
        f["t0"] = now()
        if seats[0] == 0:
            gone = free(3 if kind == "wipe3" else 5)
            ns += gone
            if kind == "retire" and (said := await cli("drain", *gone, timeout=70))[0]:
                log("drain", said[0], said[1][-200:])
                f["kind"] = "undrained"
            else:
                f["down"] = gone
                await asyncio.gather(*map(kill, gone))
                for n in gone:
                    await newdisk(n)
                    unmark(n)
                await sleep(d / 3)
                [start(n) for n in gone]
                await sleep(3)
            while kind == "retire" and (await cli("undrain", *gone))[0]:
                pass
        else:
            f["kind"] = "not whole"
    elif kind == "pause":
        ns = f["down"] = free(k)
        [P[n].send_signal(signal.SIGSTOP) for n in ns]
        await sleep(d)
        [P[n].send_signal(signal.SIGCONT) for n in ns]
    elif kind in ("agentkill", "agentpause"):
        ns = f["procs"] = free(k, ["a-" + s for s in SERVERS])
        if kind == "agentkill":
            [await kill(n) for n in ns]
            await sleep(d / 3)
            [start(n) for n in ns]
            await sleep(2)
        else:
            [P[n].send_signal(signal.SIGSTOP) for n in ns]
            await sleep(d)
            [P[n].send_signal(signal.SIGCONT) for n in ns]
    elif kind in ("clientkill", "clientpause"):
        ns = f["procs"] = free(1, [j.name for j in J])
        for j in J:
            if j.name in ns and kind == "clientkill":
                await j.kill()
                await j.start()
            elif j.name in ns:
                j.p.send_signal(signal.SIGSTOP)
                await sleep(d)
                j.p.send_signal(signal.SIGCONT)
    elif kind == "stale":
        ns = f["procs"] = free(k, [j.name for j in J] + ["a-" + s for s in SERVERS])
        await asyncio.gather(*map(stale, ns))
    elif kind == "flood":
        f["noisy"] = 1
        ns = f["procs"] = free(2, [j.name for j in J])
        await asyncio.gather(*[j.flood(COLD, d + 4) for j in J if j.name in ns])
    elif kind == "isolate":
        a = R.sample(list(NODES), k)
        b = list(NODES) + CLIENTS()
        await rules(*R.choice([lambda: [drop(a, b)], lambda: [drop(b, a)], lambda: [drop(a, b), drop(b, a)]])())
    elif kind == "zonecut":
        z, a = zone()
        a += [s for s in SERVERS if SERVERS[s][0] == z]
        b = [n for n in list(NODES) + CLIENTS() if n not in a and (R.random() < 0.8 or n[0] == "n")]
        await rules(*R.choice([lambda: [drop(a, b)], lambda: [drop(b, a)], lambda: [drop(a, b), drop(b, a)]])())
    elif kind == "members":
        await rules(drop(NODES, NODES))
    elif kind == "thin":
        a = R.sample(list(NODES), 3)
        await rules(drop(NODES, NODES), drop(a, CLIENTS()), drop(CLIENTS(), a))
    elif kind == "mtu":
        a = R.sample(list(NODES), k)
        f["down"] = a
        await rules(*[f"ip {end} {ips(a)} meta l4proto udp ip length > 700 drop" for end in ("saddr", "daddr")])
    elif kind in ("freeze", "nospace") and LOOP:
        ns = f["down"] = free(k)
        on, off = ("fsfreeze -f @", "fsfreeze -u @") if kind == "freeze" else (FILL, "rm @/filler")
        [await sh(on.replace("@", f"{W}/{n}")) for n in ns]
        await sleep(d)
        [await sh(off.replace("@", f"{W}/{n}")) for n in ns]
    elif kind == "partial":
        A = list(NODES) + CLIENTS()
        await rules(*[drop([a], R.sample(A, R.choice([2, 4, 6]))) for a in R.sample(A, 10)])
    elif kind == "client":
        a = R.sample(CLIENTS(), 3)
        b = R.sample(list(NODES), R.choice([3, 6, 9, 12]))
        await rules(R.choice([lambda: drop(a, b), lambda: drop(b, a)])())
    elif kind == "loss":
        f["noisy"] = 1
        await rules(f"meta l4proto udp numgen random mod 100 < {R.choice([3,10,30])} drop")
    elif kind == "delay":
        f["noisy"] = 1
        await rules("delay")
    elif kind in ("dup", "slow"):
        await rules(kind)
    elif kind == "burst":
        f["noisy"] = 1
        j = R.choice(J)
        await asyncio.gather(
            *[j.do("read", R.choice(COLD + HOT)) for _ in range(3000)],
            *[one(R.choice(COLD)) for _ in range(500)],
            *[one(R.choice(HOT), "node") for _ in range(40)],
        )
    elif kind == "drain":
        if not free(1, ["DRAIN"]):
            return
        ns = ["DRAIN"]
        n = node()
        await cli("drain", n, "--no-wait")
        await sleep(d + 5)
        while (await cli("undrain", n))[0] and running:
            pass
    elif kind == "add":
        if len(NODES) >= 15:
            return
        z = R.choice("123")
        x = len(NODES)
        n = f"n{z}1{x}"
        NODES[n] = ("z" + z, f"r{z}1", f"127.{z}1.1.{x}")
        ns = f["down"] = free(1, [n])
        await newdisk(n)
        start(n)
        await sleep(3)
    elif kind == "rotate":
        if not free(1, ["KEYS"]):
            return
        ns = ["KEYS"]
        a = await cli("keys", "add")
        b = await cli("keys", "activate", "--wait", "40", "--quiet", "3")
        c = ("",)
        if b[0] == 0:
            await secrets()
            await sleep(5)
            c = await cli("keys", "retire", "--wait", "40", "--quiet", "60", "--token-quiet", "5")
        log("keys", a[0], b[0], c[0])
    BUSY.difference_update(ns)
    f["t1"] = now()
    rec(f)


FILL = "for n in 256M 64M 16M 4M 1M 64K 4K; do while fallocate -o $(stat -c %s @/filler || echo 0) -l $n @/filler; do :; done; done 2>/dev/null"
ALL = "kill kill term reboot reboot wipe rollback rollback zonekill zonereboot pause pause agentkill agentpause clientkill clientpause isolate isolate zonecut members partial client loss delay dup slow burst drain add thin mtu freeze nospace clone stale allreboot".split()


async def lane():
    while running:
        k = R.choice(ALL if KINDS == "all" else KINDS.split(","))
        t = bg(fault(k))
        if k not in ("rotate", "drain", "wipe3", "retire"):
            await asyncio.wait([t])
        await sleep(R.random() * E("GAP", 4.0))


async def go():
    global running
    await up()
    S = list(SERVERS)
    vs = {v: tuple(R.sample(S, 2)) for v in HOT + WARM + COLD + CHURN}
    J.extend(
        [
            Java("j1", "127.11.3.1", "z1", "r11"),
            Java("j2", "127.21.3.1", "z2", "r21"),
            Java("j3", SERVERS["s11"][2], "z1", "r11", "s11"),
            Java("j4", SERVERS["s22"][2], "z2", "r22", "s22"),
        ]
    )
    for i, v in enumerate(CANARY):
        vs[v] = (J[i % 4].server or "s12", "s31")
    open(W + "/sr.csv", "w").write("server,zone,rack\nsr,z1,r11\n")
    await must("add-servers", W + "/sr.csv")
    vs.update({v: ("sr", "") for v in REV})
    vs.update({v: ("s11", "s22") for v in RACED})
    vs.update({f"q{i}": tuple(R.sample(S, 2)) for i in range(60)})
    await volumes(vs)
    KNOWN.update({v: [(1, p, q)] for v, (p, q) in vs.items()})
    for s in S:
        start("a-" + s)
    for j in J:
        j.watches = HOT[:1] + R.sample(WARM, 3) + R.sample(COLD, 40) + R.sample(CHURN, 3)
    for j in J:
        j.follows = [j.server or R.choice(S)]
    await must("credential", "issue", "reader", "host", "--prefix=", "--days", "1", "--out", W + "/cred")
    TOKEN["host"] = next(
        w for w in (await must("token", "reader", "host", "--prefix=")).split() if w.startswith("tp1.")
    )
    HOST.append(Java("j5", SERVERS["s31"][2], "z3", "r31", "host"))
    HOST[0].watches = HOT + WARM[:4] + CHURN
    await asyncio.gather(*[j.start() for j in J + HOST])
    await whole(30)
    log("load")
    rec(dict(op="begin", t0=now(), nodes=NODES, servers=SERVERS, clients={j.name: j.ip for j in J + HOST}))
    s = E("PACE", 9.0)
    for v in HOT:
        [bg(worker([v], 0.03 * s)) for _ in range(4)]
    for _ in range(8):
        bg(worker(WARM, 0.04 * s))
        bg(worker(COLD, 0.08 * s))
        bg(worker(CHURN, 0.05 * s))
    for i, v in enumerate(CANARY):
        bg(canary(J[i % 4], v))
    for v in WARM[:2] + COLD[:6] + CHURN:
        bg(poller(v))
    for c in (
        lister(),
        commander(),
        promoter(),
        racer(),
        racer(),
        chain(J[0]),
        chain(J[1]),
        maker(),
        trespasser(),
        worker([f"q{i}" for i in range(60)], 0.5),
    ):
        bg(c)
    if E("REVOKE", 1):
        bg(revoker())
    KEPT.extend(
        map(
            asyncio.create_task,
            [
                meter(),
                clifollow("s21"),
                *[follower(x, "agent") for x in ("s12", "s31", "s32")],
                follower("s11", "node"),
                follower("s22", "token"),
            ],
        )
    )
    if E("BARS", 1):
        bg(barrer())
    await sleep(3)
    for saved in filter(os.path.exists, map(locations, [j.name for j in J] + ["a-" + x for x in S])):
        shutil.copy(saved, saved + ".first")
    if KINDS != "none":
        [bg(lane()) for _ in range(E("LANES", 3))]
    await sleep(DUR)
    running = False
    log("stopping")
    end = time.monotonic() + 30
    while TASKS and time.monotonic() < end or "DISKS" in BUSY:
        await sleep(0.2)
    rc, o = await whole(45)
    log("status", rc, o if rc else "")
    rec(dict(op="healed", t0=now(), rc=rc, nodes=NODES))
    it = iter([*vs, *NEW])
    POOL.clear()  # A node that has restarted has closed these.

    async def sweep():
        for v in it:
            await J[0].do("transact", v, rd=list("abcd"), final=1)
            await call(node(), "read", v, final=1)
            await call("a-" + R.choice(S), "read", v, final=1)

    async def past(v):
        rc, o = await cli("history", v, "--json", "--limit", "60")
        rec(dict(op="history", v=v, t0=now(), changes=json.loads(o.splitlines()[0])["changes"] if o[:1] == "{" else []))

    await asyncio.gather(*map(past, WARM[:3] + COLD[:3] + CHURN[:3] + CANARY[:1]))
    await asyncio.gather(*[sweep() for _ in range(30)])
    await sleep(max(0, end + 2 - time.monotonic()))
    rec(dict(op="end", t0=now()))
    for n, p in P.items():
        if p.poll() is not None:
            rec(dict(op="crash", n=n, rc=p.returncode, t0=now()))


main(go)

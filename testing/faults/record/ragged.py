"""ragged.py ROUNDS SEED [TRIGGERS]: each caller that reaches a quorum is answered, beside rivals that reach other quorums.
Each round, callers work under loss and one of the TRIGGERS, and are cut off in mid-flight. Then the
nodes reach few or none of each other, and each caller loses three nodes of its own. For each volume both copies, a host, a
server with no copy and an operator call at once, while every agent follows its server. check.py judges the answers.
LINKS lists the shares of the links between nodes that are left.
LOSS lists the percentages of packets that are lost meanwhile, and LAG is each packet's delay in ms, which needs the proxy."""
from rig import *

R = random.Random(int(sys.argv[2]))
TRIGGERS = (sys.argv[3] if sys.argv[3:] else "plain,drain,bar,restart,agents,delete,death,wipe,reboot").split(",")
K = {}
S = []
FINE = ("forgotten", "forbidden", "no_such_volume", "barred")
ips = lambda ns: "{" + ",".join(ns) + "}"


def learn(r):
    if r.get("ge", 0) > K[r["v"]][0]:
        K[r["v"]] = r["ge"], r["gp"], r["gs"]
    return r


def other(*names):
    return R.choice([s for s in S if s not in names])


def copies(v):
    e, p, q = K[v]
    return e, p if p in S else "s32", q if q in S else ""


def value():
    return "x%d%s" % (next(uid), R.choice(["", "", "~1800"]))


async def each(vs, f, par=24):
    it = iter(vs)

    async def w():
        for v in it:
            await f(v)

    await asyncio.gather(*[w() for _ in range(par)])


async def follow(s):
    while True:
        async for _ in stream("a-" + s, "follow", {"server": s}):
            pass
        await sleep(1)


async def go():
    await up()
    S.extend(SERVERS)
    vs = {f"{'c' if i < 12 else 'v'}{i}": tuple(R.sample(S, 2)) for i in range(60)}
    await volumes(vs)
    K.update({v: (1, *x) for v, x in vs.items()})
    await must("credential", "issue", "reader", "host", "--prefix=", "--days", "1", "--out", W + "/cred")
    for s in S:
        start("a-" + s)
    j, slow, host = await asyncio.gather(
        Java("j1", "127.11.3.1", "z1", "r11", timeout=1500).start(),
        Java("j2", "127.21.3.1", "z2", "r21", timeout=10000).start(),
        Java("j3", "127.31.3.1", "z3", "r31", "host", 10000).start(),
    )
    await whole(30)
    await sleep(2)
    follows = [asyncio.create_task(follow(s)) for s in S]
    ip = {n: x[2] for n, x in NODES.items()}
    callers = [x[2] for x in SERVERS.values()] + [slow.ip, host.ip]
    count = collections.Counter()

    async def greet(v):
        for s in S:
            learn(await call("a-" + s, "read", v))
        await slow.do("read", v)
        await host.do("read", v)

    for i in range(int(sys.argv[1])):
        trigger = TRIGGERS[i % len(TRIGGERS)]
        await each(vs, greet, 8)
        busy = True

        async def churn():
            while busy:
                v = R.choice(list(vs))
                e, p, q = copies(v)
                x = R.random()
                way = R.choice("jnaaa")
                if trigger == "delete" and v[0] == "c" and R.random() < 0.3:
                    await j.do("delete", v)
                    continue
                op, k = (
                    ("put", dict(s=p, e=e, wr={R.choice("abcd"): value()}))
                    if x < 0.3
                    else ("attach", dict(s=p, e=e, sec=other(p)))
                    if not q or x < 0.55
                    else ("switchover", dict(s=p, e=e))
                    if x < 0.75
                    else ("promote", dict(s=R.choice([p, q]), e=e))
                )
                at, who = (R.choice(list(NODES)), "me") if way == "n" else ("a-" + k["s"], k["s"])
                key = newkey() if op != "promote" else None
                learn(await (j.do(op, v, **k) if way == "j" else call(at, op, v, key, 1500, who, **k)))
                await sleep(0.02)

        work = [asyncio.create_task(churn()) for _ in range(20)]
        drained = R.sample(list(NODES), R.choice([1, 2, 4])) if trigger == "drain" else []
        if drained:
            await cli("drain", *drained, "--no-wait")
        if trigger == "bar":
            work.append(asyncio.create_task(j.do("bar", "s32")))
        hurt = R.sample(list(NODES), R.choice([1, 2])) if trigger in ("death", "wipe", "reboot") else []
        await asyncio.gather(*map(kill, hurt))
        for n in hurt if trigger != "death" else []:
            unmark(n)
            if trigger == "wipe":
                await newdisk(n)
            start(n)
        await sleep(R.uniform(1.2, 2.5) if hurt else 0)
        RULES[1] = [
            f"meta l4proto udp numgen random mod 100 < {R.choice([0, 15, 35])} drop",
            f"ip daddr {ips(R.sample(list(ip.values()), 3))} udp dport 7400 numgen random mod 100 < 60 drop",
        ]
        nft()
        await sleep(R.uniform(0.1, 1.2))
        RULES[1] = ["meta l4proto udp drop"]
        nft()
        busy = False
        await asyncio.gather(*work)
        again = {"restart": R.sample(list(NODES), R.choice([1, 3, 6])), "agents": ["a-" + s for s in R.sample(S, 3)]}
        again = again.get(trigger, [])
        await asyncio.gather(*map(kill, again))
        for n in again:
            POOL.pop(n, None)
            start(n)
        await sleep(6 if again else 0.3)

        links = float(R.choice(os.environ.get("LINKS", "0,0,0.15,0.4").split(",")))
        loss = int(R.choice(os.environ.get("LOSS", "0,0,5").split(",")))
        # A node that has died, rebooted or been wiped counts among each caller's three.
        away = {c: R.sample([n for n in NODES if n not in hurt], 3 - len(hurt)) for c in callers}
        RULES[1] = [f"meta l4proto udp numgen random mod 100 < {loss} drop"] if loss else []
        for a in ip.values():
            near = [b for b in ip.values() if a == b or R.random() < links]
            near += [c for c in callers if a not in [ip[n] for n in away[c]]]
            RULES[1].append(f"ip saddr {a} ip daddr {ips(near)} accept")
        for c in callers:
            RULES[1].append(f"ip saddr {c} ip daddr {ips(ip[n] for n in NODES if n not in away[c])} accept")
        RULES[1] += ["meta l4proto udp drop", "lag=" + os.environ.get("LAG", "0")]
        nft()
        await sleep(0.15)
        asked = []
        began = time.monotonic()

        async def note(c):
            asked.append(learn(await c))
            return asked[-1]

        async def ask(at, op, v, **k):
            key = newkey() if op == "put" else None
            return await note(call("a-" + at, op, v, key, 10000, at, **k))

        async def copy(v, s):
            e = K[v][0]
            if R.random() < 0.3:
                await ask(s, "put", v, s=s, e=e, wr={"a": value()})
            for _ in range(3):
                r = await ask(s, "promote", v, s=s, e=e)
                if r["out"] != "refused" or s not in (r["gp"], r["gs"]) or r["why"] == "barred":
                    break
                e = r["ge"]
            if r["out"] == "ok" and (await ask(s, "put", v, s=s, e=e + 1, wr={"b": value()}))["out"] == "ok":
                # After a bar, an attach may wait for nodes that reach each other.
                if trigger != "bar":
                    await ask(s, "attach", v, s=s, e=e + 1, sec=other(s, "s32"))

        async def volume(v):
            _, p, q = copies(v)
            parties = [lambda s=s: copy(v, s) for s in (p, q) if s] + [
                lambda: note(host.do("read", v)),
                lambda: ask(other(p, q), "get", v, rd=["a"]),
                lambda: note(slow.do("transact", v, rd=["c"], wr={"c": value()})),
            ]
            await asyncio.gather(*[f() for f in R.sample(parties, R.choice([1, 1, 2, 3, 4]))])

        await each(vs, volume, 20)
        fails = [r for r in asked if not ans(r) and r["why"] not in FINE]
        slowest = max(r["t1"] - r["t0"] for r in asked) / 1e9
        log(
            f"round {i}: {trigger} {drained or again or hurt}, links {links}, loss {loss}%, {time.monotonic() - began:.1f} s,",
            f"{len(asked)} calls, slowest {slowest:.1f} s, {len(fails)} unanswered",
        )
        RULES.clear()
        nft()
        await sleep(0.5)
        count["asked"] += len(asked)
        for r in fails:
            x = await slow.do("read", r["v"])
            # Only the catalog can say that there is no such volume.
            count["deleted" if x["why"] == "no_such_volume" else "unanswered"] += 1
            log("  ", *[r.get(k) for k in ("v", "cl", "op", "e", "out", "why")], "| then", x["ge"], x["gp"], x["gs"])
            if x["why"] != "no_such_volume":
                caller = SERVERS[r["cl"][2:]][2] if r["cl"][0] == "a" else slow.ip if r["cl"] == slow.name else host.ip
                log("   it did not reach", hurt + away[caller], (await cli("explain", r["v"]))[1])
        if drained:
            await cli("undrain", *drained)
        for n in hurt:
            start(n)
        if hurt and (await whole(60))[0]:
            log("the cluster is not whole yet")
        while trigger == "bar" and (await slow.do("unbar", "s32"))["out"] != "ok":
            await sleep(1)
        for v in vs:
            if v[0] == "c" and (await slow.do("read", v))["why"] == "no_such_volume":
                await slow.do("create", v, s=vs[v][0], sec=vs[v][1])
        await sleep(2)
    for task in follows:
        task.cancel()
    await each(vs, lambda v: slow.do("transact", v, rd=list("abcd")))
    log(dict(count))
    if count["unanswered"]:
        rec(dict(op="odd", what="a caller that reached a quorum was not answered", t0=now(), n=count["unanswered"]))


main(go)

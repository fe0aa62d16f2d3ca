"""thin.py ROUNDS SEED [reboot]: a quorum in reach commits. Each round, writers and repair work under loss and are then cut off in
mid-flight. No node reaches another, and the agents reach all nodes but three (two, with reboots), so every cell has a quorum
in reach. Each volume's copy must then get a promote, an attach and a put answered."""
from rig import *

R = random.Random(int(sys.argv[2]))
REBOOT = "reboot" in sys.argv
K = {}
S = []
ips = lambda ns: "{" + ",".join((NODES.get(n) or SERVERS[n])[2] for n in ns) + "}"


def learn(r):
    if r.get("ge", 0) > K[r["v"]][0]:
        K[r["v"]] = r["ge"], r["gp"], r["gs"]
    return r


def other(p):
    return R.choice([s for s in S if s != p])


async def each(vs, f, par=24):
    it = iter(vs)

    async def w():
        for v in it:
            await f(v)

    await asyncio.gather(*[w() for _ in range(par)])


async def go():
    await up()
    S.extend(SERVERS)
    vs = {f"v{i}": tuple(R.sample(S, 2)) for i in range(120)}
    await volumes(vs)
    K.update({v: (1, *x) for v, x in vs.items()})
    for s in S:
        start("a-" + s)
    j = await Java("j1", "127.11.3.1", "z1", "r11", timeout=2000).start()
    await whole(30)
    await sleep(2)
    bad = 0
    drained = []
    rec(dict(op="begin", t0=now(), nodes=NODES, servers=SERVERS, clients={"j1": j.ip}))

    async def greet(v):
        for s in S:
            await call("a-" + s, "read", v)

    await each(vs, greet)
    for i in range(int(sys.argv[1])):
        busy = True

        async def churn():
            while busy:
                v = R.choice(list(vs))
                e, p, q = K[v]
                x = R.random()
                way = R.choice("jna")
                op, k = (
                    ("put", dict(s=p, e=e, wr={R.choice("abcd"): "x%d%s" % (next(uid), R.choice(["", "~1800"]))}))
                    if x < 0.3
                    else ("attach", dict(s=p, e=e, sec=other(p)))
                    if not q or x < 0.55
                    else ("switchover", dict(s=p, e=e))
                    if x < 0.75
                    else ("promote", dict(s=R.choice([p, q]), e=e))
                )
                learn(
                    await (
                        j.do(op, v, **k)
                        if way == "j"
                        else call(
                            R.choice(list(NODES)) if way == "n" else "a-" + k["s"],
                            op,
                            v,
                            newkey() if op != "promote" else None,
                            1500,
                            "me" if way == "n" else k["s"],
                            **k,
                        )
                    )
                )

        T = [asyncio.create_task(churn()) for _ in range(40)]
        if drained:
            await cli("undrain", *drained)
        RULES[1] = [
            f"meta l4proto udp numgen random mod 100 < {R.choice([0,15,35])} drop",
            f"ip daddr {ips(R.sample(list(NODES),3))} udp dport 7400 numgen random mod 100 < 60 drop",
        ]
        if REBOOT and i % 2:
            drained = []
            ns = R.sample(list(NODES), R.choice([1, 3, 5]))
            await asyncio.gather(*map(kill, ns))
            [(unmark(n), start(n)) for n in ns]
            await sleep(4)
            nft()
            await sleep(R.uniform(1, 4))
        else:
            drained = R.sample(list(NODES), R.choice([1, 2, 4]))
            await cli("drain", *drained, "--no-wait")
            nft()
            await sleep(R.uniform(0.1, 1.2))
        RULES[1] = ["meta l4proto udp drop"]
        nft()
        busy = False
        await asyncio.gather(*T)
        await sleep(0.5)
        away = R.sample(list(NODES), 2 if REBOOT else 3)
        near = [n for n in NODES if n not in away]
        RULES[1] = [
            f"ip saddr {ips(near)} ip daddr {ips(S)} accept",
            f"ip saddr {ips(S)} ip daddr {ips(near)} accept",
            *[f"ip saddr {ips([n])} ip daddr {ips([n])} accept" for n in NODES],
            "meta l4proto udp drop",
        ]
        nft()
        fails = []
        t = time.monotonic()

        async def ask(op, v, **k):
            r = learn(
                await call("a-" + k["s"], op, v, None if op == "promote" else newkey(), 5000, k["s"], judged=1, **k)
            )
            if not ans(r) and r["why"] not in ("forgotten", "forbidden"):
                fails.append(r)
            return r

        async def failover(v):
            for _ in range(5):
                e, p, q = K[v]
                s = q or p
                r = await ask("promote", v, s=s, e=e)
                if r["out"] == "ok":
                    if (await ask("put", v, s=s, e=e + 1, wr={"a": "x%d" % next(uid)}))["out"] == "ok" and not REBOOT:
                        await ask("attach", v, s=s, e=e + 1, sec=other(s))
                    return
                if not ans(r) and r["why"] != "forgotten":
                    return

        await each(vs, failover, 40)
        log(
            "round", i, "drained", drained, "away", away, "took %.1f" % (time.monotonic() - t), "unanswered", len(fails)
        )
        RULES.clear()
        nft()
        await sleep(0.5)
        for r in fails[:5]:
            x = await j.do("read", r["v"])
            log(
                "  ",
                r["v"],
                r["op"],
                r["s"],
                r["e"],
                r["out"],
                r["why"],
                "| then",
                x.get("ge"),
                x.get("gp"),
                x.get("gs"),
            )

        async def look(v):
            learn(await j.do("read", v))

        await each(vs, look)
        bad += len(fails)
        await sleep(2.5)
    return bad > 0


main(go)

from rig import *

SECONDS = float(os.environ.get("DURATION", 80))
R = random.Random(int(os.environ.get("SEED", 1)))
N = collections.Counter()


async def chain(j, v):
    rs = await asyncio.gather(
        *[
            j.do("transact", v, rd=["a"], wr={"a": f"x{next(uid)}" + R.choice(["", "", "~1800"])}, pos=i)
            for i in range(6)
        ]
    )
    # The times of an answered write are the Java process's own, so t0 gives the order of the calls.
    ok = [r for r in rs if r["out"] == "ok"]
    called = sorted(ok, key=lambda r: r["t0"])
    N["chains"] += len(ok) > 1
    N["over 1 s"] += any(r["t1"] - r["t0"] > 10**9 for r in ok)
    if called != ok:
        N["rig"] += 1
        log("the rig has called in this order:", [(r["pos"], (r["t0"] - called[0]["t0"]) // 1000) for r in called])
    if any(a["gv"] == [b["wr"]["a"]] for a, b in itertools.combinations(called, 2)):
        N["client"] += 1
        log("BUG: applied out of order:", *called)


async def writer(j, v, end):
    while time.monotonic() < end:
        await chain(j, v)
        await sleep(R.random() * 2)


async def later(j, v):
    await sleep(R.random() * 2)
    await chain(j, v)


async def restarts(j, end):
    while time.monotonic() < end:
        await sleep(R.uniform(1, 4))
        await j.kill()
        if R.random() < 0.5 and os.path.exists(j.args[4]):
            os.remove(j.args[4])
        waiting = [asyncio.create_task(later(j, f"v{i}")) for i in range(40, 160)]
        await sleep(2)
        await j.start()
        await asyncio.gather(*waiting)


async def faults(clients, end):
    while time.monotonic() < end:
        ns = R.sample(list(NODES), R.choice([2, 3, 5]))
        ips = "{" + ",".join(NODES[n][2] for n in ns) + "}"
        kind = R.choice(["kill", "cut", "cut", "loss", "drain"])
        if kind == "kill":
            await asyncio.gather(*map(kill, ns[:2]))
        elif kind == "drain":
            await cli("drain", ns[0], "--no-wait")
        elif kind == "loss":
            RULES[0] = ["meta l4proto udp numgen random mod 100 < 30 drop"]
        else:
            way = R.choice(["ip saddr %s ip daddr %s drop", "ip daddr %s ip saddr %s drop"])
            RULES[0] = [way % (j.ip, ips) for j in clients]
        nft()
        await sleep(R.uniform(1, 4))
        RULES.clear()
        nft()
        [start(n) for n in ns]
        if kind == "drain":
            await cli("undrain", ns[0])
        await sleep(1)


async def busy():
    "As under load.py, the rig's loop has other work, and meets its timers in bunches."
    while True:
        time.sleep(R.random() * 0.004)
        await sleep(0)


async def go():
    if "OLD" in os.environ:
        import mixed
        import rig

        await mixed.up([])
        rig.TP = mixed.OLD
        for n in list(NODES)[::3]:
            await kill(n)
            start(n)
        rig.TP = mixed.NEW
        await whole(40)
    else:
        await up(racks=(2, 1))
    await volumes({f"v{i}": ("s11", "s21") for i in range(160)})
    clients = [Java("j1", "127.11.3.1", "z1", "r11"), Java("j2", "127.21.3.1", "z2", "r21")]
    for j in clients:
        j.watches = [f"v{i}" for i in range(47)]
    await asyncio.gather(*[j.start() for j in clients])
    end = time.monotonic() + SECONDS
    _ = asyncio.create_task(busy())
    await asyncio.gather(
        faults(clients, end),
        *[restarts(j, end) for j in clients if os.environ.get("CONTROL") != "1"],
        *[writer(j, f"v{i}", end) for j in clients for i in range(40)],
    )
    log(dict(N))
    return 1 if N["client"] else 2 if N["rig"] or not N["chains"] else 0


main(go)

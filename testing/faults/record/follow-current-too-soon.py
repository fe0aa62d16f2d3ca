from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


async def go():
    await up(racks=(2, 1))
    S = list(SERVERS)
    await volumes({f"{s}-{i}": (s, "") for s in S for i in range(3)})
    for s in S:
        start("a-" + s)
    tried = []
    bad = []
    end = time.monotonic() + (30 if CONTROL else 100)

    async def server(s):
        while (await post("a-" + s, "read", {"volume": s + "-0"}))["outcome"] != "ok":
            await sleep(0.3)
        q = asyncio.Queue()
        named = {}

        async def pump():
            async for j in stream("a-" + s, "follow", {"server": s}):
                q.put_nowait((time.monotonic(), j))

        async def until(f):
            while True:
                t, j = await asyncio.wait_for(q.get(), 40)
                assert "end" not in j, j
                if j.get("kind") == "held":
                    named[j["volume"]] = t
                if f(j):
                    return t

        kind = lambda k: lambda j: j.get("kind") == k
        _ = asyncio.create_task(pump())
        await until(kind("current"))
        ip = SERVERS[s][2]
        while time.monotonic() < end and len(bad) < 2:
            v = f"{s}-new{next(uid)}"
            await sleep(random.uniform(1, 6))
            while not q.empty():
                await until(lambda j: True)
            if not CONTROL:
                RULES[s] = [f"ip saddr {ip} meta l4proto udp drop", f"ip daddr {ip} meta l4proto udp drop"]
                nft()
            cut = time.monotonic()
            r = await post("n111", "create", {"volume": v, "primary": s}, tmo=10000)
            assert r["outcome"] == "ok", r
            if CONTROL:
                await sleep(3)
                while not q.empty():
                    await until(lambda j: True)
            else:
                await until(kind("behind"))
                del RULES[s]
                nft()
            back = time.monotonic()
            t = await until(kind("current"))
            tried.append(v)
            if v not in named:
                bad.append(v)
                late = await until(lambda j: j.get("volume") == v)
                log(
                    f"BUG {s}: behind after {back-cut:.1f} s; current {t-back:.1f} s later without {v}, created {t-cut:.1f} s earlier; named {late-t:.1f} s after current"
                )
            else:
                log(f"ok  {s}: {back-cut:.1f} s; current {t-back:.1f} s later, after {v}")

    await asyncio.gather(*map(server, S))
    log(len(bad), "of", len(tried), "times `current` came before a volume was named")
    return 1 if bad else 0 if len(tried) >= 10 else 2


main(go)

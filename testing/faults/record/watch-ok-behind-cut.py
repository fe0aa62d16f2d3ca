from rig import *

N = int(os.environ.get("N", 5000))
CONTROL = os.environ.get("CONTROL") == "1"


async def go():
    await up(racks=(2, 1), maxvol=20000)
    s, a = "s11", "a-s11"
    await volumes({f"v{i}": (s, "s21") for i in range(N)} | {"w": ("s21", "s31")})
    start(a)
    while (await post(a, "read", {"volume": "w"}))["outcome"] != "ok":
        await sleep(0.3)
    items = []

    async def pump():
        async for j in stream(a, "follow", {"server": s}):
            if "volume" not in j:
                items.append((time.monotonic(), j))

    if not CONTROL:
        _ = asyncio.create_task(pump())
        while not any(j.get("kind") == "current" for t, j in items):
            await sleep(0.1)
    await sleep(8)
    watch = asyncio.create_task(post(a, "watch", {"volume": "w", "epoch": 1}, tmo=40000))
    await sleep(1)
    RULES[s] = [f"ip daddr {SERVERS[s][2]} meta l4proto udp drop"]
    nft()
    cut = time.monotonic()
    log("cut")
    r = await post("n211", "promote", {"volume": "w", "server": "s31", "epoch": 1})
    assert r["outcome"] == "ok", r
    r = await watch
    took = time.monotonic() - cut
    log("the watch ended %.1f s after the cut:" % took, r)
    log([(round(t - cut, 1), j.get("kind") or j) for t, j in items if t > cut])
    return int(took > 32 or r["outcome"] == "ok")


main(go)

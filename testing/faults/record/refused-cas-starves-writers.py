from rig import *

CONTROL = os.environ.get("CONTROL") == "1"
TRIES = int(os.environ.get("TRIES", 20000))
EVERY = float(os.environ.get("EVERY", 0.1))


async def go():
    await up(racks=(2, 1))
    await volumes({"v": ("s11", "s21")})
    owner, rival = await asyncio.gather(
        Java("j1", "127.11.3.1", "z1", "r11", timeout=10000).start(), Java("j2", "127.21.3.1", "z2", "r21").start()
    )
    assert (await owner.do("cas", "v", ex={"a": ""}, wr={"a": "owner"}))["out"] == "ok"

    async def poll():
        r = await (rival.do("get", "v", rd=["a"]) if CONTROL else rival.do("cas", "v", ex={"a": ""}, wr={"a": "rival"}))
        assert r["out"] == ("ok" if CONTROL else "refused"), r

    # One call at a time. Only their number counts, so the first ones go without a pause.
    for _ in range(TRIES):
        await poll()
    log("the rival has asked for the lock", TRIES, "times, and now asks every", EVERY, "s")

    async def go_on():
        while True:
            await poll()
            await sleep(EVERY)

    polling = asyncio.create_task(go_on())
    bad = 0

    def judge(what, r):
        nonlocal bad
        bad += not ans(r)
        log("ok " if ans(r) else "BUG", what, r["out"], r["why"], "after %.2f s" % ((r["t1"] - r["t0"]) / 1e9))

    judge("Java put:", await owner.do("put", "v", s="s11", e=1, wr={"b": "x1"}))
    judge("HTTP put:", await call("n111", "put", "v", newkey(), 10000, s="s11", e=1, wr={"b": "x2"}))
    judge("Java switchover:", await owner.do("switchover", "v", s="s11", e=1))

    assert not polling.done()
    polling.cancel()
    await sleep(0.2)
    r = await owner.do("cas", "v", ex={"a": "owner"}, wr={"a": "x3"})
    log("once the rival has stopped:", r["out"])
    return int(bad > 0)


main(go)

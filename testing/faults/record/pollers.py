"""pollers.py TRIES: callers that are refused again and again starve nobody. Each kind of poller has a volume of its own, asks
TRIES times without a pause and then ten times a second. The primary's put, and then the secondary's promote, must be answered."""
from rig import *

TRIES = int(sys.argv[1])


async def go():
    await up(racks=(2, 1))
    start("a-s21")
    owner, j2, j3, second = await asyncio.gather(
        Java("j1", "127.11.3.1", "z1", "r11", "s11", 10000).start(),
        Java("j2", "127.21.3.1", "z2", "r21").start(),
        Java("j3", "127.31.3.1", "z3", "r31").start(),
        Java("j4", "127.21.3.2", "z2", "r21", "s21", 10000).start(),
    )
    lock = dict(ex={"a": "free"}, wr={"a": "x1"})
    kinds = {
        "three-cas": [lambda v, j=j: j.do("cas", v, **lock) for j in (j2, j3, second)],
        "credential-cas": [lambda v: second.do("cas", v, **lock)],
        "keyed-cas": [lambda v: call("a-s21", "cas", v, newkey(), s="s21", **lock)],
        "secondarys-put": [lambda v: second.do("put", v, s="s21", e=1, wr={"a": "x1"})],
        "secondarys-attach": [lambda v: second.do("attach", v, s="s21", e=1, sec="s31")],
        "barred-attach": [lambda v: j2.do("attach", v, s="s11", e=1, sec="s32")],
        "outsiders-promote": [lambda v: j2.do("promote", v, s="s31", e=1)],
        "early-promote": [lambda v: second.do("promote", v, s="s21", e=9)],
        "early-attach": [lambda v: second.do("attach", v, s="s21", e=2, sec="s31")],
        "early-keyed-attach": [lambda v: call("a-s21", "attach", v, newkey(), s="s21", e=2, sec="s31")],
    }
    await volumes({v: ("s11", "s21") for v in kinds})
    assert (await j2.do("bar", "s32"))["out"] == "ok"
    bad = []

    async def poll(f, v, pause, times):
        for _ in range(times):
            assert (await f(v))["out"] != "ok"
            await sleep(pause)

    await asyncio.gather(*[poll(f, v, 0, TRIES) for v, fs in kinds.items() for f in fs])
    polling = [asyncio.create_task(poll(f, v, 0.1, 600)) for v, fs in kinds.items() for f in fs]

    async def judge(v):
        rs = [await owner.do("put", v, s="s11", e=1, wr={"b": f"x{next(uid)}"}) for _ in range(3)]
        rs.append(await call("n111", "put", v, newkey(), 10000, s="s11", e=1, wr={"b": "x2"}))
        rs.append(await owner.do("promote", v, s="s11", e=1))
        log(v, *[f"{r['op']} {r['out']} {(r['t1'] - r['t0']) / 1e9:.2f} s," for r in rs])
        bad.extend(r for r in rs if r["out"] != "ok")

    await asyncio.gather(*map(judge, kinds))
    assert not any(t.done() for t in polling)
    return int(bool(bad))


main(go)

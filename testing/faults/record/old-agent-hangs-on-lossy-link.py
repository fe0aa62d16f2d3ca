"""See old-agent-hangs-on-lossy-link.sh."""
import asyncio
import os

import mixed
from rig import RULES, SERVERS, call, log, main, must, nft, sleep, volumes

CONTROL = os.environ.get("CONTROL")


async def play(v):
    for op, k in (("promote", dict(e=1)), ("attach", dict(e=2, sec="s21"))):
        r = await call("a-s11", op, v, None, 10000, s="s11", **k)
        log(v, op, r["out"], r["why"], "after %.1f s" % ((r["t1"] - r["t0"]) / 1e9))
        if r["out"] != "ok":
            return False
    return True


async def go():
    await mixed.up(["s11"], mixed.NEW if CONTROL == "new" else mixed.OLD)
    vs = [f"v{i}" for i in range(8)]
    await volumes({v: ("s11", "s21") for v in vs})
    await mixed.fill("s11", vs, int(os.environ.get("KEYS", 7500)))
    if CONTROL != "1":
        await must("upgrade", "finish")
    await sleep(3)
    loss = os.environ.get("LOSS", 20)
    RULES[1] = [f"ip {end} {SERVERS['s11'][2]} numgen random mod 100 < {loss} drop" for end in ("saddr", "daddr")]
    nft()
    return int(not all(await asyncio.gather(*map(play, vs))))


main(go)

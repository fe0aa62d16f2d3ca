"""See behind-members-slow-takeover.sh."""
import asyncio
import os

import mixed
from rig import NODES, RULES, SERVERS, call, log, main, must, newkey, nft, sleep, volumes

S = ["s11", "s21"]


def ips(names):
    return "{" + ",".join((NODES.get(n) or SERVERS[n])[2] for n in names) + "}"


def cut(nodes, *more):
    ends = (("saddr", "daddr"), ("daddr", "saddr"))
    RULES[1] = [*[f"ip {one} {ips(nodes)} ip {other} {ips(S)} drop" for one, other in ends], *more]
    nft()


async def go():
    await mixed.up(S, mixed.OLD if os.environ.get("AGENT") == "old" else mixed.NEW)
    vs = [f"v{i}" for i in range(40)]
    await volumes({v: ("s11", "s21") for v in vs})
    if os.environ.get("CONTROL") != "1":
        await must("upgrade", "finish")
    for s in S:
        await mixed.fill(s, vs, 0)
    await sleep(2)
    cut(["n111", "n211", "n311"])
    for v in vs:
        if (await call("a-s11", "put", v, newkey(), 10000, s="s11", e=1, wr={"a": "x~7000"}))["out"] != "ok":
            return 2
    cut(
        ["n112", "n212", "n312"],
        *[f"ip saddr {ips([n])} ip daddr {ips([n])} accept" for n in NODES],
        f"ip saddr {ips(NODES)} ip daddr {ips(NODES)} drop",
        *[f"ip {end} {ips(S)} numgen random mod 100 < 20 drop" for end in ("saddr", "daddr")],
    )
    replies = await asyncio.gather(*[call("a-s21", "promote", v, None, 10000, s="s21", e=1) for v in vs])
    seconds = sorted((r["t1"] - r["t0"]) / 1e9 for r in replies)
    failed = sum(r["out"] != "ok" for r in replies)
    log("%d of 40 not granted; median %.1f s, longest %.1f s" % (failed, seconds[20], seconds[-1]))
    return int(failed > 0)


main(go)

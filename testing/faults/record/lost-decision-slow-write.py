"""See lost-decision-slow-write.sh."""
import asyncio
import os
import statistics

import mixed
from rig import NODES, RULES, SERVERS, ans, call, log, main, must, newkey, nft, sleep, volumes


def ips(nodes):
    return "{" + ",".join(NODES[n][2] for n in nodes) + "}"


async def only(zones, loss=0):
    "No node reaches another, and the agent reaches these zones."
    agent = SERVERS["s11"][2]
    far = ips(n for n in NODES if NODES[n][0] not in zones)
    RULES[1] = [
        *[f"ip saddr {ips([n])} ip daddr {ips([n])} accept" for n in NODES],
        f"ip saddr {ips(NODES)} ip daddr {ips(NODES)} meta l4proto udp drop",
        f"ip saddr {far} ip daddr {agent} drop",
        f"ip daddr {far} ip saddr {agent} drop",
        *[
            f"ip {end} {agent} meta l4proto udp numgen random mod 100 < {loss} drop"
            for end in ("saddr", "daddr")
            if loss
        ],
    ]
    nft()
    await sleep(1)


async def go():
    await mixed.up(["s11"], mixed.NEW if os.environ.get("AGENT") == "new" else mixed.OLD)
    vs = [f"v{i}" for i in range(30)]
    await volumes({v: ("s32", "s11") for v in vs})
    if os.environ.get("CONTROL") != "1":
        await must("upgrade", "finish")
    await mixed.fill("s11", vs, 0)
    await only(["z1", "z2"])
    granted = await asyncio.gather(*[call("a-s11", "promote", v, None, 10000, s="s11", e=1) for v in vs])
    if any(r["out"] != "ok" for r in granted):
        return 2
    await only([])
    await sleep(25)  # The agent holds a promote's decision back for 12 to 24 s.
    await only(["z2", "z3"], int(os.environ.get("LOSS", 10)))
    puts = await asyncio.gather(
        *[call("a-s11", "put", r["v"], newkey(), 10000, s="s11", e=r["ge"], wr={"a": "x"}) for r in granted]
    )
    median = statistics.median((r["t1"] - r["t0"]) / 1e9 for r in puts)
    unanswered = sum(not ans(r) for r in puts)
    log(f"{unanswered} of {len(puts)} puts got no answer in 10 s, and the median took {median:.1f} s")
    return int(unanswered > 0)


main(go)

"""See move-unprovable-to-new-quorum.sh."""
import asyncio
import json
import os
import re
import ssl
import urllib.request

import mixed
from rig import CF, NODES, RULES, SERVERS, TOKEN, ans, call, cli, log, main, must, nft, sleep, volumes

STAY = ["n211", "n311", "n312"]


def ips(names):
    return "{" + ",".join((NODES.get(n) or SERVERS[n])[2] for n in names) + "}"


async def only(near):
    "No node reaches another, and the agent reaches these."
    RULES[1] = [
        f"ip saddr {ips(near)} ip daddr {ips(['s11'])} accept",
        f"ip saddr {ips(['s11'])} ip daddr {ips(near)} accept",
        "ip saddr 127.0.0.1 accept",
        "ip daddr 127.0.0.1 accept",
        *[f"ip saddr {ips([n])} ip daddr {ips([n])} accept" for n in NODES],
        "meta l4proto udp drop",
    ]
    nft()
    await sleep(0.5)


def swaps(node):
    request = urllib.request.Request(
        f"https://{NODES[node][2]}:7400/metrics", headers={"Authorization": "Bearer " + TOKEN["me"]}
    )
    page = urllib.request.urlopen(request, timeout=20, context=ssl.create_default_context(cafile=CF + ".crt")).read()
    return sum(map(float, re.findall(rb"^tidepool_\w*swaps_total\S* (\S+)", page, re.M)))


async def all_swaps():
    return sum(await asyncio.gather(*[asyncio.to_thread(swaps, n) for n in NODES]))


async def unanswered(op, vs, timeout, **k):
    return [r["v"] for r in await asyncio.gather(*[call("a-s11", op, v, None, timeout, **k) for v in vs]) if not ans(r)]


async def go():
    await mixed.up(["s11"], mixed.NEW if os.environ.get("AGENT") == "new" else mixed.OLD)
    vs = [f"v{i}" for i in range(250)]
    await volumes({v: ("s11", "s21") for v in vs})
    if os.environ.get("CONTROL") != "1":
        await must("upgrade", "finish")
    await mixed.fill("s11", vs, 0)
    before = await all_swaps()
    RULES[1] = ["slow", f"ip saddr {ips(NODES)} ip daddr {ips(NODES)} meta l4proto udp numgen random mod 100 < 15 drop"]
    nft()
    await cli("drain", "n111", "--no-wait")
    for _ in range(80):
        if (done := await all_swaps() - before) > 10:
            break
        await sleep(0.05)
    await only(list(NODES))
    log(before, "swaps before the drain, and", done, "more at the cut")
    await unanswered("read", vs, 4000)
    await only(["n111", *STAY])
    moved = await unanswered("read", vs, 3000)
    await only(["n121", *STAY])
    stuck = await unanswered("promote", moved, 10000, s="s11", e=1)
    log(len(moved), "cells may have moved, and", len(stuck), "of their promotes got no answer in 10 s")
    for v in stuck[:4]:
        members = json.loads((await cli("explain", v, "--json"))[1].splitlines()[0])["members"]
        log(v, {m["node"]: m["detail"][:13] for m in members})
        if {"n121", *STAY} <= {m["node"] for m in members}:
            return 1
    return 0 if len(stuck) < len(moved) else 2


main(go)

"""See old-agents-storm-collapses.sh."""
import asyncio
import collections
import json
import os
import re
import time

import mixed
from rig import W, log, main, must, sleep, volumes

N = int(os.environ.get("VOLUMES", 500))
S = ["s11", "s12", "s21", "s22", "s31"][: int(os.environ.get("AGENTS", 2))]
CONTROL = os.environ.get("CONTROL")


async def promote_all(s, vs):
    rd, w = await asyncio.open_unix_connection(f"{W}/a-{s}/agent.sock", limit=1 << 24)
    b = json.dumps({"promotes": [dict(volume=v, server=s, epoch=1) for v in vs]}).encode()
    head = "POST /v1/promote-all HTTP/1.1\r\nHost: x\r\nContent-Type: application/json\r\nConnection: close\r\n"
    w.write(f"{head}Content-Length: {len(b)}\r\n\r\n".encode() + b)
    return [json.loads(x) for x in re.findall(r'\{"outcome".*\}', (await rd.read()).decode())]


async def go():
    await mixed.up(S, mixed.NEW if CONTROL == "new" else mixed.OLD)
    left = {s: [f"{s}-{i}" for i in range(N)] for s in S}
    await volumes({v: (s, "s32") for s in S for v in left[s]})
    size = int(os.environ.get("KEYS", 7000))
    await asyncio.gather(*[mixed.fill(s, left[s][i::4], size) for s in S for i in range(4)])
    if CONTROL != "1":
        await must("upgrade", "finish")
    await sleep(3)
    began = time.monotonic()

    async def fail_over(s):
        while left[s] and time.monotonic() - began < 45:
            answers = await promote_all(s, left[s])
            granted = {j["volume"] for j in answers if j["outcome"] == "ok"}
            left[s] = [v for v in left[s] if v not in granted]
            outcomes = collections.Counter((j["outcome"], j.get("reason")) for j in answers)
            log(s, "after %.1f s" % (time.monotonic() - began), dict(outcomes))
            await sleep(0.5 if left[s] else 0)

    await asyncio.gather(*map(fail_over, S))
    took = time.monotonic() - began
    log("%d of %d not granted after %.1f s" % (sum(map(len, left.values())), N * len(S), took))
    return int(took > 10 or any(left.values()))


main(go)

"""new-ballot-starves-far-write.py: on seven nodes, a primary writes to each volume about every 3 s through four. The secondary,
with a credential and a round trip of 900 ms, reaches one of those and the other three, and writes for 40 s."""
from rig import *

ips = lambda ns: "{" + ",".join(NODES[n][2] for n in ns) + "}"


async def go():
    await up(racks=(4, 3), zones=1)
    primary, second = callers = await asyncio.gather(
        Java("primary", "127.11.3.1", "z1", "r11", "s11", 10000).start(),
        Java("secondary", "127.12.4.1", "z1", "r12", "s12", 10000).start(),
    )
    vs = [f"v{i}" for i in range(64)]
    await whole(30)
    await volumes({v: ("s11", "s12") for v in vs})
    await asyncio.gather(*[j.do("hold", v) for j in callers for v in vs])
    names = list(NODES)
    RULES[1] = [
        "away=450",
        f"ip saddr {primary.ip} ip daddr {ips(names[4:])} drop",
        f"ip saddr {second.ip} ip daddr {ips(names[:3])} drop",
    ]
    nft()
    await sleep(0.3)
    tries = []
    busy = True

    async def write(v):
        while busy:
            await primary.do("put", v, s="s11", e=1, wr={"a": f"x{next(uid)}"})
            await sleep(random.uniform(1.5, 4.5))

    async def rival(v):
        end = time.monotonic() + 40
        while time.monotonic() < end:
            tries.append(await second.do("transact", v, wr={"b": f"x{next(uid)}"}))
            await sleep(0.3)

    writing = [asyncio.create_task(write(v)) for v in vs]
    await sleep(1)
    busy = os.environ.get("CONTROL") != "1"
    await asyncio.gather(*map(rival, vs))
    busy = False
    await asyncio.gather(*writing)
    log("the secondary's writes:", dict(collections.Counter(r["out"] if ans(r) else r["why"] for r in tries)))
    return int(sum(map(ans, tries)) < 0.6 * len(tries))


main(go)

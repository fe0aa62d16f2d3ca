"""busy-primary.py MS SECONDS [cut]: a busy writer starves nobody. On seven nodes, a primary writes without a pause through four.
The secondary, a host and an operator reach one of those and the other three, MS later each way. They write and read for SECONDS,
and then the secondary promotes. All must be answered. With `cut`, the nodes cannot reach each other."""
from rig import *

MS, SECONDS = map(int, sys.argv[1:3])
ips = lambda ns: "{" + ",".join(NODES[n][2] for n in ns) + "}"


async def go():
    await up(racks=(4, 3), zones=1)
    await must("credential", "issue", "reader", "host", "--prefix=", "--days", "1", "--out", W + "/cred")
    primary, second, host, operator = callers = await asyncio.gather(
        Java("primary", "127.11.3.1", "z1", "r11", "s11", 10000).start(),
        Java("secondary", "127.12.4.1", "z1", "r12", "s12", 10000).start(),
        Java("host", "127.12.4.2", "z1", "r12", "host", 10000).start(),
        Java("operator", "127.12.4.3", "z1", "r12", None, 10000).start(),
    )
    vs = [f"v{i}" for i in range(3 if SECONDS else 8)]
    await whole(30)
    await volumes({v: ("s11", "s12") for v in vs})
    await asyncio.gather(*[j.do("hold", v) for j in callers for v in vs])
    await sleep(1)
    names = list(NODES)
    RULES[1] = [
        f"away={MS}",
        f"ip saddr {primary.ip} ip daddr {ips(names[4:])} drop",
        f"ip saddr 127.12.4.0/24 ip daddr {ips(names[:3])} drop",
    ]
    if "cut" in sys.argv:
        RULES[1] += [f"ip saddr {ips([n])} ip daddr {ips(set(names) - {n})} meta l4proto udp drop" for n in names]
    nft()
    await sleep(0.3)
    tries = []
    busy = True

    async def write(v):
        while busy:
            tries.append(await primary.do("put", v, s="s11", e=1, wr={"a": f"x{next(uid)}"}))
            if tries[-1]["out"] == "refused":
                return

    async def rival(v):
        end = time.monotonic() + SECONDS
        while time.monotonic() < end:
            for j in (second, operator):
                tries.append(await j.do("transact", v, wr={"b": f"x{next(uid)}"}))
                await sleep(0.1)
            tries.append(await host.do("get", v, rd=["a"]))
        tries.append(await second.do("promote", v, s="s12", e=1))

    writing = [asyncio.create_task(write(v)) for v in vs]
    await sleep(0.5)
    busy = os.environ.get("CONTROL") != "1"
    await asyncio.gather(*map(rival, vs))
    busy = False
    await asyncio.gather(*writing)
    for who, op in sorted({(r["cl"], r["op"]) for r in tries}):
        own = [r for r in tries if (r["cl"], r["op"]) == (who, op)]
        ends = dict(collections.Counter(r["out"] if ans(r) else r["why"] for r in own))
        log(f"{who}'s {op}:", ends, f"slowest {max(r['t1'] - r['t0'] for r in own) / 1e9:.2f} s")
    return int(not all(map(ans, tries)))


main(go)

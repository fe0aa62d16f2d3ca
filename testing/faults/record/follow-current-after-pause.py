from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


async def go():
    await up(racks=(2, 1))
    S = list(SERVERS)[:4]
    await volumes({s + "-kept": (s, "") for s in S})
    for s in S:
        start("a-" + s)

    async def server(i, s):
        while (await post("a-" + s, "read", {"volume": s + "-kept"}))["outcome"] != "ok":
            await sleep(0.3)
        rd, w = await asyncio.open_unix_connection(f"{W}/a-{s}/agent.sock")
        w.write(f"GET /v1/follow?server={s} HTTP/1.1\r\nHost: x\r\n\r\n".encode())
        items = []

        async def pump():
            while l := await rd.readline():
                if l[:1] == b"{":
                    items.append((time.monotonic(), json.loads(l)))
            items.append((time.monotonic(), {"kind": "closed"}))

        _ = asyncio.create_task(pump())
        while not any(j.get("kind") == "current" for t, j in items):
            await sleep(0.05)
        await sleep(1 + 3 * i)
        # A paused machine neither runs nor receives.
        CONTROL or P["a-" + s].send_signal(signal.SIGSTOP)
        RULES[s] = [f"ip daddr {SERVERS[s][2]} meta l4proto udp drop"]
        nft()
        await sleep(1)
        v = s + "-new"
        r = await post("n111", "create", {"volume": v, "primary": s}, tmo=10000)
        assert r["outcome"] == "ok", r
        made = time.monotonic()
        await sleep(60)
        del RULES[s]
        nft()
        back = time.monotonic()
        P["a-" + s].send_signal(signal.SIGCONT)
        await sleep(20)
        named = min((t for t, j in items if j.get("volume") == v), default=time.monotonic())
        wrong = [t for t, j in items if j.get("kind") == "current" and made + 30 < t < named]
        log(
            "BUG" if wrong else "ok ",
            s,
            f"{v} was created {back-made:.0f} s before the agent's return; then:",
            ", ".join(
                f'{t-back:+.2f} s {j.get("kind") or j} {j.get("volume","")}'.strip() for t, j in items if t > back
            ),
        )
        return bool(wrong)

    return int(any(await asyncio.gather(*itertools.starmap(server, enumerate(S)))))


main(go)

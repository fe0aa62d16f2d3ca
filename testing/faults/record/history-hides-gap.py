from rig import *


async def go():
    await up(racks=(2, 1))

    async def do(op, **k):
        key = newkey()
        for _ in range(60):
            if (r := await post("n111", op, dict(k, volume="v"), key))["outcome"] == "ok":
                return r["record"]["epoch"]
            await sleep(0.5)
        raise Exception(r)

    await do("create", primary="s11", secondary="s12")
    await do("delete")
    await must("history", "v")  # This has the nodes write their notes.
    for n in NODES:
        await sh(f"sync -f {W}/{n}")  # As the kernel would within 30 s.
    e = await do("create", primary="s11", secondary="s12")
    await do("promote", server="s12", epoch=e)
    await do("delete")
    await sleep(3)
    if os.environ.get("CONTROL") != "1":
        await asyncio.gather(*map(kill, NODES))
        for n in NODES:
            await image(n)
            await putback(n)
            unmark(n)
        [start(n) for n in NODES]
        await whole(40)
    await do("create", primary="s11", secondary="s12")
    print(await must("history", "v"), flush=True)
    C = json.loads((await must("history", "v", "--json")).splitlines()[0])["changes"]
    return 0 if {e, e + 1} <= {c["epoch"] for c in C} or any(c["follows_gap"] for c in C) else 1


main(go)

"""A cluster in mid-upgrade: the release in OLD has founded it, and its nodes run this build at that level."""
import asyncio
import os

import rig

NEW = rig.TP
OLD = os.environ["OLD"] + "/tidepool"


async def up(servers, release=OLD):
    rig.TP = OLD
    await rig.up(racks=(2, 1), maxvol=20000)
    await asyncio.gather(*map(rig.kill, list(rig.NODES)))
    rig.TP = release
    for s in servers:
        rig.start("a-" + s)
    rig.TP = NEW
    for n in rig.NODES:
        rig.start(n)
    await rig.whole(40)


async def fill(server, volumes, size):
    "Gives each volume a key of that size, and has its primary's agent read it."
    for v in volumes:
        put = dict(s=server, e=1, wr={"a": f"x~{size}"})
        if size and (await rig.call("n111", "put", v, rig.newkey(), 10000, **put))["out"] != "ok":
            raise RuntimeError("a put failed")
        await rig.call("a-" + server, "read", v)

"""given-up-write-keeps-order.py [credential]: one Java client puts a large value, and then a short one. The first put's request
for votes reaches one member, which then pauses, and the others run short of disk. The client gives that put up, and the second
is granted. The first must end as unknown, and must not land when its voter returns."""
from rig import *

SERVER = "s11" if "credential" in sys.argv else None
CONTROL = os.environ.get("CONTROL") == "1"
ips = lambda ns: "{" + ",".join(NODES[n][2] for n in ns) + "}"
end = lambda r: f"{r['out']} {r['why']} after {(r['t1'] - r['t0']) / 1e9:.1f} s"


async def go():
    names = [f"n11{i}" for i in range(1, 5)] + [f"n12{i}" for i in range(1, 4)]
    for n in names:
        await sh(f"mkdir {W}/{n}.disk && mount -t tmpfs -o size=128M,mode=700 disk {W}/{n}.disk")
    sys.modules["rig"].data = lambda n: f"{W}/{n}.disk/d"
    await up(racks=(4, 3), zones=1)
    client, reader = await asyncio.gather(
        Java("client", "127.11.3.1", "z1", "r11", SERVER, 20000).start(),
        Java("reader", "127.11.3.2", "z1", "r11").start(),
    )
    await whole(30)
    await volumes({"v": ("s11", "s12")})
    put = lambda value: asyncio.create_task(client.do("put", "v", s="s11", e=1, wr={"k": value}))
    if (await put("old"))["out"] != "ok" or (await reader.do("get", "v", rd=["k"]))["gv"] != ["old"]:
        return 2
    await sleep(1)
    voter, *others = names
    if not CONTROL:
        RULES[1] = [f"ip saddr {{{client.ip},{NODES[voter][2]}}} ip daddr {ips(others)} udp length > 700 drop"]
        RULES[2] = [f"ip saddr {client.ip} ip daddr {ips(others)} drop"]  # So that the voter leads.
    nft()
    first = put("new~900")
    has_vote = lambda n: any(b"." * 800 in open(f, "rb").read() for f in glob.glob(f"{W}/{n}.disk/d/segment-*"))
    await sleep(1)
    for _ in range(50):
        if has_vote(voter):
            break
        await sleep(0.1)
    P[voter].send_signal(signal.SIGSTOP)
    if not CONTROL and [n for n in names if has_vote(n)] != [voter]:
        log("set-up failed: the voters are", [n for n in names if has_vote(n)])
        return 2
    RULES.pop(2, None)
    nft()
    second = put("x")
    for n in others:
        room = shutil.disk_usage(f"{W}/{n}.disk")
        await sh(f"fallocate -l {room.free - max(1 << 20, (12 << 20) - room.used)} {W}/{n}.disk/filler")
    await sleep(3)
    RULES.clear()
    nft()
    first, second = await first, await second
    await sh(f"rm {W}/*.disk/filler")
    log("first put:", end(first))
    log("second put:", end(second))
    seen = [(await client.do("get", "v", rd=["k"]))["gv"]]
    P[voter].send_signal(signal.SIGCONT)
    await sleep(3)
    # A read finishes a vote that its quorum shows.
    RULES[1] = [f"ip daddr {ips(others[3:])} drop"]
    nft()
    seen += [(await j.do("get", "v", rd=["k"]))["gv"] for j in (reader, client)]
    log("reads, before and after the member's return:", seen)
    if second["out"] != "ok" or [] in seen or (first["why"] == "full") == CONTROL:
        return 2
    return int(first["out"] == "not_applied" or seen != [["x"]] * 3)


main(go)

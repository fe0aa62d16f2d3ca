"""edges.py: promises of request keys, watches, bars and tokens that random load seldom meets, each staged once."""
from rig import *

BAD = []


def expect(what, j, *wanted):
    got = j["outcome"] + (":" + j["reason"] if j.get("reason") else "")
    judge(what, got in wanted, got, j.get("message", "")[:120])
    return j


def judge(what, good, *seen):
    log("ok " if good else "BUG", what, *(() if good else seen))
    BAD.extend([] if good else [what])


def ask(op, key=None, at="n111", who="me", rpc=False, tmo=10000, **fields):
    return post(at, op, {k.rstrip("_"): x for k, x in fields.items()}, key, tmo, who, rpc)


def keyat(seconds):
    return "%.6f-%d" % (time.time() + seconds, next(uid))


async def restart(names, reboot=False):
    await asyncio.gather(*map(kill, names))
    for n in names:
        POOL.pop(n, None)
        if reboot:
            unmark(n)
        start(n)
    await whole(40)
    await sleep(1)


async def receipts():
    "The last 64 results outlast a power cut, also beside large reads, and whoever wrote them."
    sent = {}
    for v, at, who in (("k1", "n111", "me"), ("k2", "a-s11", "s11")):
        await ask("put", newkey(), at, who, volume=v, server="s11", epoch=1, key_="big", value="b" * 5000)
        for i in range(100):
            write = dict(volume=v, server="s11", writes=[dict(key="n", value=str(i))])
            write["reads"] = ["big"] if i % 5 == 0 else ["n"]
            key = newkey()
            first = await post(at, "transact", write, key, 10000, who)
            if i >= 38:
                sent[v, i] = write, key, who, first
    await sleep(1)
    await restart(list(NODES), True)
    wrong = []
    for (v, i), (write, key, who, first) in sent.items():
        j = await post("n211", "transact", write, key, 10000, who)
        if j != first and not (i % 5 == 0 and j["outcome"] == "unknown"):
            wrong.append((v, i, j["outcome"], j.get("reason")))
    judge("a retry after a power cut gets the first answer", not wrong, wrong)
    for v in ("k1", "k2"):
        judge("and is not applied again", (await ask("get", volume=v, key_="n"))["values"] == ["99"])


async def keys():
    put = dict(volume="k3", server="s11", epoch=1, key_="a")
    expect("a put needs a key", await ask("put", **put, value="1"), "not_applied:bad_input")
    expect("a key from the future", await ask("put", keyat(5), **put, value="1"), "not_applied:bad_input")
    u = "%012x" % int(time.time() * 1000)
    u = f"{u[:8]}-{u[8:]}-7abc-8def-0123456789ab"
    expect("a UUID", await ask("put", u, **put, value="1"), "ok")
    expect("another write", await ask("put", newkey(), **put, value="2"), "ok")
    expect("the UUID in capitals", await ask("put", u.upper(), "n211", **put, value="1"), "ok")
    judge("is the same key", (await ask("get", volume="k3", key_="a"))["values"] == ["2"])
    expect("a key that is a little ahead", await ask("put", keyat(1.5), **put, value="3"), "ok")
    expect("a promote with any key", await ask("promote", keyat(9999), volume="k3", server="s21", epoch=1), "ok")
    expect("a delete", await ask("delete", newkey(), volume="k3"), "ok")
    new = dict(volume="k3", primary="s11", secondary="s21")
    expect("a deleted name needs a key", await ask("create", **new), "not_applied:bad_input")
    key = newkey()
    expect("and takes a right one at once", await ask("create", key, **new), "ok")
    expect("a second delete", await ask("delete", newkey(), volume="k3"), "ok")
    await ask("create", key, "n211", **new)
    expect("a late create makes nothing", await ask("read", volume="k3"), "not_applied:no_such_volume")


async def guarded():
    for at, who in (("n111", "me"), ("a-s11", "s11")):
        for rpc in (False, True):
            for name, value in (("last-served", "x"), ("restored-from", "x"), ("first-epoch", ""), ("\0began", "x")):
                write = dict(volume="g", server="s11", epoch=1)
                for op, more in (
                    ("put", dict(key_=name, value=value)),
                    ("cas", dict(key_=name, value=value, expected="")),
                    ("transact", dict(writes=[dict(key=name, value=value)])),
                ):
                    j = await ask(op, newkey(), at, who, rpc, **write, **more)
                    if j.get("reason") != "bad_input":
                        judge(f"{op} of {name!r} at {at}", False, j)
    judge("guarded keys are bad input", True)


async def watches():
    firsts = []
    for _ in range(3):
        e = (await ask("create", newkey(), volume="w", primary="s11", secondary="s21"))["record"]["epoch"]
        firsts.append(e)
        await ask("switchover", volume="w", server="s11", epoch=e)
        await ask("switchover", volume="w", server="s21", epoch=e + 2)
        for at in ("n311", "a-s11"):
            for old in firsts[:-1]:
                for seen in (old, old + 4):
                    j = await ask("watch", None, at, volume="w", epoch=seen)
                    expect(f"a watch of a deleted volume at {at}", j, "not_applied:no_such_volume")
            j = await ask("watch", None, at, volume="w", epoch=e)
            judge(f"a watch that is behind at {at}", j.get("record", {}).get("epoch") == e + 4, j)
        await ask("delete", newkey(), volume="w")
    items = [j async for j in stream("n111", "follow", {"server": "nobody"})]
    judge("a follow of an unknown server ends", items[-2].get("reason") == "no_such_server", items)


async def servers():
    async def version(s):
        return next(x["version"] for x in (await ask("servers"))["servers"] if x["server"] == s)

    before = await version("s32")
    expect("a bar that leaves a stand-in", await ask("bar", server="s32", version=before), "refused:in_use")
    j = await ask("read", volume="b")
    judge("the stand-in is primary", j["record"]["primary"] == "barred:s32", j)
    expect("an unbar that was held up", await ask("unbar", server="s32", version=before), "refused:stale_version")
    expect("an unbar", await ask("unbar", server="s32", version=await version("s32")), "ok")
    expect("a bar that was held up", await ask("bar", server="s32", version=before), "refused:stale_version")
    j = await ask("read", None, "n211", "s32", volume="b")
    judge("the volume is back", j["record"]["primary"] == "s32", j)
    j = await ask("remove-server", server="s32", version=await version("s32"))
    expect("a server in use stays", j, "refused:in_use")
    await ask("delete", newkey(), volume="b")

    async def follow():
        return [j async for j in stream("n311", "follow", {"server": "s32"}, who="s32")]

    following = asyncio.create_task(follow())
    await sleep(1)
    expect("an idle server goes", await ask("remove-server", server="s32", version=await version("s32")), "ok")
    await must("add-servers", W + "/servers.csv")
    for n in NODES:
        expect("its token stays revoked", await ask("read", None, n, "s32", volume="g"), "not_applied:unauthenticated")
    items = await asyncio.wait_for(following, 15)
    judge("its follow has ended", items[-2].get("reason") == "unauthenticated", items)


async def lists():
    members = list(NODES)[1:7]
    [P[n].send_signal(signal.SIGSTOP) for n in members]
    j = await ask("list", tmo=3000, server="s11")
    expect("a list with no majority", j, "not_applied:no_majority")
    j = await ask("list", tmo=3000, server="s11", partial=True)
    judge("a partial one is not complete", not j.get("complete"), j)
    [P[n].send_signal(signal.SIGCONT) for n in members]


async def go():
    await up(racks=(2, 1))
    await volumes({**{v: ("s11", "s21") for v in ("k1", "k2", "k3", "g")}, "b": ("s32", "")})
    start("a-s11")
    await whole(30)
    await sleep(2)
    for part in (keys, guarded, watches, servers, receipts, lists):
        await part()
    return int(bool(BAD))


main(go)

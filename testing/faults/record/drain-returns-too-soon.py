"See drain-returns-too-soon.sh."
from rig import *

FAR = 250
E = os.environ.get
CONTROL = E("CONTROL")
AB = "ip saddr 127.11.1.0/24 ip daddr 127.21.1.0/24"


def zone(z, net, count, racks):
    for i in range(count):
        NODES[f"{z}{i+1}"] = (z, f"r{z}{i%racks}", f"127.{net}.1.{i+1}")
    return [n for n in NODES if n[0] == z]


async def join(ns):
    [start(n) for n in ns]
    while not all("listens on" in open(f"{W}/{n}.log").read() for n in ns):
        await sleep(0.3)
    await sleep(3)


async def go():
    A = zone("a", 11, 7, 3)
    B = zone("b", 21, 8, 4)
    C = zone("c", 31, 7, 3)
    nft()
    PROXIED.update(NODES)
    P["wire"] = subprocess.Popen(
        [
            "java",
            "-Xmx256m",
            "-XX:+UseSerialGC",
            "-XX:-UsePerfData",
            "-cp",
            W,
            "Wire",
            W + "/wire",
            *[x[2] for x in NODES.values()],
        ]
    )
    # Zone c has the catalog. The volume's cell is made in zone a, and belongs in zone b, where its servers are.
    open(W + "/nodes.csv", "w").write(
        "node,zone,rack,machine,address\n" + "".join(f"{n},c,{NODES[n][1]},m{n},{NODES[n][2]}:7500\n" for n in C)
    )
    open(W + "/servers.csv", "w").write("server,zone,rack\ns1,b,rb0\ns2,b,rb1\n")
    await cli("init", W + "/nodes.csv", "--no-wait", "--max-volumes", "2000")
    [start(n) for n in C]
    await must("init", W + "/nodes.csv", "--servers", W + "/servers.csv")
    await must("repair", "stop")
    await join(A)
    await must("drain", *C, "--no-wait")
    await volumes({"v0": ("s1", "s2")})
    await must("undrain", *C)
    await join(B)
    if (await must("explain", "v0")).count(" ma") != 8:
        print("set-up failed: the cell is not in zone a")
        return 2
    j = await Java("j", "127.41.3.1", "b", "rb0").start()
    await j.do("hold", "v0")
    await j.do("put", "v0", s="s1", e=1, wr={"a": "x~5000"})
    RULES[1] = [f"far={FAR}"]
    nft()
    await must("drain", *A, "--no-wait")
    await sleep(2)
    # The volume's state is large, so full datagrams from a to b are the offers of seats.
    RULES[2] = [f"ip saddr 127.11.1.0/24 ip daddr {NODES[n][2]} udp dport 7500 meta length > 1150 counter" for n in B]
    nft()
    _ = asyncio.create_task(must("repair", "start"))
    t0 = time.monotonic()
    while (
        len(
            new := [
                n
                for n, x in zip(B, subprocess.check_output(["nft", "list", "ruleset"]).split(b"packets ")[1:])
                if int(x.split()[0]) > 3
            ]
        )
        < 7
    ):
        await sleep(0.005)
        if time.monotonic() - t0 > 20:
            print("set-up failed: seats were offered only to", new)
            return 2
    t = time.monotonic()
    log("seats are on offer to", *new)
    r = await j.do("put", "v0", s="s1", e=1, wr={"b": "confirmed"})
    log("put b=confirmed:", r["out"])
    await sleep(t + FAR * 1.4 / 1000 - time.monotonic())
    RULES.pop(2)
    if not CONTROL:
        RULES[2] = [AB + " drop"]
        log("zone a no longer reaches zone b")
    nft()
    await j.kill()
    await sleep(1.5)
    rc = {}
    if (
        r["out"] != "ok"
        or not CONTROL
        and not all("Repair has ended" in open(f"{W}/{n}.log").read().split("Repair has begun")[-1] for n in A)
    ):
        print("set-up failed: the swap was not decided in the cut")
        return 2

    async def run(*a):
        rc[a[0]], o = await cli(*a)
        log("tidepool", *a, "-> exit", rc[a[0]], o.strip().replace("\n", " / ")[:300])
        return o

    await run("drain", *A, "--patience", "20")
    if rc["drain"]:
        return 0
    if not E("NOREMOVE"):
        await run("remove", *A)
    await asyncio.gather(*[kill(n, 15) for n in A])
    RULES.clear()
    nft()
    log("the drained nodes are stopped, and the network is whole")
    await sleep(8)
    got = await run("get", "v0", "b", "--timeout", "5")
    await run("explain", "v0")
    if E("RECOVER"):
        await run("recover", "volumes", "--trust-records")
        await run("get", "v0", "b")
    return int("confirmed" not in got)


main(go)

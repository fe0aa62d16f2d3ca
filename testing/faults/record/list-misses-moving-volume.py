"See list-misses-moving-volume.sh."
from rig import *

FAR = int(os.environ.get("FAR", 250))
CONTROL = os.environ.get("CONTROL")
NOCUT = os.environ.get("NOCUT")


async def go():
    A = [f"a{i}" for i in range(1, 8)]
    B = [f"b{i}" for i in range(1, 8)]
    for i in range(7):
        NODES[A[i]] = ("a", f"ra{i%3}", f"127.11.1.{i+1}")
        NODES[B[i]] = ("b", f"rb{i%3}", f"127.21.1.{i+1}")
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
    # Zone b has the catalog, so that only the volume moves. Zone a has the servers, and the volume's cell.
    open(W + "/nodes.csv", "w").write(
        "node,zone,rack,machine,address\n" + "".join(f"{n},b,{NODES[n][1]},m{n},{NODES[n][2]}:7500\n" for n in B)
    )
    open(W + "/servers.csv", "w").write("server,zone,rack\ns1,a,ra1\ns2,a,ra2\ns3,a,ra2\n")
    await cli("init", W + "/nodes.csv", "--no-wait", "--max-volumes", "2000")
    [start(n) for n in B]
    await must("init", W + "/nodes.csv", "--servers", W + "/servers.csv")
    await must("repair", "stop")
    [start(n) for n in A]
    while sum("listens on" in open(f"{W}/{n}.log").read() for n in A) < 7:
        await sleep(0.3)
    await sleep(3)
    await must("drain", *B, "--no-wait")
    await sleep(1)
    vs = ["v0"]
    await volumes({v: ("s1", "s2") for v in vs})
    await must("undrain", *B)
    if " mb" in await must("explain", "v0"):
        print("set-up failed: the cells are not in zone a")
        return 2
    j, l = await asyncio.gather(
        Java("j", "127.31.3.1", "a", "ra1").start(), Java("l", "127.31.3.2", "a", "ra1").start()
    )
    await asyncio.gather(*[j.do("hold", v) for v in vs])
    await asyncio.gather(*[j.do("put", v, s="s1", e=1, wr={"a": "x~5000"}) for v in vs])
    for _ in range(20):
        await l.page("", "s3", 0, "", 1000)
    AB = "ip saddr 127.11.1.0/24 ip daddr 127.21.1.0/24"
    RULES[1] = [f"far={FAR}"]
    nft()
    await must("drain", *A, "--no-wait")
    await sleep(2)

    async def recruit():
        if (await j.do("attach", "v0", s="s1", e=1, sec="s3"))["out"] != "ok" or (
            await j.do("switchover", "v0", s="s1", e=2)
        )["out"] != "ok":
            print("set-up failed: not granted")
            os._exit(2)
        log("s3 is attached, and made the primary of v0 in epoch 4")

    if CONTROL:
        await recruit()
    # The volume's state is large, so a burst of full datagrams from one node of a to b is the offers of seats. Others only trickle.
    RULES[2] = [f"ip saddr {NODES[n][2]} ip daddr 127.21.1.0/24 udp dport 7500 meta length > 1150 counter" for n in A]
    nft()
    _ = asyncio.create_task(must("repair", "start"))
    t0 = time.monotonic()
    looks = [(t0, [0] * 7)]

    def burst():
        counts = [int(x.split()[0]) for x in subprocess.check_output(["nft", "list", "ruleset"]).split(b"packets ")[1:]]
        while len(looks) > 1 and looks[1][0] < time.monotonic() - 0.1:
            looks.pop(0)
        looks.append((time.monotonic(), counts))
        return any(new - old >= 20 for new, old in zip(counts, looks[0][1]))

    while not burst():
        await sleep(0.005)
        if time.monotonic() - t0 > 20:
            print("set-up failed: no swap")
            return 2
    t = time.monotonic()
    log("the swap has begun")
    if not CONTROL:
        await recruit()
    if time.monotonic() > t + FAR * 1.8 / 1000:
        print("set-up failed: the record changed too late")
        return 2
    if NOCUT:
        await sleep(t + FAR * 2.4 / 1000 - time.monotonic())
        _, _, complete, _, got = await l.page("", "s3", 0, "", 1000)
        log("list of s3: complete", complete, got)
        log("v0:", (await cli("read", "v0"))[1].strip())
        return int(complete and not got)
    await sleep(t + FAR * 1.4 / 1000 - time.monotonic())
    RULES[2] = [AB + " drop"]
    nft()
    log("zone a no longer reaches zone b")
    rc = {}
    if time.monotonic() > t + FAR * 2.6 / 1000:
        print("set-up failed: the cut came too late")
        return 2
    await sleep(1)
    while not all("Repair has ended" in open(f"{W}/{n}.log").read().split("Repair has begun")[-1] for n in A):
        if time.monotonic() > t + 4:
            print("set-up failed: the swap was not decided in the cut")
            return 2
        await sleep(0.05)

    async def run(*a):
        rc[a[0]], o = await cli(*a)
        log("tidepool", *a, "-> exit", rc[a[0]], o.strip().replace("\n", " / "))
        return o

    listed = await run("list", "--server", "s3")
    await run("bar", "s3")
    RULES.clear()
    nft()
    log("healed")
    await sleep(3)
    await run("check", "v0", "--server", "s3", "--epoch", "4")
    await run("put", "v0", "k", "v", "--server", "s3", "--epoch", "4")
    if " ma" in (await must("explain", "v0")).replace(" machine", ""):
        print("set-up failed: the cell has not moved whole")
        return 2
    return int(rc["list"] == 0 and "v0" not in listed or rc["bar"] in (0, 1) and 0 in (rc["check"], rc["put"]))


main(go)

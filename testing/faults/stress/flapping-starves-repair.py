from rig import *


def go():
    up(3, 4, 2, 600, cross=0)
    X, Y = "n111", "n121"
    flappers = os.environ.get("FLAPPERS", "n311 n321 n331").split()
    rules = {}
    lock = threading.Lock()
    stop = []

    def rule(k, *r):
        with lock:
            rules[k] = r
            nft(*[x for v in rules.values() for x in v])

    def flap(n, delay):
        sleep(delay)
        while not stop:
            rule(n, f"ip saddr {NODES[n][3]} drop", f"ip daddr {NODES[n][3]} drop")
            sleep(3)
            rule(n)
            sleep(1.2)

    from concurrent.futures import ThreadPoolExecutor

    def still(vs):
        with ThreadPoolExecutor(30) as p:
            return [
                v
                for v, e in zip(vs, p.map(lambda v: explain(of("2"), v), vs))
                if any(m["node"] == Y for m in e["members"])
            ]

    vs = still([v for v, p, q in VOLS if p[1] == "1"])
    log(len(vs), "volumes of z1 have", Y, "as a member")
    rest = ips([n for n in of("1") if n != X])
    rule("x", f"ip saddr {NODES[X][3]} ip daddr {rest} drop", f"ip daddr {NODES[X][3]} ip saddr {rest} drop")
    log(X, "loses the other nodes of its zone, and nobody else")
    if not CONTROL:
        for i, n in enumerate(flappers):
            threading.Thread(target=flap, args=(n, 4.2 * i / len(flappers)), daemon=True).start()
        log("in another zone, the links of", *flappers, "flap")
    sleep(15)
    kill(Y)
    t = now()
    log(Y, "dies")
    while vs and now() - t < 60:
        sleep(8)
        vs = still(vs)
        log(
            "after %.0f s," % (now() - t),
            len(vs),
            "still have it; n131 counts",
            {k[22:-2]: int(v) for k, v in metrics("n131").items() if k.startswith("tidepool_nodes{")},
        )
    if not vs:
        log("RIGHT" if now() - t < 30 else "LATE")
        return int(now() - t >= 30)
    log(
        "they commit:",
        [http("n211", "put", volume=v, server=VOLS[int(v[1:])][1], epoch=1, key="k", value="x") for v in vs[:5]],
    )
    stop.append(1)
    sleep(15)
    log("15 s after the flapping ends:", len(still(vs)))
    log("BUG")
    return 1


main(go)

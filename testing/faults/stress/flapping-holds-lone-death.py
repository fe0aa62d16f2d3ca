from rig import *


def go():
    up(3, 4, 2, 600, cross=0)
    Y = "n121"
    stop = []
    rules = {}
    lock = threading.Lock()
    down = threading.Event()

    def rule(k, *r):
        with lock:
            rules[k] = r
            nft(*[x for v in rules.values() for x in v])

    def flap(ns, delay):
        sleep(delay)
        A = ips(ns)
        while not stop:
            rule(A, f"ip saddr {A} ip daddr != {A} drop", f"ip daddr {A} ip saddr != {A} drop")
            down.set()
            sleep(3)
            rule(A)
            down.clear()
            sleep(1.2)

    G = [] if CONTROL else [of("3")]
    sleep(8)
    for i, ns in enumerate(G):
        threading.Thread(target=flap, args=(ns, 4.2 * i / len(G)), daemon=True).start()
    log("flapping, 3 s off and 1.2 s on:", G)
    if G:
        down.wait()
    kill(Y)
    t = now()
    log(Y, "of z1 dies")

    def still():
        from concurrent.futures import ThreadPoolExecutor

        with ThreadPoolExecutor(30) as p:
            return sum(
                any(m["node"] == Y for m in e["members"])
                for e in p.map(lambda v: explain(of("2"), v), [v for v, p, q in VOLS if p[1] == "1"][:30])
            )

    while now() - t < 45:
        sleep(4)
        n = still()
        log(
            "after %.0f s," % (now() - t),
            n,
            "of 30 cells of z1 still have it; n131 counts",
            {k[22:-2]: int(v) for k, v in metrics("n131").items() if k.startswith("tidepool_nodes{")},
        )
        if not n:
            log("RIGHT" if now() - t < 25 else "LATE")
            return int(now() - t >= 25)
    stop.append(1)
    sleep(15)
    log("15 s after the flapping ends:", still())
    log("BUG")
    return 1


main(go)

"""flood.py: 7 nodes and 49 clients. Finds the rate of reads and writes that the nodes can serve, and then offers a third of it, twice it for 20 s, and a third again.
Ten promotes a second, each with its attach, go on beside it. The second flood's callers retry three times as the hints say."""
from zone import *

V = 5000
F = 1000


def go():
    up(7, 1, V, 1)
    B = Bench(7)
    B("sweep", "hold", V, 256)
    calm()
    cap = 0

    def second():
        c, b, t = cpu(*P.values()), cpu(B.p), now()
        sleep(1)
        s = B("stat")
        d = now() - t
        s["cpu"] = round((cpu(*P.values()) - c) / d, 2), round((cpu(B.p) - b) / d, 2)
        s["good"] = int(sum(s.get(k, {}).get("ok", 0) for k in ("work", "retry")) / d)
        return s

    for _ in range(3):
        B("sweep", "write", V, 512)
        B("sweep", "get", V, 512)
    B("load", 3000, F, 0, 0, 10)
    sleep(15)
    # Batches grow with the load, so capacity is the most that is served while more is offered.
    for rate in 8000, 14000, 20000:
        B("load", rate, F, 0, 0, 10)
        sleep(3)
        B("stat")
        good = sum(second()["good"] for _ in range(4)) // 4
        log("offered", rate, "served", good)
        cap = max(cap, good)
    log("capacity", cap)
    for retry in 0, 1:
        B("load", cap // 3, F, 0, retry, 10)
        sleep(12)
        B("stat")
        for what, r, d in ("before", cap // 3, 3), ("flood", 2 * cap, 20), ("after", cap // 3, E("AFTER", 30)):
            B("load", r, F, 0, retry, 10)
            for i in range(d):
                log("retry", retry, what, i + 1, json.dumps(second()))


main(go)

"""deaths.py RATE...: 12 nodes of 5,000 seats. For each RATE of operations a second, one more node dies. Prints how long cells stay short."""
from zone import *

V = 8500


def go():
    up(4, 3, V)
    B = Bench()
    B("sweep", "hold", V, 256)
    B("sweep", "write", V, 256)
    calm(60)
    for rate, n in zip(sys.argv[1:], ["n11", "n21", "n31", "n41"]):
        B("load", rate, 0, 8, 0, 0)
        sleep(4)
        B("stat")
        sleep(4)
        before = B("stat").get("work")
        seats = metrics(n)["replicas"]
        kill(n)
        t = now()
        seen = False
        slow = 1
        while now() - t < 120:
            sleep(0.7)
            M = summed("cells{", "repair_slowdown")
            slow = max(slow, M.get("repair_slowdown", 0) / len(P))
            short = sum(v for k, v in M.items() if "cells" in k and '"7"' not in k)
            if seen and not short:
                break
            seen |= short > 0
        log(
            f"rate {rate}: {seats:.0f} seats replaced after {now()-t:.1f} s, slowdown up to {slow:.0f} | before",
            before,
            "| meanwhile",
            B("stat").get("work"),
        )
        B("load", 0, 0, 0, 0, 0)
        sleep(12)
        calm(20)


main(go)

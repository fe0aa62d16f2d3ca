"""drains.py RATE ROUNDS: 12 nodes serve RATE operations a second. In each round a rack is drained or undrained, two other nodes are
wiped while its seats move, and then one dies and returns.
Right: each round ends whole within 90 s, and every volume keeps its confirmed write. CONTROL=1 wipes nothing."""
from zone import *

V = 3000
rate, rounds = map(int, sys.argv[1:3])


def go():
    up(4, 3, V)
    B = Bench()
    B("sweep", "hold", V, 256)
    assert B("sweep", "write", V, 256)["ok"] == V
    calm(10)
    R = random.Random(E("SEED", 1))
    for i in range(rounds):
        B("load", rate, 0, 8, 0, 0)
        B("stat")
        t = now()
        must("drain", "rack:r4", "--no-wait") if i % 2 == 0 else must("undrain", "rack:r4")
        sleep(0 if i % 2 == 0 else 19)
        *wiped, dead = R.sample([n for n in NODES if NODES[n][0] != "r4"], 3)
        for n in wiped:
            kill(n)
            CONTROL or wipe(n)
            start(n)
            sleep(R.uniform(0, 2))
        sleep(R.uniform(2, 4))
        kill(dead)
        if i % 2 == 0:
            log("drain:", cli("drain", "rack:r4", timeout=90)[0], "after %.0f s" % (now() - t))
        sleep(4)
        start(dead)
        rc, o = whole(90)
        took = now() - t
        work = B("stat")
        B("load", 0, 0, 0, 0, 0)
        s = B("sweep", "get", V, V if rc else 256)
        verdict = brief(o) if rc else "whole"
        log(f"round {i}: {took:.0f} s", verdict, len(s["failed"]), "failed", s["wrong"], "wrong", work)
        if rc or s["failed"] or s["wrong"]:
            return 1


main(go)

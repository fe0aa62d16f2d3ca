from rig import *


def go():
    up(2, 7, 1, 3000, cross=0)
    old = of("1")
    vs = [i for i, (v, p, q) in enumerate(VOLS) if p[1] == "1"][:3]
    others = [i for i, (v, p, q) in enumerate(VOLS) if p[1] == "2"]
    L = Load(clients=1)
    log("the client reads", short(L.sweep("get", vs)), short(L.sweep("get", others)))
    log("drain:", must("drain", *old).strip().splitlines()[-1])
    sleep(3)
    kill(*old)
    log("the drained nodes are stopped")
    sleep(3)
    B = Load(clients=int(os.environ.get("C", 10)))
    B.sweep("hold", others * 10)
    if not CONTROL:
        B.rate(int(os.environ.get("RATE", 12000)), others)
    L.rate(20, others)
    sleep(5)
    L.stat()
    B.stat()
    log("healthy volumes alone", (sleep(4), L.stat())[1])
    for i in range(2):
        r = L.sweep("get", vs)
        log("moved volumes:", short(r), "all of this client:", L.stat(), "other clients:", B.stat())
        if not r["failed"]:
            log("RIGHT")
            return 0
    B.close()
    sleep(3)
    log("without the load:", short(L.sweep("get", vs)))
    log("BUG")
    return 1


main(go)

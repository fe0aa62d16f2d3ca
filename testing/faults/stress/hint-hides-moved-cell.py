from rig import *


def go():
    up(2, 7, 1, 40, cross=0)
    old = of("1")
    vs = [i for i, (v, p, q) in enumerate(VOLS) if p[1] == "1"][:10]
    bad = "n171"
    gw = "n211"
    L = Load(clients=1)
    log("the client reads", short(L.sweep("get", vs)), "and the gateway", http(gw, "read", volume=VOLS[vs[0]][0]))
    if not CONTROL:
        subprocess.Popen(
            [
                "strace",
                "-f",
                "-qq",
                "-o",
                "/dev/null",
                "-p",
                str(P[bad].pid),
                "-e",
                "trace=fsync,fdatasync",
                "-e",
                "inject=fsync,fdatasync:error=EIO",
            ]
        )
        sleep(4)
        if not metrics(bad)["tidepool_disk_fault"]:
            log("set-up failed: no disk fault")
            return 2
        log("the disk of", bad, "fails")
    rest = [n for n in old if n != bad]
    log("drain:", must("drain", *(old if CONTROL else rest)).strip().splitlines()[-1])
    sleep(5)
    kill(*(old if CONTROL else rest))
    log("the drained nodes are stopped")
    sleep(5)
    N = Load(clients=1)
    r = N.sweep("get", vs)
    log("a new client:", short(r))
    if r["failed"]:
        return 2
    for what in ["promote", "get", "promote"]:
        r = L.sweep(what, vs)
        h = http(gw, "read", volume=VOLS[vs[0]][0])
        log("the old client,", what, short(r), "; the gateway:", h)
        if not r["failed"] and h == "ok":
            log("RIGHT")
            return 0
    kill(bad)
    sleep(1)
    log("once", bad, "is stopped too:", short(L.sweep("promote", vs)), http(gw, "read", volume=VOLS[vs[0]][0]))
    log("BUG")
    return 1


main(go)

"""wipes.py RATE COUNT PACE...: 12 nodes of 5,000 seats serve RATE operations a second. For each PACE, COUNT nodes in turn are killed, emptied and
started again. PACE is the seconds between two wipes, or `readyz` or `status` to wait until that says that all is well.
Right: every volume keeps its confirmed write (exit 0). It stops with 1 at the first pace that loses one. FILL=1 gives each volume 7 KB of keys."""
from zone import *

V = 8500
rate, count = map(int, sys.argv[1:3])


def ready(n):
    while True:
        try:
            return get(n, "/readyz")
        except Exception:
            sleep(0.2)


def go():
    up(4, 3, V)
    B = Bench()
    B("sweep", "hold", V, 256)
    s = B("sweep", "write", V, 256)
    assert s["ok"] == V, s
    if E("FILL", 0):
        B("sweep", "fill", V, 64)
    calm(60)
    order = itertools.cycle(sorted(NODES, key=lambda n: n[::-1]))
    for pace in sys.argv[3:]:
        B("load", rate, 0, 8, 0, 0)
        sleep(3)
        B("stat")
        at = []
        gone = []
        for i in range(count):
            n = next(order)
            at.append(now())
            gone.append(n)
            kill(n)
            wipe(n)
            start(n)
            if pace == "readyz":
                ready(n)
            elif pace == "status":
                rc, o = whole(120)
                log(n, "whole after %.0f s" % (now() - at[-1]), brief(o) if rc else "")
            elif i < count - 1:
                sleep(max(0, at[-1] + float(pace) - now()))
        end = now()
        rc, o = whole(60)
        mended = now() - end
        work = B("stat").get("work")
        B("load", 0, 0, 0, 0, 0)
        s = B("sweep", "get", V, V if rc else 256)
        if s["failed"]:
            s = B("ask", "get", ",".join(map(str, s["failed"])))
        log(
            f"pace {pace}: gaps",
            [round(b - a, 1) for a, b in zip(at, at[1:])],
            "| whole after %.0f s" % mended if rc == 0 else "| NOT WHOLE",
            "| unanswered volumes",
            len(s["failed"]),
            "| wrong",
            s["wrong"],
            "| load",
            work,
        )
        if rc or s["failed"] or s["wrong"]:
            rc, o = cli("status")
            log(brief(o), "| wiped in turn:", *gone)
            for v in s["failed"][:3]:
                print(cli("explain", f"v{v}")[1], flush=True)
            if s["wrong"] or rc and "LOST" in o:
                return 1
        calm(20)


main(go)

"""storm.py FAULT...: 12 nodes of 5,000 seats. Each FAULT is one storm: 4,000 promotes in four waves over 6 s. In the middle of the largest wave a node
is left alone (none), killed (kill), stopped for 1.5 s (blip) or to the end (pause), or given syncs of half a second (disk).
The word `rack` kills the primaries' rack for all later storms."""
from zone import *

V = 8500
K = E("SCALE", 1.0)
WAVES = [f"{at}:{int(n*K)}:500" for at, n in ((0, 600), (1500, 1600), (4000, 1200), (5500, 600))]
N = sum(int(w.split(":")[1]) for w in WAVES)


def go():
    up(4, 3, V, 3, N)
    B = Bench()
    B("sweep", "hold", V, 256)
    must("hold", 3600)
    victims = itertools.cycle(["n21", "n32", "n43", "n22", "n33", "n41", "n23", "n31", "n42"])

    def back():
        for what in "get", "attach", "switchover", "hold":
            s = B("sweep", what, N, 128)
            if s["failed"]:
                log("  ", what, {k: v for k, v in s.items() if k != "failed"})

    for _ in range(3):
        B("storm", *WAVES)
        back()
    for f in sys.argv[1:]:
        if f == "rack":
            kill("n11", "n12", "n13")
            sleep(8)
            continue
        calm(25)
        n = next(victims) if f != "none" else ""
        flag = f"/dev/shm/slow-{n}"
        c, b = cpu(*P.values()), cpu(B.p)
        q = B.send("storm", *WAVES)
        sleep(1.75)
        if f == "kill":
            kill(n)
        if f == "disk":
            open(flag, "w")
        if f in ("pause", "blip"):
            P[n].send_signal(signal.SIGSTOP)
        if f == "blip":
            sleep(1.5)
            P[n].send_signal(signal.SIGCONT)
        *waves, s = q.get()
        log(
            f,
            n,
            "all",
            s,
            "| p99 by wave",
            [w.get("p99") for w in waves],
            "| cpu s %.1f %.1f" % (cpu(*P.values()) - c if f != "kill" else 0, cpu(B.p) - b),
        )
        if f == "disk":
            os.remove(flag)
        if f == "pause":
            P[n].send_signal(signal.SIGCONT)
        if f == "kill":
            start(n)
        back()
        if f in ("kill", "pause") and "n11" in P:
            sleep(22)
    log("wrong", B("stat")["wrong"])


main(go)

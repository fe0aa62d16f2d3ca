from zone import *


def go():
    V = 6400
    up(3, 3, V)
    B = Bench()
    if B("sweep", "hold", V, 256)["ok"] < V or B("sweep", "fill", V, 128)["ok"] < V * 0.95:
        return 2
    B("only", "big")
    B("load", 150, 1200, 0, 0, 10)
    sleep(1)
    for n in NODES:
        open(f"/dev/shm/slow-{n}", "w").write("0" if CONTROL else E("MB", "5"))
    B("stat")
    worst = failed = last = 0
    shrunk = False
    for i in range(22):
        sleep(4)
        s = B("stat")
        size = int(os.popen(f"du -sm {W}/n11").read().split()[0])
        log(f"log of {size} MiB |", short(s))
        p = s["promote"]
        worst = max(worst, p.get("p50", 0))
        failed += sum(v for k, v in p.items() if k[:3] in ("na_", "unk"))
        shrunk |= size < last - 10
        last = size
        if shrunk and 0 < p.get("p50", 0) < 100:
            break
    log(failed, "promotes failed; their worst median over 4 s was", worst, "ms")
    print(noise(3))
    return 1 if failed or worst > 1000 else 0 if shrunk else 2


main(go)

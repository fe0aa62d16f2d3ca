from zone import *


def go():
    V = 3000
    up(3, 3, V)
    B = Bench()
    if B("sweep", "hold", V, 256)["ok"] < V or B("sweep", "fill", V, 128)["ok"] < V * 0.95:
        return 2
    calm(6)
    for n in NODES:
        open(f"/dev/shm/slow-{n}", "w").write("0" if CONTROL else E("MB", "5"))
    B("only", "big")
    B("load", 100, 800, 0, 0, 10)
    sleep(4)
    s = B("stat")
    log("100 puts a second |", short(s))
    if s["promote"]["in_1s"] < 30:
        return 2
    slow = failed = unhinted = 0
    for rate, seconds in ((1200, 30), (100, 20)):
        B("load", rate, 800, 0, 0, 10)
        for i in range(seconds // 5):
            sleep(5)
            s = B("stat")
            log(rate, "puts a second |", short(s))
            p = s["promote"]
            slow += p.get("p50", 0) > 3000
            failed += sum(v for k, v in p.items() if k[:3] in ("na_", "unk"))
            unhinted += sum(v for k, v in s["work"].items() if "MAJORITY" in k)
        log(cli("status")[1].splitlines()[0])
    log(
        failed,
        "promotes failed;",
        slow,
        "periods of 5 s in which their median was over 3 s;",
        unhinted,
        "puts ended as no_majority",
    )
    print(noise(3))
    return 1 if failed or slow or unhinted > 100 else 0


main(go)

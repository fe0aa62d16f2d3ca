from zone import *


def go():
    up(3, 3, E("VOLUMES", 94000), most=2000000 if CONTROL else 20000, pad=E("NAME_BYTES", 128))
    N = 30000
    log(*[l for l in cli("status")[1].splitlines() if "Catalog" in l])
    B = Bench()
    if B("sweep", "hold", N + 100, 512)["ok"] < N + 100:
        return 2
    calm(15)

    def ask(a, b):
        return B.send("ask", "promote", ",".join(map(str, range(a, b))))

    if os.system(
        'nft add table inet f && nft add chain inet f i "{ type filter hook input priority 0; }" && nft add rule inet f i ip saddr 127.0.0.0/23 ip daddr 127.0.2.0/23 drop && nft add rule inet f i ip saddr 127.0.2.0/23 ip daddr 127.0.0.0/23 drop'
    ):
        return 2
    q = ask(0, N)
    sleep(3)
    os.system("nft flush chain inet f i")
    r = q.get()
    failed = len(r.pop("failed"))
    log(N, "promotes whose rack was cut off for the first 3 s:", r)
    r = ask(N, N + 100).get()
    failed += len(r.pop("failed"))
    log("100 more, after those had all ended:", r)
    log("MiB of each node:", rss(), "exited:", dead())
    return 1 if failed or dead() else 0


main(go)

"""churn.py SECONDS RATE [reuse]: 9 nodes hold 1,000 fixed volumes and 1,000 that come and go. RATE times a second one is created, one is
promoted and attached, and one is deleted. Names are new UUIDs, or with `reuse` those of deleted volumes. Prints a line a minute."""
from zone import *


def go():
    up(3, 3, 1000, 1)
    calm()
    B = Bench()
    B("sweep", "hold", 1000, 64)
    B("churn", sys.argv[2], int("reuse" in sys.argv))
    t = now()
    c = cpu(*P.values())
    N = len(P)
    rss = lambda p: int(re.search(r"VmRSS:\s+(\d+)", open(f"/proc/{p.pid}/status").read())[1]) // 1024
    wrote = lambda: sum(int(re.search(r"wchar: (\d+)", open(f"/proc/{p.pid}/io").read())[1]) for p in P.values())
    w = wrote()
    for m in range(1, int(sys.argv[1]) // 60 + 1):
        sleep(max(0, t + 60 * m - now()))
        s = B("stat")
        c, c0 = cpu(*P.values()), c
        w, w0 = wrote(), w
        M = summed("replicas", "log_bytes", "limit_used", "contained", "swaps_total", "heap_used", "rows")
        log(
            json.dumps(
                dict(
                    minute=m,
                    rss_mb=sum(map(rss, P.values())) // N,
                    client_mb=rss(B.p),
                    disk_mb=sum(
                        os.path.getsize(f) for n in P for f in glob.glob(f"{DATA}/{n}/segment*") if os.path.exists(f)
                    )
                    // N
                    >> 20,
                    files=sum(len(os.listdir(f"/proc/{p.pid}/fd")) for p in P.values()) // N,
                    cores=round((c - c0) / 60, 2),
                    wrote_mb=(w - w0) // N >> 20,
                    each={k: round(v / N, 4) for k, v in M.items()},
                    **s,
                )
            )
        )
        if m % 4 == 2:
            h = subprocess.run(["jcmd", str(P["n11"].pid), "GC.class_histogram"], capture_output=True, text=True).stdout
            open(f"{W}/heap-{m}", "w").write(h)
            log("live heap of n11:", h.split()[-1:])
    B("churn", 0, 0)
    log(B("sweep", "get", 1000, 64), brief(whole(30)[1]))


main(go)

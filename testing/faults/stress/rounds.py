"""rounds.py SEED SECONDS: rounds of overlapping big faults under load, each of which costs at most two disks. After each,
the cluster must become whole unaided, every volume must commit, and every node's gateway must answer."""
from rig import *
import re

R = random.Random(int(sys.argv[1]))
RULES = {}
lock = threading.Lock()
BUSY = set()
budget = [0]


def st(o):
    return " | ".join(
        re.sub(r"\s+", " ", l).strip()
        for l in o.splitlines()
        if l.strip() and not re.search(r" up +\d|^node |Versions|Surveyed|Failovers in", l)
    )[:1500]


def rule(k, *r):
    with lock:
        RULES[k] = r
        nft(*[x for v in RULES.values() for x in v])


def take(ns):
    with lock:
        ns = [n for n in ns if n not in BUSY]
        BUSY.update(ns)
        return ns


def anyset():
    return of(
        R.choice(
            [
                f"{R.randint(1,3)}",
                f"{R.randint(1,3)}{R.randint(1,3)}",
                f"{R.randint(1,3)}{R.randint(1,3)}{R.randint(1,3)}",
            ]
        )
    )


def net(say):
    a = anyset()
    A = ips(a)
    k = next(uid)
    how = R.choice(["both", "deaf", "mute", "lossy", "flap", "apart"])
    say(how, a[0], len(a))
    out, inn = f"ip saddr {A} ip daddr != {A} drop", f"ip daddr {A} ip saddr != {A} drop"
    r = {
        "both": (out, inn),
        "flap": (out, inn),
        "deaf": (inn,),
        "mute": (out,),
        "lossy": tuple(x.replace("drop", "numgen random mod 100 < 35 drop") for x in (out, inn)),
        "apart": (f"ip saddr {A} ip daddr {ips(anyset())} drop",),
    }[how]
    for i in range(3 if how == "flap" else 1):
        rule(k, *r)
        sleep(R.uniform(2, 4) if how == "flap" else R.uniform(4, 12))
        rule(k)
        sleep(R.uniform(0.5, 2))


def down(say):
    ns = take(list(NODES) if R.random() < 0.3 else anyset())
    f = R.choice([kill, power])
    lost = []
    while ns and budget[0] and R.random() < 0.6:
        budget[0] -= 1
        lost.append(R.choice(ns))
    say(f.__name__, ns[:1], len(ns), "wiped", lost)
    f(*ns)
    wipe(*set(lost))
    sleep(R.uniform(1, 6))
    R.shuffle(ns)
    for n in ns:
        start(n)
        sleep(R.uniform(0, 0.3))
    if R.random() < 0.3:
        sleep(R.uniform(3, 8))
        say("again")
        f(*ns)
        start(*ns)
    BUSY.difference_update(ns)


def lose(say):
    ns = take([R.choice(list(NODES))])
    if ns and budget[0]:
        budget[0] -= 1
        say("wipe", ns)
        kill(*ns)
        wipe(*ns)
        sleep(R.uniform(0, 5))
        start(*ns)
    BUSY.difference_update(ns)


def pause(say):
    ns = take(anyset())
    say("pause", ns[:1], len(ns))
    sig(19, *ns)
    sleep(R.uniform(2, 9))
    sig(18, *ns)
    BUSY.difference_update(ns)


def drain(say):
    n = R.choice(list(NODES))
    say("drain", n)
    cli("drain", "--no-wait", n, timeout=20)
    sleep(R.uniform(2, 8))
    DRAINED.append(n)


def storm(say):
    vs = R.sample(range(len(VOLS)), 800)
    say("storm")
    L.sweep("promote", vs, 800)
    L.sweep(R.choice(list(SERVERS)), vs, 800)


DRAINED = []


def go():
    global L
    up(3, 3, 3, 6000)
    L = Load(clients=2)
    L.sweep("hold")
    L.rate(300)
    end = now() + int(sys.argv[2])
    H = collections.Counter()

    def calls():
        while True:
            H[http(random.choice(list(NODES)), "read", tmo=10000, volume="v%d" % random.randrange(6000))] += 1
            sleep(0.5)

    for i in range(15):
        threading.Thread(target=calls, daemon=True).start()
    for i in itertools.count(1):
        if now() > end:
            log("totals", L.stat(), dict(H))
            return 0
        budget[0] = 2
        said = []
        t = now()

        def lane(f):
            sleep(R.uniform(0, 7))
            f(lambda *a: said.append((round(now() - t), *a)))

        T = [
            threading.Thread(target=lane, args=(f,))
            for f in ([] if CONTROL else [down, net, *R.sample([down, net, lose, pause, drain, storm], 3)])
        ]
        for x in T:
            x.start()
        for x in T:
            x.join()
        while DRAINED:
            if cli("undrain", DRAINED[-1], timeout=30)[0] == 0:
                DRAINED.pop()
        t = now()
        log("round", i, said)
        rc, o = whole(100)
        s = L.sweep("get", None, 500)
        gw = {n: r for n in NODES if (r := http(n, "read", volume="v%d" % R.randrange(6000))) != "ok"}
        x = L.stat()
        log(
            "  whole" if rc == 0 else "  NOT WHOLE",
            "after %.0f s" % (now() - t),
            short(s),
            gw,
            "wrong",
            x["wrong"],
            [n for n in P if P[n].poll() is not None],
        )
        if rc or x["wrong"]:
            log(st(o), s["failed"][:10])
            if not os.environ.get("KEEP"):
                return 1
            G = globals()
            os.makedirs(W + "/q", exist_ok=True)
            G["resume"] = False
            while not G["resume"]:
                for f in sorted(glob.glob(W + "/q/*.py")):
                    src = open(f).read()
                    os.rename(f, f + ".done")
                    try:
                        exec(src, G)
                    except Exception as e:
                        log(repr(e))
                    log("DONE")
                sleep(0.2)


main(go)

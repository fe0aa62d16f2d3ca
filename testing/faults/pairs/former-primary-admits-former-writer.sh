#!/bin/bash
# s1 serves the writer `hosts`, and becomes the secondary. The guest moves to `next`, which is served and writes. Later s1
# takes the volume back while its path to Tidepool is slow (DELAY seconds). The former host still runs, and tries to write.
# Right: it writes nothing. CONTROL=1 has no delay.
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
import socket
s1, s2, h1, h2 = fleet(servers=2, hosts=2)
t("credential issue reader next --prefix= --days 1 --out .")
create("vol", "8M")
for host, name in (h1, "hosts"), (h2, "next"):
    spawn(host.name, f"{host.inside} {ROOT}/tidepool connect vol --listen 127.0.0.1:10809 --cluster {name}.credential")
    until(lambda: sh(f"{host.inside} ss -Hltn sport = 10809"), 60, "connect to listen")
def io(host, command, more=""):
    return sh(f"{host.inside} timeout 20 qemu-io {more} --image-opts driver=nbd,host=127.0.0.1,port=10809,export=vol -c '{command}'", False)
until(lambda: "wrote" in io(h1, "write -P 65 0 4k"), 60, "the first write")
epoch, primary, secondary = pair("vol")
primary is s1 or end(2, "s1 is not the primary")
t(f"switchover vol --server s1 --epoch {epoch}")
pair("vol", epoch)
t("cas vol writers next --expect hosts")
until(lambda: "wrote" in io(h2, "write -P 66 0 4k"), 30, "the new host's write")
"wrote" in io(h1, "write -P 90 0 4k") and end(1, "the former host writes at once")
time.sleep(30)
"wrote" in io(h1, "write -P 90 0 4k") and end(1, "the former host writes after 30 s")
def congest(seconds, rate=500_000):
    """Other traffic keeps a queue of that length on the nodes' link. The servers' and hosts' links stay fast."""
    sh(f"tc qdisc add dev switch root tbf rate {rate * 8} burst 16k limit {int(3 * seconds * rate)}")
    other = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    other.setsockopt(socket.SOL_SOCKET, 32, 16 * M)  # SO_SNDBUFFORCE
    stop = time.time() + 60
    while time.time() < stop and (queue := json.loads(sh("tc -j -s qdisc show dev switch"))[0])["kind"] == "tbf":
        for _ in range(int(seconds * rate - queue["backlog"]) // 1400):
            other.sendto(bytes(1358), (h2.address, 9))
        time.sleep(0.05)
CONTROL or threading.Thread(target=congest, args=(float(os.environ.get("DELAY", 1.6)),), daemon=True).start()
s2.kill()
wrote = until(lambda: "wrote" in io(h1, "write -P 90 0 4k"), 30, step=0.02)
sh("tc qdisc del dev switch root", False)
time.sleep(3)
kept = "verification failed" not in (read := io(h2, "read -P 66 0 4k", "-r")) and "read 4096" in read
say("record", record("vol"), "| writers:", t("get vol writers", False), "| the former host wrote:", bool(wrote), "| on disk:", on_disk(s1, "vol"), s1.log(5))
wrote and end(1, "a host that `writers` has not named for 30 s overwrote the new host's acknowledged write")
end(0 if kept else 2, "the former host wrote nothing", read)
PY

#!/bin/bash
# A guest moves between h1 and h2 as docs/supervisor.md says: `cas writers`, and then the new host opens the volume. The old
# host still runs. A third host, which may only read, looks at the volume ten times a second. Nothing fails.
# Right: once the new host is served it can write, and the old one cannot. CONTROL=1 has no third host.
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
import ctypes
s1, s2, *hosts = fleet(servers=2, hosts=3)
create("vol", "8M")
for each in hosts:
    t(f"credential issue reader {each.name} --prefix= --days 1 --out .")
t("cas vol writers h1 --expect hosts")
t("cas vol readers h1,h2,h3")
for port, each in enumerate(hosts, 10809):
    each.port = port
    spawn(each.name, f"{each.inside} {ROOT}/tidepool connect vol --listen 127.0.0.1:{port} --cluster {each.name}.credential")
    until(lambda: sh(f"{each.inside} ss -Hltn sport = {port}"), 60, "connect to listen")
def attach(host):
    def run():
        with open(f"/run/netns/{host.name}") as net:
            ctypes.CDLL(None).setns(net.fileno(), 0)
        disk.set_export_name("vol"), disk.set_strict_mode(0), disk.connect_tcp("127.0.0.1", str(host.port))
    disk = nbd.NBD()
    (thread := threading.Thread(target=run)).start(), thread.join()
    return disk
def writes(disk, letter):
    try:
        return disk.pwrite(letter.encode() * 4096, 0) or "ok"
    except nbd.Error as error:
        return f"error {error.errno}"
def look():
    while True:
        with contextlib.suppress(nbd.Error):
            disk = attach(hosts[2])
            disk.pread(512, 0), disk.shutdown()
        time.sleep(0.1)
old, new = hosts[:2]
before = attach(old)
writes(before, "A") == "ok" or end(2, "the first write failed")
pair("vol"), attach(new).shutdown()
CONTROL or threading.Thread(target=look, daemon=True).start()
bad = 0
for move in range(12):
    writes(before, "A") == "ok" or end(2, "the writer cannot write")
    t(f"cas vol writers {new.name} --expect {old.name}")
    after = attach(new)
    try:
        first = letters(after.pread(4096, 0))
    except nbd.Error:
        first = "broken"
    late, own = writes(before, "O"), writes(after, "N")
    say(f"move {move}: the new host reads {first} | the old host's write: {late} | the new host's: {own}")
    bad += first == "A" and late == "ok"
    time.sleep(1)
    old, new, before = new, old, attach(new)
bad and end(1, f"in {bad} of 12 moves the old host wrote after the new one was served")
end(0, "no old host wrote")
PY

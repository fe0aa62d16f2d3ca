#!/bin/bash
# One `connect` has two volumes. It is killed, and one volume is detached and the other deleted.
# Right: both come back with their blocks, bad commands are refused, and the list follows.
. "$(dirname "$0")/../pairs/inside.sh"
inside <<'PY'
from gray import *
s1, s2, h1 = fleet(servers=2)
serve = lambda: spawn("host", f"{h1.inside} {ROOT}/tidepool connect --serve host --cluster hosts.credential")
ask = lambda words: t(f"connect {words} 2>&1", False)
ports, process = {"a": 10901, "b": 10902}, serve()
until(Path("host/connect.sock").exists, 60, "connect")
for volume, port in ports.items():
    create(volume, "8M")
    t(f"connect {volume} --attach host --listen 127.0.0.1:{port}")
    guest = opened(h1, port, volume, 40) or end(1, volume, "does not open")
    guest.pwrite(volume.encode() * 4096, 0)
    "guest is connected" in (said := ask(f"{volume} --detach host")) or end(1, "a detach gives", said)
    guest.shutdown()
for words, why in ("c --attach host", "no volume named"), ("a --attach host", "detach it first"), ("--list nowhere", "answers"):
    why in (said := ask(words)) or end(1, words, "gives", said)
process.kill(), process.wait(), serve()
until(lambda: ask("--list host").count("guests: 0") == 2, 60, step=0.5) or end(1, "the list is", ask("--list host"))
for volume, port in ports.items():
    guest = opened(h1, port, volume, 40) or end(1, volume, "is not back")
    guest.pread(1, 0) == volume.encode() or end(1, volume, "has other blocks")
    guest.shutdown()
t("connect a --detach host"), t("delete b")
until(lambda: not ask("--list host").strip(), 30, step=0.5) or end(1, "the list still has", ask("--list host"))
end(0, "one process serves both")
PY

#!/bin/bash
# A host is cut off with a write under way. Another host with the same credential writes that block, and the first comes back:
# at once, after a failover, and after a restart of the only copy. Right: its write fails, and the newer one stays.
. "$(dirname "$0")/../pairs/inside.sh"
inside <<'PY'
from gray import *
s1, s2, h1, h2 = fleet(servers=2, hosts=2)
create("vol", "8M")
faults = {
    "no fault": lambda: None,
    "a failover": lambda: pair("vol")[1].kill(),
    "a restart": lambda: ((only := SERVERS[record("vol")[1]]).kill(), only.start()),
}
for name, fault in faults.items():
    old = plain_disk(h1, "vol")
    old.must_write("A")
    name == "a restart" or pair("vol")
    h1.cut()
    held = old.begin_write("O")
    new = plain_disk(h2, "vol")
    new.must_write("N")
    new.nbd.shutdown()
    fault()
    h1.heal()
    say(f"after {name}, the old write gives:", got := old.wait(held, 60))
    new.nbd = opened(h2, new.port, "vol", 40) or end(2, "the volume does not open")
    (now := new.read()) == "N" or end(1, "the block has", now)
    got.startswith("error") or end(1, "the old guest is not told")
    old.relay.kill(), new.relay.kill()
end(0, "no old write lands")
PY

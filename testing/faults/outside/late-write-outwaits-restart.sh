#!/bin/bash
# A guest with reconnect-delay writes while its `connect` is dead, and a later guest writes the same block. `connect` comes back
# on a host that reaches Tidepool, but for 40 s no storage server. Right: the old write fails, and the newer one stays.
# CONTROL=1 leaves the cut out.
. "$(dirname "$0")/../pairs/inside.sh"
LIMIT=400 inside <<'PY'
from gray import *
s1, s2, h1, h2 = fleet(servers=2, hosts=2)
create("vol", "8M")
old = Disk(h1, "vol")
old.must_write("A")
pair("vol")
old.relay.kill(), old.relay.wait()
held = old.begin_write("O")
new = plain_disk(h2, "vol")
new.must_write("N")
new.nbd.shutdown()
CONTROL or h1.cut(f"ip saddr {{ {s1.address}, {s2.address} }} drop", "accept")
old.connect()
CONTROL or time.sleep(40)
h1.heal()
say("the old write gives:", old.wait(held, 60))
new.nbd = opened(h2, new.port, "vol", 40) or end(2, "the volume does not open")
(now := new.read()) == "N" or end(1, "the block has", now)
end(0, "the old write does not land")
PY

#!/bin/bash
# A guest with reconnect-delay writes while its `connect` is paused, and then while that is dead. Each time a later guest
# writes the same block before `connect` is back. Right: the old write fails, and the newer one stays.
. "$(dirname "$0")/../pairs/inside.sh"
inside <<'PY'
from gray import *
s1, s2, h1, h2 = fleet(servers=2, hosts=2)
create("vol", "8M")
faults = {
    "a pause": (signal.SIGSTOP, lambda disk: disk.relay.send_signal(signal.SIGCONT)),
    "a restart": (signal.SIGKILL, Disk.connect),
}
for name, (number, bring_back) in faults.items():
    old = Disk(h1, "vol")
    old.must_write("A")
    pair("vol")
    time.sleep(1)
    old.relay.send_signal(number)
    held = old.begin_write("O")
    new = plain_disk(h2, "vol")
    new.must_write("N")
    new.nbd.shutdown()
    bring_back(old)
    say(f"after {name}, the old write gives:", old.wait(held, 60))
    new.nbd = opened(h2, new.port, "vol", 40) or end(2, "the volume does not open")
    (now := new.read()) == "N" or end(1, "the block has", now)
    old.qemu.kill(), old.relay.kill(), new.relay.kill()
end(0, "no old write lands")
PY

#!/bin/bash
# The agent of a volume's only copy is paused for 15 s while a host's QEMU connects again, and then goes on.
# Right: the host's write ends soon after the pause. CONTROL=1: the pause lasts only 3 s.
# shellcheck source=/dev/null
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, h1 = fleet(servers=1)
create("vol", "8M", "s1")
disk = Disk(h1, "vol")
disk.must_write("A")
send(signal.SIGSTOP, [s1.agent.pid])
send(signal.SIGKILL, [disk.relay.pid])  # Anything that makes the host connect will do, as does a guest's start.
disk.relay.wait()
disk.connect()
write = disk.begin_write("B")
disk.wait(write, 3 if CONTROL else 15) == "no answer" or end(2, "the write did not wait")
send(signal.SIGCONT, [s1.agent.pid])
say("the agent goes on")
got = disk.wait(write, 60)
say("the write gives:", got, "in", record("vol"))
say("connect's sockets:\n" + sh(f"{h1.inside} ss -Huan"))
say("a new connection through the same connect:", sh(f"{h1.inside} timeout 20 qemu-io -r --image-opts"
    f" driver=nbd,host=127.0.0.1,port={disk.port},export=vol -c 'read 0 4k'").splitlines()[0])
got == "ok" or disk.wait(write, 10) == "ok" or end(1, "70 s after the pause the volume is served, but the host still waits")
end(0, "the host went on")
PY

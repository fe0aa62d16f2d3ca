#!/bin/bash
# A server has the only copies of 200 volumes. Its agent restarts while each sync of its disk takes 1.5 s.
# Right: a host reads a volume within 90 s. CONTROL=1 has 20 volumes on the same disk.
LIMIT=${LIMIT:-360}
. "$(dirname "$0")/../pairs/inside.sh"
inside <<'PY'
from gray import *
with_slow_disks()
s1, h1 = fleet(servers=1)
volumes = many(20 if CONTROL else 200, s1)
disk = connect(h1, volumes[0])
slow(s1, 1500)
"wrote" in qemu_io(disk, "write -P 7 0 4k") or end(2, "the first write")
s1.kill()
before = len(said(s1, "Ending the driver"))
s1.start()
began = time.time()
got = qemu_io(disk, "read -P 7 0 4k", 90)
say(f"the read, after {time.time() - began:.0f} s:", got.splitlines()[:1] or "no answer")
say(f"the agent has ended its driver {len(said(s1, 'Ending the driver')) - before} times,",
    f"and {len(s1.processes('--monitor'))} of {len(volumes)} daemons run", s1.log(2))
got.startswith("read 4096") or end(1, "the server starts all its volumes again and again, and serves none")
end(0, "the server is back")
PY

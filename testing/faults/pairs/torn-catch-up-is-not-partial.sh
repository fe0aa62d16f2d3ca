#!/bin/bash
# The secondary stops cleanly. A host writes B to the volume's last block and flushes, and then writes C to the rest. The
# secondary returns, and the primary is lost for good while it sends the changes. The operator trusts the secondary, as
# its state.json does not say that it is partial.
# Right: it says so, or its blocks are those of some moment. CONTROL=1 kills the secondary, so that it is copied in full.
. "$(dirname "$0")/inside.sh"
inside <<'PY'
from more import *
s1, s2, h1 = fleet(servers=2)
create("vol", "32M")
disk = Disk(h1, "vol")
disk.must_write("A", 0, 32 * M, 60)
epoch, primary, secondary = pair("vol")
time.sleep(3)
secondary.kill() if CONTROL else secondary.stop()
disk.must_write("B", 31 * M, M)
disk.nbd.flush()
disk.must_write("C", 0, 31 * M, 60)
sh(f"tc qdisc add dev to-{secondary.name} root tbf rate 16mbit burst 64k latency 200ms")
secondary.start()
until(lambda: sh(f"grep -rla --include=blocks.raw CCCCCCCC {secondary.data}/volumes", False), 90, "the copying", 0.3)
send(signal.SIGSTOP, primary.processes()), primary.kill()
sh(f"tc qdisc del dev to-{secondary.name} root")
time.sleep(8)
say("the secondary has", secondary.state("vol"))
secondary.state("vol").get("partial") and end(0, "the copy says that it is partial")
say(t(f"trust-copy vol {secondary.name} --accept-loss"))
rest, last = disk.read(0, 31 * M, 30), disk.read(31 * M, M, 30)
say("the host reads", rest, "and in the last block", last)
last in ("A", "B") or end(2, "nothing is served")
"C" in rest and last == "A" and end(1, "the copy has later writes but lacks an earlier flushed one, and is not partial")
end(0, "the blocks are those of some moment")
PY

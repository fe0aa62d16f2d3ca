#!/bin/bash
# A guest is idle while its `connect` is restarted from 0.7.0 (OLD) on this release, as the changelog asks. Later its volume
# is deleted, and the name is used again, with a `connect` on the same port. The first guest then reads and writes.
# Right: it does not reach the next volume. CONTROL=1 has it read once after the restart.
# shellcheck disable=SC1091
. "$(dirname "$0")/../pairs/inside.sh"
[[ -x ${OLD:-}/tidepool ]] || {
  echo "set OLD to a built checkout of 0.7.0"
  exit 2
}
inside <<'PY'
from more import *
import rig
s1, s2, h1 = fleet(servers=2)
# The nodes are at level 6 here, so the old `connect` needs the cluster file.
credential = Path("hosts.credential").read_bytes()
shutil.copy("cluster", "hosts.credential")
create("vol", "8M")
rig.ROOT = Path(os.environ["OLD"])
first = Disk(h1, "vol")
rig.ROOT = ROOT
first.must_write("A")
first.relay.terminate(), first.relay.wait()
Path("hosts.credential").write_bytes(credential)
first.connect()
if CONTROL:
    first.read()
t("delete vol")
until(lambda: first.relay.poll() is not None, 30, "connect to end")
create("vol", "8M")
relay = spawn("next", f"{h1.inside} {ROOT}/tidepool connect vol --listen 127.0.0.1:{first.port} --cluster hosts.credential")
until(lambda: relay.poll() is not None or sh(f"{h1.inside} ss -Hltn sport = {first.port}"), 60, "connect")
time.sleep(2)
relay.poll() is None or end(0, Path("next.log").read_text())
second = Disk(h1, "vol")
second.must_write("B")
got = first.read(), first.write("X"), second.read()
got[2] == "B" and got[0] != "B" or end(1, "the deleted volume's guest reads %s, its write gives %s, and the next guest then reads %s" % got)
end(0, "the first guest is kept out")
PY

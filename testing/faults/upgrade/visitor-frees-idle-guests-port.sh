#!/bin/bash
# In a cluster of 0.7.0 (OLD), a guest is idle while its `connect` is restarted on this release. Another program looks at
# the volume through that port, and disconnects cleanly. The volume is then deleted, and its name is used again.
# Right: the port is refused to the next volume, as the first guest may come back.
# shellcheck disable=SC1091
. "$(dirname "$0")/../pairs/inside.sh"
[[ -x ${OLD:-}/tidepool ]] || {
  echo "set OLD to a built checkout of 0.7.0"
  exit 2
}
inside <<'PY'
from more import *
import rig
rig.ROOT = Path(os.environ["OLD"])
s1, s2, h1 = fleet(servers=2)
create("vol", "8M")
guest = Disk(h1, "vol")
guest.must_write("A")
rig.ROOT = ROOT
guest.relay.terminate(), guest.relay.wait(), guest.connect()
say(sh(f"{h1.inside} timeout 30 qemu-io -f raw nbd://127.0.0.1:{guest.port}/vol -c 'read 0 4k'"))
t("delete vol")
until(lambda: guest.relay.poll() is not None, 30, "connect to end")
create("vol", "8M")
relay = spawn("next", f"{h1.inside} {ROOT}/tidepool connect vol --listen 127.0.0.1:{guest.port} --cluster hosts.credential")
until(lambda: relay.poll() is not None or sh(f"{h1.inside} ss -Hltn sport = {guest.port}"), 60, "connect")
time.sleep(2)
said = Path("next.log").read_text()
relay.poll() is None or end(0 if "choose another port" in said else 2, said)
end(1, "the deleted volume's guest reads", guest.read(), "and its write gives", guest.write("X"))
PY

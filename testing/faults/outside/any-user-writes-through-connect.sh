#!/bin/bash
# The user nobody opens the port of a connect that root runs, and then its socket. Right: it gets nothing, unless --user names it.
. "$(dirname "$0")/../pairs/inside.sh"
inside <<'PY'
from gray import *
s1, s2, h1 = fleet(servers=2)
create("vol", "8M")
disk = Disk(h1, "vol")
disk.must_write("A")


def as_nobody(server):
    user = "setpriv --reuid=nobody --regid=nogroup --clear-groups"
    return "wrote" in sh(f"timeout 15 {h1.inside} {user} qemu-io --image-opts driver=nbd,{server},export=vol -c 'write -P 66 0 4k'", False)


as_nobody(f"host=127.0.0.1,port={disk.port}") and end(1, "another user has written", disk.read())
"--user" in Path("h1-vol.log").read_text() or end(1, "connect does not say whom it has refused")
for number, (listen, server) in enumerate([("127.0.0.1:11000", "host=127.0.0.1,port=11000"), ("[::1]:11001", "host=::1,port=11001"), ("/run/vol.sock", "path=/run/vol.sock")]):
    for option in ("", "--user nobody"):
        log = f"relay-{number}-{len(option)}"
        relay = spawn(log, f"{h1.inside} {ROOT}/tidepool connect vol --listen {listen} --cluster hosts.credential {option}")
        until(lambda: listen in sh(f"{h1.inside} ss -Hlntx").replace("[::ffff:127.0.0.1]", "127.0.0.1"), 30, f"connect at {listen}")
        as_nobody(server) == bool(option) or end(1, f"wrong at {listen} with '{option}':", Path(f"{log}.log").read_text())
        relay.kill(), relay.wait()
end(0, "only named users get in")
PY

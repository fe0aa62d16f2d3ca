#!/usr/bin/env bash
# A keyed attach names a volume that does not exist yet, and a secondary that has not been added yet. Two more name a barred
# and a removed secondary. The servers are added or unbarred, and the volumes created. Then a late try of each request arrives.
# Right: "the key is never both granted and refused. A 404 counts as a refusal" (docs/api.md), so after a 404 the late try changes
# nothing. A first try may instead get an answer that binds nothing: 503 no_such_server, or `unknown`. It then applies at most once.
# CONTROL=1: the secondary is known from the start.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
. "$(dirname "$0")/../lib.sh"

fleet 7
for n in $nodes; do start $n; done
found 1
t token operator me >"$W/op" 2>/dev/null
printf '%s\n' server,zone,rack s5,z,r2 s6,z,r2 >"$W/more.csv"
{ whole 60 && t add-servers "$W/more.csv" && t bar s5 && t remove-server s6; } >/dev/null || {
  echo "set-up failed"
  exit 2
}
printf '%s\n' server,zone,rack s4,z,r2 s6,z,r2 >"$W/more.csv"
python3 - <<'PY'
import os, subprocess, sys, time
from api import *
W = os.environ["W"]
op, N = open(W + "/op").read().strip(), "127.0.1.1:7400"
for _ in range(60):
    if call(N, op, "read", dict(volume="v1"))[0] == 200: break
    time.sleep(0.5)
time.sleep(2)
def fail(*why): print("set-up failed:", *why); sys.exit(2)
tries, bad = [], False
for volume, secondary in dict(unknown="s4", barred="s5", removed="s6").items():
    k, attach = key(), dict(volume=volume, server="s1", epoch=1, secondary="s3" if os.environ.get("CONTROL") == "1" else secondary)
    first = call(N, op, "attach", attach, key=k)
    print(volume, "secondary, first try:", first)
    if (first[0], first[1].get("reason")) not in ((404, "no_such_volume"), (503, "no_such_server"), (504, "no_such_volume")): fail("first try")
    tries.append((volume, k, attach, first))
for command in (["add-servers", W + "/more.csv"], ["unbar", "s5"]):
    if subprocess.run(["./tidepool", *command], capture_output=True).returncode: fail(command[0])
for volume, k, attach, first in tries:
    made = call(N, op, "create", dict(volume=volume, primary="s1", secondary="s2"))
    if made[0] != 200 or made[1]["record"]["epoch"] != 1: fail(made)
    late = call(N, op, "attach", attach, key=k)
    now = call(N, op, "read", dict(volume=volume))[1].get("record") or fail("read")
    print(volume, "secondary, late try:", late, "the volume:", now)
    if first[0] == 404: bad |= late[0] == 200 or now["epoch"] != 1
    elif late[0] == 200: bad |= (now["epoch"], now.get("secondary")) != (2, attach["secondary"])
    elif late[0] == 409 or late[1].get("reason") == "forgotten": bad |= now["epoch"] != 1
    else: fail("the late try did not reach the volume")
sys.exit(int(bad))
PY

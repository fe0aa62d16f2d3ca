#!/usr/bin/env bash
# Several small mismatches between docs/api.md and the API. Each line says what is right, and what came. See small-faults.md.
# CONTROL=1: each check with its trigger left out.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
. "$(dirname "$0")/../lib.sh"

fleet 7
for n in $nodes; do start $n; done
found 6
t token operator me >"$W/op" 2>/dev/null
t token server s1 --days 9 >"$W/s1" 2>/dev/null
t credential issue server s1 --days 9 --out "$W" >/dev/null 2>&1 || exit 2
./tidepool agent --server s1 --cluster "$W/s1.credential" --data "$W/agent" --no-rehearsal >"$W/agent.log" 2>&1 &
pid[agent]=$!
for i in $(seq 100); do
  curl -sf -o /dev/null --unix-socket "$W/agent/agent.sock" http://agent/readyz && break
  sleep 0.2
done
whole 60 || exit 2
python3 - <<'PY'
import os, subprocess, sys, time
from api import *
W, control = os.environ["W"], os.environ.get("CONTROL") == "1"
op, s1 = (open(W + "/" + name).read().strip() for name in ("op", "s1"))
N, A, bad = "127.0.1.1:7400", W + "/agent/agent.sock", []
def judge(right, holds, got):
    print("ok " if holds else "BUG", right + ":", str(got)[:170]); bad.append(not holds)
def must(*a, **k):
    got = call(N, op, *a, **k)
    if got[0] != 200: print("set-up failed", a, got); sys.exit(2)
def add(server):
    open(W + "/more.csv", "w").write("server,zone,rack\n%s,z,r2\n" % server)
    subprocess.run(["./tidepool", "add-servers", W + "/more.csv"], capture_output=True, check=True)
def versioned(server):
    return dict(server=server, version=next(s["version"] for s in call(N, op, "servers", {})[1]["servers"] if server in s.values()))

add("s6"); must("remove-server", versioned("s6"))
k, body = key(), dict(volume="v6", server="s1", epoch=1, secondary="s6")
first = call(N, s1, "attach", body, key=k)
if (first[0], first[1].get("reason")) != (409, "barred"): print("set-up failed", first); sys.exit(2)
if not control: add("s6")
got = call(N, s1, "attach", body, key=k)
judge("1. the retry of an attach that was refused for a removed server has that reason", got == first, got)

k, body = key(), dict(volume="v1", server="s1", epoch=1, secondary="s4")
first = call(N, s1, "attach", body, key=k)
judge("1. an attach of an unknown server is not applied", (first[0], first[1].get("reason")) == (503, "no_such_server"), first)
if not control: add("s4")
got = call(N, s1, "attach", body, key=k)
judge("1. its retry is granted once the server is added, and not before", got[0] == (503 if control else 200), got)

add("s5"); k, body = key(), dict(volume="made", primary="s1", secondary="s5")
must("create", body, key=k)
if not control: must("bar", versioned("s5"))
got = call(N, op, "create", body, key=k)
judge("2. the retry of a create that succeeded is ok or unknown", got[1]["outcome"] in ("ok", "unknown"), got)

got = call(A, None, "attach", dict(volume="v2", server="s1", epoch=1, secondary="nobody" if control else "barred:s1"), key=key())
now = call(N, op, "read", dict(volume="v2"))[1].get("record")
judge("3. an unbarred server's attach of a name that is no server changes nothing",
      (got[0] == 409 or (got[0], got[1].get("reason")) == (503, "no_such_server")) and now == dict(epoch=1, primary="s1", secondary="s2"), (now, got))

must("promote", dict(volume="v3", server="s2", epoch=1))
got = call(A, None, "cas", dict(volume="v3", server="s1", key="k", expected="", value="1", **(dict(epoch=1) if control else {})), key=key())
judge("4. a deposed server's cas shows the record, and writes nothing",  # With no epoch it is `unknown`, as a later try could succeed.
      (got[0] == 409 or (got[0], got[1].get("reason")) == (504, "forbidden")) and got[1].get("record") == dict(epoch=2, primary="s2")
      and call(N, op, "get", dict(volume="v3", key="k"))[1].get("values") == [""], got)

c = Conn(N); c.s.sendall(("GET %s/v1/read?volume=v4 HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\n\r\n" % ("" if control else "http://" + N, N, op)).encode())
got = c.recv()
judge("5. a request in absolute form is served (RFC 9112, 3.2.2)", got[0] == 200, got)

s3 = versioned("s3")
subprocess.run(["nft", "-f", "-"], text=True, check=True, input="table inet t { chain c { type filter hook output priority 0; meta l4proto udp ip daddr 127.0.1.1 drop; }; }")
for name, body, ms in [("create", dict(volume="late", primary="s1"), 500), ("create", dict(volume="late", primary="s1"), 9000), ("bar", s3, 500)]:
    if control: name, body = "read", dict(volume="v5")
    start = time.time(); got = call(N, op, name, body, ms=ms); took = time.time() - start
    if got[0] not in (503, 504): print("set-up failed", name, got); sys.exit(2)
    judge("6. a %s with no quorum tries for its %d ms" % (name, ms), abs(took - ms / 1000) < 1.5, "%.1f s" % took)
sys.exit(any(bad))
PY

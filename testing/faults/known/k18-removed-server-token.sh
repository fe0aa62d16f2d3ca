#!/usr/bin/env bash
# K18. n1 is paused while `remove-server` runs. After it has exited with 0, the name is added again for another machine,
# which gets a copy of 20 volumes. Then the OLD machine sends a get and promotes with its old token to n1, and n1 resumes.
# It is a race with gossip, so there are up to 6 tries, each with another server.
# Right: every request gets 401 (or 503), or remove-server does not exit with 0.
# CONTROL=1: n1 is paused only after the removal.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
LIMIT=400
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"
fleet 7
seq -f x%g,z,r2 6 >>"$W/servers.csv"
for n in $nodes; do start $n; done
found 120
tokens s1 x{1..6}
t put v1 secret hunter2 --server s1 --epoch 1 >/dev/null || fail put
whole 60
for try in {1..6}; do
  export X=x$try FROM=$((try * 20 - 19)) N1=${pid[n1]}
  sleep 5
  python3 -c 'from api import *
for v in range(20): must(node(1), token(os.environ["X"]), "read", dict(volume="v%d" % (int(os.environ["FROM"]) + v)))' || exit 2
  [[ $CONTROL ]] || kill -STOP $N1
  say remove-server $X || {
    echo "remove-server did not claim success"
    exit 0
  }
  [[ $CONTROL ]] && {
    sleep 1
    kill -STOP $N1
  }
  must add-servers "$W/servers.csv"
  python3 - <<'PY' || exit
from api import *
import collections, signal
x = os.environ["X"]; s1, old = token("s1"), token(x)
volumes = ["v%d" % (int(os.environ["FROM"]) + v) for v in range(20)]
for v in volumes: must(node(2), s1, "attach", dict(volume=v, server="s1", epoch=1, secondary=x), key=key())
print("the old token at n2:", call(node(2), old, "read", dict(volume="v1"))[0])
reader = Conn(node(1), old); reader.send("get", dict(volume="v1", key="secret"))
conns = [Conn(node(1), old) for _ in volumes]
for v, c in zip(volumes, conns): c.send("promote", dict(volume=v, server=x, epoch=2))
os.kill(int(os.environ["N1"]), signal.SIGCONT)
got = reader.recv(); print("get at n1:", got[0], got[1].get("values"))
answers = [c.recv() for c in conns]
print("promotes at n1:", dict(collections.Counter(a[0] for a in answers)), [a[1] for a in answers if a[0] == 200][:1])
time.sleep(2); print("2 s later at n1:", call(node(1), old, "read", dict(volume="v1"))[0])
sys.exit(1 if got[0] == 200 or any(a[0] == 200 for a in answers) else 0)
PY
done

#!/usr/bin/env bash
# In a new cluster, `create --csv` makes volumes on s3. (It is paused, to stand for a long run.) Meanwhile a `restore` of a backup
# with the same names is begun, and killed. The creation ends, and its volumes are written.
# Then n1-n4 die for good, and the runbook is followed. n5-n7 have every write of the live volumes.
# Right: each of the new volumes comes back with primary s3 and its key. None turns into the volume of the backup.
# If `recover catalog` asks about cells in doubt, it gets the owners' answer: the cell whose record `list` showed before the loss.
# CONTROL=1: the restore is never begun. AFTER=1: the creation begins only after the restore was killed.
LIMIT=400
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"
# missed WHY: the kill is a race, so it begins anew, up to four times.
missed() {
  ((${TRY:-1} < 5)) || fail "$1"
  echo "$1; once more"
  crash $nodes
  rm -rf /dev/shm/tidepool-* "${W:?}"/*
  TRY=$((${TRY:-1} + 1)) exec bash "$0" --inside "$W"
}
seven 1
COUNT=3000
{
  echo volume,primary,secondary
  seq -f 'w%g,s1,s2' $COUNT
} >"$W/old.csv"
must create --csv "$W/old.csv"
must backup "$W/b.tpb"
stop $nodes
keep_key
rm -r /dev/shm/tidepool-* "$W"/cluster*
for n in $nodes; do rm -r "$W/$n"; done
seven 1
t token operator me >"$W/op" 2>/dev/null
{
  echo volume,primary,secondary
  seq -f 'w%g,s3,' $COUNT
} >"$W/new.csv"
# when_made PID SIGNAL SERVER: sends the signal once a volume on that server exists.
when_made() {
  python3 - "$@" <<'PY' || fail "no volume on $3"
from api import *
import os, sys, itertools, signal
c = Conn("127.0.1.5:7400", open(os.environ["W"] + "/op").read().strip()); end = time.time() + 60
for i in itertools.cycle(range(1, 200)):
    if '"%s"' % sys.argv[3] in json.dumps(c.call("read", dict(volume="w%d" % i))[1]): break
    assert time.time() < end
os.kill(int(sys.argv[1]), signal.Signals["SIG" + sys.argv[2]])
PY
}
[[ ${AFTER:-} ]] || {
  ./tidepool create --csv "$W/new.csv" 2>&1 &
  create=$!
  when_made $create STOP s3
}
if [[ ! $CONTROL ]]; then
  ./tidepool restore "$W/b.tpb" --trust-records >/dev/null 2>&1 &
  restore=$!
  when_made $restore KILL s1
  wait $restore 2>/dev/null
fi
[[ ${AFTER:-} ]] || {
  kill -CONT $create
  wait $create
}
must create --csv "$W/new.csv"
t list --server s3 2>/dev/null | sed -nE 's/^(w[0-9]+).*epoch ([0-9]+),.*/\1 \2/p' >"$W/live"
[[ -s $W/live ]] || missed "the restore had ended"
# A survivor's log must hold a rival of some live volume: its name, an epoch in microseconds, and the primary s1.
[[ $CONTROL || ${AFTER:-} ]] || python3 - <<'PY' || missed "the restore left no rival of a live volume"
import glob, os, re, sys
W = os.environ["W"]
restored = {name for segment in glob.glob(W + "/n[567]/segment-*") for name in re.findall(rb"(w\d+)[\x80-\xff]{7}[\x01-\x7f]\x02s1", open(segment, "rb").read())}
rivals = restored & set(open(W + "/live", "rb").read().split())
print("cells that the restore made: %d; of those, with a live volume's name: %d" % (len(restored), len(rivals)))
sys.exit(not rivals)
PY
python3 - <<'PY' || fail puts
from api import *
import os
from concurrent.futures import ThreadPoolExecutor
W = os.environ["W"]; token = open(W + "/op").read().strip()
put = lambda v: call("127.0.1.5:7400", token, "put", dict(volume=v.split()[0], server="s3", epoch=int(v.split()[1]), key="k", value="live"), key=key())[0]
assert set(ThreadPoolExecutor(8).map(put, open(W + "/live").read().splitlines())) == {200}
PY
t list >"$W/before" 2>/dev/null || fail list
sleep 3
crash n1 n2 n3 n4
spares
again 60 remove --lost --accept-loss n1 n2 n3 n4
again 30 seeds
end=$((SECONDS + 90))
until
  t recover catalog --accept-loss --json >"$W/doubts" 2>"$W/again"
  grep -q in_doubt "$W/doubts"
do
  ((SECONDS < end)) || fail "$(cat "$W/again")"
  sleep 1
done
python3 - <<'PY' || fail doubts
import json, os, re
W = os.environ["W"]
owned = {name: (int(epoch), primary) for name, epoch, primary in re.findall(r"(?m)^(\w+).*epoch (\d+), primary (\w+)", open(W + "/before").read())}
doubts = json.load(open(W + "/doubts"))["in_doubt"]
theirs = lambda d: owned.get(d["volume"]) == (d["record"]["epoch"], d["record"].get("primary"))
open(W + "/answers", "w").write("".join("--%s=%s\n" % ("keep" if theirs(d) else "drop", d["cell"]) for d in doubts))
print("cells in doubt:", len(doubts))
PY
again 90 recover catalog --accept-loss $(cat "$W/answers") > >(cut -c 1-120)
again 120 recover volumes --trust-records >/dev/null
t list >"$W/all" 2>/dev/null || fail list
awk 'NR == FNR { live[$1]; next } { name = $1; sub(/:$/, "", name) } name in live && !/primary s3/' "$W/live" "$W/all" >"$W/wrong"
echo "live volumes: $(wc -l <"$W/live"); that came back as the backup's volume: $(wc -l <"$W/wrong")"
head -2 "$W/wrong"
[[ -s $W/wrong ]] && {
  say get "$(grep -o '^w[0-9]*' "$W/wrong" | head -1)" k
  exit 1
}
python3 - <<'PY'
from api import *
import os, sys
from concurrent.futures import ThreadPoolExecutor
W = os.environ["W"]; token = open(W + "/op").read().strip(); end = time.time() + 60
def has_key(row):
    while (got := call("127.0.1.6:7400", token, "get", dict(volume=row.split()[0], key="k")))[0] not in (200, 404):
        if time.time() > end: return None
        time.sleep(0.3)
    return got[1].get("values") == ["live"]
kept = list(ThreadPoolExecutor(8).map(has_key, open(W + "/live").read().splitlines()))
print("live volumes that are gone or lack their key: %d; that did not answer: %d" % (kept.count(False), kept.count(None)))
sys.exit(1 if False in kept else 2 if None in kept else 0)
PY

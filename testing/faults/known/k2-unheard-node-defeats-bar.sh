#!/usr/bin/env bash
# K2. n8 joins while it and n1 to n3 are cut off from n4 to n7. n1 to n3 then lose their disks and rejoin, while n8 stays
# cut off from all nodes, so that nobody has heard of it. `bar s3` succeeds. A client that reaches n8, and has it as its
# seed, creates a volume with a seat on n8. Three other members and the non-member stop, and the primary attaches s3.
# Right: after `bar` has exited with 0, s3 is granted nothing.
# CONTROL=1: n8's cut heals before the bar.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
LIMIT=400
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"
seven 1
whole 40 || fail whole
sleep 5
sever '{ 127.0.1.1-127.0.1.3, 127.0.1.8 }' 127.0.1.4-127.0.1.7
echo n8,z,r2,m8,127.0.1.8:7400 >>"$W/nodes.csv"
start n8
for i in {1..60}; do
  curl -sf -m 2 http://127.0.1.8:7400/readyz >/dev/null && break
  sleep 1
done
sleep 8
crash n1 n2 n3
drop_marks n1 n2 n3
rm -r "$W"/n{1,2,3}
if [[ $CONTROL ]]; then sever; else sever 127.0.1.8 127.0.1.1-127.0.1.7; fi
for n in n1 n2 n3; do start $n; done
sleep 5
whole 120 || {
  cat "$W/status"
  fail repair
}
echo "nodes in status: $(grep -o '^n[0-9]* ' "$W/status" | xargs)"
must bar s3
python3 - <<'PY' || fail "the seed"
import os, re
W = os.environ["W"]
lines = open(W + "/cluster").read().splitlines()
seeds = [line for line in lines if "127.0.1." in line]
own = re.sub(r"\bn\d\b", "n8", re.sub(r"127\.0\.1\.\d", "127.0.1.8", seeds[0]))
open(os.open(W + "/cluster8", os.O_CREAT | os.O_WRONLY, 0o600), "w").write("\n".join([line for line in lines if line not in seeds] + [own]) + "\n")
PY
for w in w{1..9} none; do
  [[ $w != none ]] || fail "no cell has a seat on n8"
  must create $w s1 --cluster "$W/cluster8"
  members=$(t explain $w --cluster "$W/cluster8" 2>&1 | grep -o '^ *n[0-9] ' | xargs)
  echo "members: $members"
  [[ $members == *n8* ]] && break
done
silent="$(tr " " "\n" <<<"$members" | grep -v n8 | head -3 | xargs) $(for n in $nodes; do [[ $members == *$n* ]] || echo $n; done)"
stop $silent
echo stopped $silent
say attach $w s3 --server s1 --epoch 1 --cluster "$W/cluster8"
granted=$rc
for n in $silent; do start $n; done
sever
record=$(insist 40 read $w)
echo "healed, read $w: $record"
say servers
[[ $granted != 0 && $record != *s3* ]]

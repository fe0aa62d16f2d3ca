#!/bin/bash
# After the runbook "Add or remove nodes" (drain, remove, stop, seeds), every volume must still be found.
# A cluster of 7 nodes gets 7 new ones, and the first 7 are retired together by those four steps, in that order.
# It is also right if `drain` or `remove` refuses and names `seeds`, and the steps work once that has been run.
# CONTROL=1 keeps one of the first nodes.
. "$(dirname "$0")/../lib.sh"
fail() {
  echo "set-up failed: $*"
  exit 2
}
say() {
  out=$(timeout 70 ./tidepool "$@" 2>&1)
  rc=$?
  echo "\$ tidepool $* -> exit $rc"
  tail -3 <<<"$out" | sed "s#$W/##g; s/^/    /"
  return $rc
}
step() { say "$@" || { [[ $out == *seeds* ]] && say seeds && say "$@"; } || fail "$1"; }
fleet 7
for n in $nodes; do start $n; done
found 5
for i in $(seq 8 14); do echo "n$i,z,r$((i % 3)),m$i,127.0.1.$i:7400"; done >>"$W/nodes.csv"
for i in $(seq 8 14); do start n$i; done
end=$((SECONDS + 60))
until t status 2>&1 | grep -q '14 of 14'; do
  ((SECONDS < end)) || fail "new nodes"
  sleep 1
done
old=$(xargs <<<"$nodes")
[[ ${CONTROL:-} ]] && old=${old#n1 }
step drain $old
step remove $old
stop $old
say seeds
say read v1 && exit 0
say read v1 && exit 0
# The new nodes do have the volume.
echo seed.n8=127.0.1.8:7400 >>"$W/cluster"
echo "after adding a seed to the cluster file by hand:"
say read v1
echo "BUG: no command reached the cluster after the runbook's steps"
exit 1

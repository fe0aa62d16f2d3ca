#!/usr/bin/env bash
# A cluster of 0.7.0 is stopped and started on this build, as docs/upgrade.md allows, and its last machine is late.
# Right: `rollout`, run to upgrade that machine, leaves the other nodes running, whether it works or refuses. HOLD=1 runs
# `upgrade hold` in its place, and LATE=1 starts that machine on 0.7.0.
# CONTROL=1 runs `rollout --plan`.
OLD=${OLD:-$(.ci/release b8c11e6f)} || exit 2
. "$(dirname "$0")/common.sh"
fleet 8
for n in $nodes; do start "$n"; done
found 20
seven="n1 n2 n3 n4 n5 n6 n7"
stop $nodes
TP=./tidepool
for n in $seven; do start "$n"; done
for n in $seven; do probe 40 "$n" /healthz || unready "$n does not start"; done
[[ $(insist 30 promote v1 --server s1 --epoch 1) == ok* ]] || unready "no promote after the upgrade"
t status | grep 'Still to upgrade'
if [[ ${CONTROL:-} ]]; then
  t rollout --by machine --plan
elif [[ ${HOLD:-} ]]; then
  t upgrade hold
elif [[ ${LATE:-} ]]; then
  TP=$OLD/tidepool start n8
  sleep 6
else
  timeout 40 ./tidepool rollout --by machine --release "$(new --version | cut -d' ' -f2)" --timeout 5 -- true # This program stops nothing.
fi 2>&1 | tail -4
running() {
  local n
  for n in $seven; do kill -0 "${pid[$n]}" 2>/dev/null && echo "$n"; done | wc -l
}
sleep 6
first=$(running)
echo "$first of 7 nodes run"
((first == 7)) && [[ $(insist 10 promote v2 --server s1 --epoch 1) == ok* ]] && exit 0
for n in $seven; do kill -0 "${pid[$n]}" 2>/dev/null || {
  wait "${pid[$n]}"
  echo -n "$n exited with $?; "
  start "$n"
}; done
echo
sleep 15
echo "after a restart, $(running) of 7 run"
grep -h "not finished" "$W/n1.log" | tail -1
echo "BUG: the command stopped the cluster: $(t promote v2 --server s1 --epoch 1 --timeout 3 2>/dev/null)"
exit 1

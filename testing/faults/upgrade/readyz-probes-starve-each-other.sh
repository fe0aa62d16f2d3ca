#!/usr/bin/env bash
# Right: after all nodes have restarted on their own disks and `status` is healthy, every node soon answers 200 on /readyz,
# also if all are probed as packaging/container/kubernetes.yml has it: each node every 2 s, with a timeout of 10 s.
# CONTROL=1 probes one node after another. It takes about 4 minutes on 4 cores, and runs 24 nodes.
LIMIT=${LIMIT:-330}
. "$(dirname "$0")/../lib.sh"
fail() {
  echo "set-up failed: $*"
  exit 2
}
get() { curl -s -m 10 --cacert "$W/cluster.crt" -o "$W/$1.answer" -w '%{http_code}' "https://127.0.1.${1#n}:7400/$2"; }
fleet "${NODES:-24}"
rm "$W"/cluster*
t init "$W/nodes.csv" --no-wait >/dev/null 2>&1 # The default catalog.
for n in $nodes; do start "$n"; done
found "${VOLUMES:-250000}"
stop $nodes
for n in $nodes; do start "$n"; done
for n in $nodes; do until [[ $(get "$n" servingz) == 200 ]]; do
  ((SECONDS < LIMIT - 80)) || fail "$n does not serve"
  sleep 1
done; done
whole 60 || fail "not healthy"
echo "after $SECONDS s: $(head -1 "$W/status")"
began=$SECONDS end=$((SECONDS + ${PATIENCE:-60}))
kubelet() {
  while ((SECONDS < end)); do
    sleep 2 &
    [[ $(get "$1" readyz) == 200 ]] && {
      echo "$1 is ready after $((SECONDS - began)) s"
      touch "$W/$1.ready"
      return
    }
    wait $!
  done
}
probes=()
for n in $nodes; do
  if [[ ${CONTROL:-} ]]; then (kubelet "$n"); else
    (
      sleep "$((RANDOM % 2)).$((RANDOM % 10))"
      kubelet "$n"
    ) &
    probes+=($!)
  fi
done
((${#probes[@]} == 0)) || wait "${probes[@]}"
left=$(for n in $nodes; do [[ -e $W/$n.ready ]] || echo "$n"; done)
[[ $left ]] || {
  echo "all are ready"
  exit 0
}
for n in $left; do echo "$n: $(<"$W/$n.answer")"; done | head -3
whole 10 || fail "the cluster is not healthy"
n=${left%%$'\n'*}
sleep 3
echo "probed alone, $n answers $(get "$n" readyz)"
echo "BUG: $(wc -w <<<"$left") nodes were not ready in $((end - began)) s, while: $(head -1 "$W/status")"
exit 1

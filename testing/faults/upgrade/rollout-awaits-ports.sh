#!/usr/bin/env bash
# `rollout` takes nine nodes from the last release (or OLD) to this one. Before each step, every port is tried. At the fourth step,
# another program takes the node's TCP port while the node is stopped.
# Right: no step begins while a port is closed, the rollout stops at that node, and `status` names it.
# CONTROL=1 leaves the port alone, and the rollout must then end with 0.
LIMIT=${LIMIT:-400}
OLD=${OLD:-$(.ci/release)} || exit 2
export OLD
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.sh"
cat >"$W/install" <<'END'
#!/usr/bin/env bash
for i in $(seq 9); do
  curl -so /dev/null -m 10 --cacert "$W/cluster.crt" "https://127.0.1.$i:7400/healthz" || echo "n$i before $*" >>"$W/closed"
done
echo "$*" >>"$W/steps"
for n; do kill "$(<"$W/$n.pid")"; done
for n; do while grep -qs . "/proc/$(<"$W/$n.pid")/cmdline"; do sleep 0.1; done; done
if [[ ! $CONTROL ]] && (($(wc -l <"$W/steps") == 4)); then
  echo "$1" >"$W/taken"
  socat "TCP-LISTEN:7400,bind=127.0.1.${1#n},reuseaddr,fork" /dev/null >/dev/null 2>&1 &
fi
for n; do
  TIDEPOOL_JAVA_OPTS=-XX:TieredStopAtLevel=1 ./tidepool node --name "$n" --topology "$W/nodes.csv" --data "$W/$n" --no-rehearsal >>"$W/$n.log" 2>&1 &
  echo $! >"$W/$n.pid"
done
END
chmod +x "$W/install"
cd "$OLD" || fail OLD
fleet 9
for n in $nodes; do
  start "$n"
  echo "${pid[$n]}" >"$W/$n.pid"
done
found 50
whole 60 || fail "not whole"
cd - >/dev/null || fail cd
disown -a
SHOW=40 say rollout --soak 1 --timeout 60 -- "$W/install"
rolled=$rc
SHOW=40 say status
cat "$W/closed" 2>/dev/null && exit 1
[[ $CONTROL ]] && exit $((rolled != 0))
[[ -s $W/taken ]] || fail "no fourth step"
((rolled != 0 && $(wc -l <"$W/steps") == 4)) && grep -q "$(<"$W/taken").*no HTTP" <<<"$out"

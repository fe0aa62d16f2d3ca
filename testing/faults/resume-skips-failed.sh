#!/usr/bin/env bash
# A build passes on the first node and crashes there during the second step, so the rollout stops and blames that node.
# The operator mends the build and adds --resume, as the message says. To save time, only its plan is shown.
# Right: the blamed node gets the mended build too, or the rollout refuses to go on while that node is dead.
LIMIT=${LIMIT:-98}
. "$(dirname "$0")/lib.sh"

export W
cat >"$W/install" <<'PROGRAM'
#!/usr/bin/env bash
build=$1; shift
[[ $build == faulty && -e $W/first ]] && kill -9 "$(<"$W/$(<"$W/first").pid")" # The late crash.
[[ $build == faulty && ! -e $W/first ]] && echo "$1" >"$W/first"
for n; do
  [[ ! -e $W/$n.pid ]] || kill "$(<"$W/$n.pid")"
  flock "$W/$n.lock" true
  TIDEPOOL_JAVA_OPTS=-XX:TieredStopAtLevel=1 flock -F "$W/$n.lock" ./tidepool node --name "$n" --topology "$W/nodes.csv" \
    --data "$W/$n" --no-rehearsal --no-api >>"$W/$n.log" 2>&1 &
  echo $! >"$W/$n.pid"
  echo "$build" >"$W/$n.build"
done
PROGRAM
chmod +x "$W/install"

fleet 7
"$W/install" old $nodes
found 20
t rollout --slack 0 --soak 2 --timeout 30 -- "$W/install" faulty 2>/dev/null | tee "$W/said"
first=$(<"$W/first")
grep -q "$first had returned" "$W/said" || {
  echo "set-up failed"
  exit 2
}
t rollout --resume --plan --slack 0 >"$W/plan" 2>&1
rc=$?
echo "what --resume would do: $(tr '\n' ' ' <"$W/plan")"
echo "the record: $(<"$W/cluster.rollout")"
[[ $rc != 0 ]] || grep -qw "$first" "$W/plan" || {
  echo "$first is dead on the faulty build, and counts as passed"
  exit 1
}

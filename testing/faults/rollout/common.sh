# shellcheck shell=bash disable=SC2154
# Sourced after ../lib.sh: an operator's install program, which notes each node's build.
export W
fail() {
  echo "set-up failed: $*"
  exit 2
}
say() {
  out=$(t "$@" 2>&1)
  rc=$?
  echo "\$ tidepool ${*//$W\//}  -> exit $rc"
  echo "${out//$W\//}"
  return $rc
}
builds() { for n in $nodes; do printf '%s=%s ' "$n" "$(<"$W/$n.build")"; done; }
cat >"$W/install" <<'PROGRAM'
#!/usr/bin/env bash
build=$1; shift
for n; do
  [[ ! -e $W/$n.pid ]] || kill "$(<"$W/$n.pid")"
  flock "$W/$n.lock" true
  echo "$build" >"$W/$n.build"
  [[ $build == faulty ]] && continue # It does not start.
  TIDEPOOL_JAVA_OPTS=-XX:TieredStopAtLevel=1 flock -F "$W/$n.lock" ./tidepool node --name "$n" --topology "$W/nodes.csv" \
    --data "$W/$n" --no-rehearsal --no-api >>"$W/$n.log" 2>&1 &
  echo $! >"$W/$n.pid"
done
PROGRAM
chmod +x "$W/install"

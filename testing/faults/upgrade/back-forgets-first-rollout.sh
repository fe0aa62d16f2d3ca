#!/bin/bash
# A rollout upgrades every node, and holds the level. A second one, a plain restart, stops at its first step. The operator
# gives the upgrade up with `rollout --back`.
# Right: every node is on the last release again, or one of the last two commands refuses or names what is left.
# CONTROL=1 leaves the second rollout out.
# shellcheck disable=SC1091,SC2154
here=$(dirname "$0")
. "$here/common.sh"
cat >"$W/install" <<'END'
#!/bin/bash
W=$(dirname "$0") program=$1; shift
for n; do
  if p=$(cat "$W/$n.pid" 2>/dev/null); then kill "$p"; while [[ -e /proc/$p/fd/1 ]]; do sleep 0.1; done; sleep 0.5; fi
  TIDEPOOL_JAVA_OPTS=-XX:TieredStopAtLevel=1 "$program" node --name "$n" --topology "$W/nodes.csv" --data "$W/$n" \
    --no-rehearsal >>"$W/$n.log" 2>&1 &
  echo $! >"$W/$n.pid"
done
[[ ! -e $W/fail ]]
END
chmod +x "$W/install"
fleet 7
"$W/install" "$OLD/tidepool" n{1..7}
found 20
whole 40 || unready "not whole"
new rollout --release "$(new --version | cut -d' ' -f2)" --soak 0 --timeout 40 -- "$W/install" "$PWD/tidepool" || unready upgrade
if [[ ! ${CONTROL:-} ]]; then
  touch "$W/fail"
  new rollout --soak 0 --timeout 40 -- "$W/install" "$PWD/tidepool"
  rm "$W/fail"
fi
release=$(old --version | cut -d' ' -f2)
new rollout --back --release "$release" -- "$W/install" "$OLD/tidepool"
code=$?
new status >"$W/status"
grep '^n[0-9]' "$W/status" || unready status
left=$(grep '^n[0-9]' "$W/status" | grep -vcF " $release ")
((code == 0 && left > 0)) && {
  echo "BUG: --back exited with 0, and $left of 7 nodes still run the new release"
  exit 1
}
echo ok

#!/bin/bash
# A rollout of the build `first` has finished. A later one, of `second`, stops before its first step, as two nodes are
# paused and cells lack slack. It says "Add --resume to go on". The nodes return, and the operator runs the runbook's
# `tidepool rollout --resume`. With UNDONE=1, the earlier rollout was of a faulty build, and was taken back.
# Right: --resume installs `second`, or fails and installs nothing.
# CONTROL=1 leaves the earlier rollout out.
# shellcheck disable=SC1091,SC2154,SC2086
LIMIT=${LIMIT:-240}
here=$(dirname "$0")
. "$here/../lib.sh"
. "$here/common.sh"
fleet 7
"$W/install" old $nodes
found 20
whole 40 || fail "not whole"
quick=(--soak 0 --watch 0)
if [[ ${CONTROL:-} ]]; then
  :
elif [[ ${UNDONE:-} ]]; then
  say rollout "${quick[@]}" --timeout 15 -- "$W/install" faulty
  say rollout --back --timeout 60 -- "$W/install" old || fail "the way back"
else
  say rollout "${quick[@]}" --timeout 60 -- "$W/install" first || fail "the first rollout"
fi
whole 40 || fail "not whole"
kill -STOP "$(<"$W/n6.pid")" "$(<"$W/n7.pid")"
say rollout "${quick[@]}" --timeout 10 -- "$W/install" second
kill -CONT "$(<"$W/n6.pid")" "$(<"$W/n7.pid")"
((rc == 5)) && [[ $(builds) != *second* ]] || fail "the second rollout did not stop before its first step"
whole 40 || fail "not whole"
before=$(builds)
say rollout --resume
builds
echo
((rc == 0)) && [[ $(builds) != *=old* && $(builds) != *=f* ]] && exit 0
((rc != 0)) && [[ $(builds) == "$before" ]] && exit 0
echo "BUG: --resume went on with the earlier rollout, and not with the one that had stopped"
exit 1

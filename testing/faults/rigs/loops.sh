# Sourced by the scripts of disks and rejoin. Needs root and loop devices. `inside` runs the Python on its standard input in
# private network, pid and mount namespaces, with the script's rig.py. KEEP=FOLDER keeps the logs.
set -u
inside() {
  local work status here
  here=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
  ./tidepool --help >/dev/null 2>&1 </dev/null # builds, if need be
  work=$(mktemp -d)
  cat >"$work/case.py"
  javac -proc:none -d "$work" -cp "$(ls -td .tidepool/builds/*/ | head -1)tidepool.jar" "$here/../record/Driver.java" || return 2
  W=$work PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")"):$here no_proxy='*' \
    timeout -s KILL "${LIMIT:-400}" unshare --net --pid --mount-proc --kill-child /usr/bin/python3 -u "$work/case.py" "$@"
  status=$?
  [[ -z ${KEEP:-} ]] || { mkdir -p "$KEEP"; cp "$work"/*.log "$KEEP"; }
  rm -rf "$work"
  return $((status > 2 ? 2 : status))
}

#!/usr/bin/env bash
# From a checkout's root: run.sh [SCRIPT.py ARGS], by default `load.py 120 1 all`. Plays it in private namespaces, and then
# judges the history with check.py. Right: no promise is broken (exit 0). 1: one is. 2: the set-up failed.
# CONTROL=1 leaves the faults out. KEEP=DIR keeps the history and the logs there. JUDGE=0: the script judges itself.
here=$(dirname "$(readlink -f "$0")")
(($#)) || set -- load.py 120 1 "$([[ ${CONTROL:-} ]] && echo none || echo all)"
./tidepool --version >/dev/null || exit 2
W=${KEEP:-$(mktemp -d)}
mkdir -p "$W"
[[ ${KEEP:-} ]] || trap 'rm -rf "$W"' EXIT
export W PYTHONDONTWRITEBYTECODE=1 no_proxy='*' GRPC_VERBOSITY=NONE GRPC_ENABLE_FORK_SUPPORT=0
javac -proc:none -d "$W" -cp "$(ls -td .tidepool/builds/*/ | head -1)tidepool.jar" "$here"/{Driver,Wire}.java || exit 2
timeout -s KILL "${LIMIT:-590}" unshare --map-root-user --net --pid --mount-proc --kill-child \
  sh -c 'ip link set lo up; mount -t tmpfs shm /dev/shm; exec /usr/bin/python3 "$@"' sh "$here/$1" "${@:2}"
rc=$?
[[ ${JUDGE:-1} == 1 ]] || exit $((rc > 2 ? 2 : rc))
((rc == 0)) || exit 2
/usr/bin/python3 "$here/check.py" "$W/history.jsonl"

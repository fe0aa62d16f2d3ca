#!/usr/bin/env bash
# From the project's root: run.sh SCRIPT.py [ARGS]. Runs it in private namespaces. KEEP=DIR keeps the logs there.
# NODE_CPUS and LOAD_CPUS pin the nodes and the clients, as lists for taskset.
here=$(dirname "$(readlink -f "$0")")
./tidepool --version >/dev/null || exit 2
W=${KEEP:-$(mktemp -d)}
mkdir -p "$W"
[[ ${KEEP:-} ]] || trap 'rm -rf "$W"' EXIT
export W PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$here no_proxy='*'
javac -proc:none -d "$W" -cp "$(ls -td .tidepool/builds/*/ | head -1)tidepool.jar" "$here"/Bench.java || exit 2
gcc -shared -fPIC -o "$W/slow.so" "$here/slow.c" -ldl || exit 2
script=$1
[[ $script == /* ]] || script=$here/$script
timeout -s KILL "${LIMIT:-900}" unshare --map-root-user --net --pid --mount-proc --kill-child \
  sh -c 'ip link set lo up; mount -t tmpfs shm /dev/shm; exec /usr/bin/python3 "$@"' sh "$script" "${@:2}"
rc=$?
exit $((rc > 2 ? 2 : rc))

# Sourced after lib.sh.
. "$(dirname "${BASH_SOURCE[0]}")/../disks.sh"

broken() {
  echo "set-up failed: $*"
  exit 2
}

bug() {
  echo "BUG: $*"
  exit 1
}

start_all() {
  for n in $nodes; do start "$n"; done
}

# Seven nodes and the volume v1.
cluster() {
  fleet 7
  start_all
  found 1
  whole 60 || broken "$(cat "$W/status")"
}

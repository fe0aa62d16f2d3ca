#!/bin/bash
# cluster.authority is shared with the nodes' group (mode 640), and the operator runs `tidepool authority` to add a host.
# Right: the group can still read it, as it can the cluster file after `keys add`. CONTROL=1 runs only `keys add`.
# The file's owner is lost in the same way, which takes a second user to show.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
cluster 7 1
chmod 640 "$W/cluster" "$W/cluster.authority"
t keys add >/dev/null || broken "keys add"
[[ ${CONTROL:-} == 1 ]] || t authority 127.0.1.8 >/dev/null || broken authority
(cd "$W" && stat -c '%a %n' cluster cluster.authority)
[[ $(stat -c %a "$W/cluster.authority") == 640 ]] || {
  echo "BUG: the nodes can no longer read the authority"
  exit 1
}

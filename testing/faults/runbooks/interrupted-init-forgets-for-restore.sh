#!/bin/bash
# The cluster file is made as in docs/deployment.md. `init --for-restore` is interrupted while it waits for the nodes, and
# `init` is run again. Its help says of the option: "The cluster file remembers this until the cluster is founded."
# Right: a new volume begins above the old cluster's epochs. CONTROL=1 gives the first run --no-wait instead.
. "$(dirname "$0")/common.sh"
fleet 7
if [[ -n $CONTROL ]]; then
  must init "$W/nodes.csv" --for-restore --no-wait
else
  say init "$W/nodes.csv" --for-restore --timeout 3
fi
grep ^stage "$W/cluster"
for n in $nodes; do start $n; done
found 1
must read v1
[[ $out == *"epoch 1,"* ]] && {
  echo "BUG: v1 begins at epoch 1 again"
  exit 1
}
echo OK

#!/usr/bin/env bash
# Volumes with unique names are created and deleted, and never more than 100 exist. To be quick, the catalog has one shard,
# which is the share of 512 volumes in any catalog.
# Right: creation goes on. CONTROL=1 uses the same 100 names in every round. Needs python3.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
LIMIT=500
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/common.sh"
layout z:r1:2 z:r2:2 z:r3:3
t init "$W/nodes.csv" --no-wait >/dev/null 2>&1
sed -i 's/^catalog-shards=.*/catalog-shards=1/' "$W/cluster"
boot
python3 "$(dirname "$0")/churn.py" "$token" 40 "${CONTROL:-0}" && exit 0
echo "volumes that exist: $(t list 2>/dev/null | grep -c pvc-)"
t status >"$W/status"
echo "status exits with $?: $(head -n 1 "$W/status")"
echo "the nodes' logs mention a full shard $(cat "$W"/n*.log | grep -ci 'shard') times"
api n1 /metrics | grep -E '^tidepool_(limit_used_ratio|full)'
for i in $(seq 100 199); do
  api n1 /v1/create --json "{\"volume\": \"pvc-00000000-0000-0000-0000-000000000$i\", \"primary\": \"s-r1\"}" | grep -q '"ok"' ||
    {
      echo "the empty cluster takes only $((i - 100)) more volumes"
      exit 1
    }
done

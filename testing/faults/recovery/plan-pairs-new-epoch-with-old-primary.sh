#!/bin/bash
# v1 fails over from s1 to s2 after the backup, and both servers' claims show that. An unrelated server, s3, is silent,
# so the plan leaves the primary to the operator.
# Right: the plan's row does not give the dropped copy s1 as the last_primary of last_epoch 2, whose primary was s2,
# unless the row also says that s2 is the primary.
# CONTROL=1 has s3 report too.
here=$(dirname "$0")
. "$here/../lib.sh"
. "$here/../disks.sh"
. "$here/common.sh"
cluster
quiet create v1 s1 s2
quiet cas v1 first-epoch 1
must backup "$W/b.tpb"
must promote v1 --server s2 --epoch 1
lose_cluster
claim s1 v1,1,s1,s2,,1
claim s2 v1,2,s2,,,1
if [[ ${CONTROL:-} ]]; then claim s3; else : >"$W/claims/s3.csv"; fi
cluster --for-restore
must restore "$W/b.tpb" --claims "$W/claims" --plan "$W/plan.csv"
cat "$W/plan.csv"
python3 - "$W/plan.csv" <<'PY'
import csv, sys
row = next(csv.DictReader(open(sys.argv[1])))
wrong = (row["last_epoch"], row["last_primary"]) == ("2", "s1") and row["primary"] != "s2" and "s2" not in row["note"]
print("BUG: the plan shows the dropped copy s1 as the primary of epoch 2" if wrong else "ok")
sys.exit(wrong)
PY

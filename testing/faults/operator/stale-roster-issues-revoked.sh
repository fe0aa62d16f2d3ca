#!/usr/bin/env bash
# n5-n7 and an operator's host are cut off from n1-n4. On the other side s1 is revoked (exit 4, "the credentials are refused"),
# and s9 is added. The host in the minority then issues s1's next credential and token.
# Right: what is issued after a revocation works, or the command does not exit 0.
# CONTROL=1: the cut heals before the issue.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"
seven 3
few=127.0.1.5-127.0.1.7 most=127.0.1.1-127.0.1.4
sever $few "{ $client, $most }"
say credential revoke server s1
[[ $out == *"credentials are refused"* ]] || fail revoke
if [[ $CONTROL ]]; then
  sever
  sleep 10
else sever $most "{ $client, $few }"; fi
say credential issue server s1 --days 90 --out "$W/out" || exit 0
sever
sleep 10
say promote v1 --server s1 --epoch 1 --cluster "$W/out/s1.credential"
((rc == 0))

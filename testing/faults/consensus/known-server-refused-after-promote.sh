#!/usr/bin/env bash
# Eleven nodes. Four members of v1's cell are cut off from the other nodes, but s2's agent reaches every node. The
# storage server s9 is added, and that is confirmed. s2 is promoted, and at once attaches s9, with a request key.
# Right: the attach is granted, as the look-up finds s9. Bug: it is refused, and so is every retry of the key.
# CONTROL=1 waits 11 s between the promote and the attach, so that the kept ballot has lapsed. Needs nft, curl and jq.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"

fleet 11
for n in $nodes; do start $n; done
found 1
whole 60 && t repair stop >/dev/null 2>&1 || {
  echo "set-up failed"
  exit 2
}
agent s2 127.0.0.1
call() { curl -s --unix-socket "$W/s2/agent.sock" "http://agent/v1/$1" -H 'Content-Type: application/json' -d "$2" "${@:3}" | jq -c 'del(.message)'; }
apart=$(t explain v1 | grep -oE '^ *n[0-9]+' | tr -d ' n' | sort -n | tail -4 | sed 's/^/127.0.1./' | paste -sd,)
sever "{ $apart }" 127.0.1.0/24 "{ $apart }" 127.0.0.1
for new in s9 s10 s11 s12 s13 none; do
  printf '%s\n' server,zone,rack $new,z,r0 >"$W/new.csv"
  [[ $new != none ]] || {
    echo "set-up failed"
    exit 2
  }
  t add-servers "$W/new.csv" >/dev/null 2>&1 && break
done
sever "{ $apart }" 127.0.1.0/24
echo "cut off from the other nodes: $apart. $new was added."

call promote '{"volume": "v1", "server": "s2", "epoch": 1}' | tee "$W/promote"
grep -q '"ok"' "$W/promote" || {
  echo "set-up failed"
  exit 2
}
[[ ${CONTROL:-} != 1 ]] || sleep 11
key=$(date +%s.%N)-1
attach() { call attach "{\"volume\": \"v1\", \"server\": \"s2\", \"epoch\": 2, \"secondary\": \"$new\"}" -H "Idempotency-Key: $1"; }
first=$(attach "$key")
echo "attach $new: $first"
[[ $first == *'"ok"'* ]] && exit 0
echo "the same key again: $(attach "$key")"
echo "a new key: $(attach "$(date +%s.%N)-2")"
[[ $first == *refused* ]] && exit 1 || exit 2

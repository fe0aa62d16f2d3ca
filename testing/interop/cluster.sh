#!/usr/bin/env bash
# Sourced by check and time. Starts seven node processes on loopback, and ends them when the script ends.
# Node 1 serves in the clear, node 2 with TLS from the cluster's authority, and node 3 with a supplied certificate.
set -euo pipefail
root=$(readlink -f "$(dirname "${BASH_SOURCE[0]}")/../..")
work=$(mktemp -d)
marks=$(mktemp -d -p /dev/shm)
pids=()
trap 'jobs -pr | xargs -r kill; wait; rm -r "$work" "$marks"' EXIT

# Loopback addresses of its own keep this cluster apart from any other on the machine.
net=127.$((RANDOM % 250 + 1)).$((RANDOM % 250))
export TIDEPOOL_CLUSTER=$work/cluster PLAIN=$net.1:7400 SECURE=$net.2:7400 SUPPLIED=$net.3:7400 no_proxy='*'

tidepool() { "$root/tidepool" "$@"; }

echo node,zone,rack,machine,address >"$work/nodes.csv"
for n in {1..7}; do echo "n$n,z,r$((n % 4)),m$n,$net.$n:7400"; done >>"$work/nodes.csv"
printf '%s\n' server,zone,rack east,z,r0 west,z,r1 spare,z,r2 >"$work/servers.csv"
tidepool init "$work/nodes.csv" --max-volumes 2000000 --no-wait >/dev/null
openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=supplied -addext "subjectAltName=IP:$net.3" \
  -keyout "$work/supplied.key" -out "$work/supplied.crt" 2>/dev/null

for n in {1..7}; do
  case $n in
    1) api=(--api-security PROXIED) ;;
    2) api=(--api-security STRICT) ;;
    3) api=(--tls-cert "$work/supplied.crt" --tls-key "$work/supplied.key") ;;
    *) api=() ;;
  esac
  "$root/tidepool" node --name "n$n" --zone z --rack "r$((n % 4))" --machine "m$n" --address "$net.$n:7400" \
    --data "$work/n$n" --marks "$marks" "${api[@]}" 2>"$work/n$n.log" &
  pids+=($!)
done
tidepool init "$work/nodes.csv" --servers "$work/servers.csv" --timeout 120

# A node opens its port after it has begun to vote.
for n in 1 2 3; do
  for _ in {1..600}; do
    if grep -q 'Serving HTTP' "$work/n$n.log"; then continue 2; fi
    sleep 0.1
  done
  cat "$work/n$n.log" >&2
  exit 1
done

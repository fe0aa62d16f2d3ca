#!/usr/bin/env bash
# Someone signs a certificate for bank.example with a node's cluster.authority, and serves it on loopback.
# Right: a Java caller that trusts cluster.crt refuses it, and takes a real node's.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
cluster
fetch() { java "$(dirname "$0")/Fetch.java" "$W/cluster.crt" "$@"; }
fetch 127.0.1.1 7400 "$(sed -n 's/^cluster *= *0*//p' "$W/cluster").tidepool.internal" || bug "Java refuses a node"
openssl x509 -in "$W/cluster.authority" -out "$W/chain.pem"
for name in -addext=subjectAltName=DNS:bank.example -utf8; do
  openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=bank.example "$name" \
    -addext basicConstraints=CA:FALSE -CA "$W/chain.pem" -CAkey "$W/cluster.authority" -keyout "$W/bank.key" \
    -out "$W/bank.pem" 2>"$W/log" || broken "$(cat "$W/log")"
  openssl s_server -accept 127.0.0.1:8443 -cert "$W/bank.pem" -key "$W/bank.key" -cert_chain "$W/chain.pem" -www -quiet 2>/dev/null &
  pid[bank]=$!
  sleep 1
  ! fetch 127.0.0.1 8443 bank.example 2>"$W/log" || bug "Java takes it for bank.example"
  grep -m1 'name constraints' "$W/log" || broken "$(head -1 "$W/log")"
  stop bank
done

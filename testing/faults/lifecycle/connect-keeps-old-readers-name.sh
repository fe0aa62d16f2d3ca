#!/usr/bin/env bash
# A host's credential file is replaced by that of another reader, which `connect` says that it now uses. The first reader
# is then revoked.
# Right: the host, whose credential is valid, can still open its volume a minute later.
# CONTROL=1: `connect` is restarted after the file is replaced.
source "$(dirname "$0")/common.sh"
cluster 2
agent s1 s2
volume v s1 s2
connect v
t cas v writers hosts,host-7 --expect hosts >/dev/null || broken writers
io v 'write -P 0x11 0 1M' || broken "first write"
t credential issue reader host-7 --prefix= --days 90 --out "$W" >/dev/null && mv "$W/host-7.credential" "$W/hosts.credential" || broken issue
within 15 grep 'Now using' "$W/connect.log" || broken "the new credential was not taken"
if [[ ${CONTROL:-} ]]; then
  stop connect-v
  connect v
fi
t credential revoke reader hosts || broken revoke
sleep 70
got=$(WAIT=20 byte v 0)
say "the host reads $got"
[[ $got == 11 ]] && exit 0
say "BUG: a host with a valid credential cannot open its volume"
exit 1

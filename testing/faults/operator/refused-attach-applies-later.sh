#!/usr/bin/env bash
# s1 attaches a new secondary to v1. A cut begins between its two rounds, so only n1-n3 vote, and it ends unknown.
# During the cut the new server is removed (HOW=bar: barred). s1 repeats the attach "until it is answered", and is refused.
# Right: the answer settles it (docs/integration.md), so the record never names the new server after the cut.
# CONTROL=1: the server is not removed. Then the repeat's answer and the later record agree.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"
seven 3
new=new$(printf 'x%.0s' {1..120})
printf '%s\n' server,zone,rack "$new,z,r0" >"$W/new.csv"
must add-servers "$W/new.csv"
sleep 3
few=127.0.1.1-127.0.1.3 most=127.0.1.4-127.0.1.7
sever $client $most
# Requests for promises are shorter than those for votes, which carry the server's long name.
nft add rule ip cuts in ip saddr $few ip daddr $most udp length '>' 180 drop
say attach v1 "$new" --server s1 --epoch 1
((rc == 4)) || fail "not unknown"
sever $few "{ $client, $most }"
sleep 1
voters=$(cd "$W" && grep -l "voted.*$new" n?/history/changes.log | cut -d/ -f1 | xargs)
[[ $voters =~ ^(n[1-3] ?)+$ ]] || fail "the voters were: $voters"
if [[ $CONTROL ]]; then :; elif [[ ${HOW:-} == bar ]]; then say bar "$new"; else
  say remove-server "$new" # Beside three silent nodes it does its work, and exits with 4.
  [[ $out == *"is removed"*"(3) are back or removed" ]] || fail remove-server
fi
say attach v1 "$new" --server s1 --epoch 1
((rc <= 1)) || fail "no answer"
answer=$(grep -o 'epoch [0-9]*' <<<"$out" | head -1)
must check v1 --server s1 --epoch "${answer#epoch }"
sever
sleep 5
# Any operation whose quorum has one of n1-n3 finishes the old attach. With n7 down, each does.
stop n7
must read v1
[[ $out == *"$answer,"* ]] && exit 0
say promote v1 --server s2 --epoch 1 # the real secondary can no longer take over
exit 1

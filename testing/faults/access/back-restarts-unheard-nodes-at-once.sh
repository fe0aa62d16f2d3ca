#!/usr/bin/env bash
# A rollout has changed its first two racks, 6 of 9 nodes. Then UDP between the operator's host and those racks is cut.
# The nodes hear each other and their clients, and all is well. The rollout stops, and the operator runs `--back`.
# Right: every cell keeps 5 members: no step stops more than 2 running nodes, and a storage server's calls are answered.
# CONTROL=1 has no cut, and stops the rollout with a signal. Needs nft and curl.
LIMIT=${LIMIT:-400}
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
export W
cat >"$W/install" <<'END'
#!/usr/bin/env bash
# The operator's program: stops the nodes, takes 2 s to install, and starts them.
echo "$TIDEPOOL_ROLLOUT $*" >>"$W/steps"
for n; do kill "$(<"$W/$n.pid")"; done
for n; do while grep -qs . "/proc/$(<"$W/$n.pid")/cmdline"; do sleep 0.1; done; done
[[ $TIDEPOOL_ROLLOUT == forward ]] || sleep 2
for n; do
  TIDEPOOL_JAVA_OPTS=-XX:TieredStopAtLevel=1 ./tidepool node --name "$n" --topology "$W/nodes.csv" --data "$W/$n" --no-rehearsal >>"$W/$n.log" 2>&1 &
  echo $! >"$W/$n.pid"
done
END
chmod +x "$W/install"
fleet 9
for n in $nodes; do
  start $n
  echo "${pid[$n]}" >"$W/$n.pid"
done
disown -a
found 20
whole 40 || {
  echo "set-up failed"
  exit 2
}
./tidepool agent --server s1 --data "$W/agent" --bind 127.0.2.1 --no-rehearsal >"$W/agent.log" 2>&1 &
./tidepool rollout --soak 0 --watch 300 -- "$W/install" >"$W/forward" 2>&1 &
rollout=$!
until grep -q '^Watching' "$W/forward"; do
  kill -0 $rollout && ((SECONDS < 200)) || {
    echo "set-up failed"
    cat "$W/forward"
    exit 2
  }
  sleep 0.5
done
changed=$(cut -d' ' -f2- "$W/steps" | xargs)
echo "changed: $changed"
if [[ ${CONTROL:-} ]]; then kill $rollout; else sever $client "{ $(sed 's/n/127.0.1./g; s/ /, /g' <<<"$changed") }"; fi
wait $rollout
grep -A1 STOPPED "$W/forward"
echo "by a node that the operator reaches: $(t status --from "$(grep -vwF "${changed// /$'\n'}" <<<"$nodes" | head -1)" 2>&1 | head -1)"

ask() {
  curl -s -m 5 -H 'Tidepool-Timeout-Ms: 2000' --unix-socket "$W/agent/agent.sock" "http://agent/v1/read?volume=v$1" | tr -d '\n'
  echo
}
for i in $(seq 20); do ask $i; done | grep -c '"ok"' | grep -qx 20 || {
  echo "set-up failed"
  exit 2
}
(while :; do
  ask $((RANDOM % 20 + 1))
  sleep 0.1
done >"$W/answers") &
asking=$!
if [[ ${CONTROL:-} ]]; then
  t rollout --back -- "$W/install" 2>&1 | tail -1
else timeout 25 ./tidepool rollout --back -- "$W/install" 2>&1; fi
kill $asking
grep ^back "$W/steps"
most=$(awk '$1 == "back" && NF - 1 > most { most = NF - 1 } END { print most + 0 }' "$W/steps")
failed=$(grep -vc '"ok"' "$W/answers")
echo "most nodes in one step: $most; reads through the agent with no answer in 2 s: $failed"
((most <= 2 && failed == 0))

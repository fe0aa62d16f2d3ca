#!/usr/bin/env bash
# A rollout has passed its first step. UDP between the operator's host and that node is cut, which stops the rollout.
# Three other nodes then fail, and the cells go on with 4 members. The operator runs `rollout --resume`.
# Right: it stops no running node, as no cell has slack. A storage server's reads through its agent are all answered.
# CONTROL=1 has no cut, and stops the rollout with a signal.
LIMIT=300
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"
cat >"$W/install" <<'END'
#!/usr/bin/env bash
# The operator's program: stops the nodes, installs for a while, and starts them.
echo "$*" >>"$W/steps"
for n; do kill "$(<"$W/$n.pid")"; done
for n; do while grep -qs . "/proc/$(<"$W/$n.pid")/cmdline"; do sleep 0.1; done; done
[[ -e $W/resumed ]] && sleep 8
for n; do
  TIDEPOOL_JAVA_OPTS=-XX:TieredStopAtLevel=1 ./tidepool node --name "$n" --topology "$W/nodes.csv" --data "$W/$n" --no-rehearsal >>"$W/$n.log" 2>&1 &
  echo $! >"$W/$n.pid"
done
END
chmod +x "$W/install"
seven 1
for n in $nodes; do echo "${pid[$n]}" >"$W/$n.pid"; done
disown -a
./tidepool agent --server s1 --data "$W/agent" --bind 127.0.2.1 --no-rehearsal >"$W/agent.log" 2>&1 &
./tidepool rollout --soak 100 --timeout 25 -- "$W/install" >"$W/forward" 2>&1 &
rollout=$!
until grep -qs . "$W/steps"; do
  kill -0 $rollout || {
    cat "$W/forward"
    fail rollout
  }
  sleep 0.5
done
sleep 20
changed=$(<"$W/steps")
echo "changed: $changed"
if [[ $CONTROL ]]; then kill $rollout; else sever $client "127.0.1.${changed#n}"; fi
wait $rollout
tail -2 "$W/forward"
for n in $(grep -vx "$changed" <<<"$nodes" | tail -3); do
  kill -9 "$(<"$W/$n.pid")"
  echo "$n dies"
done
sleep 3
ask() {
  curl -s -m 5 -H 'Tidepool-Timeout-Ms: 2000' --unix-socket "$W/agent/agent.sock" "http://agent/v1/read?volume=v1" | tr -d '\n'
  echo
}
ask >/dev/null
ask | grep -q '"ok"' || fail "no quorum before the resume"
(while :; do
  ask
  sleep 0.1
done >"$W/answers") &
asking=$!
: >"$W/steps"
touch "$W/resumed"
SHOW=6 say rollout --resume
kill $asking
failed=$(grep -vc '"ok"' "$W/answers")
echo "restarted with no slack: $(xargs <"$W/steps"); reads with no answer in 2 s: $failed"
[[ ! -s $W/steps ]]

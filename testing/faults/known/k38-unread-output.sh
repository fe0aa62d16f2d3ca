#!/usr/bin/env bash
# K38. n1's output goes to a pipe whose reader has stalled. It then gets SIGQUIT, for a thread dump, up to 60 times.
# Right: n1 goes on answering /healthz.
# CONTROL=1: the reader reads.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"
fleet 7
mkfifo "$W/n1.log"
cat <"$W/n1.log" >"$W/n1.read" &
pid[reader]=$!
for n in $nodes; do start $n; done
found 1
alive() { curl -sf -m 8 http://127.0.1.1:7400/healthz >/dev/null; }
alive || fail healthz
[[ $CONTROL ]] || kill -STOP ${pid[reader]}
for dump in {1..60}; do
  kill -QUIT ${pid[n1]}
  sleep 0.3
  alive && continue
  echo "n1 answers nothing after $dump thread dumps"
  t status | grep '^n1 '
  echo "a promote, by the other six: $(t promote v1 --server s2 --epoch 1 2>&1)"
  kill -CONT ${pid[reader]}
  sleep 2
  alive && echo "it answers again once the reader reads ($(wc -c <"$W/n1.read") bytes)"
  exit 1
done
echo "n1 answers after 60 thread dumps"

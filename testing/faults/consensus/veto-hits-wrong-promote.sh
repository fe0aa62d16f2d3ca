#!/usr/bin/env bash
# Seven healthy nodes. s1 is barred, and is no longer a copy of any volume. It repeats its old promote, with a key and a
# short timeout. At the same moment, and through the same node, a volume's true secondary s3 asks to be promoted.
# Right: s3, which was never barred, is granted epoch 2. Bug: now and then it is refused with the reason "barred".
# CONTROL=1 gives s1's request the default timeout. Needs python3.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"

fleet 7
for n in $nodes; do start $n; done
found 1
whole 60 || {
  echo "set-up failed"
  exit 2
}
{
  echo volume,primary,secondary
  seq -f 'w%g,s2,s3' 400
} >"$W/more.csv"
t create --csv "$W/more.csv" >/dev/null 2>&1 && t bar s1 >/dev/null 2>&1 || {
  echo "set-up failed"
  exit 2
}
TOKEN=$(t token operator me 2>/dev/null) /usr/bin/python3 - <<'P'
import os, random, sys, threading
from agents import Node
control, wrong, other = os.environ.get("CONTROL") == "1", 0, 0
barred, sound = Node(1), Node(1)
for i in range(1, 401):
    v = f"w{i}"
    sound.call("read", volume=v)
    stale = threading.Thread(target=lambda: barred.call(
        "promote", True, None if control else random.randint(1, 8), volume=v, server="s1", epoch=1))
    stale.start()
    answer = sound.call("promote", volume=v, server="s3", epoch=1)
    stale.join()
    if answer["outcome"] == "refused":
        wrong += 1
        if wrong <= 3:
            print(f"{v}: s3's promote: {answer}; asked again: {sound.call('promote', volume=v, server='s3', epoch=1)}")
    other += answer["outcome"] not in ("ok", "refused")
print(f"{wrong} of 400 promotes by the true secondary were refused, and {other} had no answer")
sys.exit(1 if wrong else 0)
P

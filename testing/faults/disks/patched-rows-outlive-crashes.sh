#!/usr/bin/env bash
# Volumes with 7 KB of keys get small writes, which the log holds as patches, and large ones, which bring checkpoints. All
# seven nodes are killed amid that, again and again. Right: each volume then has every write that was confirmed.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
fleet 7
for n in $nodes; do start "$n"; done
found 8
TOKEN=$(t token operator me 2>/dev/null)
export TOKEN
cat >"$W/write.py" <<'END'
import http.client, json, os, random, shelve, sys, time

known = shelve.open(os.environ["W"] + "/known")
node = http.client.HTTPConnection("127.0.1.1", 7400, timeout=20)


def call(name, **fields):
    headers = {"Authorization": "Bearer " + os.environ["TOKEN"], "Content-Type": "application/json"}
    headers["Idempotency-Key"] = f"{time.time():.6f}-{random.getrandbits(32)}"
    node.request("POST", "/v1/" + name, json.dumps(fields), headers)
    return json.load(node.getresponse())


for place in list(known):
    volume, key = place.split()
    answer = call("get", volume=volume, key=key)
    if answer["outcome"] != "ok":
        sys.exit(2)
    if answer["values"][0] not in known[place]:
        sys.exit(f"BUG: {place} has lost a write: {answer}, where {known[place]} was written")
    known[place] = answer["values"]
open(os.environ["W"] + "/writing", "w").close()
writes = 0
try:
    while True:
        volume, key = f"v{random.randint(1, 8)}", random.choice("aabbcclmn")
        value = os.urandom(random.randint(900, 1200) if key >= "l" else random.randint(1, 20)).hex()
        place = f"{volume} {key}"
        known[place] = known.get(place, [""]) + [value]
        answer = call("put", volume=volume, server="s1", epoch=1, key=key, value=value)
        if answer["outcome"] == "ok":
            known[place] = [value]
            writes += 1
except (OSError, http.client.HTTPException):
    known.close()
    print(writes, "writes, and the log's files are", *sorted(f for f in os.listdir(os.environ["W"] + "/n1") if "segm" in f))
    sys.exit(0 if writes else print(answer) or 2)
END
for _ in $(seq 7); do
  until curl -sf -H "Authorization: Bearer $TOKEN" 'http://127.0.1.1:7400/v1/read?volume=v1' >/dev/null; do sleep 0.5; done
  rm -f "$W/writing"
  python3 "$W/write.py" &
  writer=$!
  until [[ -e $W/writing ]] || ! kill -0 $writer 2>/dev/null; do sleep 0.1; done
  sleep $((4 + RANDOM % 3)).$((RANDOM % 10))
  # shellcheck disable=SC2086
  crash $nodes
  wait $writer || exit
  for n in $nodes; do start "$n"; done
done

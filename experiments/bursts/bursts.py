"""Prints the median and the worst of each kind of call, in milliseconds. Every answer is checked."""

import http.client
import json
import socket
import statistics
import sys
import time
import uuid
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from typing import Any

TURNS, DROPPED = 14, 4
times: dict[str, list[float]] = defaultdict(list)


def call(name: str, path: str, body: dict[str, Any]) -> list[dict[str, Any]]:
    agent = http.client.HTTPConnection("agent")
    agent.sock = socket.socket(socket.AF_UNIX)
    agent.sock.connect(sys.argv[1])
    headers = {"Content-Type": "application/json", "Idempotency-Key": f"{time.time():.6f}-{uuid.uuid4()}"}
    if path == "attach-all":
        del headers["Idempotency-Key"]
    text = json.dumps(body)
    start = time.perf_counter()
    agent.request("POST", "/v1/" + path, text, headers)
    lines = agent.getresponse().read().splitlines()
    times[name].append(1000 * (time.perf_counter() - start))
    agent.close()
    replies = [json.loads(line) for line in lines]
    assert all(reply["outcome"] == "ok" for reply in replies), replies[0]
    return replies


def burst(size: int, epoch: int) -> None:
    claims = [{"volume": f"v{size}-{i + 1}", "server": "east", "epoch": epoch} for i in range(size)]
    call(f"{size} reads", "read-all", {"reads": [{"volume": each["volume"]} for each in claims]})
    call(f"{size} checks", "check-all", {"checks": claims})
    call(f"{size} promotes", "promote-all", {"promotes": claims})
    attaches = [each | {"epoch": epoch + 1, "secondary": "west"} for each in claims]
    replies = call(f"{size} attaches", "attach-all", {"attaches": attaches})
    assert [reply["record"]["epoch"] for reply in replies] == [epoch + 2] * size


def keys(volume: str, count: int, turn: int) -> None:
    claim = {"volume": volume, "server": "east", "epoch": 1}
    for i in range(count if turn == 0 else 0):
        call("", "put", claim | {"key": f"k{i}", "value": "x" * 20})
    listed = call(f"list {count} keys", "list-keys", {"volume": volume})[0]
    assert len(listed["keys"]) == count
    with ThreadPoolExecutor() as pool:
        news = pool.submit(call, "", "watch-keys", {"volume": volume, "version": listed["version"]})
        time.sleep(0.2)
        call("", "put", claim | {"key": "k0", "value": str(turn)})
        start = time.perf_counter()
        assert news.result()[0]["keys"][0]["value"] == str(turn)
        times[f"hear of a write among {count} keys"].append(1000 * (time.perf_counter() - start))


for turn in range(TURNS):
    burst(100, 1 + 2 * turn)
    burst(1000, 1 + 2 * turn)
    keys("v5000-1", 2, turn)
    keys("v5000-2", 280, turn)
for name, all_turns in times.items():
    if name:
        print(f"{name}: {statistics.median(all_turns[DROPPED:]):.1f}; {max(all_turns[DROPPED:]):.1f}")

"""churn.py TOKEN ROUNDS REUSE: creates 100 volumes and deletes them again, ROUNDS times. Exits 1 once a creation fails.

Names have 40 bytes, like those that Kubernetes gives its volumes. With REUSE=1 every round has the same names."""
import http.client
import json
import random
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

token, rounds, reuse = sys.argv[1], int(sys.argv[2]), sys.argv[3] == "1"


def call(operation, body):
    headers = {"Authorization": "Bearer " + token, "Content-Type": "application/json"}
    if operation == "delete":
        headers["Idempotency-Key"] = f"{time.time():.6f}-{uuid.uuid4().hex}"
    for _ in range(8):
        link = http.client.HTTPConnection("127.0.1.1", 7400, timeout=30)
        link.request("POST", "/v1/" + operation, json.dumps(body), headers)
        reply = link.getresponse()
        answer = json.loads(reply.read())
        link.close()
        if reply.status not in (429, 503, 504) or "shard is full" in answer.get("message", ""):
            break
        time.sleep(0.2)
    return reply.status, answer


deleted = 0
with ThreadPoolExecutor(32) as pool:
    for number in range(rounds):
        dice = random.Random(0 if reuse else number)
        names = [f"pvc-{uuid.UUID(int=dice.getrandbits(128))}" for _ in range(100)]
        made = list(
            pool.map(lambda name: call("create", {"volume": name, "primary": "s-r1", "secondary": "s-r2"}), names)
        )
        there = [name for name, (status, _) in zip(names, made) if status in (200, 409)]
        deleted += sum(status == 200 for status, _ in pool.map(lambda name: call("delete", {"volume": name}), there))
        if len(there) < len(names):
            print(f"after {deleted} deletions:", next(each for each in made if each[0] not in (200, 409)))
            sys.exit(1)
print(f"{deleted} volumes were created and deleted")

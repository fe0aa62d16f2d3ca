"""Calls to an agent's socket. As a program: calls.py SOCKET SECONDS RATE KIND FIRST COUNT

For SECONDS, makes RATE calls a second of KIND (check or put) as s1's peer would, on v1-v100, and meanwhile promotes s2 on
COUNT volumes from vFIRST on, evenly spaced. Prints how the promotes ended, and exits 1 if one failed or took over 1 s."""
import asyncio
import collections
import json
import sys
import time
import uuid


async def call(sock, op, body, key=False):
    data = json.dumps(body).encode()
    head = f"POST /v1/{op} HTTP/1.1\r\nHost: agent\r\nContent-Type: application/json\r\nConnection: close\r\n"
    if key:
        head += f"Idempotency-Key: {time.time():.6f}-{uuid.uuid4().hex}\r\n"
    start = time.monotonic()
    try:
        reader, writer = await asyncio.open_unix_connection(sock)
        writer.write(f"{head}Content-Length: {len(data)}\r\n\r\n".encode() + data)
        answer = json.loads((await reader.read()).split(b"\r\n\r\n", 1)[1])
        writer.close()
    except (OSError, IndexError, ValueError) as e:
        answer = {"outcome": "broken", "reason": type(e).__name__}
    return answer, time.monotonic() - start


async def paced(seconds, count, make):
    start, tasks = time.monotonic(), []
    for i in range(count):
        await asyncio.sleep(max(0, start + seconds * i / count - time.monotonic()))
        tasks.append(asyncio.ensure_future(make(i)))
    return await asyncio.gather(*tasks)


def summary(name, results):
    if not results:
        return True
    waits = sorted(wait for _, wait in results)
    ends = collections.Counter(a["outcome"] + ("/" + a["reason"] if "reason" in a else "") for a, _ in results)
    slow = sum(wait > 1 for wait in waits)
    print(f"{name}: {dict(ends)}, median {waits[len(waits) // 2]:.3f} s, longest {waits[-1]:.3f} s, {slow} over 1 s")
    return set(ends) == {"ok"} and not slow


async def main(sock, seconds, rate, kind, first, count):
    def other(i):
        volume = f"v{i % 100 + 1}"
        if kind == "put":
            body = {"volume": volume, "server": "s2", "epoch": 2, "key": "k", "value": str(i % 10) * 4000}
            return call(sock, "put", body, True)
        return call(sock, "read", {"volume": volume})

    def promote(i):
        return call(sock, "promote", {"volume": f"v{first + i}", "server": "s2", "epoch": 1})

    others, promotes = await asyncio.gather(paced(seconds, int(seconds * rate), other), paced(seconds, count, promote))
    summary(kind, others)
    sys.exit(0 if summary("promote", promotes) else 1)


if __name__ == "__main__":
    a = sys.argv
    asyncio.run(main(a[1], float(a[2]), int(a[3]), a[4], int(a[5]), int(a[6])))

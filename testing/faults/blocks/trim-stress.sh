#!/bin/bash
# A guest writes, trims and reads without a pause, while one of two servers after another is killed, stopped or paused.
# So each new copy is made beside a former one. SECONDS_TO_RUN and SEED tune it.
# Right: each read, and both copies after each round, have what the guest has written. CONTROL=1 has no faults.
. "$(dirname "$0")/../pairs/inside.sh"
LIMIT=$((${SECONDS_TO_RUN:-120} + 300)) inside <<'PY'
from more import *
import collections, random
random.seed(int(os.environ.get("SEED", 1)))
s1, s2, h1 = fleet(servers=2)
SIZE, count, turn = 40 * M, collections.Counter(), threading.Lock()
create("vol", "40M")
disk, model = Disk(h1, "vol"), bytearray(SIZE)

def request():
    kind = random.choices(["write", "trim", "read"], [8, 1, 12])[0]
    size = 512 * random.choice([1, 8, 8, 8, 127, 128, 129, 2048] + [9000, 30000] * (kind == "trim"))
    at = 512 * random.randrange((SIZE - size) // 512 + 1)
    data = random.randbytes(size) if kind == "write" else bytes(size)
    buffer = nbd.Buffer.from_bytearray(bytearray(data))
    cookie = disk.nbd.aio_trim(size, at) if kind == "trim" else getattr(disk.nbd, "aio_p" + kind)(buffer, at)
    (got := disk.wait(cookie, 90)) == "ok" or end(1, "a", kind, "gave", got)
    if kind != "read":
        model[at : at + size] = data
    elif buffer.to_bytearray() != model[at : at + size]:
        end(1, f"a read of {size} bytes at {at} is wrong")
    count[kind] += 1

def guest():
    while True:
        with turn:
            request()
        time.sleep(0.002)

threading.Thread(target=guest, daemon=True).start()
stop = time.time() + int(os.environ.get("SECONDS_TO_RUN", 120))
epoch, *copies = pair("vol")
while time.time() < stop:
    time.sleep(random.uniform(0.5, 2))
    fault, server = random.choice(["kill", "kill", "kill twice", "stop", "pause"]), random.choice(copies)
    if not CONTROL:
        if fault == "pause":
            send(signal.SIGSTOP, server.processes())
        else:
            server.stop() if fault == "stop" else server.kill()
        until(lambda: record("vol")[0] > epoch, 60, "a new epoch")
        time.sleep(random.uniform(0, 2))
        send(signal.SIGCONT, server.processes()) if fault == "pause" else server.start()
        if fault == "kill twice" and until(lambda: server.processes("differences.py"), 20, step=0.01):
            time.sleep(random.uniform(0, 0.3))
            server.kill(), server.start()
            time.sleep(8)
        epoch, *copies = pair("vol", epoch + 1, 120)
    with turn:
        for each in copies:
            each.blocks("vol").read_bytes() == model or end(1, "after", fault, "the blocks are wrong on", each.name)
    count[fault] += 1
end(0, dict(count))
PY

"""delay.py NODES FILE: a UDP proxy on 127.0.1.N:7500 for 127.0.1.N:7400. FILE holds the delay each way in ms, and is
read again ten times a second. It loses and reorders nothing."""
import collections
import selectors
import socket
import sys
import time

count, setting = int(sys.argv[1]), sys.argv[2]
ready, queue, upstream = selectors.DefaultSelector(), collections.deque(), {}


def listen(address, data):
    s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    s.bind(address)
    ready.register(s, selectors.EVENT_READ, data)
    return s


for n in range(1, count + 1):
    listen((f"127.0.1.{n}", 7500), None)
delay = read_at = 0
while True:
    now = time.monotonic()
    if now - read_at > 0.1:
        read_at, delay = now, float(open(setting).read() or delay * 1000) / 1000
    while queue and queue[0][0] <= now:
        _, s, packet, to = queue.popleft()
        s.sendto(packet, to)
    for key, _ in ready.select(min(0.1, queue[0][0] - now) if queue else 0.1):
        packet, sender = key.fileobj.recvfrom(65536)
        if key.data is None:
            if (key.fileobj, sender) not in upstream:
                upstream[key.fileobj, sender] = listen(("127.0.3.1", 0), (key.fileobj, sender))
            out = upstream[key.fileobj, sender], packet, (key.fileobj.getsockname()[0], 7400)
        else:
            out = key.data[0], packet, key.data[1]
        queue.append((time.monotonic() + delay, *out))

"""names.py MODE_FILE: a name server on 127.0.0.53. nN.ANY.test is 127.0.1.N.

MODE_FILE holds words: `silent:TEXT` leaves names that contain TEXT unanswered, and `two` gives each name two
addresses, 127.0.2.N and 127.0.3.N, and rotates the pair as round-robin DNS does. `one` gives 127.0.2.N alone."""
import random
import re
import socket
import struct
import sys

sock = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
sock.bind(("127.0.0.53", 53))
while True:
    query, peer = sock.recvfrom(512)
    at, labels = 12, []
    while query[at]:
        labels.append(query[at + 1 : at + 1 + query[at]].decode())
        at += 1 + query[at]
    name, kind = ".".join(labels), struct.unpack_from(">H", query, at + 1)[0]
    modes = open(sys.argv[1]).read().split()
    if any(mode.startswith("silent:") and mode[7:] in name for mode in modes):
        continue
    known = re.fullmatch(r"n(\d+)\.\w+\.test", name)
    nets = [2, 3] if "two" in modes else [2] if "one" in modes else [1]
    random.shuffle(nets)
    records = [
        b"\xc0\x0c" + struct.pack(">HHIH4B", 1, 1, 300, 4, 127, 0, net, int(known[1]))
        for net in nets
        if known and kind == 1
    ]
    head = query[:2] + struct.pack(">5H", 0x8180 if known else 0x8183, 1, len(records), 0, 0)
    sock.sendto(head + query[12 : at + 5] + b"".join(records), peer)

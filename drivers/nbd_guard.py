"""Carries one NBD connection from a primary to its mirror, and ends it rather than pass on an error.

QEMU acknowledges a write that its mirror answers with an error, but waits for one whose connection has ended.
Standard input is a listening socket, and standard output a connection that leads to the mirror.
The arguments are the mirror's address, and the descriptor of a file whose position counts its replies.
"""
import contextlib
import os
import socket
import struct
import sys
import threading

MIRROR_FAILED = 3
ERROR_TYPE = 1 << 15
# The primary cuts its requests to this size, so that a slow link still answers one every few seconds.
MAX_REQUEST_BYTES = 1 << 20


def take(mirror: socket.socket, count: int) -> bytes:
    data = b""
    while len(data) < count:
        if not (part := mirror.recv(count - len(data))):
            raise ConnectionError("closed")
        data += part
    return data


def next_reply(mirror: socket.socket) -> bytes | None:
    """It is None for a failed request, and for anything unknown."""
    match magic := take(mirror, 4):
        case b"NBDM":  # The greeting.
            head, failed, length = take(mirror, 14), False, 0
        case b"\x00\x03\xe8\x89":  # The answer to an option.
            head = take(mirror, 16)
            kind, length = struct.unpack(">8xII", head)
            body = take(mirror, length)
            if kind == 3 and body[:2] == b"\x00\x03":  # The sizes of requests: least, best and most.
                body = body[:10] + struct.pack(">I", MAX_REQUEST_BYTES)
            return magic + head + body
        case b"\x67\x44\x66\x98":  # A simple reply. None has data, as a mirror is never read.
            head = take(mirror, 12)
            failed, length = any(head[:4]), 0
        case b"\x66\x8e\x33\xef" | b"\x6e\x8a\x27\x8c":  # A structured reply, or an extended one.
            form = ">2xH8xI" if magic[0] == 0x66 else ">2xH16xQ"
            head = take(mirror, struct.calcsize(form))
            kind, length = struct.unpack(form, head)
            failed = kind >= ERROR_TYPE
        case _:
            return None
    return None if failed else magic + head + take(mirror, length)


def pass_requests(primary: socket.socket, mirror: socket.socket) -> None:
    buffer = memoryview(bytearray(1 << 18))
    with contextlib.suppress(OSError):
        while count := primary.recv_into(buffer):
            mirror.sendall(buffer[:count])


def main() -> int:
    primary, _ = socket.socket(fileno=0).accept()
    _, user, _ = struct.unpack("3I", primary.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))
    if user != os.getuid():
        return 1
    try:
        mirror = socket.socket(fileno=os.dup(1))
        threading.Thread(target=pass_requests, args=(primary, mirror), daemon=True).start()
        while reply := next_reply(mirror):
            os.lseek(int(sys.argv[2]), 1, os.SEEK_CUR)
            primary.sendall(reply)
    except OSError:
        return 1
    print(f"A write to the mirror at {sys.argv[1]} has failed", file=sys.stderr)
    return MIRROR_FAILED


if __name__ == "__main__":
    sys.exit(main())

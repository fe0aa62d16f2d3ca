"""Fills a new copy from the receiver's former one, and sends only the chunks in which the primary's differs.

No record of changes is trusted: a former chunk is used only if the SHA-256 of the very bytes that are then written is
the primary's. What hosts write meanwhile is left to the driver's catch-up. See journal/only-what-differs.md.

    send IMAGE HOST PORT    Its input is the key. Its output's position says how far it is.
    receive IMAGE FORMER    Its input has QEMU's file of keys, and its output is a listening socket.

IMAGE is a descriptor. The receiver's has only zeros. Both exit with 0 only if all is on the receiver's disk.
"""
import contextlib
import errno
import hashlib
import itertools
import os
import socket
import struct
import sys
from collections.abc import Iterator

from nbd_guard import Tls

CHUNK_BYTES, BATCH_BYTES, DIGEST_BYTES = 64 << 10, 16 << 20, 32
BATCH = struct.Struct(">QI")
ZEROS = bytes(CHUNK_BYTES)
OF_ZEROS = hashlib.sha256(ZEROS).digest()
# A primary with another driver never comes.
WAIT_S = 60


def digest(chunk: bytes) -> bytes:
    return OF_ZEROS if chunk == ZEROS else hashlib.sha256(chunk).digest()


def batches(image: int) -> Iterator[range]:
    """The offsets of each one's chunks. Holes between them are left out."""
    size, start = os.fstat(image).st_size, 0
    while start < size:
        try:
            start = os.lseek(image, start, os.SEEK_DATA) // CHUNK_BYTES * CHUNK_BYTES
        except OSError as failure:
            if failure.errno == errno.ENXIO:
                return
            raise
        yield range(start, start := min(size, start + BATCH_BYTES), CHUNK_BYTES)


def send(image: int, receiver: Tls) -> None:
    for offsets in batches(image):
        chunks = [os.pread(image, CHUNK_BYTES, offset) for offset in offsets]
        if any(len(chunk) != CHUNK_BYTES for chunk in chunks):
            raise OSError("the image ends within a chunk")
        receiver.give(BATCH.pack(offsets.start, len(chunks)) + b"".join(map(digest, chunks)))
        for offset, chunk in itertools.compress(zip(offsets, chunks), receiver.take(len(chunks))):
            receiver.give(chunk)
            os.lseek(1, offset, os.SEEK_SET)
        os.lseek(1, offsets.stop, os.SEEK_SET)
    receiver.give(BATCH.pack(0, 0))
    receiver.take(1)


def put(image: int, chunk: bytes, offset: int) -> None:
    if offset >= os.fstat(image).st_size or os.pwrite(image, chunk, offset) != CHUNK_BYTES:
        raise OSError(f"no chunk can be written at {offset}")


def reuse(image: int, former: int, offset: int, wanted: bytes) -> bool:
    """Returns whether the image now has that chunk."""
    if wanted == OF_ZEROS:
        return True
    try:
        chunk = os.pread(former, CHUNK_BYTES, offset)
    except OSError:
        return False  # A bad sector may be why the copy is made.
    if digest(chunk) != wanted:
        return False
    put(image, chunk, offset)
    return True


def receive(image: int, former: int, primary: Tls) -> None:
    while (batch := BATCH.unpack(primary.take(BATCH.size)))[1]:
        offsets = range(batch[0], batch[0] + batch[1] * CHUNK_BYTES, CHUNK_BYTES)
        lacks = bytes(not reuse(image, former, offset, primary.take(DIGEST_BYTES)) for offset in offsets)
        primary.give(lacks)
        for offset in itertools.compress(offsets, lacks):
            put(image, primary.take(CHUNK_BYTES), offset)
        os.fdatasync(image)
    primary.give(b".")


def main(role: str, image: str, *rest: str) -> None:
    if role == "send":
        with socket.create_connection((rest[0], int(rest[1]))) as peer:
            peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            (tls := Tls()).connect(peer, os.pread(0, 64, 0))
            return send(int(image), tls)
    former, listener = os.open(rest[0], os.O_RDONLY), socket.socket(fileno=1)
    listener.settimeout(WAIT_S)
    while True:
        with listener.accept()[0] as peer, contextlib.closing(Tls(serves=True)) as tls:
            try:
                tls.accept(peer, "/proc/self/fd/0")
            except ConnectionError:
                continue  # A stranger.
            listener.close()  # After this one, the mirror may write.
            return receive(int(image), former, tls)


if __name__ == "__main__":
    try:
        main(*sys.argv[1:])
    except OSError as failure:
        sys.exit(f"No copy is made from a former one: {failure}")

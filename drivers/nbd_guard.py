"""Carries NBD connections from primaries to their mirrors under TLS, and ends one rather than pass on an error.

QEMU acknowledges a write that its mirror answers with an error, but waits for one whose connection has ended.
Each message on standard input is a key, with three descriptors: a socket at which the primary will come, one that leads
to the mirror, and a file. The file's position counts the mirror's replies, and its first byte says how the connection fares.
The export's description follows that.
"""
import contextlib
import ctypes
import os
import socket
import struct
import sys
import threading

OPEN, UNREACHED, FAILED = b"o", b"u", b"f"
ERROR_TYPE = 1 << 15
# The primary cuts its requests to this size, so that a slow link still answers one every few seconds.
MAX_REQUEST_BYTES = 1 << 20
START_TLS = struct.pack(">I8sII", 1, b"IHAVEOPT", 5, 0)

# Python has no pre-shared keys before 3.13, and QEMU needs this library anyway.
GNUTLS = ctypes.CDLL("libgnutls.so.30")
SERVER, CLIENT, BY_SHARED_KEY, IN_HEXADECIMAL, TRY_AGAIN = 1, 2, 4, 1, (-28, -52)
STRANGERS_MS = 2000
# As the gates use. TLS 1.3 changes its keys now and then, which is not safe while one thread sends and another receives.
SUITE = b"NORMAL:-VERS-ALL:+VERS-TLS1.2:-KX-ALL:+PSK:-CIPHER-ALL:+AES-128-GCM"


class Tls:
    """One thread may send while another takes. Anything that breaks it is an OSError."""

    def __init__(self, serves: bool = False) -> None:
        self.session, self.keys, self.role = ctypes.c_void_p(), ctypes.c_void_p(), "server" if serves else "client"
        self.call("init", ctypes.byref(self.session), SERVER if serves else CLIENT)
        self.call(f"psk_allocate_{self.role}_credentials", ctypes.byref(self.keys))

    @staticmethod
    def call(name: str, *arguments: object) -> int:
        while (result := getattr(GNUTLS, f"gnutls_{name}")(*arguments)) in TRY_AGAIN:
            pass
        if result < 0:
            raise ConnectionError(f"gnutls_{name} gives {result}")
        return int(result)

    def open(self, mirror: socket.socket, key: bytes) -> bytes:
        """Returns the mirror's greeting."""
        greeting = mirror.recv(18, socket.MSG_WAITALL)
        mirror.sendall(START_TLS)
        mirror.recv(20, socket.MSG_WAITALL)
        self.connect(mirror, key)
        return greeting

    def connect(self, peer: socket.socket, key: bytes) -> None:
        datum = struct.pack("PI", ctypes.addressof(text := ctypes.create_string_buffer(key)), len(text.value))
        self.call("psk_set_client_credentials", self.keys, b"qemu", datum, IN_HEXADECIMAL)
        self.shake_hands(peer)

    def accept(self, peer: socket.socket, file_of_keys: str) -> None:
        self.call("psk_set_server_credentials_file", self.keys, file_of_keys.encode())
        GNUTLS.gnutls_handshake_set_timeout(self.session, STRANGERS_MS)
        self.shake_hands(peer)

    def shake_hands(self, peer: socket.socket) -> None:
        self.call("credentials_set", self.session, BY_SHARED_KEY, self.keys)
        self.call("priority_set_direct", self.session, SUITE, None)
        GNUTLS.gnutls_transport_set_int2(self.session, peer.fileno(), peer.fileno())
        self.call("handshake", self.session)

    def take(self, count: int) -> bytes:
        data, done = ctypes.create_string_buffer(count), 0
        while done < count:
            more = self.call("record_recv", self.session, ctypes.byref(data, done), ctypes.c_size_t(count - done))
            if not more:
                raise ConnectionError("closed")
            done += more
        return data.raw

    def give(self, data: bytes) -> None:
        while data:
            done = self.call("record_send", self.session, data, ctypes.c_size_t(len(data)))
            data = data[done:]

    def pass_on(self, primary: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := primary.recv(1 << 16):
                self.give(data)

    def close(self) -> None:
        GNUTLS.gnutls_deinit(self.session)
        getattr(GNUTLS, f"gnutls_psk_free_{self.role}_credentials")(self.keys)


def next_reply(mirror: Tls, tally: int) -> bytes | None:
    """It is None for a failed request, and for anything unknown."""
    match magic := mirror.take(4):
        case b"\x00\x03\xe8\x89":  # The answer to an option.
            head = mirror.take(16)
            kind, length = struct.unpack(">8xII", head)
            body = mirror.take(length)
            if kind == 3 and body[:2] == b"\x00\x03":  # The sizes of requests: least, best and most.
                body = body[:10] + struct.pack(">I", MAX_REQUEST_BYTES)
            elif kind == 3 and body[:2] == b"\x00\x02":
                os.pwrite(tally, body[2:], 1)
            return magic + head + body
        case b"\x67\x44\x66\x98":  # A simple reply. None has data, as a mirror is never read.
            head = mirror.take(12)
            failed, length = any(head[:4]), 0
        case b"\x66\x8e\x33\xef" | b"\x6e\x8a\x27\x8c":  # A structured reply, or an extended one.
            form = ">2xH8xI" if magic[0] == 0x66 else ">2xH16xQ"
            head = mirror.take(struct.calcsize(form))
            kind, length = struct.unpack(form, head)
            failed = kind >= ERROR_TYPE
        case _:
            return None
    return None if failed else magic + head + mirror.take(length)


def carry(primary: socket.socket, mirror: socket.socket, tls: Tls, tally: int) -> None:
    sender = threading.Thread(target=tls.pass_on, args=(primary,), daemon=True)
    sender.start()
    try:
        while reply := next_reply(tls, tally):
            os.lseek(tally, 1, os.SEEK_CUR)
            primary.sendall(reply)
        os.pwrite(tally, FAILED, 0)
        print(f"A write to the mirror at {mirror.getpeername()[0]} has failed", file=sys.stderr)
    finally:
        for end in primary, mirror:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
        sender.join()


def guard(key: bytes, listener: socket.socket, mirror: socket.socket, tally: int) -> None:
    """It takes one connection only, as a second try could succeed after a failed sync."""
    with listener, mirror, open(tally), contextlib.closing(Tls()) as tls, contextlib.suppress(OSError):
        greeting = b""
        with contextlib.suppress(OSError):
            greeting = tls.open(mirror, key)
        os.pwrite(tally, OPEN if greeting else UNREACHED, 0)
        with listener.accept()[0] as primary:
            _, user, _ = struct.unpack("3I", primary.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))
            if greeting and user == os.getuid():
                primary.sendall(greeting)
                primary.recv(4, socket.MSG_WAITALL)  # Its flags.
                carry(primary, mirror, tls, tally)


def main() -> None:
    driver = socket.socket(fileno=0)
    while (message := socket.recv_fds(driver, 1024, 3))[0]:
        key, (listener, mirror, tally) = message[:2]
        ends = socket.socket(fileno=listener), socket.socket(fileno=mirror)
        threading.Thread(target=guard, args=(key, *ends, tally), daemon=True).start()


if __name__ == "__main__":
    main()

"""One try of a request, over HTTP."""

import collections
import http.client
import json
import socket
import ssl
from collections.abc import Callable, Iterator, Sequence

from .reply import Json, Outcome, Reply, reply_of

# A server answers when its own time is up, and that answer says why. This much more is for its way back.
GRACE_S = 2.0
LONGEST_TRY_S = 60.0


class Broken(Exception):
    """The connection failed, or something other than Tidepool answered."""

    def __init__(self, cause: Exception, sent: bool) -> None:
        self.reply = Reply(Outcome.UNKNOWN if sent else Outcome.NOT_APPLIED, "unreachable", repr(cause))


class _UnixConnection(http.client.HTTPConnection):
    def __init__(self, path: str) -> None:
        super().__init__("agent")
        self._path = path

    def connect(self) -> None:
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(self.timeout)
        self.sock.connect(self._path)


class Wire:
    """Some servers, of which it stays with one until that fails. Any thread may use it."""

    def __init__(self, servers: Sequence[Callable[[], http.client.HTTPConnection]], headers: dict[str, str]) -> None:
        self._servers = servers
        self._headers = {"Content-Type": "application/json", **headers}
        self._idle: collections.deque[http.client.HTTPConnection] = collections.deque()
        self._turn = 0
        self.has_others = len(servers) > 1

    @classmethod
    def to_agent(cls, path: str) -> "Wire":
        return cls([lambda: _UnixConnection(path)], {})

    @classmethod
    def to_nodes(cls, addresses: Sequence[str], token: str, certificate: str) -> "Wire":
        context = ssl.create_default_context(cafile=certificate)

        def opener(address: str) -> Callable[[], http.client.HTTPConnection]:
            return lambda: http.client.HTTPSConnection(address, context=context)

        return cls([opener(address) for address in addresses], {"Authorization": f"Bearer {token.strip()}"})

    def send(self, operation: str, fields: Json, timeout: float, key: str | None = None) -> Iterator[Reply]:
        """Yields each line of the answer. No wait for a line lasts much longer than the timeout."""
        timeout = min(max(timeout, 0.001), LONGEST_TRY_S)
        headers = {**self._headers, "Tidepool-Timeout-Ms": str(round(1000 * timeout))}
        if key is not None:
            headers["Idempotency-Key"] = key
        body = json.dumps(fields, ensure_ascii=False).encode()
        connection = self._take()
        sent = reusable = False
        try:
            connection.timeout = timeout + GRACE_S
            if connection.sock is None:
                connection.connect()
            else:
                connection.sock.settimeout(connection.timeout)
            sent = True
            connection.request("POST", "/v1/" + operation, body, headers)
            with connection.getresponse() as response:
                for line in response:
                    yield reply_of(json.loads(line))
            reusable = True
        except (OSError, http.client.HTTPException, ValueError, LookupError, TypeError) as failure:
            raise Broken(failure, sent) from failure
        finally:
            if reusable:
                self._idle.append(connection)
            else:
                connection.close()

    def move_on(self) -> None:
        self._turn += 1
        self.close()

    def close(self) -> None:
        while connection := self._pop():
            connection.close()

    def _take(self) -> http.client.HTTPConnection:
        return self._pop() or self._servers[self._turn % len(self._servers)]()

    def _pop(self) -> http.client.HTTPConnection | None:
        try:
            return self._idle.pop()
        except IndexError:
            return None

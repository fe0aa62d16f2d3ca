"""The calls. docs/api.md says what each means."""

import math
import os
import queue
import random
from collections.abc import Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor

from .reply import Json, News, Outcome, Page, Record, Reply, Unanswered, encoded, page_of, record_in
from .tries import PASSING, Patience, Verdict, new_request_key
from .wire import Broken, Wire

AGENT_SOCKET = "/run/tidepool-agent/agent.sock"
# With the longest names, a call of so many still fits one body. An agent takes four such calls of promotes at once.
ITEMS_IN_A_CALL = 512
CALLS_AT_ONCE = 4
# Where there are other nodes, one that is cut off gets no more of a call's time.
TRY_AT_ONE_NODE_S = 3.0
# A stream repeats `current` or `behind` every 10 s at the least.
SILENT_STREAM_S = 30.0
WATCH_S = 25.0
FEED_S = 10.0

_Item = tuple[Json, Verdict]


class Client:
    """Any thread may use it. A call tries until its timeout, and then returns a Reply that says why it has no answer."""

    def __init__(self, wire: Wire, timeout: float) -> None:
        if not timeout > 0:
            raise ValueError("the timeout must be above 0")
        self._wire = wire
        self._timeout = timeout

    @classmethod
    def of_agent(cls, socket: str | os.PathLike[str] = AGENT_SOCKET, timeout: float = 10) -> "Client":
        """For a storage server or a host."""
        return cls(Wire.to_agent(os.fspath(socket)), timeout)

    @classmethod
    def of_nodes(
        cls, addresses: Sequence[str], token: str, certificate: str | os.PathLike[str], timeout: float = 10
    ) -> "Client":
        """For a control plane. Each address is host:port, and the certificate is the cluster's `cluster.crt`."""
        if isinstance(addresses, str) or not addresses:
            raise ValueError("give a list of one or more addresses")
        return cls(Wire.to_nodes(random.sample(addresses, len(addresses)), token, os.fspath(certificate)), timeout)

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *failure: object) -> None:
        self.close()

    def close(self) -> None:
        self._wire.close()

    def read(self, volume: str) -> Reply:
        return self._read("read", {"volume": volume})

    def check(self, volume: str, server: str, epoch: int) -> Reply:
        return self._read("check", _claim(volume, server, epoch))

    def promote(self, volume: str, server: str, epoch: int) -> Reply:
        """An epoch ends only once, so it needs no request key, which would cost a round trip."""
        return self._call("promote", _claim(volume, server, epoch), Verdict(True, epoch))

    def promote_all(self, server: str, epochs: Mapping[str, int]) -> Iterator[tuple[str, Reply]]:
        """Sends all promotes now, and yields each volume's reply as soon as it has one."""
        items = [(_claim(volume, server, epoch), Verdict(True, epoch)) for volume, epoch in epochs.items()]
        return self._call_all("promote-all", "promotes", items)

    def read_all(self, volumes: Iterable[str]) -> Iterator[tuple[str, Reply]]:
        return self._call_all("read-all", "reads", [({"volume": volume}, Verdict(False)) for volume in volumes])

    def check_all(self, server: str, epochs: Mapping[str, int]) -> Iterator[tuple[str, Reply]]:
        items = [(_claim(volume, server, epoch), Verdict(False)) for volume, epoch in epochs.items()]
        return self._call_all("check-all", "checks", items)

    def attach_all(self, server: str, attaches: Mapping[str, tuple[int, str]]) -> Iterator[tuple[str, Reply]]:
        """Takes the epoch and the new secondary of each volume."""
        items = [
            ({**_claim(volume, server, epoch), "secondary": secondary}, Verdict(True))
            for volume, (epoch, secondary) in attaches.items()
        ]
        return self._call_all("attach-all", "attaches", items, new_request_key())

    def attach(self, volume: str, server: str, epoch: int, secondary: str) -> Reply:
        return self._write("attach", {**_claim(volume, server, epoch), "secondary": secondary})

    def switchover(self, volume: str, server: str, epoch: int) -> Reply:
        return self._write("switchover", _claim(volume, server, epoch))

    def get(self, volume: str, key: bytes) -> Reply:
        return self._read("get", {"volume": volume, "key": encoded(key)})

    def put(self, volume: str, server: str, epoch: int, key: bytes, value: bytes) -> Reply:
        return self._write("put", {**_claim(volume, server, epoch), "key": encoded(key), "value": encoded(value)})

    def cas(self, volume: str, key: bytes, expected: bytes, value: bytes, server: str | None = None) -> Reply:
        """A storage server must name itself, and be the primary."""
        change = {"key": encoded(key), "expected": encoded(expected), "value": encoded(value)}
        return self._write("cas", {"volume": volume, "server": server, **change})

    def transact(
        self,
        volume: str,
        *,
        expect: Mapping[bytes, bytes] = {},
        reads: Sequence[bytes] = (),
        writes: Mapping[bytes, bytes] = {},
        server: str | None = None,
        epoch: int | None = None,
    ) -> Reply:
        fields = {"volume": volume, "server": server, "epoch": epoch, "reads": [encoded(key) for key in reads]}
        call = self._write if writes else self._read
        return call("transact", {**fields, "expect": _pairs(expect), "writes": _pairs(writes)})

    def list_keys(self, volume: str, prefix: bytes = b"") -> Reply:
        return self._read("list-keys", {"volume": volume, "prefix": encoded(prefix)})

    def create(
        self, volume: str, primary: str, secondary: str | None = None, keys: Mapping[bytes, bytes] = {}
    ) -> Reply:
        fields = {"volume": volume, "primary": primary, "secondary": secondary, "keys": _pairs(keys)}
        return self._write("create", fields)

    def delete(self, volume: str) -> Reply:
        return self._write("delete", {"volume": volume})

    def address(self, server: str) -> str:
        """That of the server's supervisor, or the empty text. Raises Unanswered."""
        return str(_required(self._read("address", {"server": server})).fields["address"])

    def list_volumes(
        self, prefix: str = "", server: str | None = None, one_copy: bool = False
    ) -> Iterator[tuple[str, Record | None]]:
        """A volume that does not answer has no record. Raises Unanswered if volumes may be missing."""
        fields: Json = {"prefix": prefix, "server": server, "one_copy": one_copy, "after": ""}
        while fields["after"] is not None:
            page = _required(self._read("list", fields)).fields
            yield from ((each["volume"], record_in(each)) for each in page.get("volumes", []))
            fields["after"] = page.get("next")

    def changes(self, prefix: str = "", after: str = "") -> Iterator[Page]:
        """The feed of all changed records, from a page's `next` or from now. It raises Unanswered only if it is refused."""
        patience = Patience(math.inf)
        while True:
            reply = self._try("changes", {"prefix": prefix, "after": after}, FEED_S)
            if not reply and reply.reason not in PASSING:
                raise Unanswered(reply)
            page = page_of(reply.fields) if reply else Page({}, after, current=False, gap=False)
            after = page.next
            yield page
            if reply:
                patience = Patience(math.inf)
            else:
                self._may_try_again(reply, patience)

    def watch(self, volume: str) -> Iterator[Record]:
        """The record, and then later ones. Raises Unanswered if the volume is deleted, or cannot be heard."""
        fields: Json = {"volume": volume, "epoch": 0}
        while True:
            if record := self._wait("watch", fields).record:
                fields["epoch"] = record.epoch
                yield record

    def watch_keys(self, volume: str, prefix: bytes = b"") -> Iterator[dict[bytes, bytes]]:
        """As `watch`, for the keys under a prefix."""
        fields: Json = {"volume": volume, "prefix": encoded(prefix)}
        while True:
            reply = self._wait("watch-keys", fields)
            if reply.version is not None:
                fields["version"] = reply.version
                yield reply.keys

    def follow(self, server: str) -> Iterator[News]:
        """A server's volumes, across broken streams, which show as `behind`. Raises Unanswered if it is refused."""
        held: dict[str, int] = {}
        patience = Patience(math.inf)
        while True:
            last = Reply(Outcome.NOT_APPLIED, "unreachable")
            # A new stream says nothing of the volumes that went while there was none.
            unnamed = set(held)
            try:
                for last in self._wire.send("follow", {"server": server}, SILENT_STREAM_S):
                    if not last:
                        break
                    news = News(last.fields["kind"], last.fields.get("volume"), last.record)
                    if news.kind == "current":
                        patience = Patience(math.inf)
                        yield from self._find(sorted(unnamed), server, held, unnamed)
                        news = News("behind" if unnamed else "current")
                    unnamed.discard(news.volume or "")
                    yield from _unless_told(news, held)
            except Broken as broken:
                last = broken.reply
            if not last and last.reason not in PASSING:
                raise Unanswered(last)
            yield News("behind")
            self._wire.move_on()
            patience.wait(last)

    def _find(self, volumes: list[str], server: str, held: dict[str, int], unnamed: set[str]) -> Iterator[News]:
        for volume in volumes:
            reply = self.read(volume)
            if reply.record is not None:
                kind = "held" if server in (reply.record.primary, reply.record.secondary) else "left"
            elif reply.reason == "no_such_volume":
                kind = "deleted"
            else:
                return
            unnamed.remove(volume)
            yield from _unless_told(News(kind, volume, reply.record), held)

    def _call_all(
        self, operation: str, field: str, items: list[_Item], key: str | None = None
    ) -> Iterator[tuple[str, Reply]]:
        patience = [Patience(self._timeout) for _ in range(0, len(items), ITEMS_IN_A_CALL)]
        ended: queue.SimpleQueue[tuple[str, Reply] | BaseException] = queue.SimpleQueue()

        def run(part: int) -> None:
            try:
                for each in self._call_some(operation, field, items[part :: len(patience)], key, patience[part]):
                    ended.put(each)
            except BaseException as failure:
                ended.put(failure)

        def replies() -> Iterator[tuple[str, Reply]]:
            for _ in items:
                each = ended.get()
                if isinstance(each, BaseException):
                    raise each
                yield each

        # Only promotes have room for so many at once.
        threads = ThreadPoolExecutor(CALLS_AT_ONCE if field == "promotes" else CALLS_AT_ONCE // 2)
        threads.map(run, range(len(patience)))
        threads.shutdown(wait=False)
        return replies()

    def _call_some(
        self, operation: str, field: str, unanswered: list[_Item], key: str | None, patience: Patience
    ) -> Iterator[tuple[str, Reply]]:
        while unanswered and patience.left() > 0:
            asked = dict(enumerate(unanswered))
            unanswered = []
            rest = Reply(Outcome.UNKNOWN, "unreachable", "the answer was cut short")
            try:
                fields = {field: [claim for claim, _ in asked.values()]}
                for reply in self._wire.send(operation, fields, self._share_of(patience), key):
                    if "index" not in reply.fields:
                        rest = reply  # The whole call was turned away.
                        continue
                    claim, verdict = asked.pop(reply.fields["index"])
                    if verdict.take(reply):
                        yield claim["volume"], verdict.reply
                    else:
                        unanswered.append((claim, verdict))
            except Broken as broken:
                rest = broken.reply
            for claim, verdict in asked.values():
                if verdict.take(rest):
                    yield claim["volume"], verdict.reply
                else:
                    unanswered.append((claim, verdict))
            if unanswered and not self._may_try_again(unanswered[0][1].reply, patience):
                break
        yield from ((claim["volume"], verdict.reply) for claim, verdict in unanswered)

    def _read(self, operation: str, fields: Json) -> Reply:
        return self._call(operation, fields, Verdict(False))

    def _write(self, operation: str, fields: Json) -> Reply:
        return self._call(operation, fields, Verdict(True), new_request_key())

    def _call(self, operation: str, fields: Json, verdict: Verdict, key: str | None = None) -> Reply:
        patience = Patience(self._timeout)
        while not verdict.take(self._try(operation, fields, self._share_of(patience), key)):
            if not self._may_try_again(verdict.reply, patience):
                break
        return verdict.reply

    def _wait(self, operation: str, fields: Json) -> Reply:
        """The timeout counts from the first failure, since a watch may have waited long before it."""
        reply = self._try(operation, fields, WATCH_S)
        patience = Patience(self._timeout)
        while reply.reason in PASSING and self._may_try_again(reply, patience):
            reply = self._try(operation, fields, self._share_of(patience))
        return _required(reply)

    def _try(self, operation: str, fields: Json, timeout: float, key: str | None = None) -> Reply:
        try:
            replies = list(self._wire.send(operation, fields, timeout, key))
        except Broken as broken:
            return broken.reply
        return replies[0] if replies else Reply(Outcome.UNKNOWN, "unreachable", "the answer is empty")

    def _share_of(self, patience: Patience) -> float:
        return min(patience.left(), TRY_AT_ONE_NODE_S if self._wire.has_others else math.inf)

    def _may_try_again(self, last: Reply, patience: Patience) -> bool:
        self._wire.move_on()
        return patience.wait(last)


def _claim(volume: str, server: str, epoch: int) -> Json:
    return {"volume": volume, "server": server, "epoch": epoch}


def _pairs(keys: Mapping[bytes, bytes]) -> list[Json]:
    return [{"key": encoded(key), "value": encoded(value)} for key, value in keys.items()]


def _required(reply: Reply) -> Reply:
    if not reply:
        raise Unanswered(reply)
    return reply


def _unless_told(news: News, held: dict[str, int]) -> Iterator[News]:
    if news.volume is None:
        yield news
    elif news.kind == "held" and news.record is not None:
        if news.record.epoch > held.get(news.volume, 0):
            held[news.volume] = news.record.epoch
            yield news
    else:
        held.pop(news.volume, None)
        yield news

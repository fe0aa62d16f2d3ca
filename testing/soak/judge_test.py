"""Plants wrong answers in a right history, and requires that the judge finds each."""

import unittest
from collections.abc import Iterator
from typing import Any

from history import Entry
from judge import Judge
from model import Record

PAIR, ALONE = (1, "s1", "s2"), (2, "s2", None)


def call(at: float, op: str, outcome: str, record: Record | None = None, **fields: Any) -> Entry:
    reply = {"outcome": outcome, "values": fields.pop("values", []), "reason": fields.pop("reason", None)}
    if record:
        reply["record"] = dict(zip(("epoch", "primary", "secondary"), record, strict=True))
    timing = {"start": at, "end": at + fields.pop("lasts", 0.5), "seconds": 4, "again": fields.pop("again", None)}
    return {
        "kind": "call",
        "interface": "java",
        "call": {"op": op, "volume": "hot-1", **fields},
        "reply": reply,
        **timing,
    }


def put(at: float, outcome: str, value: str) -> Entry:
    return call(at, "put", outcome, PAIR if outcome == "ok" else None, server="s1", epoch=1, key="a", value=value)


def get(at: float, value: str, key: str = "a") -> Entry:
    return call(at, "get", "ok", PAIR, key=key, values=[value])


def swap(at: float, op: str, value: str, **fields: Any) -> Entry:
    return call(at, op, "ok", PAIR, server="s1", key="a", expected="x", value=value, **fields)


def listing(at: float, server: str) -> Entry:
    return {"kind": "list", "server": server, "start": at, "end": at + 0.5, "entries": [], "among": ["hot-1"]}


START = [call(0, "create", "ok", PAIR, primary="s1", secondary="s2"), put(1, "ok", "x"), {"kind": "finished"}]
PROMOTE = call(2, "promote", "ok", ALONE, server="s2", epoch=1)
DELETE = call(2, "delete", "ok", PAIR)
BAR = [{"kind": "bar sent", "at": 2}, {"kind": "bar", "at": 3, "code": 0}]
UNBAR = [{"kind": "unbar sent", "at": 5}, {"kind": "unbar", "at": 6, "code": 0}, {"kind": "whole", "at": 10}]
MIRRORED, HANDED = (2, "s1", "s5"), (4, "s5", "s1")
BAR_OF_SECONDARY = [call(1.6, "attach", "ok", MIRRORED, server="s1", epoch=1, secondary="s5", lasts=0.1), BAR[0]]
BAR_OF_PRIMARY = [*BAR_OF_SECONDARY, call(1.8, "switchover", "ok", HANDED, server="s1", epoch=2, lasts=0.1)]


def retried(server: str, first: Record, again: Record) -> Entry:
    """The first try is before PROMOTE, and its retry after."""
    reply = call(3, "put", "refused", again)["reply"] | {"start": 3, "end": 3.5}
    entry = call(1.6, "put", "refused", first, server=server, epoch=1, key="a", value="y", again=reply, lasts=0.1)
    return entry | {"interface": "agent", "caller": server}


def swap_refused_across_the_promote(was_retried: bool) -> list[Entry]:
    swap = call(1.6, "cas", "refused", ALONE, server="s2", key="a", expected="x", value="y", lasts=2)
    return [PROMOTE, swap | {"retried": was_retried}]


def reading_retry(record: Record, values: list[str]) -> Entry:
    """Its first try is refused with the values of START, and it is tried again at 4."""
    reply = call(4, "write-both", "refused", record, values=values)["reply"] | {"start": 4, "end": 4.5}
    first = call(1.6, "write-both", "refused", PAIR, server="s1", key="a", expected="q", values=["x", ""], lasts=0.1)
    return first | {"again": reply, "caller": "s1"}


WRITE_AFTER_PROMOTE = [PROMOTE, call(3, "put", "ok", ALONE, server="s2", epoch=2, key="a", value="y")]


def doubted_promote(server: str, reason: str = "forgotten", *, keyed: bool = False) -> list[Entry]:
    harmless = {"kind": "harmless", "what": "one node is down", "start": 1, "end": 9}
    return [harmless, call(3, "promote", "unknown", server=server, epoch=2, reason=reason) | {"keyed": keyed}]


RIGHT = {
    "a forbidden promote in doubt that is applied later": [
        call(2, "promote", "unknown", server="s3", epoch=2, reason="forbidden"),
        call(3, "attach", "ok", (2, "s1", "s3"), server="s1", epoch=1, secondary="s3"),
        call(4, "read", "ok", (3, "s3", None)),
    ],
    "a barred server's promote in doubt": [*BAR_OF_SECONDARY, *doubted_promote("s5")],
    "a barred server's keyed promote": [*BAR_OF_SECONDARY, *doubted_promote("s5", "barred", keyed=True)],
    "a retry with the current record and values": [*WRITE_AFTER_PROMOTE, reading_retry(ALONE, ["y", ""])],
    "a retry with its first record and values": [put(3, "ok", "y"), reading_retry(PAIR, ["x", ""])],
    "a retry with its first record and the current values": [put(3, "ok", "y"), reading_retry(PAIR, ["y", ""])],
    "an epoch that an unbar raised": [*BAR_OF_SECONDARY, *UNBAR, call(7, "read", "ok", (3, "s1", "s5"))],
    "a raised epoch that a list did not show": [
        *BAR_OF_SECONDARY,
        *UNBAR,
        listing(7, "s3"),
        call(9, "read", "ok", (3, "s1", "s5")),
    ],
    "a vetoed promote": [*BAR_OF_SECONDARY, call(3, "promote", "refused", MIRRORED, server="s5", epoch=2)],
    "the current record for a retry with no copy": [PROMOTE, retried("s3", PAIR, ALONE)],
    "the current record for a retry with a copy": [PROMOTE, retried("s2", PAIR, ALONE)],
    "an earlier try's refusal with the current record": swap_refused_across_the_promote(True),
    "an unanswered write that lands late": [put(2, "unknown", "y"), get(3, "x"), get(4, "y")],
    "a repeated promote": [PROMOTE, call(3, "promote", "ok", ALONE, server="s2", epoch=1)],
    "a slow read": [PROMOTE, call(1.9, "read", "ok", PAIR, lasts=5)],
    "a name used again": [DELETE, call(3, "create", "ok", (3, "s1", "s2"), primary="s1", secondary="s2")],
    "a list without a dropped copy": [PROMOTE, listing(3, "s1")],
}

WRONG = {
    "two primaries": [PROMOTE, call(2, "promote", "ok", (2, "s1", None), server="s1", epoch=1)],
    "a stale read": [PROMOTE, call(3, "read", "ok", PAIR)],
    "a deposed primary's write": [PROMOTE, put(3, "ok", "y")],
    "a lost write": [get(2, "")],
    "a write that was said not to be applied": [put(2, "not_applied", "y"), get(3, "y")],
    "a write applied twice": [put(2, "unknown", "y"), get(3, "y"), put(4, "ok", "z"), get(5, "y")],
    "a value before its write": [get(2, "y"), put(3, "unknown", "y")],
    "two swaps of one value": [swap(2, "cas", "y"), swap(2, "cas", "z")],
    "half a transaction": [swap(2, "write-both", "y", values=["x", ""]), get(3, "", "b")],
    "a refusal without cause": [call(2, "promote", "refused", PAIR, server="s2", epoch=1)],
    "an epoch that nobody asked for": [call(2, "read", "ok", ALONE)],
    "a copy that is forbidden": [call(2, "promote", "not_applied", server="s2", epoch=1, reason="forbidden")],
    "a copy that is forbidden, in doubt": [call(2, "promote", "unknown", server="s2", epoch=1, reason="forbidden")],
    "a volume that vanishes": [call(2, "read", "not_applied", reason="no_such_volume")],
    "a deleted volume that answers": [DELETE, get(3, "x")],
    "a name used again in an old epoch": [DELETE, call(3, "create", "ok", PAIR, primary="s1", secondary="s2")],
    "a list that lacks a volume": [listing(2, "s2")],
    "a watch of what was never granted": [call(2, "watch", "ok", ALONE, epoch=1)],
    "a retry with another answer": [PROMOTE | {"again": {"outcome": "refused"}}],
    "a grant to a barred server": [
        *BAR,
        call(4, "attach", "ok", (2, "s1", "s5"), server="s1", epoch=1, secondary="s5"),
    ],
    "a check refused in a bar": [*BAR_OF_SECONDARY, call(3, "check", "refused", MIRRORED, server="s1", epoch=2)],
    "a put refused in a bar": [
        *BAR_OF_SECONDARY,
        call(3, "put", "refused", MIRRORED, server="s1", epoch=2, key="a", value="y"),
    ],
    "a swap refused in a bar": [
        *BAR_OF_SECONDARY,
        call(3, "cas", "refused", MIRRORED, server="s1", key="a", expected="x", value="y"),
    ],
    "a veto of the failover from a barred primary": [
        *BAR_OF_PRIMARY,
        call(3, "promote", "refused", HANDED, server="s1", epoch=4, reason="no_such_server"),
    ],
    "a veto of the attach that replaces a barred secondary": [
        *BAR_OF_SECONDARY,
        call(3, "attach", "refused", MIRRORED, server="s1", epoch=2, secondary="s3", reason="no_such_server"),
    ],
    "a veto long after unbar": [
        *BAR,
        *UNBAR,
        call(56, "attach", "refused", PAIR, server="s1", epoch=1, secondary="s5"),
    ],
    "the first record for a retried refusal": [PROMOTE, retried("s2", PAIR, PAIR)],
    "a record that never was for a retried refusal": [retried("s3", PAIR, ALONE)],
    "a first try that is refused with a record that allows it": swap_refused_across_the_promote(False),
    "a retry with its first values and a later record": [*WRITE_AFTER_PROMOTE, reading_retry(ALONE, ["x", ""])],
    "a retry with its first record and values that never were": [reading_retry(PAIR, ["z", ""])],
    "an epoch raised before the unbar": [*BAR_OF_SECONDARY, *UNBAR, call(4, "read", "ok", (3, "s1", "s5"))],
    "an epoch raised after the unbar has finished": [
        *BAR_OF_SECONDARY,
        *UNBAR,
        call(7, "read", "ok", (2, "s1", "s5")),
        call(9, "read", "ok", (3, "s1", "s5")),
    ],
    "an unbar's raise of a record that came after it": [
        *BAR,
        *UNBAR,
        call(7, "attach", "unknown", server="s1", epoch=1, secondary="s5"),
        call(9, "read", "ok", (3, "s1", "s5")),
    ],
    "an epoch raised twice by one unbar": [*BAR_OF_SECONDARY, *UNBAR, call(7, "read", "ok", (4, "s1", "s5"))],
    "an epoch raised by another server's unbar": [*BAR, *UNBAR, call(7, "read", "ok", (2, "s1", "s2"))],
    "a retry that lost its values": [*WRITE_AFTER_PROMOTE, reading_retry(ALONE, [])],
    "a refusal withheld from a promote with no key": [*BAR_OF_SECONDARY, *doubted_promote("s5", "barred")],
    "a retried refusal that is granted": [retried("s2", PAIR, PAIR) | {"again": PROMOTE["reply"]}],
    "a retried grant with another record": [PROMOTE | {"again": call(3, "promote", "ok", PAIR)["reply"]}],
    "a grant to a revoked credential": [{"kind": "revoked", "reply": {"outcome": "ok"}}],
    "a stall": [{"kind": "harmless", "what": "one node is down", "start": 1, "end": 9}, put(2, "unknown", "y")],
    "another server's promote in doubt": [*BAR_OF_SECONDARY, *doubted_promote("s1")],
    "a promote in doubt with no bar": doubted_promote("s5"),
    "a lost volume": [{"kind": "lost", "volume": "hot-1"}],
}


def findings(entries: list[Entry]) -> Iterator[str]:
    for check in Judge(START + entries).checks().values():
        yield from check


class JudgeTest(unittest.TestCase):
    def test_passes_right_histories(self) -> None:
        for name, entries in RIGHT.items():
            with self.subTest(name):
                self.assertEqual([], list(findings(entries)))

    def test_finds_each_planted_fault(self) -> None:
        for name, entries in WRONG.items():
            with self.subTest(name):
                self.assertTrue(list(findings(entries)))

"""Tidepool's answers, and their form in JSON."""

import base64
import enum
from dataclasses import dataclass, field
from typing import Any

Json = dict[str, Any]


class Outcome(enum.Enum):
    OK = "ok"
    REFUSED = "refused"  # The volume's cell said no, and nothing changed.
    NOT_APPLIED = "not_applied"  # There is no answer, and no try of this call changed anything or ever will.
    UNKNOWN = "unknown"  # It may have taken effect, or may still, at most once.


@dataclass(frozen=True)
class Record:
    epoch: int
    primary: str
    secondary: str | None = None


@dataclass(frozen=True)
class Reply:
    """How a call ended. It is true only if its outcome is OK, which alone permits anything."""

    outcome: Outcome
    reason: str = ""
    message: str = ""
    record: Record | None = None
    values: tuple[bytes, ...] = ()
    keys: dict[bytes, bytes] = field(default_factory=dict)
    version: str | None = None
    fields: Json = field(default_factory=dict, repr=False, compare=False)  # All of the answer, as it came.

    def __bool__(self) -> bool:
        return self.outcome is Outcome.OK


@dataclass(frozen=True)
class News:
    """An item of `follow`. The kind is held, left, deleted, current or behind."""

    kind: str
    volume: str | None = None
    record: Record | None = None


@dataclass(frozen=True)
class Page:
    """A part of the feed. See docs/feed.md."""

    changes: dict[str, Record | None]  # None for a volume that is gone.
    next: str  # Save it once the page has been dealt with.
    current: bool  # All that was granted before this page was asked for has been told, apart from gaps.
    gap: bool  # Changes may be missing, so list the volumes before you take the next page.


class Unanswered(Exception):
    """Ends a list or a stream that cannot go on, which would otherwise look complete."""

    def __init__(self, reply: Reply) -> None:
        super().__init__(f"{reply.reason}: {reply.message}")
        self.reply = reply


def record_in(fields: Json) -> Record | None:
    record = fields.get("record")
    return None if record is None else Record(record["epoch"], record["primary"], record.get("secondary"))


def page_of(fields: Json) -> Page:
    changes = {each["volume"]: record_in(each) for each in fields.get("changes", [])}
    return Page(changes, fields["next"], fields["current"], fields["gap"])


def reply_of(fields: Json) -> Reply:
    return Reply(
        Outcome(fields["outcome"]),
        fields.get("reason", ""),
        fields.get("message", ""),
        record_in(fields),
        tuple(map(_decoded, fields.get("values", []))),
        {_decoded(each["key"]): _decoded(each["value"]) for each in fields.get("keys", [])},
        fields.get("version"),
        fields,
    )


def encoded(data: bytes) -> Json:
    return {"base64": base64.b64encode(data).decode()}


def _decoded(value: str | Json) -> bytes:
    return value.encode() if isinstance(value, str) else base64.b64decode(value["base64"])

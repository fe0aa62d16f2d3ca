"""When a request is sent again, and what all its tries together prove."""

import dataclasses
import random
import time
import uuid

from .reply import Outcome, Reply

PASSING = frozenset({"unreachable", "no_majority", "overloaded", "unavailable", "internal"})
FIRST_PAUSE_S = 0.01
LONGEST_PAUSE_S = 1.0


def new_request_key() -> str:
    return f"{time.time():.6f}-{uuid.uuid4()}"


class Patience:
    """One call's deadline, and its pauses between tries."""

    def __init__(self, timeout: float) -> None:
        self._deadline = time.monotonic() + timeout
        self._pause = FIRST_PAUSE_S

    def left(self) -> float:
        return self._deadline - time.monotonic()

    def wait(self, last: Reply) -> bool:
        """Returns whether there is time for another try. Many callers fail at once, so chance spreads them."""
        pause = max(self._pause * random.uniform(0.5, 1), last.fields.get("retry_after_ms", 0) / 1000)
        self._pause = min(2 * self._pause, LONGEST_PAUSE_S)
        if pause >= self.left():
            return False
        time.sleep(pause)
        return True


class Verdict:
    """What the tries of one request have shown so far."""

    def __init__(self, writes: bool, promoted_epoch: int | None = None) -> None:
        """A write has a request key, unless it is a promote from the given epoch."""
        self._writes = writes
        self._promoted_epoch = promoted_epoch
        self._in_doubt = False
        self.reply = Reply(Outcome.NOT_APPLIED, "overloaded", "the call's time ran out before its turn")

    def take(self, reply: Reply) -> bool:
        """Returns whether another try is of no use."""
        if reply.outcome is Outcome.UNKNOWN and not self._writes:
            reply = dataclasses.replace(reply, outcome=Outcome.NOT_APPLIED)
        self._in_doubt |= reply.outcome is Outcome.UNKNOWN
        doubted = self._in_doubt and not self._settles_earlier_tries(reply)
        self.reply = dataclasses.replace(reply, outcome=Outcome.UNKNOWN) if doubted else reply
        return reply.reason not in PASSING

    def _settles_earlier_tries(self, reply: Reply) -> bool:
        if self._promoted_epoch is None:
            return reply.outcome in (Outcome.OK, Outcome.REFUSED) or reply.reason == "no_such_volume"
        # With no key, a refusal proves only as much as its record: that the next epoch went another way.
        return bool(reply) or (reply.record is not None and reply.record.epoch == self._promoted_epoch + 1)

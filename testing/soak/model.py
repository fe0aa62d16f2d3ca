"""What one volume may answer, from the manual alone, and a search for an order of its calls that explains every answer."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

from history import BARRED, STAND_IN, Entry

Record = tuple[int, str, str | None]


class State(NamedTuple):
    """A volume that does not exist has no primary, and keeps its last epoch."""

    epoch: int = 0
    primary: str | None = None
    secondary: str | None = None
    a: str = ""
    b: str = ""


@dataclass(eq=False)
class Operation:
    """With no reply, it may take effect once at any time after its start, or never."""

    call: Entry
    start: float
    end: float
    reply: Entry | None
    interface: str = ""
    during_bar: bool = False
    record_is_later: bool = False


def record_of(reply: Entry | None) -> Record | None:
    record = (reply or {}).get("record")
    return record and (record["epoch"], record["primary"], record.get("secondary"))


def apply(state: State, call: Entry) -> State | None:
    """The state after a call to a volume that exists, or None if the call is refused."""
    op, server, epoch = call["op"], call.get("server"), call.get("epoch")
    is_primary = (state.epoch, state.primary) == (epoch, server)
    if op in ("read", "get", "read-both"):
        return state
    if op == "unbar" and BARRED in state[1:3]:
        return state._replace(epoch=state.epoch + 1)
    if op == "delete":
        return State(state.epoch)
    if op == "promote" and state[:3] == (call["epoch"] + 1, server, None):
        return state
    if op == "promote" and state.epoch == epoch and server in state[1:3]:
        return state._replace(epoch=state.epoch + 1, primary=server, secondary=None)
    if op == "check" and is_primary:
        return state
    if op == "attach" and is_primary:
        return state._replace(epoch=state.epoch + 1, secondary=call["secondary"])
    if op == "switchover" and is_primary and state.secondary:
        return state._replace(epoch=state.epoch + 2, primary=state.secondary, secondary=server)
    if op == "put" and is_primary:
        return state._replace(**{call["key"]: call["value"]})
    if op in ("cas", "write-both") and state.primary == server and getattr(state, call["key"]) == call["expected"]:
        return state._replace(**{key: call["value"] for key in ("ab" if op == "write-both" else call["key"])})
    return None


def vetoed(state: State, operation: Operation) -> bool:
    """Whether a bar may be why the call was refused: it gives the server an epoch or a copy, or hands its data on."""
    call = operation.call
    if call["op"] == "switchover":
        return operation.during_bar and BARRED in state[1:3]
    named = (call.get("server"), call.get("primary"), call.get("secondary"))
    return operation.during_bar and call["op"] in ("create", "promote", "attach") and BARRED in named


def answered(state: State, operation: Operation) -> State | None:
    """The state after an operation, or None if it cannot have had its reply in this state."""
    call, reply, record = operation.call, operation.reply, record_of(operation.reply)
    assert reply
    if call["op"] == "unlisted":
        return None if call["server"] in state[1:3] else state
    if reply.get("reason") == "forbidden":
        return None if call.get("server") in state[1:3] else state
    if reply.get("reason") == "no_such_volume":
        return None if state.primary else state
    if reply.get("reason") in ("barred", "no_such_server"):
        return state if vetoed(state, operation) and record in (None, state[:3]) else None
    if call["op"] == "create":
        if reply["outcome"] == "refused":
            return state if state.primary else None
        fits = (
            record
            and not state.primary
            and record[0] > state.epoch
            and record[1:] == (call["primary"], call["secondary"])
        )
        return State(*record) if record and fits else None
    if not state.primary:
        return None
    read = (
        [getattr(state, call["key"])]
        if call["op"] == "get"
        else [state.a, state.b]
        if call["op"].endswith("-both")
        else []
    )
    if read != (reply.get("values") or []):
        return None
    after = apply(state, call)
    if reply["outcome"] == "refused":
        # A retry finds the refusal that a veto left, but not its reason.
        shown = record == state[:3] or bool(operation.record_is_later and record and record[0] > state.epoch)
        return state if (after is None or vetoed(state, operation)) and shown else None
    return after if after and record == (state if call["op"] == "delete" else after)[:3] else None


def unanswered(state: State, call: Entry, limit: int) -> Iterator[State]:
    if call["op"] == "create":
        if not state.primary:
            yield from (State(epoch, call["primary"], call["secondary"]) for epoch in range(state.epoch + 1, limit + 1))
    elif state.primary and (after := apply(state, call)) and after != state:
        yield after


def by_operator(state: State) -> Iterator[State]:
    """The steps that `bar` and `unbar` take."""
    for leaving, successor in ((BARRED, STAND_IN), (STAND_IN, BARRED)):
        if leaving in state[1:3]:
            other = state.primary if state.secondary == leaving else state.secondary
            primary, secondary = (other, None) if other else (leaving, successor)
            yield state._replace(epoch=state.epoch + 1, primary=primary, secondary=secondary)


# A state, the answered operations under way that it includes, and the unanswered ones that it has used up.
Candidate = tuple[State, frozenset[Operation], frozenset[Operation]]


def first_unexplained(operations: list[Operation], first_bar: float) -> tuple[Operation, list[State]] | None:
    """Follows every order that real time allows. Returns the first answer that none explains, with the states before it."""
    events = [(op.start, False, op) for op in operations] + [
        (op.end, True, op) for op in operations if op.reply or op.call["op"] == "unbar"
    ]
    events.sort(key=lambda event: event[:2])
    candidates: list[Candidate] = [(State(), frozenset(), frozenset())]
    waiting: list[Operation] = []
    doubtful: list[Operation] = []
    highest = 0
    for now, ends, operation in events:
        if not ends:
            (waiting if operation.reply else doubtful).append(operation)
            highest = max(highest + (operation.call["op"] == "unbar"), (record_of(operation.reply) or (0,))[0])
            continue
        later = _include(operation, candidates, waiting, doubtful, highest + 4, now >= first_bar)
        if not operation.reply:
            # An `unbar` that has finished has raised the epoch by now, or never will.
            later += candidates
            doubtful = [op for op in doubtful if op is not operation]
        elif later:
            waiting.remove(operation)
        else:
            return operation, list({candidate[0] for candidate in candidates})
        lowest = min(state.epoch for state, _, _ in later)
        doubtful = [
            op
            for op in doubtful
            if op.call.get("epoch", lowest) >= lowest and not all(op in used for _, _, used in later)
        ]
        candidates = list({(state, done - {operation}, used.intersection(doubtful)) for state, done, used in later})
    return None


def _include(
    target: Operation,
    candidates: list[Candidate],
    waiting: list[Operation],
    doubtful: list[Operation],
    limit: int,
    barred: bool,
) -> list[Candidate]:
    if record := record_of(target.reply):
        limit = record[0]
    found: list[Candidate] = []
    seen: dict[tuple[State, frozenset[Operation]], list[frozenset[Operation]]] = {}
    queue = sorted(candidates, key=lambda candidate: len(candidate[2]))
    for state, done, used in queue:
        # Whatever can be explained with more unanswered operations used up can be with fewer.
        rivals = seen.setdefault((state, done), [])
        if any(rival <= used for rival in rivals):
            continue
        rivals.append(used)
        if target in done or target in used:
            found.append((state, done, used))
            continue
        if state.epoch > limit:
            continue
        fitting = {op: after for op in waiting if op not in done and (after := answered(state, op)) is not None}
        # An operation that changes nothing loses nothing by coming as early as it can.
        if idle := [op for op, after in fitting.items() if after == state and not _may_change(op)]:
            queue.append((state, done.union(idle), used))
            continue
        queue += [(after, done | {op}, used) for op, after in fitting.items()]
        queue += [
            (after, done, used | {op})
            for op in doubtful
            if op not in used
            for after in unanswered(state, op.call, limit)
        ]
        if barred:
            queue += [(after, done, used) for after in by_operator(state)]
    return found


def _may_change(operation: Operation) -> bool:
    assert operation.reply
    return operation.reply["outcome"] == "ok" and "value" in operation.call

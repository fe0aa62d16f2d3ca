"""Plays a workload on the floor and on Tidepool, and records the second from outside."""

import csv
import os
import re
import shutil
import subprocess
import sys
import time
from dataclasses import dataclass, replace
from pathlib import Path

import stacks
import threads

# A replay collects its garbage, and starts its clock this much later.
LEAD_S = 0.2

# One more read, this long after the last event, keeps the JVMs alive until they have named their code.
LINGER_S = 15


@dataclass(frozen=True)
class Request:
    """Its times are seconds on the workload's clock."""

    op: str
    volume: str
    server: str
    due: float
    sent: float
    end: float
    tries: int


@dataclass(frozen=True)
class Recording:
    requests: list[Request]
    floor: dict[Request, Request]
    samples: list[threads.Sample]
    stacks: list[stacks.Stack]
    replay: int
    nodes: list[int]
    unanswered: int
    verified: bool


def rows_of(file: Path) -> list[dict[str, str]]:
    with file.open() as lines:
        return list(csv.DictReader(lines))


def on_floor(checkout: Path, requests: list[Request], nodes: int, folder: Path) -> dict[Request, Request]:
    due = "".join(f"{round(request.due * 1e6)}\n" for request in requests)
    times = subprocess.check_output([checkout / "bench/target/floor", folder, str(nodes)], input=due, text=True)
    ends = [int(end) / 1e6 if int(end) >= 0 else float("inf") for end in times.split()[1::2]]
    return {request: replace(request, end=end) for request, end in zip(requests, ends, strict=True)}


def request_of(row: dict[str, str]) -> Request:
    due, sent, end = (int(row[f"{moment}_us"]) / 1e6 for moment in ("due", "start", "end"))
    return Request(row["op"], row["volume"], row["server"], due, sent, end, int(row["attempts"]))


def await_origin(replay: "subprocess.Popen[bytes]", notes: Path, collections: Path) -> float:
    while replay.poll() is None:
        if "playing " in notes.read_text():
            if found := re.search(r"\[(\d+)ns\].*Full \(System\.gc", collections.read_text()):
                return int(found[1]) / 1e9 + LEAD_S
        time.sleep(0.1)
    sys.exit(notes.read_text())


def record(checkout: Path, original: Path, replay_options: list[str], folder: Path) -> Recording:
    workload = Path(shutil.copytree(original, folder / "workload"))
    events = rows_of(workload / "events.csv")
    failovers = [event for event in events if event["action"] in ("promote", "attach")]
    first, last = float(failovers[0]["at_ms"]) / 1e3, float(events[-1]["at_ms"]) / 1e3
    with (workload / "events.csv").open("a") as file:
        print(f"{(last + LINGER_S) * 1e3:.0f},read,{failovers[0]['target']},{failovers[0]['server']},,,,", file=file)

    history, notes, collections, data = (folder / name for name in ("history.csv", "notes", "gc.log", "perf.data"))
    environment = os.environ | {
        "TIDEPOOL_JAVA_OPTS": f"-XX:+PreserveFramePointer -Xlog:gc:file={collections}:timenanos:filecount=0",
        "TIDEPOOL_NODE_JAVA_OPTS": "-XX:+PreserveFramePointer",
    }
    command: list[Path | str] = [checkout / "tidepool", "replay", workload, "--history", history, "--scratch", folder]
    with notes.open("w") as log:
        replay = subprocess.Popen([*command, *replay_options], stdout=log, stderr=log, env=environment)
    try:
        origin = await_origin(replay, notes, collections)
        nodes = [int(pid) for pid in subprocess.check_output(["pgrep", "-x", "java", "-P", str(replay.pid)]).split()]
        time.sleep(max(0, origin + first - 3 - time.monotonic()))
        perf = stacks.start(data, last - first + 3)
        samples = threads.sample_until(origin + last, replay.pid, nodes)
        perf.wait()
        stacks.name_compiled_code([replay.pid, *nodes])
        if replay.wait() != 0:
            sys.exit(notes.read_text())
    finally:
        replay.terminate()
        replay.wait()

    rows = sorted(rows_of(history), key=lambda row: int(row["due_us"]))
    requests = [request_of(row) for row in rows if row["op"] in ("promote", "attach")]
    subprocess.run(["sync", "--file-system", folder], check=True)
    return Recording(
        requests,
        on_floor(checkout, requests, len(nodes), folder),
        [replace(sample, at=sample.at - origin) for sample in samples],
        [replace(stack, at=stack.at - origin) for stack in stacks.read(data, [replay.pid, *nodes])],
        replay.pid,
        nodes,
        sum(row["outcome"] not in ("ok", "refused") for row in rows),
        subprocess.run([checkout / "tidepool", "verify", workload, history], stdout=sys.stderr).returncode == 0,
    )

"""What callers sent and got back, and what was done to the cluster: one JSON object for each line."""

import json
import threading
import time
from pathlib import Path
from typing import Any

Entry = dict[str, Any]

ANSWERED = ("ok", "refused")
# These callers talk to the members themselves.
DIRECT = ("java", "agent", "agent-grpc")
BARRED = "s5"
STAND_IN = f"barred:{BARRED}"


class History:
    def __init__(self, path: Path) -> None:
        self._file = path.open("w", buffering=1)
        self._lock = threading.Lock()
        self._origin = time.monotonic()

    def now(self) -> float:
        return time.monotonic() - self._origin

    def add(self, kind: str, **fields: Any) -> None:
        line = json.dumps({"kind": kind, "at": self.now(), **fields})
        with self._lock:
            self._file.write(line + "\n")

    def note(self, text: str) -> None:
        self.add("note", text=text)
        print(f"{self.now():7.1f} {text}")

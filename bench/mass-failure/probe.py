"""Runs the client that writes to volumes and takes the census, and keeps what it prints."""

import math
import os
import subprocess
import threading
import time
from collections import namedtuple

from zones import OUTSIDE_CORES, ROOT, SetUpFailed, core_list

SOURCE = ROOT / "bench/mass-failure/Probe.java"

Census = namedtuple("Census", "at_s silent whole short swaps")
Write = namedtuple("Write", "at_s ok took_us")
ReadBack = namedtuple("ReadBack", "at_s volumes lost unanswered")


class Probe:
    def __init__(self, folder, writes_per_second):
        build = max(ROOT.glob(".tidepool/builds/*/tidepool.jar"), key=os.path.getmtime).parent
        command = ["taskset", "-c", core_list(OUTSIDE_CORES), "java", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"]
        command += ["-Xmx512m", f"-Djffi.boot.library.path={build}/jni", "-cp", build / "tidepool.jar", SOURCE]
        command += [folder / "cluster", folder / "volumes.csv", str(writes_per_second)]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.censuses, self.writes, self.read_backs = [], [], []
        self.reader = threading.Thread(target=self.read, daemon=True)
        self.reader.start()

    def read(self):
        kinds = {"census": (Census, self.censuses), "write": (Write, self.writes), "read": (ReadBack, self.read_backs)}
        for line in self.process.stdout:
            word, at_ms, *numbers = line.split()
            kind, rows = kinds[word]
            rows.append(kind(int(at_ms) / 1000, *map(int, numbers)))

    def await_census(self, condition, limit_s):
        """The time of the first census from now on that meets the condition, or infinity."""
        from_s = time.time()
        while time.time() < from_s + limit_s:
            for census in self.censuses:
                if census.at_s >= from_s and condition(census):
                    return census.at_s
            time.sleep(0.2)
        return math.inf

    def writes_between(self, from_s, to_s=math.inf):
        return [write for write in self.writes if from_s <= write.at_s < to_s]

    def p99_ms(self, from_s, to_s):
        waits = sorted(write.took_us / 1000 if write.ok else math.inf for write in self.writes_between(from_s, to_s))
        return waits[len(waits) * 99 // 100] if waits else math.nan

    def read_back(self):
        self.process.stdin.close()
        self.reader.join()
        if not self.read_backs:
            raise SetUpFailed("the probe ended early")
        return self.read_backs[0]

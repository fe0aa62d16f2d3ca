"""Records with perf what every core runs, and sorts each stack by the kind of work."""

import os
import re
import subprocess
from dataclasses import dataclass
from pathlib import Path

HERTZ = 199

# The first pattern that matches a stack names it. The innermost frame comes first, and ends with its file.
WORK = {
    "net": re.compile(r"sys_(send|recv)|udp_(send|recv)msg|net_rx_action"),
    "disk": re.compile(r"fsync|sys_pwrite"),
    "kernel": re.compile(r"\A.*kernel\.kallsyms"),
    "sha256": re.compile(r"\A.*sha256.*libnettle"),
    "cipher": re.compile(r"\A.*libnettle"),
    "proofs": re.compile(r"\.(Word|Proof|SignedWords|Endorsements|OpenSlot|Attestation\w*|RingSigner)[.$]"),
    "repair": re.compile(r"dev\.tidepool\.repair\."),
    "jvm": re.compile(r"\A.*libjvm"),
    "rest": re.compile(""),
}
CLASS = re.compile(r" dev\.tidepool\.[a-z.]+\.([A-Z]\w*)[\w$]*\.[\w$<>]+\(")


@dataclass(frozen=True)
class Stack:
    at: float
    pid: int
    thread: str
    work: str
    classes: frozenset[str]


def start(data: Path, seconds: float) -> "subprocess.Popen[bytes]":
    cores = ",".join(map(str, os.sched_getaffinity(0)))
    options = f"-q -g -k mono -e cpu-clock -F {HERTZ} -C {cores} -m 1024".split()
    return subprocess.Popen(["perf", "record", *options, "-o", data, "sleep", str(seconds)])


def name_compiled_code(jvms: list[int]) -> None:
    asked = [subprocess.Popen(["jcmd", str(pid), "Compiler.perfmap"], stdout=subprocess.DEVNULL) for pid in jvms]
    if any([each.wait() for each in asked]):
        raise RuntimeError("a JVM has not named its compiled code")


def read(data: Path, jvms: list[int]) -> list[Stack]:
    command = ["perf", "script", "-i", str(data), "--no-inline", "-F", "comm,pid,time,ip,sym,dso"]
    stacks = []
    for block in subprocess.check_output(command, text=True, errors="replace").split("\n\n"):
        head, _, frames = block.strip().partition("\n")
        if head:
            thread, pid, at = head.rsplit(None, 2)
            work = next(name for name, pattern in WORK.items() if pattern.search(frames))
            stacks.append(Stack(float(at.rstrip(":")), int(pid), thread, work, frozenset(CLASS.findall(frames))))
    for jvm in jvms:
        Path(f"/tmp/perf-{jvm}.map").unlink()
    return stacks

"""What the rigs of disks and rejoin share. Run it through loops.sh."""
import fcntl
import os
import signal
import struct
import subprocess
import sys
import time
import traceback
from pathlib import Path

W = Path(os.environ["W"])
CONTROL = bool(os.environ.get("CONTROL"))
T0 = time.time()
os.environ.update(
    TIDEPOOL_CLUSTER=str(W / "cluster"), TIDEPOOL_JAVA_OPTS="-XX:TieredStopAtLevel=1 " + os.environ.get("JVM", "")
)
sleep = time.sleep
sys.excepthook = lambda *fault: (traceback.print_exception(*fault), os._exit(2))


def say(*words):
    print(f"[{time.strftime('%T')} {time.time() - T0:6.1f}]", *words, flush=True)


def fail_setup(why):
    say("set-up failed:", why)
    os._exit(2)


def sh(command, check=True):
    done = subprocess.run(command, shell=True, capture_output=True, text=True)
    if check and done.returncode:
        fail_setup(f"{command}: {done.stdout} {done.stderr}")
    return done.stdout + done.stderr


def t(*words):
    done = subprocess.run(["./tidepool", *map(str, words)], capture_output=True, text=True)
    return done.returncode, (done.stdout + done.stderr).strip()


def must(*words):
    code, out = t(*words)
    code and fail_setup(f"{words}: {out}")
    return out


def lose_unsynced(mount):
    """The shutdown ioctl of ext4 and XFS, with no flush of the journal."""
    folder = os.open(mount, os.O_RDONLY)
    try:
        fcntl.ioctl(folder, 0x8004587D, struct.pack("I", 2))
    finally:
        os.close(folder)


class Nodes:
    """A subclass starts the processes, and keeps them in `running`."""

    def send(self, nodes, number):
        for n in nodes:
            if n in self.running:
                self.running[n].send_signal(number)

    def kill(self, nodes, number=signal.SIGKILL):
        nodes = list(nodes)
        self.send(nodes, number)
        self.send(nodes, signal.SIGCONT)
        for n in nodes:
            if n in self.running:
                self.running.pop(n).wait()

    def whole(self, seconds):
        end = time.time() + seconds
        while True:
            code, self.status = t("status")
            if code == 0 or time.time() > end:
                return code == 0
            sleep(1)

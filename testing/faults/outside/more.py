"""Additions to rig.py: a host that writes all the time, and links of a given speed."""
from rig import *
import random


class Ticker(threading.Thread):
    """Writes one block every 20 ms, and notes each wait of over 0.3 s and each error."""

    def __init__(self, disk):
        super().__init__(daemon=True)
        self.disk, self.waits, self.errors, self.count, self.on, self.since = disk, [], [], 0, True, time.time()
        self.start()

    def run(self):
        while self.on:
            self.since = time.time()
            got = self.disk.write("T", 0, 4096, 600)
            self.count += 1
            self.waits += [round(time.time() - self.since, 1)] * (time.time() - self.since > 0.3)
            self.errors += [got] * (got != "ok")
            time.sleep(0.02)

    def take(self):
        """The waits since the last call, with one that is not over."""
        waits, self.waits, now = self.waits, [], time.time() - self.since
        return waits + [round(now, 1)] * (now > 0.4)

    def stop(self):
        self.on = False
        self.join(60)


def speed(server, rate):
    sh(
        f"{server.inside} tc qdisc replace dev eth0 root tbf rate {rate} burst 256k latency 20ms"
        if rate
        else f"{server.inside} tc qdisc del dev eth0 root"
    )


def qemu_io(disk, command, seconds=60):
    """Opens the volume anew through its `connect`, with the options of docs/supervisor.md."""
    return sh(
        f"timeout {seconds} {disk.host.inside} qemu-io --image-opts"
        f" driver=nbd,host=127.0.0.1,port={disk.port},export={disk.volume},reconnect-delay=600 -c '{command}'",
        False,
    )


def connect(host, volume):
    """Only `tidepool connect`, for qemu_io."""
    disk = Disk.__new__(Disk)
    disk.host, disk.volume, disk.port = host, volume, next(Disk.ports)
    disk.connect()
    return disk

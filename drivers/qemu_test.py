"""Drives three QEMU drivers directly, with a link to the third that can be slow or hang."""
import contextlib
import json
import os
import resource
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time
import unittest
from pathlib import Path
from typing import Any

DRIVER, HOST, KEY, SIZE = Path(__file__).with_name("qemu.py"), "127.0.0.1", "ab" * 16, 20 << 20


class Driver:
    def __init__(self, folder: Path) -> None:
        self.image = folder / "blocks.raw"
        self.process = subprocess.Popen([DRIVER, HOST], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.order("create", size=SIZE)

    def order(self, verb: str, **fields: object) -> Any:
        usual = {"id": 1, "volume": "v", "folder": str(self.image.parent), "host": HOST, "key": KEY, "until_ms": None}
        print(json.dumps({**usual, "order": verb, **fields}), file=self.process.stdin, flush=True)
        assert self.process.stdout
        self.reports = 0
        while "working" in (answer := json.loads(self.process.stdout.readline())):
            self.reports += 1
        assert "error" not in answer, answer
        return answer

    def fill_with(self, blocks: bytes) -> None:
        with self.image.open("r+b") as file:  # A truncation would count as another program's.
            file.write(blocks)

    def settled(self, which: str) -> Any:
        while (state := self.order("renew")[which]) == "copying":
            time.sleep(0.1)
        return state


class Link:
    """Passes one connection on. It hangs once it has carried `room` bytes."""

    def __init__(self, target: int, bytes_per_s: float = 1e9, room: int = 100 * SIZE) -> None:
        self.bytes_per_s, self.room, self.hangs = bytes_per_s, room, threading.Event()
        self.listener, self.far = socket.create_server((HOST, 0)), socket.create_connection((HOST, target))
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self.forth, daemon=True).start()

    def forth(self) -> None:
        with self.listener, self.far, self.listener.accept()[0] as near, contextlib.suppress(OSError):
            threading.Thread(target=self.back, args=(near,), daemon=True).start()
            while data := near.recv(1 << 16):
                self.room -= len(data)
                if self.room < 0:
                    self.hangs.set()
                else:
                    self.far.sendall(data)
                    time.sleep(len(data) / self.bytes_per_s)

    def back(self, near: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := self.far.recv(1 << 16):
                near.sendall(data)


class QemuTest(unittest.TestCase):
    def setUp(self) -> None:
        signal.alarm(300)  # No wait is for ever.
        scratch = tempfile.TemporaryDirectory()
        self.addCleanup(scratch.cleanup)
        self.folder = Path(scratch.name)
        self.primary, self.secondary, self.third = drivers = [Driver(self.folder / name) for name in "abc"]
        for driver in drivers:
            self.addCleanup(driver.process.communicate)
        self.primary.fill_with(os.urandom(SIZE))

    def serve_pair(self) -> None:
        self.secondary.fill_with(self.primary.image.read_bytes())
        self.primary.order("mirror", port=self.secondary.order("receive")["port"], copy=False)
        self.assertEqual(self.primary.settled("mirror"), "synced")
        self.port = self.primary.order("serve")["port"]

    def write(self, value: int) -> subprocess.Popen[bytes]:
        """Starts a host that fills a block in each of the first megabytes, all at once."""
        writes = [f"aio_write -q -P {value} {megabyte}M 4k" for megabyte in range(12)]
        return self.host(*writes, "aio_flush", f"read -q -P {value} 0 4k")

    def host(self, *requests: str) -> subprocess.Popen[bytes]:
        (self.folder / "keys.psk").write_text(f"qemu:{KEY}\n")
        command = ["qemu-io", "--object", f"tls-creds-psk,id=tls,endpoint=client,dir={self.folder}", "--image-opts"]
        command += [f"driver=nbd,host={HOST},port={self.port},export=v,tls-creds=tls,reconnect-delay=20"]
        host = subprocess.Popen([*command, *(f"--cmd={each}" for each in requests)])
        self.addCleanup(host.wait)
        self.addCleanup(host.kill)
        return host

    def test_a_fenced_receiver_takes_no_write_from_before(self) -> None:
        self.serve_pair()
        self.secondary.order("fence", drain=False)
        self.secondary.order("serve", key="cd" * 16)
        self.write(1)

        while self.primary.order("renew")["mirror"] != "broken":
            time.sleep(0.1)
        self.assertNotIn(bytes([1]) * 4096, self.secondary.image.read_bytes())

    def test_a_receiver_serves_with_its_daemon_unless_a_connection_is_left(self) -> None:
        children = Path(f"/proc/{self.third.process.pid}/task/{self.third.process.pid}/children")
        for lingers in (False, True):
            port, before = self.third.order("receive")["port"], children.read_text()
            with socket.create_connection((HOST, port)) if lingers else contextlib.nullcontext() as early:
                self.assertTrue(not early or early.recv(1))
                self.third.order("fence", drain=False)
                self.third.order("serve")

            self.assertEqual(children.read_text() != before, lingers)
            self.third.order("fence", drain=False)

    def receive_beside(self, former: bytes) -> Any:
        self.secondary.fill_with(former)
        self.secondary.image = self.secondary.image.parent / "incoming/blocks.raw"
        self.secondary.order("create", size=SIZE)
        return self.secondary.order("receive")["port"]

    def test_a_former_copy_gives_only_the_chunks_that_are_the_same(self) -> None:
        with self.primary.image.open("r+b") as file:
            file.write(bytes(1 << 20))
        former = bytearray(self.primary.image.read_bytes())
        for at in (0, (2 << 20) - 1, 2 << 20, 16 << 20, SIZE - 1):
            former[at] ^= 1
        link = Link(self.receive_beside(former), room=SIZE // 4)
        self.port = self.primary.order("serve")["port"]
        # Seven chunks fit the last pass of a catch-up, so no slow machine makes it give up.
        host = self.host(*(f"write -q -P {turn} {turn % 7 + 3}M 4k" for turn in range(250)))

        self.primary.order("mirror", port=link.port, copy=True)

        self.assertEqual(self.primary.settled("mirror"), "synced")
        self.assertEqual(host.wait(), 0)
        self.assertEqual(self.primary.order("fence", drain=True)["mirror"], "synced")
        self.assertTrue(self.secondary.image.read_bytes() == self.primary.image.read_bytes())
        self.assertTrue((self.folder / "b/blocks.raw").read_bytes() == former)

    def test_a_comparison_that_breaks_off_makes_no_copy(self) -> None:
        port = self.receive_beside(os.urandom(SIZE))
        children = Path(f"/proc/{self.secondary.process.pid}/task/{self.secondary.process.pid}/children")
        resource.prlimit(int(children.read_text().split()[-1]), resource.RLIMIT_FSIZE, (SIZE // 2, SIZE // 2))
        self.primary.order("serve")

        self.primary.order("mirror", port=port, copy=True)

        self.assertEqual(self.primary.settled("mirror"), "broken")

    def test_a_slow_link_gets_its_copy(self) -> None:
        self.primary.order("serve")
        link = Link(self.third.order("receive")["port"], bytes_per_s=2e6)
        self.primary.order("mirror", port=link.port, copy=True)

        while not (left := self.primary.order("renew")["left"]):
            time.sleep(0.05)
        self.assertLessEqual(left, SIZE)
        self.assertEqual(self.primary.settled("mirror"), "synced")
        self.assertEqual(self.primary.order("renew")["left"], 0)
        self.assertTrue(self.third.image.read_bytes() == self.primary.image.read_bytes())

    def test_a_slow_link_carries_one_large_write(self) -> None:
        link = Link(self.secondary.order("receive")["port"], bytes_per_s=2e6)
        self.primary.order("mirror", port=link.port, copy=False)
        self.assertEqual(self.primary.settled("mirror"), "synced")
        self.port = self.primary.order("serve")["port"]

        host = self.host(f"write -q -P 7 0 {SIZE}")
        while host.poll() is None:
            self.assertEqual(self.primary.order("renew")["mirror"], "synced")
            time.sleep(0.1)

        self.assertEqual(set(self.secondary.image.read_bytes()), {7})

    def test_a_large_copy_is_made_in_steps_that_are_reported(self) -> None:
        self.assertEqual(self.primary.order("create", size=5 * SIZE)["size"], 5 * SIZE)
        self.assertGreater(self.primary.reports, 0)
        self.assertTrue(self.primary.image.read_bytes() == bytes(5 * SIZE))

    def test_a_copy_that_cannot_fit_takes_no_room(self) -> None:
        self.assertRaisesRegex(AssertionError, "no room", self.primary.order, "create", size=1 << 60)
        self.assertFalse(self.primary.image.exists())

    def test_an_unforeseen_failure_is_answered(self) -> None:
        self.assertRaisesRegex(AssertionError, "KeyError", self.primary.order, "create")

    def test_a_receiver_that_is_out_of_reach_holds_up_no_host(self) -> None:
        self.port = self.primary.order("serve")["port"]
        with socket.create_server((HOST, 0)) as mute:
            self.assertEqual(self.primary.order("mirror", port=mute.getsockname()[1], copy=True)["mirror"], "copying")

            self.assertEqual(self.write(1).wait(30), 0)
            self.assertEqual(self.primary.settled("mirror"), "broken")

    def test_hosts_are_served_while_a_slow_link_catches_up(self) -> None:
        self.third.fill_with(self.primary.image.read_bytes())
        self.port = self.primary.order("serve")["port"]
        self.assertEqual(self.write(1).wait(30), 0)
        link = Link(self.third.order("receive")["port"], room=1 << 17)
        self.primary.order("mirror", port=link.port, copy=False)
        self.assertTrue(link.hangs.wait(30))

        self.assertEqual(self.host("read -q -P 1 0 4k").wait(30), 0)

    def test_a_fill_follows_one_that_was_abandoned_with_nothing_to_send(self) -> None:
        self.serve_pair()
        for _ in range(2):
            self.primary.order("fill", port=self.third.order("receive")["port"])
            self.assertEqual(self.primary.settled("spare"), "synced")
            self.primary.order("abandon")
            self.third.order("fence", drain=False)

    def test_a_spare_that_hangs_in_the_drain_leaves_the_pair_whole(self) -> None:
        self.serve_pair()
        link = Link(self.third.order("receive")["port"])
        self.primary.order("fill", port=link.port)
        self.assertEqual(self.primary.settled("spare"), "synced")
        link.room = 0
        self.write(1)
        self.assertTrue(link.hangs.wait(30))

        drained = self.primary.order("fence", drain=True)

        self.assertEqual((drained["mirror"], drained["spare"]), ("synced", "none"))

    def test_a_write_that_the_primarys_disk_fails_ends_the_pair(self) -> None:
        resource.prlimit(self.primary.process.pid, resource.RLIMIT_FSIZE, (SIZE // 4, SIZE // 4))
        self.serve_pair()
        self.write(1).wait()

        self.assertRaisesRegex(AssertionError, "failed a write", self.primary.order, "renew")
        self.assertRaisesRegex(AssertionError, "failed a write", self.primary.order, "fence", drain=True)

    def test_an_image_that_is_replaced_ends_the_pair(self) -> None:
        self.serve_pair()
        self.third.image.replace(self.secondary.image)

        self.assertRaisesRegex(AssertionError, "no longer the file", self.secondary.order, "renew")

    def test_a_running_image_that_is_truncated_and_regrown_is_altered(self) -> None:
        self.secondary.order("receive")
        self.assertNotIn("altered", self.secondary.order("renew"))
        os.truncate(self.secondary.image, 0)
        self.secondary.image.write_bytes(bytes(SIZE))

        self.assertTrue(self.secondary.order("renew")["altered"])
        self.assertTrue(self.secondary.order("fence", drain=False)["altered"])

    def test_an_image_that_is_put_back_alone_is_altered_until_it_is_accepted(self) -> None:
        for put_back in (shutil.copy, shutil.copy2, shutil.move):
            put_back(shutil.copy2(self.third.image, self.folder / "backup"), self.third.image)

            self.assertTrue(self.third.order("fence", drain=False)["altered"])
            self.assertNotIn("altered", self.third.order("accept"))

    def test_a_copy_of_the_image_is_altered_whatever_comes_with_it(self) -> None:
        self.third.image = shutil.copytree(self.third.image.parent, self.folder / "d") / "blocks.raw"

        self.assertTrue(self.third.order("fence", drain=False)["altered"])
        self.assertNotIn("altered", self.third.order("accept"))

    def test_a_folder_that_is_copied_without_the_empty_file_is_marked_anew(self) -> None:
        folder = shutil.copytree(self.third.image.parent, self.folder / "d", ignore=shutil.ignore_patterns("*.mark"))
        self.third.image = folder / "blocks.raw"
        self.assertNotIn("altered", self.third.order("fence", drain=False))

        self.third.image.write_bytes(bytes(SIZE))
        self.assertTrue(self.third.order("fence", drain=False)["altered"])

    def test_a_running_driver_misses_a_mark_that_went_with_the_empty_file(self) -> None:
        shutil.rmtree(self.third.image.parent)
        self.third.image.parent.mkdir()
        self.third.image.write_bytes(bytes(SIZE))

        for _ in range(2):
            self.assertTrue(self.third.order("fence", drain=False)["altered"])
        self.assertNotIn("altered", self.third.order("accept"))

    def test_spares_that_fail_under_writes_harm_no_copy(self) -> None:
        self.serve_pair()
        for value in range(1, 16):
            link = Link(self.third.order("receive")["port"], room=SIZE // 4)
            self.primary.order("fill", port=link.port)
            self.assertTrue(link.hangs.wait(30))
            host = self.write(value)
            while not self.secondary.image.read_bytes().startswith(bytes([value]) * 4096):
                time.sleep(0.02)
            self.primary.order("abandon")
            self.assertEqual(host.wait(30), 0)
            self.assertEqual(self.primary.order("renew")["mirror"], "synced")
            self.third.order("fence", drain=False)
        self.primary.order("fill", port=self.third.order("receive")["port"])
        self.assertEqual(self.primary.settled("spare"), "synced")

        drained = self.primary.order("fence", drain=True)

        self.assertEqual((drained["mirror"], drained["spare"]), ("synced", "synced"))
        self.assertEqual(len({each.image.read_bytes() for each in (self.primary, self.secondary, self.third)}), 1)


if __name__ == "__main__":
    unittest.main()

"""The installed C library, built with sanitizers, against real nodes and a real agent."""

import os
import subprocess

from rig import VolumeTest

PROGRAMS = os.environ["C_PROGRAMS"]


class CTest(VolumeTest):
    def call(self, operation: str, epoch: int, *more: str | bytes, timeout_ms: int = 60_000) -> str:
        program = [PROGRAMS + "/one_call", self.relay.path, str(timeout_ms), operation, self.volume, str(epoch)]
        return " ".join(subprocess.check_output([*program, *more], text=True).split())

    def test_a_volumes_life(self) -> None:
        self.assertEqual(self.call("read", 0), "ok 1 east west")
        self.assertEqual(self.call("check", 1), "refused condition_failed 1 east west")
        self.assertEqual(self.call("promote", 1), "ok 2 west")
        for value in (b"\xff\xfe" * 3_000, b"\x01text\n" * 1_000, b""):
            self.assertEqual(self.call("put", 2, "k", value), "ok 2 west")
            self.assertEqual(self.call("get", 0, "k"), f"ok 2 west {value.hex()}".strip())
        self.assertEqual(self.call("put", 2, "k", "x" * 9_000), "not_applied bad_input 0")
        self.assertEqual(self.call("attach", 2, b"\xff"), "not_applied bad_input 0")
        self.assertEqual(self.call("attach", 2, "spare"), "ok 3 west spare")
        self.assertEqual(self.call("switchover", 3), "ok 5 spare west")

    def test_a_write_whose_answer_is_lost_is_applied_once(self) -> None:
        self.west.promote(self.volume, "west", 1)
        self.relay.answers_to_lose = 2
        self.assertEqual(self.call("cas", 2, "k", "", "v"), "ok 2 west")
        self.assertEqual(self.relay.answers_to_lose, 0)

    def test_a_later_refusal_does_not_deny_a_promote_that_was_granted(self) -> None:
        def move_on() -> None:
            self.west.attach(self.volume, "west", 2, "east")

        self.relay.answers_to_lose, self.relay.after_loss = 1, move_on
        self.assertEqual(self.call("promote", 1), "unknown condition_failed 3 west east")

    def test_a_write_is_not_applied_only_if_it_was_never_sent(self) -> None:
        self.relay.answers_to_lose, self.relay.after_loss = 1, lambda: os.unlink(self.relay.path)
        self.assertEqual(self.call("promote", 1, timeout_ms=2_000), "unknown unreachable 0")
        self.assertEqual(self.call("promote", 2, timeout_ms=200), "not_applied unreachable 0")

    def test_the_example_answers_each_promote_once_across_a_broken_stream(self) -> None:
        # The long names take more than one request, and the last two are no names.
        volumes = [self.volume, *(f"{i:0128}" for i in range(2_100)), "x" * 100_000, ""]
        self.relay.answers_to_lose = 1
        claims = [word for volume in volumes for word in (volume, "1")]
        command = [PROGRAMS + "/fail_over", self.relay.path, "west", *claims]
        ended = subprocess.run(command, capture_output=True, text=True)
        self.assertEqual((ended.returncode, ended.stderr), (1, ""))
        self.assertCountEqual([line.split(": ")[0] for line in ended.stdout.splitlines()], volumes)
        self.assertIn(f"{self.volume}: serve alone, in epoch 2", ended.stdout)

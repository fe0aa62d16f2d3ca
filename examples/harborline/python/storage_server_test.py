"""Wiped and full disks, cuts and reused names, with Tidepool's answers handed in by the test."""

import io
import os
import tempfile
import time
import unittest
from unittest import mock

from claims import write_claim
from storage_server import BLANK, BLOCKS, Agent, Packet, Server, Standing

PAIR, ALONE = Standing(1, "a", "b"), Standing(2, "a")


class Wired(Server):
    test: "CopyTest"

    def exchange(self, peer: str, request: Packet) -> Packet:
        self.test.calls_until_wipe -= 1
        if self.test.calls_until_wipe == 0:
            self.test.start_empty(peer).learn_volume(ALONE, 1)
        return self.test.servers[peer].answer(request)


class CopyTest(unittest.TestCase):
    def setUp(self) -> None:
        self.servers: dict[str, Server] = {}
        self.version = self.calls_until_wipe = 0
        self.primary = self.start_empty("a")
        self.start_empty("b").learn_volume(PAIR, 0)
        self.primary.learn_volume(PAIR, 0)
        self.assertTrue(self.acknowledges(1))

    def start_empty(self, name: str) -> Server:
        server = Wired(name, self.enterContext(tempfile.TemporaryDirectory()), Agent("unused"), "v", {})
        server.test, self.servers[name] = self, server
        return server

    def acknowledges(self, first_epoch: int) -> bool:
        self.version += 1
        self.primary.heard = time.monotonic()
        write = Packet("WRITE", "v", "host", first_epoch, BLANK._replace(number=7, version=self.version))
        return self.primary.answer(write).kind == "DONE"

    def test_a_wiped_recruit_confirms_nothing_until_it_is_copied_to_again(self) -> None:
        self.primary.learn(ALONE)
        self.primary.tend("b")
        self.assertEqual(self.primary.standing.recruit, "b")

        wiped = self.start_empty("b")
        wiped.learn_volume(ALONE, 1)
        self.assertFalse(self.acknowledges(1))
        self.assertFalse(wiped.whole or self.primary.mirror_whole)

        self.primary.tend("b")
        self.assertTrue(wiped.whole and self.acknowledges(1))

    def test_a_claim_has_all_that_was_saved(self) -> None:
        self.primary.learn(ALONE)
        self.primary.tend("b")
        out = io.StringIO()
        write_claim(Server("a", self.primary.folder, Agent("unused"), "v", {}), out)
        self.assertEqual(out.getvalue().splitlines()[1], "a,v,2,a,,b,1")

    def test_a_server_that_is_wiped_during_the_copying_is_no_recruit(self) -> None:
        self.primary.learn(ALONE)
        self.calls_until_wipe = BLOCKS // 2
        self.primary.tend("b")
        self.assertFalse(self.primary.standing.recruit or self.servers["b"].whole)

    def test_the_mark_goes_with_the_blocks(self) -> None:
        folder = self.servers["b"].folder
        self.assertTrue(Server("b", folder, Agent("unused"), "v", {}).whole)
        os.remove(f"{folder}/blocks")
        self.assertFalse(Server("b", folder, Agent("unused"), "v", {}).whole)

    def test_a_wiped_secondary_lets_no_deposed_primary_in(self) -> None:
        wiped = self.start_empty("b")
        self.primary.tend("b")
        self.assertFalse(self.acknowledges(1))

        wiped.learn_volume(Standing(4, "c"), 1)
        self.primary.tend("b")
        self.assertFalse(self.acknowledges(1))

    def test_a_deleted_volumes_pair_serves_no_host_of_the_next_volume(self) -> None:
        self.assertFalse(self.acknowledges(3))
        self.primary.learn_volume(Standing(4, "a"), 3)
        self.assertFalse(self.acknowledges(3) or self.acknowledges(1))

    def test_blocks_are_neither_served_nor_dropped_for_a_volume_without_a_first_epoch(self) -> None:
        self.primary.learn_volume(Standing(3, "a"), 0)
        self.assertFalse(self.acknowledges(3))
        self.primary.learn_volume(Standing(3, "a"), 1)
        self.assertTrue(self.acknowledges(1))

    def test_the_heartbeats_of_a_deaf_primary_count_as_silence(self) -> None:
        self.primary.heard = self.servers["b"].heard = time.monotonic() - 60
        self.primary.tend("b")
        self.assertGreaterEqual(self.servers["b"].silence(), 60)
        self.assertLess(self.primary.silence(), 60, "it is still answered")

    def test_a_promote_waits_for_its_own_hint_and_for_no_other(self) -> None:
        secondary, slept = self.servers["b"], [0.0]
        asked: list[tuple[str, int]] = []

        def ask(operation: str, **_: object) -> dict[str, object]:
            asked.append((operation, int(sum(slept))))
            if len(asked) == 3:
                raise InterruptedError
            return {"outcome": "not_applied", "retry_after_ms": 30_000}

        secondary.heard = 0
        with mock.patch("time.sleep", slept.append), mock.patch("time.monotonic", lambda: sum(slept)):
            with mock.patch.object(secondary.agent, "ask", ask):
                self.assertRaises(InterruptedError, secondary.steward)
        self.assertEqual(asked, [("get", 0), ("promote", 2), ("promote", 32)])

    def test_half_a_block_is_confirmed_neither_at_once_nor_in_a_retry(self) -> None:
        block = BLANK._replace(epoch=1, number=9, version=5, data=b"x" * len(BLANK.data))
        mirror, secondary, pwrite = self.primary.packet("MIRROR", block), self.servers["b"], os.pwrite
        with mock.patch("os.pwrite", lambda file, data, at: pwrite(file, data[:2048], at)):
            self.assertRaises(OSError, secondary.answer, mirror)
        self.assertEqual(secondary.answer(mirror).block, block)

    def test_a_kill_after_any_write_leaves_no_data_that_a_failover_takes_back(self) -> None:
        def store_and_die(data: bytes, at: int) -> None:
            os.pwrite(self.primary.blocks, data, at)
            raise SystemExit

        block = BLANK._replace(number=7, version=9, data=b"x" * len(BLANK.data))
        self.primary.heard = time.monotonic() + 60
        with mock.patch.object(self.primary, "store", store_and_die):
            self.assertRaises(SystemExit, self.primary.answer, Packet("WRITE", "v", "host", 1, block))
        shown = self.primary.answer(Packet("READ", "v", "host", 1, block))
        self.assertEqual((shown.kind, shown.block), ("DONE", self.servers["b"].read(7)))

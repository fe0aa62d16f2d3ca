"""The installed Python package, against real nodes and a real agent."""

import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from rig import AGENT, VolumeTest, nodes
from tidepool import Client, News, Outcome, Record, Unanswered


def until(stream: Iterator[News], kind: str) -> list[News]:
    told = [next(stream)]
    while told[-1].kind != kind:
        told.append(next(stream))
    return [news for news in told if news.volume is not None]


class PythonTest(VolumeTest):
    def test_a_volumes_life(self) -> None:
        volume, west, key = self.volume, self.west, b"\x00\xff"
        records, keys = west.watch(volume), west.watch_keys(volume, b"\x00")
        self.assertEqual((next(records).epoch, next(keys)), (1, {}))
        self.assertEqual(west.check(volume, "west", 1).outcome, Outcome.REFUSED)
        self.assertTrue(west.promote(volume, "west", 1))
        self.assertEqual(next(records), Record(2, "west"))
        self.assertTrue(west.put(volume, "west", 2, key, b"one"))
        self.assertEqual(next(keys), {key: b"one"})
        self.assertFalse(west.cas(volume, key, b"other", b"two", server="west"))
        self.assertEqual(west.transact(volume, reads=[key], writes={b"k": key}, server="west").values, (b"one",))
        self.assertEqual(west.list_keys(volume).keys, {key: b"one", b"k": key})
        self.assertTrue(west.attach(volume, "west", 2, "spare"))
        self.assertEqual(west.switchover(volume, "west", 3).record, Record(5, "spare", "west"))
        self.assertEqual(west.address("west"), "")
        self.assertEqual(west.read("").reason, "bad_input")
        self.assertTrue(self.operator.delete(volume))
        with self.assertRaisesRegex(Unanswered, "no_such_volume"):
            list(records)

    def test_a_write_whose_answer_is_lost_is_applied_once(self) -> None:
        self.west.promote(self.volume, "west", 1)
        self.relay.answers_to_lose = 2
        self.assertTrue(self.relayed.cas(self.volume, b"k", b"", b"v", server="west"))
        self.relay.answers_to_lose = 1
        self.assertEqual(self.relayed.attach(self.volume, "west", 2, "east").record, Record(3, "west", "east"))
        self.assertEqual(self.relay.answers_to_lose, 0)

    def test_a_later_refusal_does_not_deny_a_promote_that_was_granted(self) -> None:
        def move_on() -> None:
            self.west.attach(self.volume, "west", 2, "east")

        self.relay.answers_to_lose, self.relay.after_loss = 1, move_on
        reply = self.relayed.promote(self.volume, "west", 1)
        self.assertEqual((reply.outcome, reply.record), (Outcome.UNKNOWN, Record(3, "west", "east")))

    def test_a_write_is_not_applied_only_if_it_was_never_sent(self) -> None:
        absent = Client.of_agent(self.relay.path + ".absent", timeout=0.2)
        self.assertEqual(absent.promote(self.volume, "west", 1).outcome, Outcome.NOT_APPLIED)
        self.relay.answers_to_lose, self.relay.after_loss = 1, lambda: os.unlink(self.relay.path)
        brief = Client.of_agent(self.relay.path, timeout=2)
        self.assertEqual(brief.promote(self.volume, "west", 1).outcome, Outcome.UNKNOWN)

    def test_each_of_many_promotes_is_answered_once_across_a_broken_stream(self) -> None:
        epochs = {self.volume: 1, "": 1} | {f"absent-{i}": 1 for i in range(600)}
        self.relay.answers_to_lose = 1
        replies = list(self.relayed.promote_all("west", epochs))
        self.assertCountEqual([volume for volume, _ in replies], epochs)
        self.assertEqual([volume for volume, reply in replies if reply], [self.volume])
        self.assertEqual(dict(replies)["absent-599"].reason, "no_such_volume")

    def test_many_attaches_are_applied_once_across_a_broken_stream(self) -> None:
        volumes = [self.volume + str(i) for i in range(3)]
        for volume in volumes:
            self.operator.create(volume, "west")
        self.relay.answers_to_lose = 1
        attached = dict.fromkeys(volumes, Record(2, "west", "east"))
        replies = self.relayed.attach_all("west", dict.fromkeys(volumes, (1, "east")))
        self.assertEqual({volume: reply and reply.record for volume, reply in replies}, attached)
        self.assertEqual({volume: reply.record for volume, reply in self.west.read_all(volumes)}, attached)
        checks = dict(self.west.check_all("west", {volumes[0]: 1, volumes[1]: 2}))
        self.assertEqual([checks[volume].outcome for volume in volumes[:2]], [Outcome.REFUSED, Outcome.OK])

    def test_follow_tells_what_went_while_it_was_cut_off(self) -> None:
        other = self.volume + "2"
        self.operator.create(other, "west")
        stream = self.relayed.follow("west")
        self.assertIn(News("held", other, Record(1, "west")), until(stream, "current"))
        self.relay.cut()
        self.operator.delete(other)
        self.operator.promote(self.volume, "east", 1)
        told = until(stream, "behind") + until(stream, "current")
        self.assertCountEqual(told, [News("deleted", other), News("left", self.volume, Record(2, "east"))])

    def test_a_tenant_has_only_its_own_volumes(self) -> None:
        with nodes("TENANT_TOKEN") as tenant:
            self.assertTrue(tenant.create("acme/1", "spare", keys={b"size": b"1G"}))
            self.assertEqual(tenant.get("acme/1", b"size").values, (b"1G",))
            self.assertEqual(list(tenant.list_volumes("acme/")), [("acme/1", Record(1, "spare"))])
            self.assertEqual(tenant.delete(self.volume).reason, "forbidden")
            with self.assertRaisesRegex(Unanswered, "forbidden"):
                list(tenant.list_volumes())

    def test_the_example_fails_over(self) -> None:
        example = Path(__file__).parents[1] / "python/examples/fail_over.py"
        printed = subprocess.check_output([sys.executable, example, AGENT, "west", "east"], text=True)
        self.assertIn(f"{self.volume}: serve alone, in epoch 2", printed)

"""weather.py SECONDS NODES MODE: changes the network's faults every few seconds."""
import random
import sys
import time
from calls import *

end, count, mode = time.time() + int(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
n = 0
log = open(W + "/weather.log", "w")
while mode == "static" and time.time() < end - 13:
    # Brief chaos leaves half-finished rounds. Then nothing changes for 13 s, and every client reaches all but three nodes.
    c = random.choice
    n += 1
    for _ in range(c([3, 10])):
        rules(
            *[f"2.{a} 1.{b} 1" for a in range(1, 13) for b in random.sample(range(1, count + 1), c([0, 3, 3, 4, 6]))],
            f"* * {c([0, 0.1, 0.3])} 0 0 3",
        )
        time.sleep(0.2)
        n += 1
    lines = []
    for a in range(1, 13):
        for b in random.sample(range(1, count + 1), 3):
            lines.append(c([f"2.{a} 1.{b} 1", f"2.{a} 1.{b} 1", f"1.{b} 2.{a} 1"]))
        ms = c([0, 0, 0, 1, 10, 40])
        lines += [f"2.{a} * 0 0 {ms} {ms}", f"* 2.{a} 0 0 {ms} {ms}"]
    if c([0, 1]):
        lines.append("1.* 1.* 1")
    rules(*lines)
    print(time.monotonic_ns(), lines, file=log, flush=True)
    time.sleep(13)
while mode != "static" and time.time() < end:
    n += 1
    lines = []
    c = random.choice
    if mode != "mild":
        for client in range(1, 13):
            for node in random.sample(range(1, count + 1), c([0, 0, 2, 3, 3] + ([4, 6] if mode == "wild" else []))):
                lines += c(
                    [
                        [f"2.{client} 1.{node} 1"],
                        [f"1.{node} 2.{client} 1"],
                        [f"2.{client} 1.{node} 0 0.3 100 1500"],
                        [f"1.{node} 2.{client} 0 0.3 100 1500"],
                    ]
                )
    if mode == "wild" and random.random() < 0.3:
        lines += [f"1.{random.randint(1, count)} 1.{random.randint(1, count)} 1" for _ in range(15)]
    lines.append(
        f"* * {c([0, 0, 0.02, 0.1] + ([0.25] if mode == 'wild' else []))} {c([0, 0.05, 0.3])} 0 {c([0, 0, 1, 3, 10])} {c([0, 0.01, 0.1])} {c([50, 500, 5000])}"
    )
    rules(*lines)
    print(time.monotonic_ns(), lines, file=log, flush=True)
    time.sleep(random.uniform(0.3, 3))
rules("")
print(n, "changes of the network")

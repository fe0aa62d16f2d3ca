#!/usr/bin/env python3
"""Prints the waits in a history, for each operation and outcome: count, p50/p99/longest in ms, and overload hints."""
import collections
import csv
import sys

groups = collections.defaultdict(list)
with open(sys.argv[1]) as rows:
    for row in csv.DictReader(rows):
        groups[row["op"], row["outcome"]].append(((int(row["end_us"]) - int(row["due_us"])) / 1000, int(row["hints"])))
for (op, outcome), group in sorted(groups.items()):
    waits = sorted(wait for wait, _ in group)
    hints = sum(count for _, count in group)
    figures = "/".join(f"{waits[(len(waits) - 1) * percent // 100]:.0f}" for percent in (50, 99, 100))
    print(f"{op}:{outcome} {len(waits)} {figures}" + (f" h{hints}" if hints else ""), end="; ")
print()

#!/usr/bin/env python3
"""Prints a scenario that offers each given rate for 10 s, in thousands of writes a second: steps.py 100 200 300

Each step is a group of its own, so the report gives each one's p99. The gateways are those of the quarter hour
in `ten-million`: each wakes once, without a session, and makes about two writes. Run it with --warm.
"""

import sys

SECONDS, BURST = 10, 2.04
rates = [int(word) for word in sys.argv[1:]] or sys.exit(__doc__)
print(f"seed = 979\nduration = {SECONDS * len(rates)}\ntable_cap = 65536")
for i, rate in enumerate(rates):
    print(f"""
[[group]]
name = "step{i}-{rate}k"
count = {round(rate * 1000 * SECONDS / BURST)}
arrival = "periodic"
interval = 900
offset = {SECONDS * i}
spread = {SECONDS}
burst = {BURST}
skew = 4
depth = 4
topic_choice = "own"
payload = [[1, 160, 220]]
rtt = [0.04, 0.12]
loss = [0.001, 0.001]""")
print('\n[[consumer]]\nname = "meter-data"')

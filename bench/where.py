#!/usr/bin/env python3
"""Says where the servers' processor time went, the kernel's part included.

    perf record -F 499 -g -o perf.data -- bin/harrowgate drill ten-million --warm --scale 0.1
    bench/where.py perf.data

It prints the cores that all edges and all replicas used in each period, and then their core-seconds by cause.
"""

import argparse
import collections
import re
import subprocess

# A sample belongs to the first cause that one of its frames matches.
RUNTIME = [
    ("monitor", r"runtime\.sysmon"),
    ("collector", r"runtime\.(gcBgMark|bgsweep|bgscavenge|gcAssist)"),
    ("scheduler", r"runtime\.(schedule|wakep)$"),
    ("status", r"net/http\."),
]
CAUSES = {
    "edge": RUNTIME + [
        ("handshakes", r"tls\..*[hH]andshake"),
        ("udp-send", r"sys_sendmmsg"),
        ("udp-receive", r"sys_recvmmsg"),
        ("keys", r"seal\.newAEAD"),
        ("open", r"datagramdoor\.\(\*Door\)\.open"),
        ("seal", r"datagramdoor\.\(\*counter\)\.send$"),
        ("core-in", r"datagramdoor\.\(\*counter\)\.serve"),
        ("core-out", r"links\.\(\*link\)\.deliver"),
        ("links", r"edge/links\."),
        ("listeners", r"datagramdoor\.\(\*Commands\)"),
        ("reads", r"edge/(reading|reads|streamdoor|polled)\."),
        ("ticks", r"\.[tT]ick$"),
        ("door-waits", r"datagramdoor\."),
    ],
    "replica": RUNTIME + [
        ("checkpoints", r"saveCheckpoint|braid\.|[lL]oadCheckpoint"),
        ("decode", r"decodeAhead"),
        ("apply", r"broker\.\(\*Broker\)\.Apply|applyEntries"),
        ("index", r"logindex\.\(\*Builder\)"),
        ("reads", r"logread\."),
        ("log", r"\(\*Replica\)\.flush\.func1"),
        ("other-disk", r"replica/store\."),
        ("send", r"replicaserver\.\(\*conn\)\.(send|trySend)"),
        ("ticks", r"\(\*server\)\.tick"),
        ("events", r"\(\*server\)\.locked"),
        ("receive", r"\(\*server\)\.(receive|readLink|awaitPulses)"),
    ],
}
MARKS = {"edge": "internal/edge/links.", "replica": "internal/replica/replicaserver."}


def samples(path):
    """Yields each sample's process, time, length in seconds and frames."""
    command = ["perf", "script", "-i", path, "-F", "pid,time,period,ip,sym", "--no-inline"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as perf:
        head, frames = None, []
        for line in perf.stdout:
            if line[0] == "\t":
                frames.append(line.split(None, 1)[-1].rstrip())
            elif line.strip():
                head, frames = line.replace(":", " ").split(), []
            elif head:
                yield int(head[0]), float(head[1]), int(head[2]) / 1e9, tuple(frames)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("data", help="a recording of the cpu-clock event, with call graphs")
    parser.add_argument("--period", type=float, default=5, help="seconds")
    options = parser.parse_args()
    stacks, periods = collections.defaultdict(collections.Counter), collections.defaultdict(collections.Counter)
    began = None
    for process, at, length, frames in samples(options.data):
        began = began or at
        stacks[process][frames] += length
        periods[process][int((at - began) / options.period)] += length
    for role, causes in CAUSES.items():
        timeline, seconds, ranks = collections.Counter(), collections.Counter(), {}
        for process, counted in stacks.items():
            if sum(any(MARKS[role] in frame for frame in frames) for frames in counted) < len(counted) / 100:
                continue
            timeline.update(periods[process])
            for frames, length in counted.items():
                for frame in frames:
                    if frame not in ranks:
                        ranks[frame] = next((i for i, c in enumerate(causes) if re.search(c[1], frame)), len(causes))
                seconds[min((ranks[frame] for frame in frames), default=len(causes))] += length
        names = [name for name, _ in causes] + ["other"]
        print(f"{role} cores:", *(f"{timeline[i] / options.period:.1f}" for i in range(max(timeline, default=0) + 1)))
        print(f"{role} {seconds.total():.0f} s:", ", ".join(f"{names[i]} {s:.1f}" for i, s in seconds.most_common()))


if __name__ == "__main__":
    main()

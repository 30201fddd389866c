"""Time the client against a fresh local cluster: python3 benchmark.py"""

import statistics
import time

from harrowgate import Client
from tests.cluster import Cluster


def measure(cluster: Cluster, name: str, size: int, count: int, *, pipelined: bool) -> str:
    payload, waits = bytes(size), []
    credential = cluster.credential(name)
    started, cpu = time.perf_counter(), time.process_time()
    with Client(cluster.edges, credential) as client:
        for _ in range(count):
            before = time.perf_counter()
            (client.submit if pipelined else client.publish)(name, payload)
            waits.append(time.perf_counter() - before)
    seconds, cpu = time.perf_counter() - started, time.process_time() - cpu
    line = f"{count} x {size} B: {seconds:.3f} s, {count / seconds:.0f}/s, "
    line += f"{count * size / seconds / 2**20:.1f} MiB/s, {cpu / count * 1e6:.0f} us of CPU each"
    if not pipelined and count >= 100:
        cuts = statistics.quantiles(waits, n=100)
        line += f", one at a time: p50 {cuts[49] * 1e3:.1f} ms, p99 {cuts[98] * 1e3:.1f} ms"
    return line


if __name__ == "__main__":
    cases = [(100, 1, False), (100, 1000, False), (100, 20_000, True), (262_144, 300, True)]
    with Cluster() as cluster:
        for run, (size, count, pipelined) in enumerate(cases * 3):
            print(measure(cluster, f"gw{run}", size, count, pipelined=pipelined), flush=True)

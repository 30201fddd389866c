# The baseline

The tag `baseline` is commit `6ae5b46`: the first with the whole job working, tested on real processes and
documented. It is not naive. It already had edges, batches, direct I/O and an epoll set at the edge, because
those parts were finished while the documents were being written.

| measure | figure | conditions |
|---|---|---|
| `pipeline.toml` at scale 0.1 | 1,716,456 writes acknowledged, none rejected, unknown or pending; 14,897/s; p99 1.16 s | `00dde69`, a little earlier; a busy machine |
| W1, 1 in flight | 198,000, 185,000 and 214,000 writes/s | a quiet 32-core machine |
| W2, 16 in flight | 984,000, 983,000 and 918,000 writes/s at a p99 of 53-57 ms | the same |
| W3, 150,000/s | p99 17, 23 and 17 ms | the same |

Later versions are compared with it in [against-peers.md](against-peers.md). The checkpoint's layout changed
after it, so its data folders do not open in later builds; it was never released.

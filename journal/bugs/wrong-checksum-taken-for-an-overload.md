# A wrong UDP checksum was taken for an overload

- **Found by:** an independent test, by a model.
- **How it showed:** After one such datagram, an idle edge turned away gateways that fell back to TLS for 2 s, and logged "add an edge".
- **Cause:** Linux has one count for a socket's drops, whatever their reason.
- **A first fix** also required a rise in the machine's count of overflows. Any other program's socket could supply that, at any earlier time.
- **Fix:** A drop counts only if one of the edge's own buffers was over a quarter full within 2 s of it. The edge looks at each tick and after each full batch.
- **Tests:** `TestADatagramWithAWrongChecksumIsNoSignOfOverload` in `internal/edge/datagramdoor`. `TestAnOverflowCountsThoughItsBufferWasEmptiedBeforeTheNextCount` guards the other side.
- **Cost:** One system call for each full batch of 64 datagrams. Drops that the machine's limit `udp_mem` causes at a nearly empty socket no longer count.

# A gateway returned late if datagrams became blocked in an outage

**Found by** the project's own tests, and shown on real processes by an independent tester (a model).

**How it showed.** Gateways were back up to 54 s after the edges, and by the code up to 85 s.

**Cause.** In an outage a gateway dials only every 15 to 75 s, to spare the edges a storm of handshakes, and leaves it to datagrams to find them.

**Fix.** `route/knock.go`. Between dials it opens and closes a TCP connection every 5 to 10 s. Once that works and datagrams still fail, it makes one early dial, which an edge that is dropping datagrams may turn away.

**Test.** `TestAFleetWithTicketsReturnsFromAPowerCutWithFewHandshakes` now allows 20 s, where it allowed two minutes.

**Cost.** A few more small packets for each gateway in an outage, and at its end at most one more accepted connection. That was not measured with a full fleet.
The old wait remains behind a load balancer that accepts connections while no edge runs, and with a `Transport` that does not embed one of the package's own.

**Open in the C library.** It dials after up to a quarter of the outage, and at most 15 minutes. We tried a limit of 90 s. A day without edges then took 591 dials in place of 130, which fails `a_day_without_edges_costs_under_a_megabyte_and_a_half`.
A knock needs the `tcp_*` calls, which most ports leave out, and more code than the core has room for.

# A late registration left a listener deaf

- **Found by:** an independent test, by a model.
- **How it showed:** Go and C listeners heard no command for minutes by UDP, or up to two hours by TCP, and logged nothing. It took 200 ms of jitter during a broadcast, a datagram held up for 2.5 s, or 18 s in which a link lost what its gateway sent.
- **Cause:** A gateway opens replies only to the last registration that it has sent. The edge kept the last that *arrived*. The simulator's oracle made the same mistake, and its valves on UDP were woken by their writes as well.
- **Fix:** At the edge, so listeners in the field are mended too. A registration replaces another only with proof that it was sent later. Otherwise both are woken, and both are recalled after a crash. [The decision](../rival-registrations.md) has the options.
- **Test:** `TestALateRegistrationLeavesTheOneThatOvertookItStanding`, `TestAValveWhoseRegistrationsChangePlacesHearsItsNextCommand`, and the simulator's seeds, which catch two planted bugs.
- **Cost:** A lead keeps one more registration, of a few hundred bytes, from its start until its first command or check.

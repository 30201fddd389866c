# An outage of the name servers made a short break last

- **Found by:** an independent test, by a model.
- **How it showed:** The network was away for 3 s, and writes stopped until the name server was back. The nodes asked it 227 times a second.
- **Cause:** Nodes looked a name up for every dial, and kept no address. So did the Python client.
- **Fix:** [Dials use the last known addresses](../host-names.md), which a node also keeps in its folder.
- **Test:** `TestTheLastAddressesServeThroughAnOutage` and `TestAddressesOutliveTheProcess` in `internal/base/dial`; `clients/python/tests/test_names.py`.
- **Cost:** A changed address may be seen 2 s later.

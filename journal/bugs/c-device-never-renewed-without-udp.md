# A C device with neither a kept clock nor UDP never renewed

- **Found by:** an independent test, by a model.
- **How it showed:** Its certificate ended, and it was refused.
- **Cause:** Its date advanced only while it was awake. Over TLS only a ticket tells the date, and it asked for the next ticket by that slow date.
- **Fix:** After a boot without a kept clock, it asks for a ticket on any open connection, until an edge has stated the date.
- **Cost:** One more save in each such boot.
- **Test:** `a_device_with_neither_a_clock_nor_udp_renews`, in `clients/c/tests/cases.c`.

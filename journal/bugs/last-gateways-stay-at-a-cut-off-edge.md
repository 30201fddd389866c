# The last gateway stayed for a minute at an edge that was cut off

- **Found by:** the promise check.
- **How it showed:** `promisecheck --seed 270107`, on three overloaded cores, broke P8: one gateway on TLS had no answer for 56 s while an edge was cut off from every replica, and the others were served.
- **Cause:** Found by reading, since the record does not show a gateway's dials. Such an edge is silent to scouts for 3 s at a time, and to everybody only if most scouts of one round leave. A gateway on a slow link, or one that has lately dialled in vain, takes longer to look. So it stayed until its own limit of 30 to 60 s.
- **Fix:** Once any scout has left, a round that has places to spare is followed by silence to all. So few gateways make no storm.
- **Test:** `TestTheLastFewGatewaysAreSentAfterScoutsThatHaveLeft` in `internal/edge`.
- **Cost:** In an outage of the whole cluster, an edge with few gateways sends them looking in vain if one of its scouts happens to hang up. An edge at which no gateway looks within 3 s still keeps them all until their own limit.

# Seeds of the simulator that still fail

## No commit for 2.4 s beside a site that loses packets

- **Replay:** `harrowgate-sim -focus any,any -replay 961020090`, at `3062589a`. It was the only such failure in 24,117 seeds.
- **How it shows:** From 8.15 s the paths of replicas 3 and 0 lose 20% of packets both ways, and replica 3 is the primary. Later nothing is committed for 2.41 s, against a limit of 2.2 s.
- **What the trace shows:** Replica 4 leads by 8.54 s, and replica 1 by 11.81 s. Replica 2 is outside the site, but its log ends at op 3079 both at 8.29 s and at 11.81 s, when the primary's ends at op 3137. So commits need one of the lossy replicas.
- **Not known:** why replica 2 does not catch up, and whether the replicas or the oracle are at fault.

Seeds 962003797, 962039798 and 962079143 fail the same check at `b117ad05`, without a focus, by gaps of 2.78, 2.58 and 2.80 s. They are not traced.

## A write is called late that was in time

- **Replay:** `harrowgate-sim -replay 962002400`, at `b117ad05`.
- **How it shows:** "write 52 was due at 683.08 ms, and took effect in an entry made at 695.60 ms".
- **Cause:** the oracle's. The primary sealed that entry at 680.09 ms, as a print in `Node.seal` showed. Both backups were down, so it was sent to nobody, and the oracle first saw it when the disk took it.
- **Not mended:** judging by the predecessor's time would be a looser check. The oracle should be told when an entry is sealed.

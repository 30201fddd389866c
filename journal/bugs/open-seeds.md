# Seeds of the simulator that are not traced to their cause

## No commit for 2.4 s beside a site that loses packets

- **Replay:** `harrowgate-sim -focus any,any -replay 961020090`, at `3062589a`. It was the only such failure in 24,117 seeds.
- **How it shows:** From 8.15 s the paths of replicas 3 and 0 lose 20% of packets both ways, and replica 3 is the primary. Later nothing is committed for 2.41 s, against a limit of 2.2 s.
- **What the trace shows:** Replica 4 leads by 8.54 s, and replica 1 by 11.81 s. Replica 2 is outside the site, but its log ends at op 3079 both at 8.29 s and at 11.81 s, when the primary's ends at op 3137. So commits need one of the lossy replicas.
- **Not known:** why replica 2 does not catch up, and whether the replicas or the oracle are at fault.

# A starved primary kept its role while a site was lost

- **Found by:** an independent test, by a model, at `4935ae46`, as a lead.
- **How it showed:** A primary that was starved one second after a failover gave way after 3.4 to 7.7 s, where it usually takes 0.7. On thirty machines one stayed for 15 s.
- **Cause:** It gave way only if a whole quorum of backups was sound, so that commits would not need it. With two of five lost there is none. That left the trials, which back off after each change of primary.
- **Fix:** With too few backups alive, it gives way if all of them are sound, and none has ailed in 30 s. Commits still wait for it, but a backup has far less to do. The second condition keeps two starved replicas from taking turns.
- **Test:** `TestAStarvedPrimaryGivesWayJustAfterItsSitesLoss`. With one replica lost it passed before the fix too, so the run of 7.7 s is not explained.

# An old edge that was refused never learnt of a salvage

- **Found by:** an independent test, by a model, in two ways.
- **How it showed:** A site was lost with a group and its edges. The operator salvaged the group elsewhere, and removed those edges. When the site returned, they acknowledged writes to the old group for good, though they reached group 0. The same happened when every group was salvaged, though the new replicas dialled the old edges each second.
- **Cause:** The statement of a salvage travelled only on links that both sides had accepted. The very edges that need it are refused, or refuse.
- **Fix:** It is signed, so it needs no trust in its bearer. A replica sends it to a revoked edge before it hangs up. It also adds it to its announcement, which an edge of another history now reads. A salvage onto other hosts has the new replicas announce themselves, as after a move.
- **Test:** `TestAnEdgeThatIsRefusedIsStillToldOfASalvage`.
- **Cost:** Once a group has been salvaged, a revoked edge can hold a connection for some seconds.

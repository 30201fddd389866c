# A slow, stalled or absent store stopped backups and restores

- **Found by:** an independent test, by a model.
- **How it showed:** On a link of 2 Mbit/s a backup stored nothing useful in 400 s. A restore hung on a stalled listing. A following backup ended if the store was down at its start.
- **Cause:** Eight large pieces shared the link under fixed timeouts. Listing had none. The store was opened outside the loop that tries again.
- **Fix:** Each request fails when it stalls, uploads shrink on a slow link, listings and downloads go on where they broke off, and any round opens the store.
- **Test:** `TestS3WaitsForASlowLinkAndNotForAStalledOne`, `TestABackupOnASlowLinkSavesItsProgressOften`, `TestABackupOutlastsALateRequestAndAStoreThatIsDownAtItsStart`.
- **Cost:** The first round sends two pieces at once, not eight.

# A late raise moved a position that had been made anew

- **Found by:** an independent tester (a model).
- **How it showed:** An HTTPS raise lay on a stalled path while its position was deleted and opened again. It then moved the new one past all 100 records. A late open brought a deleted position back.
- **Cause:** Only a delete and the open of a share were dated from when their connection had last been answered. Others were dated when the edge read them, and HTTPS does not name the position that it means.
- **Fix:** Every request about a position has the earlier date.
- **Test:** `TestRequestsThatLayUnreadSpareALaterPosition` in `test`.
- **Cost:** A request on a connection that is older than its position is told `retry_later` once.

# A busy gateway never left a cut-off edge

- **Found by:** the simulator: seed 780011957 at `9cc0fc74`.
- **How it showed:** A gateway with over 8 KiB in flight stayed at an edge that answered its pings and none of its writes. It dialled the good edge about 230 times in two minutes, and hung up each time.
- **Cause:** The time limit for an answer did not count while the window was uploading. The gateway dialled between two repeats of its window, and by the time of the greeting it was uploading the next.
- **Fix:** Only the first upload of a window suspends that limit (`inFirstUpload` in `internal/gateway/route`).
- **Test:** `TestARepeatedUploadDoesNotKeepAGatewayAtAnEdgeThatAnswersOnlyPings` in `internal/gateway`. Without the fix it finishes no write in seven dials. The seed passed too.

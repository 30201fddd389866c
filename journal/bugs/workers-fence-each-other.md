# Two workers of a share fenced each other

- **Found by:** a review of the journal (a model), and then a script on real processes.
- **How it showed:** On four groups, two workers that started together both ended, and the share had no reader.
- **Cause:** Each group kept whichever open came last, and the groups heard them in different orders.
- **Fix:** On several groups every open gives way to a later holder, so the latest wins them all. That alone would let a dead worker whose clock was ahead shut out its successor. So a worker that is refused before it has begun claims again, as [a later holder](late-open-after-all-claims.md), up to eight times.
- **Test:** `TestOneWorkerOfAShareSurvivesInWhateverOrderTheGroupsHearThem` in `internal/gateway/consumer`, which replaces a test that only a late open gives way, and two tests in `clients/python/tests/test_cursors.py`.
- **Cost:** A share's Go worker reads only once every group has answered, or after 2 s. HTTPS opens are still not ordered.

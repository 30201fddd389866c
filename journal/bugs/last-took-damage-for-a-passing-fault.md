# /v1/last answered retry_later for a lost object

- **Found by:** an independent test, by a model.
- **How it showed:** It said for ever that the edge could not confirm its records, while `/v1/records` answered 502.
- **Cause:** Every refusal but `forbidden` became that error.
- **Fix:** `damaged` is passed on with its text.
- **Cost:** None.
- **Test:** `TestTheNewestRecordOfATopicIsReportedAsDamagedIfItsObjectIsLost`.

# An HTTPS response passed over records that were found to be gone after it began

- **Found by:** an independent tester (a model).
- **How it showed:** A response of 3,011 lines lacked 100 discarded records, and had no header. Where the read was `truncated` instead, the lines before the loss were thrown away with the response, so every call got an empty reply.
- **Cause:** *Released* was looked at only when the headers were set. A response was broken off without being flushed.
- **Fix:** A response breaks before a loss that its headers lack, after it has sent its lines. The next call gets the header or `truncated`. It does not end well, since that would say that it has reached the end of the log.
- **Test:** `TestAnHTTPSResponseDoesNotPassALossThatItsHeadersLack` and `TestAnHTTPSReaderGetsWhatLiesBeforeADiscardAndIsThenTruncated` in `test`.
- **Cost:** None.

# The manual's examples lost records

- **Found by:** two independent testers (models).
- **How it showed:** The Python consumer, stopped by SIGTERM, had committed 100 records that were still in its buffer. In an outage, the HTTPS example took `retry_after_ms` for `since`, and its write ended as "do not send it again".
- **Cause:** Neither looked at what had failed, and the Go loop ignored its errors.
- **Fix:** The Python loop flushes before it commits, the Go loop checks each error, and curl is given `--fail` and `--retry`.
- **Test:** `manual_examples_test.go` in `test` runs the manual's own text.
- **Cost:** None.

# Raising and opening a position that was made anew hid a loss

- **Found by:** an independent tester (a model).
- **How it showed:** An HTTPS reader whose position had been deleted missed a record. It made the position again, raised it to its own number and opened it. Its read was answered 200.
- **Cause:** A reader with a number of its own was taken for the new position's if it started where any open had answered.
- **Fix:** Only the number that the position was made at counts. The Go and Python consumers say that they have resumed whenever they bring a number.
- **Test:** `TestRaisingAndReopeningANewPositionHidesNoLoss` in `internal/replica/broker`.
- **The C library** needed no fix: its fetches never give `made`, and so accept no position's losses. The scenario "the position is made anew after a loss" shows that for all three clients.
- **Cost:** Format 4. A true reader of the new position that resumes among kept records sends the very same requests, so it is `truncated` too, and has to skip. Of the two mistakes, that one loses nothing.

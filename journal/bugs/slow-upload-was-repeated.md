# A slow upload to the only edge was hung up on and repeated

**Found by** an independent tester (a model).

**How it showed.** 250 kB at 3 kB/s were stored, but had no outcome after 120 s, and were being sent again.

**Cause.** The 30 to 60 s after which an edge that answers no request is left ran during the upload. So the client hung up between its end and the answer.

**Fix.** Each report of progress puts that time off.

**Test.** `TestTheOnlyEdgeIsNotLeftBetweenALongUploadAndItsAnswer`.

**Cost.** None.

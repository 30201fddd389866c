# One gateway can fill 80% of the disk budget (no bug)

- **Raised by:** reading the documents, by a model, as a possible breach of P10.
- **What was run:** `TestOneGatewayThatFillsTheDiskIsNamedAndStopsNobodyElse`, ten times, on real processes. One gateway floods a log that a consumer pins.
- **What came back:** Each time `status` named that gateway as the one refused, and an ordinary and a priority gateway both had a new write acknowledged.
- **Why it is no bug:** P10 promises that the others are served, and the last fifth of the budget is theirs. No document promises a quota.

# A sink that had run could not be divided into shares

- **Found by:** an independent test, by a model.
- **How it showed:** the manual says to run a sink for each share, with the same name and table. That was refused, and the error's remedy, a new name and table, stored 3,048 of 4,653 readings a second time.
- **Cause:** a name kept its number of shares, in the database and in the cluster.
- **Fix:** a share of a multiple of N is part of one share of N, so it can begin at that one's cursor. The first new sink rewrites the rows under the lock by which sinks start, with a higher run, so no earlier sink can commit. Before that transaction commits, it makes the named position anew, while a second position holds the records. A failure leaves the rows as they were, and the next start repeats every step.
- **Not chosen:** dividing the position in the log. That needs a rule of the format, and a flag so that a mistyped `consume --share` is still refused. Any other number of shares would need a cursor for each old share in each new one.
- **Test:** `TestASinkThatHasRunCanBeDividedIntoShares`.
- **Two faults of the first version,** found by an independent test, by a model. It opened each position by reading, which took over its 15 s on a slow link, so it now reads nothing. And an interrupted division left the position `dividing NAME`, which filled the disk beside a running sink. Each sink now deletes that whenever it connects to the database, once its own position exists: `TestASinkDeletesThePositionThatAnInterruptedDivisionHasLeft`.
- **After a salvage** from before the division, the rows were divided and the position was not, so neither the shares nor the whole sink started. An independent test, by a model, found that. A share that is refused so now divides the position again, if the rows show that those shares have run: `TestADividedSinkGoesOnInAClusterFromBeforeItsDivision`.
- **Cost:** one more connection to the cluster at each start. After an interruption between the new positions and the commit, only a share can start, and it finishes the division.

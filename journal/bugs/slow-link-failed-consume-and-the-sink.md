# `consume` and the sink failed on a link of 4 Mbit/s

- **Found by:** an independent test, by a model.
- **How it showed:** 40 MB behind, on a clean link, five runs of five ended with "no answer in 10s", and four could not store their position. The link carried 42 MB for 8 MB of records.
- **Cause:** both commands counted the time without a whole batch as an outage. Eight connections shared the link, each with four answers of 1 MiB on their way, and a commit's answer lay behind those. A consumer that left an edge for its slow answers threw them away.
- **Fix:** a call that times out is repeated while any part of an answer has arrived in that time. Each connection halves its answers, and its stretches, until one arrives in about half a second. It asks for the new size only once the answers that it has allowed have come. After leaving a slow edge it begins again at 16 KiB.
- **Not chosen:** using one connection on a slow link. A long path that loses packets looks the same, and gains by several. Beginning with small answers would cost every fast reader some round trips.
- **Measured:** the tester's script now reads all 40 MB in one run of 90 s, for which the link carries 45 MB.
- **Test:** `TestReadersGoOnWhileTheirAnswersAreArriving` in `test`, and `TestAnswersShrinkOnASlowLinkAndGrowBack`.
- **Cost:** a command can take up to twice `--timeout` to give up on a cluster that falls silent in the middle of an answer. With only one edge, the first four answers are still of full size.

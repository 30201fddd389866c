# Pacing commands, and the short exchange

A fleet command to 500,000 listeners was stored in a second and heard after 20, while other writes' p99 rose from 7 ms to 520. A woken gateway that waits repeats itself, so the edges did twice the work.
Edges now wake gateways at a rate that follows their trips to the primary. `bench/commands/run.sh` repeats the measurement.

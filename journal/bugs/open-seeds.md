# Open: seeds that fail

The simulator found these. None is traced, and no fix has been tried. `harrowgate-sim -replay SEED` shows each, and so does `TestSeedsThatShowOpenBugs`, which is expected to fail.

| seed | how it shows |
|---|---|
| 770024267 | A replica with read errors fetches a checkpoint, and then says that its disk is whole. A restart at that moment would find the disk damaged. |
| 770066964 | One replica of three has lasting read errors at a cold start. It [waits for peers with the whole log](read-errors-now-wait-too-long.md), and the group never resumes. |
| 770018758 | A gateway has no session, and so four writes pending, 10 s after the cluster takes writes again. It passes at `44b6f031`, before gateways ignored round trips that span a handshake. |
| 780023453 | A group waits for good for replicas that have kept running or rejoined. |

# One client's repeats made a full edge send every gateway away for 15 s

**Found by** the simulator: seed 773000224 at `be7f98f9`, and six seeds in 70,000 at `efa37a7b` (280015277, 280019975, 280066225, 280070940, and with `-moves` 280024733 and 280056545).

**How it showed.** A gateway sent nothing for over 10 s while the cluster took writes. It had been told to retry after 9 to 15 s, by an edge with a handful of gateways.

**Cause.** A full edge books a time for each request that it turns away (`book` in `edge/shed.go`), and booked each repeat again. A client that asked every 40 ms during a stall added a slow trip each time, for work that would be done once.

**Fix.** A credential that asks again before its time keeps that time. Only writes beyond those that were allowed for are booked.
All seven seeds pass. A fix changes a seed's course, so the new rule was also worked out beside the old on the failing course: its longest wait was 0.3 to 2 s.

**Test.** `TestRepeatsThatAreRefusedLengthenNobodysWait`. `TestEachWriteOfARefusedWindowIsAllowedFor` checks that real work still spreads the returns.

**Cost.** 16 bytes for each credential at an edge. Several position commands of one credential are booked as one. [Many gateways can still be sent away for too long](refused-gateway-waits-long-after-stall.md).

# A drill on a cluster in use had real, unread records deleted

- **Found by:** an independent tester (a model).
- **How it showed:** The built-in scenarios wrote under `meters/`, as the manual's examples do. The audit passed, and 100 real readings there were later gone.
- **Cause:** A drill took its topics and its gateways' names straight from the scenario's groups, and left a position at the end of each group's prefix. A real gateway named like one of the drill's also had its last tag overwritten.
- **Fix:** Every topic, gateway and position of a drill is under `$drill/`. Refusing a prefix that is in use would not have done: a real topic `meters/7` looks like a drill's, and real writers may come later. Positions that older drills left are no longer moved.
- **Test:** `TestADrillKeepsApartFromRealRecordsAndGateways` in `internal/lab/drill`.
- **Cost:** Each of a drill's writes is 14 bytes longer.

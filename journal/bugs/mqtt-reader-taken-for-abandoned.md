# A session that had only read for 7 days counted as abandoned

**Found by** an independent tester (a model), by reading the code.

**How it showed.** It was not seen in a run. A ninth client would have deleted a connected consumer's position.

**Cause.** Only a command counted as a use.

**Fix.** A check counts too, and an idle connection sends one each hour.

**Test.** `TestAnIdleConnectionShowsThatItsSessionIsInUse` in `internal/edge/mqttconn`, and `TestAnMQTTSessionThatIsCheckedIsNotAbandoned` in `internal/replica/broker`.

**Cost.** Format 4. One small command an hour for each idle connection.

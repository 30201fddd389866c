# A listener stayed deaf to an edge that it could not reach during a command

- **Found by:** an independent test, by a model.
- **How it showed:** One edge's path to the field was down for 50 s, while a command came through the others. 15 s after it was mended the other two froze, and the next command took 16.5 s by UDP.
- **Cause:** The wake-up ended the registration at that edge. Its copies were lost, and so was the gateway's `Have`, which gets no answer. So the gateway still relied on an edge that only repeated an old wake-up, ever more rarely.
- **Fix:** After three unanswered copies the edge has the listener wait again, so each new record brings a copy. Those are limited to three times the registration's size, so the Go and C listeners register again at every fifth command.
- **Rejected:** An answer to each `Have`, which would make a command's 6 datagrams 8.
- **Tests:** `TestAListenerThatHasMissedItsWakeUpIsWokenByTheNextRecord`, `TestAWakeUpStillComesAfterAllItsCopiesWereLost`, `TestAListenerFindsOutThatItsStandbyHasMissedManyCommands`, and `a_standby_that_has_missed_many_commands_is_registered_again` in C.
  On real processes the same steps then took at most 0.2 s.
- **What remains:** A short ticket leaves room for only one copy beyond the timed ones. So after an outage of over five minutes with two to four commands, that edge can be silent until the listener's next check there.
- **Cost:** Up to one more datagram for each command by UDP, on average. An edge keeps a dead listener until its registration ends, as it does one that has had no command.

# The manual's `mosquitto_sub` workers lost a reading

- **Found by:** a new test that runs each of the manual's reading recipes as printed, through ten stops and two restarts of nodes, by a model.
- **How it showed:** two workers of a shared subscription lacked 1 of 556 readings.
- **Cause:** `mosquitto_sub` sends a PUBACK before it prints the message. No server can tell that it was stopped in between. Four runs with its debug log, of 50 or 100 stops each, lacked 1 of 54,542 readings, and had exactly one PUBACK without a printed message.
- **Fix:** the manual has a program for Paho, which acknowledges after its callback, and says that `mosquitto_sub` is only for looking. Four such runs of that program lacked none of 64,320.
- **Test:** `TestTheManualsRecipesGetEveryReadingThroughStopsAndRestarts`.
- **Cost:** none.

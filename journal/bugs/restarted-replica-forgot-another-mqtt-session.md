# A restarted replica forgot other MQTT sessions than its peers

**Found by** the simulator: seed 610017010 at `4362e69d`. No release had it.

**How it showed.** "replica 0 has another state after op 335 than the log gives".

**Cause.** The queue of deliveries at QoS 2 let a connection's check store its packet ids, which pins its session. The check filed the session as forgettable first, and stored the ids afterwards.
A replica that loaded a checkpoint filed it as pinned.

**Fix.** The check stores the ids first.

**Test.** `TestARestartedReplicaForgetsTheSameMQTTSessionsAfterACheck` in `internal/replica/broker`.

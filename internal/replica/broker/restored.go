package broker

import "corvale.example/harrowgate/internal/proto/wire"

// kindRestored says that the log has started from a copy, which ended at a commit number.
// Only version 0.4.0 logs it, in format 4.
const kindRestored = wire.KindBroker + 26 // | end 8 |

func (b *Broker) restored(end wire.Commit) { b.entry.Fold(uint64(end), uint64(b.mqtt.Doubt(end))) }

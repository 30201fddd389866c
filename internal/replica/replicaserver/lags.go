package replicaserver

import "corvale.example/harrowgate/internal/replica/broker"

// Lags implements admin.LagBackend.
func (b backend) Lags() []broker.Lag {
	date := b.Date()
	list, err := served(b, func(state *broker.Broker) func() []broker.Lag { return state.Lags(date) })
	if err != nil {
		return nil
	}
	return list()
}

package uplink

import "corvale.example/harrowgate/internal/proto/wire"

// A Summoner passes a primary's wire.Summons on to the MQTT connections of an edge.
type Summoner interface {
	// Summon names connections of any edge. The list may not be kept.
	Summon(connections []wire.SessionID)
	// SummonsMissed says that the edge has begun to follow a primary, and may have missed summonses before that.
	SummonsMissed()
}

func (u *Uplink) summon(body []byte) error {
	var m wire.Summons
	err := m.Decode(body)
	if err == nil && u.Summoner != nil {
		u.Summoner.Summon(m.Connections)
	}
	return err
}

package mqttsessions

import (
	"slices"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/presence"
)

// One name may have a gateway's credential and a consumer's. Both have the same key, and so the same seats.
// From format 8 on a session records which of the two made it, and the other can neither resume nor end it.

// A role is that of a session's credential.
type role uint8

const (
	unknownRole role = iota // the session's last CONNECT came before format 8
	gatewayRole
	consumerRole
)

// ownRole returns the role that the running command gives to a session.
func (r *run) ownRole() role {
	switch {
	case !r.Format.Has(rule.MQTTRolesApart):
		return unknownRole
	case r.Command.Gateway:
		return gatewayRole
	}
	return consumerRole
}

// roleOf returns the role of one of a credential's sessions. An older session's role is inferred from
// what only one role can have. If it has nothing of that kind, the first client to resume it decides.
func (r *run) roleOf(credential *wire.Key, s *session) role {
	hasPosition := func(sub wire.MQTTSubscription) bool {
		return slices.ContainsFunc(sub.Positions(credential, s.client), r.host.HasConsumer)
	}
	switch {
	case s.role != unknownRole || !r.Format.Has(rule.MQTTRolesApart):
		return s.role
	case s.Publishes, s.term.review != 0 && s.term.gateway:
		return gatewayRole
	case s.term.review != 0, slices.ContainsFunc(s.Subscriptions, hasPosition):
		return consumerRole
	}
	return unknownRole
}

// isOtherRoles reports whether a session of the running command's name belongs to that name's other credential.
func (r *run) isOtherRoles(s *session) bool {
	theirs := r.roleOf(&r.Command.Key, s)
	return theirs != unknownRole && theirs != r.ownRole()
}

// isOffLimits reports whether the running command must leave a seat alone, and not count it. The other role's session gives
// way like any other once only its fence is left. Otherwise one role's past clients could take up all the seats.
func (r *run) isOffLimits(s *session) bool {
	return r.isOtherRoles(s) && (s.persistent || s.pinned() || len(s.Marks) > 0 || r.isConnected(s))
}

// inOtherRole returns the client that has the same name and identifier, and the other role. Before format 8 the two were one.
func inOtherRole(c presence.Client) presence.Client {
	c.Gateway = !c.Gateway
	return c
}

package broker

import (
	"slices"

	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/directory"
)

// IsRemedy reports whether each of an operator's commands is a remedy for a full disk, and so is logged
// however little space is left. Any other is refused when a file system has hardly any.
//
// A command belongs here if it is small, and either allows log to be deleted or must precede one that does.
// A new kind of command is not a remedy until it is listed.
func IsRemedy(commands []byte) bool {
	var cmd wire.Command
	for len(commands) > 0 {
		var err error
		if commands, err = cmd.Next(commands); err != nil {
			return false
		}
		switch cmd.Kind {
		case kindDropConsumer, kindDropTopics:
		case kindRevoke, kindAdoptRevocation: // it ends a gateway's holds, and must never wait for space in any case
		case kindRemakeName, kindRemakeMQTT, kindFinishRestore, kindConfirmDisks: // nothing is released until a restore is finished
		case kindConfigure:
			if len(cmd.Body) == 0 || Fields(cmd.Body[0])&(FieldMaxAge|FieldMaxBytes) == 0 {
				return false
			}
		case kindOffer: // it must precede the proof that lets the log go
		case kindRelist, kindGiveUpArchived: // readers may be stopped until then
		case kindAudit: // it follows every operator's change
		case kindAdoptFact: // it comes together with revocations, and with changes to the retention
		case kindDecide:
			if changes, _ := directory.DecodeChanges(cmd.Body); !slices.ContainsFunc(changes, isRemedyChange) {
				return false
			}
		default:
			return false
		}
	}
	return true
}

// isRemedyChange reports whether a change to the directory sets the retention, or is a revocation.
func isRemedyChange(c directory.Change) bool {
	sameKey := func(retention directory.Change) bool { return retention.Key == c.Key }
	return c.Verb == directory.Retire || c.Key == minAgeKey || c.Key == archiveKey || slices.ContainsFunc(LimitChanges(Limits{}, FieldMaxAge|FieldMaxBytes), sameKey)
}

package replica

import "corvale.example/harrowgate/internal/proto/wire"

// CheckGroup refuses a batch that holds a session's command from another group's gateway.
// A host calls it between Parse and Receive, so that the command is neither logged nor
// answered from this group's table.
func (r *Request) CheckGroup(g wire.Group) error { return g.CheckCommands(r.batch.Commands) }

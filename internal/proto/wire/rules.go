package wire

import "corvale.example/harrowgate/internal/proto/rule"

// Has reports whether a rule is in force in a format.
func (f Format) Has(r rule.Rule) bool { return f >= Format(r) }

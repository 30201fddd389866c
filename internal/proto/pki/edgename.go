package pki

import "strings"

// IsEdgeName reports whether name is reserved for an edge.
func IsEdgeName(name string) bool {
	return strings.HasPrefix(name, string(RoleEdge)) && reservedName.MatchString(name)
}

package gateway

// FallbackKey is the key under which a host puts the result of [Core.FallsBack] in a dial's context, for its transport to find.
type FallbackKey struct{}

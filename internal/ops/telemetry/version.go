package telemetry

import "runtime/debug"

// Version is the module version that the go command stamped into this build:
// a tag, or a pseudo-version that names the commit.
func Version() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}

package telemetry

import "runtime/debug"

// version is the number of this version. scripts/release reads it from this line.
const version = "0.8.0"

// Version returns the number of this version.
func Version() string { return version }

// Commit returns the commit that this build was made from, or "" if that is not known.
func Commit() (commit string) {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return ""
	}
	for _, setting := range info.Settings {
		switch {
		case setting.Key == "vcs.revision":
			commit = setting.Value[:min(len(setting.Value), 7)]
		case setting.Key == "vcs.modified" && setting.Value == "true":
			commit += "+changes"
		}
	}
	return commit
}

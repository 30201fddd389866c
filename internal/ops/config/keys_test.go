package config

import (
	"encoding"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
)

// keysOf lists the TOML keys that a type may write, each beneath the given prefix.
func keysOf(t reflect.Type, prefix string) (keys []string) {
	for t.Kind() == reflect.Pointer || t.Kind() == reflect.Slice || t.Kind() == reflect.Map {
		t = t.Elem()
	}
	if t.Kind() != reflect.Struct || reflect.PointerTo(t).Implements(reflect.TypeFor[encoding.TextMarshaler]()) {
		return []string{prefix}
	}
	for field := range t.Fields() {
		switch name, _, _ := strings.Cut(field.Tag.Get("toml"), ","); {
		case name == "-" || !field.IsExported() && !field.Anonymous:
		case name != "":
			keys = append(keys, keysOf(field.Type, prefix+"."+name)...)
		case field.Anonymous:
			keys = append(keys, keysOf(field.Type, prefix)...)
		default:
			keys = append(keys, keysOf(field.Type, prefix+"."+field.Name)...)
		}
	}
	return keys
}

// Every release refuses a key that it does not know. The last release's nodes read these files until the switch
// of format, and its signer for as long as the operator likes. So anything new goes in a file of its own.
func TestTheFilesHaveOnlyKeysThatTheLastReleaseKnows(t *testing.T) {
	known := strings.Fields(string(must(os.ReadFile("testdata/keys-0.7.0.txt"))))
	for _, file := range []reflect.Type{reflect.TypeFor[Cluster](), reflect.TypeFor[Replica](), reflect.TypeFor[Edge](), reflect.TypeFor[Spare]()} {
		for _, key := range keysOf(file, file.Name()) {
			if !slices.Contains(known, key) {
				t.Errorf("release 0.7.0 refuses a file with the key %s", key)
			}
		}
	}
}

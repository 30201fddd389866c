package wire_test

import (
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

func sourceOf(t *testing.T, patterns ...string) (text string) {
	t.Helper()
	for _, pattern := range patterns {
		files, _ := filepath.Glob("../../../" + pattern)
		for _, file := range files {
			data, err := os.ReadFile(file)
			if err != nil {
				t.Fatal(err)
			}
			if !strings.HasSuffix(file, "_test.go") {
				text += string(data)
			}
		}
	}
	return text
}

func TestEveryClientAccountsForEveryFlagAndResult(t *testing.T) {
	page := sourceOf(t, "docs/internals/clients.md")
	sources := []string{
		sourceOf(t, "client/*.go", "internal/gateway/*.go", "internal/gateway/*/*.go"), sourceOf(t, "clients/python/harrowgate/*.py"), sourceOf(t, "clients/c/src/*.c"),
	}
	for _, row := range regexp.MustCompile("(?m)^\\| `.*").FindAllString(page, -1) {
		for i, cell := range strings.Split(strings.Trim(row, "| "), " | ")[1:] {
			name, named := strings.CutPrefix(strings.TrimSuffix(cell, "`"), "`")
			used := named && regexp.MustCompile(`\b`+regexp.QuoteMeta(name)+`\b`).MatchString(sources[i])
			if !used && !strings.HasPrefix(cell, "Ignored: ") && !strings.HasPrefix(cell, "Never sent") {
				t.Errorf("client %d has no %s, in the row %s", i+1, cell, row)
			}
		}
	}
	for _, frame := range []reflect.Type{reflect.TypeFor[wire.Answer](), reflect.TypeFor[wire.Delivery](), reflect.TypeFor[wire.Positioned](), reflect.TypeFor[wire.News]()} {
		_, section, _ := strings.Cut(page, "## "+frame.Name()+"\n")
		section, _, _ = strings.Cut(section, "## ")
		for _, field := range reflect.VisibleFields(frame) {
			if field.Type.Kind() == reflect.Bool && !strings.Contains(section, "\n| `"+field.Name+"` |") {
				t.Errorf("the page has no row for %s.%s", frame.Name(), field.Name)
			}
		}
	}
	for result := wire.OK; result <= wire.Damaged; result++ {
		if !strings.Contains(page, "\n| `"+result.String()+"` |") {
			t.Errorf("the page has no row for %s", result)
		}
	}
}

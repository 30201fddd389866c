package sim

import (
	"strings"
	"testing"

	"corvale.example/harrowgate/internal/lab/slow"
)

// A plan's fault that has no injector is passed over in silence.
func TestThemesNameFaultsThatExist(t *testing.T) {
	t.Parallel()
	exists := map[string]bool{}
	for _, f := range faults {
		exists[f.name] = true
	}
	for _, theme := range themes {
		for _, name := range theme.faults {
			if !exists[name] {
				t.Errorf("the theme %q names %q, which is not a fault", theme.name, name)
			}
		}
	}
}

func TestAFocusedRunUsesItsThemes(t *testing.T) {
	t.Parallel()
	run, err := Focused("mqtt", "groups")
	if err != nil {
		t.Fatal(err)
	}
	result := run(2, nil) // an ordinary run of this seed has neither
	if result.Err != nil {
		t.Fatal(result.Err)
	}
	for _, path := range []string{"mqtt: message finished", "groups: audited together"} {
		if result.Paths[path] == 0 {
			t.Errorf("the run did not reach %q", path)
		}
	}
	if _, err := Focused("mqqt"); err == nil {
		t.Error("a misspelt theme was accepted")
	}
}

func TestThemesRunTogether(t *testing.T) {
	slow.Skip(t)
	t.Parallel()
	for focus, paths := range map[string][]string{
		"split,upgrade":      {"lineup: planned after an upgrade", "split: fork"},
		"resize,upgrade":     {"lineup: planned after an upgrade", "resize: fork under faults"},
		"commands,groups":    {"orders: delivered", "groups: audited together"},
		"commands,full-disk": {"orders: delivered"},
	} {
		t.Run(focus, func(t *testing.T) {
			t.Parallel()
			run, _ := Focused(strings.Split(focus, ",")...)
			sum := Sweep(run, 1, 60, 1)
			for _, f := range sum.Failures {
				t.Fatalf("%v\nreplay it with: go run ./cmd/harrowgate-sim -focus %s -replay %d", f.Err, focus, f.Seed)
			}
			for _, path := range paths {
				if sum.Paths[path] == 0 {
					t.Errorf("no seed reached %q", path)
				}
			}
		})
	}
}

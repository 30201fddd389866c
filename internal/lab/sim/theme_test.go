package sim

import "testing"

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

package speedsim

import (
	"embed"
	"fmt"
	"strings"

	"corvale.example/harrowgate/internal/lab/scenario"
)

// Each case is a scenario at full size, without the fleet that all of them share.
//
//go:embed cases/*.toml everyday.toml
var files embed.FS

// Cases returns the names of the built-in cases.
func Cases() (names []string) {
	entries, _ := files.ReadDir("cases") // the folder is embedded
	for _, e := range entries {
		names = append(names, strings.TrimSuffix(e.Name(), ".toml"))
	}
	return names
}

// CaseText returns a built-in case as a scenario file, which the drill can run too.
func CaseText(name string) ([]byte, error) {
	text, err := files.ReadFile("cases/" + name + ".toml")
	if err != nil {
		return nil, fmt.Errorf("no case is named %q: there are %s", name, strings.Join(Cases(), ", "))
	}
	fleet, err := files.ReadFile("everyday.toml")
	return append(append(text, '\n'), fleet...), err
}

// Case returns a built-in case.
func Case(name string) (*scenario.Scenario, error) {
	text, err := CaseText(name)
	if err != nil {
		return nil, err
	}
	return scenario.Parse(text)
}

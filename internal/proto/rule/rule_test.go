package rule_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestTheStateMachineAsksForRulesAndNotForNumbers(t *testing.T) {
	comparison := regexp.MustCompile(`.*([<>=!]=|[<>]) wire\.Format\d.*`)
	for pkg := range strings.FieldsSeq("apply broker checkpoint dates fates limits lineage mqttsessions offsets presence retained revocations tags topiclog") {
		files, _ := filepath.Glob(filepath.Join("../../replica", pkg, "*.go"))
		if len(files) == 0 {
			t.Errorf("there is no package %s", pkg)
		}
		for _, file := range files {
			source, err := os.ReadFile(file)
			if err != nil {
				t.Fatal(err)
			}
			if line := comparison.Find(source); line != nil && !strings.HasSuffix(file, "_test.go") {
				t.Errorf("%s compares a format with a number; add a rule, and use Format.Has:\n%s", file, line)
			}
		}
	}
}

package knownbug

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const page = "docs/known-issues.md"

var (
	repository = os.DirFS("../../..")
	// beginnings finds where each function begins, by the extension of its file.
	beginnings = map[string]*regexp.Regexp{
		".go": regexp.MustCompile(`(?m)^func (?:\([^)]*\) )?(\w+)`),
		".py": regexp.MustCompile(`(?m)^(?:    )?(?:async )?def (\w+)`),
	}
	verdict   = regexp.MustCompile(`\bknownbug\.\w+\(`)
	namedTest = regexp.MustCompile("`((?:Test[A-Z]|test_)\\w+)`")
)

type function struct{ file, name, text string }

func (f function) isTest() bool { return strings.HasPrefix(strings.ToLower(f.name), "test") }

// testFunctions returns the functions of all test files.
func testFunctions(t *testing.T) (all []function) {
	err := fs.WalkDir(repository, ".", func(file string, entry fs.DirEntry, err error) error {
		begins := beginnings[path.Ext(file)]
		switch {
		case err != nil:
			return err
		case entry.IsDir() && file != "." && strings.ContainsAny(entry.Name()[:1], "._"):
			return fs.SkipDir
		case begins == nil || !strings.Contains(entry.Name(), "test"):
			return nil
		}
		text, err := fs.ReadFile(repository, file)
		for _, at := range slices.Backward(begins.FindAllSubmatchIndex(text, -1)) {
			all, text = append(all, function{file, string(text[at[2]:at[3]]), string(text[at[3]:])}), text[:at[0]]
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return all
}

// expectedFailures returns the file of each test that gives this package, or its Python twin, a verdict.
// It may do so through a helper in its own folder.
func expectedFailures(t *testing.T) map[string]string {
	all, found := testFunctions(t), map[string]string{}
	for _, judge := range all {
		if !verdict.MatchString(judge.text) {
			continue
		}
		for _, f := range all {
			if f.isTest() && (f == judge || path.Dir(f.file) == path.Dir(judge.file) && strings.Contains(f.text, judge.name+"(")) {
				found[f.name] = f.file
			}
		}
	}
	return found
}

func TestTheKnownIssuesNameEveryExpectedFailureAndNoOtherTest(t *testing.T) {
	text, err := fs.ReadFile(repository, page)
	if err != nil {
		t.Fatal(err)
	}
	expected, named := expectedFailures(t), map[string]bool{}
	for _, match := range namedTest.FindAllStringSubmatch(string(text), -1) {
		if named[match[1]] = true; expected[match[1]] == "" {
			t.Errorf("%s names %s, which does not exist or is not expected to fail", page, match[1])
		}
	}
	for name, file := range expected {
		if !named[name] {
			t.Errorf("%s in %s is expected to fail, and %s does not name it", name, file, page)
		}
	}
}

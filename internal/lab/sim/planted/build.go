package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
)

// switchVariable is the environment variable that names the one bug that a test binary has.
const switchVariable = "HARROWGATE_PLANTED_BUG"

// plant returns a bug's source file without the bug and with it.
func plant(root string, b bug) (right, wrong string, err error) {
	source, err := os.ReadFile(filepath.Join(root, b.file))
	if err != nil {
		return "", "", err
	}
	if n := strings.Count(string(source), b.right); n != 1 {
		return "", "", fmt.Errorf("%s has the text to replace %d times, not once", b.file, n)
	}
	return string(source), strings.Replace(string(source), b.right, b.wrong, 1), nil
}

// A detour is a statement for the start of a function. If its bug is switched on, it runs a faulty copy
// of the function instead. So one build serves every bug that lies within a single function.
type detour struct {
	offset    int // in the file without bugs
	statement string
	pkg       string
}

// detourOf returns nil for a bug that needs a build of its own, such as a changed constant.
func detourOf(root string, b bug) (*detour, error) {
	right, wrong, err := plant(root, b)
	if err != nil {
		return nil, err
	}
	file, err := parser.ParseFile(token.NewFileSet(), b.file, wrong, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	offset := func(p token.Pos) int { return int(p - file.FileStart) }
	for _, decl := range file.Decls {
		f, ok := decl.(*ast.FuncDecl)
		if !ok || f.Body == nil {
			continue
		}
		begin, end := offset(f.Body.Lbrace)+1, offset(f.Body.End())
		if !strings.HasPrefix(right, wrong[:begin]) || !strings.HasSuffix(right, wrong[end:]) {
			continue
		}
		call := "func()" + wrong[offset(f.Type.Params.End()):end] + "()"
		body := "return " + call
		if f.Type.Results == nil {
			body = call + "; return"
		}
		return &detour{begin, fmt.Sprintf("if plantedBug == %q { %s };", b.name, body), file.Name.Name}, nil
	}
	return nil, nil
}

// withDetours returns the text of each file that the detours change or need.
func withDetours(detours map[string][]*detour) (map[string]string, error) {
	files := map[string]string{}
	for name, list := range detours {
		source, err := os.ReadFile(name)
		if err != nil {
			return nil, err
		}
		slices.SortFunc(list, func(a, b *detour) int { return cmp.Or(b.offset-a.offset, strings.Compare(a.statement, b.statement)) })
		for _, d := range list {
			source = slices.Insert(source, d.offset, []byte(d.statement)...)
		}
		files[name] = string(source)
		files[filepath.Join(filepath.Dir(name), "planted_bug.go")] = fmt.Sprintf("package %s\nimport \"os\"\nvar plantedBug = os.Getenv(%q)\n", list[0].pkg, switchVariable)
	}
	return files, nil
}

// A build makes the test binaries of a source tree in which some files are replaced.
type build struct {
	dir      string
	binaries sync.Map // a func() (string, error) for each package
}

func newBuild(parent string, files map[string]string) (*build, error) {
	dir, err := os.MkdirTemp(parent, "")
	if err != nil {
		return nil, err
	}
	replace := map[string]string{}
	for name, text := range files {
		replace[name] = filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		err = errors.Join(err, os.WriteFile(replace[name], []byte(text), 0o600))
	}
	overlay, encodingErr := json.Marshal(map[string]any{"Replace": replace})
	return &build{dir: dir}, errors.Join(err, encodingErr, os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o600))
}

// binary returns the path of a package's test binary, which it builds on the first call.
func (b *build) binary(ctx context.Context, pkg string) (string, error) {
	once, _ := b.binaries.LoadOrStore(pkg, sync.OnceValues(func() (string, error) {
		path := filepath.Join(b.dir, strings.ReplaceAll(pkg, "/", "-")+".test")
		out, err := exec.CommandContext(ctx, "go", "test", "-c", "-vet=off", "-overlay", filepath.Join(b.dir, "overlay.json"), "-o", path, pkg).CombinedOutput()
		if err != nil {
			return "", fmt.Errorf("building %s: %w\n%.2000s", pkg, err, out)
		}
		return path, nil
	}))
	return once.(func() (string, error))()
}

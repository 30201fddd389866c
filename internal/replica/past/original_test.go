package past

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// copyLater copies a replica's folder, once files get another birth time than its marker has.
func copyLater(t *testing.T, dir, marker string) string {
	t.Helper()
	for {
		to := filepath.Join(t.TempDir(), "copy")
		if err := os.CopyFS(to, os.DirFS(dir)); err != nil {
			t.Fatal(err)
		}
		if birthOf(filepath.Join(to, "data", marker)) != birthOf(filepath.Join(dir, "data", marker)) {
			return to
		}
	}
}

func expectCopy(t *testing.T, what, dir string, want bool) {
	t.Helper()
	if got := IsCopy(dir, filepath.Join(dir, "data")); got != want {
		t.Errorf("that %s is a copy is %t", what, got)
	}
}

func TestOnlyACopyOfAUsedFolderIsACopy(t *testing.T) {
	dir := t.TempDir()
	data := filepath.Join(dir, "data")
	if err := os.Mkdir(data, 0o700); err != nil {
		t.Fatal(err)
	}
	expectCopy(t, "a folder that no replica has run on", dir, false)
	marker := filepath.Join(data, markerFile)
	if err := MarkOriginal(data); err != nil {
		t.Fatal(err)
	}
	expectCopy(t, "the original", dir, false)

	copied := copyLater(t, dir, markerFile)
	expectCopy(t, "a copy", copied, true)
	if err := MarkOriginal(filepath.Join(copied, "data")); err != nil {
		t.Fatal(err)
	}
	expectCopy(t, "a confirmed copy", copied, false)

	if _, known := birthTime(marker); known {
		if err := errors.Join(os.Chown(marker, os.Getuid(), os.Getgid()), os.Chmod(marker, 0o640), os.Chtimes(marker, time.Unix(1, 0), time.Unix(1, 0))); err != nil {
			t.Fatal(err)
		}
		expectCopy(t, "the original after chown", dir, false)
	}
}

func TestAFolderOfVersion040IsJudgedByItsOwnFiles(t *testing.T) {
	dir := t.TempDir()
	marker := filepath.Join(dir, "data", oldMarkerFile)
	err := errors.Join(os.Mkdir(filepath.Dir(marker), 0o700), os.WriteFile(marker, nil, 0o600))
	if err = errors.Join(err, os.WriteFile(filepath.Join(dir, oldBirthFile), fmt.Appendf(nil, `{"marker":%q,"starts":[]}`, birthOf(marker)), 0o600)); err != nil {
		t.Fatal(err)
	}
	expectCopy(t, "the original", dir, false)
	expectCopy(t, "a copy", copyLater(t, dir, oldMarkerFile), true)
}

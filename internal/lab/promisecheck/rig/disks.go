package rig

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
)

// A damage is done to the folder of a replica that is down.
type damage func(n *node, random *rand.Rand) error

func wipe(n *node, _ *rand.Rand) error {
	return errors.Join(os.RemoveAll(n.Data), os.Mkdir(n.Data, 0o700))
}

// snapshot keeps a copy of a running replica's folder for rollBack. A system
// call can outlast the signal, and a copy that it spoils is one more bad disk.
func snapshot(n *node) error {
	if err := errors.Join(os.RemoveAll(n.Data+".old"), signal(syscall.SIGSTOP, n)); err != nil {
		return err
	}
	err := os.CopyFS(n.Data+".old", os.DirFS(n.Data))
	if errors.Is(err, os.ErrNotExist) {
		err = nil
	}
	return errors.Join(err, signal(syscall.SIGCONT, n))
}

func rollBack(n *node, _ *rand.Rand) error {
	return errors.Join(os.RemoveAll(n.Data), os.CopyFS(n.Data, os.DirFS(n.Data+".old")))
}

// flip flips a bit in the used part of about half the files, and at least one.
func flip(n *node, random *rand.Rand) error {
	files, err := filepath.Glob(filepath.Join(n.Data, "*"))
	if err != nil {
		return err
	}
	random.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
	flipped := false
	for _, path := range files {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		used := len(bytes.TrimRight(content, "\x00"))
		if used == 0 || flipped && random.IntN(2) == 0 {
			continue
		}
		content[random.IntN(used)] ^= 1 << random.IntN(8)
		if err := os.WriteFile(path, content, 0o600); err != nil {
			return err
		}
		flipped = true
	}
	return nil
}

package dial

import (
	"encoding/json"
	"io"
	"net/netip"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2/maybe"
)

// File is the name under which a node keeps addresses in its folder: a JSON object, with a list for each host.
const File = "addresses.json"

// maxFileBytes is more than maxNames names of maxAddresses addresses take.
const maxFileBytes = 4 << 20

// A keptFile is the state of the file that KeepIn names. Names.mu guards it.
type keptFile struct {
	path     string // empty if there is none
	outdated bool
	saving   bool
}

// KeepIn takes the addresses that an earlier process left in a folder, and saves changes there from now on.
// A file that cannot be read or written is no error: names are then only looked up.
func (n *Names) KeepIn(dir string) {
	path := filepath.Join(dir, File)
	var kept map[string][]netip.Addr
	if file, err := os.Open(path); err == nil {
		if json.NewDecoder(io.LimitReader(file, maxFileBytes)).Decode(&kept) != nil {
			kept = nil
		}
		_ = file.Close() // it was only read
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.file.path = path
	for host, addresses := range kept {
		if host != "" && len(n.byHost) < maxNames && n.byHost[host] == nil {
			n.byHost[host] = &name{addresses: usable(addresses)}
		}
	}
}

// saveSoon has one goroutine write the file, so that a stalled disk holds up no look-up. The caller holds mu.
func (n *Names) saveSoon() {
	if n.file.outdated = true; n.file.path != "" && !n.file.saving {
		n.file.saving = true
		go n.save()
	}
}

func (n *Names) save() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.file.outdated {
		n.file.outdated = false
		path, kept := n.file.path, map[string][]netip.Addr{}
		for host, e := range n.byHost {
			if e.addresses != nil {
				kept[host] = e.addresses
			}
		}
		n.mu.Unlock()
		text, _ := json.Marshal(kept) // addresses always encode
		err := maybe.WriteFile(path, append(text, '\n'), 0o600)
		n.mu.Lock()
		if err != nil {
			n.file.outdated = true // the next look-up tries again
			break
		}
	}
	n.file.saving = false
}

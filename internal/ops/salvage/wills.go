package salvage

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/google/renameio/v2"

	"corvale.example/harrowgate/internal/ops/config"
	"corvale.example/harrowgate/internal/replica/broker"
)

// A new history drops all MQTT wills, since their clients may have said goodbye in the lost time. Only the operator can find out, so they are listed.

type droppedWill struct {
	Credential string `json:"credential"`
	Topic      string `json:"topic"`
	Payload    []byte `json:"payload_base64"`
	Retain     bool   `json:"retain"`
}

func willsOf(state *broker.Broker) (wills []droppedWill) {
	for credential, will := range state.Wills {
		wills = append(wills, droppedWill{credential, string(will.Topic), will.Payload, will.Headers.IsMQTTRetained()})
	}
	return wills
}

func (r *Report) writeWills(successor config.Cluster, group int) error {
	return r.ListWills(successor.Dir, group)
}

// ListWills makes a file in a folder, unless there were no wills. Its name differs from that of any earlier salvage.
// A standby's replica keeps the list in its own folder: it may be a gigabyte, and a promotion must not wait for a copy of that.
func (r *Report) ListWills(dir string, group int) error {
	if len(r.wills) == 0 {
		return nil
	}
	r.DroppedWills, r.WillsFile = len(r.wills), fmt.Sprintf("dropped-wills-%d-%d.jsonl", group, r.Began)
	file, err := renameio.NewPendingFile(filepath.Join(dir, r.WillsFile), renameio.WithPermissions(0o600), renameio.WithTempDir(dir))
	if err != nil {
		return err
	}
	out := bufio.NewWriter(file)
	for _, will := range r.wills {
		_ = json.NewEncoder(out).Encode(will) // Flush reports a failed write
	}
	if err = out.Flush(); err == nil {
		err = file.CloseAtomicallyReplace()
	}
	return errors.Join(err, file.Cleanup())
}

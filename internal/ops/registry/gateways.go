package registry

import (
	"bytes"
)

// EachGateway visits the name on each gateway's certificate in the register that is not revoked, oldest
// first, so a name may come several times. It reports whether the register is complete.
func (folder Folder) EachGateway(visit func(name string) error) (complete bool, _ error) {
	revocations, err := folder.Revocations()
	if err != nil {
		return false, err
	}
	revoked := make(map[string]uint64, len(revocations))
	for _, r := range revocations {
		revoked[r.Name] = r.Applied
	}
	err = folder.readRegister(func(r *registerReader) error {
		complete = r.complete()
		return r.each(0, func(line []byte) error {
			name, text, _ := bytes.Cut(line, []byte("\t"))
			if !bytes.Contains(text, gatewayField) {
				return nil
			}
			if before := revoked[string(name)]; before != 0 {
				if g, err := parseGrant(name, text); err != nil || g.IsRevoked(before) {
					return err
				}
			}
			return visit(string(name))
		})
	})
	return complete, err
}

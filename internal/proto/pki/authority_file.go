package pki

import (
	"crypto"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
)

// An authority's file has, for each authority: its certificate, its key, and the certificates above it.
// A last block has a stateText, unless the file's one certificate says all of that.
const stateBlock = "HARROWGATE ROTATION"

type stateText struct {
	Origin string `json:"origin"`
	Rotation
	RevokedEdges RevokedEdges `json:"revoked_edges,omitempty"`
	Retired      []Pin        `json:"retired,omitempty"`
	Lost         []byte       `json:"lost,omitempty"` // certificates, in DER
}

// LoadAuthority reads an authority from a PEM file.
func LoadAuthority(file string) (*Authority, error) {
	data, err := os.ReadFile(file)
	if err != nil {
		return nil, fmt.Errorf("read the cluster's authority: %w", err)
	}
	a, err := ParseAuthority(data)
	if err != nil {
		return nil, fmt.Errorf("authority %s: %w", file, err)
	}
	return a, nil
}

// ParseAuthority decodes what [Authority.PEM] encodes.
func ParseAuthority(data []byte) (*Authority, error) {
	signers, err := parseSigners(data)
	if err != nil {
		return nil, err
	}
	a := &Authority{signers: signers}
	origin, _, isOwn := describeAuthority(signers[0].cert)
	if blocks := pemBlocks(data, stateBlock); len(blocks) > 0 {
		var state stateText
		err := json.Unmarshal(blocks[0], &state)
		id, _ := hex.DecodeString(state.Origin)
		if err == nil {
			a.lost, err = x509.ParseCertificates(state.Lost)
		}
		if err != nil || len(id) != len(origin) || !slices.Contains([]Stage{Settled, Introducing, Renewing, Retiring}, state.Stage) {
			return nil, fmt.Errorf("its block %q is damaged", stateBlock)
		}
		origin, a.rotation, a.revokedEdges, a.retired = [16]byte(id), state.Rotation, state.RevokedEdges, state.Retired
	} else if !isOwn {
		return nil, fmt.Errorf(`%q is not a cluster's authority; to use your own, see "harrowgate authority request"`, signers[0].cert.Subject.CommonName)
	}
	if len(signers) > maxAuthorities || (len(signers) == 1) != (a.rotation.Stage == Settled) {
		return nil, fmt.Errorf("it has %d keys, which does not fit the stage of its rotation", len(signers))
	}
	a.origin, a.cluster = origin, origin
	return a, nil
}

// parseSigners pairs each key with its certificate, and gives it the certificates that follow, up to the next with a key.
func parseSigners(data []byte) (signers []keyPair, _ error) {
	certs, err := ParseCertificates(data)
	if err != nil {
		return nil, err
	}
	var keys [][]byte
	blocks, _ := readPEM(data) // ParseCertificates has read them
	for _, block := range blocks {
		if strings.HasSuffix(block.Type, keyBlock) {
			keys = append(keys, pem.EncodeToMemory(block))
		}
	}
	for _, cert := range certs {
		s := keyPair{cert: cert}
		for _, key := range keys {
			if pair, err := parseKeyPair(append(certificatePEM(cert.Raw), key...)); err == nil {
				s.key = pair.PrivateKey.(crypto.Signer)
			}
		}
		switch {
		case s.key != nil:
			signers = append(signers, s)
		case len(signers) == 0:
			return nil, errors.New("not a PEM certificate with its key")
		default:
			last := &signers[len(signers)-1]
			last.above = append(last.above, cert)
		}
	}
	return signers, nil
}

// PEM encodes the authority, with its private keys.
func (a *Authority) PEM() (text []byte) {
	for _, s := range a.signers {
		text = slices.Concat(text, certificatePEM(s.cert.Raw), KeyPEM(s.key), CertificatesPEM(s.above...))
	}
	if _, _, isOwn := describeAuthority(a.signers[0].cert); isOwn && a.rotation.Stage == Settled && len(a.revokedEdges)+len(a.retired) == 0 {
		return text
	}
	var lost []byte
	for _, cert := range a.lost {
		lost = append(lost, cert.Raw...)
	}
	state, _ := json.Marshal(stateText{hex.EncodeToString(a.origin[:]), a.rotation, a.revokedEdges, a.retired, lost})
	return append(text, pem.EncodeToMemory(&pem.Block{Type: stateBlock, Bytes: state})...)
}

// CertificatePEM encodes the authority's certificates alone, which are public.
func (a *Authority) CertificatePEM() []byte {
	t := a.trustFor(a.signers[0])
	return CertificatesPEM(slices.Concat(t.authorities, t.above)...)
}

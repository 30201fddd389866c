package pki

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strings"
)

var errMixed = errors.New("the file cannot be read whole")

// nameAttribute begins the identifier of a common name, an organization or a country in DER.
const nameAttribute = "\x06\x03\x55\x04"

// CheckJoined fails if a file has PEM blocks, and also a part that a reader of PEM certificates would pass over
// although it may hold one. Comments and keys are no such parts.
func CheckJoined(data []byte) error {
	blocks, err := readPEM(data)
	if len(blocks) == 0 {
		return err
	}
	isUTF16 := bytes.HasPrefix(data, []byte("\xff\xfe")) || bytes.HasPrefix(data, []byte("\xfe\xff"))
	if isUTF16 && (bytes.Contains(data, []byte(blockBegin)) || bytes.Contains(data, []byte(nameAttribute))) {
		return fmt.Errorf("%w: it begins in UTF-16 and goes on in another encoding", errMixed)
	}
	open := 0
	for i, line := range strings.Split(strings.TrimRight(string(pemText(data)), "\x00"), "\n") {
		if strings.ContainsFunc(line, func(r rune) bool { return r < '\t' }) {
			return fmt.Errorf("%w: line %d has binary data, such as DER or UTF-16, among PEM text", errMixed, i+1)
		}
		if open += strings.Count(line, blockBegin) - strings.Count(line, blockEnd); open < 0 {
			return fmt.Errorf("%w: the BEGIN line of the block that ends at line %d is missing or damaged", errMixed, i+1)
		}
	}
	if blocks = slices.DeleteFunc(blocks, holdsNoCertificate); len(blocks) > 1 {
		for _, block := range blocks {
			if block.Type != certificateBlock {
				return fmt.Errorf("%w: a %q block is joined with others; convert it to plain PEM certificates", errMixed, block.Type)
			}
			if _, err := x509.ParseCertificates(block.Bytes); err != nil {
				return fmt.Errorf("%w: %w", errMixed, err)
			}
		}
	}
	return nil
}

func holdsNoCertificate(block *pem.Block) bool {
	return slices.ContainsFunc([]string{"KEY", "PARAMETERS", "REQUEST", "CRL", stateBlock}, func(kind string) bool {
		return strings.HasSuffix(block.Type, kind)
	})
}

package signer

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"time"

	"github.com/smallstep/pkcs7"

	"corvale.example/harrowgate/internal/proto/pki"
	"corvale.example/harrowgate/internal/proto/renewal"
)

// attest signs what a device must not take on an edge's word: the date, or whom to trust. It uses the device's own authority.
func attest(authority *pki.Authority, job renewal.Job) ([]byte, error) {
	cert, err := x509.ParseCertificate(job.Chain[0])
	if err != nil {
		return nil, err
	}
	issuer := authority.IssuerOf(cert)
	if !job.Authorities {
		if len(job.DateNonce) != renewal.NonceSize {
			return nil, errors.New("the nonce has the wrong length")
		}
		return authority.AttestDate(issuer, job.DateNonce, time.Now())
	}
	message, err := pkcs7.NewSignedData(authority.CertificatePEM())
	if err != nil {
		return nil, err
	}
	message.SetDigestAlgorithm(pkcs7.OIDDigestAlgorithmSHA256)
	signer, key := authority.SigningKey(issuer)
	if err := message.AddSigner(signer, key, pkcs7.SignerInfoConfig{}); err != nil {
		return nil, err
	}
	der, err := message.Finish()
	return pem.EncodeToMemory(&pem.Block{Type: "CMS", Bytes: der}), err
}

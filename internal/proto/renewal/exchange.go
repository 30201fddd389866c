package renewal

import (
	"time"

	"corvale.example/harrowgate/internal/proto/pki"
)

const (
	// ExchangePath is where the signer posts a Report to an edge, whose answer is the next Work.
	ExchangePath = "/v1/admin/signer"
	// BindPath is where the signer posts a pki.Order with a JSON list of at most MaxBind bindings. The
	// edge gives that to the first group, and answers with a Bound.
	BindPath = "/v1/admin/bind"
	MaxBind  = MaxJobs
	// PostdatedPath gives, by name, the date of issue of certificates that clients have shown an edge before that date.
	PostdatedPath = "/v1/admin/postdated"
	// SignerName is the name of the admin credential with which it does so.
	SignerName = "signer"
	// ExchangeWait is how long an edge without work keeps the signer waiting.
	ExchangeWait = 10 * time.Second
	// MaxJobs bounds the jobs of one Work.
	MaxJobs = 256
	// MaxExchange bounds a Report and a Work, in bytes.
	MaxExchange = 64 << 20
)

// Bound says for each binding whether another device has its name.
type Bound struct {
	Taken []bool `json:"taken"` // nil before format 6, in which the cluster keeps none
}

// A Job is a device's request, as an edge passes it on.
type Job struct {
	ID    uint64   `json:"id"`
	Chain [][]byte `json:"chain"` // the certificates of its handshake, in DER
	Enrol bool     `json:"enrol"` // those are a factory's
	Ask
}

// An Outcome answers a Job. With nothing but its ID, the device is to try again.
type Outcome struct {
	ID           uint64 `json:"id"`
	Certificates string `json:"certificates,omitempty"` // a credential without its key, or what is attested
	Recorded     bool   `json:"recorded,omitempty"`     // see Ask.Confirm
	Refusal      string `json:"refusal,omitempty"`
}

// Work is what an edge has for the signer.
type Work struct {
	Jobs []Job    `json:"jobs"`
	Seen [][]byte `json:"seen"` // certificates that clients have connected with, in DER
	// Ages has one entry for each of Seen.
	Ages []Age `json:"ages,omitempty"`
	// Trusted has the edge's authorities.
	Trusted []pki.Anchor `json:"trusted,omitempty"`
}

// An Age says how long ago a certificate made its first and its last handshake since the signer last recorded it.
type Age struct {
	First time.Duration `json:"first_ns"`
	Last  time.Duration `json:"last_ns"`
	Mark  Mark          `json:"mark,omitempty"` // of those handshakes
}

// A Report is what the signer has for an edge.
type Report struct {
	Outcomes  []Outcome `json:"outcomes"`
	Factories [][]byte  `json:"factories"` // the authorities whose devices may ask to enrol, in DER
	// Census is nil if the sender is not the signer, and so takes no work.
	Census *Census `json:"census"`
	// Number counts the reports of one Run, from 1. The signer has recorded what was Seen in the answers
	// to all through Recorded. If that fails it begins another run.
	Run      string `json:"run,omitempty"`
	Number   uint64 `json:"number,omitempty"`
	Recorded uint64 `json:"recorded,omitempty"`
	// Receipt covers all that is recorded.
	Receipt Receipt `json:"receipt,omitzero"`
}

// A Census is the signer's count of the fleet's certificates.
type Census struct {
	Ending        int   `json:"ending"`         // gateways and consumers with under a tenth of their certificate's life left
	AuthorityEnds int64 `json:"authority_ends"` // Unix seconds
}

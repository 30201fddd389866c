package coldlog

import (
	"errors"
	"time"

	"github.com/zeebo/xxh3"

	"corvale.example/harrowgate/internal/archive/volume"
	"corvale.example/harrowgate/internal/replica/archived"
	"corvale.example/harrowgate/internal/replica/logread"
)

const (
	// A step of a proof reads proofBytes, in up to proofRequests at once.
	proofBytes, proofRequests = 32 << 20, 16
	// proofPause follows a step that the store has failed.
	proofPause = time.Second
)

var errOtherLog = errors.New("its last entry is not this log's")

// A Host runs a Prover's work.
type Host interface {
	Now() time.Duration
	Spawn(work, done func())
}

// A Prover reads the archive's next volume from the store, past any cache. Every replica reads its head, which shows that the
// store is not one machine's own. The primary reads all of it, and compares it with its log. It has one step under way at a time.
type Prover struct {
	host       Host
	fetch      Fetcher
	disk       logread.Log
	newDecoder func() logread.Decoder

	volume  archived.Volume
	proof   *volume.Proof
	busy    bool
	resume  time.Duration
	vouches bool
	outcome Outcome
	trouble error
}

// An Outcome is that of a proof.
type Outcome uint8

// The outcomes.
const (
	Unfinished Outcome = iota
	Sound
	Unsound
)

// NewProver returns an idle one.
func NewProver(host Host, fetch Fetcher, disk logread.Log, newDecoder func() logread.Decoder) *Prover {
	return &Prover{host: host, fetch: fetch, disk: disk, newDecoder: newDecoder}
}

// Token returns what stands for a volume in a replica's beats.
func Token(v *archived.Volume) uint64 { return xxh3.HashString(v.Head.Name) | 1 }

// Vouches returns the Token of the volume whose head it has read, or 0.
func (p *Prover) Vouches() uint64 {
	if !p.vouches {
		return 0
	}
	return Token(&p.volume)
}

// Trouble returns why its last step failed, or nil.
func (p *Prover) Trouble() error { return p.trouble }

// Restart forgets what it has found, which may be old by the time that it counts.
func (p *Prover) Restart() { p.proof, p.outcome = nil, Unfinished }

// Retry is Restart, after a pause.
func (p *Prover) Retry() {
	p.Restart()
	p.resume = p.host.Now() + proofPause
}

// Work takes the next step for a volume, which is nil if there is none. It reads only the head, unless whole is set.
func (p *Prover) Work(v *archived.Volume, whole bool) Outcome {
	if v == nil {
		p.volume, p.vouches, p.trouble = archived.Volume{}, false, nil
		p.Restart()
		return Unfinished
	}
	if v.Head != p.volume.Head || v.Store != p.volume.Store {
		p.volume, p.vouches = *v, false
		p.Restart()
	}
	if p.proof == nil {
		p.proof = volume.NewProof(v.Label, p.newDecoder())
	}
	if !p.busy && p.outcome == Unfinished && (whole || !p.vouches) && p.host.Now() >= p.resume {
		p.step(whole)
	}
	return p.outcome
}

func (p *Prover) step(whole bool) {
	proof, v := p.proof, p.volume
	ranges := volume.Ranges(proof.Next(proofBytes), proofBytes/proofRequests)
	ranges = ranges[:min(len(ranges), proofRequests)]
	contents, errs, left := make([][]*volume.Content, len(ranges)), make([]error, len(ranges)), len(ranges)
	var finished bool
	var err error
	check := func() {
		for i := 0; i < len(ranges) && err == nil; i++ {
			for j := 0; j < len(contents[i]) && err == nil; j++ {
				err = proof.Take(contents[i][j])
			}
			err = errors.Join(err, errs[i])
		}
		if finished = err == nil && len(proof.Next(1)) == 0; finished {
			err = p.compare(&v)
		}
	}
	checked := func() {
		if p.busy = false; proof == p.proof {
			p.conclude(finished, err)
			p.Work(&v, whole && !finished)
		}
	}
	p.busy = true
	if left == 0 { // only the comparison is left
		p.host.Spawn(check, checked)
	}
	for i, r := range ranges {
		p.fetch(requestOf(v.Store, r), func(stored []byte, failure error) {
			for j := 0; j < len(r) && errs[i] == nil; j++ {
				var c *volume.Content
				if c, errs[i] = r.Open(j, stored, failure); c != nil {
					contents[i] = append(contents[i], c)
				}
			}
		}, func() {
			if left--; left == 0 {
				p.host.Spawn(check, checked)
			}
		})
	}
}

// compare needs one entry of the replica's own log, since the volume's are a hash chain that ends with the label's sum.
func (p *Prover) compare(v *archived.Volume) error {
	own, err := p.disk.Read(v.Last, 1)
	if err == nil && own[0].Sum != v.Sum {
		return &volume.ObjectError{Name: v.Head.Name, Err: errOtherLog}
	}
	return err
}

func (p *Prover) conclude(finished bool, err error) {
	switch p.trouble = err; {
	case volume.IsUnreadable(err) || errors.Is(err, errOtherLog):
		p.outcome = Unsound
	case err != nil:
		p.resume = p.host.Now() + proofPause
	case finished:
		p.vouches, p.outcome = true, Sound
	default:
		p.vouches = true
	}
}

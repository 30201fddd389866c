package broker

import (
	"time"

	"corvale.example/harrowgate/internal/proto/rule"
	"corvale.example/harrowgate/internal/proto/wire"
	"corvale.example/harrowgate/internal/replica/apply"
	"corvale.example/harrowgate/session"
)

// registration is the running submit's. From format 5 on, its nonce can ask for a voucher.
func (b *Broker) registration(r *session.Registration) *session.Registration {
	b.entry.Registration(r).Voucher = voucherAsked(b.entry)
	r.Bars = b.entry.Format.Has(rule.BarredNonces)
	return r
}

func voucherAsked(entry *apply.Entry) time.Duration {
	if !entry.Format.Has(rule.Vouchers) {
		return 0
	}
	return wire.VoucherTerm(&entry.Submit.Nonce)
}

// refusedFor returns a time for which the running registration would always have been refused, because its since is
// from before the cluster went back in time. It is 0 for any other, and for one that does not ask for a voucher.
func (b *Broker) refusedFor() time.Duration {
	since := b.entry.Submit.Since
	if voucherAsked(b.entry) == 0 || since >= b.lineage.Began() && !b.lineage.Skips().Holds(since) {
		return 0
	}
	return b.lineage.UnbrokenFor()
}

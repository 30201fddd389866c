package logread

import "corvale.example/harrowgate/internal/proto/wire"

// refuseForeign refuses a query that begins in another history, and offers a place from which to go on.
func (q *Query) refuseForeign(v *View) {
	var account Account
	if v.Ledger != nil && q.Set == nil {
		account = v.Ledger.Account(&q.Fetch, v)
	}
	q.refuse(wire.Invalid)
	a := &q.Answer
	a.Floor, a.Accepted = v.Views.Resume(q.Place(), v.Skips, max(account.Released, q.discarded), account.Now)
	a.Foreign, a.Sure = true, q.View != 0 || v.Skips.Holds(q.After)
}

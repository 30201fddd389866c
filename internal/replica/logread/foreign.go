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
	lastLost := max(account.Released, q.discarded)
	a.Floor, a.Accepted = v.Views.Resume(q.Place(), v.Skips, lastLost, account.Now)
	if a.Accepted != 0 && lastLost != 0 && account.Oldest != 0 {
		// Deployed clients do not heed Accepted here. So the number itself passes the losses that lie before every remaining record.
		a.Floor = max(a.Floor, min(lastLost, account.Oldest-1, v.Floor))
	}
	a.Foreign, a.Sure = true, q.View != 0 || v.Skips.Holds(q.After)
}

package backup

import (
	"context"
	"time"

	"corvale.example/harrowgate/internal/backup/catalog"
	"corvale.example/harrowgate/internal/replica/archived"
)

// A catalog's own times say only that it has a base and the log. A time is offered to an operator
// only if the store also has every archived record of it, and every command takes its times from here.

// A stocktaking is what a store has of the archived entries that its catalog's states and its holds need.
type stocktaking struct {
	sound, lost archived.Claims
	dates       map[archived.Claim]time.Time // of each lost stretch: see dateBefore
	faults      []string                     // name each group's first lost object
}

func (a *Archive) takeStock(ctx context.Context, all *catalog.Catalog, read ...reading) (stocktaking, error) {
	found, lost, err := a.findLost(ctx, all, read...)
	// What was pruned during the listing is no loss.
	s := stocktaking{sound: all.Owed().Without(lost...).With(found.sound()...), lost: lost, dates: map[archived.Claim]time.Time{}}
	for i, entries := range lost {
		if i == 0 || lost[i-1].Group != entries.Group {
			s.faults = append(s.faults, "the archive lacks "+found.describeLack(entries, 0))
		}
		if err == nil {
			s.dates[entries], err = a.dateBefore(ctx, all, entries)
		}
	}
	return s, err
}

// dateBefore returns a time through which no state can have archived some entries, since the piece with the first had yet to end.
func (a *Archive) dateBefore(ctx context.Context, all *catalog.Catalog, entries archived.Claim) (time.Time, error) {
	for _, ch := range all.Of(entries.Group) {
		for r, err := range runsOf(ctx, a.Store, ch.Number, max(entries.First, ch.First), min(entries.First, ch.Head)) {
			if err != nil {
				return time.Time{}, err
			} else if r.piece != nil {
				return r.piece.Latest.Add(-time.Millisecond), nil
			}
		}
	}
	return time.UnixMilli(0), nil
}

// wholeTimes returns the catalog with only the times whose archived records the store has, and names what it has lost.
func (a *Archive) wholeTimes(ctx context.Context, all *catalog.Catalog, read ...reading) (_ *catalog.Catalog, faults []string, _ error) {
	s, err := a.takeStock(ctx, all, read...)
	return all.WholeTimes(s.sound, s.dates), s.faults, err
}

// Offer lists the store, and returns the times that it can restore by itself. It also names the archived objects that it has lost.
func (w *Writer) Offer(ctx context.Context) (_ catalog.Offer, faults []string, _ error) {
	all := w.Catalog()
	whole, faults, err := w.archive(all).wholeTimes(ctx, all, w.askVolumes(ctx, all)...)
	return whole.Offer((*catalog.Catalog).Times), faults, err
}

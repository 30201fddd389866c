package wire

import (
	"errors"
	"reflect"
	"testing"
)

func TestFramesCarryPlaces(t *testing.T) {
	claim := Claim{Share{1, 2}, 7}
	for _, m := range []message{
		&Fetch{ID: 1, After: 2, View: 3, Accepted: 4, Made: 5, Reader: 6, Prefix: []byte("a/"), Filter: []byte("a/+"), Claim: claim},
		&Tail{ID: 1, After: 2, View: 3},
		&Delivery{ID: 1, Result: OK, Through: 2, Count: 1, Data: []byte("records"), View: 3, Accepted: 4, Earlier: true, Sure: true},
		&Position{ID: 1, Op: PositionAdvance, Commit: 2, View: 3, Accepted: 4, Name: []byte("n"), Prefix: []byte("a/"), Made: 5, Claim: claim},
		&Positioned{ID: 1, Result: OK, Commit: 2, Made: 5, Everywhere: true, View: 3, Accepted: 4, Answered: Place{View: 6, After: 7}},
		&Positioned{ID: 1, Result: Truncated, Commit: 2, Made: MadeInFormat1, Sure: true, View: 3, Accepted: 4, Answered: Place{View: 6, After: 7}},
	} {
		got := reflect.New(reflect.TypeOf(m).Elem()).Interface().(message)
		if err := got.Decode(Frame(m.Append(nil)).Body()); err != nil || !reflect.DeepEqual(got, m) {
			t.Errorf("%+v is read as %+v: %v", m, got, err)
		}
	}
}

// An edge logs the client's bytes, so a frame that only format 5 can read must never pass for one of format 4.
func TestAPositionWithAnEmptyPlaceIsRefused(t *testing.T) {
	body := Frame((&Position{Op: PositionOpen, Name: []byte("n")}).Append(nil)).Body()
	body[8] |= positionHasPlace
	if err := new(Position).Decode(appendPlace(body, Place{})); !errors.Is(err, ErrMalformed) {
		t.Errorf("it is read with %v", err)
	}
}

func TestADeliveryThatIsShorterThanItsTailIsRefused(t *testing.T) {
	body := Frame((&Delivery{Result: OK, View: 1}).Append(nil)).Body()
	if err := new(Delivery).Decode(body[:len(body)-1]); !errors.Is(err, ErrMalformed) {
		t.Errorf("it is read with %v", err)
	}
}

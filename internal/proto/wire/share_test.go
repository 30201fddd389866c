package wire

import (
	"fmt"
	"reflect"
	"testing"
)

func TestEachCredentialIsInOneShareAndTheSharesAreEven(t *testing.T) {
	const credentials, count = 20_000, 5
	var sizes [count][2]int // by share, and by group of two
	for i := range credentials {
		name, homes := fmt.Append(nil, "meter-", i), 0
		for index := range uint16(count) {
			if (Share{index, count}).Has(name) {
				homes++
				sizes[index][GroupOf(name, 2)]++
			}
		}
		if homes != 1 {
			t.Fatalf("%s is in %d shares", name, homes)
		}
	}
	// The exact sizes also show that the hash has not changed.
	if got := fmt.Sprint(sizes); got != "[[2083 2070] [1998 2005] [1971 1920] [1982 1958] [2012 2001]]" {
		t.Errorf("the sizes are %s", got)
	}
}

func TestAClaimSurvivesItsFrameAndABadOneIsRefused(t *testing.T) {
	claim := Claim{Share{2, 3}, 9}
	for _, pair := range [][2]message{
		{&Fetch{ID: 1, Prefix: []byte("p"), Claim: claim}, new(Fetch)},
		{&Position{Op: PositionSettle, Name: []byte("n"), Prefix: []byte("p"), Made: 4, Claim: claim}, new(Position)},
	} {
		body := Frame(pair[0].Append(nil)).Body()
		if err := pair[1].Decode(body); err != nil || !reflect.DeepEqual(pair[0], pair[1]) {
			t.Errorf("%+v came back as %+v: %v", pair[0], pair[1], err)
		}
		body[len(body)-claimSize] = 3
		if pair[1].Decode(body) == nil {
			t.Errorf("share 3/3 was taken for %+v", pair[1])
		}
	}
	for _, text := range []string{"", "1", "1/1", "0/0", "-1/2", "0/257", "0/2/3", "a/b"} {
		if share, err := ParseShare(text); err == nil {
			t.Errorf("%q was taken for %v", text, share)
		}
	}
}

func TestAShareMarkRulesOutNoShareThatHasTheCredential(t *testing.T) {
	for i := range 100_000 {
		name, count := fmt.Append(nil, i), uint16(1+i%MaxShares)
		own := Share{ShareOf(name, count), count}
		if far := (Share{(own.Index + count/2) % count, count}); !own.MayHave(ShareMarkOf(name)) || count > 3 && far.MayHave(ShareMarkOf(name)) {
			t.Fatalf("%s is in share %v, and its mark rules that out, or not %v", name, own, far)
		}
	}
}

package seal

import "testing"

func TestAGuardKnowsEachOfManyRequestsOfOneSecond(t *testing.T) {
	const count = 100_000
	g := NewGuard(seeded(1))
	request := func(echo uint64) *Request { return &Request{Time: noon, Return: Return{Echo: echo}} }
	for echo := range uint64(count) {
		g.Remember(request(2 * echo))
	}
	for echo := range uint64(2 * count) {
		if got := g.Check(noon, request(echo)); (got == Duplicate) != (echo%2 == 0) {
			t.Fatalf("request %d has freshness %d", echo, got)
		}
	}
}

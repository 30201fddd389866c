package edge

import (
	"math/rand/v2"
	"slices"
	"testing"

	"corvale.example/harrowgate/internal/proto/wire"
)

func TestTheIndexOfCredentialsAgreesWithAMap(t *testing.T) {
	var x credentialIndex
	model, random := map[wire.Key]*credential{}, rand.New(rand.NewPCG(1, 2))
	for range 100_000 {
		key := wire.Key{0: byte(random.IntN(3)), 8: byte(220 + random.IntN(60))} // they collide, and run over the table's end
		cred := model[key]
		if x.find(key) != cred {
			t.Fatalf("for %x it finds %p, want %p", key, x.find(key), cred)
		}
		if cred == nil {
			model[key] = &credential{key: key}
			x.add(model[key])
		} else {
			delete(model, key)
			x.remove(cred)
		}
	}
	if listed := len(slices.Collect(x.all)); listed != len(model) || x.count != listed {
		t.Errorf("it lists %d and counts %d, of %d", listed, x.count, len(model))
	}
}

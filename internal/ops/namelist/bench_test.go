package namelist

import (
	"fmt"
	"testing"
)

func BenchmarkParse(b *testing.B) {
	const count = 10_000_000
	var text []byte
	for i := range count {
		text = fmt.Appendf(text, "meter-%08d\n", i*7919%99_999_989)
	}
	for b.Loop() {
		if list, err := Parse(string(text), ""); err != nil || len(list.Names) != count {
			b.Fatalf("%d names: %v", len(list.Names), err)
		}
	}
}

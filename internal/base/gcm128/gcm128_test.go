package gcm128

import (
	"bytes"
	"crypto/cipher"
	"math/rand/v2"
	"slices"
	"testing"
)

// compare requires Once to seal and open as the standard library does, also in place.
func compare(t *testing.T, key *[KeySize]byte, nonce, plain, extra []byte) {
	t.Helper()
	want := Expanded(key[:]).Seal([]byte("head"), nonce, plain, extra)
	if got := Once(key).Seal([]byte("head"), nonce, plain, extra); !bytes.Equal(got, want) {
		t.Fatalf("%d bytes with %d more are sealed as %x, want %x", len(plain), len(extra), got, want)
	}
	buffer := slices.Grow(slices.Clone(plain), 16)
	if buffer = Once(key).Seal(buffer[:0], nonce, buffer, extra); !bytes.Equal(buffer, want[4:]) {
		t.Fatalf("%d bytes are sealed in place as %x, want %x", len(plain), buffer, want[4:])
	}
	if got, err := Once(key).Open(buffer[:0], nonce, buffer, extra); err != nil || !bytes.Equal(got, plain) {
		t.Fatalf("%x is opened as %x: %v", plain, got, err)
	}
}

func TestEverySizeIsSealedAsByTheStandardLibrary(t *testing.T) {
	source, noise := rand.NewChaCha8([32]byte{}), make([]byte, 8192)
	for size := range 5000 { // the counter passes 256
		_, _ = source.Read(noise)
		compare(t, (*[KeySize]byte)(noise), noise[16:28], noise[1000:][:size], noise[32:][:source.Uint64()%600])
	}
}

func TestNothingThatIsChangedOrCutShortOpens(t *testing.T) {
	key := &[KeySize]byte{1}
	message := make([]byte, 12+21) // the nonce and the authenticated bytes
	message = Once(key).Seal(slices.Clone(message), message[:12], make([]byte, 40), message[12:])
	opens := func(m []byte) bool {
		_, err := Once(key).Open(nil, m[:12], m[33:], m[12:33])
		return err == nil
	}
	if !opens(message) {
		t.Fatal("the message itself does not open")
	}
	for bit := range 8 * len(message) {
		changed := slices.Clone(message)
		if changed[bit/8] ^= 1 << (bit % 8); opens(changed) || bit/8 >= 33 && opens(message[:bit/8]) {
			t.Fatalf("it opens with bit %d changed, or cut there", bit)
		}
	}
}

func FuzzOnce(f *testing.F) {
	f.Add(bytes.Repeat([]byte{0xff}, 28), []byte("plain"), []byte{})
	f.Add([]byte{}, []byte{}, []byte{})
	f.Fuzz(func(t *testing.T, seed, plain, extra []byte) {
		var secrets [KeySize + 12]byte
		copy(secrets[:], seed)
		compare(t, (*[KeySize]byte)(secrets[:]), secrets[KeySize:], plain, extra)
	})
}

func BenchmarkADatagramUnderANewKey(b *testing.B) {
	key, buffer := new([KeySize]byte), make([]byte, 512)
	for name, aead := range map[string]func() cipher.AEAD{
		"once": func() cipher.AEAD { return Once(key) }, "expanded": func() cipher.AEAD { return Expanded(key[:]) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				aead().Seal(buffer[128:128], buffer[116:128], buffer[128:478], buffer[:116])
			}
		})
	}
}

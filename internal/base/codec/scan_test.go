package codec

import (
	"bytes"
	"testing"
)

func FuzzScannerAgreesWithUnmarshal(f *testing.F) {
	for _, n := range []uint64{0, 23, 24, 255, 256, 1<<16 - 1, 1 << 16, 1<<32 - 1, 1 << 32, 1<<64 - 1} {
		shortest := Marshal(n)
		f.Add(shortest)
		f.Add(shortest[:len(shortest)-1])
		f.Add(append([]byte{0x40 | shortest[0]}, shortest[1:]...)) // a length with no bytes after it
		f.Add(Marshal(make([]byte, min(n, 1<<16))))
	}
	for _, other := range []string{
		"\x18\x17", "\x19\x00\xff", "\x1a\x00\x00\xff\xff", "\x1b\x00\x00\x00\x00\xff\xff\xff\xff", "\x1c", "\x00\x00",
		"\x58\x01a", "\x5f\x41a\xff", "\x61a", "\x20", "\xf4", "\xf5", "\xf6", "\xf8\x15", "\xf9\x00\x15",
	} {
		f.Add([]byte(other))
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		var (
			number uint64
			text   []byte
			truth  bool
		)
		agree := func(what string, s *Scanner, accepted, same bool) {
			if err := s.Close(); accepted != (err == nil) || accepted && !same {
				t.Fatalf("%x as %s: the scanner says %v, Unmarshal accepts it: %v, same value: %v", raw, what, err, accepted, same)
			}
		}
		s := Scan(raw)
		accepted := Unmarshal(raw, &number) == nil
		agree("an integer", &s, accepted, s.Uint() == number)
		s = Scan(raw)
		accepted = Unmarshal(raw, &text) == nil
		agree("bytes", &s, accepted, bytes.Equal(s.Bytes(), text))
		s = Scan(raw)
		s.True()
		agree("true", &s, Unmarshal(raw, &truth) == nil && truth, true)
	})
}

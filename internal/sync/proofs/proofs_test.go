package proofs

import (
	"testing"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/tools/crashfs"
)

func TestWhichProofsTheNextProcessFinds(t *testing.T) {
	p, store := Proof{Space: authority.SpaceID{1}}, [16]byte{2}
	for name, c := range map[string]struct {
		then func(*Book, *crashfs.Memory)
		next Position
		want bool
	}{
		"its store has grown":            {func(b *Book, _ *crashfs.Memory) { b.Durable(5) }, Position{store, 6}, true},
		"its records were not durable":   {func(b *Book, _ *crashfs.Memory) { b.Durable(4) }, Position{store, 6}, false},
		"its store is one commit short":  {func(b *Book, _ *crashfs.Memory) { b.Durable(5); b.Durable(7) }, Position{store, 6}, false},
		"it has another store":           {func(b *Book, _ *crashfs.Memory) { b.Durable(5) }, Position{Ref: 6}, false},
		"the proof was dropped":          {func(b *Book, _ *crashfs.Memory) { b.Durable(5); b.Drop(p.Space) }, Position{store, 6}, false},
		"the host parted":                {func(b *Book, _ *crashfs.Memory) { b.Durable(5); b.Hold(Proof{p.Space, identity.DeviceID{3}}, 9) }, Position{store, 6}, false},
		"a short store has grown since":  {func(b *Book, m *crashfs.Memory) { b.Durable(5); Open(m, Position{store, 2}) }, Position{store, 6}, false},
		"a process between did not hold": {func(b *Book, m *crashfs.Memory) { b.Durable(5); Open(m, Position{store, 5}).Durable(7) }, Position{store, 6}, false},
		"a lost note is written again":   {func(b *Book, m *crashfs.Memory) { b.Durable(5); m.Keep(nil); b.Durable(6) }, Position{store, 6}, true},
	} {
		memory := new(crashfs.Memory)
		b := Open(memory, Position{store, 1})
		b.Hold(p, 5)
		if c.then(b, memory); Open(memory, c.next).Had(p) != c.want {
			t.Errorf("%s: it finds the proof: %t", name, !c.want)
		}
	}
}

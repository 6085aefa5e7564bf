package proofs

import (
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/tools/crashfs"
)

var now = time.Unix(1e9, 0)

func TestWhichProofsTheNextProcessFinds(t *testing.T) {
	p, store := Proof{Space: authority.SpaceID{1}}, [16]byte{2}
	for name, c := range map[string]struct {
		then func(*Book, *crashfs.Memory)
		next Position
		want bool
	}{
		"its store has grown":           {func(b *Book, _ *crashfs.Memory) { b.Durable(5, now) }, Position{store, 6}, true},
		"its records were not durable":  {func(b *Book, _ *crashfs.Memory) { b.Durable(4, now) }, Position{store, 6}, false},
		"its store is one commit short": {func(b *Book, _ *crashfs.Memory) { b.Durable(5, now); b.Durable(7, now) }, Position{store, 6}, false},
		"it has another store":          {func(b *Book, _ *crashfs.Memory) { b.Durable(5, now) }, Position{Ref: 6}, false},
		"the proof was dropped":         {func(b *Book, _ *crashfs.Memory) { b.Durable(5, now); b.Drop(p.Space) }, Position{store, 6}, false},
		"the host parted": {func(b *Book, _ *crashfs.Memory) {
			b.Durable(5, now)
			b.Hold(Proof{Space: p.Space, LeftWith: identity.DeviceID{3}}, 9)
		}, Position{store, 6}, false},
		"a short store has grown since":  {func(b *Book, m *crashfs.Memory) { b.Durable(5, now); Open(m, Position{store, 2}, now) }, Position{store, 6}, false},
		"a process between did not hold": {func(b *Book, m *crashfs.Memory) { b.Durable(5, now); Open(m, Position{store, 5}, now).Durable(7, now) }, Position{store, 6}, false},
		"a lost note is written again":   {func(b *Book, m *crashfs.Memory) { b.Durable(5, now); m.Keep(nil); b.Durable(6, now) }, Position{store, 6}, true},
	} {
		memory := new(crashfs.Memory)
		b := Open(memory, Position{store, 1}, now)
		b.Hold(p, 5)
		c.then(b, memory)
		if _, had := Open(memory, c.next, now).Had(p); had != c.want {
			t.Errorf("%s: it finds the proof: %t", name, !c.want)
		}
	}
}

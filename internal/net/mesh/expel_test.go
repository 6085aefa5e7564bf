package mesh

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
)

func TestDamageNeverLetsAnExpelledPeerBackIn(t *testing.T) {
	t.Parallel()
	w := closedWorld(t, 2)
	first, second, outcast := w.hosts[0], w.hosts[1], newDevice().ID()
	ok(t, errors.Join(first.Expel(outcast), second.Expel(outcast)))
	ok(t, errors.Join(first.expulsions.take(second.expulsions.all()), second.expulsions.take(first.expulsions.all())))
	first.stop()
	second.stop()
	path := first.expulsionsFile()
	whole := must(os.ReadFile(path))(t)
	for at := range whole {
		flipped := slices.Clone(whole)
		flipped[at] ^= 1
		for _, damaged := range [][]byte{flipped, whole[:at]} {
			ok(t, os.WriteFile(path, damaged, 0o600))
			if _, err := Open(first.Mesh.config); err == nil || !strings.Contains(err.Error(), path) {
				t.Fatalf("with damage at byte %d, opening gave %v", at, err)
			}
		}
	}
	ok(t, os.WriteFile(path, must(os.ReadFile(second.expulsionsFile()))(t), 0o600))
	if !first.start().expulsions.expelled(outcast) {
		t.Error("another member's file does not repair it")
	}
}

package sim

import (
	"errors"
	"testing"
	"time"

	"harborline/internal/sync/bundle"
	ports "harborline/internal/sync/connect"
	"harborline/internal/sync/replicate"
	"harborline/tools/slow"
)

func TestNoBundleIsMadeFromAPreview(t *testing.T) {
	slow.Test(t)
	w, a := newOldRoom(t, 3)
	a.admit()
	pack := func() error {
		section, err := bundle.NewWriter(a.newcomer.device, a.ada.device.Chain())
		w.must(err)
		return a.newcomer.node.Pack(a.id, ports.ToBundle(section), func() error { return nil })
	}
	w.within(10*time.Second, "it has a lease", func() bool { return a.status(a.newcomer).Serving })
	if err := pack(); !errors.Is(err, replicate.ErrIncomplete) {
		t.Errorf("with its history to come, it says %v", err)
	}
	a.finish()
	w.must(pack())
}

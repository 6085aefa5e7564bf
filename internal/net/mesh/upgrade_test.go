package mesh

import (
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"harborline/internal/base/atrest"
	"harborline/internal/base/osfile"
)

func TestEveryReleasesRosterOpensAndADamagedOneIsRefused(t *testing.T) {
	t.Parallel()
	m := &Mesh{config: Config{Files: atrest.Disk{}, RosterFile: t.TempDir() + "/members"}}
	key, address := newDevice().ID(), "peer.example:7400"
	for release, member := range map[string]map[string]any{
		"0.5.0": {"Key": key, "Address": address},
		"0.6.0": {"Key": key, "Address": address, "Bridge": ""},
	} {
		ok(t, m.writeState(m.config.RosterFile, []any{member}, osfile.Cached))
		if got := must(openRoster(m))(t).members[key]; got != address {
			t.Errorf("the member of %s has the address %q", release, got)
		}
	}
	ok(t, os.Truncate(m.config.RosterFile, 20))
	if _, err := openRoster(m); err == nil || !strings.Contains(err.Error(), m.config.RosterFile) {
		t.Errorf("a damaged roster gives %v", err)
	}
}

func TestMailThatAnEarlierReleaseTookComesOnceMore(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, steady)
	var first, again atomic.Int32
	late := w.device(newDevice(), func(c *Config) {
		c.OnNotice = func(n Notice) error {
			if n.Again {
				again.Add(1)
			} else {
				first.Add(1)
			}
			return nil
		}
	}).ready()
	ok(t, w.device(newDevice()).ready().Notify(late.Card(), "acceptance", []byte("yes")))
	eventually(t, "the notice", func() bool { return first.Load() > 0 })
	late.stop()
	ok(t, late.writeState(late.profile.path, late.profile.state, osfile.Cached))
	late.start().ready()
	eventually(t, "the notice to come again", func() bool { return again.Load() > 0 })
	late.stop()
	if late.start().ready(); again.Load() != 1 {
		t.Errorf("it came again %d times", again.Load())
	}
}

// mailWatcher counts the mail that is written without waiting for the disk.
type mailWatcher struct {
	atrest.Disk
	cached atomic.Int32
}

func (w *mailWatcher) WriteFile(path string, content []byte, d osfile.Durability) error {
	if d == osfile.Cached && slices.Contains(strings.Split(path, string(os.PathSeparator)), "mail") {
		w.cached.Add(1)
	}
	return w.Disk.WriteFile(path, content, d)
}

func TestAHomePeerKeepsCardsAndListsDurably(t *testing.T) {
	t.Parallel()
	w, disk := newWorld(t, 0, steady), new(mailWatcher)
	host, device := w.host(func(c *Config) { c.Files = disk }), newDevice()
	list := must(sealList(device, listReaders(device, device.Card()), 1, 1, entries{"space": {Value: []byte("link")}}))(t)
	ok(t, host.office.put([]parcel{parcelOfCard(device.Card()), list}, nil))
	if n := disk.cached.Load(); n > 0 {
		t.Errorf("%d parcels were acknowledged that a power cut would destroy", n)
	}
}

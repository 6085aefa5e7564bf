package home

import (
	"bytes"
	"cmp"

	"harborline/internal/base/osfile"
)

// Each write of a [File] has a number, which goes into the file and then into the tally. A file with a lower
// number than the tally's has been put back. The tally is not synced: one that is behind, damaged or missing only notices less.
// It is in the store's directory, so that it stays if all the files beside that are put back together.
const tallyFile = StoreDir + "/tally"

type tally struct {
	Writes     map[string]uint64 `json:"writes"`
	Safeguards safeguards        `json:"safeguards,omitzero"`
	Settings   imprint           `json:"settings,omitzero"`
}

// stamp is what a file says of its last write.
type stamp struct {
	number uint64
	// known is false of a file that a person has edited, which is taken as it is.
	known bool
}

// safeguards are the settings whose lack would do harm before anyone could notice it.
type safeguards struct {
	Proxy       string `json:"proxy,omitempty"`
	SourceProxy string `json:"source_proxy,omitempty"`
	MembersOnly bool   `json:"members_only,omitempty"`
	Restored    bool   `json:"restored,omitempty"`
}

func (s Settings) safeguards() safeguards {
	return safeguards{s.Proxy, s.SourceProxy, s.MembersOnly, s.Restored}
}

// keeping returns older settings with the safeguards that have been set since.
func (s Settings) keeping(g safeguards) Settings {
	s.Proxy, s.SourceProxy = cmp.Or(g.Proxy, s.Proxy), cmp.Or(g.SourceProxy, s.SourceProxy)
	s.MembersOnly, s.Restored, s.SourcesDirect = s.MembersOnly || g.MembersOnly, s.Restored || g.Restored, false
	return s
}

// lockTally returns the tally. No [File] is read or written by another until unlock is called.
func (h *Home) lockTally() (_ *tally, unlock func()) {
	h.tallying.Lock()
	if h.tally.Writes == nil && h.nest == nil {
		h.tally, _, _, _ = readJSON[tally](h.Files(), h.Path(tallyFile)) // A damaged one is begun again.
	}
	if h.tally.Writes == nil {
		h.tally.Writes = map[string]uint64{}
	}
	return &h.tally, h.tallying.Unlock
}

func (t *tally) isPutBack(name string, s stamp) bool { return s.known && s.number < t.Writes[name] }

// noteWrite follows the write or the reading of a file. It does not fail on a full disk: the next write or start tries again.
func (h *Home) noteWrite(t *tally, name string, number uint64) {
	if number <= t.Writes[name] {
		return
	}
	t.Writes[name] = number
	h.saveTally(t)
}

func (h *Home) saveTally(t *tally) {
	if h.nest == nil { // This makes no directory, since a store's absence tells of a restore.
		_ = h.key.Replace(h.Path(tallyFile), bytes.NewReader(withChecksum(encode(t), 0)), osfile.Cached)
	}
}

// saveSettings writes the settings under their next number.
func (h *Home) saveSettings(s Settings) error {
	t, unlock := h.lockTally()
	defer unlock()
	s.Write = max(h.settingsWrite, t.Writes[SettingsFile]) + 1
	if err := h.WithSpareRoom(func() error { return h.writeSettings(s) }); err != nil {
		return err
	}
	h.settingsWrite, t.Safeguards = s.Write, s.safeguards()
	h.imprintSettings(t)
	h.noteWrite(t, SettingsFile, s.Write)
	return nil
}

// checkSettings notices if the settings of a home that has just been unlocked were put back.
func (h *Home) checkSettings() {
	h.tally = tally{} // It may have been read without the key.
	t, unlock := h.lockTally()
	s, latest := h.Settings.Get(), t.Safeguards
	putBack := t.isPutBack(SettingsFile, stamp{h.settingsWrite, h.settingsWrite > 0})
	if !putBack {
		t.Safeguards = s.safeguards()
		h.noteWrite(t, SettingsFile, h.settingsWrite)
	}
	unlock()
	if putBack {
		h.Settings.goOnFrom(s.keeping(latest), h.countPutBack(SettingsFile))
	}
}

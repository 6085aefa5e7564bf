package home

import (
	"errors"
	"hash/crc32"
	"io"
	"os"
	"time"
)

// People may edit settings.json, so a checksum alone cannot show damage to it. But an edit changes the file's time, and damage does not.

// imprint is how the plain settings were when the peer last wrote or took them.
type imprint struct {
	// Modified is in Unix nanoseconds.
	Modified int64  `json:"modified"`
	Sum      uint32 `json:"sum"`
	// Write tells apart two of the peer's own writes that have one time.
	Write uint64 `json:"write"`
}

// backdating is more than the coarsest step of a file system's times. So even an edit that follows at once has another time.
const backdating = 4 * time.Second

var errChangedInPlace = errors.New("its content has changed and its time has not; if you edited it, save it again")

// readImprint reports false if there is none to take.
func (h *Home) readImprint() (_ imprint, ok bool) {
	if h.sealed || h.nest != nil {
		return imprint{}, false
	}
	file, err := os.Open(h.Path(SettingsFile))
	if err != nil {
		return imprint{}, false
	}
	defer file.Close()
	text, unread := io.ReadAll(file)
	info, err := file.Stat()
	if err != nil || unread != nil {
		return imprint{}, false
	}
	return imprint{info.ModTime().UnixNano(), crc32.ChecksumIEEE(text), h.settingsWrite}, true
}

// imprintSettings notes how the file is now, and reports whether the tally has changed. A file whose time cannot be set gets no imprint.
func (h *Home) imprintSettings(t *tally) (changed bool) {
	was := t.Settings
	now, ok := h.readImprint()
	if now == was {
		return false
	}
	t.Settings = imprint{}
	if ok && os.Chtimes(h.Path(SettingsFile), time.Time{}, time.Unix(0, now.Modified).Add(-backdating)) == nil {
		if set, _ := h.readImprint(); set.Modified < now.Modified && set.Sum == now.Sum {
			t.Settings = set
		}
	}
	return t.Settings != was
}

// AcceptSettings notes any edit of the settings, so that later damage shows. Call it once the store has opened:
// a home that a later release wrote must be refused unchanged.
func (h *Home) AcceptSettings() {
	if h.transient != nil {
		return
	}
	t, unlock := h.lockTally()
	defer unlock()
	if h.imprintSettings(t) {
		h.saveTally(t)
	}
}

// checkImprint refuses settings that have changed though nobody has written them.
func (h *Home) checkImprint() error {
	now, ok := h.readImprint()
	if !ok {
		return nil
	}
	t, unlock := h.lockTally()
	defer unlock()
	if was := t.Settings; now.Modified == was.Modified && now.Write == was.Write && now.Sum != was.Sum {
		return damaged(h.Path(SettingsFile), errChangedInPlace)
	}
	return nil
}

package home

import (
	"errors"
	"os"
	"syscall"
)

// A community peer keeps some room spare, so that its operator can still drain it, refuse someone or expel a peer on a full disk.
// The room is held by the lock file, past its end, so no backup copies it.

// spareRoom is how much it keeps besides that for a second copy of its settings. It is taken in steps, since the disk may not have it all.
const spareRoom, spareStep = 256 << 10, 32 << 10

// KeepRoom takes as much of that room as the disk has.
func (h *Home) KeepRoom() {
	settings, err := os.Stat(h.Path(SettingsFile))
	if err != nil || h.lock == nil || !h.Settings.Get().Community {
		return
	}
	file, err := os.OpenFile(h.Path(lockFile), os.O_WRONLY, 0)
	if err != nil {
		return
	}
	defer file.Close()
	for at := int64(0); at < spareRoom+settings.Size() && allocate(file, at, spareStep); {
		at += spareStep
	}
}

// WithSpareRoom runs a small write, and if the disk is full runs it again in the room that was kept.
func (h *Home) WithSpareRoom(write func() error) error {
	err := write()
	if (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)) && h.lock != nil && os.Truncate(h.Path(lockFile), 0) == nil {
		defer h.KeepRoom()
		return write()
	}
	return err
}

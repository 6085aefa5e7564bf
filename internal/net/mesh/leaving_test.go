package mesh

import (
	"sync/atomic"
	"syscall"
	"testing"

	"harborline/internal/base/atrest"
	"harborline/internal/base/osfile"
)

// fillable is a disk that takes no file while it is full.
type fillable struct {
	atrest.Disk
	full atomic.Bool
}

func (d *fillable) WriteFile(path string, data []byte, how osfile.Durability) error {
	if d.full.Load() {
		return syscall.ENOSPC
	}
	return d.Disk.WriteFile(path, data, how)
}

func TestMailIsStuckWhileTheOnlyHeirHasAFullDisk(t *testing.T) {
	t.Parallel()
	w, disk := newWorld(t, 0, quick), new(fillable)
	leaving := w.host(func(c *Config) { c.Policy = func() Policy { return Policy{Hosting: HostNobody, Room: -1} } })
	heir := w.host(func(c *Config) { c.Files = disk })
	eventually(t, "the heir to be listed", func() bool { return leaving.directory.view().find(heir.id()) != nil })
	disk.full.Store(true)
	ok(t, leaving.office.put([]parcel{parcelOfCard(newDevice().Card())}, nil))
	eventually(t, "the mail to be stuck", func() bool { return leaving.MailLeft().Stuck > 0 })
	disk.full.Store(false)
	eventually(t, "the mail to have moved", func() bool { return leaving.MailLeft().Boxes == 0 })
}

package home

import (
	"errors"
	"io/fs"
	"os"

	"harborline/internal/base/osfile"
	"harborline/schema"
)

// freeBytes is a variable for tests.
var freeBytes = osfile.Free

// checkRoomToConvert refuses if the disk could not hold a second copy of the largest file, once sealing has made each a sixteenth larger.
func (h *Home) checkRoomToConvert() error {
	free, known := freeBytes(h.dir)
	if !known {
		return nil
	}
	var total, largest int64
	err := fs.WalkDir(os.DirFS(h.dir), ".", func(_ string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = entry.Info()
		}
		if err == nil {
			total, largest = total+info.Size(), max(largest, info.Size())
		} else if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) { // It has just gone, or is not the peer's.
			return nil
		}
		return err
	})
	const megabyte = 1_000_000
	if lacking := largest + (total+largest)/16 + 4*megabyte - free; err == nil && lacking > 0 {
		return schema.Errorf(schema.CodeFull, "the disk is too full to rewrite the home, so the passphrase has not changed").
			WithHint("free %d MB, and try again", lacking/megabyte+1)
	}
	return err
}

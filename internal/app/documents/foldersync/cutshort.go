package foldersync

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"strings"
)

var errCutShort = errors.New("not sent: a full disk seems to have cut this save short. Save it again, " +
	"or delete it to get the last whole version back. If it is whole, `harborline folder allow` sends it")

// A new file has no record to remember that, so it is held.
const newCutShort = "a full disk seems to have cut it short; if so, save it again"

// isCutShort reports whether a save seems to have failed part of the way. The
// disk may have room again by now, so the file is asked too.
func (f *folder) isCutShort(u *upload, in dir, base string) bool {
	was := cmp.Or(u.was, &record{})
	if u.sum == was.Sum || f.allowed.has(u.key) {
		return false
	}
	if doc := f.catalog.holder(u.name); u.was == nil && (u.growing || doc != nil && doc.size == u.stamp.Size) {
		return false // it is still being written, or may be that document
	}
	size, before := u.stamp.Size, was.Stamp.Size
	// A write that runs out of room stops at the end of a block.
	aligned, tight := size%diskBlock == 0, f.room(in.disk) < spareRoom
	switch {
	case u.sum == was.Cut:
		return true
	case !aligned && !tight:
		return false
	case isFull(in.hasRoom(base)):
		return aligned || size < before-diskBlock || f.lacksEnd(u, in, base)
	}
	return aligned && size > 0 && (tight || f.lacksEnd(u, in, base))
}

// endings has the formats that always close with a mark, by how they start.
var endings = map[string]string{"PK\x03\x04": "PK\x05\x06", "%PDF-": "%%EOF", "\x89PNG": "IEND"}

// lacksEnd reports whether a file stops before the end of its format, or is the start of what it was.
func (f *folder) lacksEnd(u *upload, in dir, base string) bool {
	file, err := in.openRegular(base)
	if err != nil {
		return false
	}
	defer file.Close()
	head, _ := io.ReadAll(io.LimitReader(file, 8)) // a failure here is the upload's too
	tail, _ := io.ReadAll(io.NewSectionReader(file, max(0, u.stamp.Size-maxTrailer), maxTrailer))
	for start, end := range endings {
		if strings.HasPrefix(string(head), start) && !bytes.Contains(tail, []byte(end)) {
			return true
		}
	}
	if u.was == nil || u.stamp.Size >= u.was.Stamp.Size {
		return false
	}
	recorded, err := f.vault().Open(f.scope, u.was.Resource, u.was.Version)
	if err != nil {
		return false
	}
	start, err := copySum(f.ctx, io.Discard, io.LimitReader(recorded, u.stamp.Size))
	return err == nil && start == u.sum
}

// hasRoom fails if the disk does not take a small file.
func (in dir) hasRoom(base string) error {
	if err := in.disk.step(OpWrite, in.join(base)); err != nil {
		return err
	}
	temp := tempName()
	defer in.discard(temp)
	return in.root.WriteFile(temp, make([]byte, 64<<10), 0o600)
}

package foldersync

import (
	"io/fs"
	"time"
)

// stamp is what the filesystem says of a file. If it has not changed, nor has the file.
type stamp struct {
	_                 struct{} `cbor:",toarray"`
	Size              int64
	Modified, Changed int64
	Inode             uint64
	Executable        bool
}

func stampOf(info fs.FileInfo) stamp {
	sys := sysOf(info)
	return stamp{
		Size: info.Size(), Modified: info.ModTime().UnixNano(), Changed: sys.changed, Inode: sys.inode,
		Executable: info.Mode()&0o100 != 0,
	}
}

// sysInfo is what only some systems tell of a file.
type sysInfo struct {
	device, inode uint64
	changed       int64
}

// inodeOn names a file among all the drives.
type inodeOn struct{ device, inode uint64 }

func (s sysInfo) place() inodeOn { return inodeOn{s.device, s.inode} }

// fileID follows a file or a directory through renames and edits. A number is
// given out again, so it proves nothing where Born is not known.
type fileID struct {
	_     struct{} `cbor:",toarray"`
	Inode uint64
	Born  int64
}

func (id fileID) certain() bool { return id.Inode != 0 && id.Born != 0 }

// grownFrom reports whether the file may be the same one with more at its end.
func (s stamp) grownFrom(old stamp) bool { return s.Inode == old.Inode && s.Size > old.Size }

// unmoved returns the parts that a rename leaves alone.
func (s stamp) unmoved() stamp {
	s.Changed = 0
	return s
}

func (s stamp) sameButMoved(other stamp) bool { return s.unmoved() == other.unmoved() }

// fresh reports whether the file could be written again without a new stamp.
func (s stamp) fresh() bool { return time.Since(time.Unix(0, s.Modified)).Abs() < coarsestClock }

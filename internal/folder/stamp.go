package folder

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

// sameButMoved compares the parts that a rename leaves alone.
func (s stamp) sameButMoved(other stamp) bool {
	s.Changed = other.Changed
	return s == other
}

// fresh reports whether the file could be written again without a new stamp.
func (s stamp) fresh() bool { return time.Since(time.Unix(0, s.Modified)).Abs() < coarsestClock }

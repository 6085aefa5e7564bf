package store

import "golang.org/x/sys/unix"

func (f *osFile) Sync() error { return f.call("fdatasync", unix.Fdatasync) }

func (f *osFile) Reserve(off, n int64) {
	var disk unix.Statfs_t
	if unix.Fstatfs(int(f.Fd()), &disk) == nil && uint64(n) <= disk.Bavail*uint64(disk.Bsize)/reserveShare {
		_ = unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, off, n) // A lack of room is for the write to report.
	}
}

func (f *osFile) WriteBack(off, n int64) {
	// Without a flag to wait, this leaves any write error for Sync to report.
	_ = unix.SyncFileRange(int(f.Fd()), off, n, unix.SYNC_FILE_RANGE_WRITE)
}

func (f *osFile) punch(off, n int64) error {
	return f.call("fallocate", func(fd int) error {
		return unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, off, n)
	})
}

func (f *osFile) Identity() (Identity, error) {
	var st unix.Stat_t
	err := f.call("fstat", func(fd int) error { return unix.Fstat(fd, &st) })
	id := Identity{FileID{Number: st.Ino}, uint64(st.Ctim.Nano()), st.Ctim != st.Mtim}
	// Old kernels and some sandboxes have no statx.
	var x unix.Statx_t
	if unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &x) == nil {
		id.Born = uint64(x.Btime.Sec)*1e9 + uint64(x.Btime.Nsec)
	}
	return id, err
}

package home

import (
	"os"

	"golang.org/x/sys/unix"
)

func allocate(file *os.File, at, size int64) bool {
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, at, size) == nil
}

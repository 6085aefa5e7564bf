package folder

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/windows"
)

const noWait = 0

func sysOf(fs.FileInfo) sysInfo { return sysInfo{} }

func renameAt(*os.Root, string, *os.Root, string, renameMode) error { return errors.ErrUnsupported }

func syncFilesystem(*os.Root) error { return errors.ErrUnsupported }

func isFull(err error) bool {
	return errors.Is(err, windows.ERROR_DISK_FULL) || errors.Is(err, windows.ERROR_HANDLE_DISK_FULL)
}

func freeBytes(root *os.Root) (free int64, known bool) {
	var available uint64
	name, err := windows.UTF16PtrFromString(root.Name() + `\`)
	if err == nil {
		err = windows.GetDiskFreeSpaceEx(name, &available, nil, nil)
	}
	return int64(available), err == nil
}

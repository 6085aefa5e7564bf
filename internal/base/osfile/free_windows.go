package osfile

import "golang.org/x/sys/windows"

// Free returns the room on a directory's drive.
func Free(dir string) (bytes int64, known bool) {
	var available uint64
	name, err := windows.UTF16PtrFromString(dir + `\`)
	if err == nil {
		err = windows.GetDiskFreeSpaceEx(name, &available, nil, nil)
	}
	return int64(available), err == nil
}

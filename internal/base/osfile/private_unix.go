//go:build unix

package osfile

import "os"

// MakePrivate closes a directory to the machine's other users.
func MakePrivate(dir string) error { return os.Chmod(dir, 0o700) }

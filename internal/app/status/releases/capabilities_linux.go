package releases

import "golang.org/x/sys/unix"

// capabilities is the attribute in which setcap keeps a program's rights, such as that to port 443.
const capabilities = "security.capability"

// copyCapabilities gives one file the rights that another has, if it has any.
func copyCapabilities(from, to string) error {
	value := make([]byte, 256)
	switch n, err := unix.Getxattr(from, capabilities, value); err {
	case nil:
		return unix.Setxattr(to, capabilities, value[:n], 0)
	case unix.ENODATA, unix.ENOTSUP:
		return nil
	default:
		return err
	}
}

package wire

import "golang.org/x/sys/unix"

// Resent implements [Lossy].
func (c *burstyConn) Resent() (bytes uint64) {
	inspect(c.TCPConn, func(_ int, info *unix.TCPInfo) { bytes = info.Bytes_retrans })
	return bytes
}
